package io.froe.sql.function;

import static io.froe.sql.function.Timestamps.checkDate;
import static io.froe.sql.function.Timestamps.checkTimestamp;
import static io.froe.sql.function.Timestamps.convertToMicros;
import static io.froe.sql.function.Timestamps.parseZone;
import static io.froe.sql.value.SqlType.DATE;
import static io.froe.sql.value.SqlType.DATE_PART;
import static io.froe.sql.value.SqlType.INT64;
import static io.froe.sql.value.SqlType.INTERVAL;
import static io.froe.sql.value.SqlType.STRING;
import static io.froe.sql.value.SqlType.TIMESTAMP;

import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.function.LongBinaryOperator;

/** Functions of TIMESTAMP and DATE. The default time zone is UTC. */
final class TimeFunctions {
  private static final String DEFAULT_ZONE = "UTC";

  private TimeFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    addConversions(catalog);
    catalog.addBinary(
        "INTERVAL",
        INT64,
        DATE_PART,
        INTERVAL,
        (Long count, DatePart unit) -> Math.multiplyExact(count, unit.getMicros()));
    addIntervalArithmetic(catalog, "ADD", "+", Math::addExact);
    addIntervalArithmetic(catalog, "SUB", "-", Math::subtractExact);
    catalog.addOverload(
        "TIMESTAMP_DIFF",
        Overload.createStrict(
            List.of(TIMESTAMP, TIMESTAMP, DATE_PART),
            INT64,
            (values, meter) ->
                Math.subtractExact((Long) values[0], (Long) values[1])
                    / ((DatePart) values[2]).getMicros()));
    catalog.addWithDefault(
        "TIMESTAMP_BUCKET",
        Timestamps.BUCKET_ORIGIN_MICROS,
        Overload.createStrict(
            List.of(TIMESTAMP, INTERVAL, TIMESTAMP),
            TIMESTAMP,
            (values, meter) ->
                getBucketStart((Long) values[0], (Long) values[1], (Long) values[2])));
    catalog.addWithDefault(
        "TIMESTAMP_TRUNC",
        DEFAULT_ZONE,
        Overload.createStrict(
            List.of(TIMESTAMP, DATE_PART, STRING),
            TIMESTAMP,
            (values, meter) ->
                truncateTimestamp((Long) values[0], (DatePart) values[1], (String) values[2])));
    catalog.addBinary(
        "DATE_TRUNC",
        DATE,
        DATE_PART,
        DATE,
        (Long days, DatePart part) ->
            checkDate(part.truncateDate(LocalDate.ofEpochDay(days)).toEpochDay()));
    catalog.addWithDefault(
        "EXTRACT",
        DEFAULT_ZONE,
        Overload.createStrict(
            List.of(TIMESTAMP, DATE_PART, STRING),
            INT64,
            (values, meter) ->
                ((DatePart) values[1])
                    .extractField(convertToTime((Long) values[0], (String) values[2]))));
    catalog.addBinary(
        "EXTRACT",
        DATE,
        DATE_PART,
        INT64,
        (Long days, DatePart part) ->
            part.extractField(LocalDate.ofEpochDay(days).atStartOfDay(ZoneOffset.UTC)));
    catalog.addWithDefault(
        "FORMAT_TIMESTAMP",
        DEFAULT_ZONE,
        Overload.createStrict(
            List.of(STRING, TIMESTAMP, STRING),
            STRING,
            (values, meter) -> {
              String format = (String) values[0];
              meter.consumeSteps(format.length());
              meter.allocateBytes((long) QueryMeter.OBJECT_BYTES * format.length());
              return TimestampFormat.formatTime(
                  format, convertToTime((Long) values[1], (String) values[2]));
            }));
  }

  private static void addConversions(FunctionCatalog catalog) {
    catalog.addWithDefault(
        "TIMESTAMP",
        DEFAULT_ZONE,
        Overload.createBinary(
                STRING,
                STRING,
                TIMESTAMP,
                (String text, String zone) ->
                    Timestamps.parseTimestamp(text.strip(), parseZone(zone)))
            .reserveArgumentCopies());
    catalog.addWithDefault(
        "TIMESTAMP",
        DEFAULT_ZONE,
        Overload.createBinary(
            DATE,
            STRING,
            TIMESTAMP,
            (Long days, String zone) ->
                convertToMicros(LocalDate.ofEpochDay(days).atStartOfDay(parseZone(zone)))));
    catalog.addWithDefault(
        "DATE",
        DEFAULT_ZONE,
        Overload.createBinary(
            TIMESTAMP,
            STRING,
            DATE,
            (Long micros, String zone) ->
                checkDate(convertToTime(micros, zone).toLocalDate().toEpochDay())));
    catalog.addOverload(
        "DATE",
        Overload.createStrict(
            List.of(INT64, INT64, INT64),
            DATE,
            (values, meter) ->
                Timestamps.parseDate(
                    String.format(
                        Locale.ROOT,
                        "%04d-%d-%d",
                        (Long) values[0],
                        (Long) values[1],
                        (Long) values[2]))));
    addUnixConversions(catalog, "SECONDS", Timestamps.MICROS_PER_SECOND);
    addUnixConversions(catalog, "MILLIS", 1000);
    addUnixConversions(catalog, "MICROS", 1);
  }

  private static void addUnixConversions(FunctionCatalog catalog, String unit, long unitMicros) {
    catalog.addUnary(
        "UNIX_" + unit, TIMESTAMP, INT64, (Long micros) -> Math.floorDiv(micros, unitMicros));
    for (String prefix : List.of("TIMESTAMP_", "TIMESTAMP_FROM_UNIX_")) {
      catalog.addUnary(
          prefix + unit,
          INT64,
          TIMESTAMP,
          (Long count) -> checkTimestamp(Math.multiplyExact(count, unitMicros)));
    }
  }

  private static void addIntervalArithmetic(
      FunctionCatalog catalog, String suffix, String symbol, LongBinaryOperator operator) {
    for (String name : List.of("TIMESTAMP_" + suffix, symbol)) {
      catalog.addBinary(
          name,
          TIMESTAMP,
          INTERVAL,
          TIMESTAMP,
          (Long micros, Long intervalMicros) ->
              checkTimestamp(operator.applyAsLong(micros, intervalMicros)));
    }
    catalog.addBinary(
        "DATE_" + suffix,
        DATE,
        INTERVAL,
        DATE,
        (Long days, Long intervalMicros) -> {
          if (intervalMicros % Timestamps.MICROS_PER_DAY != 0) {
            throw QueryException.createEvaluationError(
                "DATE_" + suffix + " needs an interval of whole days");
          }
          return checkDate(operator.applyAsLong(days, intervalMicros / Timestamps.MICROS_PER_DAY));
        });
  }

  private static ZonedDateTime convertToTime(long micros, String zone) {
    return Timestamps.convertToTime(micros, parseZone(zone));
  }

  private static long truncateTimestamp(long micros, DatePart part, String zone) {
    return part.hasFixedLength() && zone.equals(DEFAULT_ZONE)
        ? getBucketStart(micros, part.getMicros(), 0)
        : convertToMicros(part.truncateTime(convertToTime(micros, zone)));
  }

  private static long getBucketStart(long micros, long widthMicros, long originMicros) {
    if (widthMicros <= 0) {
      throw QueryException.createEvaluationError("TIMESTAMP_BUCKET needs a positive interval");
    }
    return checkTimestamp(
        Math.subtractExact(
            micros, Math.floorMod(Math.subtractExact(micros, originMicros), widthMicros)));
  }
}
