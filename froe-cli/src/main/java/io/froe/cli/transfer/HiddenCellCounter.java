package io.froe.cli.transfer;

import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.froe.cli.data.TableConnection;
import java.io.IOException;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the distinct cells of an imported file that a read does not return. Not thread-safe. */
final class HiddenCellCounter {
  private static final int BATCH_CELL_COUNT = 20_000;
  private static final int BATCH_BYTES = 4 << 20;

  interface TableReader {
    void scanRows(ReadRowsRequest request, TableConnection.RowConsumer consumer) throws IOException;
  }

  private final TableReader reader;
  private final FingerprintCounter hiddenCells;
  private final Set<ByteString> rowKeys = new HashSet<>();
  private final Set<Long> fingerprints = new HashSet<>();
  private LongSummaryStatistics timestamps = new LongSummaryStatistics();
  private long keyBytes;

  private HiddenCellCounter(TableReader reader, FingerprintCounter hiddenCells) {
    this.reader = reader;
    this.hiddenCells = hiddenCells;
  }

  static long countHiddenCells(InputFile file, TableReader reader) throws IOException {
    try (FingerprintCounter hiddenCells = new FingerprintCounter()) {
      HiddenCellCounter counter = new HiddenCellCounter(reader, hiddenCells);
      file.readRows("Counting collected cells", (row, lineNumber) -> counter.addRow(row));
      counter.readBatch();
      AtomicLong count = new AtomicLong();
      hiddenCells.visitCounts((fingerprint, unused) -> count.incrementAndGet());
      return count.get();
    }
  }

  private void addRow(MutateRowsRequest.Entry row) throws IOException {
    keyBytes += rowKeys.add(row.getRowKey()) ? row.getRowKey().size() : 0;
    for (InputCell cell : InputCell.listCells(row)) {
      fingerprints.add(cell.hashCoordinates().asLong());
      timestamps.accept(cell.timestampMicros());
    }
    if (fingerprints.size() >= BATCH_CELL_COUNT || keyBytes >= BATCH_BYTES) {
      readBatch();
    }
  }

  private void readBatch() throws IOException {
    if (rowKeys.isEmpty()) {
      return;
    }
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder();
    request.getRowsBuilder().addAllRowKeys(rowKeys);
    RowFilter.Chain.Builder chain = request.getFilterBuilder().getChainBuilder();
    chain
        .addFiltersBuilder()
        .getTimestampRangeFilterBuilder()
        .setStartTimestampMicros(timestamps.getMin())
        .setEndTimestampMicros(Math.max(0, timestamps.getMax() + 1000));
    chain.addFiltersBuilder().setStripValueTransformer(true);
    reader.scanRows(request.build(), this::removeVisibleCells);
    for (long fingerprint : fingerprints) {
      hiddenCells.addFingerprint(fingerprint);
    }
    rowKeys.clear();
    fingerprints.clear();
    timestamps = new LongSummaryStatistics();
    keyBytes = 0;
  }

  private void removeVisibleCells(Row row) {
    for (Family family : row.getFamiliesList()) {
      for (Column column : family.getColumnsList()) {
        for (Cell cell : column.getCellsList()) {
          fingerprints.remove(
              new InputCell(
                      row.getKey(),
                      family.getName(),
                      column.getQualifier(),
                      cell.getTimestampMicros(),
                      cell.getValue())
                  .hashCoordinates()
                  .asLong());
        }
      }
    }
  }
}
