package io.froe.coordinator.version;

import com.google.common.collect.Iterables;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.RequestErrors;
import io.froe.coordinator.session.ServerBarrier;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.VersionMarkers;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.VersionReport;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster version. The protocol is that of model/cluster_version.pml:
 *
 * <ol>
 *   <li>One event checks the servers and appends the record, which refuses all later old servers.
 *   <li>Once the mirror has the record, the {@link VersionMarkers} are written.
 *   <li>This process acts on the version, and announces it to the servers and to HDFS.
 * </ol>
 *
 * <p>A takeover completes the steps after the first. Confined to the event loop.
 */
public final class VersionFinalizer {
  private static final Logger logger = LoggerFactory.getLogger(VersionFinalizer.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration PROBE_REUSE_TIME = Duration.ofMillis(500);
  private static final int MAX_NAMED_BLOCKER_COUNT = 5;
  private static final int FINALIZATION_PROBE_COUNT = 3;
  private static final String LOG_SERVICE_REMEDY =
      "open each DataNode's node.port + 3 to all servers and coordinators; with TLS or Kerberos,"
          + " give those and the DataNodes security.ca-file and a node certificate: see docs/upgrades.md";

  private final Environment environment;
  private final MemberProber prober;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final ServerBarrier barrier;
  private @Nullable CompletableFuture<List<MemberVersion>> sharedProbe;
  private CompletableFuture<Void> announcement = CompletableFuture.completedFuture(null);

  public VersionFinalizer(
      Environment environment,
      MemberProber prober,
      FileStore fileStore,
      Executor executor,
      CatalogLog log,
      SessionManager sessions,
      ServerBarrier barrier) {
    this.environment = environment;
    this.prober = prober;
    this.fileStore = fileStore;
    this.executor = executor;
    this.log = log;
    this.sessions = sessions;
    this.barrier = barrier;
  }

  /** Status pages poll this, so all calls within {@link #PROBE_REUSE_TIME} share one probe. */
  public CompletableFuture<VersionReport> getVersions() {
    CompletableFuture<List<MemberVersion>> probe = sharedProbe;
    return (probe == null ? startProbe() : probe)
        .thenApplyAsync(members -> createReport(members, List.of()), log.getLoop());
  }

  /** Completes once the servers act on the version. May be repeated. */
  public CompletableFuture<VersionReport> finalizeVersion(
      FinalizeVersionRequest request, BooleanSupplier hasEnded) {
    RequestErrors.checkRequest(
        request.getClusterVersion() == ClusterVersion.NEWEST,
        Status.FAILED_PRECONDITION,
        "the active coordinator can finalize only clusterVersion=%s, not clusterVersion=%s: use bin/froe of its release",
        ClusterVersion.NEWEST,
        request.getClusterVersion());
    CompletableFuture<List<String>> logServiceBlockers =
        CompletableFuture.supplyAsync(this::findLogServiceBlockers, executor);
    return logServiceBlockers
        .thenCompose(unused -> probeUntilReachable(FINALIZATION_PROBE_COUNT))
        .thenComposeAsync(
            members -> {
              if (log.getCatalog().getClusterVersion() < ClusterVersion.NEWEST) {
                RequestErrors.checkNotEnded(hasEnded);
                checkUnblocked(
                    createReport(members, request.getLostMemberNamesList()).getBlockersList(),
                    "bin/froe admin version lists all");
                checkUnblocked(logServiceBlockers.join(), LOG_SERVICE_REMEDY);
                recordVersion();
              }
              return announcement
                  .thenCompose(unused -> awaitLiveServers())
                  .thenApply(unused -> createReport(members, List.of()));
            },
            log.getLoop());
  }

  /** A busy or new process can miss one probe. */
  private CompletableFuture<List<MemberVersion>> probeUntilReachable(int attemptCount) {
    return prober
        .probeMembers()
        .thenCompose(
            members ->
                attemptCount == 1 || members.stream().allMatch(MemberVersion::hasSupportedVersions)
                    ? CompletableFuture.completedFuture(members)
                    : probeUntilReachable(attemptCount - 1));
  }

  private CompletableFuture<List<MemberVersion>> startProbe() {
    CompletableFuture<List<MemberVersion>> probe = prober.probeMembers();
    sharedProbe = probe;
    log.getLoop().schedule(PROBE_REUSE_TIME, () -> sharedProbe = null);
    return probe;
  }

  private VersionReport createReport(List<MemberVersion> probedMembers, List<String> lostNames) {
    return VersionReports.createReport(log.getCatalog(), sessions, probedMembers, lostNames);
  }

  /** Logs write only segments after the finalization. Runs on {@code executor}. */
  private List<String> findLogServiceBlockers() {
    try {
      return fileStore.findUnreachableLogServices().entrySet().stream()
          .map(entry -> "datanode " + entry.getKey() + " runs, but " + entry.getValue())
          .toList();
    } catch (IOException e) {
      return List.of("the log services cannot be checked: " + e.getMessage());
    }
  }

  private static void checkUnblocked(List<String> blockers, String remedy) {
    RequestErrors.checkRequest(
        blockers.isEmpty(),
        Status.FAILED_PRECONDITION,
        "cannot finalize clusterVersion=%s: %s (blockerCount=%s; %s)",
        ClusterVersion.NEWEST,
        String.join("; ", Iterables.limit(blockers, MAX_NAMED_BLOCKER_COUNT)),
        blockers.size(),
        remedy);
  }

  private void recordVersion() {
    announcement = new CompletableFuture<>();
    log.appendRecord(CatalogRecord.newBuilder().setVersionFinalized(ClusterVersion.NEWEST));
    environment.reachProbe("version.appended");
    // The new state supersedes every file from which the previous release could restore a catalog.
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
    CompletableFuture<?> probe = startProbe();
    // The servers get the version also if the call has ended.
    var unused = awaitLiveServers();
    probe.thenRunAsync(() -> announcement.complete(null), log.getLoop());
  }

  /** Fails with UNAVAILABLE if a live server may still refuse the features of the version. */
  private CompletableFuture<Void> awaitLiveServers() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    long barrierIndex = log.getCatalog().getIndex() + 1;
    barrier.awaitServers(
        ANNOUNCEMENT_TIMEOUT,
        isApplied -> {
          List<String> names =
              log.getCatalog().getServers().stream()
                  .filter(server -> server.isLive() && !hasApplied(server, barrierIndex))
                  .map(server -> server.getAddress().getName())
                  .limit(MAX_NAMED_BLOCKER_COUNT)
                  .toList();
          if (names.isEmpty()) {
            end.complete(null);
          } else {
            end.completeExceptionally(
                Status.UNAVAILABLE
                    .withDescription(
                        "clusterVersion=%d is recorded, but servers=%s have not confirmed it: repeat the command"
                            .formatted(ClusterVersion.NEWEST, names))
                    .asRuntimeException());
          }
        });
    return end;
  }

  private boolean hasApplied(CatalogServer server, long index) {
    ServerSession session = sessions.findSession(server.getIncarnation());
    return session != null && session.getHeartbeat().getAppliedIndex() >= index;
  }
}
