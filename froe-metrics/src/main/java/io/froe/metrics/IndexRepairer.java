package io.froe.metrics;

import com.google.common.base.Suppliers;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableOptionsUpdate;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryPool;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs each metrics table that has an {@code index_repair_version}. The owner of its first range
 * starts that, and finishes it even if the range moves: two repairs write the same cells. It has no
 * timer without such a table. Thread-safe.
 */
public final class IndexRepairer {
  private static final Logger logger = LoggerFactory.getLogger(IndexRepairer.class);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(30);
  private static final int THREAD_COUNT = 2;

  /** Sends one attempt to the coordinator. */
  public interface OptionsUpdater {
    CompletableFuture<?> updateOptions(TableOptionsUpdate update, Duration timeout);
  }

  private final Environment environment;
  private final Dispatcher dispatcher;
  private final MemoryPool memory;
  private final LongPredicate ownsFirstRange;
  private final OptionsUpdater updater;
  private final Supplier<Executor> executor;
  private final AtomicBoolean isPollScheduled = new AtomicBoolean();
  private final Set<Long> runningTableIds = ConcurrentHashMap.newKeySet();

  private IndexRepairer(
      Environment environment,
      Dispatcher dispatcher,
      MemoryPool memory,
      LongPredicate ownsFirstRange,
      OptionsUpdater updater) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.memory = memory;
    this.ownsFirstRange = ownsFirstRange;
    this.updater = updater;
    executor = Suppliers.memoize(() -> environment.createExecutor("index-repair", THREAD_COUNT));
  }

  /** Follows the routes of {@code dispatcher}. {@code ownsFirstRange} tests a table id. */
  public static void start(
      Environment environment,
      Dispatcher dispatcher,
      MemoryPool memory,
      LongPredicate ownsFirstRange,
      OptionsUpdater updater) {
    IndexRepairer repairer =
        new IndexRepairer(environment, dispatcher, memory, ownsFirstRange, updater);
    dispatcher.getRoutingTable().addListener(repairer::schedulePollIfNeeded);
  }

  /** A replica gets the postings from its primary. */
  private List<TableDescriptor> listMarkedTables() {
    return dispatcher.getRoutingTable().getTables().stream()
        .map(TableRoutes::getTable)
        .filter(table -> table.getIndexRepairVersion() != 0)
        .filter(ReplicatedTables::acceptsWrites)
        .toList();
  }

  private void schedulePollIfNeeded() {
    if (!isPollScheduled.get()
        && !listMarkedTables().isEmpty()
        && isPollScheduled.compareAndSet(false, true)) {
      environment.schedule(POLL_INTERVAL, () -> executor.get().execute(this::startRepairs));
    }
  }

  private void startRepairs() {
    isPollScheduled.set(false);
    for (TableDescriptor table : listMarkedTables()) {
      if (ownsFirstRange.test(table.getId()) && runningTableIds.add(table.getId())) {
        SampleIndexer indexer = new SampleIndexer(environment, dispatcher, memory, table);
        executor.get().execute(() -> continueRepair(table, indexer));
      }
    }
    schedulePollIfNeeded();
  }

  /** Blocks. */
  private void continueRepair(TableDescriptor table, SampleIndexer indexer) {
    try {
      if (hasSameMark(table)) {
        indexer.indexRemainingRows();
        environment.reachProbe("metrics.index-repaired");
        TableOptionsUpdate update =
            TableOptionsUpdate.newBuilder()
                .setTable(table.getName())
                .setRepairedTableId(table.getId())
                .setRepairedIndexVersion(table.getIndexRepairVersion())
                .build();
        environment.await(updater.updateOptions(update, UPDATE_TIMEOUT));
        logger.info("The index of table={} is repaired", table.getName());
      }
      runningTableIds.remove(table.getId());
    } catch (IOException | RuntimeException e) {
      logger.warn("The index repair of table={} resumes after: {}", table.getName(), e.toString());
      environment.schedule(
          RETRY_DELAY, () -> executor.get().execute(() -> continueRepair(table, indexer)));
    }
  }

  private boolean hasSameMark(TableDescriptor table) {
    return listMarkedTables().stream()
        .anyMatch(
            current ->
                current.getId() == table.getId()
                    && current.getIndexRepairVersion() == table.getIndexRepairVersion());
  }
}
