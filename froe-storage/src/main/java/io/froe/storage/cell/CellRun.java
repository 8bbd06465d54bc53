package io.froe.storage.cell;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/**
 * A movable view of consecutive cells of one row and column, newest first, as arrays. The bytes of
 * the row key never change; all else is valid until the cursor moves. Not thread-safe.
 */
public final class CellRun {
  private static final byte[] EMPTY = {};
  private static final ColumnName NO_COLUMN = new ColumnName(0, EMPTY, 0, 0);

  private byte[] rowBuffer = EMPTY;
  private int rowOffset;
  private int rowLength;
  private ColumnName column = NO_COLUMN;
  private boolean needsEntries;
  private int count;
  private long[] timestamps = {};
  private int timestampIndex;
  private byte[] valueBuffer = EMPTY;
  private int[] valueBounds = {};
  private int valueIndex;

  // Skipping a reference store also skips the collector's write barrier.
  public void setRow(byte[] buffer, int offset, int length) {
    if (rowBuffer != buffer) {
      rowBuffer = buffer;
    }
    rowOffset = offset;
    rowLength = length;
  }

  /** Makes this the cells whose timestamps start at {@code startIndex}, which may be none. */
  @SuppressWarnings("ReferenceEquality")
  public void setCells(ColumnName name, long[] allTimestamps, int startIndex, int cellCount) {
    if (column != name) {
      column = name;
    }
    if (timestamps != allTimestamps) {
      timestamps = allTimestamps;
    }
    timestampIndex = startIndex;
    count = cellCount;
    needsEntries = false;
  }

  /** Makes this a position without cells. See {@link #needsEntries}. */
  public void setPosition(ColumnName name, boolean hasOtherEntries) {
    column = name;
    count = 0;
    needsEntries = hasOtherEntries;
  }

  /**
   * Sets the values.
   *
   * @param bounds the start and the end of each value in {@code buffer}
   * @param startIndex the number of values in {@code bounds} before that of the first cell
   */
  public void setValues(byte[] buffer, int[] bounds, int startIndex) {
    if (valueBuffer != buffer || valueBounds != bounds) {
      valueBuffer = buffer;
      valueBounds = bounds;
    }
    valueIndex = startIndex;
  }

  /** Makes this the cells {@code [startIndex, endIndex)} of {@code run}, and keeps the row. */
  public void wrapPart(CellRun run, int startIndex, int endIndex) {
    setCells(run.column, run.timestamps, run.timestampIndex + startIndex, endIndex - startIndex);
    setValues(run.valueBuffer, run.valueBounds, run.valueIndex + startIndex);
  }

  /**
   * Returns whether a source has entries here that a run cannot show: deletes, aggregate inputs or
   * large values.
   */
  public boolean needsEntries() {
    return needsEntries;
  }

  public byte[] getRowBuffer() {
    return rowBuffer;
  }

  public int getRowOffset() {
    return rowOffset;
  }

  public int getRowLength() {
    return rowLength;
  }

  public ByteString getRow() {
    return UnsafeByteOperations.unsafeWrap(rowBuffer, rowOffset, rowLength);
  }

  public int compareRow(CellRun other) {
    return rowOffset == other.rowOffset && rowBuffer == other.rowBuffer
        ? rowLength - other.rowLength
        : Bytes.compare(
            rowBuffer, rowOffset, rowLength, other.rowBuffer, other.rowOffset, other.rowLength);
  }

  public int compareRow(byte[] row) {
    return Bytes.compare(rowBuffer, rowOffset, rowLength, row, 0, row.length);
  }

  /** Consecutive rows of one block return the same instance for a column. */
  public ColumnName getColumn() {
    return column;
  }

  public int getCount() {
    return count;
  }

  public long getTimestamp(int index) {
    return timestamps[timestampIndex + index];
  }

  public byte[] getValueBuffer() {
    return valueBuffer;
  }

  public int getValueOffset(int index) {
    return valueBounds[2 * (valueIndex + index)];
  }

  public int getValueLength(int index) {
    return valueBounds[2 * (valueIndex + index) + 1] - getValueOffset(index);
  }

  /** Copies all timestamps to {@code target}, from {@code targetIndex} on. */
  public void copyTimestamps(long[] target, int targetIndex) {
    System.arraycopy(timestamps, timestampIndex, target, targetIndex, count);
  }

  /** Returns a value, which must have 8 bytes, as a big-endian number. */
  public long getLongValue(int index) {
    return Bytes.getBigEndianLong(valueBuffer, getValueOffset(index));
  }
}
