package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.froe.rpc.server.http.HttpFailure;
import io.froe.runtime.memory.MemoryBudget;
import java.util.Arrays;

/** The heap of one request. One thread uses it at a time. */
final class RequestMemory {
  private final MemoryBudget budget;
  private long reservedBytes;
  private boolean hasLackedMemory;

  RequestMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  long getMaxBytes() {
    return budget.getMaxBytes();
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether other work has held memory that it needed, since {@link #resetTo}. */
  boolean hasLackedMemory() {
    return hasLackedMemory;
  }

  /** Returns to an earlier {@link #getReservedBytes}. */
  void resetTo(long byteCount) {
    releaseBytes(reservedBytes - byteCount);
    hasLackedMemory = false;
  }

  /** Throws an {@link HttpFailure} whose status says whether a repeat can succeed. */
  void reserveBytes(long byteCount) {
    if (reservedBytes + byteCount > getMaxBytes()) {
      throw new HttpFailure(
          HTTP_ENTITY_TOO_LARGE,
          "the request needs over maxMemoryBytes=" + getMaxBytes() + " at this server.memory");
    }
    if (!budget.tryReserveBytes(byteCount)) {
      hasLackedMemory = true;
      throw new HttpFailure(
          HTTP_UNAVAILABLE,
          "the server is overloaded: " + budget + " and lacks requiredBytes=" + byteCount);
    }
    reservedBytes += byteCount;
  }

  /** Returns a longer copy of {@code array}, which must be empty or from this method. */
  byte[] growArray(byte[] array, int length) {
    reserveBytes(length);
    byte[] copy = Arrays.copyOf(array, length);
    releaseBytes(array.length);
    return copy;
  }

  void releaseAll() {
    releaseBytes(reservedBytes);
  }

  private void releaseBytes(long byteCount) {
    budget.releaseBytes(byteCount);
    reservedBytes -= byteCount;
  }
}
