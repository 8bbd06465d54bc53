package io.froe.server.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.froe.log.LogPositions;
import io.froe.log.LogSettings;
import io.froe.log.write.AcknowledgedSync;
import io.froe.log.write.LogWriter;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.LogPosition;
import io.froe.protocol.RangeState;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.logsplit.LogPartitioner;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.standby.StandbySettings;
import io.froe.transport.Transport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Partitions an owner's acknowledged records by range, in rounds, and sends them to the standbys.
 * No write waits for it: what exceeds its memory is skipped, and the affected ranges are flushed.
 *
 * <p>Thread-safe; no method blocks. The rounds run on one thread.
 */
final class StandbyFeed {
  /** Bounds what a recovery has to split at a high write rate. */
  private static final long MAX_ROUND_BYTES = 4 << 20;

  private final Environment environment;
  private final Settings settings;
  private final Transport transport;
  private final LogWriter log;
  private final long owner;
  private final long maxCallBytes;
  private final Executor feedThread;
  private final SyncQueue syncs;
  private final Queue<FedRange> newRanges = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isRoundQueued = new AtomicBoolean();
  private volatile Supplier<List<ServerAddress>> candidates = List::of;
  private volatile Coverage coverage = new Coverage(List.of(), Map.of(), 0);

  // Confined to the feed thread.
  private final StandbyGroup group;
  private final LogPartitioner partitioner;
  private final MultiGauge lagGauges;
  private final Map<Long, FedRange> rangesByEpoch = new TreeMap<>();
  private LogPosition position = LogPositions.START;
  private long endOffset;
  private long nextStreamId;

  /**
   * The state after a round.
   *
   * @param streams those that have ranges
   * @param awaitedFlushes by epoch, the counter whose flush makes the range's standby count
   */
  private record Coverage(
      List<FeedStream> streams, Map<Long, Long> awaitedFlushes, int uncoveredRangeCount) {}

  StandbyFeed(RangeContext context, Transport transport, long owner) {
    environment = context.getEnvironment();
    settings = context.getSettings();
    log = context.getLog();
    this.transport = transport;
    this.owner = owner;
    // Not a background thread: a skipped record costs a flush, while a late sort costs nothing.
    feedThread = environment.createExecutor("standby-feed", 1);
    MemoryBudget budget = context.getMemoryPool().getBudget(MemoryUse.STANDBY);
    long unitBytes = StandbySettings.getMaxUnitBytes(budget);
    syncs =
        new SyncQueue(
            budget,
            /* roundBytes= */ Math.min(MAX_ROUND_BYTES, unitBytes / 2),
            /* maxRecordBytes= */ Math.max(settings.get(LogSettings.BATCH_SIZE), unitBytes));
    maxCallBytes = Math.min(2 * MAX_ROUND_BYTES, unitBytes / 2);
    partitioner = new LogPartitioner(maxCallBytes);
    group = new StandbyGroup(environment, settings, budget, this::createStream);
    lagGauges =
        MultiGauge.builder("froe.standby.lag.bytes").register(environment.getMeterRegistry());
    Gauge.builder("froe.standby.uncovered.ranges", () -> coverage.uncoveredRangeCount)
        .register(environment.getMeterRegistry());
  }

  /** Precedes the first range. */
  void startRounds() {
    log.setSyncListener(
        sync -> {
          syncs.addSync(sync);
          if (syncs.hasFullRound()) {
            queueRound();
          }
        });
    environment.scheduleRepeatedly(settings.get(StandbySettings.INTERVAL), this::queueRound);
  }

  void addRange(Range range) {
    newRanges.add(new FedRange(range));
  }

  /** The next round calls {@code orderedCandidates}, so that no assignment waits for a sort. */
  void setCandidates(Supplier<List<ServerAddress>> orderedCandidates) {
    candidates = orderedCandidates;
  }

  void queueRound() {
    if (!isRoundQueued.getAndSet(true)) {
      feedThread.execute(this::runRound);
    }
  }

  boolean needsFlush(Range range) {
    Long counter = coverage.awaitedFlushes.get(range.getEpoch());
    return counter != null && range.getFlushProgress().flushedCounter() < counter;
  }

