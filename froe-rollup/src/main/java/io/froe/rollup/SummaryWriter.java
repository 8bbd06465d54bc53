package io.froe.rollup;

import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.rollup.RollupTables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/** Replaces the stored summaries of some keys and intervals. Blocks; not thread-safe. */
final class SummaryWriter {
  private static final int MAX_SUMMARIES_PER_ENTRY = 64;
  private static final int MAX_SUMMARIES_PER_WRITE = 512;

  private static final int MAX_CELLS_PER_READ = 1024;

  private final RollupContext context;
  private final TargetRange range;
  private final List<Summary> unwrittenSummaries = new ArrayList<>();

  SummaryWriter(RollupContext context, TargetRange range) {
    this.context = context;
    this.range = range;
  }

  /** Makes {@code summaries} the only ones of {@code intervals} and {@code span}. */
  void replaceSummaries(List<KeyInterval> intervals, TimeSpan span, List<Summary> summaries)
      throws IOException {
    if (intervals.isEmpty()) {
      return;
    }
    List<Summary> sortedSummaries = new ArrayList<>(summaries);
    sortedSummaries.sort(Summary.ORDER);
    // Wide sums are rare, so only the stored ones get a tombstone.
    for (String family : List.of(RollupTables.COUNT_FAMILY, RollupTables.WIDE_SUM_FAMILY)) {
      if (RollupTables.listFamilies(range.getTable().getRollup()).contains(family)) {
        context.scanRows(
            createScan(family, intervals, span, RowFilter.newBuilder().setPassAllFilter(true)),
            row -> deleteObsoleteInParts(row, span, sortedSummaries));
      }
    }
    for (Summary summary : sortedSummaries) {
      addSummary(summary);
    }
    writeSummaries();
  }

  private ReadRowsRequest createScan(
      String family, List<KeyInterval> intervals, TimeSpan span, RowFilter.Builder cellFilter) {
    ReadRowsRequest.Builder request =
        ReadRowsRequest.newBuilder().setTableName(range.getTable().getName());
    for (KeyInterval interval : intervals) {
      request
          .getRowsBuilder()
          .addRowRangesBuilder()
          .setStartKeyClosed(interval.getStartKey())
          .setEndKeyOpen(interval.getEndKey());
    }
    RowFilter.Chain.Builder filters = request.getFilterBuilder().getChainBuilder();
    filters.addFiltersBuilder().setFamilyNameRegexFilter(family);
    filters
        .addFiltersBuilder()
        .getTimestampRangeFilterBuilder()
        .setStartTimestampMicros(span.startMicros())
        .setEndTimestampMicros(span.endMicros());
    filters
        .addFilters(cellFilter)
        .addFiltersBuilder()
        .setCellsPerRowLimitFilter(MAX_CELLS_PER_READ);
    return request.build();
  }

  /** A row can exceed the limit of a read, so {@code firstPart} may be only its first cells. */
  private void deleteObsoleteInParts(Row firstPart, TimeSpan span, List<Summary> sortedSummaries)
      throws IOException {
    KeyInterval rowKeys =
        KeyInterval.newBuilder()
            .setStartKey(firstPart.getKey())
            .setEndKey(firstPart.getKey().concat(ByteString.copyFrom(new byte[1])))
            .build();
    String family = firstPart.getFamilies(0).getName();
    Queue<Row> parts = new ArrayDeque<>(List.of(firstPart));
    while (!parts.isEmpty()) {
      Row part = parts.remove();
      deleteObsolete(part, sortedSummaries);
      List<Column> columns = part.getFamilies(0).getColumnsList();
      if (columns.stream().mapToInt(Column::getCellsCount).sum() == MAX_CELLS_PER_READ) {
        RowFilter.Builder rest = selectCellsAfter(family, columns.get(columns.size() - 1));
        context.scanRows(createScan(family, List.of(rowKeys), span, rest), parts::add);
      }
    }
  }

  /** Passes the older cells of {@code column}, and all later columns. */
  private static RowFilter.Builder selectCellsAfter(String family, Column column) {
    ByteString qualifier = column.getQualifier();
    ColumnRange.Builder columns = ColumnRange.newBuilder().setFamilyName(family);
    RowFilter.Builder laterColumns =
        RowFilter.newBuilder()
            .setColumnRangeFilter(columns.clone().setStartQualifierOpen(qualifier));
    long lastMicros = column.getCells(column.getCellsCount() - 1).getTimestampMicros();
    if (lastMicros == 0) {
      return laterColumns; // As the end of a range, 0 is unbounded.
    }
    RowFilter.Builder filter = RowFilter.newBuilder();
    RowFilter.Chain.Builder olderCells =
        filter
            .getInterleaveBuilder()
            .addFilters(laterColumns)
            .addFiltersBuilder()
            .getChainBuilder();
    olderCells
        .addFiltersBuilder()
        .setColumnRangeFilter(
            columns
                .setStartQualifierClosed(qualifier)
                .setEndQualifierOpen(qualifier.concat(ByteString.copyFrom(new byte[1]))));
    olderCells
        .addFiltersBuilder()
        .getTimestampRangeFilterBuilder()
        .setEndTimestampMicros(lastMicros);
    return filter;
  }

  private void deleteObsolete(Row storedRow, List<Summary> sortedSummaries) throws IOException {
    for (Column column : storedRow.getFamilies(0).getColumnsList()) {
      for (Cell cell : column.getCellsList()) {
        Summary deletion =
            Summary.createDeletion(
                range.getTable().getRollup(),
                storedRow.getKey(),
                column.getQualifier(),
                cell.getTimestampMicros());
        int index = Collections.binarySearch(sortedSummaries, deletion, Summary.ORDER);
        if (index < 0) {
          context.environment().reachProbe("rollup.summary-deleted");
          addSummary(deletion);
        } else if (storedRow.getFamilies(0).getName().equals(RollupTables.WIDE_SUM_FAMILY)) {
          sortedSummaries.set(index, sortedSummaries.get(index).withWideSum());
        }
      }
    }
  }

  private void addSummary(Summary summary) throws IOException {
    unwrittenSummaries.add(summary);
    if (unwrittenSummaries.size() == MAX_SUMMARIES_PER_WRITE) {
      writeSummaries();
    }
  }

  private void writeSummaries() throws IOException {
    List<MutateRowsRequest.Entry.Builder> entries = new ArrayList<>();
    MutateRowsRequest.Entry.Builder entry = null;
    for (Summary summary : unwrittenSummaries) {
      if (entry == null
          || !entry.getRowKey().equals(summary.rowKey())
          || entry.getMutationsCount() >= MAX_SUMMARIES_PER_ENTRY * summary.values().size()) {
        entry = MutateRowsRequest.Entry.newBuilder().setRowKey(summary.rowKey());
        entries.add(entry);
      }
      summary.addMutations(entry);
    }
    unwrittenSummaries.clear();
    if (!entries.isEmpty()) {
      context.environment().reachProbe("rollup.before-write");
      range.writeRows(entries.stream().map(MutateRowsRequest.Entry.Builder::build).toList());
    }
  }
}
