package io.froe.sql.function;

import static io.froe.sql.value.SqlType.STRING;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import io.froe.sql.value.QueryException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Conversions of TIMESTAMP and DATE values, which lie in the years 1 to 9999. */
public final class Timestamps {
  public static final long MICROS_PER_SECOND = 1_000_000;
  static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  /** The default origin of TIMESTAMP_BUCKET, as in BigQuery. */
  public static final long BUCKET_ORIGIN_MICROS =
      LocalDate.of(1950, 1, 1).toEpochDay() * MICROS_PER_DAY;

  private static final long MIN_MICROS = LocalDate.of(1, 1, 1).toEpochDay() * MICROS_PER_DAY;
  private static final long END_MICROS = LocalDate.of(10_000, 1, 1).toEpochDay() * MICROS_PER_DAY;
  private static final Pattern TIMESTAMP_PATTERN =
      Pattern.compile(
          "(\\d{4})-(\\d\\d?)-(\\d\\d?)(?:[Tt ](\\d\\d?):(\\d\\d?)(?::(\\d\\d?)(?:\\.(\\d{1,6}))?)? ?([-+A-Za-z].{0,63})?)?");

  /** Includes the forms with single digits, which {@link ZoneId#of} refuses. */
  private static final int MAX_ZONE_LENGTH = 100;

  private static final Pattern OFFSET_PATTERN =
      Pattern.compile("(?:UTC)?([+-])(\\d\\d?):(\\d\\d?)");

  private static final int LEAP_SECOND = 60;

  private Timestamps() {}

  public static boolean isValidTimestamp(long micros) {
    return micros >= MIN_MICROS && micros < END_MICROS;
  }

  public static long checkTimestamp(long micros) {
    if (!isValidTimestamp(micros)) {
      throw QueryException.createEvaluationError(
          "the timestamp with unixMicros=" + micros + " is outside the years 1 to 9999");
    }
    return micros;
  }

  public static long checkDate(long days) {
    checkTimestamp(LongMath.saturatedMultiply(days, MICROS_PER_DAY));
    return days;
  }

  static ZonedDateTime convertToTime(long micros, ZoneId zone) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).atZone(zone);
  }

  static long convertToMicros(ZonedDateTime time) {
    return checkTimestamp(
        Math.addExact(
            Math.multiplyExact(time.toEpochSecond(), MICROS_PER_SECOND), time.getNano() / 1000));
  }

  static ZoneId parseZone(String name) {
    // The JDK's exception would copy the name.
    if (name.length() > MAX_ZONE_LENGTH) {
      throw createZoneError(name);
    }
    try {
      if (Ascii.equalsIgnoreCase(name, "UTC") || name.equals("z")) {
        return ZoneOffset.UTC;
      }
      Matcher offset = OFFSET_PATTERN.matcher(name);
      if (!offset.matches()) {
        return ZoneId.of(name);
      }
      int sign = offset.group(1).equals("-") ? -1 : 1;
      return ZoneOffset.ofHoursMinutes(
          sign * Integer.parseInt(offset.group(2)), sign * Integer.parseInt(offset.group(3)));
    } catch (DateTimeException e) {
      throw createZoneError(name);
    }
  }

  private static QueryException createZoneError(String name) {
    return QueryException.createEvaluationError(
        "the time zone "
            + ValueText.formatLiteral(STRING, name)
            + " is unknown, expected a form such as Europe/Oslo or +01:00");
  }

  static long parseTimestamp(String text, ZoneId defaultZone) {
    Matcher fields = TIMESTAMP_PATTERN.matcher(text);
    LocalDateTime time = fields.matches() ? convertFields(fields) : null;
    if (time == null) {
      throw QueryException.createEvaluationError(
          "the timestamp "
              + ValueText.formatLiteral(STRING, text)
              + " is invalid, expected YYYY-MM-DD[ HH:MM:SS[.FFFFFF][zone]]");
    }
    return convertToMicros(
        time.atZone(fields.group(8) == null ? defaultZone : parseZone(fields.group(8))));
  }

  static long parseDate(String text) {
    Matcher fields = TIMESTAMP_PATTERN.matcher(text);
    LocalDateTime time = fields.matches() && fields.group(4) == null ? convertFields(fields) : null;
    if (time == null) {
      throw QueryException.createEvaluationError(
          "the date " + ValueText.formatLiteral(STRING, text) + " is invalid, expected YYYY-MM-DD");
    }
    return checkDate(time.toLocalDate().toEpochDay());
  }

  private static @Nullable LocalDateTime convertFields(Matcher fields) {
    int[] numbers =
        IntStream.rangeClosed(1, 6)
            .map(group -> fields.group(group) == null ? 0 : Integer.parseInt(fields.group(group)))
            .toArray();
    int nanos = Integer.parseInt(Strings.padEnd(Strings.nullToEmpty(fields.group(7)), 9, '0'));
    try {
      if (numbers[5] == LEAP_SECOND) {
        return LocalDateTime.of(
                numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], 0, nanos)
            .plusMinutes(1);
      }
      return LocalDateTime.of(
          numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5], nanos);
    } catch (DateTimeException e) {
      return null;
    }
  }
}
