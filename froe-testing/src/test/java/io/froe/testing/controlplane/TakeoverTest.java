package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.DeleteTableRequest;
import io.froe.coordinator.Coordinator;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.CommitResponse;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.ServerState;
import io.froe.protocol.TableQuery;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that fail, pause and compete, at each step of a recovery and of a takeover. */
final class TakeoverTest {
  private static final Map<String, String> SETTINGS =
      Map.of("catalog.snapshot-log-size", "1KB", "gc.scan-interval", "1s", "gc.delete-delay", "0");

  private final ControlPlane cluster = ControlPlane.startCluster(2, 3, 6, SETTINGS);
  private final StubServer server = cluster.getServer(0);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** F36, and F31: the collector scans throughout. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "health.fence.process-exited",
        "recovery.fencing-durable",
        "wal.seal-renamed",
        "wal.seal-listed",
        "recovery.log-sealed",
        "recovery.death-appended",
        "recovery.death-durable",
        "recovery.log-retired"
      })
  void finishesRecoveryAfterCoordinatorCrash(String probe) {
    cluster.writeLog(server, 3);
    CompletableFuture<SimulatedProcess> crash =
        cluster.simulation.triggerOnProbe(probe, SimulatedProcess::crash);

    getProcess(server).crash();
    cluster.await(crash);

    cluster.assertConverged();
    assertThat(cluster.getState(server)).isEqualTo(ServerState.DEAD);
    assertThat(cluster.listRanges()).allMatch(range -> range.getPendingLogsCount() == 0);
    cluster.waitUntil(() -> cluster.hdfs.listFiles("/logs").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"catalog.takeover-renamed", "catalog.takeover-loaded", "catalog.takeover-adopted"})
  void keepsCommitsWhenTakeoverIsOvertaken(String probe) {
    flushFiles(15);
    CompletableFuture<SimulatedProcess> pause =
        cluster.simulation.triggerOnProbe(probe, SimulatedProcess::pause);
    cluster.awaitActiveCoordinator().crash();
    SimulatedProcess overtaken = cluster.await(pause);

    SimulatedProcess successor = cluster.startCoordinator("coordinator-2");
    flushFiles(15);
    overtaken.resume();
    flushFiles(15);
    cluster.runSeconds(2);

    assertThat(cluster.awaitActiveCoordinator()).isSameAs(successor);
    successor.crash();
    assertFileCount(45);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"catalog.snapshot-written", "catalog.snapshot-renamed", "catalog.log-trimmed"})
  void keepsCommitsAfterCrashInSnapshot(String probe) {
    CompletableFuture<SimulatedProcess> crash =
        cluster.simulation.triggerOnProbe(probe, SimulatedProcess::crash);

    flushFiles(40);

    assertThat(crash).isDone();
    assertFileCount(40);
  }

  @Test
  void doesNotFenceAServerWhoseCommitPrecedesItsRegistration() {
    try (ControlPlane plane = ControlPlane.startCluster(1, 1, 1, Map.of())) {
      long incarnation =
          plane
              .callAdmin(
                  CoordinatorServiceGrpc.getAllocateIncarnationMethod(),
                  ProtocolVersion.INCARNATION_REQUEST)
              .getIncarnation();
      CommitRequest request = CommitRequest.newBuilder().setIncarnation(incarnation).build();

      assertThatThrownBy(() -> plane.callAdmin(CoordinatorServiceGrpc.getCommitMethod(), request))
          .hasMessageContaining("UNAVAILABLE")
          .hasMessageContaining("has not registered");
    }
  }

  @Test
  void healsAfterTwoInterruptedSeals() {
    cluster.writeLog(server, 1);
    var firstCrash = cluster.simulation.triggerOnProbe("wal.seal-listed", SimulatedProcess::crash);
    getProcess(server).crash();
    cluster.await(firstCrash);
    SimulatedProcess interrupted =
        cluster.await(cluster.simulation.triggerOnProbe("wal.seal-listed", process -> {}));
    cluster.runSeconds(1);

    interrupted.crash();
    cluster.startCoordinator("coordinator-2");

    assertThat(cluster.awaitServing()).isLessThan(10.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"file store", "servers"})
  void yieldsToStandbyWhenCutOff(String peer) {
    String host = cluster.awaitActiveCoordinator().getHost();
    if (peer.equals("servers")) {
      cluster
          .getRunningServers()
          .forEach(each -> cluster.network.blockLink(getProcess(each).getHost(), host));
    } else {
      cluster.hdfs.setHostReachable(host, false);
    }

    getProcess(server).crash();
    cluster.runSeconds(50);

    assertThat(cluster.getRunningServers().stream().mapToInt(each -> each.getRanges().size()).sum())
        .isEqualTo(6);
    assertThat(cluster.simulation.getProbeCount("coordinator.yielded")).isOne();
  }

  @Test
  void leavesNoLogsBehindWhileTheCatalogIsUnreadable() throws IOException {
    flushFiles(2);
    var faults =
        cluster.hdfs.addFaultInjector(
            (process, operation, path) ->
                (operation == FileOperation.OPEN || operation == FileOperation.SEGMENT_REQUEST)
                        && path.startsWith("/catalog")
                    ? FileFault.FAIL_BEFORE
                    : null);
    cluster.awaitActiveCoordinator().crash();
    cluster.runSeconds(40);
    assertThat(cluster.simulation.getProbeCount("coordinator.takeover-failed")).isGreaterThan(5);
    FileStore store = cluster.hdfs.connectDirectly();
    String termName = store.listDirectory("/catalog").get(0).name();
    assertThat(store.listDirectory("/catalog/" + termName))
        .extracting(FileEntry::name)
        .containsExactly("log-1", "log-2");

    faults.cancel();

    assertFileCount(2);
    assertThat(cluster.simulation.getProbeCount("catalog.takeover-skipped-term")).isPositive();
  }

  @Test
  void reportsNoFailureOfAnEarlierElection() {
    var faults =
        cluster.hdfs.addFaultInjector(
            (process, operation, path) ->
                path.startsWith("/catalog") && !process.getName().equals("coordinator-2")
                    ? FileFault.FAIL_BEFORE
                    : null);
    cluster.awaitActiveCoordinator().crash();
    cluster.waitUntil(() -> cluster.simulation.getProbeCount("coordinator.takeover-failed") > 0);
    SimulatedProcess failedProcess = requireNonNull(cluster.locks.getElectedProcess());
    SimulatedProcess successor = cluster.startCoordinator("coordinator-2");
    cluster.runSeconds(1);
    cluster.locks.expireSession(failedProcess);
    assertThat(cluster.awaitActiveCoordinator()).isSameAs(successor);
    faults.cancel();
    cluster.runSeconds(10);

    successor.crash();

    Coordinator coordinator = cluster.getCoordinator(failedProcess);
    cluster.simulation.runUntil(
        () -> coordinator.isActive() || coordinator.getTakeoverFailure().isPresent(),
        Duration.ofMinutes(1));
    assertThat(coordinator.getTakeoverFailure()).isEmpty();
  }

  @Test
  void healsWithinAMinuteWhenMostServersGoSilent() {
    cluster.writeLog(server, 1);
    cluster.runSeconds(11);
    double start = cluster.getNowSeconds();

    cluster.awaitActiveCoordinator().pause();
    getProcess(server).pause();
    getProcess(cluster.getServer(1)).pause();
    cluster.waitUntil(() -> cluster.getServer(2).getRanges().size() == 6);

    assertThat(cluster.getNowSeconds() - start).isLessThan(18.0);
  }

  /** F38. */
  @Test
  void rejectsSupersededCoordinatorAfterCleanup() {
    SimulatedProcess old = cluster.awaitActiveCoordinator();
    old.pause();
    flushFiles(60);
    cluster.runSeconds(1);
    assertThat(cluster.hdfs.listFiles("/catalog")).noneMatch(path -> path.contains("/log-1/"));

    List<CompletableFuture<?>> calls =
        List.of(
            cluster.startCall(
                old,
                AdminServiceGrpc.getDeleteTableMethod(),
                DeleteTableRequest.newBuilder().setName(ControlPlane.TABLE).build()),
            cluster.startCall(
                old, AdminServiceGrpc.getListTablesMethod(), TableQuery.getDefaultInstance()),
            cluster.startCall(
                old,
                CoordinatorServiceGrpc.getAllocateIncarnationMethod(),
                ProtocolVersion.INCARNATION_REQUEST));
    old.resume();

    for (CompletableFuture<?> call : calls) {
      assertThatThrownBy(() -> cluster.await(call)).hasMessageContaining("UNAVAILABLE");
    }
    cluster.runSeconds(3);
    cluster.awaitActiveCoordinator().crash();
    assertThat(cluster.awaitActiveCoordinator()).isSameAs(old);
    assertFileCount(60);
  }

  /** F38: the directory of a term's log must not bring back the name that a successor removed. */
  @Test
  void rejectsLogDirectoryOfOvertakenTakeover() throws IOException {
    Breakpoint creation = cluster.hdfs.addBreakpoint(FileOperation.CREATE_DIRECTORIES, "");
    cluster.awaitActiveCoordinator().crash();
    cluster.waitUntil(creation::isReached);
    cluster.locks.setHostReachable(creation.getProcess().getHost(), false);
    cluster.startCoordinator("coordinator-2");
    flushFiles(5);

    creation.resume();
    cluster.runSeconds(5);

    assertThat(cluster.hdfs.connectDirectly().listDirectory("/catalog"))
        .filteredOn(entry -> !entry.name().equals("version-6"))
        .hasSize(1);
  }

  /** F50: election results and locks that arrive late cost time, and no record. */
  @Test
  void keepsCommitsWithLaggingLockService() {
    for (int round = 0; round < 3; round++) {
      SimulatedProcess active = cluster.awaitActiveCoordinator();
      cluster.locks.setNotificationDelay(active.getHost(), Duration.ofSeconds(6));
      cluster.locks.expireSession(active);
      flushFiles(5);
      cluster.runSeconds(3);
      flushFiles(5);
      cluster.runSeconds(15);
    }

    assertFileCount(30);
    assertThat(cluster.simulation.getProbeCount("coordinator.superseded")).isGreaterThan(3);
  }

  @Test
  void revealsNothingBeforeItsSync() {
    cluster.hdfs.getNodes().forEach(StorageNode::pause);
    long messageCount = cluster.getServer(1).session.messageCount.get();

    CompletableFuture<CommitResponse> commit =
        cluster
            .getServer(1)
            .flushRange(cluster.getServer(1).getRanges().iterator().next(), List.of());
    getProcess(server).crash();
    cluster.runSeconds(3);

    assertThat(commit).isNotDone();
    assertThat(cluster.getServer(1).session.messageCount).hasValue(messageCount);
    assertThat(cluster.simulation.getProbeCount("recovery.fencing-durable")).isZero();
    cluster.hdfs.getNodes().forEach(StorageNode::restart);
    assertThat(cluster.await(commit).getIsAccepted()).isTrue();
    cluster.assertConverged();
  }

  @Test
  void takesOverWithLoadedCatalogAndSendsOnlyDeltas() {
    flushFiles(40);
    cluster.runSeconds(6);
    long loadCount = cluster.simulation.getProbeCount("catalog.snapshot-loaded");

    cluster.awaitActiveCoordinator().crash();

    assertFileCount(40);
    assertThat(loadCount).isPositive();
    assertThat(cluster.simulation.getProbeCount("catalog.snapshot-loaded")).isEqualTo(loadCount);
    assertThat(cluster.getRunningServers())
        .allMatch(each -> each.session.routingSnapshotCount == 1);
  }

  /** The standby can read a record that is never synced, and that the takeover does not find. */
  @Test
  void keepsUnsyncedRecordOutOfTheStandby() {
    flushFiles(2);
    cluster.runSeconds(3);
    SimulatedProcess active = cluster.awaitActiveCoordinator();
    cluster.hdfs.getNodes().forEach(node -> node.setDiskDelay(Duration.ofSeconds(10)));
    var deletion =
        cluster.startCall(
            AdminServiceGrpc.getDeleteTableMethod(),
            DeleteTableRequest.newBuilder().setName("t").build());
    cluster.runSeconds(3);

    active.crash();
    cluster.hdfs.getNodes().forEach(StorageNode::cutPower);
    cluster.hdfs.getNodes().forEach(node -> node.setDiskDelay(Duration.ZERO));
    cluster.hdfs.getNodes().forEach(StorageNode::restart);

    assertThatThrownBy(() -> cluster.await(deletion)).hasMessageContaining("UNAVAILABLE");
    assertFileCount(2);
  }

  @Test
  void readsSnapshotFromItsOnlyIntactReplica() throws IOException {
    flushFiles(40);
    cluster.runSeconds(1);
    List<String> snapshots =
        cluster.hdfs.listFiles("/catalog").stream().filter(p -> p.contains("snapshot-")).toList();
    assertThat(snapshots).hasSize(1);
    cluster.hdfs.corruptReplica(snapshots.get(0), 0, 60, true);
    cluster.hdfs.corruptReplica(snapshots.get(0), 1, 60, true);

    cluster.awaitActiveCoordinator().crash();
    cluster.awaitActiveCoordinator().crash();
    cluster.startCoordinator("coordinator-2");

    assertFileCount(40);
  }

  @Test
  void refusesToFormatOverExistingData() throws IOException {
    flushFiles(1);
    cluster.awaitActiveCoordinator().crash();
    cluster.hdfs.connectDirectly().delete("/catalog");

    cluster.runSeconds(10);

    assertThat(cluster.findActiveCoordinators()).isEmpty();
    assertThat(cluster.hdfs.listFiles("/data")).hasSize(1);
  }

  /** F34: the outcome of every file operation and call may be unknown. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsCommitsUnderRandomFaults(int flushesPerTerm) {
    List<FileFault> faults = List.of(FileFault.values());
    cluster.hdfs.addFaultInjector(
        (process, operation, path) ->
            process.getName().startsWith("coordinator") && cluster.simulation.drawBoolean(0.05)
                ? faults.get(cluster.simulation.getRandom().nextInt(faults.size()))
                : null);
    for (int term = 0; term < 6; term++) {
      flushFiles(4 * flushesPerTerm);
      cluster.awaitActiveCoordinator().crash();
      cluster.startCoordinator("coordinator-" + (term + 2));
    }

    cluster.awaitServing();
    assertThat(cluster.listRanges().stream().mapToInt(RangeStatus::getFileCount).sum())
        .isEqualTo(24 * flushesPerTerm);
  }

  private void flushFiles(int count) {
    StubServer.StubRange range = server.getRanges().iterator().next();
    for (int i = 0; i < count; i++) {
      var file = cluster.await(getProcess(server).startTask(server::createFile));
      assertThat(cluster.await(server.flushRange(range, List.of(file))).getIsAccepted()).isTrue();
    }
  }

  private void assertFileCount(int expectedCount) {
    cluster.assertConverged();
    assertThat(cluster.listRanges().stream().mapToInt(RangeStatus::getFileCount).sum())
        .isEqualTo(expectedCount);
  }
}
