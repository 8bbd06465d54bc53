package io.froe.testing.history;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.testing.history.Operation.BatchPosition;
import io.froe.testing.history.RowSlot.TrackedRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations and adds them to the history.
 *
 * <p>Thread-safe. No request is sent under the lock. The futures of the send methods never fail:
 * they tell whether the request succeeded.
 */
final class Recorder {
  /** Part of the message that refuses a request while the cluster has no time. */
  private static final String NO_CLUSTER_TIME_MESSAGE = "the request depends on the time";

  /** A write that has its id and start time, and counts against its row's limit. */
  static final class Write {
    final TrackedRow row;
    final OperationKind kind;
    final long id;
    final long expectedRegister;
    final long startNanos;
    private @Nullable BatchPosition batchPosition;

    private Write(TrackedRow row, OperationKind kind, long id, long startNanos) {
      this.row = row;
      this.kind = kind;
      this.id = id;
      this.expectedRegister = kind == OperationKind.COMPARE_AND_SET ? row.lastRegister : 0;
      this.startNanos = startNanos;
    }
  }

  private final Environment environment;
  private final long originNanos;
  private final String tableName;
  private final RowCodec codec;
  private final History history;
  private final NavigableMap<String, TrackedRow> writtenRows = new TreeMap<>();
  private final Set<Write> pendingWrites = new LinkedHashSet<>();
  private long lastWriteId;
  private boolean isEnded;
  private boolean areRetriesStopped;
  private volatile long lastTimeRefusalNanos;

  Recorder(Environment environment, long originNanos, WorkloadOptions options, History history) {
    this.environment = environment;
    this.originNanos = originNanos;
    this.tableName = options.tableName();
    this.codec = new RowCodec(tableName, options.maxPaddingBytes(), options.hasWideRows());
    this.history = history;
  }

  long getNowNanos() {
    return environment.getMonotonicNanos() - originNanos;
  }

  synchronized String getRowKey(RowSlot slot) {
    return slot.getRow().key;
  }

  /** Returns null if the slot's row has too many unsettled writes. */
  synchronized @Nullable Write beginWrite(RowSlot slot, OperationKind kind) {
    return beginRowWrite(slot.getRow(), kind);
  }

  private @Nullable Write beginRowWrite(TrackedRow row, OperationKind kind) {
    if (!row.canAcceptWrite()) {
      return null;
    }
    row.pendingWriteCount++;
    writtenRows.put(row.key, row);
    Write write = new Write(row, kind, ++lastWriteId, getNowNanos());
    pendingWrites.add(write);
    return write;
  }

  MutateRowRequest createRequest(Write write) {
    return MutateRowRequest.newBuilder()
        .setTableName(tableName)
        .setRowKey(ByteString.copyFromUtf8(write.row.key))
        .addAllMutations(codec.createMutations(write.kind, write.id))
        .build();
  }

  CompletableFuture<Boolean> sendWrite(TableAccess access, Write write) {
    CompletableFuture<Long> result =
        switch (write.kind) {
          case INCREMENT ->
              access
                  .readModifyWriteRow(codec.createIncrement(write.row.key, write.id))
                  .thenApply(row -> codec.parseRow(row).counter());
          case COMPARE_AND_SET ->
              access
                  .checkAndMutateRow(
                      codec.createCompareAndSet(write.row.key, write.id, write.expectedRegister))
                  .thenApply(
                      response ->
                          response.getPredicateMatched() == (write.expectedRegister != 0)
                              ? 1L
                              : 0L);
          case DROP_ROW_RANGE ->
              access
                  .dropRowRange(
                      DropRowRangeRequest.newBuilder()
                          .setName(tableName)
                          .setRowKeyPrefix(ByteString.copyFromUtf8(write.row.key))
                          .build())
                  .thenApply(unused -> 0L);
          default -> access.mutateRow(createRequest(write)).thenApply(unused -> 0L);
        };
    return result.handle(
        (value, failure) -> {
          finishWrite(
              write, access.getEndpoint(), classifyFailure(failure), value == null ? 0 : value);
          return failure == null;
        });
  }

