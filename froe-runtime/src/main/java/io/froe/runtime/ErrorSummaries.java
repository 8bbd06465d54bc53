package io.froe.runtime;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Reduces an error to its cause, for status output. Logs keep the original. The input is text,
 * because Hadoop and other processes nest exceptions in their messages.
 */
public final class ErrorSummaries {
  private static final Pattern STACK_TRACE_LINE =
      Pattern.compile(
          "\\R(\\h+at [^\\n(]*(\\([^\\n)]*\\))?|\\h+\\.\\.\\. \\d+ more|Caused by: .*)");
  private static final Pattern HADOOP_BOILERPLATE =
      Pattern.compile(
          "Call From \\S+ to | failed on [a-z ]+ exception(?=:)|; For more details see: +http://wiki\\.apache\\.org/hadoop/\\w+");
  private static final Pattern EXCEPTION_CLASS =
      Pattern.compile(
          "(?<![\\w.])[a-z][a-z0-9_.]*\\.(?:\\w+\\$)?(\\w*)(?:Exception|Error)\\b(?:\\([\\w.$]+\\))?(: )?");
  private static final Pattern WORD_BOUNDARY = Pattern.compile("(?<=.)(?=[A-Z][a-z])");

  /** The classes whose names add nothing to their messages. */
  private static final ImmutableSet<String> GENERIC_NAMES =
      ImmutableSet.of(
          "",
          "AnnotatedConnect",
          "Completion",
          "Connect",
          "Execution",
          "Froe",
          "IO",
          "IllegalArgument",
          "IllegalState",
          "Remote",
          "Runtime",
          "Socket",
          "Status",
          "StatusRuntime",
          "UncheckedIO");

  private ErrorSummaries() {}

  /** Returns {@code message} as one line, without stack traces and names of exception classes. */
  public static String summarizeMessage(String message) {
    if (message.isEmpty()) {
      return message;
    }
    String text = STACK_TRACE_LINE.matcher(message).replaceAll("");
    text = HADOOP_BOILERPLATE.matcher(text).replaceAll("");
    text = EXCEPTION_CLASS.matcher(text).replaceAll(ErrorSummaries::describeClass);
    return String.join(" ", text.lines().toList());
  }

  private static String describeClass(MatchResult match) {
    String words = Ascii.toLowerCase(WORD_BOUNDARY.matcher(match.group(1)).replaceAll(" "));
    if (match.group(2) == null) {
      return (words + " error").strip();
    }
    return GENERIC_NAMES.contains(match.group(1)) ? "" : words + ": ";
  }
}
