package io.froe.server.api.bigtable;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.protobuf.ByteString;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import io.froe.runtime.Failures;
import io.froe.server.api.stream.ApiStatuses;
import io.froe.storage.edit.ApiLimits;
import io.froe.transport.RemoteCaller;
import io.grpc.Context;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes DropRowRange as one logged edit in each range that it covers.
 *
 * <p>An edit of unknown outcome is not resent: it has no token, and a late duplicate would delete
 * rows that were written after the call returned. Thread-safe; never blocks.
 */
public final class RowDropper {
  /** Decides how an interval of a table is dropped. */
  public interface Procedure {
    Procedure DIRECT = (table, interval, dropper) -> dropper.apply(interval);

    /** {@code dropper} drops any interval of {@code table}. */
    CompletableFuture<Void> dropRows(
        TableDescriptor table,
        KeyInterval interval,
        Function<KeyInterval, CompletableFuture<Void>> dropper);
  }

  private final Dispatcher dispatcher;
  private final CallDeadlines deadlines;

  public RowDropper(Dispatcher dispatcher, CallDeadlines deadlines) {
    this.dispatcher = dispatcher;
    this.deadlines = deadlines;
  }

  /** Must be called from the service method. The future fails with a gRPC status. */
  public CompletableFuture<Void> dropRows(DropRowRangeRequest request, Procedure procedure) {
    ByteString prefix = request.getRowKeyPrefix();
    if (request.hasDeleteAllDataFromTable() && !request.getDeleteAllDataFromTable()) {
      return CompletableFuture.completedFuture(null); // The API defines false as a no-op.
    }
    if (!request.hasDeleteAllDataFromTable()
        && (prefix.isEmpty() || prefix.size() > ApiLimits.MAX_ROW_KEY_BYTES)) {
      return CompletableFuture.failedFuture(
          Status.INVALID_ARGUMENT
              .withDescription(
                  String.format(
                      "row_key_prefix has size=%d bytes; expected 1 to %d, or delete_all_data_from_table",
                      prefix.size(), ApiLimits.MAX_ROW_KEY_BYTES))
              .asException());
    }
    Execution execution = new Execution(request.getName(), deadlines.createSupplier());
    KeyInterval interval =
        KeyInterval.newBuilder()
            .setStartKey(prefix)
            .setEndKey(RowKeys.getPrefixEnd(prefix))
            .build();
    Context.current().addListener(context -> execution.requests.cancelRequests(), Runnable::run);
    return execution
        .dropInCurrentTable(interval, procedure)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(execution.convertFailure(failure).asException()));
  }

  private final class Execution {
    private final String tableName;
    private final LongSupplier deadlineSupplier;
    private final AtomicBoolean hasDroppedRows = new AtomicBoolean();
    private final @Nullable RemoteCaller caller = CallDeadlines.findCaller();
    private final RequestGroup requests = new RequestGroup();

    Execution(String tableName, LongSupplier deadlineSupplier) {
      this.tableName = tableName;
      this.deadlineSupplier = deadlineSupplier;
    }

    /**
     * Starts again if its routes were those of a deleted table, in which it has dropped nothing.
     */
    CompletableFuture<Void> dropInCurrentTable(KeyInterval interval, Procedure procedure) {
      return dispatcher
          .awaitTable(tableName, deadlineSupplier.getAsLong())
          .thenCompose(
              table ->
                  procedure
                      .dropRows(table.getTable(), interval, part -> dropInRanges(table, part))
                      .exceptionallyCompose(
                          failure ->
                              isReplaced(table) && !hasDroppedRows.get() && !requests.isCancelled()
                                  ? dropInCurrentTable(interval, procedure)
                                  : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Void> dropInRanges(TableRoutes table, KeyInterval interval) {
      return RangeFanOut.sendRequests(
          table, interval, part -> dropInterval(table.getTable().getId(), part));
    }

    private boolean isReplaced(TableRoutes table) {
      TableRoutes current = dispatcher.getRoutingTable().findTable(tableName);
      return current != null && current.getTable().getId() != table.getTable().getId();
    }

    private CompletableFuture<ByteString> dropInterval(long tableId, KeyInterval interval) {
      return requests
          .startRequest(
              () ->
                  dispatcher.executeRequest(
                      RangeRequest.newBuilder()
                          .setTableName(tableName)
                          .setTableId(tableId)
                          .setDropRows(interval)
                          .build(),
                      deadlineSupplier.getAsLong(),
                      caller))
          .whenComplete(
              (response, failure) -> {
                if (failure == null
                    || (Failures.unwrapFailure(failure) instanceof FroeException exception
                        && exception.isOutcomeUnknown())) {
                  hasDroppedRows.set(true);
                }
              })
          .thenApply(RangeResponse::getDroppedRangeEndKey);
    }

    Status convertFailure(Throwable failure) {
      Status status = ApiStatuses.convertFailure(failure, /* hasToken= */ false);
      return hasDroppedRows.get()
          ? Status.UNKNOWN.withDescription(
              "only some ranges may have dropped their rows; repeat the call: "
                  + status.getDescription())
          : status;
    }
  }
}
