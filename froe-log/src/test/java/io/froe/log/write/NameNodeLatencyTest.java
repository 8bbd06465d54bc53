package io.froe.log.write;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose NameNode is slow, and whose DataNodes are not. All times are virtual. */
final class NameNodeLatencyTest {
  private static final Duration LATENCY = ofMillis(500);
  private static final Set<FileOperation> DATANODE_OPERATIONS =
      EnumSet.of(FileOperation.SYNC, FileOperation.CLOSE, FileOperation.SEGMENT_REQUEST);

  @Test
  void abandonsNoSegmentWhoseDescriptorIsLate() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      log.startWriter();
      delayNameNodeCalls(log, ofSeconds(2));

      for (int index = 0; index < 3; index++) {
        log.simulation.await(log.writer.roll());
      }

      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(4);
    }
  }

  /** The first sync of an HDFS file makes three NameNode calls. */
  @Test
  void usesALateHdfsFileAndBlamesNoPipeline() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.HDFS_FILES, 1)) {
      log.startWriter();
      delayNameNodeCalls(log, LATENCY);
      Breakpoint header = log.hdfs.addBreakpoint(FileOperation.SYNC, LogFixture.getPath(3));
      log.simulation.await(log.writer.roll());
      log.simulation.runUntil(header::isReached, ofSeconds(5));
      log.simulation.schedule(LATENCY.multipliedBy(3), header::resume);

      log.simulation.await(log.writer.roll());

      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(3);
      assertThat(log.writer.getSyncRecorder().takeEvidence())
          .allMatch(pipeline -> pipeline.getSyncs().getTotalMicros() < 50_000);
    }
  }

  @Test
  void publishesNoAbandonedSegment() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      log.startWriter();
      Breakpoint header = log.hdfs.addBreakpoint(FileOperation.SYNC, LogFixture.getPath(3));
      log.simulation.schedule(ofSeconds(2), header::resume);

      log.simulation.await(log.writer.roll());
      log.simulation.runFor(ofSeconds(10));
      log.simulation.await(log.writer.roll());
      log.writeRecords(1, 100);

      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(4);
      assertThat(log.directStore.isSegment(LogFixture.getPath(3))).isFalse();
      log.assertRecovered(log.crashAndSeal());
    }
  }

  @Test
  void delaysNoWriteAndNoReadLeaseFromTheStartOfTheLog() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      log.setValue(LogSettings.FILE_SIZE, "4KB");
      delayNameNodeCalls(log, LATENCY);
      log.startWriter();

      // Several times the initial validity of a directory check.
      while (log.simulation.getNowNanos() < ofSeconds(90).toNanos()) {
        assertThat(log.measureWrite()).isLessThan(ofMillis(50));
        assertThat(log.writer.hasReadLease()).isTrue();
        log.simulation.runFor(ofMillis(300));
      }
      assertThat(log.writer.getCurrentFileNumber()).isGreaterThan(5);
    }
  }

  @Test
  void usesANewSegmentThatLosesOneOfFourNodesDuringItsCreation() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1, /* nodeCount= */ 4)) {
      log.startWriter();
      delayNameNodeCalls(log, LATENCY);
      log.simulation.await(log.writer.roll());
      log.simulation.runFor(ofMillis(750));
      log.hdfs.getNodes().get(0).pause();

      log.simulation.await(log.writer.roll());

      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(3);
    }
  }

  /** The quorum is that of the catalog's log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void addsASpareReplicaSoonAfterAFifthNodeStarts(int rackCount) throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1, 6, rackCount)) {
      log.setValue(LogSettings.SEGMENT_REPLICAS, "5");
      log.setValue(LogSettings.SEGMENT_ACKNOWLEDGMENTS, "4");
      List<StorageNode> lateNodes = log.hdfs.getNodes().subList(4, 6);
      lateNodes.forEach(StorageNode::kill);
      log.startWriter();
      log.simulation.runFor(ofSeconds(6));
      lateNodes.forEach(StorageNode::restart);

      log.simulation.runFor(ofSeconds(15));

      assertThat(log.getCurrentFileNodes()).hasSize(5);
    }
  }

  /** The node responds to pings, so each plan includes it. */
  @Test
  void rarelyReplacesAStandbySegmentForASpareNodeThatRefusesReplicas() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1, 4, /* rackCount= */ 1)) {
      StorageNode node = log.hdfs.getNodes().get(3);
      log.startWriter();
      log.hdfs.setLogServiceReachable(log.writerProcess.getHost(), node, /* isReachable= */ false);
      for (int index = 0; index < 2; index++) {
        log.simulation.await(log.writer.roll());
      }
      log.simulation.runFor(ofSeconds(60));
      long fileCount = log.simulation.getProbeCount("wal.create-file");

      log.simulation.runFor(Duration.ofMinutes(2));

      assertThat(log.simulation.getProbeCount("wal.create-file") - fileCount).isBetween(1L, 4L);
      log.hdfs.setLogServiceReachable(log.writerProcess.getHost(), node, /* isReachable= */ true);
      log.simulation.runFor(ofSeconds(45));
      assertThat(log.getCurrentFileNodes()).hasSize(4);
    }
  }

  /** A marker's write blocks on a hung volume, whose DataNode still responds to pings. */
  @Test
  void abandonsASegmentWhoseMarkerWriteHangs() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      log.startWriter();
      Breakpoint marker = log.hdfs.addBreakpoint(FileOperation.CLOSE, LogFixture.getPath(3));
      log.simulation.schedule(ofSeconds(15), marker::resume);
      log.simulation.await(log.writer.roll());
      long startNanos = log.simulation.getNowNanos();

      log.simulation.await(log.writer.roll());

      assertThat(Duration.ofNanos(log.simulation.getNowNanos() - startNanos))
          .isLessThan(ofSeconds(6));
      assertThat(log.writer.getCurrentFileNumber()).isEqualTo(4);
      log.writeRecords(1, 100);
      log.simulation.runFor(ofSeconds(20));
      log.assertRecovered(log.crashAndSeal());
    }
  }

  private static void delayNameNodeCalls(LogFixture log, Duration delay) {
    log.hdfs.addFaultInjector(
        (process, operation, path) -> {
          if (process.equals(log.writerProcess) && !DATANODE_OPERATIONS.contains(operation)) {
            process.sleep(delay);
          }
          return null;
        });
  }
}
