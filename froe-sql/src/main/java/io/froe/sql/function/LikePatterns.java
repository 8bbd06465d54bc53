package io.froe.sql.function;

import com.google.common.base.CharMatcher;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;

/**
 * The patterns of LIKE: {@code %} is any text, {@code _} one character, and a backslash escapes.
 */
final class LikePatterns {
  private LikePatterns() {}

  static boolean matchesPattern(String text, String pattern, QueryMeter meter) {
    if ((pattern.length() - CharMatcher.is('\\').trimTrailingFrom(pattern).length()) % 2 == 1) {
      throw QueryException.createEvaluationError("the pattern of LIKE ends with a backslash");
    }
    int textIndex = 0;
    int patternIndex = 0;
    // Only the last % needs backtracking.
    int retryPatternIndex = -1;
    int retryTextIndex = 0;
    while (textIndex < text.length()) {
      meter.consumeSteps(1);
      int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex) : -1;
      int literalIndex = symbol == '\\' ? patternIndex + 1 : patternIndex;
      if (symbol == '%') {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
      } else if (symbol == '_') {
        patternIndex++;
        textIndex = text.offsetByCodePoints(textIndex, 1);
      } else if (symbol >= 0 && pattern.charAt(literalIndex) == text.charAt(textIndex)) {
        patternIndex = literalIndex + 1;
        textIndex++;
      } else if (retryPatternIndex < 0) {
        return false;
      } else {
        retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      }
    }
    return CharMatcher.isNot('%').indexIn(pattern, patternIndex) < 0;
  }
}
