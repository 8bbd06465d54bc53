package io.froe.rollup;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import io.froe.client.RowAssembler;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.scan.PageScanner;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RollupCheckpoint;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.sql.api.QueryCompiler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * What the rollups of one server share.
 *
 * @param isTableSuspended whether a change of that table may be committed but not yet known here
 * @param tableCreator sends one attempt to the coordinator
 * @param workerExecutor runs the blocking computations
 * @param streamExecutor runs tasks that never block
 */
public record RollupContext(
    Environment environment,
    Dispatcher dispatcher,
    MemoryPool memory,
    ClusterClock clock,
    QueryCompiler compiler,
    Predicate<String> isTableSuspended,
    BiFunction<CreateTableRequest, Duration, CompletableFuture<?>> tableCreator,
    Executor workerExecutor,
    Executor streamExecutor,
    LargeComputationQueue largeComputations) {
  /** Frees a worker's thread for other rollups while one range is unavailable. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Returns the monotonic deadline of a request that starts now. */
  long createDeadline() {
    return environment.getMonotonicNanos() + REQUEST_TIMEOUT.toNanos();
  }

  MemoryBudget getBudget() {
    return memory.getBudget(MemoryUse.QUERIES);
  }

  /** Returns the saved checkpoints that partition {@code keys} of {@code rollupTable}. Blocks. */
  List<RollupCheckpoint> readCheckpoints(TableDescriptor rollupTable, KeyInterval keys)
      throws IOException {
    Checkpoints.Resolver resolver = new Checkpoints.Resolver(rollupTable.getRollup(), keys);
    if (dispatcher.getRoutingTable().findTable(Checkpoints.getTableName(rollupTable)) != null) {
      scanRows(Checkpoints.createScan(rollupTable), resolver::addRow);
    }
    return resolver.resolveCheckpoints();
  }

  /** Creates the table of checkpoints again after its deletion. Coarser rollups need it. Blocks. */
  void createProgressTableIfAbsent(TableDescriptor rollupTable) throws IOException {
    if (dispatcher.getRoutingTable().findTable(Checkpoints.getTableName(rollupTable)) == null) {
      environment.await(
          tableCreator.apply(
              Checkpoints.describeTable(RollupAdmin.getParent(rollupTable)), REQUEST_TIMEOUT));
    }
  }

  /** Blocks until {@code consumer} has had each row of {@code request}. */
  void scanRows(ReadRowsRequest request, RowConsumer consumer) throws IOException {
    PageScanner pages =
        new PageScanner(
            dispatcher,
            request,
            this::createDeadline,
            memory.getBudget(MemoryUse.PREFETCHED_PAGES),
            () -> false);
    try {
      while (pages.hasNextPage()) {
        List<Row> rows = new ArrayList<>();
        environment.await(
            pages.consumePages(
                page -> {
                  rows.addAll(RowAssembler.parseRows(page));
                  return false;
                }));
        for (Row row : rows) {
          consumer.acceptRow(row);
        }
      }
    } finally {
      pages.cancelPages();
    }
  }

  interface RowConsumer {
    void acceptRow(Row row) throws IOException;
  }
}
