package io.froe.client.dispatch;

import io.froe.runtime.CancellableFutures;
import io.froe.transport.CallerLease;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a caller waits for: one or more operations on a table, with one deadline. */
abstract class Call {
  final String tableName;
  final long deadlineNanos;
  final DeadlineTracker deadlineTracker;

  /** Null if the caller is in this process, or the call changes nothing. */
  final @Nullable CallerLease callerLease;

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
      @Nullable CallerLease callerLease) {
    this.deadlineTracker = deadlineTracker;
    this.callerLease = callerLease;
    this.tableName = tableName;
    this.deadlineNanos = deadlineNanos;
  }

  /** Fails every operation that has not completed. */
  abstract void abortOperations(String cause);

  /** Delivers the results of the operations that have completed since the last flush. */
  void flushResults() {}

  /** Creates a future whose cancellation prevents further attempts of this call. */
  final <T> CompletableFuture<T> createFuture() {
    return CancellableFutures.createFuture(
        () -> {
          // abortOperations runs the caller's listener, which may cancel again for each entry.
          // Concurrent cancellations may both abort, which is harmless.
          if (!isCancelled) {
            isCancelled = true;
            abortOperations("the call was cancelled");
          }
        });
  }
}
