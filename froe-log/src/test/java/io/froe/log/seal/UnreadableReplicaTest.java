package io.froe.log.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.protocol.SealedLog;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** All DataNodes return from a power loss, and some of a segment's four have a disk fault. */
final class UnreadableReplicaTest {
  @Test
  void sealsBesideAnEmptyDisk() throws IOException {
    assertSealsAfterPowerLoss(StorageNode::destroyDisk);
  }

  @Test
  void sealsBesideAnUnreadableDisk() throws IOException {
    assertSealsAfterPowerLoss(node -> node.getSegmentDisk().failExistingFileReads());
  }

  @Test
  void waitsForARepairIfOnlyOneReplicaIsReadable() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      CompletableFuture<SealedLog> seal =
          startSealAfterPowerLoss(log, 3, node -> node.getSegmentDisk().failExistingFileReads());

      assertThat(seal).isNotDone();
    }
  }

  @Test
  void sealsBesideTwoUnreadableDisks() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      CompletableFuture<SealedLog> seal =
          startSealAfterPowerLoss(log, 2, node -> node.getSegmentDisk().failExistingFileReads());

      assertThat(seal).isDone();
      log.assertRecovered(log.simulation.await(seal));
    }
  }

  /** Returns the seal after it has run for a minute. */
  private static CompletableFuture<SealedLog> startSealAfterPowerLoss(
      LogFixture log, int damagedCount, Consumer<StorageNode> diskFault) throws IOException {
    log.startWriter();
    log.writeRecords(50, 100);
    List<StorageNode> damagedNodes = log.getCurrentFileNodes().subList(0, damagedCount);
    log.writerProcess.crash();
    log.hdfs.getNodes().forEach(StorageNode::cutPower);
    damagedNodes.forEach(diskFault);
    log.hdfs.getNodes().forEach(StorageNode::restart);

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(Duration.ofSeconds(60));
    return seal;
  }

  private static void assertSealsAfterPowerLoss(Consumer<StorageNode> diskFault)
      throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      CompletableFuture<SealedLog> seal = startSealAfterPowerLoss(log, 1, diskFault);

      assertThat(seal).as("the seal with three intact replicas").isDone();
      log.assertRecovered(log.simulation.await(seal));
    }
  }
}
