package io.froe.storage.sample;

import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.ColumnName;

/**
 * Samples of one row with the same columns, in ascending time. Its array has a header of fixed
 * length for each sample, and then the values. One thread appends, and any reads.
 */
final class SampleSegment {
  private static final int MAX_SAMPLE_COUNT = 256;

  /** Offsets in the array have 16 bits. */
  private static final int MAX_BYTES = 32 << 10;

  private static final int OBJECT_BYTES = 64;

  // A header is the timestamp, the counter, the offset of each value, and the end of the last.
  private static final int COUNTER_OFFSET = Long.BYTES;
  private static final int BOUNDS_OFFSET = 2 * Long.BYTES;

  private final ColumnName[] columns;
  private final long epoch;
  private final int headerBytes;
  private final int capacity;
  private final byte[] data;
  private int dataLength;
  private boolean isClosed;
  private volatile int sampleCount;

  /**
   * Creates a segment with one sample.
   *
   * @param columns those of {@code first}, in the order of its mutations
   */
  SampleSegment(ColumnName[] columns, Sample first, int requestedCapacity) {
    this.columns = columns;
    epoch = first.getEpoch();
    headerBytes = BOUNDS_OFFSET + Short.BYTES * (columns.length + 1);
    int sampleBytes = headerBytes + first.getValueBytes();
    capacity = Math.min(Math.min(requestedCapacity, MAX_SAMPLE_COUNT), MAX_BYTES / sampleBytes);
    data = new byte[capacity * sampleBytes];
    dataLength = capacity * headerBytes;
    appendSample(first);
  }

  /** Returns whether this is the last segment of exactly the columns of {@code sample}. */
  boolean isOpenFor(Sample sample) {
    boolean isMatch =
        !isClosed && sample.getCellCount() == columns.length && sample.getEpoch() == epoch;
    for (int cell = 0; isMatch && cell < columns.length; cell++) {
      isMatch = sample.compareWithColumn(columns[cell], cell) == 0;
    }
    return isMatch;
  }

  boolean hasRoomFor(Sample sample) {
    return sampleCount < capacity && dataLength + sample.getValueBytes() <= data.length;
  }

  void appendSample(Sample sample) {
    int index = sampleCount;
    int header = index * headerBytes;
    Bytes.putLong(data, header, sample.getTimestamp());
    Bytes.putLong(data, header + COUNTER_OFFSET, sample.getCounter());
    Bytes.putShort(data, header + BOUNDS_OFFSET, dataLength);
    for (int cell = 0; cell < columns.length; cell++) {
      dataLength = sample.copyValue(cell, data, dataLength);
      Bytes.putShort(data, header + BOUNDS_OFFSET + Short.BYTES * (cell + 1), dataLength);
    }
    sampleCount = index + 1;
  }

  void close() {
    isClosed = true;
  }

  int getMemoryBytes() {
    return OBJECT_BYTES + data.length;
  }

  int getSampleCount() {
    return sampleCount;
  }

  ColumnName[] getColumns() {
    return columns;
  }

  /** Returns the mutation index of one of this segment's columns, which is likely near the hint. */
  int findCell(ColumnName column, int hint) {
    int cell = hint < columns.length ? hint : 0;
    while (!columns[cell].equals(column)) {
      cell = cell + 1 == columns.length ? 0 : cell + 1;
    }
    return cell;
  }

  long getEpoch() {
    return epoch;
  }

  long getTimestamp(int index) {
    return Bytes.getLong(data, index * headerBytes);
  }

  long getLastTimestamp() {
    return getTimestamp(sampleCount - 1);
  }

  long getCounter(int index) {
    return Bytes.getLong(data, index * headerBytes + COUNTER_OFFSET);
  }

  byte[] getValueBuffer() {
    return data;
  }

  /** Accepts the cell count as {@code cell}, for the end of the last value. */
  int getValueOffset(int index, int cell) {
    return Bytes.getUnsignedShort(data, index * headerBytes + BOUNDS_OFFSET + Short.BYTES * cell);
  }
}
