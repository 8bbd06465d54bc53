package io.froe.server.api.direct;

import static com.google.protobuf.CodedOutputStream.computeBytesSizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeInt64SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeStringSizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.froe.protocol.RowList;
import io.froe.storage.row.Cell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Serializes storage cells as a {@link RowList}, without the four message objects and their lists
 * that each cell of a narrow row would need. Every tag takes one byte. Not thread-safe.
 */
final class RowListWriter {
  private final List<io.froe.storage.row.Row> rows = new ArrayList<>();

  // The sizes of the nested messages, in the order in which they start.
  private int[] messageSizes = new int[8];
  private int messageCount;
  private long totalBytes;

  int getRowCount() {
    return rows.size();
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Adds a row with at least one cell, unless the total would then exceed {@code limitBytes}. */
  boolean addRow(io.froe.storage.row.Row row, long limitBytes) {
    List<Cell> cells = row.cells();
    int rowIndex = reserveSize();
    long rowBytes = 1L + computeBytesSizeNoTag(row.key());
    for (int index = 0; index < cells.size(); ) {
      int familyIndex = reserveSize();
      long familyBytes = 1L + computeStringSizeNoTag(cells.get(index).family());
      do {
        int columnIndex = reserveSize();
        long columnBytes = 1L + computeBytesSizeNoTag(cells.get(index).qualifier());
        do {
          columnBytes += recordSize(reserveSize(), computeCellSize(cells.get(index++)));
        } while (continuesColumn(cells, index));
        familyBytes += recordSize(columnIndex, columnBytes);
      } while (continuesFamily(cells, index));
      rowBytes += recordSize(familyIndex, familyBytes);
    }
    long fieldBytes = recordSize(rowIndex, rowBytes);
    if (totalBytes + fieldBytes > limitBytes) {
      messageCount = rowIndex;
      return false;
    }
    totalBytes += fieldBytes;
    rows.add(row);
    return true;
  }

  ByteString serializeRows() {
    byte[] bytes = new byte[Math.toIntExact(totalBytes)];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    messageCount = 0;
    try {
      for (io.froe.storage.row.Row row : rows) {
        writeRow(output, row);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("rows exceed their computed size=" + totalBytes, e);
    }
    output.checkNoSpaceLeft();
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private void writeRow(CodedOutputStream output, io.froe.storage.row.Row row) throws IOException {
    List<Cell> cells = row.cells();
    startMessage(output, RowList.ROWS_FIELD_NUMBER);
    output.writeBytes(Row.KEY_FIELD_NUMBER, row.key());
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      if (index == 0 || !continuesFamily(cells, index)) {
        startMessage(output, Row.FAMILIES_FIELD_NUMBER);
        output.writeString(Family.NAME_FIELD_NUMBER, cell.family());
      }
      if (index == 0 || !continuesColumn(cells, index)) {
        startMessage(output, Family.COLUMNS_FIELD_NUMBER);
        output.writeBytes(Column.QUALIFIER_FIELD_NUMBER, cell.qualifier());
      }
      startMessage(output, Column.CELLS_FIELD_NUMBER);
      output.writeInt64(
          com.google.bigtable.v2.Cell.TIMESTAMP_MICROS_FIELD_NUMBER, cell.timestampMicros());
      output.writeBytes(com.google.bigtable.v2.Cell.VALUE_FIELD_NUMBER, cell.value());
      for (String label : cell.labels()) {
        output.writeString(com.google.bigtable.v2.Cell.LABELS_FIELD_NUMBER, label);
      }
    }
  }

  private void startMessage(CodedOutputStream output, int fieldNumber) throws IOException {
    output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    output.writeUInt32NoTag(messageSizes[messageCount++]);
  }

  private int reserveSize() {
    if (messageCount == messageSizes.length) {
      messageSizes = Arrays.copyOf(messageSizes, 2 * messageCount);
    }
    return messageCount++;
  }

  /** Returns the size of the message as a field of its parent. */
  private long recordSize(int messageIndex, long bytes) {
    messageSizes[messageIndex] = (int) bytes;
    return 1 + computeUInt32SizeNoTag((int) bytes) + bytes;
  }

  private static long computeCellSize(Cell cell) {
    long bytes =
        2L + computeInt64SizeNoTag(cell.timestampMicros()) + computeBytesSizeNoTag(cell.value());
    for (String label : cell.labels()) {
      bytes += 1 + computeStringSizeNoTag(label);
    }
    return bytes;
  }

  private static boolean continuesFamily(List<Cell> cells, int index) {
    return index < cells.size() && cells.get(index).family().equals(cells.get(index - 1).family());
  }

  private static boolean continuesColumn(List<Cell> cells, int index) {
    return continuesFamily(cells, index)
        && cells.get(index).qualifier().equals(cells.get(index - 1).qualifier());
  }
}
