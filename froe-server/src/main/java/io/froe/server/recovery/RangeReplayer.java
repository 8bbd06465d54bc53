package io.froe.server.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.server.hosting.Replayer;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.standby.StandbyStore;
import io.froe.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the pending logs of the ranges that this server gets. A replay loads what the server has
 * as the range's standby, fetches the rest as pieces of the log, sorts, and opens the range. A cold
 * replay has nothing to load.
 *
 * <p>A replay retries until it succeeds or is cancelled; meanwhile {@link #getBlockingError} says
 * what it waits for. Thread-safe, and no method blocks. Its lock is taken before that of {@link
 * LogFetchers}.
 */
public final class RangeReplayer implements Replayer {
  private static final Logger logger = LoggerFactory.getLogger(RangeReplayer.class);

  /** After this time, a replay is removed if its range has gone elsewhere or has been flushed. */
  private static final Duration CLEANUP_DELAY = Duration.ofSeconds(10);

  private final RangeContext context;
  private final Environment environment;
  private final ReplayMemory memory;
  private final StandbyLoader standbyLoader;
  private final LogFetchers fetchers;
  private final ChangeRecoverer changeRecoverer;
  private final Executor sortExecutor;

  /** Has a normal priority: the little work of a standby must not wait for idle processors. */
  private final Executor warmExecutor;

  /** A finished replay stays while its range serves from the run, which may need a repair. */
  private final Map<Long, RangeReplay> replaysByRangeId = new LinkedHashMap<>();

  // The replays that wait for each step, oldest first.
  private final Set<RangeReplay> loadQueue = new LinkedHashSet<>();
  private final Set<RangeReplay> fetchQueue = new LinkedHashSet<>();
  private final List<RangeReplay> openQueue = new ArrayList<>();

  // False only if no replay of openQueue is awaited.
  private boolean mayHaveAwaitedOpen;
  private long busySinceNanos;
  private int waitingRangeCount;
  private int openedRangeCount;
  private boolean isAssigning;

  public RangeReplayer(
      RangeContext context,
      Transport transport,
      CoordinatorLink link,
      SplitWorker worker,
      StandbyStore standbyStore) {
    this.context = context;
    environment = context.getEnvironment();
    Settings settings = context.getSettings();
    int threadCount =
        Math.min(settings.get(SplitSettings.REPLAY_THREADS), environment.getProcessorCount());
    memory =
        new ReplayMemory(
            environment, settings, context.getMemoryPool(), context.getClock()::getMicros);
    memory.yieldToDemand(context.getMemoryPool());
    warmExecutor = environment.createExecutor("replay-warm", threadCount);
    standbyLoader = new StandbyLoader(context, standbyStore, memory, warmExecutor);
    fetchers = new LogFetchers(context, transport, link, worker, memory, "replay-fetch");
    // Its fetches wait for the file store, so they must not occupy the threads of a replay.
    changeRecoverer =
        new ChangeRecoverer(
            context,
            new LogFetchers(context, transport, link, worker, memory, "change-fetch"),
            new RecentChangeFetcher(
                context,
                new LogFetchers(context, transport, link, worker, memory, "recent-change-fetch")),
            this::isReplaying);
    sortExecutor = environment.createBackgroundExecutor("replay-sort", threadCount);
    environment
        .getMeterRegistry()
        .gauge("froe.replay.memory.bytes", memory, ReplayMemory::getUsedBytes);
  }

  @Override
  public synchronized void prepareReplay(
      RangeDescriptor descriptor, Map<Long, SealedLog> logsByIncarnation) {
    Map<Long, SealedLog> sealedLogs = selectLogs(descriptor, logsByIncarnation);
    RangeReplay replay = replaysByRangeId.get(descriptor.getId());
    if (replay == null) {
      replay = createReplay(descriptor, /* isRepair= */ false);
      scheduleCleanup(replay);
    }
    if (replay.findRange() == null && replay.matchesInputs(descriptor, sealedLogs)) {
      if (!sealedLogs.isEmpty()) {
        scheduleCleanup(replay);
      }
      addSealedLogs(replay, sealedLogs);
    }
  }

  @Override
  public synchronized void queueReplay(
      Range range, RangeDescriptor descriptor, Map<Long, SealedLog> logsByIncarnation) {
    Map<Long, SealedLog> sealedLogs = selectLogs(descriptor, logsByIncarnation);
    RangeReplay replay = replaysByRangeId.get(descriptor.getId());
    boolean isRestart = replay != null && range.equals(replay.findRange());
    if (replay != null && isRestart && replay.isFinished) {
      replay.setSealedLogs(sealedLogs);
      changeRecoverer.queueRecovery(range, sealedLogs);
    } else if (replay != null
        && replay.findRange() == null
        && replay.matchesInputs(descriptor, sealedLogs)) {
      environment.reachProbe("replay.preparation-used");
      addSealedLogs(replay, sealedLogs);
      assignRange(replay, range);
    } else if (isRestart || range.getState() == RangeState.RECOVERING) {
      // After an accepted loss, a standby could show edits that the next recovery would lose.
      replay =
          createReplay(
              descriptor,
              /* isRepair= */ isRestart
                  || sealedLogs.values().stream().anyMatch(SealedLog::getHasGaps));
      addSealedLogs(replay, sealedLogs);
      assignRange(replay, range);
    }
  }

  @Override
  public void startReplays() {
    synchronized (this) {
      startLoads();
      fetchQueue.forEach(this::subscribeReplay);
      fetchQueue.clear();
      isAssigning = false;
      logIfAllOpened();
    }
    fetchers.startFetches();
  }

  @Override
  public void removeWorker(long incarnation) {
    fetchers.removeWorker(incarnation);
    changeRecoverer.removeWorker(incarnation);
  }

  @Override
  public synchronized void prioritizeReplay(Range range) {
    findReplay(range).ifPresent(replay -> replay.isAwaited = true);
    mayHaveAwaitedOpen = true;
  }

  @Override
  public synchronized void cancelReplay(Range range) {
    findReplay(range).ifPresent(this::removeReplay);
  }

  @Override
  public synchronized @Nullable String getBlockingError(Range range) {
    if (range.getState() == RangeState.SERVING) {
      return Strings.emptyToNull(changeRecoverer.getError(range));
    }
    return findReplay(range)
        .map(
            replay ->
                replay.getError().isEmpty() ? fetchers.getError(replay.run) : replay.getError())
        .filter(error -> !error.isEmpty())
        .orElse(null);
  }

  private Optional<RangeReplay> findReplay(Range range) {
    return Optional.ofNullable(replaysByRangeId.get(range.getDescriptor().getId()))
        .filter(replay -> range.equals(replay.findRange()));
  }

  private static Map<Long, SealedLog> selectLogs(
      RangeDescriptor descriptor, Map<Long, SealedLog> logsByIncarnation) {
    Map<Long, SealedLog> selected = new TreeMap<>();
    descriptor
        .getPendingLogsList()
        .forEach(log -> selected.computeIfAbsent(log.getIncarnation(), logsByIncarnation::get));
    return selected;
  }

  private RangeReplay createReplay(RangeDescriptor descriptor, boolean isRepair) {
    RangeReplay previous = replaysByRangeId.get(descriptor.getId());
    if (previous != null) {
      removeReplay(previous);
    }
    RangeReplay replay = new RangeReplay(context, memory, descriptor, isRepair);
    replaysByRangeId.put(descriptor.getId(), replay);
    if (!isRepair) {
      loadQueue.add(replay);
    }
    return replay;
  }

  private void addSealedLogs(RangeReplay replay, Map<Long, SealedLog> sealedLogs) {
    if (replay.getSealedLogs().isEmpty() && !sealedLogs.isEmpty()) {
      replay.setSealedLogs(sealedLogs);
      fetchQueue.add(replay);
    }
  }

  private void assignRange(RangeReplay replay, Range range) {
    if (waitingRangeCount++ + openedRangeCount == 0) {
      busySinceNanos = environment.getMonotonicNanos();
    }
    isAssigning = true;
    replay.setRange(range);
  }

  /** Replaces any earlier cleanup of {@code replay}. */
  private void scheduleCleanup(RangeReplay replay) {
    replay.cleanup.cancel();
    replay.cleanup = environment.schedule(CLEANUP_DELAY, () -> removeIfUnassigned(replay));
  }

  private synchronized void removeIfUnassigned(RangeReplay replay) {
    if (replay.findRange() == null) {
      removeReplay(replay);
    }
  }

  private synchronized void removeReplay(RangeReplay replay) {
    if (replaysByRangeId.remove(replay.descriptor.getId(), replay) && !replay.isFinished) {
      environment.reachProbe("replay.cancelled");
      waitingRangeCount -= replay.findRange() == null ? 0 : 1;
      loadQueue.remove(replay);
      fetchQueue.remove(replay);
      fetchers.removeRun(replay.run);
      replay.discardReplay();
    }
  }

  private void startLoads() {
    Map<Long, Map<Long, RangeReplay>> replaysByLogAndEpoch = new TreeMap<>();
    for (RangeReplay replay : loadQueue) {
      for (PendingLog log : replay.descriptor.getPendingLogsList()) {
        replaysByLogAndEpoch
            .computeIfAbsent(log.getIncarnation(), key -> new TreeMap<>())
            .put(log.getEpoch(), replay);
      }
    }
    loadQueue.clear();
    replaysByLogAndEpoch.forEach(
        (incarnation, replays) ->
            standbyLoader
                .startLoads(
                    incarnation,
                    Maps.transformValues(replays, replay -> replay.run),
                    damage -> repairReplays(replays.values(), damage))
                .forEach(
                    (epoch, load) ->
                        requireNonNull(replays.get(epoch)).loadsByEpoch.put(epoch, load)));
  }

  private void subscribeReplay(RangeReplay replay) {
    List<CompletableFuture<Void>> parts = new ArrayList<>();
    for (PendingLog log : replay.descriptor.getPendingLogsList()) {
      StandbyLoader.Load load =
          replay.loadsByEpoch.getOrDefault(log.getEpoch(), StandbyLoader.NO_LOAD);
      parts.add(load.completion());
      parts.add(fetchers.addRun(replay.run, log, replay.getSealedLog(log), load.endPosition()));
    }
    CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .runAfterBoth(replay.awaitAssignment(), () -> queueOpen(replay));
  }

  /** Replays the ranges again from their logs, together, so that one split serves all. */
  private void repairReplays(Collection<RangeReplay> replays, IOException damage) {
    synchronized (this) {
      List<RangeReplay> damaged =
          replays.stream()
              .filter(replay -> !replay.loadsByEpoch.isEmpty() && isCurrent(replay))
              .toList();
      if (damaged.isEmpty()) {
        return;
      }
      logger.warn(
          "Replaying rangeCount={} from the log, because their standby state is damaged: {}",
          damaged.size(),
          damage.toString());
      damaged.forEach(this::queueRepair);
    }
    environment.reachProbe("replay.standby-damaged");
    startReplays();
  }

  private void queueRepair(RangeReplay damaged) {
    RangeReplay repair = createReplay(damaged.descriptor, /* isRepair= */ true);
    addSealedLogs(repair, damaged.getSealedLogs());
    Range range = damaged.findRange();
    if (range == null) {
      scheduleCleanup(repair);
      return;
    }
    assignRange(repair, range);
    // A flush that still succeeds retires the log, and the repair would wait for it forever.
    Runnable removeIfFlushed =
        () -> {
          if (range.getState() != RangeState.RECOVERING
              && !range.getStatistics().hasRecoveredRun()) {
            removeReplay(repair);
          }
        };
    damaged.run.awaitRelease().thenRun(() -> environment.schedule(CLEANUP_DELAY, removeIfFlushed));
  }

  private synchronized boolean isReplaying() {
    return waitingRangeCount > 0;
  }

  private boolean isCurrent(RangeReplay replay) {
    return replay.equals(replaysByRangeId.get(replay.descriptor.getId()));
  }

  private synchronized void queueOpen(RangeReplay replay) {
    if (replay.loadsByEpoch.size() == replay.descriptor.getPendingLogsCount()) {
      warmExecutor.execute(() -> openRange(replay));
      return;
    }
    openQueue.add(replay);
    mayHaveAwaitedOpen |= replay.isAwaited;
    sortExecutor.execute(this::openNextRange);
    for (int count = replay.run.getOpenSegmentCount(); count > 1; count--) {
      sortExecutor.execute(replay.run::sortOpenSegments);
    }
  }

  private void openNextRange() {
    RangeReplay replay;
    synchronized (this) {
      int index =
          mayHaveAwaitedOpen ? Iterables.indexOf(openQueue, queued -> queued.isAwaited) : -1;
      mayHaveAwaitedOpen = index >= 0;
      replay = openQueue.remove(Math.max(0, index));
    }
    openRange(replay);
  }

  private void openRange(RangeReplay replay) {
    environment.reachProbe("replay.pieces-complete");
    if (replay.openRange()) {
      finishReplay(replay);
    } else {
      environment.reachProbe("replay.counter-gap");
    }
  }

  private synchronized void finishReplay(RangeReplay replay) {
    if (!isCurrent(replay)) {
      return;
    }
    replay.isFinished = true;
    changeRecoverer.queueRecovery(requireNonNull(replay.findRange()), replay.getSealedLogs());
    replay.run.awaitRelease().thenRunAsync(() -> removeReplay(replay), sortExecutor);
    openedRangeCount++;
    waitingRangeCount--;
    logIfAllOpened();
  }

  private void logIfAllOpened() {
    if (waitingRangeCount == 0 && openedRangeCount > 0 && !isAssigning) {
      logger.info(
          "Opened rangeCount={} {} ms after their assignment",
          openedRangeCount,
          (environment.getMonotonicNanos() - busySinceNanos) / 1_000_000);
      openedRangeCount = 0;
    }
  }
}
