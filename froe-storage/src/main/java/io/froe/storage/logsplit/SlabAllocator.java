package io.froe.storage.logsplit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Hands out parts of a few large arrays, which are freed together.
 *
 * <p>Beyond the first few megabytes, slabs have a size at which the collector never copies them.
 * Such a slab can start a collection, which the little that a standby replays must not. Not
 * thread-safe.
 */
public final class SlabAllocator {
  private static final int MAX_SLAB_BYTES = 8 << 20;

  /** With its header a large slab is a power of two, and so fills whole G1 regions. */
  private static final int ARRAY_HEADER_BYTES = 64;

  private static final int MAX_SMALL_SLAB_LENGTH = 384 << 10;
  private static final int SMALL_SLAB_BYTES = 4 << 20;
  private static final int MIN_SLABS_PER_BUDGET = 64;

  private final int maxSlabLength;
  private final List<byte[]> usedSlabs = new ArrayList<>();
  private final Deque<byte[]> freeSlabs = new ArrayDeque<>();
  private byte[] slab = {};
  private int usedLength;
  private long allocatedBytes;

  /** Bytes {@code [offset, offset + length)} of a slab. */
  record Slice(byte[] slab, int offset, int length) {}

  /** Creates an allocator whose slabs are small in relation to {@code memoryBudget}. */
  public SlabAllocator(long memoryBudget) {
    long limit = Math.min(MAX_SLAB_BYTES, memoryBudget / MIN_SLABS_PER_BUDGET);
    maxSlabLength =
        (int)
            (limit <= MAX_SMALL_SLAB_LENGTH
                ? limit
                : Long.highestOneBit(limit) - ARRAY_HEADER_BYTES);
  }

  /** Returns the length of the slab that {@code allocateSlice(length)} would create, or 0. */
  int getGrowth(int length) {
    if (length <= slab.length - usedLength) {
      return 0;
    }
    long nextLength =
        allocatedBytes < SMALL_SLAB_BYTES
            ? Math.min(MAX_SMALL_SLAB_LENGTH, 4 * allocatedBytes)
            : maxSlabLength;
    // A large slice gets a slab of its own, so that it does not waste the rest of the current one.
    return length > maxSlabLength / 4
        ? length
        : (int) Math.max(length, Math.min(maxSlabLength, nextLength));
  }

  Slice allocateSlice(int length) {
    if (length > slab.length - usedLength
        && !freeSlabs.isEmpty()
        && length <= freeSlabs.getFirst().length) {
      startSlab(freeSlabs.removeFirst());
    }
    int growth = getGrowth(length);
    allocatedBytes += growth;
    if (growth == length) {
      return new Slice(new byte[length], 0, length);
    }
    if (growth > 0) {
      startSlab(new byte[growth]);
    }
    usedLength += length;
    return new Slice(slab, usedLength - length, length);
  }

  /** Invalidates all slices, and keeps at most {@code maxBytes} of their slabs for later ones. */
  public void reuseSlabs(long maxBytes) {
    usedSlabs.addAll(freeSlabs);
    freeSlabs.clear();
    allocatedBytes = 0;
    for (byte[] usedSlab : usedSlabs) {
      if (usedSlab.length == maxSlabLength && allocatedBytes + maxSlabLength <= maxBytes) {
        freeSlabs.add(usedSlab);
        allocatedBytes += maxSlabLength;
      }
    }
    usedSlabs.clear();
    slab = new byte[0];
    usedLength = 0;
  }

  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  private void startSlab(byte[] emptySlab) {
    usedSlabs.add(emptySlab);
    slab = emptySlab;
    usedLength = 0;
  }
}
