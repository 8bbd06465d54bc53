package io.froe.storage.range.admission;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/**
 * For each key of a server, an upper bound on a monotonic time that only grows.
 *
 * <p>The table is set-associative, and a slot has a time and the fingerprint of a key. A new key
 * evicts the earliest of its bucket, and no slot's time ever decreases, so the earliest time of a
 * bucket bounds all keys that it lacks. Thread-safe, if the calls for one key are sequential.
 */
public final class ArrivalTimes {
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int MAX_SLOT_COUNT = 1 << 20;
  private static final int HEAP_BYTES_PER_SLOT = 2048;
  private static final int FINGERPRINT_BITS = 16;
  private static final long FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;

  /** With this resolution, the 47 bits of a time last for 18 years. */
  private static final long TICK_NANOS = 4096;

  private final long originNanos;

  /** Allocated at the first use. */
  private final Supplier<AtomicLongArray> slotSupplier;

  public ArrivalTimes(long originNanos, long heapBytes) {
    this.originNanos = originNanos;
    long slotCount =
        Longs.constrainToRange(heapBytes / HEAP_BYTES_PER_SLOT, SLOTS_PER_BUCKET, MAX_SLOT_COUNT);
    slotSupplier =
        Suppliers.memoize(() -> new AtomicLongArray((int) Long.highestOneBit(slotCount)));
  }

  void raiseTime(long keyHash, long nanos) {
    AtomicLongArray slots = slotSupplier.get();
    int startIndex = findBucket(slots, keyHash);
    long ticks = (nanos - originNanos + TICK_NANOS - 1) / TICK_NANOS;
    int targetIndex = startIndex;
    long target;
    do {
      target = Long.MAX_VALUE;
      for (int index = startIndex; index < startIndex + SLOTS_PER_BUCKET; index++) {
        long slot = slots.get(index);
        if (slot < target || hasKey(slot, keyHash)) {
          targetIndex = index;
          target = slot;
        }
        if (hasKey(slot, keyHash)) {
          break;
        }
      }
    } while (!slots.compareAndSet(
        targetIndex,
        target,
        Math.max(ticks, getTicks(target)) << FINGERPRINT_BITS | (keyHash & FINGERPRINT_MASK)));
  }

  long getMaxNanos(long keyHash) {
    AtomicLongArray slots = slotSupplier.get();
    int startIndex = findBucket(slots, keyHash);
    long keyTicks = 0;
    for (int index = startIndex; index < startIndex + SLOTS_PER_BUCKET; index++) {
      long slot = slots.get(index);
      keyTicks = Math.max(keyTicks, hasKey(slot, keyHash) ? getTicks(slot) : 0);
    }
    // A pass of its own, so that all its reads follow an eviction that the first one has seen.
    long earliestTicks = Long.MAX_VALUE;
    for (int index = startIndex; index < startIndex + SLOTS_PER_BUCKET; index++) {
      earliestTicks = Math.min(earliestTicks, getTicks(slots.get(index)));
    }
    return originNanos + Math.max(keyTicks, earliestTicks) * TICK_NANOS;
  }

  private static boolean hasKey(long slot, long keyHash) {
    return ((slot ^ keyHash) & FINGERPRINT_MASK) == 0;
  }

  private static long getTicks(long slot) {
    return slot >>> FINGERPRINT_BITS;
  }

  private static int findBucket(AtomicLongArray slots, long keyHash) {
    return (int) (keyHash >>> FINGERPRINT_BITS) & (slots.length() - SLOTS_PER_BUCKET);
  }
}
