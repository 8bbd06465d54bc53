package io.froe.storage.cell;

/**
 * Memory for the entries that a cursor builds. Their bytes must never change, so a full buffer is
 * left to the collector. Not thread-safe.
 */
public final class EntryAllocator {
  private static final int MIN_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 8 << 10;

  private EntryEncoder encoder = new EntryEncoder(0);

  /** Returns an encoder that has room for {@code byteCount} more bytes. */
  public EntryEncoder reserveEncoder(int byteCount) {
    int capacity = encoder.getBuffer().length;
    if (encoder.getLength() + byteCount > capacity) {
      encoder =
          new EntryEncoder(byteCount + Math.min(MIN_BUFFER_BYTES + capacity, MAX_BUFFER_BYTES));
    }
    return encoder;
  }
}
