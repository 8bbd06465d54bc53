package io.froe.runtime.memory;

import java.time.Duration;

/** The memory that one task holds of a budget. Not thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  private static final Duration WAIT_INTERVAL = Duration.ofSeconds(1);

  private final MemoryBudget budget;
  private long reservedBytes;

  public MemoryReservation(MemoryBudget budget) {
    this(budget, 0);
  }

  MemoryReservation(MemoryBudget budget, long reservedBytes) {
    this.budget = budget;
    this.reservedBytes = reservedBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /**
   * Blocks until it holds {@code byteCount}, or the whole budget if that is less. It holds nothing
   * while it waits, so two tasks cannot wait for each other.
   */
  public void growTo(long byteCount) {
    long targetBytes = Math.min(byteCount, budget.getMaxBytes());
    if (targetBytes <= reservedBytes) {
      return;
    }
    if (!budget.tryReserveBytes(targetBytes - reservedBytes)) {
      close();
      while (!budget.reserveBytes(targetBytes, WAIT_INTERVAL) && !budget.tryOverdraw(targetBytes)) {
        // Flushes and spills are making room.
      }
    }
    reservedBytes = targetBytes;
  }

  public boolean tryAddBytes(long byteCount) {
    boolean isReserved = budget.tryReserveBytes(byteCount);
    reservedBytes += isReserved ? byteCount : 0;
    return isReserved;
  }

  /** Releases what it holds beyond {@code byteCount}. */
  public void shrinkTo(long byteCount) {
    if (reservedBytes > byteCount) {
      budget.releaseBytes(reservedBytes - byteCount);
      reservedBytes = byteCount;
    }
  }

  /** Releases the memory. The reservation can then grow again. */
  @Override
  public void close() {
    shrinkTo(0);
  }
}
