package io.froe.cli.transfer;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@link TimestampParser}. */
final class TimestampOptions {
  /** What decides between the two occurrences of a local time that a clock change repeats. */
  enum RepeatedTime {
    ORDER,
    EARLIER,
    LATER
  }

  @Option(
      names = "--timestamp-column",
      paramLabel = "NAME",
      description =
          "Column of the cells' timestamp (default: the start of the import). Repeat it for a date"
              + " and a time column.")
  List<String> columns = new ArrayList<>();

  @Option(
      names = "--timestamp-format",
      paramLabel = "FORMAT",
      description =
          "seconds, millis, micros or nanos since 1970, or a pattern such as 'M/d/yyyy H:mm'"
              + " (default: ISO 8601 and other unambiguous dates).")
  String format = "";

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Zone of timestamps that have none, such as UTC, +02:00 or Europe/Zurich.")
  @Nullable ZoneId zone;

  @Option(
      names = "--repeated-time",
      paramLabel = "order|earlier|later",
      description = "Meaning of a local time that occurs twice (default: by the order of lines).")
  RepeatedTime repeatedTime = RepeatedTime.ORDER;

  @Option(
      names = "--truncate-timestamps",
      description = "Round timestamps down to the table's granularity instead of refusing them.")
  boolean isTruncating;
}