  /**
   * Sends {@code writes} in one call. As Google's libraries do, up to {@code maxRetryCount} further
   * calls repeat the unavailable entries, in the order of their statuses.
   */
  CompletableFuture<Boolean> sendBatch(TableAccess access, List<Write> writes, int maxRetryCount) {
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).batchPosition = new BatchPosition(writes.get(0).id, index);
    }
    return sendBatchAttempt(access, writes, maxRetryCount);
  }

  private CompletableFuture<Boolean> sendBatchAttempt(
      TableAccess access, List<Write> writes, int maxRetryCount) {
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(tableName);
    for (Write write : writes) {
      request
          .addEntriesBuilder()
          .setRowKey(ByteString.copyFromUtf8(write.row.key))
          .addAllMutations(codec.createMutations(write.kind, write.id));
    }
    Queue<Write> unavailableWrites = new ConcurrentLinkedQueue<>();
    return access
        .mutateRows(
            request.build(),
            (index, status) -> {
              if (status.getCode() == Code.UNAVAILABLE_VALUE) {
                unavailableWrites.add(writes.get(index));
                if (status.getMessage().contains(NO_CLUSTER_TIME_MESSAGE)) {
                  lastTimeRefusalNanos = getNowNanos();
                }
              }
              finishWrite(
                  writes.get(index),
                  access.getEndpoint(),
                  classifyFailure(status.getCode() == 0 ? null : new FroeException(status)),
                  0);
            })
        .handle((unused, failure) -> classifyFailure(failure) == Outcome.ACKNOWLEDGED)
        .thenCompose(
            isSuccessful -> {
              List<Write> retries = maxRetryCount > 0 ? beginRetries(unavailableWrites) : List.of();
              if (retries.isEmpty()) {
                return CompletableFuture.completedFuture(isSuccessful);
              }
              environment.reachProbe("workload.batch-retry");
              return sendBatchAttempt(access, retries, maxRetryCount - 1);
            });
  }

  /** Each retry is a new write in the history, so a rejected attempt still must have no effect. */
  private synchronized List<Write> beginRetries(Iterable<Write> rejectedWrites) {
    List<Write> retries = new ArrayList<>();
    for (Write rejected : rejectedWrites) {
      Write retry =
          isEnded || areRetriesStopped ? null : beginRowWrite(rejected.row, rejected.kind);
      if (retry != null) {
        retry.batchPosition = rejected.batchPosition;
        retries.add(retry);
      }
    }
    return retries;
  }

  /** Returns when a batch's entry was last refused for lack of a cluster time, or 0. */
  long getLastTimeRefusalNanos() {
    return lastTimeRefusalNanos;
  }

  /** Precedes the close of the clients, which fails their entries as unavailable. */
  synchronized void stopRetries() {
    areRetriesStopped = true;
  }

  CompletableFuture<Boolean> sendRead(TableAccess access, String key) {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder();
    request.getRowsBuilder().addRowKeys(ByteString.copyFromUtf8(key));
    return sendReadRequest(access, request, key, key + '\0');
  }

  /** Scans {@code [startKey, endKey)}, and records a read of every row in it, present or not. */
  CompletableFuture<Boolean> sendScan(
      TableAccess access, String startKey, String endKey, boolean isReversed) {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder().setReversed(isReversed);
    request
        .getRowsBuilder()
        .addRowRangesBuilder()
        .setStartKeyClosed(ByteString.copyFromUtf8(startKey))
        .setEndKeyOpen(ByteString.copyFromUtf8(endKey));
    return sendReadRequest(access, request, startKey, endKey);
  }

  synchronized void finishWrite(Write write, String endpoint, Outcome outcome, long result) {
    if (isEnded) {
      return;
    }
    if (!pendingWrites.remove(write)) {
      history.addViolation(Violation.Kind.MALFORMED_RESULT, "id=" + write.id + " has two statuses");
      return;
    }
    write.row.pendingWriteCount--;
    if (outcome == Outcome.UNKNOWN) {
      write.row.unknownWriteCount++;
    } else if (outcome == Outcome.ACKNOWLEDGED
        && (write.kind == OperationKind.PUT || result == 1)) {
      write.row.lastRegister = write.id;
    }
    history.addOperation(
        new Operation(
            write.id,
            write.row.key,
            write.kind,
            write.expectedRegister,
            write.startNanos,
            getNowNanos(),
            endpoint,
            outcome,
            result,
            null,
            write.batchPosition));
  }

  /** Adds the writes in flight to the history as unknown. Later responses are ignored. */
  synchronized void recordUnansweredWrites() {
    List.copyOf(pendingWrites).forEach(write -> finishWrite(write, "", Outcome.UNKNOWN, 0));
    isEnded = true;
  }

  /** Records a violation for an error that a valid request must never get. */
  Outcome classifyFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return Outcome.ACKNOWLEDGED;
    }
    Throwable cause = Failures.unwrapFailure(failure);
    Code code = cause instanceof FroeException exception ? exception.getCode() : Code.INTERNAL;
    String description = "at " + getNowNanos() / 1e9 + " s: " + cause;
    history.addFailure(description);
    return switch (code) {
      case UNKNOWN -> Outcome.UNKNOWN;
      case UNAVAILABLE, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED -> Outcome.REJECTED;
      default -> {
        history.addViolation(Violation.Kind.UNEXPECTED_ERROR, description);
        yield Outcome.UNKNOWN;
      }
    };
  }

  private CompletableFuture<Boolean> sendReadRequest(
      TableAccess access, ReadRowsRequest.Builder request, String startKey, String endKey) {
    long startNanos = getNowNanos();
    return access
        .readRows(request.setTableName(tableName).build())
        .handle(
            (rows, failure) -> {
              if (classifyFailure(failure) != Outcome.ACKNOWLEDGED) {
                return false;
              }
              try {
                Map<String, RowState> states =
                    parseRows(requireNonNull(rows), request.getReversed());
                addReads(access.getEndpoint(), startNanos, startKey, endKey, states);
              } catch (IllegalArgumentException e) {
                history.addViolation(
                    Violation.Kind.MALFORMED_RESULT,
                    String.format(
                        "read of [%s, %s) from %.6f s to %.6f s: %s",
                        startKey, endKey, startNanos / 1e9, getNowNanos() / 1e9, e.getMessage()));
              }
              return true;
            });
  }

  private Map<String, RowState> parseRows(List<Row> rows, boolean isReversed) {
    Map<String, RowState> statesByKey = new HashMap<>();
    String previousKey = null;
    for (Row row : rows) {
      String key = row.getKey().toStringUtf8();
      if (previousKey != null && key.compareTo(previousKey) * (isReversed ? -1 : 1) <= 0) {
        throw new IllegalArgumentException("row=" + key + " follows row=" + previousKey);
      }
      try {
        statesByKey.put(key, codec.parseRow(row));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("row=" + key + ": " + e.getMessage(), e);
      }
      previousKey = key;
    }
    return statesByKey;
  }

  private synchronized void addReads(
      String endpoint,
      long startNanos,
      String startKey,
      String endKey,
      Map<String, RowState> states) {
    if (isEnded) {
      return;
    }
    long endNanos = getNowNanos();
    for (TrackedRow row : writtenRows.subMap(startKey, endKey).values()) {
      RowState found = states.remove(row.key);
      RowState state = found == null ? RowState.EMPTY : found;
      row.lastRegister = state.register();
      history.addOperation(
          new Operation(
              0,
              row.key,
              OperationKind.READ,
              0,
              startNanos,
              endNanos,
              endpoint,
              Outcome.ACKNOWLEDGED,
              0,
              state));
    }
    if (!states.isEmpty()) {
      throw new IllegalArgumentException(
          "rows=" + new ArrayList<>(states.keySet()) + " are out of bounds or were never written");
    }
  }
}
