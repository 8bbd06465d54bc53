package io.froe.metrics;

import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;

/** The memory that one read or write holds until it is closed. Not thread-safe. */
final class CallMemory implements AutoCloseable {
  private static final int MIN_RESERVATION_BYTES = 64 << 10;

  /** A string, and its node in a map or a set. */
  static final int BYTES_PER_STRING = 96;

  private final MemoryBudget budget;
  private final MemoryReservation reservation;
  private final String limitAdvice;
  private long usedBytes;

  /** {@code limitAdvice} ends the error for a call that can never fit {@code budget}. */
  CallMemory(MemoryBudget budget, String limitAdvice) {
    this.limitAdvice = limitAdvice;
    this.budget = budget;
    reservation = new MemoryReservation(budget);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  void reserveString(String text) throws FroeException {
    reserveBytes(BYTES_PER_STRING + 2L * text.length());
  }

  void reserveBytes(long byteCount) throws FroeException {
    usedBytes += byteCount;
    long missingBytes = usedBytes - reservation.getReservedBytes();
    if (missingBytes <= 0 || reservation.tryAddBytes(missingBytes + MIN_RESERVATION_BYTES)) {
      return;
    }
    throw usedBytes + MIN_RESERVATION_BYTES > budget.getMaxBytes()
        ? new FroeException(
            Code.RESOURCE_EXHAUSTED,
            "the request needs over maxBytes="
                + budget.getMaxBytes()
                + " of memory; "
                + limitAdvice)
        : new FroeException(Code.UNAVAILABLE, "other work holds the memory: " + budget);
  }

  @Override
  public void close() {
    reservation.close();
  }
}
