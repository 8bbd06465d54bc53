package io.froe.coordinator.version;

import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.RequestErrors;
import io.froe.coordinator.session.ServerBarrier;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.VersionMarkers;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.VersionReport;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.transport.ProtocolVersion;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster version. The protocol is that of model/cluster_version.pml:
 *
 * <ol>
 *   <li>One event checks the servers and appends the record, which refuses all later old servers.
 *   <li>Once the mirror has the record, the {@link VersionMarkers} are written.
 *   <li>This process acts on the version, and announces it to the servers.
 * </ol>
 *
 * <p>A takeover completes the steps after the first. Confined to the event loop.
 */
public final class VersionFinalizer {
  private static final Logger logger = LoggerFactory.getLogger(VersionFinalizer.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(5);

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final ServerBarrier barrier;
  private CompletableFuture<Void> announcement = CompletableFuture.completedFuture(null);

  public VersionFinalizer(
      Environment environment,
      FileStore fileStore,
      Executor executor,
      CatalogLog log,
      SessionManager sessions,
      ServerBarrier barrier) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.executor = executor;
    this.log = log;
    this.sessions = sessions;
    this.barrier = barrier;
  }

  public CompletableFuture<VersionReport> getVersions() {
    return CompletableFuture.completedFuture(createReport());
  }

  /** Completes once the servers act on the version. May be repeated. */
  public CompletableFuture<VersionReport> finalizeVersion(FinalizeVersionRequest request) {
    RequestErrors.checkRequest(
        request.getClusterVersion() == ClusterVersion.NEWEST,
        Status.FAILED_PRECONDITION,
        "the active coordinator can finalize only clusterVersion=%s, not clusterVersion=%s: use bin/froe of its release",
        ClusterVersion.NEWEST,
        request.getClusterVersion());
    if (log.getCatalog().getClusterVersion() < ClusterVersion.NEWEST) {
      List<String> blockers = createReport().getBlockersList();
      RequestErrors.checkRequest(
          blockers.isEmpty(),
          Status.FAILED_PRECONDITION,
          "clusterVersion=%s is not finalized: %s",
          ClusterVersion.NEWEST,
          String.join("; ", blockers));
      recordVersion();
    }
    return announcement.thenApply(unused -> createReport());
  }

  private VersionReport createReport() {
    VersionReport.Builder report =
        VersionReport.newBuilder()
            .setClusterVersion(log.getCatalog().getClusterVersion())
            .setNewestVersion(ClusterVersion.NEWEST);
    for (CatalogServer server : log.getCatalog().getServers()) {
      ServerSession session = sessions.findSession(server.getIncarnation());
      if (!server.isDead()
          && (session == null
              || !ProtocolVersion.containsVersion(
                  session.getSupportedVersions(), ClusterVersion.NEWEST))) {
        report.addBlockers(server + " has not stated that it supports the version");
      }
    }
    return report.build();
  }

  private void recordVersion() {
    announcement = new CompletableFuture<>();
    log.appendRecord(CatalogRecord.newBuilder().setVersionFinalized(ClusterVersion.NEWEST));
    environment.reachProbe("version.appended");
    // The new state replaces every file from which the previous release could restore a catalog.
    log.requestMirrorState();
    log.runWhenDurable(() -> environment.reachProbe("version.recorded"));
    log.awaitMirror().thenRunAsync(this::writeMarkers, executor);
  }

  /** Runs on {@code executor}. */
  private void writeMarkers() {
    try {
      VersionMarkers.writeMarkers(environment, fileStore, ClusterVersion.NEWEST);
      environment.reachProbe("version.marked");
      log.getLoop().execute(this::announceVersion);
    } catch (IOException e) {
      logger.warn("Cannot mark the cluster version; retrying: {}", e.toString());
      log.getLoop().schedule(RETRY_DELAY, () -> executor.execute(this::writeMarkers));
    }
  }

  private void announceVersion() {
    logger.info("Finalized clusterVersion={}", ClusterVersion.NEWEST);
    environment.getClusterVersion().acceptNumber(ClusterVersion.NEWEST);
    barrier.awaitServers(ANNOUNCEMENT_TIMEOUT, isApplied -> announcement.complete(null));
  }
}
