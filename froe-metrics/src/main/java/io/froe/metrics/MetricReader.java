package io.froe.metrics;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowRange;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.protocol.metrics.MetricTables;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The reads of one request. Each sees every sample that was acknowledged before it started.
 *
 * <p>Methods block, and fail with a {@link FroeException}: RESOURCE_EXHAUSTED or
 * FAILED_PRECONDITION if a repetition would fail too, and NOT_FOUND if the table was deleted. Other
 * codes are transient. Results are charged to the memory for queries until {@link #close}. Not
 * thread-safe.
 */
public final class MetricReader implements AutoCloseable {
  /** Longer lists of metrics are filtered here, and not by the rows' owners. */
  private static final int MAX_COLUMN_FILTER_BYTES = 8 << 10;

  private final TableScanner scanner;
  private final CallMemory memory;

  /**
   * Tests whether the index has been complete since this reader was opened. Otherwise a read scans
   * the rows of its metrics, or all rows. It is tested again after the index is read.
   */
  private final BooleanSupplier isIndexComplete;

  MetricReader(TableScanner scanner, CallMemory memory, BooleanSupplier isIndexComplete) {
    this.isIndexComplete = isIndexComplete;
    this.scanner = scanner;
    this.memory = memory;
  }

  /** Returns the selected series with their samples, in the order of their labels. */
  public List<Series> readSamples(Selector selector) throws IOException {
    return readSeries(selector, /* includesSamples= */ true);
  }

  /** Like {@link #readSamples}, without the samples. */
  public List<Series> findSeries(Selector selector) throws IOException {
    return readSeries(selector, /* includesSamples= */ false);
  }

  /** Returns the sorted names. Without matchers, the interval is widened to whole UTC days. */
  public List<String> listLabelNames(Selector selector) throws IOException {
    return listTexts(
        IndexKeys.NAME_LIST_LABEL, selector, series -> series.getLabels().keySet().stream());
  }

  /** Returns the sorted values. Without matchers, the interval is widened to whole UTC days. */
  public List<String> listLabelValues(String name, Selector selector) throws IOException {
    return name.isEmpty()
        ? List.of()
        : listTexts(name, selector, series -> Stream.ofNullable(series.getLabels().get(name)));
  }

  /** Charges memory of the caller, such as its response, until {@link #close}. */
  public void reserveBytes(long byteCount) throws FroeException {
    memory.reserveBytes(byteCount);
  }

  /** Fails with RESOURCE_EXHAUSTED if the request can never hold {@code additionalBytes} more. */
  public void checkMemoryLimit(long additionalBytes) throws FroeException {
    memory.checkLimit(additionalBytes);
  }

  /** Returns whether a read has failed because other work held the memory. */
  public boolean hasLackedMemory() {
    return memory.hasLackedMemory();
  }

  @Override
  public void close() {
    memory.close();
  }

  private List<String> listTexts(
      String indexedLabel, Selector selector, Function<Series, Stream<String>> extractor)
      throws IOException {
    if (selector.matchers().isEmpty() && isIndexComplete.getAsBoolean()) {
      Set<String> values =
          new IndexReader(scanner, memory, selector).listValues(indexedLabel, value -> true);
      if (isIndexComplete.getAsBoolean()) {
        return List.copyOf(values);
      }
    }
    return findSeries(selector).stream()
        .flatMap(extractor)
        .distinct()
        .sorted(Series.TEXT_ORDER)
        .toList();
  }

  private List<Series> readSeries(Selector selector, boolean includesSamples) throws IOException {
    if (selector.hasEmptyInterval()) {
      return List.of();
    }
    IndexReader index = new IndexReader(scanner, memory, selector);
    Iterable<RowRange> rows = selectRows(index, selector);
    RowFilter.Chain.Builder filters =
        TableScanner.selectCells(
            MetricTables.NUMBER_FAMILY, selector.startMicros(), selector.endMicros());
    List<String> metricNames = index.findMetricNames();
    if (metricNames != null) {
      addColumnFilter(metricNames, filters);
    }
    if (!includesSamples) {
      filters.addFiltersBuilder().setCellsPerColumnLimitFilter(1);
    }
    long usedBytes = memory.getUsedBytes();
    try {
      SeriesCollector collector = new SeriesCollector(selector, memory, includesSamples);
      scanner.scanCells(rows, filters, collector);
      return collector.listSeries();
    } catch (FroeException e) {
      // An owner refuses a row that is too large with this code. Any other cause recurs.
      if (!includesSamples || e.getCode() != Code.FAILED_PRECONDITION) {
        throw e;
      }
    }
    memory.resetTo(usedBytes);
    return new WideRowReader(scanner, memory, selector).readSamples(rows, filters);
  }

  private Iterable<RowRange> selectRows(IndexReader index, Selector selector) throws IOException {
    if (isIndexComplete.getAsBoolean()) {
      Set<String> locators = index.findLocators();
      if (isIndexComplete.getAsBoolean()) {
        return Iterables.transform(
            locators, locator -> Days.selectRows(locator + SampleKeys.DELIMITER, selector));
      }
    }
    List<String> metricNames = index.findMetricNames();
    return metricNames == null
        ? List.of(SampleKeys.selectRowsFrom(SampleKeys.FIRST_KEY))
        : SampleKeys.selectMetrics(metricNames);
  }

  /** A metric's qualifiers are its name, and its name before a JSON object. */
  private static void addColumnFilter(List<String> storedNames, RowFilter.Chain.Builder filters) {
    RowFilter.Interleave.Builder columns = RowFilter.Interleave.newBuilder();
    int filterBytes = 0;
    for (String name : storedNames) {
      for (RowFilter range :
          List.of(selectColumns(name, name + '\0'), selectColumns(name + '{', name + '|'))) {
        columns.addFilters(range);
        filterBytes += range.getSerializedSize();
      }
      if (filterBytes > MAX_COLUMN_FILTER_BYTES) {
        return;
      }
    }
    filters.addFiltersBuilder().setInterleave(columns);
  }

  static RowFilter selectColumns(String startQualifier, String endQualifier) {
    return RowFilter.newBuilder()
        .setColumnRangeFilter(
            ColumnRange.newBuilder()
                .setFamilyName(MetricTables.NUMBER_FAMILY)
                .setStartQualifierClosed(ByteString.copyFromUtf8(startQualifier))
                .setEndQualifierOpen(ByteString.copyFromUtf8(endQualifier)))
        .build();
  }
}
