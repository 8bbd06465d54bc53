package io.froe.log.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.protocol.SealedLog;
import io.froe.runtime.ClusterVersion;
import io.froe.simulation.FileOperation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a log gains, and must observe, with three acknowledgments of four. Times are virtual. */
class SegmentLogTest {
  private final LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1);

  @AfterEach
  void closeSimulation() {
    log.close();
  }

  @Test
  void delaysNoWriteForAPausedNodeAndLeavesIt() throws IOException {
    StorageNode node = startLog().get(0);

    node.pause();

    for (int index = 0; index < 300; index++) {
      assertThat(log.measureWrite()).isLessThan(ofMillis(5));
      log.simulation.runFor(ofMillis(10));
    }
    assertThat(log.directStore.isFileClosed(LogFixture.getPath(1))).isTrue();
    log.assertRecovered(log.crashAndSeal());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesADegradedSegmentWithoutAFurtherWrite(boolean isStandbyDegraded) throws IOException {
    List<StorageNode> currentNodes = startLog();
    List<StorageNode> standbyNodes = log.hdfs.getReplicaNodes(LogFixture.getPath(2));
    StorageNode lostNode =
        currentNodes.stream()
            .filter(node -> standbyNodes.contains(node) == isStandbyDegraded)
            .findFirst()
            .orElseThrow();
    lostNode.destroyDisk();
    log.simulation.runFor(ofMillis(10));

    log.writeRecords(1, 100);
    log.simulation.runFor(ofSeconds(1));

    assertThat(log.getCurrentFileNodes()).hasSize(4).doesNotContain(lostNode);
    assertThat(log.directStore.isFileClosed(LogFixture.getPath(1))).isTrue();
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void reportsEachReplicaAsEvidenceOfHealth() throws IOException {
    StorageNode slowNode = startLog().get(0);
    slowNode.setDiskDelay(ofMillis(100));
    log.writer.getSyncRecorder().takeEvidence();

    assertThat(log.measureWrite()).isLessThan(ofMillis(5));
    log.simulation.runFor(ofMillis(200));

    assertThat(log.writer.getSyncRecorder().takeEvidence())
        .hasSize(4)
        .allSatisfy(
            evidence -> {
              long delayMicros =
                  evidence.getDataNodesList().equals(List.of(slowNode.getHost())) ? 100_000 : 0;
              assertThat(evidence.getSyncs().getCompletedCount()).isOne();
              assertThat(evidence.getSyncs().getTotalMicros())
                  .isBetween(delayMicros, delayMicros + 5000);
            });
  }

  @Test
  void dropsAReplicaThatLagsByMegabytesBeforeItsTimeout() throws IOException {
    log.setValue(LogSettings.CODEC, "none");
    startLog().get(0).setDiskStalled(true);

    for (int index = 0; index < 11; index++) {
      log.writeRecords(1, 1 << 20);
    }

    assertThat(log.simulation.getNowNanos()).isLessThan(ofSeconds(1).toNanos());
    assertThat(log.writer.getCurrentFileNumber()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 3", "1, 3"})
  void recoversAfterTheLossOfAnyTwoReplicasBesideALaggingOne(int firstIndex, int secondIndex)
      throws IOException {
    List<StorageNode> nodes = crashWithLaggingFirstReplica();

    nodes.get(firstIndex).destroyDisk();
    nodes.get(secondIndex).destroyDisk();

    log.assertRecovered(log.sealLog());
  }

  @Test
  void readsAChunkThatOnlyTheLastOfFourRespondingReplicasHasIntact() throws IOException {
    StorageNode lastNode = crashWithLaggingFirstReplica().get(3);
    String path = LogFixture.getPath(1);
    int offset = log.hdfs.getFileBytes(path).length - 100;
    log.hdfs.corruptReplica(path, 1, offset, /* isSilent= */ true);
    log.hdfs.corruptReplica(path, 2, offset, /* isSilent= */ true);
    lastNode.pause();
    log.simulation.schedule(ofMillis(500), lastNode::restart);

    log.assertRecovered(log.sealLog());
  }

  @Test
  void neverSealsFromALoneReplicaWhichMayLag() throws IOException {
    List<StorageNode> nodes = crashWithLaggingFirstReplica();
    nodes.subList(1, 4).forEach(StorageNode::destroyDisk);
    nodes.forEach(StorageNode::restart);

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(30));

    assertThat(seal).isNotDone();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rack-and-node-block-seal.md",
      withExceptions = AssertionError.class)
  void sealsWithoutOneOfThreeRacksAndAnotherNode() throws IOException {
    List<StorageNode> nodes = startLog();
    StorageNode survivor =
        nodes.stream()
            .min(
                Comparator.comparingLong(
                    node ->
                        nodes.stream()
                            .filter(other -> other.getRackIndex() == node.getRackIndex())
                            .count()))
            .orElseThrow();
    log.writerProcess.crash();
    nodes.stream().filter(node -> !node.equals(survivor)).forEach(StorageNode::kill);

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(30));

    assertThat(seal).isCompleted();
  }

  @Test
  void acknowledgesUntilTwoReplicasAreFenced() throws IOException {
    startLog();
    log.hdfs.setNameNodeAvailable(false);
    for (int index = 0; index < 2; index++) {
      log.writeRecords(1, 100);
      log.directStore.listLogReplicas(LogFixture.getPath(1)).get(index).fenceReplica();
      log.directStore.listLogReplicas(LogFixture.getPath(2)).get(index).fenceReplica();
    }

    CompletableFuture<Void> write = log.submitRecords(1, 100);
    log.simulation.runFor(ofSeconds(5));

    assertThat(write).isNotDone();
  }

  @Test
  void keepsADegradedStandbySegmentWhileNoNameNodeCanReplaceIt() throws IOException {
    List<StorageNode> currentNodes = startLog();
    List<StorageNode> standbyNodes = log.hdfs.getReplicaNodes(LogFixture.getPath(2));
    log.hdfs.setNameNodeAvailable(false);
    standbyNodes.stream()
        .filter(node -> !currentNodes.contains(node))
        .limit(1)
        .forEach(StorageNode::kill);
    for (int second = 0; second < 7; second++) {
      log.writeRecords(1, 100);
      log.simulation.runFor(ofSeconds(1));
    }

    currentNodes.stream().filter(node -> !standbyNodes.contains(node)).forEach(StorageNode::kill);

    assertThat(log.measureWrite()).isLessThan(ofMillis(10));
    assertThat(log.writer.getCurrentFileNumber()).isEqualTo(2);
  }

  @Test
  void startsASyncWhileAnotherIsInFlight() throws IOException {
    startLog().forEach(node -> node.setDiskDelay(ofMillis(20)));
    long oldSyncCount = log.hdfs.getOperationCount(FileOperation.SYNC);

    CompletableFuture<Void> first = log.submitRecords(1, 100);
    CompletableFuture<Void> second = log.submitRecords(1, 100);
    log.simulation.runFor(ofMillis(15));

    assertThat(first).isNotDone();
    assertThat(log.hdfs.getOperationCount(FileOperation.SYNC) - oldSyncCount).isEqualTo(2);
    log.simulation.await(second);
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void spacesTheSyncsOfConcurrentWritersButNotOfALoneOne() throws IOException {
    log.setValue(LogSettings.BUSY_SYNC_INTERVAL, "10ms");
    startLog();
    long oldSyncCount = log.hdfs.getOperationCount(FileOperation.SYNC);
    for (int index = 0; index < 2000; index++) {
      log.submitRecords(1, 10);
      log.simulation.runFor(Duration.ofNanos(500_000));
    }
    assertThat(log.hdfs.getOperationCount(FileOperation.SYNC) - oldSyncCount).isBetween(90L, 120L);
    log.simulation.runFor(ofMillis(30));
    assertThat(log.measureWrite()).isLessThan(ofMillis(3));

    for (int index = 0; index < 150; index++) {
      log.writeRecords(1, 10);
    }

    assertThat(log.measureWrite()).isLessThan(ofMillis(3));
  }

  @Test
  void doesNotSpaceTheSyncsOfWritersThatAllWait() throws IOException {
    log.setValue(LogSettings.BUSY_SYNC_INTERVAL, "10ms");
    startLog();
    long startNanos = log.writerProcess.getMonotonicNanos();

    for (int round = 0; round < 300; round++) {
      log.simulation.await(
          CompletableFuture.allOf(
              Stream.generate(() -> log.submitRecords(1, 10))
                  .limit(8)
                  .toArray(CompletableFuture<?>[]::new)));
    }

    assertThat(Duration.ofNanos(log.writerProcess.getMonotonicNanos() - startNanos).dividedBy(300))
        .isLessThan(ofMillis(4));
  }

  @Test
  void switchesARunningLogToSegmentsOnceTheVersionIsFinalized() throws IOException {
    log.writerProcess.resetClusterVersion();
    startLog();
    assertThat(log.hdfs.getNodes()).allMatch(node -> node.getSegmentDisk().listFiles().isEmpty());

    log.writerProcess.getClusterVersion().acceptNumber(ClusterVersion.NEWEST);
    log.simulation.runFor(ofSeconds(25));
    log.writeRecords(5, 100);

    assertThat(log.directStore.isSegment(LogFixture.getPath(1))).isFalse();
    assertThat(log.directStore.isSegment(LogFixture.getPath(log.writer.getCurrentFileNumber())))
        .isTrue();
    log.assertRecovered(log.crashAndSeal());
  }

  private List<StorageNode> startLog() throws IOException {
    log.startWriter();
    log.writeRecords(5, 100);
    log.simulation.runFor(ofMillis(20));
    return log.getCurrentFileNodes();
  }

  private List<StorageNode> crashWithLaggingFirstReplica() throws IOException {
    List<StorageNode> nodes = startLog();
    nodes.get(0).pause();
    log.writeRecords(50, 100);
    log.writerProcess.crash();
    nodes.get(0).kill();
    nodes.get(0).restart();
    return nodes;
  }
}