  void addLags(Heartbeat.Builder heartbeat) {
    coverage.streams.forEach(
        stream ->
            heartbeat.putStandbyLagBytes(stream.standby.getIncarnation(), getLagBytes(stream)));
  }

  private long getLagBytes(FeedStream stream) {
    long confirmedOffset = stream.getConfirmedOffset();
    return log.getDurablePosition() - confirmedOffset;
  }

  private void runRound() {
    isRoundQueued.set(false);
    // Taken first: a range is added before it can have a record.
    SyncQueue.Round round = syncs.takeRound();
    updateRanges();
    for (FedRange fed : rangesByEpoch.values()) {
      if (round.lacksRecords(fed.range.getEpoch())) {
        environment.reachProbe("standby.records-skipped");
        fed.skipAssignedEdits();
      }
    }
    if (!round.syncs().isEmpty()) {
      partitionSyncs(round.syncs());
    }
    group.getStreams().forEach(stream -> stream.finishRound(position, endOffset));
    publishCoverage();
    if (syncs.hasFullRound()) {
      queueRound();
    }
  }

  private void updateRanges() {
    for (FedRange added = newRanges.poll(); added != null; added = newRanges.poll()) {
      rangesByEpoch.put(added.range.getEpoch(), added);
    }
    for (FedRange fed : List.copyOf(rangesByEpoch.values())) {
      if (fed.range.getState() == RangeState.UNASSIGNED) {
        rangesByEpoch.remove(fed.range.getEpoch());
        fed.leaveStreams();
      }
    }
    group.updateMembers(candidates.get());
    for (FedRange fed : rangesByEpoch.values()) {
      if (fed.subscriptions.isEmpty()) {
        group.findLeastUsedMember().ifPresentOrElse(fed::joinStream, fed::skipAssignedEdits);
      }
    }
    group.rebalanceRanges();
  }

  private void partitionSyncs(List<AcknowledgedSync> acknowledgedSyncs) {
    Map<Long, FedRange> fedRanges =
        Maps.filterValues(rangesByEpoch, fed -> !fed.subscriptions.isEmpty());
    try {
      partitioner
          .partitionSyncs(
              acknowledgedSyncs,
              Maps.transformValues(fedRanges, fed -> fed.lastCounter),
              (epoch, block, length) -> getRange(epoch).sendBlock(block, length))
          .forEach((epoch, lastCounter) -> getRange(epoch).lastCounter = lastCounter);
    } catch (IOException e) {
      throw new UncheckedIOException("the log has acknowledged a record that is not an edit", e);
    }
    AcknowledgedSync last = acknowledgedSyncs.get(acknowledgedSyncs.size() - 1);
    position = last.endPosition();
    endOffset = last.endOffset();
  }

  private FedRange getRange(long epoch) {
    return requireNonNull(rangesByEpoch.get(epoch));
  }

  private void publishCoverage() {
    Map<Long, Long> awaitedFlushes = new HashMap<>();
    int uncoveredCount = 0;
    for (FedRange fed : rangesByEpoch.values()) {
      boolean isCovered = false;
      for (FedRange.Subscription subscription : fed.subscriptions) {
        if (subscription.isReady()) {
          isCovered = true;
        } else if (subscription.stream.isConfirmed()) {
          awaitedFlushes.put(fed.range.getEpoch(), subscription.startCounter);
        }
      }
      uncoveredCount += isCovered ? 0 : 1;
    }
    List<FeedStream> streams =
        group.getStreams().stream().filter(stream -> !stream.subscriptions.isEmpty()).toList();
    if (!streams.equals(coverage.streams)) {
      lagGauges.register(
          streams.stream()
              .<MultiGauge.Row<?>>map(
                  stream ->
                      MultiGauge.Row.of(
                          Tags.of("standby", stream.standby.getName()), () -> getLagBytes(stream)))
              .toList(),
          /* overwrite= */ true);
    }
    coverage = new Coverage(streams, awaitedFlushes, uncoveredCount);
  }

  private FeedStream createStream(ServerAddress standby) {
    return new FeedStream(
        environment,
        transport,
        feedThread,
        standby,
        StandbyUpdate.newBuilder().setOwner(owner).setStreamId(nextStreamId++).build(),
        endOffset,
        maxCallBytes);
  }
}
