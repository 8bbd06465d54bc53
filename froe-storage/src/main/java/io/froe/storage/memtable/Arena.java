package io.froe.storage.memtable;

import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.util.Arrays;

/**
 * Append-only storage for entries. An address is a chunk index (32 bits), an offset (18) and a
 * fingerprint of the row key (14). Addresses grow in the order of the appends.
 *
 * <p>One writer. A reader may use any address that the writer has published to it.
 */
final class Arena {
  private static final int MIN_CHUNK_BYTES = 512;

  /** With its array header, a quarter of the smallest G1 region, so that no space is left over. */
  private static final int MAX_CHUNK_BYTES = (256 << 10) - 16;

  private static final int FINGERPRINT_BITS = 14;
  private static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;
  private static final byte[] EMPTY = {};

  private volatile byte[][] chunks = new byte[2][];
  private int chunkCount;
  private byte[] openChunk = EMPTY;
  private long openChunkAddress;
  private int openChunkOffset;
  private long allocatedBytes;

  /** Copies the entry and returns its address. */
  long append(byte[] buffer, int offset) {
    int rowLength = Entries.getRowLength(buffer, offset);
    return copyEntry(buffer, offset)
        | computeFingerprint(buffer, offset + Entries.ROW_OFFSET, rowLength);
  }

  static int computeFingerprint(byte[] row, int rowOffset, int rowLength) {
    return (int) Entries.hashRow(row, rowOffset, rowLength) & FINGERPRINT_MASK;
  }

  static boolean hasFingerprint(long address, int fingerprint) {
    return (address & FINGERPRINT_MASK) == fingerprint;
  }

  /** Returns false only if the rows differ. Reads no entry. */
  static boolean mayHaveSameRow(long leftAddress, long rightAddress) {
    return ((leftAddress ^ rightAddress) & FINGERPRINT_MASK) == 0;
  }

  boolean hasSameRow(long leftAddress, long rightAddress) {
    return mayHaveSameRow(leftAddress, rightAddress)
        && Entries.compareRows(
                getChunk(leftAddress),
                getOffset(leftAddress),
                getChunk(rightAddress),
                getOffset(rightAddress))
            == 0;
  }

  private static int getOffset(long address) {
    return (int) address >>> FINGERPRINT_BITS;
  }

  private long copyEntry(byte[] buffer, int offset) {
    int length = Entries.getLength(buffer, offset);
    if (length > openChunk.length - openChunkOffset) {
      // Chunks are an eighth of the total, which bounds the unused space of a small memtable.
      int chunkBytes =
          (int) Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, allocatedBytes / 8));
      if (length > chunkBytes / 3) {
        return appendDedicatedChunk(Arrays.copyOfRange(buffer, offset, offset + length));
      }
      openChunk = new byte[chunkBytes];
      openChunkAddress = registerChunk(openChunk);
      openChunkOffset = 0;
      allocatedBytes += chunkBytes;
    }
    System.arraycopy(buffer, offset, openChunk, openChunkOffset, length);
    long address = openChunkAddress | (long) openChunkOffset << FINGERPRINT_BITS;
    openChunkOffset += length;
    return address;
  }

  private long appendDedicatedChunk(byte[] entry) {
    long address = registerChunk(entry);
    allocatedBytes += entry.length + 32L;
    // The rest of the open chunk gets a new index, so that later addresses are still higher.
    openChunkAddress = registerChunk(openChunk);
    return address;
  }

  private long registerChunk(byte[] chunk) {
    byte[][] table = chunks;
    if (chunkCount == table.length) {
      table = Arrays.copyOf(table, 2 * chunkCount);
    }
    table[chunkCount] = chunk;
    chunks = table;
    return (long) chunkCount++ << 32;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  byte[] getChunk(long address) {
    return chunks[(int) (address >>> 32)];
  }

  Entry wrapEntry(long address, Entry view) {
    return view.wrap(getChunk(address), getOffset(address));
  }

  int compare(long leftAddress, long rightAddress) {
    return Entries.compare(
        getChunk(leftAddress),
        getOffset(leftAddress),
        getChunk(rightAddress),
        getOffset(rightAddress));
  }

  int compare(long address, Entry target) {
    return Entries.compare(
        getChunk(address), getOffset(address), target.getBuffer(), target.getOffset());
  }

  /**
   * Loads the first bytes of each entry in {@code addresses[from, to)}. The loads are independent,
   * so their cache misses overlap, unlike those of a search. The caller must store the result, or
   * the compiler removes them.
   */
  int prefetch(long[] addresses, int from, int to) {
    byte[][] table = chunks;
    int sum = 0;
    for (int i = from; i < to; i++) {
      long address = addresses[i];
      byte[] chunk = table[(int) (address >>> 32)];
      sum += chunk[getOffset(address)] + chunk[getOffset(address) + 21];
    }
    return sum;
  }
}
