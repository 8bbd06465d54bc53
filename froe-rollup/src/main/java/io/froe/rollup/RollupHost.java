package io.froe.rollup;

import com.google.common.collect.Lists;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.RollupCheckpoint;
import io.froe.protocol.RollupCondition;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.rollup.RollupConditions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the shards of this server's ranges of rollups. It has no timer while the cluster has no
 * rollup. Thread-safe.
 */
public final class RollupHost {
  static final String SUMMARY_METRIC = "froe.rollup.summaries";

  private static final Logger logger = LoggerFactory.getLogger(RollupHost.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);

  /**
   * Each shard of a range costs a reader and a checkpoint, and more would only wait for threads.
   */
  private static final int MAX_DIVIDED_SHARD_COUNT = 8;

  private final RollupContext context;
  private final LongFunction<List<TargetRange>> rangeLister;
  private final AtomicBoolean isRefreshScheduled = new AtomicBoolean();

  /** Guarded by this, like its values. */
  private final Map<TargetRange, RangeShards> shardsByRange = new LinkedHashMap<>();

  /** {@code initialState} stands for the range until it has shards. */
  private record RangeShards(ShardState initialState, List<RollupShard> shards) {
    List<ShardState> listStates() {
      return shards.isEmpty()
          ? List.of(initialState)
          : Lists.transform(shards, RollupShard::getState);
    }
  }

  private RollupHost(RollupContext context, LongFunction<List<TargetRange>> rangeLister) {
    this.context = context;
    this.rangeLister = rangeLister;
  }

  /**
   * Follows the routes of the context's dispatcher.
   *
   * @param rangeLister returns this server's ranges of a table id, equal for one assignment
   */
  public static RollupHost start(
      RollupContext context, LongFunction<List<TargetRange>> rangeLister) {
    RollupHost host = new RollupHost(context, rangeLister);
    MeterRegistry registry = context.environment().getMeterRegistry();
    registry.counter(SUMMARY_METRIC);
    Gauge.builder("froe.rollup.lag.seconds", host::getMaxLagSeconds).register(registry);
    context.dispatcher().getRoutingTable().addListener(host::scheduleRefreshIfNeeded);
    return host;
  }

  /** Returns the condition of each rollup of which this server has a range. */
  public synchronized List<RollupCondition> listConditions() {
    long nowMicros = context.clock().getMicros();
    List<RollupCondition> conditions = new ArrayList<>();
    shardsByRange.forEach(
        (range, shards) -> {
          for (ShardState state : shards.listStates()) {
            conditions.add(state.describeCondition(range.getTable().getName(), nowMicros));
          }
        });
    return RollupConditions.combineByTable(conditions.stream());
  }

  private double getMaxLagSeconds() {
    return listConditions().stream().mapToLong(RollupCondition::getLagMillis).max().orElse(0) / 1e3;
  }

  private List<TableDescriptor> listRollups() {
    return context.dispatcher().getRoutingTable().getTables().stream()
        .map(TableRoutes::getTable)
        .filter(TableDescriptor::hasRollup)
        .toList();
  }

  private void scheduleRefreshIfNeeded() {
    if (!isRefreshScheduled.get()
        && !listRollups().isEmpty()
        && isRefreshScheduled.compareAndSet(false, true)) {
      context
          .environment()
          .schedule(REFRESH_INTERVAL, () -> context.streamExecutor().execute(this::refreshRanges));
    }
  }

  private synchronized void refreshRanges() {
    isRefreshScheduled.set(false);
    List<TargetRange> ranges =
        listRollups().stream()
            .flatMap(table -> rangeLister.apply(table.getId()).stream())
            .filter(TargetRange::isServing)
            .toList();
    ShardState initialState = ShardState.createInitial(context.clock().getMicros());
    shardsByRange.keySet().retainAll(Set.copyOf(ranges));
    for (TargetRange range : ranges) {
      if (shardsByRange.putIfAbsent(range, new RangeShards(initialState, new ArrayList<>()))
          == null) {
        context.workerExecutor().execute(() -> startShards(range));
      }
    }
    scheduleRefreshIfNeeded();
  }

  /** After a merge of ranges, each part continues from its own checkpoint. Blocks. */
  private void startShards(TargetRange range) {
    List<RollupCheckpoint> checkpoints;
    try {
      checkpoints = context.readCheckpoints(range.getTable(), range.getKeys());
    } catch (IOException e) {
      logger.warn(
          "Cannot read the checkpoints of rollup={}: {}", range.getTable().getName(), e.toString());
      if (range.isServing()) {
        context
            .environment()
            .schedule(
                REFRESH_INTERVAL, () -> context.workerExecutor().execute(() -> startShards(range)));
      }
      return;
    }
    addShards(range, checkpoints);
  }

  private synchronized boolean tryDivideShard(
      TargetRange range, RollupShard shard, List<RollupCheckpoint> parts) {
    RangeShards running = shardsByRange.get(range);
    if (running == null || running.shards().size() >= MAX_DIVIDED_SHARD_COUNT) {
      return false;
    }
    running.shards().remove(shard);
    addShards(range, parts);
    return true;
  }

  private synchronized void addShards(TargetRange range, List<RollupCheckpoint> checkpoints) {
    RangeShards running = shardsByRange.get(range);
    if (running == null) {
      return; // Its assignment has ended.
    }
    for (RollupCheckpoint checkpoint : checkpoints) {
      RollupShard shard =
          new RollupShard(
              context, range, checkpoint, (parent, parts) -> tryDivideShard(range, parent, parts));
      running.shards().add(shard);
      context.workerExecutor().execute(shard::runRound);
    }
  }
}
