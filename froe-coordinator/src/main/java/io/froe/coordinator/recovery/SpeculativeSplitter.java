package io.froe.coordinator.recovery;

import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.split.SplitTaskQueue;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.LogExtent;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.wal.ClosedExtents;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits the closed log files of a server that has missed a heartbeat, while its lock is expiring.
 * The outputs are discarded if it answers again.
 *
 * <p>It cannot affect safety: a closed file is immutable, and an output counts only if the seal
 * records the same file and length. Confined to the event loop.
 */
public final class SpeculativeSplitter {
  private static final Logger logger = LoggerFactory.getLogger(SpeculativeSplitter.class);

  /** More late servers than one in this many suggest an overload, which a split would worsen. */
  private static final int SERVERS_PER_SPECULATION = 16;

  private static final int CHECKS_PER_HEARTBEAT = 4;

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogLog log;
  private final LivenessMonitor liveness;
  private final RecoveryManager recoveries;
  private final SplitTaskQueue splitQueue;
  private final Duration heartbeatInterval;
  private final boolean isEnabled;
  private final Map<Long, CatalogServer> serversByIncarnation = new LinkedHashMap<>();

  public SpeculativeSplitter(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      Executor executor,
      CatalogLog log,
      LivenessMonitor liveness,
      RecoveryManager recoveries,
      SplitTaskQueue splitQueue) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.executor = executor;
    this.log = log;
    this.liveness = liveness;
    this.recoveries = recoveries;
    this.splitQueue = splitQueue;
    heartbeatInterval = settings.get(RuntimeSettings.HEARTBEAT_INTERVAL);
    isEnabled = settings.get(SplitSettings.SPECULATION);
  }

  public void startChecks() {
    if (isEnabled) {
      log.getLoop()
          .scheduleRepeatedly(
              heartbeatInterval.dividedBy(CHECKS_PER_HEARTBEAT), this::checkServers);
    }
  }

  private void checkServers() {
    List<CatalogServer> lateServers = liveness.findSilentServers(heartbeatInterval.multipliedBy(2));
    for (CatalogServer server : List.copyOf(serversByIncarnation.values())) {
      if (!lateServers.contains(server)) {
        endSplit(server);
      }
    }
    if (lateServers.size() <= 1 + liveness.getLiveServerCount() / SERVERS_PER_SPECULATION) {
      lateServers.stream()
          .filter(server -> !serversByIncarnation.containsKey(server.getIncarnation()))
          .forEach(this::startSplit);
    }
  }

  private void startSplit(CatalogServer server) {
    long incarnation = server.getIncarnation();
    long firstFileNumber = server.getFirstLogFileNumber();
    serversByIncarnation.put(incarnation, server);
    executor.execute(
        () -> {
          try {
            ClosedExtents.findExtents(
                environment,
                fileStore,
                StorePaths.getLogDirectory(incarnation),
                firstFileNumber,
                extent -> log.getLoop().execute(() -> queueExtent(server, extent)));
          } catch (IOException e) {
            logger.info(
                "Cannot split the log of incarnation={} before its seal: {}",
                incarnation,
                e.toString());
          }
        });
  }

  /** Tasks name a file as the seal will, so that their outputs count afterwards. */
  private void queueExtent(CatalogServer server, LogExtent extent) {
    long incarnation = server.getIncarnation();
    if (!server.isLive() || !serversByIncarnation.containsKey(incarnation)) {
      return;
    }
    Map<Long, Long> flushedCounters = recoveries.collectFlushedCounters(server);
    LogExtent sealedExtent =
        extent.toBuilder()
            .setPath(
                extent
                    .getPath()
                    .replace(
                        StorePaths.getLogDirectory(incarnation),
                        StorePaths.getSealedLogDirectory(incarnation)))
            .build();
    if (!flushedCounters.isEmpty()) {
      environment.reachProbe("split.speculation-queued");
      recoveries.updateSplitQueue(
          () -> splitQueue.addExtent(incarnation, sealedExtent, flushedCounters));
    }
  }

  /** The tasks of a fenced server belong to its recovery. */
  private void endSplit(CatalogServer server) {
    long incarnation = server.getIncarnation();
    serversByIncarnation.remove(incarnation);
    if (server.isLive()) {
      environment.reachProbe("split.speculation-cancelled");
      recoveries.updateSplitQueue(() -> splitQueue.removeLog(incarnation));
    }
  }
}
