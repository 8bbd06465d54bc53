package io.froe.log.write;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.simulation.FileOperation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A healthy log in a cluster of 20 racks, of which one fails. All times are virtual. */
final class TwentyRacksTest {
  private static final Duration MAX_WRITE_LATENCY = ofMillis(50);

  @Test
  void placesTheCurrentAndTheStandbyFileInDifferentRacks() throws IOException {
    try (LogFixture log = startLog()) {
      for (long number = 1; number <= 10; number++) {
        assertThat(listRacks(log, number)).doesNotContainAnyElementsOf(listRacks(log, number + 1));
        log.simulation.await(log.writer.roll());
        log.simulation.runFor(ofMillis(100));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void createsNoFileDuringTheRecoveriesOfALostRack(long fileNumber, boolean isSilent)
      throws IOException {
    try (LogFixture log = startLog()) {
      long createdCount = log.hdfs.getOperationCount(FileOperation.CREATE_FILE);
      List<StorageNode> rack = listRackNodes(log, fileNumber);

      rack.forEach(isSilent ? StorageNode::pause : StorageNode::kill);
      assertFastWrites(log, ofSeconds(1));
      log.writer.setUnhealthyNodes(rack.stream().map(StorageNode::getHost).collect(toSet()));
      assertFastWrites(log, ofMillis(1900));

      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(fileNumber == 1 ? 2 : 1);
      assertThat(log.hdfs.getOperationCount(FileOperation.CREATE_FILE)).isEqualTo(createdCount);

      assertFastWrites(log, ofSeconds(9));
      assertThat(log.hdfs.getOperationCount(FileOperation.CREATE_FILE)).isEqualTo(createdCount + 1);
      assertThat(log.hdfs.getReplicaNodes(LogFixture.getPath(3)))
          .hasSize(4)
          .doesNotContainAnyElementsOf(rack);
      log.assertRecovered(log.crashAndSeal());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void leavesALostRackWithoutANameNode(long fileNumber, boolean isSilent) throws IOException {
    try (LogFixture log = startLog()) {
      log.hdfs.setNameNodeReachable(log.writerProcess.getHost(), false);

      listRackNodes(log, fileNumber).forEach(isSilent ? StorageNode::pause : StorageNode::kill);

      assertFastWrites(log, ofSeconds(15));
      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(fileNumber == 1 ? 2 : 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void createsTheDeferredFileAsSoonAsTheCurrentOneFails(boolean isSilent) throws IOException {
    try (LogFixture log = startLog()) {
      listRackNodes(log, 1).forEach(StorageNode::kill);
      assertFastWrites(log, ofMillis(500));
      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(2);

      log.getCurrentFileNodes()
          .subList(0, 2)
          .forEach(isSilent ? StorageNode::pause : StorageNode::kill);

      assertThat(log.measureWrite()).isLessThan(ofMillis(400));
      log.assertRecovered(log.crashAndSeal());
    }
  }

  private static LogFixture startLog() throws IOException {
    LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1, 40, 20);
    log.startWriter();
    log.writeRecords(1, 100);
    return log;
  }

  private static void assertFastWrites(LogFixture log, Duration duration) throws IOException {
    long endNanos = log.simulation.getNowNanos() + duration.toNanos();
    while (log.simulation.getNowNanos() < endNanos) {
      assertThat(log.measureWrite()).isLessThan(MAX_WRITE_LATENCY);
      log.simulation.runFor(ofMillis(50));
    }
  }

  private static List<Integer> listRacks(LogFixture log, long fileNumber) throws IOException {
    return log.hdfs.getReplicaNodes(LogFixture.getPath(fileNumber)).stream()
        .map(StorageNode::getRackIndex)
        .toList();
  }

  private static List<StorageNode> listRackNodes(LogFixture log, long fileNumber)
      throws IOException {
    int rackIndex = listRacks(log, fileNumber).get(0);
    return log.hdfs.getNodes().stream().filter(node -> node.getRackIndex() == rackIndex).toList();
  }
}
