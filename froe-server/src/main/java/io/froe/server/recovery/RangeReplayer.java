package io.froe.server.recovery;

import com.google.common.base.Strings;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.server.hosting.Replayer;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.logsplit.SpillWriter;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.range.FileAttempt;
import io.froe.storage.range.Range;
import io.froe.storage.range.RangeCatalog;
import io.froe.storage.range.RangeContext;
import io.froe.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the pending logs of the ranges that this server has been assigned.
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
  private final Map<Long, RangeReplay> replaysByEpoch = new LinkedHashMap<>();
  private final Map<LogKey, LogFetcher> logFetchers = new LinkedHashMap<>();

  /** The replays that wait for a sorting thread, oldest first. */
  private final List<RangeReplay> fetchedReplays = new ArrayList<>();

  private final Set<Long> awaitedEpochs = new HashSet<>();
  private long busySinceNanos;
  private int openedRangeCount;

  /** The content of a log changes when an operator accepts the loss of a part of it. */
  private record LogKey(long incarnation, SealedLog log) {}

  public RangeReplayer(
      RangeContext rangeContext, Transport transport, CoordinatorLink link, SplitWorker worker) {
    environment = rangeContext.getEnvironment();
    catalog = rangeContext.getCatalog();
    Settings settings = rangeContext.getSettings();
    int threadCount = settings.get(SplitSettings.REPLAY_THREADS);
    int remoteThreadCount = settings.get(SplitSettings.REMOTE_FETCH_THREADS);
    ReplayMemory memory = new ReplayMemory(environment, settings, rangeContext.getMemoryPool());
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
    environment
        .getMeterRegistry()
        .gauge("froe.replay.memory.bytes", memory, ReplayMemory::getUsedBytes);
    link.addConnectListener(() -> getLogFetchers().forEach(LogFetcher::restartWatch));
  }

  @Override
  public synchronized void replay(
      Range range, RangeDescriptor descriptor, Map<Long, SealedLog> sealedLogs) {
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
    RangeReplay replay = new RangeReplay(range, descriptor, Map.copyOf(sealedLogs), run);
    replaysByEpoch.put(descriptor.getEpoch(), replay);
    CompletableFuture.allOf(
            descriptor.getPendingLogsList().stream()
                .map(log -> collectEdits(replay, log))
                .toArray(CompletableFuture[]::new))
        .thenRun(() -> queueSort(replay));
  }

  @Override
  public void startFetches() {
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
      replay = replaysByEpoch.remove(epoch);
      if (replay == null) {
        return;
      }
      awaitedEpochs.remove(epoch);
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

  /** Returns a future that completes when the replay's run has all its edits of {@code log}. */
  private CompletableFuture<Void> collectEdits(RangeReplay replay, PendingLog log) {
    return logFetchers
        .computeIfAbsent(
            new LogKey(log.getIncarnation(), replay.getSealedLog(log)),
            key -> new LogFetcher(context, key.incarnation, key.log))
        .addRun(replay.getRun(), log.getEpoch());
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
