package io.froe.server.recovery;

import com.google.common.base.Strings;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.server.hosting.Replayer;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.logsplit.SpillWriter;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.RangeCatalog;
import io.froe.storage.standby.StandbyStore;
import io.froe.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the pending logs of the ranges that this server has been assigned. A range takes what the
 * server has as its standby, and the rest as pieces of the log; a cold replay has only the rest.
 *
 * <p>A replay retries until it succeeds or is cancelled; meanwhile {@link #getBlockingError} says
 * what it waits for. Thread-safe, and no method blocks. Its lock is taken before that of a {@link
 * LogFetcher}.
 */
public final class RangeReplayer implements Replayer {
  private static final Logger logger = LoggerFactory.getLogger(RangeReplayer.class);

  private final Environment environment;
  private final RangeCatalog catalog;
  private final ReplayContext context;
  private final Executor sortExecutor;
  private final StandbyLoader standbyLoader;
  private final Map<Long, RangeReplay> replaysByEpoch = new LinkedHashMap<>();
  private final Map<LogKey, LogFetcher> logFetchers = new LinkedHashMap<>();

  private final List<RangeReplay> queuedReplays = new ArrayList<>();

  /** The finished replays whose ranges still serve from their runs. */
  private final Map<Long, RangeReplay> servingReplaysByEpoch = new LinkedHashMap<>();

  /** The replays that wait for a sorting thread, oldest first. */
  private final List<RangeReplay> fetchedReplays = new ArrayList<>();

  private final Set<Long> awaitedEpochs = new HashSet<>();
  private long busySinceNanos;
  private int openedRangeCount;

  /** The content of a log changes when an operator accepts the loss of a part of it. */
  private record LogKey(long incarnation, SealedLog log) {}

  public RangeReplayer(
      RangeContext rangeContext,
      Transport transport,
      CoordinatorLink link,
      SplitWorker worker,
      StandbyStore standbyStore) {
    environment = rangeContext.getEnvironment();
    catalog = rangeContext.getCatalog();
    Settings settings = rangeContext.getSettings();
    int threadCount = settings.get(SplitSettings.REPLAY_THREADS);
    int remoteThreadCount = settings.get(SplitSettings.REMOTE_FETCH_THREADS);
    ReplayMemory memory = new ReplayMemory(environment, settings, rangeContext.getMemoryPool());
    memory.yieldToDemand(rangeContext.getMemoryPool());
    context =
        new ReplayContext(
            environment,
            new QueueClient(environment, settings, transport, link),
            () -> new PieceFetcher(environment, settings, transport, worker),
            memory,
            environment.createBackgroundExecutor(
                "replay-fetch", Math.max(threadCount, remoteThreadCount)),
            threadCount,
            remoteThreadCount,
            worker::isOnOtherHost);
    sortExecutor =
        environment.createBackgroundExecutor(
            "replay-sort", Math.min(threadCount, environment.getProcessorCount()));
    standbyLoader =
        new StandbyLoader(
            rangeContext,
            standbyStore,
            memory,
            environment.createExecutor(
                "replay-load", Math.min(threadCount, environment.getProcessorCount())));
    environment
        .getMeterRegistry()
        .gauge("froe.replay.memory.bytes", memory, ReplayMemory::getUsedBytes);
    link.addConnectListener(() -> getLogFetchers().forEach(LogFetcher::restartWatch));
  }

  @Override
  public synchronized void replay(
      Range range, RangeDescriptor descriptor, Map<Long, SealedLog> sealedLogs) {
    RangeReplay serving = servingReplaysByEpoch.get(descriptor.getEpoch());
    if (serving != null) {
      serving.setSealedLogs(Map.copyOf(sealedLogs));
    } else if (range.getState() == RangeState.RECOVERING
        || replaysByEpoch.containsKey(descriptor.getEpoch())) {
      // A restarted replay may finish after its predecessor, whose run nothing would repair then.
      queueReplay(
          range,
          descriptor,
          Map.copyOf(sealedLogs),
          /* isRepair= */ replaysByEpoch.containsKey(descriptor.getEpoch()));
    }
  }

  @Override
  public void startReplays() {
    subscribeQueuedReplays();
    getLogFetchers().forEach(LogFetcher::startFetches);
  }

  @Override
  public synchronized void prioritize(long epoch) {
    if (replaysByEpoch.containsKey(epoch)) {
      awaitedEpochs.add(epoch);
    }
  }

  @Override
  public void cancel(long epoch) {
    RangeReplay replay;
    synchronized (this) {
      servingReplaysByEpoch.remove(epoch);
      replay = replaysByEpoch.remove(epoch);
      if (replay == null) {
        return;
      }
      awaitedEpochs.remove(epoch);
      queuedReplays.remove(replay);
      logFetchers.values().forEach(log -> log.removeRun(replay.getRun()));
      logFetchers.values().removeIf(LogFetcher::stopIfUnused);
    }
    environment.reachProbe("replay.cancelled");
    replay.getRun().discardRun();
  }

  @Override
  public synchronized @Nullable String getBlockingError(long epoch) {
    RangeReplay replay = replaysByEpoch.get(epoch);
    if (replay == null) {
      return null;
    }
    String error = replay.getError();
    for (LogFetcher log : logFetchers.values()) {
      error = error.isEmpty() ? log.getError(replay.getRun()) : error;
    }
    return Strings.emptyToNull(error);
  }

  private void queueReplay(
      Range range, RangeDescriptor descriptor, Map<Long, SealedLog> sealedLogs, boolean isRepair) {
    // A range that returns in a new epoch asks for the same blocks as its previous replay.
    for (RangeReplay other : List.copyOf(replaysByEpoch.values())) {
      if (other.getDescriptor().getId() == descriptor.getId()) {
        cancel(other.getDescriptor().getEpoch());
      }
    }
    if (replaysByEpoch.isEmpty()) {
      busySinceNanos = environment.getMonotonicNanos();
      openedRangeCount = 0;
    }
    RunAssembler run =
        RunAssembler.create(environment, descriptor, context.memory(), createSpillWriter(range));
    RangeReplay replay = new RangeReplay(range, descriptor, sealedLogs, run, isRepair);
    replaysByEpoch.put(descriptor.getEpoch(), replay);
    queuedReplays.add(replay);
  }

  private synchronized void subscribeQueuedReplays() {
    Map<Long, Map<Long, RunAssembler>> runsByLogAndEpoch = new TreeMap<>();
    for (RangeReplay replay : queuedReplays) {
      for (PendingLog log : replay.getDescriptor().getPendingLogsList()) {
        if (replay.mayUseStandby(log)) {
          runsByLogAndEpoch
              .computeIfAbsent(log.getIncarnation(), key -> new TreeMap<>())
              .put(log.getEpoch(), replay.getRun());
        }
      }
    }
    Map<Long, StandbyLoader.Load> loadsByEpoch = new HashMap<>();
    runsByLogAndEpoch.forEach(
        (incarnation, runs) ->
            loadsByEpoch.putAll(standbyLoader.startLoads(incarnation, runs, this::queueRepair)));
    for (RangeReplay replay : queuedReplays) {
      CompletableFuture.allOf(
              replay.getDescriptor().getPendingLogsList().stream()
                  .map(
                      log ->
                          collectEdits(
                              replay,
                              log,
                              loadsByEpoch.getOrDefault(log.getEpoch(), StandbyLoader.NO_LOAD)))
                  .toArray(CompletableFuture[]::new))
          .thenRun(() -> queueSort(replay));
    }
    queuedReplays.clear();
  }

  /** Returns a future that completes when the replay's run has all its edits of {@code log}. */
  private CompletableFuture<Void> collectEdits(
      RangeReplay replay, PendingLog log, StandbyLoader.Load load) {
    LogFetcher fetcher =
        logFetchers.computeIfAbsent(
            new LogKey(log.getIncarnation(), replay.getSealedLog(log)),
            key -> new LogFetcher(context, key.incarnation, key.log));
    return CompletableFuture.allOf(
        load.completion(), fetcher.addRun(replay.getRun(), log.getEpoch(), load.endPosition()));
  }

  /**
   * Replays the ranges of {@code runs} again from their logs, together, so that one split serves
   * all.
   */
  private void queueRepair(Collection<RunAssembler> runs, IOException damage) {
    synchronized (this) {
      List<RangeReplay> damaged =
          Stream.concat(replaysByEpoch.values().stream(), servingReplaysByEpoch.values().stream())
              .filter(replay -> runs.contains(replay.getRun()))
              .toList();
      if (damaged.isEmpty()) {
        return;
      }
      logger.warn(
          "Replaying rangeCount={} from the log, because their standby state is damaged: {}",
          damaged.size(),
          damage.toString());
      for (RangeReplay replay : damaged) {
        servingReplaysByEpoch.remove(replay.getDescriptor().getEpoch());
        queueReplay(
            replay.getRange(),
            replay.getDescriptor(),
            replay.getSealedLogs(),
            /* isRepair= */ true);
      }
    }
    environment.reachProbe("replay.standby-damaged");
    startReplays();
  }

  private synchronized void removeServingReplay(RangeReplay replay) {
    servingReplaysByEpoch.remove(replay.getDescriptor().getEpoch(), replay);
  }

  private SpillWriter createSpillWriter(Range range) {
    return (entries, lastSequence) -> {
      FileAttempt attempt = catalog.allocateFile();
      try {
        return new SpillWriter.Spill(
            range.writeReplayedEdits(attempt, entries, lastSequence), attempt::close);
      } catch (IOException e) {
        attempt.close();
        throw e;
      }
    };
  }

  private synchronized List<LogFetcher> getLogFetchers() {
    return List.copyOf(logFetchers.values());
  }

  private synchronized void queueSort(RangeReplay replay) {
    logFetchers.values().removeIf(LogFetcher::stopIfUnused);
    fetchedReplays.add(replay);
    sortExecutor.execute(this::openNextRange);
    for (int count = replay.getRun().getOpenSegmentCount(); count > 1; count--) {
      sortExecutor.execute(replay.getRun()::sortOpenSegments);
    }
  }

  private void openNextRange() {
    RangeReplay replay;
    synchronized (this) {
      replay =
          fetchedReplays.stream()
              .filter(fetched -> awaitedEpochs.contains(fetched.getDescriptor().getEpoch()))
              .findFirst()
              .orElse(fetchedReplays.get(0));
      fetchedReplays.remove(replay);
    }
    environment.reachProbe("replay.pieces-complete");
    if (!replay.openRange()) {
      environment.reachProbe("replay.counter-gap");
      return;
    }
    synchronized (this) {
      long epoch = replay.getDescriptor().getEpoch();
      awaitedEpochs.remove(epoch);
      if (replaysByEpoch.remove(epoch, replay)) {
        servingReplaysByEpoch.put(epoch, replay);
        replay
            .getRun()
            .awaitRelease()
            .thenRunAsync(() -> removeServingReplay(replay), sortExecutor);
        openedRangeCount++;
        if (replaysByEpoch.isEmpty()) {
          logger.info(
              "Opened rangeCount={} after {} ms of replay",
              openedRangeCount,
              (environment.getMonotonicNanos() - busySinceNanos) / 1_000_000);
        }
      }
    }
  }
}
