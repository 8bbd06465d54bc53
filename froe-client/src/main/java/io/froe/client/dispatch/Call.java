package io.froe.client.dispatch;

import io.froe.runtime.CancellableFutures;
import io.froe.transport.CallerLease;
import io.froe.transport.RemoteCaller;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a caller waits for: one or more operations on a table, with one deadline. */
abstract class Call {
  final String tableName;
  final long deadlineNanos;

  /** No attempt of a write is valid from this time, which is not after the deadline. */
  final long attemptDeadlineNanos;

  final DeadlineTracker deadlineTracker;

  /** Null if the caller is in this process, or the call changes nothing. */
  final @Nullable CallerLease callerLease;

  private final BooleanSupplier hasCallerEnded;

  /** The heap size of all operations. Set before the call starts. */
  long memoryBytes;

  /** The table that the caller requires, or that has applied one of the operations; or 0. */
  volatile long tableId;

  /** Whether the caller needs the memory that it retains for this read. Set before the start. */
  BooleanSupplier isCallerMemoryLow = () -> false;

  /** Set before the operations are aborted. No attempt of a write is valid if it starts later. */
  volatile boolean isCancelled;

  // The links of DeadlineTracker's list, guarded by its lock.
  @Nullable Call previous;
  @Nullable Call next;

  Call(
      DeadlineTracker deadlineTracker,
      String tableName,
      long deadlineNanos,
      @Nullable RemoteCaller caller) {
    this.deadlineTracker = deadlineTracker;
    callerLease = caller == null ? null : caller.lease();
    hasCallerEnded = caller == null ? () -> false : caller.hasEnded();
    this.tableName = tableName;
    this.deadlineNanos = deadlineNanos;
    attemptDeadlineNanos = deadlineNanos - (caller == null ? 0 : caller.expiryMarginNanos());
  }

  /** Returns whether the caller is gone, also if its cancellation still waits for a thread. */
  final boolean isAbandoned() {
    return isCancelled || hasCallerEnded.getAsBoolean();
  }

  /** Fails every operation that has not completed. */
  abstract void abortOperations(String cause);

  /** Ends each operation as soon as none of its attempts can be applied any more. */
  abstract void withdrawOperations();

  /**
   * Returns whether a cancellation awaits the outstanding attempts, as that of a write does if its
   * caller is in this process. The lease of any other caller stops them.
   */
  boolean awaitsAttempts() {
    return callerLease == null;
  }

  /** Delivers the results of the operations that have completed since the last flush. */
  void flushResults() {}

  /** Creates a future whose cancellation prevents further attempts of this call. */
  final <T> CompletableFuture<T> createFuture() {
    if (!awaitsAttempts()) {
      return CancellableFutures.createFuture(this::cancelCall);
    }
    return CancellableFutures.createConditionallyCancellable(
        () -> {
          cancelCall();
          return false; // The end of the last operation completes the future.
        });
  }

  /**
   * Ending an operation runs the caller's listener, which may cancel again for each entry.
   * Concurrent cancellations may both pass the check, which is harmless.
   */
  private void cancelCall() {
    if (isCancelled) {
      return;
    }
    isCancelled = true;
    if (awaitsAttempts()) {
      withdrawOperations();
    } else {
      abortOperations(Operation.CANCELLED_MESSAGE);
    }
  }
}
