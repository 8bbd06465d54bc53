package io.froe.coordinator.recovery;

import io.froe.coordinator.assignment.RecoveryAssigner;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.split.SplitTaskQueue;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.EventLoop;
import io.froe.log.LogSettings;
import io.froe.log.seal.AwaitedHostsException;
import io.froe.log.seal.LogSealer;
import io.froe.log.seal.SealListener;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogSealed;
import io.froe.protocol.LossAccepted;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SequenceNumber;
import io.froe.protocol.ServerDead;
import io.froe.protocol.ServerFencing;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a server, seals its log, declares it dead, has its ranges reassigned, and keeps the split
 * queue in step with the catalog (recovery steps 1 to 4, and 7).
 *
 * <p>The next step follows from the server's state in the catalog alone, so a new coordinator
 * repeats an unrecorded seal and its wait (F36). A failed seal is retried without limit (F47), and
 * never yields an empty log (F30). If it takes long, a server that is known to answer nothing is
 * declared dead first, so that its ranges accept early writes.
 *
 * <p>Confined to the event loop; seals run on {@code sealExecutor}.
 */
public final class RecoveryManager implements CatalogListener {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryManager.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(1600);
  private static final Duration SLOW_SEAL_DELAY = Duration.ofSeconds(45);

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final EventLoop loop;
  private final LogSealer sealer;
  private final Executor sealExecutor;
  private final SplitTaskQueue splitQueue;
  private final ReplayPreparer preparer;
  private final RecoveryAssigner assigner;
  private final RecoveryTimelines timelines;
  private final Duration leaseWait;
  private final UnsealedLogs unsealedLogs;
  private final List<Consumer<CatalogServer>> leaseExpiryListeners = new ArrayList<>();

  public RecoveryManager(
      Environment environment,
      Settings settings,
      CatalogLog log,
      LogSealer sealer,
      Executor sealExecutor,
      SplitTaskQueue splitQueue,
      ReplayPreparer preparer,
      RecoveryAssigner assigner,
      RecoveryTimelines timelines) {
    this.environment = environment;
    this.log = log;
    this.sealer = sealer;
    this.sealExecutor = sealExecutor;
    this.splitQueue = splitQueue;
    this.preparer = preparer;
    this.assigner = assigner;
    this.timelines = timelines;
    catalog = log.getCatalog();
    loop = log.getLoop();
    unsealedLogs =
        new UnsealedLogs(
            environment, loop, sealer, this::declareDeadUnsealed, this::reportLeaseExpiry);

    // The sealer adds what the header of the log has beyond this.
    leaseWait = LogSealer.addClockMargin(settings.get(LogSettings.READ_LEASE));
  }

  /**
   * Completes once a server that is not live answers nothing. Throws a status exception if that
   * takes longer than a command may wait.
   */
  public CompletableFuture<Void> awaitFence(CatalogServer server) {
    return unsealedLogs.awaitFence(server);
  }

  /** Adds a receiver of each server that is not dead at the end of its fence delay. */
  public void addLeaseExpiryListener(Consumer<CatalogServer> listener) {
    leaseExpiryListeners.add(listener);
  }

  /** Continues the recoveries that earlier coordinators began. */
  public void resumeRecoveries() {
    splitQueue.activate(
        catalog.getServers().stream()
            .filter(CatalogServer::isLive)
            .map(CatalogServer::getIncarnation)
            .toList());
    for (CatalogServer server : catalog.getServers()) {
      if (server.hasSealedLog() && !server.isRetired()) {
        // Most of its ranges may serve already, so only the owners know what they still need.
        splitQueue.predictDemand(server.getIncarnation(), Map.of());
        // Before the first worker reports: the queue has it delete the outputs of an unknown log.
        splitQueue.setSealedLog(
            server.getIncarnation(), server.getDeath().getLog(), collectFlushedCounters(server));
        assigner.reassignRanges(server);
        copyOpenExtents(server);
      } else if (server.isAwaitingSeal()) {
        environment.reachProbe("recovery.seal-resumed");
        // No standby has reported to this coordinator yet.
        splitQueue.predictDemand(server.getIncarnation(), Map.of());
        startSeal(server, /* failureCount= */ 0);
        if (server.isDead()) {
          assigner.reassignRanges(server);
        }
      }
    }
  }

