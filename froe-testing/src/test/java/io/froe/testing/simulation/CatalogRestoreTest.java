package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.coordinator.store.CatalogRestorer;
import io.froe.coordinator.store.LocalMirror;
import io.froe.log.format.Chunks;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.SnapshotHeader;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class CatalogRestoreTest {
  private static final String EVIDENCE = "/evidence";

  private interface RestorerCall {
    CatalogRestorer.Plan callRestorer(CatalogRestorer restorer) throws IOException;
  }

  private SimulatedCluster cluster;
  private Simulation simulation;
  private FileStore store;
  private SimulatedTable table;
  private int toolCount;

  private static final String UNPROVED_END = "nothing proves";

  @BeforeEach
  void writeTable() throws IOException {
    startCluster(/* usesSegments= */ true);
  }

  private void startCluster(boolean usesSegments) throws IOException {
    cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("log.file-size", "4KB")
            .putSetting("gc.scan-interval", "5s")
            .setUsesSegments(usesSegments)
            .startCluster();
    simulation = cluster.getSimulation();
    store = cluster.getHdfs().connectDirectly();
    table = cluster.createTable("m");
    table.putRows("a", 40);
    table.flushRanges("");
    table.putRows("a", 40);
    table.putRows("z", 10);
    simulation.runFor(Duration.ofSeconds(1));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryWriteAfterTheCatalogIsDeleted(boolean stopsNodes) throws IOException {
    SimulatedTable lastTable = cluster.createTable();
    store.delete("/catalog");
    simulation.runFor(Duration.ofSeconds(10));
    lastTable.putRows("row", 5);
    assertThat(cluster.findActiveCoordinator()).isEmpty();
    if (stopsNodes) {
      stopNodes();
    }

    assertThat(restoreCatalog().keepsAllEdits()).isTrue();

    table.putRows("a", 5);
    lastTable.verifyRows();
    table.verifyRowsAcrossPowerLoss();
    assertThat(cluster.getAdmin().findCatalogProblems()).isEmpty();
  }

  @Test
  void keepsEveryWriteIfTheMirrorLacksFlushesAndCompactions() throws IOException {
    cluster.getHdfs().addBreakpoint(FileOperation.RENAME, "/mirror/");
    table.putRows("a", 60);
    table.compactRanges("");
    table.putRows("a", 5);
    simulation.runFor(Duration.ofSeconds(20));
    stopNodes();

    CatalogRestorer.Plan plan = restoreCatalog();

    assertThat(plan.lastKnownIndex()).isGreaterThan(plan.mirror().header().getVersion().getIndex());
    assertThat(plan.keepsAllEdits()).isTrue();
    table.verifyRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Tag("full")
  void readsTheCopiesOfLogFilesWhoseDisksWereReplaced(boolean usesSegments) throws IOException {
    cluster.close();
    startCluster(usesSegments);
    replaceAllDisks();
    stopNodes();
    if (usesSegments) {
      assertThat(simulation.getProbeCount("wal.segment-replaced")).isPositive();
    } else {
      assertThat(cluster.getHdfs().listFiles(StorePaths.LOG_ROOT))
          .anyMatch(path -> path.contains(".prefix-"));
    }

    assertThat(restoreCatalog().problems()).isEmpty();
    table.verifyRows();
  }

  @Test
  @Tag("full")
  void keepsTheClosedSegmentsOfTheEvidenceWhileEveryDiskIsReplaced() throws IOException {
    String path = StorePaths.EVIDENCE_ROOT + "/0000000001.log";
    byte[] content = Chunks.addChecksums(new byte[Chunks.LENGTH], /* fileOffset= */ 0);
    FileStore writerStore = cluster.getHdfs().connect(simulation.createProcess("writer"));
    writerStore.createDirectories(StorePaths.EVIDENCE_ROOT);
    WritableFile segment =
        writerStore.createSegment(path, content.length, new Quorum(3, 4), Set.of());
    segment.write(content, 0, content.length);
    segment.close();

    replaceAllDisks();

    byte[] actual = new byte[content.length];
    writerStore.openFile(path).readFully(0, actual, 0, actual.length);
    assertThat(actual).isEqualTo(content);
  }

  @Test
  void reportsAndKeepsTheEditsOfAnAssignmentThatTheMirrorLacks() throws IOException {
    SimulatedTable survivingRows = table.copyModel(table.getName());
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    String newServer = cluster.addServer();
    cluster.getAdmin().awaitServing();
    table.moveRange("a", newServer);
    table.putRows("b", 7);
    stopNodes();
    deleteMirrorFilesExcept(earlierFiles);

    CatalogRestorer.Plan plan = restoreCatalog();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(plan.lostEpochs())
        .map(
            epoch ->
                epoch.editCount()
                    + " "
                    + epoch.firstKey().toStringUtf8()
                    + " "
                    + epoch.lastKey().toStringUtf8())
        .containsExactly("7 b-0 b-6");
    assertThat(cluster.getHdfs().listFiles(EVIDENCE + "/logs/")).isNotEmpty();
    survivingRows.verifyRows();
  }

  @Test
  void reportsAGapInTheMirrorAndKeepsTheFilesThatItDoesNotKnow() throws IOException {
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    table.compactRanges("");
    simulation.runFor(Duration.ofSeconds(20));
    stopNodes();
    List<String> dataFiles = cluster.getHdfs().listFiles("/data/");
    store.delete(
        cluster.getHdfs().listFiles("/mirror/").stream()
            .filter(path -> !earlierFiles.contains(path))
            .min(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .orElseThrow());

    CatalogRestorer.Plan plan = restoreCatalog();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(plan.problems())
        .anyMatch(problem -> problem.contains("the mirror is unreadable"))
        .anyMatch(problem -> problem.contains(".sst is missing"));
    assertThat(cluster.getHdfs().listFiles(EVIDENCE + "/data/")).hasSameSizeAs(dataFiles);
  }

  @Test
  void combinesDamagedLocalCopiesAfterTheCatalogAndTheMirrorAreLost(@TempDir Path directory)
      throws IOException {
    LocalMirror first = new LocalMirror(directory.resolve("first"));
    LocalMirror second = new LocalMirror(directory.resolve("second"));
    second.updateFrom(store);
    table.compactRanges("");
    table.putRows("a", 5);
    simulation.runFor(Duration.ofSeconds(20));
    first.updateFrom(store);
    for (String name : second.listNames()) {
      Files.write(directory.resolve("first").resolve(name), new byte[100]);
    }
    stopNodes();
    store.delete("/catalog");
    store.delete("/mirror");
    // As a coordinator that restarts after the loss does.
    new LocalMirror(directory.resolve("second")).updateFrom(store);

    CatalogRestorer.Plan plan = restoreCatalog(first, second);
    assertThat(plan.lostEpochs()).isEmpty();
    assertThat(plan.problems()).singleElement().asString().contains(UNPROVED_END);
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void localCopyDropsSupersededFilesAndThoseOfAnotherCluster(@TempDir Path directory)
      throws IOException {
    Files.write(directory.resolve("state-999999"), new byte[1]);
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    List<String> earlierNames = copy.listNames();
    table.verifyRowsAcrossPowerLoss();
    simulation.runFor(Duration.ofSeconds(20));
    copy.updateFrom(store);

    assertThat(copy.listNames()).isNotEmpty().doesNotContainAnyElementsOf(earlierNames);
  }

  @Test
  void reportsALogThatWasTrimmedAfterTheLastSurvivingRecord() throws IOException {
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    table.putRows("b", 400);
    table.flushRanges("");
    simulation.runFor(Duration.ofSeconds(20));
    stopNodes();
    deleteMirrorFilesExcept(earlierFiles);

    assertThat(restoreCatalog().problems())
        .anyMatch(problem -> problem.contains("lacks fileNumber"));
    assertThat(cluster.getHdfs().listFiles(EVIDENCE + "/data/")).isNotEmpty();
  }

  @Test
  void changesNothingWithoutAMirror() throws IOException {
    stopNodes();
    store.delete("/mirror");

    assertThatThrownBy(this::restoreCatalog).hasMessageContaining("no copy of the catalog");

    cluster.startStoppedNodes();
    table.verifyRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAWriteThatDirectlyFollowsAnAssignment(boolean isMirrorStalled) throws IOException {
    Cancellable stall = isMirrorStalled ? cluster.stallMirror() : () -> {};
    cluster.getProcess(table.findOwner("a")).crash();
    simulation.runFor(Duration.ofSeconds(isMirrorStalled ? 10 : 0));
    stall.cancel();
    table.deleteRow("a-1");
    table.putRow("b", "value");
    stopNodes();

    assertThat(restoreCatalog().keepsAllEdits()).isTrue();
    table.verifyRows();
  }

  @Test
  void newTermPublishesAnInheritedAssignmentOnlyAfterTheMirrorHasIt() throws IOException {
    Cancellable stall = cluster.stallMirror();
    failMirrorLogs();
    cluster.getProcess(table.findOwner("a")).crash();
    simulation.runFor(Duration.ofSeconds(3));
    cluster.awaitActiveCoordinator().crash();

    CompletableFuture<Void> put = table.startPut("b", "value");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(put).isNotDone();
    stall.cancel();
    simulation.await(put);
    table.verifyRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void healsDuringAMirrorStallAndRestoresEveryWrite(boolean hasTakeover) throws IOException {
    Cancellable stall = cluster.stallMirror();
    for (int round = 0; round < 3; round++) {
      long startNanos = simulation.getNowNanos();
      cluster.getProcess(table.findOwner("a")).crash();
      if (hasTakeover) {
        cluster.awaitActiveCoordinator().crash();
      }
      table.deleteRow("a-" + round);
      assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(hasTakeover ? 10 : 2));
      table.putRows("b" + round, 100);
      cluster.startStoppedNodes();
      cluster.getAdmin().awaitRecoveriesRetired();
    }
    stopNodes();
    stall.cancel();
    List<FileEntry> stalledLogs = store.listDirectory("/mirror-log");

    assertThat(restoreCatalog().keepsAllEdits()).isTrue();
    table.verifyRows();
    assertThat(store.listDirectory("/mirror-log"))
        .singleElement()
        .matches(log -> !stalledLogs.contains(log));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresFromTheMirrorLogAfterAPowerLoss(boolean isNodeAbsent) throws IOException {
    Cancellable stall = cluster.stallMirror();
    cluster.getProcess(table.findOwner("a")).crash();
    table.deleteRow("a-1");
    table.putRows("b", 20);
    String logPath = cluster.getHdfs().listFiles("/mirror-log/").get(0);
    StorageNode lastNode = cluster.getHdfs().getReplicaNodes(logPath).get(0);
    stopNodes();
    stall.cancel();
    for (StorageNode node : cluster.getHdfs().getNodes()) {
      node.cutPower();
      if (node != lastNode || !isNodeAbsent) {
        node.restart();
      }
    }

    CatalogRestorer.Plan plan = restoreCatalog();
    lastNode.restart();

    assertThat(plan.problems()).isEmpty();
    assertThat(plan.lostEpochs()).isEmpty();
    table.verifyRows();
  }

  @Test
  void reportsAMirrorLogThatHasLostItsFiles() throws IOException {
    Cancellable stall = cluster.stallMirror();
    cluster.getProcess(table.findOwner("a")).crash();
    table.putRow("b", "value");
    stopNodes();
    stall.cancel();
    for (String path : cluster.getHdfs().listFiles("/mirror-log/")) {
      store.delete(path);
    }

    CatalogRestorer.Plan plan = runRestorer(CatalogRestorer::planRestore);

    assertThat(plan.problems()).anyMatch(problem -> problem.contains("the mirror's log"));
    assertThat(plan.lostEpochs()).isNotEmpty();
  }

  @Test
  void trimsTheMirrorLogOnceTheMirrorHasCaughtUp() throws IOException {
    Cancellable stall = cluster.stallMirror();
    cluster.getProcess(table.findOwner("a")).crash();
    table.putRow("b", "value");
    List<String> firstPaths = cluster.getHdfs().listFiles("/mirror-log/");
    for (int round = 0; round < 4; round++) {
      cluster.startStoppedNodes();
      cluster.getAdmin().awaitRecoveriesRetired();
      cluster.getProcess(table.findOwner("a")).crash();
      table.putRow("b", "value-" + round);
    }
    assertThat(cluster.getHdfs().listFiles("/mirror-log/"))
        .containsAll(firstPaths)
        .hasSizeGreaterThan(firstPaths.size());

    stall.cancel();
    // The current file and the standby file remain.
    cluster.runUntil(() -> cluster.getHdfs().listFiles("/mirror-log/").size() == 2);
    stopNodes();

    assertThat(restoreCatalog().keepsAllEdits()).isTrue();
    table.verifyRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void healsWithoutANameNodeCallForTheMirror(boolean hasTakeover) throws IOException {
    Cancellable stall = cluster.stallMirror();
    if (hasTakeover) {
      cluster.awaitActiveCoordinator().crash();
      cluster.awaitActiveCoordinator();
      simulation.runFor(Duration.ofMillis(300));
    }
    Cancellable delay =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) ->
                    path.matches("/(mirror|catalog).*") && operation != FileOperation.SYNC
                        ? FileFault.SLOW
                        : null);
    long startNanos = simulation.getNowNanos();

    cluster.getProcess(table.findOwner("a")).crash();
    table.deleteRow("a-1");

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(500));
    assertThat(simulation.getProbeCount("catalog.mirror-log-state")).isZero();
    stopNodes();
    stall.cancel();
    delay.cancel();
    assertThat(restoreCatalog().keepsAllEdits()).isTrue();
    table.verifyRows();
  }

  @Test
  void createsTheMirrorLogDuringTheTakeover() throws IOException {
    List<FileEntry> earlierLogs = store.listDirectory("/mirror-log");
    Breakpoint takeover = simulation.addBreakpoint("catalog.takeover-loaded");
    cluster.awaitActiveCoordinator().crash();
    cluster.runUntil(takeover::isReached);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(store.listDirectory("/mirror-log")).hasSize(earlierLogs.size() + 1);
    takeover.resume();
    cluster.runUntil(() -> cluster.getHdfs().listFiles("/mirror-log/").size() == 2);
  }

  @Test
  void logsTheStateIfTheStalledMirrorPrecedesTheRecentRecords() throws IOException {
    stopNodes();
    Cancellable stall = cluster.stallMirror();
    runRestore("/lost+found/1");
    cluster.startStoppedNodes();
    table.deleteRow("a-1");
    assertThat(simulation.getProbeCount("catalog.mirror-log-state")).isOne();
    cluster.getAdmin().awaitRecoveriesRetired();
    cluster.getProcess(table.findOwner("a")).crash();
    table.deleteRow("a-2");
    stopNodes();
    stall.cancel();

    assertThat(restoreCatalog().keepsAllEdits()).isTrue();
    table.verifyRows();
  }

  @Test
  void refusesALostMirrorWhoseLogHasASupersededState(@TempDir Path directory) throws IOException {
    LocalMirror oldCopy = new LocalMirror(directory.resolve("old"));
    oldCopy.updateFrom(store);
    stopNodes();
    Cancellable stall = cluster.stallMirror();
    runRestore("/lost+found/1");
    cluster.startStoppedNodes();
    table.deleteRow("a-1");
    cluster.getAdmin().awaitRecoveriesRetired();
    // The state of this takeover needs no dead server's log, whose absence would be a problem.
    cluster.awaitActiveCoordinator().crash();
    cluster.runUntil(() -> simulation.getProbeCount("catalog.mirror-log-state") == 2);
    simulation.runFor(Duration.ofSeconds(1));
    stall.cancel();
    SimulatedTable lastTable = cluster.createTable();
    simulation.runFor(Duration.ofSeconds(1));
    LocalMirror copy = new LocalMirror(directory.resolve("new"));
    copy.updateFrom(store);
    stopNodes();
    store.delete("/catalog");
    store.delete("/mirror");

    assertThatThrownBy(() -> runRestore("/lost+found/2"))
        .hasMessageContainingAll("/mirror", "--copy");

    assertThat(runRestorer(CatalogRestorer::planRestore, oldCopy).problems())
        .anyMatch(problem -> problem.contains(UNPROVED_END));
    assertThat(restoreCatalog(copy).problems())
        .anyMatch(problem -> problem.contains(UNPROVED_END))
        .noneMatch(problem -> problem.contains("--copy"));
    table.verifyRows();
    lastTable.putRow("row", "value");
    lastTable.verifyRows();
  }

  @Test
  void reportsALossOfWhichNoFileRemains(@TempDir Path directory) throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    cluster.createTable();
    stopNodes();
    store.delete("/mirror");

    assertThat(restoreCatalog(copy).keepsAllEdits()).isFalse();
  }

  @Test
  void replacesAMirrorLogThatWasDeleted() throws IOException {
    Cancellable stall = cluster.stallMirror();
    cluster.getProcess(table.findOwner("a")).crash();
    table.deleteRow("a-1");
    store.delete("/mirror-log");
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofSeconds(3));
    cluster.getProcess(table.findOwner("a")).crash();
    table.deleteRow("a-2");
    stopNodes();
    stall.cancel();

    assertThat(restoreCatalog().keepsAllEdits()).isTrue();
    table.verifyRows();
  }

  /** The coordinator's sync of the mirror's log ends after the restore has renamed the catalog. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void restoreFindsEveryAssignmentThatARunningCoordinatorPublishes(int delaySeconds)
      throws IOException {
    Cancellable stall = cluster.stallMirror();
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    cluster.getCoordinatorNames().stream()
        .filter(name -> !name.equals(coordinator.getName()))
        .forEach(name -> cluster.getProcess(name).crash());
    Cancellable syncFault = failMirrorLogs();
    cluster.getProcess(table.findOwner("a")).crash();
    cluster.runUntilProbe("recovery.death-durable");
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                coordinator.equals(process) && path.startsWith("/catalog")
                    ? FileFault.FAIL_BEFORE
                    : null);
    CompletableFuture<Void> put = table.startPut("b", "value");
    coordinator.schedule(Duration.ofSeconds(delaySeconds), syncFault::cancel);

    CatalogRestorer.Plan plan = runRestore(EVIDENCE);
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(plan.keepsAllEdits()).isTrue();
    assertThat(put.isDone()).isEqualTo(delaySeconds == 1);
    stopNodes();
    stall.cancel();
    cluster.startStoppedNodes();
    simulation.await(put);
    table.verifyRows();
  }

  @Test
  void oneHungMirrorWriteDoesNotDelayARecovery() throws IOException {
    cluster.getHdfs().addBreakpoint(FileOperation.CLOSE, "/mirror/");
    cluster.getProcess(table.findOwner("a")).crash();

    CompletableFuture<Void> put = table.startPut("b", "value");
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(put).isCompleted();
    assertThat(simulation.getProbeCount("catalog.mirror-write-hedged")).isPositive();
  }

  @Test
  void confirmsAFamilyOnlyWhenTheMirrorHasIt() throws IOException {
    Cancellable stall = cluster.stallMirror();

    CompletableFuture<?> first = startFamilyCreation("first");
    simulation.runFor(Duration.ofSeconds(10));
    CompletableFuture<?> second = startFamilyCreation("second");

    assertThat(first).isNotDone();
    assertThatThrownBy(() -> simulation.await(second)).hasMessageContaining("mirror");
    stall.cancel();
    simulation.await(first);
    table.verifyRows();
  }

  @Test
  void reportsTheWritesToAFamilyThatADamagedMirrorLacks() throws IOException {
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    simulation.await(startFamilyCreation("new"));
    MutateRowRequest.Builder write =
        MutateRowRequest.newBuilder()
            .setTableName(table.getName())
            .setRowKey(ByteString.copyFromUtf8("row"));
    write.addMutationsBuilder().getSetCellBuilder().setFamilyName("new");
    simulation.await(cluster.getClient().mutateRow(write.build()));
    stopNodes();
    deleteMirrorFilesExcept(earlierFiles);

    assertThat(restoreCatalog().problems()).anyMatch(problem -> problem.contains("a family of"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data/", "/logs/"})
  void reportsFilesThatHaveANameButNoReadableReplica(String root) throws IOException {
    long owner = cluster.getAdmin().findIncarnation(table.findOwner("a"));
    cluster.getServerNames().forEach(name -> cluster.getProcess(name).crash());
    cluster.getAdmin().awaitDeath(owner);
    simulation.runFor(Duration.ofSeconds(1));
    stopNodes();
    for (String path : cluster.getHdfs().listFiles(root)) {
      int lastOffset = cluster.getHdfs().getFileBytes(path).length - 1;
      for (int index = 0; index < cluster.getHdfs().getReplicaNodes(path).size(); index++) {
        cluster.getHdfs().corruptReplica(path, index, lastOffset, /* isSilent= */ false);
      }
    }

    assertThat(restoreCatalog().problems())
        .anyMatch(problem -> problem.contains(root) && problem.contains("is unreadable"));
  }

  @Test
  void closesNoRangeForAMoveWhileTheMirrorIsStalled() throws IOException {
    cluster.stallMirror();
    table.flushRanges("");
    simulation.runFor(Duration.ofSeconds(7));

    cluster.getAdmin().startCall(AdminServiceGrpc.getMoveRangeMethod(), table.createMove("a", ""));
    simulation.runFor(Duration.ofSeconds(2));

    table.putRows("a", 5);
    table.verifyRows();
  }

  @Test
  void servesATableWhoseChangeWaitsForTheMirror() {
    cluster.stallMirror();
    startFamilyCreation("new");
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<Void> put = table.startPut("b", "value");
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(put).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesARangeWhoseOperationStartsWithAMirrorStall(boolean isSplit) {
    simulation.runFor(Duration.ofSeconds(2));
    cluster.stallMirror();
    CompletableFuture<?> operation =
        isSplit
            ? cluster
                .getAdmin()
                .startCall(AdminServiceGrpc.getSplitRangeMethod(), table.createSplit("c"))
            : cluster
                .getAdmin()
                .startCall(AdminServiceGrpc.getMoveRangeMethod(), table.createMove("a", ""));
    simulation.runFor(Duration.ofSeconds(2));

    CompletableFuture<Void> put = table.startPut("b", "value");
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(put).isCompleted();
    assertThatThrownBy(() -> simulation.await(operation)).hasMessageContaining("mirror");
  }

  @Test
  void keepsTheNewCoordinatorAndItsServersWhileAnAssignmentWaitsForTheMirror() throws IOException {
    cluster.stallMirror();
    failMirrorLogs();
    cluster.getProcess(table.findOwner("a")).crash();
    simulation.runFor(Duration.ofSeconds(3));
    cluster.awaitActiveCoordinator().crash();
    cluster.awaitActiveCoordinator();
    cluster.startStoppedNodes();

    simulation.runFor(Duration.ofSeconds(45));

    assertThat(simulation.getProbeCount("coordinator.yielded")).isZero();
    assertThat(simulation.getProbeCount("recovery.fencing-durable")).isEqualTo(1);
    assertThat(table.getRow("z-1")).isPresent();
  }

  @Test
  void servesATableIfTheMirrorStallsDuringItsSuspension() {
    startFamilyCreation("new");
    cluster.runUntilProbe("schema.suspending");
    cluster.stallMirror();
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<Void> put = table.startPut("b", "value");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(put).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/change-waits-for-takeover.md",
      withExceptions = AssertionError.class)
  void servesATableIfAllCoordinatorsCrashDuringItsSuspension() {
    startFamilyCreation("new");
    cluster.runUntilProbe("schema.suspended");
    cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).crash());

    CompletableFuture<Void> put = table.startPut("b", "value");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(put).isCompleted();
  }

  @Test
  void refusesTheCopyOfAnotherCluster(@TempDir Path directory) throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    stopNodes();
    replaceClusterId();

    assertThatThrownBy(() -> restoreCatalog(copy)).hasMessageContaining("another cluster");
    assertThat(store.exists("/catalog")).isTrue();
  }

  @Test
  void keepsTheCopyOfThePreviousClusterInASubdirectory(@TempDir Path directory) throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    List<String> previousNames = copy.listNames();
    String previousId = store.listDirectory(StorePaths.CLUSTER_ID_ROOT).get(0).name();
    stopNodes();
    simulation.runFor(Duration.ofSeconds(10));
    for (FileEntry entry : store.listDirectory("/")) {
      store.delete("/" + entry.name());
    }

    LocalMirror nextCopy = new LocalMirror(directory);
    nextCopy.updateFrom(store);
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofSeconds(10));
    nextCopy.updateFrom(store);

    assertThat(nextCopy.listNames()).isNotEmpty();
    assertThat(directory.resolve(previousId)).isDirectory();
    assertThat(new LocalMirror(directory.resolve(previousId)).listNames())
        .containsExactlyInAnyOrderElementsOf(previousNames);
  }

  @Test
  void reportsTheFlushesOfAServerThatRegisteredAfterAnOutdatedCopy(@TempDir Path directory)
      throws IOException {
    LocalMirror copy = createCopyThatLacksARetiredServer(directory);

    assertThat(restoreCatalog(copy).problems())
        .filteredOn(problem -> !problem.contains(UNPROVED_END))
        .singleElement()
        .asString()
        .contains("incarnation=4");
    assertThat(cluster.getHdfs().listFiles(EVIDENCE + "/data/4/")).isNotEmpty();
  }

  @Test
  void repeatedRestoreReportsTheFlushesWhoseFilesTheFirstMoved(@TempDir Path directory)
      throws IOException {
    LocalMirror copy = createCopyThatLacksARetiredServer(directory);
    List<String> problems = runRestore("/lost+found/1", copy).problems();

    assertThat(runRestore("/lost+found/2", copy).problems()).isNotEmpty().isEqualTo(problems);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAndKeepsTheRecoveredWritesOfAnUnknownServer(boolean usesCopy, @TempDir Path directory)
      throws IOException {
    table.flushRanges("");
    failLogTrims();
    simulation.runFor(Duration.ofSeconds(1));
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    String newServer = cluster.addServer();
    cluster.getAdmin().awaitServing();
    table.moveRange("a", newServer);
    table.putRow("b", "value");
    List<String> earlierDataFiles = cluster.getHdfs().listFiles("/data/");
    cluster.getProcess(newServer).crash();
    simulation.runFor(Duration.ofSeconds(20));
    stopNodes();
    List<String> recoveredFiles = new ArrayList<>(cluster.getHdfs().listFiles("/data/"));
    recoveredFiles.removeAll(earlierDataFiles);
    deleteMirrorFilesExcept(usesCopy ? List.of() : earlierFiles);
    LocalMirror[] copies = usesCopy ? new LocalMirror[] {copy} : new LocalMirror[0];

    List<String> problems = runRestore("/lost+found/1", copies).problems();

    assertThat(recoveredFiles).hasSize(1);
    assertThat(problems).hasSize(usesCopy ? 2 : 1);
    assertThat(problems)
        .filteredOn(problem -> !problem.contains(UNPROVED_END))
        .singleElement()
        .asString()
        .contains(recoveredFiles.get(0));
    assertThat(restoreCatalog(copies).problems()).isEqualTo(problems);
    assertThat(store.exists("/lost+found/1" + recoveredFiles.get(0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 1000})
  void keepsAnUnreadableUnknownFileAndReportsItOnlyWithoutTheMirror(
      int length, @TempDir Path directory) throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    stopNodes();
    String path = StorePaths.getDataFile(1, 1000);
    store.createDirectories(StorePaths.getDataDirectory(1));
    WritableFile file = store.createDataFile(path);
    file.write(new byte[length], 0, length);
    file.close();

    assertThat(runRestore("/lost+found/1", copy).keepsAllEdits()).isTrue();
    assertThat(store.exists("/lost+found/1" + path)).isTrue();
    store.delete("/mirror");
    assertThat(runRestore("/lost+found/2", copy).problems())
        .anyMatch(problem -> problem.contains(path));
  }

  private Cancellable failMirrorLogs() {
    return cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                path.startsWith("/mirror-log/")
                        && (operation == FileOperation.CREATE_FILE
                            || operation == FileOperation.SYNC)
                    ? FileFault.FAIL_BEFORE
                    : null);
  }

  /** Ensures that no trim of the first servers' logs reveals that a copy is outdated. */
  private void failLogTrims() {
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.DELETE && path.matches("/logs/[123]/.*")
                    ? FileFault.FAIL_BEFORE
                    : null);
  }

  /** The copy has incarnation 4 as allocated. Stops the nodes and deletes the mirror. */
  private LocalMirror createCopyThatLacksARetiredServer(Path directory) throws IOException {
    table.flushRanges("");
    failLogTrims();
    String owner = table.findOwner("a");
    Breakpoint registration =
        cluster.getHdfs().addBreakpoint(FileOperation.CREATE_DIRECTORIES, "/logs/4");
    String newServer = cluster.addServer();
    simulation.runFor(Duration.ofSeconds(1));
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    assertThat(cluster.getAdmin().listServers()).hasSize(3);
    registration.resume();
    cluster.getAdmin().awaitServing();
    table.moveRange("a", newServer);
    table.putRow("b", "value");
    table.moveRange("a", owner);
    cluster.getProcess(newServer).crash();
    simulation.runFor(Duration.ofSeconds(20));
    stopNodes();
    store.delete("/mirror");
    return copy;
  }

  @Test
  void keepsACopyWithoutAClusterIdThatIsAheadOfTheMirror(@TempDir Path directory)
      throws IOException {
    Files.write(directory.resolve("state-999999"), new byte[1]);

    new LocalMirror(directory).updateFrom(store);

    assertThat(directory.resolve("unknown-cluster/state-999999")).exists();
  }

  @Test
  void keepsACopyWithoutAClusterIdThatIsBehindTheMirror(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("state-1"), "another catalog");
    LocalMirror copy = new LocalMirror(directory);

    copy.updateFrom(store);
    cluster.createTable();
    copy.updateFrom(store);

    assertThat(directory.resolve("state-1")).doesNotExist();
    assertThat(directory.resolve("unknown-cluster/state-1")).hasContent("another catalog");
  }

  @Test
  void openClientFollowsARestoreOfAnEarlierTerm(@TempDir Path directory) throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    cluster.awaitActiveCoordinator().crash();
    cluster.awaitActiveCoordinator();
    SimulatedTable lostTable = cluster.createTable();
    lostTable.verifyRows();
    stopNodes();
    store.delete("/catalog");
    store.delete("/mirror");

    restoreCatalog(copy);

    table.verifyRows();
    assertThat(cluster.getClient().getRoutingTable().findTable(lostTable.getName())).isNull();
  }

  @Test
  void writesTheMirrorInAVersionThatReleasesRefuse(@TempDir Path directory) throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);

    assertThat(copy.listNames()).isNotEmpty();
    for (String name : copy.listNames()) {
      ByteBuffer frame = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(name)));
      assertThat(frame.getInt(Integer.BYTES)).as("formatVersion of %s", name).isEqualTo(4);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsALossyRestoreWithANewerCopy(boolean restoresTwice, @TempDir Path directory)
      throws IOException {
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    table.compactRanges("");
    simulation.runFor(Duration.ofSeconds(20));
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    stopNodes();
    deleteMirrorFilesExcept(earlierFiles);
    assertThat(runRestore("/lost+found/1").keepsAllEdits()).isFalse();
    if (restoresTwice) {
      assertThat(runRestore("/lost+found/2").keepsAllEdits()).isFalse();
    }
    List<String> files = cluster.getHdfs().listFiles("/");

    List<String> problems = runRestorer(CatalogRestorer::planRestore, copy).problems();
    assertThat(problems).singleElement().asString().contains(UNPROVED_END);
    assertThat(cluster.getHdfs().listFiles("/")).isEqualTo(files);
    assertThat(restoreCatalog(copy).problems()).isEqualTo(problems);
    table.verifyRowsAcrossPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALogWhoseLostEditsArePartlyUnreadable(boolean hasReadablePrefix) throws IOException {
    SimulatedTable survivingRows = table.copyModel(table.getName());
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    String newServer = cluster.addServer();
    cluster.getAdmin().awaitServing();
    table.moveRange("a", newServer);
    table.putRows("b", 20);
    stopNodes();
    deleteMirrorFilesExcept(earlierFiles);
    String path = cluster.getHdfs().listFiles("/logs/4/").get(0);
    byte[] content = cluster.getHdfs().getFileBytes(path);
    int readableLength = hasReadablePrefix ? content.length - Chunks.LENGTH : 0;
    for (int index = 0; index < cluster.getHdfs().getReplicaNodes(path).size(); index++) {
      cluster.getHdfs().corruptReplica(path, index, readableLength, /* isSilent= */ false);
    }

    CatalogRestorer.Plan plan = restoreCatalog();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(plan.problems()).anyMatch(problem -> problem.contains(path));
    assertThat(cluster.getHdfs().getFileBytes(EVIDENCE + path))
        .isEqualTo(Arrays.copyOf(content, readableLength));
    assertThat(cluster.getHdfs().listFiles("/logs/4")).isEmpty();
    assertThat(cluster.getHdfs().getFileBytes("/lost+found" + path)).hasSameSizeAs(content);
    survivingRows.verifyRows();
  }

  @Test
  void keepsTheRecoveredLogOfAKnownServerThatTheRestoreCouldNotRead() throws IOException {
    long owner = cluster.getAdmin().findIncarnation(table.findOwner("a"));
    stopNodes();
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                process.getName().startsWith("tool") && path.startsWith("/logs/" + owner + "/0")
                    ? FileFault.FAIL_BEFORE
                    : null);

    assertThat(restoreCatalog().keepsAllEdits()).isFalse();
    table.verifyRows();
    table.flushRanges("");
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getHdfs().listFiles("/logs/" + owner + "-sealed/")).isEmpty();
    assertThat(cluster.getHdfs().listFiles("/lost+found/logs/" + owner + "-sealed/")).isNotEmpty();
  }

  @Test
  void keepsTheSealedLogOfADeadServerThatTheRestoreCouldNotRead() throws IOException {
    String directory = stopNodesDuringRecovery();
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                process.getName().startsWith("tool") && path.startsWith(directory + "/0")
                    ? FileFault.FAIL_BEFORE
                    : null);

    assertThat(restoreCatalog().problems())
        .anyMatch(problem -> problem.contains("of a sealed log is unreadable"));
    table.verifyRows();
    table.flushRanges("");
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getHdfs().listFiles(directory + "/")).isEmpty();
    assertThat(cluster.getHdfs().listFiles("/lost+found" + directory + "/")).isNotEmpty();
  }

  @Test
  void reportsASealedLogThatIsMissing() throws IOException {
    String directory = stopNodesDuringRecovery();
    store.delete(directory);

    assertThat(runRestore(EVIDENCE).problems())
        .anyMatch(problem -> problem.contains("of a sealed log is unreadable"));
    assertThat(store.exists(directory)).isFalse();
    assertThat(store.exists(EVIDENCE + directory)).isFalse();
  }

  /** Returns the directory of a log that the mirror has as sealed, but not as retired. */
  private String stopNodesDuringRecovery() {
    String owner = table.findOwner("a");
    String directory = StorePaths.getSealedLogDirectory(cluster.getAdmin().findIncarnation(owner));
    Cancellable flushFault =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) ->
                    operation == FileOperation.CREATE_FILE && path.startsWith("/data/")
                        ? FileFault.FAIL_BEFORE
                        : null);
    cluster.getProcess(owner).crash();
    simulation.runFor(Duration.ofSeconds(5));
    stopNodes();
    flushFault.cancel();
    return directory;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreFromOneCopyReusesNoIdentifier(boolean hasRecord, @TempDir Path directory)
      throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    List<CatalogSnapshot> snapshots = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      stopNodes();
      store.delete("/mirror");
      if (!hasRecord) {
        // As after a restore by release 6caa28a3.
        store.delete("/restores");
      }
      runRestore("/lost+found/" + count, copy);
      cluster.startStoppedNodes();
      simulation.runFor(Duration.ofSeconds(10));
      snapshots.add(runRestorer(CatalogRestorer::planRestore).mirror());
    }

    SnapshotHeader first = snapshots.get(0).header();
    SnapshotHeader second = snapshots.get(1).header();
    long minSkip = CatalogSnapshot.SKIPPED_ID_COUNT / 2;
    assertThat(second.getVersion().getTerm()).isGreaterThan(first.getVersion().getTerm() + minSkip);
    assertThat(second.getVersion().getIndex())
        .isGreaterThan(first.getVersion().getIndex() + minSkip);
    assertThat(second.getNextTableId()).isGreaterThan(first.getNextTableId() + minSkip);
    assertThat(second.getNextRangeId()).isGreaterThan(first.getNextRangeId() + minSkip);
    assertThat(second.getNextEpoch()).isGreaterThan(first.getNextEpoch() + minSkip);
    assertThat(second.getNextIncarnation()).isGreaterThan(first.getNextIncarnation() + minSkip);
  }

  @Test
  void secondRestoreReusesNoTermOfAClusterWithoutServers(@TempDir Path directory)
      throws IOException {
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    stopNodes();
    runRestore("/lost+found/1", copy);
    String firstName = store.listDirectory("/catalog").get(0).name();

    runRestore("/lost+found/2", copy);

    assertThat(firstName).startsWith("term-1000000");
    assertThat(store.listDirectory("/catalog").get(0).name()).startsWith("term-2000000");
  }

  @Test
  void localCopyKeepsTheFilesFromBeforeARestore(@TempDir Path directory) throws IOException {
    List<String> earlierFiles = cluster.getHdfs().listFiles("/mirror/");
    cluster.createTable();
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    List<String> previousNames = copy.listNames();
    stopNodes();
    deleteMirrorFilesExcept(earlierFiles);
    restoreCatalog();

    copy.updateFrom(store);

    assertThat(copy.listNames()).isNotEmpty().doesNotContainAnyElementsOf(previousNames);
    assertThat(directory.resolve("before-restore")).isDirectory();
    assertThat(new LocalMirror(directory.resolve("before-restore")).listNames())
        .containsExactlyInAnyOrderElementsOf(previousNames);
  }

  private void replaceClusterId() throws IOException {
    store.delete(StorePaths.CLUSTER_ID_ROOT);
    store.createDirectories(StorePaths.CLUSTER_ID_ROOT + "/v1-0");
  }

  private CompletableFuture<?> startFamilyCreation(String family) {
    ModifyColumnFamiliesRequest.Builder request =
        ModifyColumnFamiliesRequest.newBuilder().setName(table.getName());
    request.addModificationsBuilder().setId(family).getCreateBuilder();
    return cluster
        .getAdmin()
        .startCall(AdminServiceGrpc.getModifyColumnFamiliesMethod(), request.build());
  }

  private void deleteMirrorFilesExcept(List<String> keptPaths) throws IOException {
    for (String path : cluster.getHdfs().listFiles("/mirror/")) {
      if (!keptPaths.contains(path)) {
        store.delete(path);
      }
    }
  }

  private void stopNodes() {
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
  }

  private CatalogRestorer.Plan runRestorer(RestorerCall call, LocalMirror... copies)
      throws IOException {
    SimulatedProcess tool = simulation.createProcess("tool-" + toolCount++);
    CatalogRestorer restorer =
        new CatalogRestorer(tool, cluster.getHdfs().connect(tool), List.of(copies));
    return simulation.await(
        Environment.submitTask(tool.createExecutor("main", 1), () -> call.callRestorer(restorer)));
  }

  private CatalogRestorer.Plan runRestore(String evidenceDirectory, LocalMirror... copies)
      throws IOException {
    return runRestorer(restorer -> restorer.restoreCatalog(evidenceDirectory), copies);
  }

  private CatalogRestorer.Plan restoreCatalog(LocalMirror... copies) throws IOException {
    CatalogRestorer.Plan plan = runRestore(EVIDENCE, copies);
    cluster.startStoppedNodes();
    // Servers that still ran are fenced, and exit.
    simulation.runFor(Duration.ofSeconds(10));
    cluster.startStoppedNodes();
    return plan;
  }

  private void replaceAllDisks() {
    for (StorageNode node : cluster.getHdfs().getNodes()) {
      node.destroyDisk();
      node.restart();
      simulation.runFor(Duration.ofSeconds(40));
    }
  }
}
