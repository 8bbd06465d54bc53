package io.froe.server.recovery;

import io.froe.protocol.LogPosition;
import io.froe.protocol.PendingLog;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.storage.logsplit.BlockSink;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.range.context.RangeContext;
import io.froe.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The fetchers of the sealed logs that replays on this server need. Thread-safe; never blocks. */
final class LogFetchers {
  private final ReplayContext context;
  private final Map<LogKey, LogFetcher> fetchers = new LinkedHashMap<>();

  /** The content of a log changes when an operator accepts the loss of a part of it. */
  private record LogKey(long incarnation, SealedLog log) {}

  LogFetchers(
      RangeContext rangeContext,
      Transport transport,
      CoordinatorLink link,
      SplitWorker worker,
      ReplayMemory memory,
      String poolName) {
    Environment environment = rangeContext.getEnvironment();
    Settings settings = rangeContext.getSettings();
    int threadCount = settings.get(SplitSettings.REPLAY_THREADS);
    int remoteThreadCount = settings.get(SplitSettings.REMOTE_FETCH_THREADS);
    context =
        new ReplayContext(
            environment,
            new QueueClient(environment, settings, transport, link),
            new TailReader(environment, settings, worker),
            () -> new PieceFetcher(settings, transport, worker),
            memory,
            environment.createBackgroundExecutor(
                poolName, Math.max(threadCount, remoteThreadCount)),
            environment.createExecutor(poolName + "-warm", threadCount),
            threadCount,
            remoteThreadCount,
            worker::isOnOtherHost);
    link.addConnectListener(() -> getFetchers().forEach(LogFetcher::restartWatch));
  }

  /**
   * Returns a future that completes when {@code run} has the edits of {@code log} from {@code
   * start} on.
   */
  synchronized CompletableFuture<Void> addRun(
      BlockSink run, PendingLog log, SealedLog content, LogPosition start) {
    return fetchers
        .computeIfAbsent(
            new LogKey(log.getIncarnation(), content),
            key -> new LogFetcher(context, key.incarnation, key.log))
        .addRun(run, log.getEpoch(), start)
        .thenRun(this::removeUnusedFetchers);
  }

  /** Starts to fetch for all added runs together, so that they share each fetch. */
  void startFetches() {
    getFetchers().forEach(LogFetcher::startFetches);
  }

  void removeWorker(long worker) {
    getFetchers().forEach(fetcher -> fetcher.removeWorker(worker));
  }

  synchronized void removeRun(BlockSink run) {
    fetchers.values().forEach(fetcher -> fetcher.removeRun(run));
    removeUnusedFetchers();
  }

  /** Returns why {@code run} cannot get all its pieces now, or an empty string. */
  String getError(BlockSink run) {
    return getFetchers().stream()
        .map(fetcher -> fetcher.getError(run))
        .filter(error -> !error.isEmpty())
        .findFirst()
        .orElse("");
  }

  private synchronized void removeUnusedFetchers() {
    fetchers.values().removeIf(LogFetcher::stopIfUnused);
  }

  private synchronized List<LogFetcher> getFetchers() {
    return List.copyOf(fetchers.values());
  }
}
