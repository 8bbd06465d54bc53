package io.froe.storage.range.context;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/**
 * For each row of a server, an upper bound on a monotonic time that only grows.
 *
 * <p>As in a Bloom filter, each row has several slots that it shares with others, and the least of
 * them is its bound. Thread-safe.
 */
public final class RowWriteTimes {
  private static final int SLOTS_PER_ROW = 3;
  private static final int MAX_INDEX_BITS = 20;
  private static final int HEAP_BYTES_PER_SLOT = 2048;

  private final long originNanos;

  /** Allocated at the first use. */
  private final Supplier<AtomicLongArray> slotSupplier;

  RowWriteTimes(long originNanos, long heapBytes) {
    this.originNanos = originNanos;
    long slotCount =
        Longs.constrainToRange(heapBytes / HEAP_BYTES_PER_SLOT, 1, 1 << MAX_INDEX_BITS);
    slotSupplier =
        Suppliers.memoize(() -> new AtomicLongArray((int) Long.highestOneBit(slotCount)));
  }

  public void raiseTime(long rowHash, long nanos) {
    AtomicLongArray slots = slotSupplier.get();
    for (int index = 0; index < SLOTS_PER_ROW; index++) {
      slots.accumulateAndGet(findSlot(slots, rowHash, index), nanos - originNanos, Math::max);
    }
  }

  public long getMaxNanos(long rowHash) {
    AtomicLongArray slots = slotSupplier.get();
    long offsetNanos = Long.MAX_VALUE;
    for (int index = 0; index < SLOTS_PER_ROW; index++) {
      offsetNanos = Math.min(offsetNanos, slots.get(findSlot(slots, rowHash, index)));
    }
    return originNanos + offsetNanos;
  }

  private static int findSlot(AtomicLongArray slots, long rowHash, int index) {
    return (int) (rowHash >>> (index * MAX_INDEX_BITS)) & (slots.length() - 1);
  }
}
