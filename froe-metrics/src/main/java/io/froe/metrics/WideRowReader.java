package io.froe.metrics;

import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowRange;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.froe.protocol.metrics.MetricTables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads the samples of rows that exceed the limit of one read. It lists the selected columns first,
 * and then scans a few at a time. Blocks; serves one read.
 */
final class WideRowReader {
  /** A day of samples at intervals of 1 s is about 10 MB of a row's 256 MiB for each column. */
  private static final int MAX_COLUMNS_PER_SCAN = 16;

  private final TableScanner scanner;
  private final CallMemory memory;
  private final Selector selector;

  WideRowReader(TableScanner scanner, CallMemory memory, Selector selector) {
    this.scanner = scanner;
    this.memory = memory;
    this.selector = selector;
  }

  /** {@code filters} must pass all selected cells of {@code rows}. */
  List<Series> readSamples(Iterable<RowRange> rows, RowFilter.Chain.Builder filters)
      throws IOException {
    Map<String, Set<String>> columnsByRow = listColumns(rows, filters);
    SeriesCollector collector = new SeriesCollector(selector, memory, /* includesSamples= */ true);
    // Consecutive rows share their scans while that needs no further one, so days still ascend.
    List<RowRange> groupRows = new ArrayList<>();
    Set<String> groupColumns = new TreeSet<>();
    for (Map.Entry<String, Set<String>> row : columnsByRow.entrySet()) {
      if (Sets.union(groupColumns, row.getValue()).size()
          > Math.max(MAX_COLUMNS_PER_SCAN, groupColumns.size())) {
        scanColumns(groupRows, groupColumns, collector);
        groupRows.clear();
        groupColumns.clear();
      }
      ByteString key = ByteString.copyFromUtf8(row.getKey());
      groupRows.add(RowRange.newBuilder().setStartKeyClosed(key).setEndKeyClosed(key).build());
      groupColumns.addAll(row.getValue());
    }
    scanColumns(groupRows, groupColumns, collector);
    return collector.listSeries();
  }

  /** Returns the qualifiers of the selected series, by row key in the order of the scan. */
  private Map<String, Set<String>> listColumns(
      Iterable<RowRange> rows, RowFilter.Chain.Builder filters) throws IOException {
    Map<String, Set<String>> columnsByRow = new LinkedHashMap<>();
    SeriesCollector matcher = new SeriesCollector(selector, memory, /* includesSamples= */ false);
    scanner.scanCells(
        rows,
        filters.clone().addFilters(RowFilter.newBuilder().setCellsPerColumnLimitFilter(1)),
        (rowKey, qualifier, timestampMicros, value) -> {
          matcher.acceptCell(rowKey, qualifier, timestampMicros, value);
          if (matcher.isColumnSelected()) {
            if (!columnsByRow.containsKey(rowKey)) {
              memory.reserveString(rowKey);
            }
            String column = qualifier.toStringUtf8();
            memory.reserveString(column);
            columnsByRow.computeIfAbsent(rowKey, unused -> new TreeSet<>()).add(column);
          }
          return true;
        });
    return columnsByRow;
  }

  private void scanColumns(List<RowRange> rows, Set<String> columns, SeriesCollector collector)
      throws IOException {
    for (List<String> part : Iterables.partition(columns, MAX_COLUMNS_PER_SCAN)) {
      RowFilter.Chain.Builder filters =
          TableScanner.selectCells(
              MetricTables.NUMBER_FAMILY, selector.startMicros(), selector.endMicros());
      RowFilter.Interleave.Builder ranges = filters.addFiltersBuilder().getInterleaveBuilder();
      for (String column : part) {
        ranges.addFilters(MetricReader.selectColumns(column, column + '\0'));
      }
      scanner.scanCells(rows, filters, collector);
    }
  }
}
