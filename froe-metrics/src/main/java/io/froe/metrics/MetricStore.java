package io.froe.metrics;

import com.google.common.base.Suppliers;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.cells.CompactEntry;
import io.froe.protocol.metrics.MetricTables;
import io.froe.runtime.CancellableFutures;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.transport.RemoteCaller;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table server's access to the metrics tables of its cluster. Thread-safe. */
public final class MetricStore {
  private final Environment environment;
  private final Dispatcher dispatcher;
  private final MemoryPool memory;
  private final ClusterClock clock;
  private final Predicate<String> isTableSuspended;
  private final Supplier<IndexCache> indexCache;
  private final Counter indexMissCounter;

  /** {@code isTableSuspended} tells whether this server awaits a schema change of a table. */
  public MetricStore(
      Environment environment,
      Dispatcher dispatcher,
      MemoryPool memory,
      ClusterClock clock,
      Predicate<String> isTableSuspended) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.memory = memory;
    this.clock = clock;
    this.isTableSuspended = isTableSuspended;
    indexMissCounter = environment.getMeterRegistry().counter("froe.series.cache.misses");
    indexCache =
        Suppliers.memoize(
            () -> {
              MemoryBudget budget = memory.getBudget(MemoryUse.SERIES_CACHE);
              budget.addUsedBytes(budget.getMaxBytes());
              return new IndexCache(budget.getMaxBytes());
            });
  }

  /**
   * Returns an empty batch for the table with the full name {@code tableName}. Never blocks.
   *
   * <p>Fails with a {@link FroeException}: NOT_FOUND, FAILED_PRECONDITION unless it is a metrics
   * table, or UNAVAILABLE.
   */
  public CompletableFuture<SampleBatch> createBatch(String tableName, long deadlineNanos) {
    return awaitTable(tableName, deadlineNanos)
        .thenApply(
            table ->
                new SampleBatch(
                    table,
                    new TimestampLimits(
                        table, clock.isUnconfirmed(), clock.getMicros(), clock.getExpiryMicros()),
                    environment.nextRandomLong()));
  }

  /**
   * Encodes the valid samples of {@code batch} on this thread, and writes them. Never blocks.
   *
   * <p>It fails with RESOURCE_EXHAUSTED if the postings can never fit in memory beside the {@code
   * heldBytes} that the request has reserved. Each other failure is transient: a {@link
   * FroeException} with UNAVAILABLE, after which any of the samples may be stored, and all must be
   * written again. Cancellation prevents further attempts.
   */
  public CompletableFuture<WriteResult> writeBatch(
      SampleBatch batch, long heldBytes, long deadlineNanos, @Nullable RemoteCaller caller) {
    if (batch.needsClusterTime()) {
      return createFailure(
          Code.UNAVAILABLE,
          "a timestamp is beyond the max-age or max-future by this server's clock, which too few servers confirm");
    }
    CallMemory indexMemory =
        new CallMemory(
            memory.getBudget(MemoryUse.COLLECTOR_REQUESTS),
            "send fewer new series at once",
            () -> heldBytes);
    try {
      return startWrite(batch, deadlineNanos, caller, indexMemory);
    } catch (RuntimeException e) {
      indexMemory.close();
      return CompletableFuture.failedFuture(Failures.unwrapFailure(e));
    }
  }

  private CompletableFuture<WriteResult> startWrite(
      SampleBatch batch,
      long deadlineNanos,
      @Nullable RemoteCaller caller,
      CallMemory indexMemory) {
    TableDescriptor table = batch.getTable();
    WriteResult result = batch.createResult();
    IndexUpdate index = new IndexUpdate(indexCache.get(), table, indexMemory);
    List<CompactEntry> entries = new BatchEncoder(batch, index).encodeEntries();
    indexMissCounter.increment(index.getNewItemCount());
    AtomicReference<@Nullable Status> firstFailure = new AtomicReference<>();
    CompletableFuture<Void> write =
        dispatcher.writeCompactEntries(
            table.getName(),
            table.getId(),
            entries,
            deadlineNanos,
            caller,
            (entryIndex, status) -> {
              if (status.getCode() != Code.OK_VALUE) {
                firstFailure.compareAndSet(null, status);
              }
            });
    write.whenComplete((unused, failure) -> indexMemory.close());
    return CancellableFutures.convertResult(
        write,
        unused -> {
          checkOutcome(table, firstFailure.get());
          if (table.getIndexDropVersion() == 0) {
            index.updateCache(environment.nextRandomLong());
          }
          return result;
        });
  }

  /**
   * Returns a reader for one request, which holds {@code heldBytes} of the memory for queries
   * elsewhere. Blocks, and fails as {@link #createBatch} does.
   */
  public MetricReader openReader(String tableName, LongSupplier heldBytes, long deadlineNanos)
      throws IOException {
    TableDescriptor table = environment.await(awaitTable(tableName, deadlineNanos));
    return new MetricReader(
        new TableScanner(
            environment,
            dispatcher,
            memory.getBudget(MemoryUse.PREFETCHED_PAGES),
            table,
            deadlineNanos),
        new CallMemory(
            memory.getBudget(MemoryUse.QUERIES),
            "select fewer series or a shorter time, or raise query.memory-fraction",
            heldBytes),
        /* isIndexComplete= */ () -> table.getIndexRepairVersion() == 0 && hasSameVersion(table));
  }

  /** Even a refusal is transient: the next batch is checked against the table as it is then. */
  private void checkOutcome(TableDescriptor table, @Nullable Status failure) {
    if (failure != null) {
      throw new CompletionException(new FroeException(Code.UNAVAILABLE, failure.getMessage()));
    }
    if (!isCurrent(table)) {
      environment.reachProbe("metrics.table-changed");
      throw new CompletionException(
          new FroeException(
              Code.UNAVAILABLE, "table=" + table.getName() + " changed during the write"));
    }
  }

  /** The suspension is read first, because it ends after the routes have the new version. */
  private boolean isCurrent(TableDescriptor table) {
    return !isTableSuspended.test(table.getName()) && hasSameVersion(table);
  }

  private boolean hasSameVersion(TableDescriptor table) {
    TableRoutes routes = dispatcher.getRoutingTable().findTable(table.getName());
    return routes != null
        && routes.getTable().getId() == table.getId()
        && routes.getTable().getSchemaVersion() == table.getSchemaVersion();
  }

  private CompletableFuture<TableDescriptor> awaitTable(String tableName, long deadlineNanos) {
    return dispatcher
        .awaitTable(tableName, deadlineNanos)
        .thenCompose(
            routes ->
                routes.getTable().getMetricsLayout() == MetricTables.LAYOUT_VERSION
                    ? CompletableFuture.completedFuture(routes.getTable())
                    : createFailure(
                        Code.FAILED_PRECONDITION,
                        "table="
                            + tableName
                            + " was not created with `froe table create --metrics`"));
  }

  private static <T> CompletableFuture<T> createFailure(Code code, String message) {
    return CompletableFuture.failedFuture(new FroeException(code, message));
  }
}
