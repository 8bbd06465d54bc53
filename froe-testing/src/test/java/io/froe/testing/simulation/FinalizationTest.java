package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.coordinator.store.CatalogRestorer;
import io.froe.coordinator.store.LocalMirror;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.AllocateIncarnationRequest;
import io.froe.protocol.BackupManifest;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.ExportBackupRequest;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.GetRoutesRequest;
import io.froe.protocol.GetRoutesResponse;
import io.froe.protocol.ImportBackupRequest;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.RoutingServiceGrpc;
import io.froe.protocol.ServerMessage;
import io.froe.protocol.SnapshotChunk;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.VersionQuery;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.protocol.version.VersionGate;
import io.froe.runtime.Cancellable;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that starts at the previous version. */
final class FinalizationTest {
  private static final VersionInterval PREVIOUS_VERSIONS = ProtocolVersion.createInterval(4, 5);

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).usePreviousVersion().startCluster();
  private final SimulatedAdmin admin = cluster.getAdmin();
  private final FileStore store = cluster.getHdfs().connectDirectly();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void everyNodeActsOnTheVersionOnlyAfterFinalization() throws IOException {
    SimulatedTable table = cluster.createTable("m");
    table.putRows("row", 5);
    cluster.restartAfterPowerLoss();
    admin.awaitServing();
    assertThat(listFinalizedNodes()).isEmpty();
    assertThat(store.listDirectory("/catalog"))
        .extracting(FileEntry::name)
        .satisfiesExactly(
            name -> assertThat(name).startsWith("term-"),
            name -> assertThat(name).isEqualTo("version-5"));

    admin.finalizeVersion();

    assertThat(listFinalizedNodes()).containsAll(cluster.getServerNames());
    assertThat(store.exists("/catalog/version-6")).isTrue();
    cluster.restartAfterPowerLoss();
    cluster.runUntil(() -> listFinalizedNodes().equals(cluster.getNodeNames()));
    table.verifyRows();
  }

  @ParameterizedTest
  @ValueSource(strings = {"version.recorded", "version.marked"})
  void takeoverCompletesAnInterruptedFinalization(String probe) throws IOException {
    cluster
        .getSimulation()
        .addProbeListener(
            (process, name) -> {
              if (name.equals(probe)) {
                process.crash();
              }
            });

    CompletableFuture<VersionReport> call = startFinalization();

    cluster.runUntil(() -> listFinalizedNodes().containsAll(cluster.getServerNames()));
    assertThat(call).isCompletedExceptionally();
    assertThat(store.exists("/catalog/version-6")).isTrue();
  }

  @Test
  void nobodyActsBeforeTheMirrorHasTheVersion() throws IOException {
    Cancellable stall = cluster.stallMirror();
    CompletableFuture<VersionReport> call = startFinalization();
    cluster.runUntilProbe("version.recorded");
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    assertThat(listFinalizedNodes()).isEmpty();
    assertThatThrownBy(this::allocateOldIncarnation)
        .hasMessageContainingAll(
            "FAILED_PRECONDITION", "supportedVersions=4-5", "clusterVersion=6");
    stall.cancel();
    assertThat(cluster.getSimulation().await(call).getClusterVersion()).isEqualTo(6);
  }

  @Test
  void successorTellsNoServerBeforeTheMirrorHasTheVersion() {
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    Cancellable stall = cluster.stallMirror();
    var unused = startFinalization();
    cluster.runUntilProbe("version.recorded");
    cluster.awaitActiveCoordinator().crash();
    cluster.awaitActiveCoordinator();
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    assertThat(listFinalizedNodes()).doesNotContainAnyElementsOf(cluster.getServerNames());
    stall.cancel();
    cluster.runUntil(() -> listFinalizedNodes().containsAll(cluster.getServerNames()));
  }

  @Test
  void runningDataNodeBlocksUntilItsLogServiceAnswers() {
    List<StorageNode> nodes = cluster.getHdfs().getNodes();
    nodes.get(0).kill();
    nodes.get(1).setLogServiceBlocked(true);

    assertThatThrownBy(() -> cluster.getSimulation().await(startFinalization()))
        .hasMessageContainingAll(
            "datanode-1 runs, but the log service", "blockerCount=1", "node.port + 3");
    assertThat(listFinalizedNodes()).isEmpty();

    nodes.get(1).setLogServiceBlocked(false);
    admin.finalizeVersion();
    assertThat(listFinalizedNodes()).containsAll(cluster.getServerNames());
  }

  @Test
  void oldServerBlocksUntilItIsDead() throws IOException {
    long incarnation = allocateOldIncarnation();
    assertThat(registerOldServer(incarnation).getIsFenced()).isFalse();

    assertThatThrownBy(admin::finalizeVersion)
        .hasMessageContainingAll("FAILED_PRECONDITION", "server old has supportedVersions=4-5");

    admin.fenceServer("old");
    admin.finalizeVersion();
    assertThat(listFinalizedNodes()).isNotEmpty();
  }

  @Test
  void fencesAnOldServerThatRegistersDuringFinalization() throws IOException {
    long incarnation = allocateOldIncarnation();
    var unusedStall = cluster.stallMirror();
    var unusedCall = startFinalization();
    cluster.runUntilProbe("version.appended");

    assertThat(registerOldServer(incarnation).getIsFenced()).isTrue();
    assertThat(admin.listServers()).hasSameSizeAs(cluster.getServerNames());
  }

  @Test
  void serverThatANewCoordinatorHasNotHeardBlocks() {
    cluster.getProcess("server-1").pause();
    cluster.awaitActiveCoordinator().crash();

    assertThatThrownBy(admin::finalizeVersion)
        .hasMessageContaining("server server-1 is neither connected nor declared dead");
  }

  @Test
  void onlyAnUnreachableMemberCanBeDeclaredLost() {
    MemberVersion unreachable =
        MemberVersion.newBuilder().setRole("namenode").setName("nn").build();
    FinalizeVersionRequest request =
        ProtocolVersion.FINALIZATION_REQUEST.toBuilder().addLostMemberNames("nn").build();
    cluster.setProbedMembers(
        List.of(unreachable.toBuilder().setSupportedVersions(PREVIOUS_VERSIONS).build()));
    assertThatThrownBy(() -> admin.call(AdminServiceGrpc.getFinalizeVersionMethod(), request))
        .hasMessageContaining("namenode nn has supportedVersions=4-5");

    cluster.setProbedMembers(List.of(unreachable));

    assertThatThrownBy(admin::finalizeVersion).hasMessageContaining("namenode nn is unreachable");
    assertThat(admin.call(AdminServiceGrpc.getFinalizeVersionMethod(), request).getClusterVersion())
        .isEqualTo(6);
  }

  @Test
  void restoreFromAnEarlierCopyKeepsTheVersion(@TempDir Path directory) throws IOException {
    SimulatedTable table = cluster.createTable();
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    admin.finalizeVersion();
    table.putRows("row", 5);
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    store.delete("/catalog");
    store.delete("/mirror");
    SimulatedProcess tool = cluster.getSimulation().createProcess("tool");

    cluster
        .getSimulation()
        .await(
            tool.startTask(
                () ->
                    new CatalogRestorer(tool, cluster.getHdfs().connect(tool), List.of(copy))
                        .restoreCatalog("/lost+found/1")));

    assertThat(store.exists("/catalog/version-6")).isTrue();
    cluster.startStoppedNodes();
    table.verifyRows();
    assertThat(
            admin
                .call(AdminServiceGrpc.getGetVersionsMethod(), VersionQuery.getDefaultInstance())
                .getClusterVersion())
        .isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void succeedsOnlyWhenEveryServerHasTheVersion(boolean crashesCoordinator) {
    cluster.getCoordinatorNames().forEach(name -> cluster.setLinkOpen("server-0", name, false));
    CompletableFuture<?> call = startFinalization();
    if (crashesCoordinator) {
      cluster.runUntilProbe("version.marked");
      cluster.awaitActiveCoordinator().crash();
      cluster.awaitActiveCoordinator();
      call = startFinalization();
    }

    cluster.runUntil(call::isDone);

    assertThat(listFinalizedNodes()).doesNotContain("server-0");
    assertThat(call).isCompletedExceptionally();
    cluster.getCoordinatorNames().forEach(name -> cluster.setLinkOpen("server-0", name, true));
    admin.finalizeVersion();
    assertThat(listFinalizedNodes()).contains("server-0");
  }

  @Test
  void catalogOfVersion4IsNotTakenOverWhileServersRun() throws IOException {
    store.delete("/catalog/version-5");
    store.delete("/cluster-version");
    List<FileEntry> entries = store.listDirectory("/catalog");
    cluster.getNodeNames().stream()
        .filter(name -> name.startsWith("coordinator"))
        .forEach(name -> cluster.getProcess(name).crash());

    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    assertThat(store.listDirectory("/catalog"))
        .extracting(FileEntry::name)
        .containsExactly(entries.get(0).name());

    cluster.restartAfterPowerLoss();
    admin.awaitServing();
    assertThat(store.exists("/catalog/version-5")).isTrue();
  }

  @Test
  void coordinatorExitsInANewerCluster() throws IOException {
    SimulatedProcess active = cluster.awaitActiveCoordinator();
    SimulatedProcess standby =
        cluster.getProcess(active.getName().endsWith("0") ? "coordinator-1" : "coordinator-0");

    store.createDirectories("/catalog/version-7");

    cluster.runUntil(() -> !standby.isAlive());
    assertThat(standby.getHaltReason()).contains("supportedVersions=5-6", "clusterVersion=7");
  }

  @Test
  void servesThePreviousClientButNoLaterOne() throws IOException {
    ClusterVersion clientVersion = cluster.getClient().getRoutingTable().getClusterVersion();
    assertThatThrownBy(() -> fetchRoutes(ProtocolVersion.createInterval(6, 7)))
        .hasMessageContainingAll(
            "FAILED_PRECONDITION", "supportedVersions=6-7", "clusterVersion=5");
    cluster.createTable().putRow("row", "value");
    assertThat(clientVersion.isFinalized()).isFalse();

    admin.finalizeVersion();

    assertThat(fetchRoutes(PREVIOUS_VERSIONS).getUpdatesList()).isNotEmpty();
    assertThat(fetchRoutes(VersionInterval.getDefaultInstance()).getUpdatesList()).isNotEmpty();
    cluster.runUntil(clientVersion::isFinalized);
  }

  @Test
  void backupOfTheNewestFormatNeedsAFinalizedCluster() throws IOException {
    byte[] manifest = BackupManifest.newBuilder().setFormatVersion(4).build().toByteArray();
    store.createDirectories("/imports/1");
    WritableFile file = store.createDataFile("/imports/1/manifest");
    file.write(manifest, 0, manifest.length);
    file.close();

    assertThatThrownBy(
            () ->
                admin.call(
                    AdminServiceGrpc.getImportBackupMethod(),
                    ImportBackupRequest.newBuilder().setUploadId("1").build()))
        .hasMessageContainingAll("FAILED_PRECONDITION", "bin/froe admin version --finalize");
  }

  @Test
  void exportHasTheFormatOfTheClusterVersion() throws IOException {
    String table = cluster.createTable().getName();
    CreateBackupRequest.Builder creation =
        CreateBackupRequest.newBuilder()
            .setParent(table.replaceFirst("/tables/.*", "/clusters/c"))
            .setBackupId("b");
    creation
        .getBackupBuilder()
        .setSourceTable(table)
        .getExpireTimeBuilder()
        .setSeconds(cluster.getSimulation().getWallMicros() / 1_000_000 + 86_400);
    admin.call(AdminServiceGrpc.getCreateBackupMethod(), creation.build());
    var method = AdminServiceGrpc.getExportBackupMethod();
    ExportBackupRequest oldRequest =
        ExportBackupRequest.newBuilder()
            .setName("b")
            .setSupportedVersions(PREVIOUS_VERSIONS)
            .build();
    assertThat(admin.call(method, oldRequest).getFormatVersion()).isEqualTo(3);

    admin.finalizeVersion();

    assertThatThrownBy(() -> admin.call(method, oldRequest))
        .hasMessageContainingAll("supportedVersions=4-5", "clusterVersion=6");
    assertThat(
            admin
                .call(
                    method,
                    oldRequest.toBuilder().setSupportedVersions(ProtocolVersion.SUPPORTED).build())
                .getFormatVersion())
        .isEqualTo(4);
  }

  @Test
  void catalogRefusesRatherThanErasesAFieldOfANewerRelease() {
    UnknownFieldSet field =
        UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    CommitRequest.Builder commit =
        CommitRequest.newBuilder().setIncarnation(admin.findIncarnation("server-0"));
    commit.getLogTrimmedBuilder().setUnknownFields(field);
    ByteString record = CatalogRecord.newBuilder().setCommitted(commit).build().toByteString();

    assertThatThrownBy(() -> CatalogMessages.parseStored(CatalogRecord.parser(), record))
        .hasMessageContaining("froe.LogTrimmed has fieldNumbers=[999]");
    assertThatThrownBy(() -> admin.call(CoordinatorServiceGrpc.getCommitMethod(), commit.build()))
        .hasMessageContaining("fieldNumbers=[999]");
  }

  @Test
  void gateNamesANestedNewField() {
    SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder();
    chunk.addRecordsBuilder().getLogSealedBuilder();

    assertThatThrownBy(() -> VersionGate.checkFields(new ClusterVersion(), chunk.build()))
        .hasMessageContainingAll("froe.CatalogRecord.log_sealed", "--finalize");
  }

  @Test
  void simulationFailsIfANodeActsTooEarly() {
    cluster.getProcess("server-0").getClusterVersion().acceptNumber(ClusterVersion.NEWEST);

    assertThatThrownBy(() -> cluster.getSimulation().runFor(Duration.ofSeconds(1)))
        .hasStackTraceContaining("before the cluster version is finalized");
  }

  private CompletableFuture<VersionReport> startFinalization() {
    return admin.startCall(
        AdminServiceGrpc.getFinalizeVersionMethod(), ProtocolVersion.FINALIZATION_REQUEST);
  }

  @CanIgnoreReturnValue
  private GetRoutesResponse fetchRoutes(VersionInterval versions) throws IOException {
    Transport transport = cluster.getClientTransport();
    return cluster
        .getSimulation()
        .await(
            UnaryCalls.startCall(
                transport.getChannel(SimulatedCluster.getEndpoint("server-0")),
                RoutingServiceGrpc.getGetRoutesMethod(),
                GetRoutesRequest.newBuilder().setSupportedVersions(versions).build(),
                transport.createDeadline(Duration.ofSeconds(5))));
  }

  @CanIgnoreReturnValue
  private long allocateOldIncarnation() throws IOException {
    long incarnation =
        admin
            .call(
                CoordinatorServiceGrpc.getAllocateIncarnationMethod(),
                AllocateIncarnationRequest.newBuilder()
                    .setSupportedVersions(PREVIOUS_VERSIONS)
                    .build())
            .getIncarnation();
    store.createDirectories(StorePaths.getLogDirectory(incarnation));
    return incarnation;
  }

  /** Registers as the previous release does, and returns the coordinator's first message. */
  private CoordinatorMessage registerOldServer(long incarnation) throws IOException {
    ServerMessage.Builder message = ServerMessage.newBuilder();
    message
        .getRegistrationBuilder()
        .setSupportedVersions(PREVIOUS_VERSIONS)
        .getAddressBuilder()
        .setIncarnation(incarnation)
        .setName("old")
        .setEndpoint(SimulatedCluster.getEndpoint("old"));
    ClientCall<ServerMessage, CoordinatorMessage> call =
        cluster
            .getClientTransport()
            .getChannel(SimulatedCluster.getEndpoint(cluster.awaitActiveCoordinator().getName()))
            .newCall(CoordinatorServiceGrpc.getOpenSessionMethod(), CallOptions.DEFAULT);
    CompletableFuture<CoordinatorMessage> firstMessage = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(CoordinatorMessage response) {
            firstMessage.complete(response);
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(message.build());
    return cluster.getSimulation().await(firstMessage);
  }

  private List<String> listFinalizedNodes() {
    return cluster.getNodeNames().stream()
        .filter(name -> cluster.getProcess(name).getClusterVersion().isFinalized())
        .toList();
  }
}
