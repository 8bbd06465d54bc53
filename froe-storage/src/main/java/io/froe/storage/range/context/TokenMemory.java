package io.froe.storage.range.context;

import io.froe.runtime.memory.MemoryBudget;
import io.froe.storage.token.RecentWrites;
import io.froe.storage.token.WriteToken;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the memory of a server's idempotency tokens, and admits new ones. Thread-safe. */
public final class TokenMemory {
  /** This part of the limit is divided evenly among the ranges, and the rest is shared. */
  private static final int RESERVED_FRACTION_DIVISOR = 8;

  private final long maxBytes;
  private final long sharedBytes;
  private final MemoryBudget budget;
  private final AtomicLong watermarkedBytes = new AtomicLong();
  private volatile long reservedBytesPerRange;

  TokenMemory(MemoryBudget budget) {
    this.budget = budget;
    maxBytes = budget.getMaxBytes();
    sharedBytes = maxBytes - maxBytes / RESERVED_FRACTION_DIVISOR;
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  public long getUsedBytes() {
    return budget.getUsedBytes();
  }

  void setRangeCount(int rangeCount) {
    reservedBytesPerRange = (maxBytes - sharedBytes) / Math.max(1, rangeCount);
  }

  /** Adds the growth of a range's table, and of its part for clients with a watermark. */
  public void addBytes(long addedBytes, long addedWatermarkedBytes) {
    budget.addUsedBytes(addedBytes);
    watermarkedBytes.addAndGet(addedWatermarkedBytes);
  }

  /** Returns whether a range whose table has {@code rangeBytes} may add {@code token}. */
  public boolean hasCapacity(WriteToken token, long rangeBytes) {
    if (rangeBytes < reservedBytesPerRange) {
      return true;
    }
    return token.watermark() == 0
        ? budget.getUsedBytes() <= maxBytes / 4 * 3
        : getClientUsage() <= 1;
  }

  /** Returns how much API tokens may grow before older ones are evicted; it can be negative. */
  public static long computeHeadroomBytes(MemoryBudget budget) {
    return budget.getMaxBytes() / 2 - budget.getUsedBytes();
  }

  public long getHeadroomBytes() {
    return computeHeadroomBytes(budget);
  }

  long getReservedBytesPerRange() {
    return reservedBytesPerRange;
  }

  /** Frees a range's growing digests while a quarter of the memory is used. */
  public void limitNewDigests(RecentWrites writes) {
    limitDigests(writes, maxBytes / 4);
  }

  /** Allows more for the digests of an earlier owner, whose writes are about to be retried. */
  public void limitInheritedDigests(RecentWrites writes) {
    limitDigests(writes, maxBytes / 2);
  }

  private void limitDigests(RecentWrites writes, long maxUsedBytes) {
    writes.limitMemory(getUsedBytes() > maxUsedBytes ? reservedBytesPerRange : maxBytes / 4);
  }

  /**
   * Returns the used part of the memory that is open to clients with a watermark. Other tokens
   * accumulate for the whole window, and a split copies them, even past the limit. So a quarter of
   * the limit is always open to these clients.
   */
  double getClientUsage() {
    long clientBytes = watermarkedBytes.get();
    long availableBytes =
        Math.max(maxBytes / 4, sharedBytes - (budget.getUsedBytes() - clientBytes));
    return (double) clientBytes / Math.max(1, availableBytes);
  }
}
