package io.froe.sql.function;

import io.froe.sql.value.QueryMeter;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * LOWER and UPPER in linear time. The methods of {@link String} take quadratic time on sigmas and
 * on characters that expand, so they get short parts, and no sigma.
 */
final class CaseMapping {
  private static final int PART_LENGTH = 128;
  private static final char CAPITAL_SIGMA = '\u03a3';
  private static final char FINAL_SIGMA = '\u03c2';
  private static final char SMALL_SIGMA = '\u03c3';

  /** Unicode's word break classes MidLetter, MidNumLet and Single_Quote. */
  private static final String WORD_PUNCTUATION =
      "'.:\u00b7\u0387\u055f\u05f4\u2018\u2019\u2024\u2027\ufe13\ufe52\ufe55\uff07\uff0e\uff1a";

  private CaseMapping() {}

  static String convertToUpperCase(String text, QueryMeter meter) {
    return mapParts(text, part -> part.toUpperCase(Locale.ROOT), meter);
  }

  static String convertToLowerCase(String text, QueryMeter meter) {
    return mapParts(replaceSigmas(text, meter), part -> part.toLowerCase(Locale.ROOT), meter);
  }

  private static String mapParts(String text, UnaryOperator<String> mapper, QueryMeter meter) {
    if (text.length() <= PART_LENGTH) {
      return mapper.apply(text);
    }
    meter.allocateBytes(text.length());
    meter.reserveCopies(text);
    StringBuilder result = new StringBuilder(text.length());
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + PART_LENGTH);
      if (end < text.length() && Character.isHighSurrogate(text.charAt(end - 1))) {
        end++;
      }
      String part = mapper.apply(text.substring(start, end));
      meter.consumeSteps(PART_LENGTH / 8);
      // A longer result makes the builder grow.
      meter.allocateBytes((part.length() > end - start ? 8L : 2L) * part.length());
      result.append(part);
    }
    return result.toString();
  }

  /** Applies Unicode's condition Final_Sigma. */
  private static String replaceSigmas(String text, QueryMeter meter) {
    int index = text.indexOf(CAPITAL_SIGMA);
    if (index < 0) {
      return text;
    }
    meter.allocateBytes(2 * QueryMeter.estimateShallowBytes(text));
    char[] characters = text.toCharArray();
    for (; index >= 0; index = text.indexOf(CAPITAL_SIGMA, index + 1)) {
      meter.consumeSteps(1);
      boolean isFinal = followsCasedLetter(text, index) && !precedesCasedLetter(text, index + 1);
      characters[index] = isFinal ? FINAL_SIGMA : SMALL_SIGMA;
    }
    return new String(characters);
  }

  private static boolean followsCasedLetter(String text, int endIndex) {
    int index = endIndex;
    while (index > 0 && isCaseIgnorable(text.codePointBefore(index))) {
      index = text.offsetByCodePoints(index, -1);
    }
    return index > 0 && isCased(text.codePointBefore(index));
  }

  private static boolean precedesCasedLetter(String text, int startIndex) {
    int index = startIndex;
    while (index < text.length() && isCaseIgnorable(text.codePointAt(index))) {
      index = text.offsetByCodePoints(index, 1);
    }
    return index < text.length() && isCased(text.codePointAt(index));
  }

  private static boolean isCased(int codePoint) {
    return Character.isLowerCase(codePoint)
        || Character.isUpperCase(codePoint)
        || Character.isTitleCase(codePoint);
  }

  private static boolean isCaseIgnorable(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.NON_SPACING_MARK,
          Character.ENCLOSING_MARK,
          Character.FORMAT,
          Character.MODIFIER_LETTER,
          Character.MODIFIER_SYMBOL ->
          true;
      default -> WORD_PUNCTUATION.indexOf(codePoint) >= 0;
    };
  }
}
