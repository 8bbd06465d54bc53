package io.froe.client.dispatch;

import org.jspecify.annotations.Nullable;

/** What a caller waits for: one or more operations on a table, with one deadline. */
abstract class Call {
  final String tableName;
  final long deadlineNanos;

  // The links of DeadlineTracker's list, guarded by its lock.
  @Nullable Call previous;
  @Nullable Call next;

  Call(String tableName, long deadlineNanos) {
    this.tableName = tableName;
    this.deadlineNanos = deadlineNanos;
  }

  /** Fails every operation that has not completed. */
  abstract void abortOperations(String cause);

  /** Delivers the results of the operations that have completed since the last flush. */
  void flushResults() {}
}
