package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.froe.cli.transfer.TimestampOptions.RepeatedTime;
import io.froe.cli.transfer.TimestampParser.ParsedTime;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the order of a file's lines which occurrence a repeated local time means. A file
 * that has such times needs two passes before the results are valid. Not thread-safe.
 */
final class RepeatedTimeResolver {
  private static final int MAX_SERIES_COUNT = 2_000_000;

  /** The order of samples that are further from a transition is irrelevant. */
  private static final long MAX_DISTANCE_MICROS = TimeUnit.DAYS.toMicros(2);

  /**
   * The lines with these values. Null matches every value.
   *
   * @param keyParts the parts of the row key that are no timestamp columns
   * @param columnNames the columns that have a value
   */
  record Series(@Nullable List<ByteString> keyParts, @Nullable Set<String> columnNames) {
    private List<Series> listEnclosingSeries() {
      return List.of(this, new Series(keyParts, null), new Series(null, null));
    }
  }

  private enum Pass {
    FIND_SERIES,
    RECORD_ORDER,
    RESOLVE
  }

  private final RepeatedTime handling;
  private final Map<RepeatedInterval, Map<Series, SeriesOrder>> ordersByInterval = new HashMap<>();
  private final Interner<Set<String>> columnSets = Interners.newStrongInterner();
  private Pass pass = Pass.FIND_SERIES;
  private int seriesCount;

  RepeatedTimeResolver(RepeatedTime handling) {
    this.handling = handling;
  }

  /** Returns whether the first pass has returned provisional timestamps. */
  boolean needsOrder() {
    return pass == Pass.FIND_SERIES && seriesCount > 0;
  }

  /** {@code readFile} must pass every line to {@link #resolveMicros} again. */
  void recordOrder(IORunnable readFile) throws IOException {
    pass = Pass.RECORD_ORDER;
    readFile.run();
    pass = Pass.RESOLVE;
  }

  long resolveMicros(ParsedTime time, long lineNumber, Supplier<Series> series) {
    if (pass == Pass.RECORD_ORDER) {
      addSample(time.micros(), lineNumber, series);
      return time.micros();
    }
    RepeatedInterval interval = time.repeatedInterval();
    if (interval == null || handling == RepeatedTime.EARLIER) {
      return time.micros();
    }
    if (handling == RepeatedTime.ORDER && pass == Pass.FIND_SERIES) {
      addSeries(interval, series.get());
      return time.micros();
    }
    boolean isLater =
        handling == RepeatedTime.LATER
            || followsTransition(time.text(), interval, lineNumber, series.get());
    return time.micros() + (isLater ? interval.lengthMicros() : 0);
  }

  private void addSeries(RepeatedInterval interval, Series series) {
    checkArgument(
        seriesCount <= MAX_SERIES_COUNT,
        "more than %s series have times that a clock change repeats; split the file by row key",
        MAX_SERIES_COUNT / 2);
    Map<Series, SeriesOrder> orders =
        ordersByInterval.computeIfAbsent(interval, unused -> new HashMap<>());
    Set<String> columnNames = columnSets.intern(Objects.requireNonNull(series.columnNames));
    for (Series enclosing : new Series(series.keyParts, columnNames).listEnclosingSeries()) {
      seriesCount += orders.putIfAbsent(enclosing, new SeriesOrder(interval)) == null ? 1 : 0;
    }
  }

  private void addSample(long micros, long lineNumber, Supplier<Series> series) {
    for (RepeatedInterval interval : ordersByInterval.keySet()) {
      if (Math.abs(micros - interval.transitionMicros()) <= MAX_DISTANCE_MICROS) {
        streamOrders(interval, series.get())
            .forEach(entry -> entry.getValue().addSample(micros, lineNumber));
      }
    }
  }

  private boolean followsTransition(
      String text, RepeatedInterval interval, long lineNumber, Series series) {
    List<Boolean> results =
        streamOrders(interval, series)
            .flatMap(
                entry ->
                    entry
                        .getValue()
                        .followsTransition(lineNumber, entry.getKey().keyParts != null)
                        .stream())
            .distinct()
            .toList();
    checkArgument(
        results.size() == 1,
        "the timestamp '%s' occurs 2 times because of a clock change, and the order of the lines does not show which is meant; write its offset, or pass --repeated-time earlier or later for all such lines",
        text);
    return results.get(0);
  }

  private Stream<Map.Entry<Series, SeriesOrder>> streamOrders(
      RepeatedInterval interval, Series series) {
    Map<Series, SeriesOrder> orders = ordersByInterval.getOrDefault(interval, Map.of());
    return series.listEnclosingSeries().stream()
        .flatMap(
            enclosing ->
                Stream.ofNullable(orders.get(enclosing)).map(order -> Map.entry(enclosing, order)));
  }
}
