package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of timestamp columns to microseconds. It infers no unit, no time zone and no
 * order of day and month. Not thread-safe.
 */
final class TimestampParser {
  /** The power of ten that converts each unit to nanoseconds. */
  private static final ImmutableMap<String, Integer> EXPONENTS_BY_UNIT =
      ImmutableMap.of("seconds", 9, "millis", 6, "micros", 3, "nanos", 0);

  private static final ImmutableList<String> DATE_PATTERNS =
      ImmutableList.of(
          "uuuu-M-d",
          "uuuu/M/d",
          "uuuu.M.d",
          "d.M.uuuu",
          "d-MMM-uuuu",
          "[EEE, ]d [MMMM][MMM] uuuu",
          "[MMMM][MMM] d[,] uuuu");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,20}([.,]\\d{1,9})?");
  private static final Pattern UTC_NAME = Pattern.compile("(?i)(?<![a-z/])(UTC?|GMT)(?![-+a-z])");
  private static final Pattern ZONE_WITH_OFFSET = Pattern.compile("Z|(UTC?|GMT)?[+-].*");
  private static final Pattern HYPHENATED_SUFFIX = Pattern.compile(".*-[0-9:]+");

  /** A time and a negative offset, or an interval. The groups are the two times. */
  private static final Pattern HYPHENATED_TIMES =
      Pattern.compile(
          ".*?(T?\\d?\\d:\\d\\d(?::\\d\\d)?) ?-(\\d\\d:\\d\\d(?::\\d\\d)?)",
          Pattern.CASE_INSENSITIVE);

  /** The magnitudes of the negative offsets that a region has used since 1972. */
  private static final Pattern NEGATIVE_OFFSET = Pattern.compile("(0\\d|1[01]):[03]0|12:00");

  private static final Pattern LITERAL_OR_YEAR = Pattern.compile("'[^']*'|y+|u+|Y+");
  private static final ImmutableMap<String, TemporalField> FIELDS_BY_TWO_DIGIT_YEAR =
      ImmutableMap.of(
          "yy", ChronoField.YEAR_OF_ERA,
          "uu", ChronoField.YEAR,
          "YY", WeekFields.of(Locale.ENGLISH).weekBasedYear());

  /** Java's 2000 would store 91 as 2091. With this one, 50 to 69 are refused as before 1970. */
  private static final int FIRST_TWO_DIGIT_YEAR = 1950;

  private static final BigDecimal NANOS_PER_SECOND = BigDecimal.valueOf(1_000_000_000);

  /** With a {@code repeatedInterval}, {@code micros} is the earlier of two possible timestamps. */
  record ParsedTime(String text, long micros, @Nullable RepeatedInterval repeatedInterval) {}

  private record ResolvedTime(Instant instant, @Nullable RepeatedInterval repeatedInterval) {
    ResolvedTime(Instant instant) {
      this(instant, null);
    }
  }

  private final TimestampOptions options;
  private final long stepMicros;
  private final @Nullable Integer unitExponent;

  /** No text matches two of them. The one that matched last is first. */
  private final List<DateTimeFormatter> formatters = new ArrayList<>();

  TimestampParser(TimestampOptions options, long stepMicros) {
    this.options = options;
    this.stepMicros = stepMicros;
    checkArgument(
        !options.columns.isEmpty() || (options.format.isEmpty() && options.zone == null),
        "--timestamp-format and --time-zone require --timestamp-column");
    unitExponent = EXPONENTS_BY_UNIT.get(Ascii.toLowerCase(options.format));
    if (options.format.isEmpty()) {
      DATE_PATTERNS.forEach(pattern -> formatters.add(createDefaultFormatter(pattern)));
    } else if (unitExponent == null) {
      try {
        formatters.add(finishFormatter(startFormatter(options.format)));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "--timestamp-format is '%s', expected one of %s or a date pattern: %s"
                .formatted(options.format, EXPONENTS_BY_UNIT.keySet(), e.getMessage()),
            e);
      }
    }
  }

  List<String> getColumns() {
    return options.columns;
  }

  /** Parses the values of {@link #getColumns}, joined by a space. */
  ParsedTime parseTimestamp(List<String> fields) {
    String text = String.join(" ", fields.stream().map(String::strip).toList());
    checkArgument(
        fields.stream().noneMatch(String::isBlank),
        "the timestamp is empty in a column of %s",
        options.columns);
    try {
      ResolvedTime resolved =
          unitExponent == null
              ? parseDate(text)
              : new ResolvedTime(parseNumber(text, unitExponent));
      Instant time = resolved.instant;
      checkArgument(!time.isBefore(Instant.EPOCH), "the timestamp '%s' is before 1970", text);
      checkArgument(
          options.isTruncating || time.getNano() % (stepMicros * 1000) == 0,
          "the timestamp '%s' is finer than the table's granularity of %s microseconds; pass"
              + " --truncate-timestamps",
          text,
          stepMicros);
      long micros =
          Math.addExact(
              Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1000);
      return new ParsedTime(text, truncateTimestamp(micros), resolved.repeatedInterval);
    } catch (ArithmeticException | DateTimeException e) {
      throw new IllegalArgumentException("the timestamp '" + text + "' is out of range", e);
    }
  }

  /** Rounds down to the table's granularity if {@code --truncate-timestamps} is set. */
  long truncateTimestamp(long micros) {
    return options.isTruncating ? micros - Math.floorMod(micros, stepMicros) : micros;
  }

  private Instant parseNumber(String text, int exponent) {
    checkArgument(
        NUMBER.matcher(text).matches(),
        "the timestamp '%s' is not a number of %s since 1970 (--timestamp-format)",
        text,
        options.format);
    BigDecimal[] parts =
        new BigDecimal(text.replace(',', '.'))
            .movePointRight(exponent)
            .divideAndRemainder(NANOS_PER_SECOND);
    Instant time = Instant.ofEpochSecond(parts[0].longValueExact(), parts[1].longValue());
    checkArgument(
        time.atOffset(ZoneOffset.UTC).getYear() <= 9999,
        "the timestamp '%s' in %s is after the year 9999; name its unit with --timestamp-format",
        text,
        options.format);
    return time;
  }

  private ResolvedTime parseDate(String text) {
    for (int index = 0; index < formatters.size(); index++) {
      try {
        ResolvedTime time = resolveTime(text, parseFields(formatters.get(index), text));
        Collections.swap(formatters, 0, index);
        return time;
      } catch (DateTimeException e) {
        // The next formatter may match.
      }
    }
    throw new IllegalArgumentException(
        options.format.isEmpty()
            ? ("the timestamp '%s' is invalid or ambiguous; pass --timestamp-format with one of %s,"
                    + " or with a pattern such as 'M/d/yyyy H:mm'")
                .formatted(text, EXPONENTS_BY_UNIT.keySet())
            : "the timestamp '%s' is not a complete, valid date and time in --timestamp-format '%s'"
                .formatted(text, options.format));
  }

  /** Only the smart resolver reads 24:00 as the next day, but it also accepts February 30. */
  private static TemporalAccessor parseFields(DateTimeFormatter formatter, String text) {
    try {
      return formatter.parse(text);
    } catch (DateTimeParseException e) {
      TemporalAccessor written = formatter.parseUnresolved(text, new ParsePosition(0));
      if (written == null
          || !written.isSupported(ChronoField.HOUR_OF_DAY)
          || written.getLong(ChronoField.HOUR_OF_DAY) != 24) {
        throw e;
      }
      TemporalAccessor fields = formatter.withResolverStyle(ResolverStyle.SMART).parse(text);
      if (written.isSupported(ChronoField.DAY_OF_MONTH)
          && written.getLong(ChronoField.DAY_OF_MONTH)
              != LocalDate.from(fields).minusDays(1).getDayOfMonth()) {
        throw e;
      }
      return fields;
    }
  }

  /** Returns whether the offset in {@code text} may be the end of an interval instead. */
  private boolean mayBeInterval(String text, LocalDateTime localTime, ZoneOffset offset) {
    if (offset.getTotalSeconds() > 0 || !options.format.isEmpty() || text.endsWith("Z")) {
      return false;
    }
    Matcher times = HYPHENATED_TIMES.matcher(text);
    if (!times.matches()) {
      return false;
    }
    if (!NEGATIVE_OFFSET.matcher(times.group(2)).matches()) {
      return true;
    }
    // An interval has no T before it, and the same precision at both ends.
    if (times.group(1).length() > "00:00".length()) {
      return false;
    }
    return options.zone == null || !options.zone.getRules().isValidOffset(localTime, offset);
  }

  private ResolvedTime resolveTime(String text, TemporalAccessor fields) {
    // An incomplete time, such as an hour of 1 to 12 without AM or PM, must not become midnight.
    boolean hasTime =
        Arrays.stream(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && fields.isSupported(field));
    LocalDateTime localTime =
        LocalDate.from(fields).atTime(hasTime ? LocalTime.from(fields) : LocalTime.MIDNIGHT);
    ZoneId zone = fields.query(TemporalQueries.offset());
    if (zone != null
        && !hasTime
        && options.format.isEmpty()
        && HYPHENATED_SUFFIX.matcher(text).matches()) {
      throw new DateTimeException("the suffix may be a time or an offset");
    }
    checkArgument(
        !(zone instanceof ZoneOffset offset && mayBeInterval(text, localTime, offset)),
        "the timestamp '%s' may be an interval, or a time with an offset. For an offset, pass a"
            + " --timestamp-format that ends in XXX; of an interval, write only one end",
        text);
    ZoneId namedZone = fields.query(TemporalQueries.zoneId());
    if (zone == null && namedZone != null) {
      String id = namedZone.getId();
      if (ZONE_WITH_OFFSET.matcher(id).matches() || (id.contains("/") && containsName(text, id))) {
        zone = namedZone;
      } else if (UTC_NAME.matcher(text).find()) {
        zone = ZoneOffset.UTC;
      } else {
        return new ResolvedTime(resolveZoneName(text, localTime));
      }
    }
    zone = zone == null ? options.zone : zone;
    checkArgument(
        zone != null,
        "the timestamp '%s' has no time zone; pass --time-zone, such as UTC or Europe/Zurich",
        text);
    ZoneOffsetTransition transition = zone.getRules().getTransition(localTime);
    checkArgument(
        transition == null || transition.isOverlap(),
        "the timestamp '%s' occurs 0 times in %s because of a clock change; write its offset, or"
            + " pass a fixed --time-zone such as +01:00",
        text,
        zone);
    return new ResolvedTime(
        localTime.atZone(zone).toInstant(),
        transition == null ? null : RepeatedInterval.createFrom(transition));
  }

  /** Regions share names such as BST, and Java's parser drops whether one means daylight time. */
  private Instant resolveZoneName(String text, LocalDateTime localTime) {
    ZoneId zone = options.zone;
    checkArgument(
        zone != null,
        "the timestamp '%s' has a zone name that regions may share; pass its region with --time-zone, such as Europe/London",
        text);
    return zone.getRules().getValidOffsets(localTime).stream()
        .map(offset -> ZonedDateTime.ofStrict(localTime, offset, zone))
        .filter(
            time ->
                Stream.of("z", "zzzz")
                    .anyMatch(
                        pattern ->
                            containsName(
                                text,
                                time.format(DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH)))))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the timestamp '%s' has another zone name than %s at that time; quote the name in --timestamp-format, and pass a fixed --time-zone such as +01:00"
                        .formatted(text, zone)))
        .toInstant();
  }

  private static boolean containsName(String text, String name) {
    return Pattern.compile("(?i)(?<![a-z])" + Pattern.quote(name) + "(?![a-z])")
        .matcher(text)
        .find();
  }

  private static DateTimeFormatter createDefaultFormatter(String datePattern) {
    DateTimeFormatter seconds =
        startFormatter(":ss")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, /* decimalPoint= */ true)
            .toFormatter(Locale.ENGLISH);
    return finishFormatter(
        startFormatter(datePattern + "['T'][,][ ][h:mm[:ss][ ]a]")
            .optionalStart()
            .appendPattern("H:mm")
            .appendOptional(seconds)
            .optionalEnd()
            .appendPattern("[ ]")
            .optionalStart()
            .parseLenient()
            .appendOffset("+HH", "Z")
            .parseStrict()
            .optionalEnd()
            .appendPattern("[ ][VV]"));
  }

  private static DateTimeFormatterBuilder startFormatter(String pattern) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    Matcher tokens = LITERAL_OR_YEAR.matcher(pattern);
    int start = 0;
    while (tokens.find()) {
      TemporalField field = FIELDS_BY_TWO_DIGIT_YEAR.get(tokens.group());
      if (field != null) {
        builder
            .appendPattern(pattern.substring(start, tokens.start()))
            .appendValueReduced(field, /* width= */ 2, /* maxWidth= */ 2, FIRST_TWO_DIGIT_YEAR);
        start = tokens.end();
      }
    }
    return builder.appendPattern(pattern.substring(start));
  }

  /** The strict resolver rejects February 30, and needs an era for the pattern letter y. */
  private static DateTimeFormatter finishFormatter(DateTimeFormatterBuilder builder) {
    return builder
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