  /** Starts the recovery of {@code server}, unless it has started. */
  public void fenceServer(CatalogServer server, String reason, boolean hasExternalCause) {
    if (!server.isLive()) {
      return;
    }
    log.appendRecord(
        CatalogRecord.newBuilder()
            .setServerFencing(
                ServerFencing.newBuilder()
                    .setIncarnation(server.getIncarnation())
                    .setReason(reason)
                    .setHasExternalCause(hasExternalCause)
                    .setFailedAtMicros(timelines.takeFailureMicros(server))
                    .setTimeMicros(environment.getWallMicros())));
    log.openUrgentBatch();
    log.runWhenDurable(
        () -> {
          environment.reachProbe("recovery.fencing-durable");
          // A later event, so that the seals of one sync start together. It precedes their extents.
          loop.executeUrgently(
              () -> {
                preparer.prepareReplays(server, /* sealedLog= */ null);
                preparer.demandOlderLogs(server);
              });
          startSeal(server, /* failureCount= */ 0);
          splitQueue.removeWorker(server.getIncarnation());
        });
  }

  /** Reports that a witness has had no answer from {@code incarnation} for {@code silence}. */
  public void recordSilence(long incarnation, Duration silence) {
    timelines.recordSilence(incarnation, silence);
  }

  /**
   * Makes {@code salvagedLog} the log of a server whose own cannot be sealed or read. The caller
   * has made sure that the server acknowledges nothing and has no read lease.
   */
  public void acceptLoss(CatalogServer server, SealedLog salvagedLog) {
    environment.reachProbe("recovery.loss-accepted");
    if (server.isDead()) {
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setLossAccepted(
                  LossAccepted.newBuilder()
                      .setIncarnation(server.getIncarnation())
                      .setLog(salvagedLog)));
      publishSealedLog(server);
    } else {
      recordSeal(server, salvagedLog, environment.getWallMicros());
    }
  }

  @Override
  public void onLogRetired(CatalogServer server) {
    log.runWhenDurable(
        () -> {
          environment.reachProbe("recovery.log-retired");
          splitQueue.removeLog(server.getIncarnation());
        });
  }

  /** The server's commits are rejected by now, so its trim point and flushed counters are final. */
  private void startSeal(CatalogServer server, int failureCount) {
    if (!server.isAwaitingSeal()) {
      return;
    }
    long incarnation = server.getIncarnation();
    long firstFileNumber = server.getFirstLogFileNumber();
    Map<Long, Long> flushedCounters = collectFlushedCounters(server);
    loop.schedule(SLOW_SEAL_DELAY, () -> timelines.markSlowSeal(server));
    CompletableFuture<Void> leaseExpiry = new CompletableFuture<>();
    SealListener listener =
        new SealListener() {
          @Override
          public void acceptExtent(LogExtent extent) {
            loop.executeUrgently(
                () -> {
                  if (server.isAwaitingSeal() && !flushedCounters.isEmpty()) {
                    splitQueue.addExtent(incarnation, extent, flushedCounters);
                  }
                });
          }

          @Override
          public void reportUnreadableFile(IOException failure) {
            loop.executeUrgently(
                () -> timelines.setAwaitedHosts(server, AwaitedHostsException.getHostsOf(failure)));
          }

          @Override
          public boolean isCancelled() {
            return loop.isStopped();
          }

          @Override
          public void markRenamed() {
            loop.executeUrgently(() -> unsealedLogs.watchServer(server));
          }

          @Override
          public void markFenced(long fenceNanos) {
            long delayNanos = fenceNanos + leaseWait.toNanos() - environment.getMonotonicNanos();
            loop.scheduleUrgently(
                Duration.ofNanos(Math.max(0, delayNanos)), () -> leaseExpiry.complete(null));
          }
        };
    sealExecutor.execute(
        () -> {
          // The successor seals this log itself.
          if (loop.isStopped()) {
            return;
          }
          try {
            SealedLog sealedLog =
                sealer.seal(
                    StorePaths.getLogDirectory(incarnation),
                    StorePaths.getSealedLogDirectory(incarnation),
                    firstFileNumber,
                    listener);
            long sealedAtMicros = environment.getWallMicros();
            environment.reachProbe("recovery.log-sealed");
            loop.executeUrgently(
                () -> {
                  timelines.markSealed(server);
                  preparer.prepareReplays(server, sealedLog);
                });
            leaseExpiry.thenRun(
                () -> loop.executeUrgently(() -> recordSeal(server, sealedLog, sealedAtMicros)));
          } catch (IOException e) {
            loop.executeUrgently(() -> retrySeal(server, failureCount, e));
          }
        });
  }

  private void reportLeaseExpiry(CatalogServer server) {
    leaseExpiryListeners.forEach(listener -> listener.accept(server));
  }

  private void declareDeadUnsealed(CatalogServer server) {
    environment.reachProbe("recovery.death-before-seal");
    logger.warn("{} is fenced, so its ranges accept blind writes until its log is sealed", server);
    declareDead(server, ServerDead.newBuilder().setIsUnsealed(true));
  }

  private void retrySeal(CatalogServer server, int failureCount, IOException failure) {
    environment.reachProbe("recovery.seal-failed");
    logger.warn(
        "Cannot seal the log of {}; its ranges serve no read: {}", server, failure.toString());
    timelines.setSealError(server, String.valueOf(failure.getMessage()));
    loop.schedule(
        Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount),
        () -> startSeal(server, failureCount + 1));
  }

  private void recordSeal(CatalogServer server, SealedLog sealedLog, long sealedAtMicros) {
    if (!server.isDead()) {
      declareDead(
          server, ServerDead.newBuilder().setLog(sealedLog).setSealedAtMicros(sealedAtMicros));
    } else if (server.isAwaitingSeal()) {
      environment.reachProbe("recovery.seal-after-death");
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setLogSealed(
                  LogSealed.newBuilder()
                      .setIncarnation(server.getIncarnation())
                      .setLog(sealedLog)
                      .setSealedAtMicros(sealedAtMicros)));
      publishSealedLog(server);
    }
  }

  private void declareDead(CatalogServer server, ServerDead.Builder death) {
    log.appendRecord(
        CatalogRecord.newBuilder()
            .setServerDead(
                death
                    .setIncarnation(server.getIncarnation())
                    .setTimeMicros(environment.getWallMicros())));
    log.openUrgentBatch();
    environment.reachProbe("recovery.death-appended");
    unsealedLogs.removeServer(server);
    publishSealedLog(server);
    assigner.reassignRanges(server);
    log.runWhenDurable(() -> environment.reachProbe("recovery.death-durable"));
  }

  private void publishSealedLog(CatalogServer server) {
    if (server.hasSealedLog() && !server.isRetired()) {
      SealedLog sealedLog = server.getDeath().getLog();
      Map<Long, Long> flushedCounters = collectFlushedCounters(server);
      log.runWhenDurable(
          () -> splitQueue.setSealedLog(server.getIncarnation(), sealedLog, flushedCounters));
      log.runWhenDurable(() -> copyOpenExtents(server));
    }
  }

  private void copyOpenExtents(CatalogServer server) {
    for (LogExtent extent : server.getDeath().getLog().getExtentsList()) {
      sealer.getPrefixCopier().scheduleCopy(extent.getPath(), loop::isStopped);
    }
  }

  /** Returns the flushed counter of each epoch that a range needs from the server's log. */
  private Map<Long, Long> collectFlushedCounters(CatalogServer server) {
    Map<Long, Long> countersByEpoch = new TreeMap<>();
    for (long rangeId : server.isDead() ? server.getPendingRangeIds() : server.getRangeIds()) {
      RangeDescriptor range = catalog.getRange(rangeId);
      long epoch =
          range.getPendingLogsList().stream()
              .filter(pendingLog -> pendingLog.getIncarnation() == server.getIncarnation())
              .mapToLong(PendingLog::getEpoch)
              .findFirst()
              .orElse(range.getEpoch());
      SequenceNumber flushed = range.getFlushedSequence();
      countersByEpoch.put(epoch, flushed.getEpoch() == epoch ? flushed.getCounter() : 0);
    }
    return Collections.unmodifiableMap(countersByEpoch);
  }
}
