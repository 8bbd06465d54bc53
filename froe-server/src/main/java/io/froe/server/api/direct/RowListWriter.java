package io.froe.server.api.direct;

import static com.google.protobuf.CodedOutputStream.computeBytesSizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeInt64SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeStringSizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Row;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.protocol.RowList;
import io.froe.storage.cell.Bytes;
import io.froe.storage.row.Cell;
import java.util.Arrays;
import java.util.List;

/**
 * Serializes storage cells as a {@link RowList}, without the four message objects and their lists
 * that each cell of a narrow row would need. A row is written as it is added, while it is in the
 * CPU cache. Every tag takes one byte. Not thread-safe.
 */
final class RowListWriter {
  /** Below half of the smallest G1 region, so that a page of small rows has no humongous array. */
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final byte[] EMPTY = {};

  private ByteString fullChunks = ByteString.EMPTY;
  private byte[] chunk = EMPTY;
  private int position;
  private int rowCount;
  private String familyName = "";
  private ByteString familyNameBytes = ByteString.EMPTY;

  // The sizes of the current row's nested messages, in the order in which they start.
  private int[] messageSizes = new int[8];
  private int messageCount;
  private long totalBytes;

  int getRowCount() {
    return rowCount;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Adds a row with at least one cell, unless the total would then exceed {@code limitBytes}. */
  boolean addRow(ByteString key, List<Cell> cells, long limitBytes) {
    long fieldBytes = computeSizes(key, cells);
    if (totalBytes + fieldBytes > limitBytes) {
      return false;
    }
    if (fieldBytes > chunk.length - position) {
      // The first chunk fits the first row exactly, which is all that a single-row read needs.
      fullChunks = serializeRows();
      long plannedBytes =
          rowCount == 0
              ? 0
              : Longs.constrainToRange(totalBytes / 2, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
      chunk = new byte[Math.toIntExact(Math.max(fieldBytes, plannedBytes))];
      position = 0;
    }
    writeRow(key, cells);
    totalBytes += fieldBytes;
    rowCount++;
    return true;
  }

  ByteString serializeRows() {
    return fullChunks.concat(UnsafeByteOperations.unsafeWrap(chunk, 0, position));
  }

  /** Fills {@code messageSizes}, and returns the size of the row as a field. */
  private long computeSizes(ByteString key, List<Cell> cells) {
    messageCount = 0;
    int rowIndex = reserveSize();
    long rowBytes = 1L + computeBytesSizeNoTag(key);
    for (int index = 0; index < cells.size(); ) {
      int familyIndex = reserveSize();
      long familyBytes = 1L + computeBytesSizeNoTag(encodeFamilyName(cells.get(index)));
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
    return recordSize(rowIndex, rowBytes);
  }

  private void writeRow(ByteString key, List<Cell> cells) {
    messageCount = 0;
    startMessage(RowList.ROWS_FIELD_NUMBER);
    writeBytes(Row.KEY_FIELD_NUMBER, key);
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      if (index == 0 || !continuesFamily(cells, index)) {
        startMessage(Row.FAMILIES_FIELD_NUMBER);
        writeBytes(Family.NAME_FIELD_NUMBER, encodeFamilyName(cell));
      }
      if (index == 0 || !continuesColumn(cells, index)) {
        startMessage(Family.COLUMNS_FIELD_NUMBER);
        writeBytes(Column.QUALIFIER_FIELD_NUMBER, cell.qualifier());
      }
      startMessage(Column.CELLS_FIELD_NUMBER);
      writeField(
          com.google.bigtable.v2.Cell.TIMESTAMP_MICROS_FIELD_NUMBER,
          WIRETYPE_VARINT,
          cell.timestampMicros());
      writeBytes(com.google.bigtable.v2.Cell.VALUE_FIELD_NUMBER, cell.value());
      for (int i = 0; i < cell.labels().size(); i++) {
        writeBytes(
            com.google.bigtable.v2.Cell.LABELS_FIELD_NUMBER,
            ByteString.copyFromUtf8(cell.labels().get(i)));
      }
    }
  }

  private ByteString encodeFamilyName(Cell cell) {
    if (!cell.family().equals(familyName)) {
      familyName = cell.family();
      familyNameBytes = ByteString.copyFromUtf8(familyName);
    }
    return familyNameBytes;
  }

  private void startMessage(int fieldNumber) {
    writeField(fieldNumber, WIRETYPE_LENGTH_DELIMITED, messageSizes[messageCount++]);
  }

  private void writeBytes(int fieldNumber, ByteString bytes) {
    writeField(fieldNumber, WIRETYPE_LENGTH_DELIMITED, bytes.size());
    bytes.copyTo(chunk, position);
    position += bytes.size();
  }

  /** Writes a tag, and a varint that is the field's value or its length. */
  private void writeField(int fieldNumber, int wireType, long varint) {
    chunk[position] = (byte) (fieldNumber << 3 | wireType);
    position = Bytes.putVarint(chunk, position + 1, varint);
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
    for (int i = 0; i < cell.labels().size(); i++) {
      bytes += 1 + computeStringSizeNoTag(cell.labels().get(i));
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
