package io.froe.server.admin;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.TableChange;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableOptionsUpdate;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.metrics.MetricTables;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.runtime.Failures;
import io.froe.server.api.bigtable.RowDropper;
import io.grpc.Context;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps DropRowRange from removing the postings of samples that stay. The protocol for all rows of
 * a metrics table is that of model/metrics_index.pml. Thread-safe; never blocks.
 */
final class MetricTableDropper implements RowDropper.Procedure {
  private static final ByteString INDEX_END_KEY =
      RowKeys.getPrefixEnd(MetricTables.INDEX_KEY_PREFIX);

  private final AdminProxy proxy;
  private final Context callContext = Context.current();

  /** Must be called from the service method. */
  MetricTableDropper(AdminProxy proxy) {
    this.proxy = proxy;
  }

  @Override
  public CompletableFuture<Void> dropRows(
      TableDescriptor table,
      KeyInterval interval,
      Function<KeyInterval, CompletableFuture<Void>> dropper) {
    if (!MetricTables.isMetricTable(table)) {
      return dropper.apply(interval);
    }
    if (interval.getStartKey().startsWith(MetricTables.INDEX_KEY_PREFIX)) {
      return CompletableFuture.failedFuture(
          new FroeException(
              Code.FAILED_PRECONDITION,
              "row_key_prefix is in the index of the metrics table="
                  + table.getName()
                  + "; drop rows of samples, or all data"));
    }
    if (!interval.getStartKey().isEmpty()) {
      return dropper.apply(interval);
    }
    if (!ReplicatedTables.acceptsWrites(table)) {
      return CompletableFuture.failedFuture(
          new FroeException(
              Code.FAILED_PRECONDITION,
              "table=%s has the replication state=%s, and only its primary accepts drops of rows"
                  .formatted(table.getName(), table.getReplication().getState())));
    }
    return updateOptions(table, TableOptionsUpdate.newBuilder().setStartsIndexDrop(true))
        .thenCompose(
            start ->
                dropper
                    .apply(createInterval(MetricTables.INDEX_KEY_PREFIX, INDEX_END_KEY))
                    .thenApply(unused -> start.getTable().getIndexDropVersion()))
        .thenComposeAsync(
            version ->
                updateOptions(
                    table, TableOptionsUpdate.newBuilder().setEndedIndexDropVersion(version)),
            callContext::run)
        .thenCompose(
            unused ->
                dropper.apply(createInterval(ByteString.EMPTY, MetricTables.INDEX_KEY_PREFIX)))
        .thenCompose(unused -> dropper.apply(createInterval(INDEX_END_KEY, ByteString.EMPTY)));
  }

  private CompletableFuture<TableChange> updateOptions(
      TableDescriptor table, TableOptionsUpdate.Builder update) {
    return proxy
        .forwardCall(
            AdminServiceGrpc.getUpdateTableOptionsMethod(),
            update.setTable(table.getName()).build())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new FroeException(Code.UNAVAILABLE, Failures.describeFailure(failure))));
  }

  private static KeyInterval createInterval(ByteString startKey, ByteString endKey) {
    return KeyInterval.newBuilder().setStartKey(startKey).setEndKey(endKey).build();
  }
}
