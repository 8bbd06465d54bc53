package io.froe.log.seal;

import static io.froe.runtime.filestore.Quorum.THREE_OF_THREE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.log.copy.PrefixCopier;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.format.Chunks;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** I11 for one log: any two replicas of a file may be lost. Times are virtual. */
@ParameterizedClass
@MethodSource("io.froe.log.LogKind#listTestedKinds")
class ReplicaLossTest {
  private final LogKind kind;

  private final LogFixture log;

  ReplicaLossTest(LogKind kind) {
    this.kind = kind;
    log = new LogFixture(kind, 2);
  }

  @AfterEach
  void closeSimulation() {
    log.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restoresThreeReplicasFromTheOnlyIntactOne(int intactIndex) throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.remove(intactIndex);
    nodes.subList(0, 2).forEach(StorageNode::destroyDisk);
    SealedLog sealed = log.sealLog();
    log.assertRecovered(sealed);

    SimulatedProcess process = log.simulation.createProcess("coordinator");
    PrefixCopier copier = new PrefixCopier(process, log.hdfs.connect(process));
    sealed.getExtentsList().forEach(extent -> copier.scheduleCopy(extent.getPath(), () -> false));
    log.simulation.runFor(PrefixCopier.START_DELAY.plusSeconds(1));

    log.assertRecovered(sealed);
    for (LogExtent extent : sealed.getExtentsList()) {
      assertThat(log.hdfs.countIntactReplicas(extent.getPath(), Set.of())).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsTheReplicaOfANodeThatMissedTheSeal(int absentIndex) throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.simulation.runFor(ofSeconds(11));
    log.writerProcess.crash();
    StorageNode absentNode = nodes.remove(absentIndex);
    absentNode.kill();
    SealedLog sealed = log.sealLog();

    nodes.forEach(StorageNode::destroyDisk);
    absentNode.restart();

    log.assertRecovered(sealed);
  }

  @Test
  void sealsFromCopiesAfterEveryReplicaOfTheAbandonedFilesIsLost() throws IOException {
    writeRecords();
    // This replaces the disks of the current file and of the standby file, one at a time.
    for (StorageNode node : log.hdfs.getNodes()) {
      node.destroyDisk();
      node.restart();
      log.simulation.runFor(ofSeconds(90));
      replaceUnderReplicatedSegments();
    }

    log.assertRecovered(log.crashAndSeal());
    // A segment that loses one of four replicas is still closed.
    String probe =
        kind == LogKind.THREE_OF_FOUR ? "wal.segment-replaced" : "wal.seal-reads-prefix-copy";
    assertThat(log.simulation.getProbeCount(probe)).isPositive();
  }

  @Test
  void neverUsesAFileWhoseHeaderIsSyncedAfterTheRename() throws IOException {
    Breakpoint headerSync = log.hdfs.addBreakpoint(FileOperation.SYNC, LogFixture.getPath(2));
    log.setValue(LogSettings.SLOW_SYNC_TIMEOUT, "5s");
    log.setValue(LogSettings.DIRECTORY_CHECK_INTERVAL, "15s");
    writeRecords();
    SealedLog sealed = log.sealLog();

    headerSync.resume();
    CompletableFuture<Void> write = log.submitRecords(1, 100);
    log.simulation.runFor(ofSeconds(5));

    assertThat(write).isNotCompleted();
    log.assertRecovered(sealed);
  }

  @Test
  void dropsACorruptTailOnlyBesideAReplicaThatMustBeIntact() {
    ReplicaReport truncated = new ReplicaReport(512, OptionalLong.of(1536));
    ReplicaReport rebooted = new ReplicaReport(512, OptionalLong.empty());

    assertThat(SealedLength.findUpperBound(THREE_OF_THREE, List.of(rebooted), List.of(1024L), true))
        .isEmpty();
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(truncated, rebooted), List.of(1024L), false))
        .hasValue(1024);
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(truncated), List.of(512L, 1024L), true))
        .hasValue(1536);
    assertThat(
            SealedLength.findUpperBound(THREE_OF_THREE, List.of(), List.of(512L, 512L, 512L), true))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void waitsForTheIntactReplicaBesideTwoDamagedOnes(boolean isSilent, boolean isSecondTruncated)
      throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    String path = LogFixture.getPath(1);
    int offset = log.hdfs.getFileBytes(path).length - 600;
    log.hdfs.corruptReplica(path, 0, offset, isSilent);
    if (isSecondTruncated) {
      log.hdfs.truncateReplica(path, 1, offset);
    } else {
      log.hdfs.corruptReplica(path, 1, offset, isSilent);
    }

    assertSealWaitsForThirdNodeAfterPowerLoss(nodes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsInPlaceOnlyWhatAllThreeNodesHaveSynced(int intactIndex) throws IOException {
    List<StorageNode> nodes = writeRecords();
    stallAllButTwoDisks(nodes);
    log.submitRecords(1, 100);
    log.simulation.runFor(ofMillis(10));
    SealedLog sealed = log.crashAndSeal();
    assertThat(log.simulation.getProbeCount("wal.seal-copy")).isZero();

    nodes.forEach(StorageNode::cutPower);
    nodes.remove(intactIndex).restart();
    nodes.forEach(StorageNode::destroyDisk);

    log.assertRecovered(sealed);
  }

  @Test
  void copiesATailThatOneNodeHasNotedAndLost() throws IOException {
    writeRecords();
    log.writerProcess.crash();
    String path = LogFixture.getPath(1);
    for (int index = 0; index < kind.getFenceCount(); index++) {
      log.hdfs.truncateReplica(path, index, log.hdfs.getFileBytes(path).length - 100);
    }

    SealedLog sealed = log.sealLog();

    log.assertRecovered(sealed);
    String tailPath = sealed.getExtents(sealed.getExtentsCount() - 1).getPath();
    assertThat(log.hdfs.countIntactReplicas(tailPath, Set.of())).isEqualTo(3);
  }

  @Test
  void waitsForEveryReplicaAfterAReboot() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::cutPower);
    nodes.get(0).restart();
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(100));
    assertThat(seal).isNotDone();

    nodes.subList(3, nodes.size()).forEach(StorageNode::restart);
    nodes.get(1).restart();
    log.simulation.runFor(ofSeconds(100));
    assertThat(seal).isNotDone();

    nodes.get(2).restart();
    log.simulation.runUntil(seal::isDone, ofSeconds(15));
    log.assertRecovered(log.simulation.await(seal));
  }

  @Test
  void namesTheRemedyThatEndsTheWaitForALostNode() throws IOException {
    StorageNode absentNode = rebootAllNodesButOne();
    List<IOException> failures = new ArrayList<>();
    SealListener listener =
        new SealListener() {
          @Override
          public void acceptExtent(LogExtent extent) {}

          @Override
          public void reportUnreadableFile(IOException failure) {
            failures.add(failure);
          }
        };
    SimulatedProcess process = log.simulation.createProcess("sealer");
    if (kind == LogKind.HDFS_FILES) {
      process.resetClusterVersion();
    }
    LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
    CompletableFuture<SealedLog> seal =
        process.startTask(
            () -> sealer.seal(LogFixture.DIRECTORY, LogFixture.SEALED_DIRECTORY, 1, listener));
    log.simulation.runFor(ofSeconds(10));
    IOException failure = failures.get(failures.size() - 1);
    assertThat(AwaitedHostsException.getHostsOf(failure)).containsExactly(absentNode.getHost());

    if (kind == LogKind.HDFS_FILES) {
      assertThat(failure).hasMessageContaining("datanode.trust-unverified-replicas=true");
      log.hdfs.getNodes().forEach(node -> node.setTrustsUnverifiedReplicas(true));
    } else {
      assertThat(failure).hasMessageContaining("admin declare-lost " + absentNode.getHost());
      absentNode.declareLost();
    }

    log.assertRecovered(log.simulation.await(seal));
  }

  @Test
  void prefersAnIntactReplicaToAnOldImageBesideADeclaredNode() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    log.hdfs.truncateReplica(LogFixture.getPath(1), 0, Chunks.LENGTH);
    nodes.forEach(StorageNode::cutPower);
    nodes.remove(2).declareLost();
    StorageNode lateNode = nodes.remove(1);
    nodes.forEach(StorageNode::restart);
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(100));
    assertThat(seal).isNotDone();
    lateNode.restart();

    log.assertRecovered(log.simulation.await(seal));
  }

  @Test
  void sealsNothingAfterEveryReplicaIsDeclaredLost() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::declareLost);

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(100));

    assertThat(seal).isNotDone();
  }

  @Test
  void prefersAnIntactReplicaToATruncatedOneOnATrustedNode() throws IOException {
    assumeThat(kind).isEqualTo(LogKind.HDFS_FILES);
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    log.hdfs.truncateReplica(LogFixture.getPath(1), 0, Chunks.LENGTH);
    nodes.forEach(StorageNode::cutPower);
    nodes.get(0).setTrustsUnverifiedReplicas(true);
    nodes.get(0).restart();
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(2));
    nodes.get(1).restart();

    log.assertRecovered(log.simulation.await(seal));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAroundCorruptionInTheOnlyReplicaThatIsKnownToBeComplete(boolean isSilent)
      throws IOException {
    List<StorageNode> nodes = writeRecords();
    stallAllButTwoDisks(nodes);
    log.submitRecords(1, 100);
    log.simulation.runFor(ofMillis(10));
    log.writerProcess.crash();
    log.hdfs.corruptReplica(LogFixture.getPath(1), 0, 100, isSilent);
    nodes.get(1).destroyDisk();
    nodes.get(2).cutPower();
    nodes.forEach(node -> node.setDiskStalled(false));
    nodes.get(2).restart();

    log.assertRecovered(log.sealLog());
  }

  @Test
  void sealsAfterARebootAlthoughTheLongerReplicaHasACorruptTail() throws IOException {
    List<StorageNode> nodes = writeRecords();
    int acknowledgedLength = log.hdfs.getFileBytes(LogFixture.getPath(1)).length;
    stallAllButTwoDisks(nodes);
    log.submitRecords(1, 100);
    log.simulation.runFor(ofMillis(10));
    // A segment records its length periodically, and takes a later corrupt chunk for its end.
    log.writerProcess.pause();
    log.simulation.runFor(ofSeconds(1));
    log.writerProcess.crash();
    log.hdfs.corruptReplica(
        LogFixture.getPath(1), 0, acknowledgedLength + 100, /* isSilent= */ true);
    nodes.forEach(StorageNode::cutPower);
    // The power loss may have kept the unsynced chunk.
    for (int index = 2; index < nodes.size(); index++) {
      log.hdfs.corruptReplica(
          LogFixture.getPath(1), index, acknowledgedLength + 100, /* isSilent= */ true);
    }
    nodes.get(1).destroyDisk();
    nodes.forEach(node -> node.setDiskStalled(false));
    nodes.forEach(StorageNode::restart);

    log.assertRecovered(log.sealLog());
    assertThat(log.simulation.getProbeCount("wal.seal-verifies-replicas")).isPositive();
  }

  @Test
  void waitsOnceForAMissingNodeThatSeveralFilesShare() throws IOException {
    assumeThat(kind).isEqualTo(LogKind.HDFS_FILES);
    try (LogFixture fourNodes = new LogFixture(kind, 2, 4)) {
      fourNodes.startWriter();
      fourNodes.writeRecords(50, 100);
      fourNodes.writerProcess.crash();
      fourNodes.hdfs.getNodes().forEach(StorageNode::cutPower);
      fourNodes.hdfs.getNodes().forEach(node -> node.setTrustsUnverifiedReplicas(true));
      fourNodes.hdfs.getNodes().forEach(StorageNode::restart);
      List<StorageNode> sharedNodes = new ArrayList<>(fourNodes.getCurrentFileNodes());
      sharedNodes.retainAll(fourNodes.hdfs.getReplicaNodes(LogFixture.getPath(2)));
      sharedNodes.get(0).kill();

      CompletableFuture<SealedLog> seal = fourNodes.startSeal(1);
      fourNodes.simulation.runFor(ofSeconds(5));
      assertThat(seal).isNotDone();
      fourNodes.simulation.runUntil(seal::isDone, ofSeconds(4));
      fourNodes.assertRecovered(fourNodes.simulation.await(seal));
    }
  }

  @Test
  void sealsOnRestartedDataNodesDespiteASecondSealer() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::kill);
    nodes.forEach(StorageNode::restart);
    CompletableFuture<SealedLog> first = log.startSeal(1);
    CompletableFuture<SealedLog> second = log.startSeal(1);

    log.assertRecovered(log.simulation.await(first));
    log.assertRecovered(log.simulation.await(second));
  }

  @ParameterizedTest
  @CsvSource({
    "wal.seal-listed, 3",
    "wal.fence-file, 3",
    "wal.seal-keeps-tail, 3",
    "wal.seal-copy, 2"
  })
  void resumesASealThatASecondSealerHasOvertaken(String probe, int restartedNodeCount)
      throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::kill);
    nodes.subList(0, restartedNodeCount).forEach(StorageNode::restart);
    Breakpoint step = log.simulation.addBreakpoint(probe);
    CompletableFuture<SealedLog> first = log.startSeal(1);
    log.simulation.runUntil(step::isReached, ofSeconds(10));

    SealedLog second = log.sealLog();
    assertThat(first).isNotDone();
    step.resume();

    log.assertRecovered(log.simulation.await(first));
    log.assertRecovered(second);
  }

  @Test
  void boundsTheLengthOnlyByANoteOrAnIntactReplica() {
    ReplicaReport truncated = new ReplicaReport(512, OptionalLong.of(2048));
    ReplicaReport oldImage = createRebootedReport(1024);
    ReplicaReport rebooted = createRebootedReport(1536);

    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(truncated, oldImage), List.of(), true))
        .hasValue(2048);
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(truncated, truncated, truncated), List.of(), true))
        .hasValue(2048);
    assertThat(SealedLength.findUpperBound(THREE_OF_THREE, List.of(oldImage), List.of(), true))
        .isEmpty();
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(oldImage, rebooted), List.of(), false))
        .isEmpty();
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(oldImage, rebooted), List.of(), true))
        .isEmpty();
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(truncated, oldImage, rebooted), List.of(), false))
        .hasValue(1536);
  }

  @Test
  void needsAllThreeReplicasThatHaveNoRecordedLength() {
    ReplicaReport report = new ReplicaReport(512, OptionalLong.empty());

    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(report, createRebootedReport(512)), List.of(), true))
        .isEmpty();
    assertThat(
            SealedLength.findUpperBound(
                THREE_OF_THREE, List.of(report, report, report), List.of(), false))
        .hasValue(512);
  }

  @Test
  void waitsWithoutTimeoutForTheIntactReplicaBesideTwoTruncatedRebootedOnes() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    log.hdfs.truncateBlockFile(LogFixture.getPath(1), 0, 2 * Chunks.LENGTH);
    log.hdfs.truncateBlockFile(LogFixture.getPath(1), 1, 2 * Chunks.LENGTH);

    assertSealWaitsForThirdNodeAfterPowerLoss(nodes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void sealsFromOneRebootedReplicaOnceTheOtherNodesReportTheirLoss(int intactIndex)
      throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    log.hdfs.getNodes().forEach(StorageNode::cutPower);
    nodes.remove(intactIndex);
    nodes.subList(0, 2).forEach(StorageNode::destroyDisk);
    log.hdfs.getNodes().forEach(StorageNode::restart);

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runUntil(seal::isDone, ofSeconds(5));

    log.assertRecovered(log.simulation.await(seal));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 512, Integer.MAX_VALUE})
  void prefersIntactReplicasToATruncatedFinalizedOne(int lostByteCount) throws IOException {
    writeRecords();
    String path = LogFixture.getPath(1);
    log.writerProcess.crash();
    log.hdfs.finalizeReplicas(path);
    log.hdfs.getNodes().forEach(StorageNode::cutPower);
    log.hdfs.truncateBlockFile(
        path, 0, Math.max(0, log.hdfs.getFileBytes(path).length - lostByteCount));
    log.hdfs.getNodes().forEach(StorageNode::restart);
    assertThat(log.directStore.listLogReplicas(path).get(0).fenceReplica().notedLength())
        .isPresent();

    log.assertRecovered(log.sealLog());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void copiesATailThatIsCorruptOnTwoReplicas(int intactIndex) throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    String path = LogFixture.getPath(1);
    int offset = log.hdfs.getFileBytes(path).length - 100;
    log.hdfs.corruptReplica(path, (intactIndex + 1) % 3, offset, /* isSilent= */ false);
    log.hdfs.corruptReplica(path, (intactIndex + 2) % 3, offset, /* isSilent= */ true);

    SealedLog sealed = log.sealLog();
    nodes.get(intactIndex).destroyDisk();

    log.assertRecovered(sealed);
  }

  @Test
  void repeatsAPrefixCopyWhoseUnfinishedFileHasDisappeared() throws IOException {
    writeRecords();
    PrefixCopy copy = new PrefixCopy(LogFixture.getPath(1), 2 * Chunks.LENGTH);
    Breakpoint rename = log.hdfs.addBreakpoint(FileOperation.RENAME, ".copy-");
    SimulatedProcess process = log.simulation.createProcess("coordinator");
    new PrefixCopier(process, log.hdfs.connect(process)).scheduleCopy(copy, () -> false);
    log.simulation.runFor(PrefixCopier.START_DELAY.plusSeconds(1));

    log.directStore.delete(log.hdfs.listFiles(copy.sourcePath() + ".copy-").get(0));
    rename.resume();
    log.simulation.runFor(ofSeconds(5));

    assertThat(log.directStore.exists(copy.getPath())).isTrue();
  }

  @Test
  void waitsForTheIntactReplicaBesideTwoRolledBackRebootedOnes() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    log.hdfs.truncateReplica(LogFixture.getPath(1), 0, 2 * Chunks.LENGTH);
    log.hdfs.truncateReplica(LogFixture.getPath(1), 1, 2 * Chunks.LENGTH);

    assertSealWaitsForThirdNodeAfterPowerLoss(nodes);
  }

  @Test
  void sealsFromTheLastRebootedReplicasOnceTwoHostsAreDeclaredLost() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::cutPower);
    nodes.subList(2, nodes.size()).forEach(StorageNode::restart);
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    nodes.get(0).declareLost();
    log.simulation.runFor(ofSeconds(100));
    assertThat(seal).isNotDone();

    nodes.get(1).declareLost();
    log.simulation.runUntil(seal::isDone, ofSeconds(10));

    log.assertRecovered(log.simulation.await(seal));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgrade-needs-every-datanode.md",
      withExceptions = AssertionError.class)
  void sealsFromTwoUnverifiedReplicasWhileTheThirdHostStaysDown() throws IOException {
    rebootAllNodesButOne();

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(60));

    assertThat(seal).isDone();
  }

  private void assertSealWaitsForThirdNodeAfterPowerLoss(List<StorageNode> nodes)
      throws IOException {
    nodes.forEach(StorageNode::cutPower);
    nodes.subList(0, 2).forEach(StorageNode::restart);
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(100));
    assertThat(seal).isNotDone();

    nodes.forEach(StorageNode::restart);

    log.assertRecovered(log.simulation.await(seal));
  }

  /** Returns the node of the current file that stays down after a power loss. */
  private StorageNode rebootAllNodesButOne() throws IOException {
    List<StorageNode> nodes = writeRecords();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::cutPower);
    StorageNode absentNode = nodes.remove(2);
    nodes.forEach(StorageNode::restart);
    return absentNode;
  }

  private static ReplicaReport createRebootedReport(long length) {
    return new ReplicaReport(
        length, OptionalLong.empty(), OptionalLong.of(length), /* isTrusted= */ false);
  }

  /** Returns the nodes of the file that holds the records. */
  private List<StorageNode> writeRecords() throws IOException {
    log.startWriter();
    log.writeRecords(50, 100);
    log.writeRecords(50, 100);
    return new ArrayList<>(log.getCurrentFileNodes());
  }

  private static void stallAllButTwoDisks(List<StorageNode> nodes) {
    nodes.subList(2, nodes.size()).forEach(node -> node.setDiskStalled(true));
  }

  /** Does for closed segments what the coordinator does, and HDFS for its own files. */
  private void replaceUnderReplicatedSegments() throws IOException {
    List<ReplicaCount> counts = new ArrayList<>();
    log.directStore.countReplicas(LogFixture.DIRECTORY, counts::add);
    SimulatedProcess process = log.simulation.createProcess("coordinator");
    PrefixCopier copier = new PrefixCopier(process, log.hdfs.connect(process));
    for (ReplicaCount count : counts) {
      if (!count.isSufficient()) {
        log.simulation.await(copier.replaceSegment(count.path(), () -> true));
      }
    }
  }
}
