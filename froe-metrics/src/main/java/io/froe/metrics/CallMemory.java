package io.froe.metrics;

import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import java.util.function.LongSupplier;

/** The memory that one read or write holds until it is closed. Not thread-safe. */
final class CallMemory implements AutoCloseable {
  private static final int MIN_RESERVATION_BYTES = 64 << 10;

  /** A string, and its node in a map or a set. */
  static final int BYTES_PER_STRING = 96;

  private final MemoryBudget budget;
  private final MemoryReservation reservation;
  private final String limitAdvice;
  private final LongSupplier heldBytes;
  private long usedBytes;
  private boolean hasLackedMemory;

  /** {@code limitAdvice} ends the error for a call that can never fit {@code budget}. */
  CallMemory(MemoryBudget budget, String limitAdvice) {
    this(budget, limitAdvice, /* heldBytes= */ () -> 0);
  }

  /** The same request holds {@code heldBytes} of {@code budget} elsewhere. */
  CallMemory(MemoryBudget budget, String limitAdvice, LongSupplier heldBytes) {
    this.heldBytes = heldBytes;
    this.limitAdvice = limitAdvice;
    this.budget = budget;
    reservation = new MemoryReservation(budget);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns whether other work has held memory that it needed. */
  boolean hasLackedMemory() {
    return hasLackedMemory;
  }

  /** Returns to an earlier {@link #getUsedBytes}. */
  void resetTo(long byteCount) {
    usedBytes = byteCount;
    reservation.shrinkTo(byteCount);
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
    hasLackedMemory = false;
    checkLimit(/* additionalBytes= */ 0);
    hasLackedMemory = true;
    throw new FroeException(Code.UNAVAILABLE, "other work holds the memory: " + budget);
  }

  /** Fails if the request with {@code additionalBytes} would not fit in an idle budget. */
  void checkLimit(long additionalBytes) throws FroeException {
    long requestBytes = heldBytes.getAsLong() + usedBytes + MIN_RESERVATION_BYTES;
    if (requestBytes + additionalBytes > budget.getMaxBytes()) {
      throw new FroeException(
          Code.RESOURCE_EXHAUSTED,
          "the request needs over maxBytes=" + budget.getMaxBytes() + " of memory; " + limitAdvice);
    }
  }

  @Override
  public void close() {
    reservation.close();
  }
}
