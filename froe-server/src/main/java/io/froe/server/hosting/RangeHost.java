package io.froe.server.hosting;

import com.google.protobuf.ByteString;
import io.froe.protocol.RangeRequest;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.row.TableSchema;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What request handlers need from the server that hosts the ranges. Thread-safe; never blocks. */
public interface RangeHost {
  long getIncarnation();

  RangeContext getRangeContext();

  @Nullable TableSchema findTable(String tableName);

  /**
   * Returns the table, unless a request was meant for an earlier table of that name, or an earlier
   * process at this endpoint. An expected value of 0 matches any.
   */
  default @Nullable TableSchema findTable(
      String tableName, long expectedTableId, long expectedIncarnation) {
    TableSchema table = findTable(tableName);
    return table != null
            && (expectedTableId == 0 || expectedTableId == table.getTableId())
            && (expectedIncarnation == 0 || expectedIncarnation == getIncarnation())
        ? table
        : null;
  }

  /** Returns the assigned range that contains {@code key}, in whatever state it is. */
  @Nullable Range findRange(long tableId, ByteString key);

  default @Nullable Range findRange(RangeRequest request, ByteString key) {
    TableSchema table =
        findTable(request.getTableName(), request.getTableId(), request.getValidity().getOwner());
    return table == null ? null : findRange(table.getTableId(), key);
  }

  /** Reports that a request waits for the replay of {@code range}. */
  void notifyWaiting(Range range);

  /** Completes once the assignments up to {@code epoch} are applied, or after {@code timeout}. */
  default CompletableFuture<Void> awaitAssignment(long epoch, Duration timeout) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether new writes must be refused or delayed. */
  boolean isOverloaded();

  /** Returns whether a write of {@code heapBytes} may pass although the server is overloaded. */
  default boolean tryBypassThrottle(long heapBytes) {
    return false;
  }

  /** Returns which limits of {@link #isOverloaded} are exceeded, with their values. */
  default String describeOverload() {
    return "its flushes or its log are behind";
  }

  /** Returns a future that completes when the server is no longer overloaded. */
  CompletableFuture<Void> awaitCapacity();
}
