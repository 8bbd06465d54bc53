package io.froe.storage.memtable;

import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.util.Arrays;

/**
 * Append-only storage for entries. An address is a chunk index and an offset, and addresses grow in
 * the order of the appends.
 *
 * <p>One writer. A reader may use any address that the writer has published to it.
 */
final class Arena {
  private static final int MIN_CHUNK_BYTES = 512;

  /** Below half of the smallest G1 region, so that no chunk is a humongous object. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private static final byte[] EMPTY = {};

  private volatile byte[][] chunks = new byte[2][];
  private int chunkCount;
  private byte[] openChunk = EMPTY;
  private long openChunkAddress;
  private int openChunkOffset;
  private long allocatedBytes;

  /** Copies the entry and returns its address. */
  long append(byte[] buffer, int offset) {
    int length = Entries.getLength(buffer, offset);
    if (length > openChunk.length - openChunkOffset) {
      // Chunks are an eighth of the total, which bounds the unused space of a small memtable.
      int chunkBytes =
          (int) Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, allocatedBytes / 8));
      if (length > chunkBytes / 3) {
        return appendAlone(Arrays.copyOfRange(buffer, offset, offset + length));
      }
      openChunk = new byte[chunkBytes];
      openChunkAddress = registerChunk(openChunk);
      openChunkOffset = 0;
      allocatedBytes += chunkBytes;
    }
    System.arraycopy(buffer, offset, openChunk, openChunkOffset, length);
    long address = openChunkAddress + openChunkOffset;
    openChunkOffset += length;
    return address;
  }

  private long appendAlone(byte[] entry) {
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
    return view.wrap(getChunk(address), (int) address);
  }

  int compare(long leftAddress, long rightAddress) {
    return Entries.compare(
        getChunk(leftAddress), (int) leftAddress, getChunk(rightAddress), (int) rightAddress);
  }

  int compare(long address, Entry target) {
    return Entries.compare(
        getChunk(address), (int) address, target.getBuffer(), target.getOffset());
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
      sum += chunk[(int) address] + chunk[(int) address + 21];
    }
    return sum;
  }
}
