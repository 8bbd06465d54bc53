package io.froe.server.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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

  /** Quoted text, an escape, a character class, a counted repetition, or one character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|$)|\\\\[xpP]\\{[^}]*\\}|\\\\.|\\[\\^?\\]?(?:\\[:[^\\]]*:\\]|\\\\.|[^\\]])*\\]"
              + "|\\{(?:[0-9]+,)?([0-9]{1,9}),?\\}|.");

  private final Pattern pattern;

  private BytePattern(Pattern pattern) {
    this.pattern = pattern;
  }

  static BytePattern compile(String field, ByteString regex) {
    try {
      return new BytePattern(Pattern.compile(translateRegex(field, regex.toString(ISO_8859_1))));
    } catch (PatternSyntaxException e) {
      throw FilterCompiler.createError(field + " is not an RE2 expression: " + e.getMessage());
    }
  }

  boolean matches(ByteString input) {
    return pattern.matches(input.toString(ISO_8859_1));
  }

  /** Rewrites {@code \C}, which RE2/J lacks, and rejects an expression that expands too far. */
  private static String translateRegex(String field, String regex) {
    StringBuilder output = new StringBuilder();
    Deque<Long> outerSizes = new ArrayDeque<>();
    long size = 0;
    long lastAtomSize = 0;
    for (Matcher tokens = TOKEN.matcher(regex); tokens.find(); ) {
      String token = tokens.group();
      output.append(token.equals("\\C") ? "(?s:.)" : token);
      if (tokens.group(1) != null) {
        long count = Math.max(1, Long.parseLong(tokens.group(1)));
        size += lastAtomSize * (count - 1);
        lastAtomSize *= count;
      } else if (token.equals("(")) {
        outerSizes.push(size);
        size = 0;
      } else if (token.equals(")") && !outerSizes.isEmpty()) {
        lastAtomSize = size;
        size += outerSizes.pop();
      } else {
        lastAtomSize = 1;
        size++;
      }
      FilterCompiler.checkFilter(
          size <= MAX_EXPANDED_SIZE && outerSizes.size() <= MAX_GROUP_DEPTH,
          "%s exceeds the limit of %s elements after repetition, or of %s nested groups",
          field,
          MAX_EXPANDED_SIZE,
          MAX_GROUP_DEPTH);
    }
    return output.toString();
  }
}
