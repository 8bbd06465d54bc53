package io.froe.server.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;

/** An RE2 expression that matches a whole byte string, with one character for each byte. */
final class BytePattern {
  // RE2/J expands counted repetitions without a limit on their product.
  private static final int MAX_EXPANDED_SIZE = 100_000;
  private static final int MAX_GROUP_DEPTH = 200;

  private static final int INSTRUCTIONS_PER_STEP = 8;
  private static final int COPIED_BYTES_PER_STEP = 128;
  private static final int COMPILE_STEPS_PER_ELEMENT = 4;

  /** A class such as {@code \pL} has hundreds of intervals, which case folding expands. */
  private static final int UNICODE_CLASS_STEPS = 1 << 15;

  /** Two instructions, with their syntax nodes and their slots in the matcher. */
  private static final int BYTES_PER_ELEMENT = 320;

  private static final int UNICODE_CLASS_BYTES = 16 << 10;
  private static final int MAX_UNINTERRUPTED_STEPS = 1 << 14;

  /**
   * Quoted text, an escape, a character class, flags, a group name, a counted repetition, or one
   * character.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|$)|\\\\[xpP]\\{[^}]*\\}|\\\\.|\\[\\^?\\]?(?:\\[:[^\\]]*:\\]|\\\\.|[^\\]])*\\]"
              + "|\\(\\?[a-zA-Z-]*\\)|\\(\\?P?<\\w+>|\\{(?:[0-9]+,)?([0-9]{1,9}),?\\}|.");

  /**
   * A token with an escape above 255. RE2 rejects those in Latin-1, and RE2/J never finishes
   * folding the case of some.
   */
  private static final Pattern WIDE_ESCAPE =
      Pattern.compile("(?s)(?:[^\\\\]|\\\\.)*\\\\x\\{0*[1-9a-fA-F][0-9a-fA-F]{2,}\\}.*");

  private final String field;
  private final Pattern pattern;
  private final FilterMeter meter;
  private final int stepsPerByte;

  /** The size of an expression after its repetitions are expanded. */
  private record Size(long elementCount, long groupCount) {
    static final Size EMPTY = new Size(0, 0);

    Size add(Size other) {
      return new Size(elementCount + other.elementCount, groupCount + other.groupCount);
    }

    Size multiply(long factor) {
      return new Size(elementCount * factor, groupCount * factor);
    }
  }

  private BytePattern(String field, Pattern pattern, FilterMeter meter) {
    this.field = field;
    this.pattern = pattern;
    this.meter = meter;
    stepsPerByte = 1 + pattern.programSize() / INSTRUCTIONS_PER_STEP;
  }

  static BytePattern compile(String field, ByteString regex, FilterMeter meter) {
    try {
      return new BytePattern(
          field, Pattern.compile(translateRegex(field, regex.toString(ISO_8859_1), meter)), meter);
    } catch (PatternSyntaxException e) {
      throw FilterCompiler.createError(field + " is not an RE2 expression: " + e.getMessage());
    } catch (StackOverflowError e) {
      throw createComplexityError(field);
    }
  }

  boolean matches(ByteString input) {
    try {
      String text = input.toString(ISO_8859_1);
      long maxStepCount = (1L + text.length()) * stepsPerByte;
      if (maxStepCount > MAX_UNINTERRUPTED_STEPS) {
        meter.consumeSteps(text.length() / COPIED_BYTES_PER_STEP + (long) stepsPerByte);
        return pattern.matcher(new MeteredText(text, meter, stepsPerByte)).matches();
      }
      meter.consumeSteps(maxStepCount);
      return pattern.matches(text);
    } catch (StackOverflowError e) {
      throw createComplexityError(field);
    }
  }

  /** RE2/J recurses for each optional element, and an error on a read thread halts the server. */
  private static RuntimeException createComplexityError(String field) {
    return FilterCompiler.createError(
        field + " is too complex: it has too many alternatives or optional elements in a row");
  }

  /** Rewrites {@code \C}, which RE2/J lacks, and rejects an expression that expands too far. */
  private static String translateRegex(String field, String regex, FilterMeter meter) {
    StringBuilder output = new StringBuilder();
    Deque<Size> outerSizes = new ArrayDeque<>();
    Size size = Size.EMPTY;
    Size lastAtomSize = Size.EMPTY;
    int groupCount = 0;
    for (Matcher tokens = TOKEN.matcher(new MeteredText(regex, meter, COMPILE_STEPS_PER_ELEMENT));
        tokens.find(); ) {
      String token = tokens.group();
      if (token.contains("\\x{") && !token.startsWith("\\Q") && WIDE_ESCAPE.matches(token)) {
        throw FilterCompiler.createError(
            field + " has an escape that is not a byte in token=" + token);
      }
      if (token.contains("\\p") || token.contains("\\P")) {
        meter.consumeSteps(UNICODE_CLASS_STEPS);
        meter.addProgram(0, (long) UNICODE_CLASS_BYTES * CharMatcher.is('\\').countIn(token));
      }
      boolean startsGroup =
          token.equals("(") || token.startsWith("(?P<") || token.startsWith("(?<");
      output.append(token.equals("\\C") ? "(?s:.)" : token);
      if (tokens.group(1) != null) {
        long count = Math.max(1, Long.parseLong(tokens.group(1)));
        size = size.add(lastAtomSize.multiply(count - 1));
        lastAtomSize = lastAtomSize.multiply(count);
      } else if (startsGroup) {
        outerSizes.push(size);
        size = Size.EMPTY;
        groupCount++;
      } else if (token.equals(")") && !outerSizes.isEmpty()) {
        lastAtomSize = new Size(Math.max(1, size.elementCount), size.groupCount + 1);
        size = lastAtomSize.add(outerSizes.pop());
      } else if (!token.startsWith("(?") && !token.equals("\\Q\\E")) {
        // A repetition after flags or empty quoted text applies to the atom before them.
        lastAtomSize = new Size(1, 0);
        size = size.add(lastAtomSize.multiply(token.startsWith("\\Q") ? token.length() : 1));
      }
      FilterCompiler.checkFilter(
          size.elementCount <= MAX_EXPANDED_SIZE && outerSizes.size() <= MAX_GROUP_DEPTH,
          "%s exceeds the limit of %s elements after repetition, or of %s nested groups",
          field,
          MAX_EXPANDED_SIZE,
          MAX_GROUP_DEPTH);
    }
    // The matcher can have a thread at each element, with the bounds of every group.
    meter.addProgram(
        size.elementCount + size.groupCount,
        (size.elementCount + size.groupCount) * BYTES_PER_ELEMENT
            + size.elementCount * groupCount * 2 * Integer.BYTES);
    meter.consumeSteps((size.elementCount + size.groupCount) * COMPILE_STEPS_PER_ELEMENT);
    return output.toString();
  }
}
