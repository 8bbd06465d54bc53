package io.froe.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.froe.sql.value.QueryException;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The format elements of FORMAT_TIMESTAMP. */
final class TimestampFormat {
  private static final Pattern ELEMENT = Pattern.compile("%(E[1-6*]S|Ez|.?)", Pattern.DOTALL);

  private TimestampFormat() {}

  static String formatCanonically(long micros) {
    String fractionalSeconds = micros % 1000 == 0 ? "%E3S" : "%E6S";
    return formatTime(
        "%F %R:" + (micros % Timestamps.MICROS_PER_SECOND == 0 ? "%S" : fractionalSeconds) + "+00",
        Timestamps.convertToTime(micros, ZoneOffset.UTC));
  }

  /** An offset is printed in whole minutes, so the time is that of the truncated offset. */
  static String formatTime(String format, ZonedDateTime zonedTime) {
    ZonedDateTime time =
        zonedTime.withZoneSameInstant(
            ZoneOffset.ofTotalSeconds(zonedTime.getOffset().getTotalSeconds() / 60 * 60));
    return ELEMENT
        .matcher(format)
        .replaceAll(element -> Matcher.quoteReplacement(formatElement(element.group(1), time)));
  }

  private static String formatElement(String element, ZonedDateTime time) {
    return switch (element) {
      case "%" -> "%";
      case "s" -> Long.toString(time.toEpochSecond());
      case "u" -> Integer.toString(time.getDayOfWeek().getValue());
      case "V" -> Strings.padStart(Long.toString(DatePart.ISOWEEK.extractField(time)), 2, '0');
      case "E*S" ->
          time.getNano() == 0
              ? formatElement("S", time)
              : CharMatcher.is('0').trimTrailingFrom(formatElement("E6S", time));
      default -> DateTimeFormatter.ofPattern(translateElement(element), Locale.US).format(time);
    };
  }

  private static String translateElement(String element) {
    return switch (element) {
      case "A" -> "EEEE";
      case "a" -> "EEE";
      case "B" -> "MMMM";
      case "b" -> "MMM";
      case "d" -> "dd";
      case "e" -> "ppd";
      case "F" -> "uuuu-MM-dd";
      case "H" -> "HH";
      case "I" -> "hh";
      case "j" -> "DDD";
      case "M" -> "mm";
      case "m" -> "MM";
      case "p" -> "a";
      case "Q" -> "Q";
      case "R" -> "HH:mm";
      case "S" -> "ss";
      case "T" -> "HH:mm:ss";
      case "Y" -> "u";
      case "y" -> "uu";
      case "z" -> "xx";
      case "Ez" -> "xxx";
      case "E1S", "E2S", "E3S", "E4S", "E5S", "E6S" -> "ss." + "S".repeat(element.charAt(1) - '0');
      default ->
          throw QueryException.createEvaluationError(
              "the format element %" + element + " is not supported");
    };
  }
}
