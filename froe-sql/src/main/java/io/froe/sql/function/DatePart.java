package io.froe.sql.function;

import com.google.rpc.Code;
import io.froe.sql.value.QueryException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.util.EnumSet;

/** A unit or a field of a time. A WEEK starts on Sunday, and an ISOWEEK on Monday. */
public enum DatePart {
  MICROSECOND,
  MILLISECOND,
  SECOND,
  MINUTE,
  HOUR,
  DAY,
  DAYOFWEEK,
  DAYOFYEAR,
  WEEK,
  ISOWEEK,
  MONTH,
  QUARTER,
  YEAR;

  public boolean hasFixedLength() {
    return compareTo(DAY) <= 0;
  }

  /** Returns the length of a unit that {@link #hasFixedLength}. */
  public long getMicros() {
    return getUnit().getDuration().toNanos() / 1000;
  }

  static String formatInterval(long micros) {
    DatePart unit = MICROSECOND;
    for (DatePart part : EnumSet.range(MILLISECOND, DAY)) {
      unit = micros % part.getMicros() == 0 ? part : unit;
    }
    return micros / unit.getMicros() + " " + unit;
  }

  long extractField(ZonedDateTime time) {
    int daysSinceSunday = time.getDayOfWeek().getValue() % 7;
    return switch (this) {
      case MICROSECOND -> time.getNano() / 1000;
      case MILLISECOND -> time.getNano() / 1_000_000;
      case SECOND -> time.getSecond();
      case MINUTE -> time.getMinute();
      case HOUR -> time.getHour();
      case DAY -> time.getDayOfMonth();
      case DAYOFWEEK -> daysSinceSunday + 1;
      case DAYOFYEAR -> time.getDayOfYear();
      case WEEK -> (time.getDayOfYear() + 6 - daysSinceSunday) / 7;
      case ISOWEEK -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> time.getMonthValue();
      case QUARTER -> time.get(IsoFields.QUARTER_OF_YEAR);
      case YEAR -> time.getYear();
    };
  }

  ZonedDateTime truncateTime(ZonedDateTime time) {
    return compareTo(DAY) < 0
        ? time.withFixedOffsetZone().truncatedTo(getUnit())
        : truncateDate(time.toLocalDate()).atStartOfDay(time.getZone());
  }

  LocalDate truncateDate(LocalDate date) {
    return switch (this) {
      case DAY -> date;
      case WEEK -> date.with(TemporalAdjusters.previousOrSame(DayOfWeek.SUNDAY));
      case ISOWEEK -> date.with(DayOfWeek.MONDAY);
      case MONTH -> date.withDayOfMonth(1);
      case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
      case YEAR -> date.withDayOfYear(1);
      default ->
          throw new QueryException(Code.INVALID_ARGUMENT, "cannot truncate this value to " + this);
    };
  }

  private ChronoUnit getUnit() {
    return switch (this) {
      case MICROSECOND -> ChronoUnit.MICROS;
      case MILLISECOND -> ChronoUnit.MILLIS;
      case SECOND -> ChronoUnit.SECONDS;
      case MINUTE -> ChronoUnit.MINUTES;
      case HOUR -> ChronoUnit.HOURS;
      case DAY -> ChronoUnit.DAYS;
      default ->
          throw new QueryException(
              Code.INVALID_ARGUMENT,
              "the unit "
                  + this
                  + " is not supported here, expected one of "
                  + EnumSet.range(MICROSECOND, DAY));
    };
  }
}
