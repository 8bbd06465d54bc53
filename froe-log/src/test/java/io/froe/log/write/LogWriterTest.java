package io.froe.log.write;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.froe.log.LogCodec;
import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.log.copy.PrefixCopier;
import io.froe.log.copy.PrefixCopy;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All times here are virtual. */
@ParameterizedClass
@MethodSource("io.froe.log.LogKind#listTestedKinds")
class LogWriterTest {
  private final LogKind kind;

  private final LogFixture log;

  LogWriterTest(LogKind kind) {
    this.kind = kind;
    log = new LogFixture(kind, 1);
  }

  @AfterEach
  void closeSimulation() {
    log.close();
  }

  @ParameterizedTest
  @EnumSource(LogCodec.class)
  void recoversRecordsOfEveryLength(LogCodec codec) throws IOException {
    log.setValue(LogSettings.CODEC, codec.name());
    log.setValue(LogSettings.FILE_SIZE, "100KB");
    log.setValue(LogSettings.MAX_SYNC_SIZE, "8KB");
    log.startWriter();
    for (int length = 0; length < 1100; length++) {
      log.appendRecord(length);
    }
    log.writeRecords(2, 300_000);

    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void sharesOneSyncAmongWaitersAndCompletesThemInOrder() throws IOException {
    log.startWriter();
    long oldSyncCount = log.hdfs.getOperationCount(FileOperation.SYNC);
    List<Long> completedPositions = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      long position = log.appendRecord(100);
      log.writer.awaitDurable(position).thenRun(() -> completedPositions.add(position));
    }
    assertThat(log.writer.getBufferedBytes()).isEqualTo(100 * 104);
    log.simulation.runFor(ofSeconds(1));

    assertThat(completedPositions).hasSize(100).isSorted();
    assertThat(log.hdfs.getOperationCount(FileOperation.SYNC) - oldSyncCount).isEqualTo(2);
    assertThat(log.writer.getBufferedBytes()).isZero();
  }

  @Test
  void keepsTheMinimumIntervalBetweenSyncs() throws IOException {
    log.setValue(LogSettings.MIN_SYNC_INTERVAL, "50ms");
    log.startWriter();

    assertThat(log.measureWrite()).isLessThan(ofMillis(10));
    assertThat(log.measureWrite()).isBetween(ofMillis(40), ofMillis(60));
  }

  @Test
  void sealsFromTheFileNumberOfAnyPosition() throws IOException {
    log.setValue(LogSettings.FILE_SIZE, "10KB");
    log.startWriter();
    List<Long> fileNumbers = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      log.writeRecords(1, 2000);
      fileNumbers.add(log.writer.getFileNumber(log.writer.getDurablePosition()));
      log.simulation.runFor(ofMillis(50));
    }
    long firstFileNumber = fileNumbers.get(25);
    log.directStore.delete(LogFixture.getPath(1));
    log.writerProcess.crash();
    SealedLog sealed = log.simulation.await(log.startSeal(firstFileNumber));

    assertThat(firstFileNumber).isGreaterThan(3);
    assertThat(log.readRecords(sealed))
        .isEqualTo(log.appendedRecords.subList(fileNumbers.indexOf(firstFileNumber), 40));
  }

  @Test
  void closesTheOldFileAfterARequestedRoll() throws IOException {
    log.startWriter();
    log.writeRecords(1, 100);
    log.simulation.await(log.writer.roll());
    log.simulation.await(log.writer.roll());
    log.simulation.runFor(ofSeconds(1));

    assertThat(log.writer.getCurrentFileNumber()).isEqualTo(3);
    assertThat(log.directStore.isFileClosed(LogFixture.getPath(1))).isTrue();
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void copiesARecordBeforeAppendReturns() throws IOException {
    log.startWriter();
    Breakpoint stalledSync = log.hdfs.addBreakpoint(FileOperation.SYNC, LogFixture.getPath(1));
    log.submitRecords(1, 100);
    for (int length : new int[] {100, 5000}) {
      byte[] buffer = LogFixture.createRecord(log.simulation.getRandom(), length);
      log.appendedRecords.add(ByteBuffer.wrap(buffer.clone()));
      log.writer.append(buffer, 0, length);
      Arrays.fill(buffer, (byte) -1);
    }
    log.writeRecords(1, 100);
    stalledSync.resume();

    log.assertRecovered(log.crashAndSeal());
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL_BEFORE", "FAIL_AFTER", "FAIL_THEN_APPLY"})
  void repeatsAFailedSyncOnceInTheNextFile(FileFault fault) throws IOException {
    log.startWriter();
    log.writeRecords(3, 100);
    log.hdfs.injectFault(FileOperation.SYNC, LogFixture.getPath(1), fault);
    log.hdfs.injectFault(FileOperation.SYNC, LogFixture.getPath(2), fault);
    log.writeRecords(30, 100);
    log.simulation.runFor(PrefixCopier.START_DELAY.plusSeconds(4));

    assertThat(log.writer.getCurrentFileNumber()).isEqualTo(3);
    assertThat(log.directStore.listClosedFiles(LogFixture.DIRECTORY))
        .contains("0000000001.log.prefix-1536", "0000000002.log.prefix-0");
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void ignoresTheLateSuccessOfAnAbandonedSync() throws IOException {
    log.startWriter();
    log.writeRecords(1, 100);
    Breakpoint oldSync = log.hdfs.addBreakpoint(FileOperation.SYNC, LogFixture.getPath(1));
    long switchCount = log.simulation.getProbeCount("wal.switch-after-slow-sync");
    CompletableFuture<Void> write = log.submitRecords(1, 100);
    // A standby segment gets an empty sync before the switch.
    log.simulation.runUntil(
        () -> log.simulation.getProbeCount("wal.switch-after-slow-sync") > switchCount,
        ofSeconds(1));
    Breakpoint newSync = log.hdfs.addBreakpoint(FileOperation.SYNC, LogFixture.getPath(2));
    log.simulation.runUntil(newSync::isReached, ofSeconds(1));
    oldSync.resume();
    log.simulation.runFor(ofMillis(100));
    assertThat(write).isNotDone();

    newSync.resume();
    log.simulation.await(write);
    log.assertRecovered(log.crashAndSeal());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void stallsUnderOneSecondForEachFailedDataNode(boolean isPaused) throws IOException {
    for (int nodeIndex = 0; nodeIndex < 6; nodeIndex++) {
      try (LogFixture other = new LogFixture(kind, nodeIndex)) {
        other.setValue(LogSettings.FILE_SIZE, "20KB");
        other.startWriter();
        other.writeRecords(1, 100);
        StorageNode node = other.hdfs.getNodes().get(nodeIndex);
        Runnable fault = isPaused ? node::pause : node::kill;
        fault.run();
        for (int index = 0; index < 200; index++) {
          assertThat(other.measureWrite()).isLessThan(ofSeconds(1));
        }
        other.assertRecovered(other.crashAndSeal());
      }
    }
  }

  /** Of four nodes, the standby file shares two. Small files are also paused in their creation. */
  @ParameterizedTest
  @ValueSource(strings = {"1KB", "10MB"})
  @Tag("full")
  void stallsUnderHalfASecondIfTheNextFileIsOnThePausedDataNodeToo(String fileSize)
      throws IOException {
    for (int seed = 0; seed < 16; seed++) {
      try (LogFixture other = new LogFixture(kind, seed, 4)) {
        other.setValue(LogSettings.FILE_SIZE, fileSize);
        other.startWriter();
        other.simulation.schedule(ofMillis(20 + seed), other.hdfs.getNodes().get(seed % 4)::pause);

        for (int index = 0; index < 100; index++) {
          assertThat(other.measureWrite()).isLessThan(ofMillis(500));
        }
        other.assertRecovered(other.crashAndSeal());
      }
    }
  }

  /** Only the failed pipelines reveal the nodes. */
  @ParameterizedTest
  @CsvSource({"4, 2, 2", "6, 2, 5", "6, 0, 1"})
  @Tag("full")
  void findsAPipelineWithoutTheStalledDisks(int nodeCount, int firstIndex, int secondIndex)
      throws IOException {
    try (LogFixture other = new LogFixture(kind, 1, nodeCount)) {
      other.hdfs.setReportsSlowDisks(false);
      other.startWriter();
      other.hdfs.getNodes().get(firstIndex).setDiskStalled(true);
      other.hdfs.getNodes().get(secondIndex).setDiskStalled(true);

      CompletableFuture<Void> write = other.submitRecords(1, 100);
      other.simulation.runFor(ofSeconds(60));

      assertThat(write).isCompleted();
    }
  }

  /** The replaced NameNode has either reported the file as created, or as already existing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoGapIfAFailoverLosesTheCreationOfAFile(boolean wasReportedAsExisting)
      throws IOException {
    log.startWriter();
    String lostPath = LogFixture.getPath(3);
    if (wasReportedAsExisting) {
      log.directStore.createLogFile(lostPath, 1, Set.of());
    }
    var loss =
        log.simulation.triggerOnProbe(
            wasReportedAsExisting ? "wal.skip-file-of-unknown-create" : "wal.abandon-unused-file",
            SimulatedProcess::pause);
    var fault =
        log.hdfs.addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.SYNC && path.equals(lostPath)
                    ? FileFault.FAIL_BEFORE
                    : null);
    var unused = log.writer.roll();
    log.simulation.await(loss);

    log.directStore.delete(lostPath);
    fault.cancel();
    log.writerProcess.resume();
    log.simulation.await(log.writer.roll());
    log.writeRecords(1, 100);

    assertThat(log.writer.getCurrentFileNumber()).isEqualTo(4);
    log.assertRecovered(log.crashAndSeal());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trialFileSucceedsOnlyWithoutTheFaultyHostOfARack(boolean avoidsHost) throws IOException {
    try (LogFixture other = new LogFixture(kind, 1, 4)) {
      other.hdfs.setReportsSlowDisks(false);
      StorageNode node = other.hdfs.getNodes().get(2);
      node.setDiskStalled(true);
      Set<String> hosts = avoidsHost ? Set.of(node.getHost()) : Set.of();
      SimulatedProcess process = other.writerProcess;
      long startNanos = other.simulation.getNowNanos();

      CompletableFuture<Boolean> trial =
          Environment.submitTask(
              process.createExecutor("trial", 1),
              () ->
                  TrialLogFile.tryWriteFile(
                      process,
                      other.hdfs.connect(process),
                      other.settings,
                      hosts,
                      TrialLogFile.createPipelineQueue()));

      // A segment on all four nodes keeps its quorum, after a wait for the stalled replica.
      assertThat(other.simulation.await(trial))
          .isEqualTo(avoidsHost || kind == LogKind.THREE_OF_FOUR);
      assertThat(other.simulation.getNowNanos() - startNanos < ofMillis(250).toNanos())
          .as("the trial has not waited for the stalled node")
          .isEqualTo(avoidsHost);
    }
  }

  @Test
  void stallsUnderOneSecondForEachOfManyPausesInARow() throws IOException {
    log.startWriter();
    for (int pauseCount = 0; pauseCount < 12; pauseCount++) {
      log.writeRecords(1, 100);
      StorageNode node = log.getCurrentFileNodes().get(pauseCount % 3);
      node.pause();
      assertThat(log.measureWrite()).isLessThan(ofSeconds(1));
      log.simulation.runFor(ofSeconds(1));
      node.restart();
      log.simulation.runFor(ofSeconds(1));
    }
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void placesTheNextSegmentWithoutTheNodeThatTheLastOneLeftOut() throws IOException {
    assumeTrue(kind == LogKind.THREE_OF_FOUR);
    log.hdfs.setReportsSlowDisks(false);
    log.startWriter();
    log.writeRecords(1, 100);
    log.getCurrentFileNodes().get(0).setDiskDelay(ofMillis(550));
    for (int index = 0; index < 2; index++) {
      log.simulation.await(log.writer.roll());
    }

    for (int index = 0; index < 300; index++) {
      log.writeRecords(1, 100);
      log.simulation.runFor(ofMillis(200));
    }

    assertThat(log.simulation.getProbeCount("wal.create-file")).isLessThanOrEqualTo(8);
    assertThat(log.getCurrentFileNodes()).hasSize(4);
  }

  @Test
  void switchesPromptlyEachTimeARollReturnsToASlowDisk() throws IOException {
    log.hdfs.setReportsSlowDisks(false);
    log.setValue(LogSettings.FILE_SIZE, "2KB");
    log.startWriter();
    log.writeRecords(1, 100);
    log.getCurrentFileNodes().get(0).setDiskDelay(ofMillis(550));
    for (int index = 0; index < 300; index++) {
      assertThat(log.measureWrite()).isLessThan(ofMillis(500));
      log.simulation.runFor(ofMillis(200));
    }
    // The first sync of a segment has two flushes, and so reveals the slow disk before a write
    // does.
    String probe =
        switch (kind) {
          case HDFS_FILES -> "wal.switch-after-slow-sync";
          case THREE_OF_THREE -> "wal.abandon-unused-file";
          case THREE_OF_FOUR -> "segment.move-marker";
        };
    assertThat(log.simulation.getProbeCount(probe)).isGreaterThan(5);
  }

  @Test
  void returnsToTheBaseTimeoutSoonAfterEveryDataNodeWasSlow() throws IOException {
    log.startWriter();
    log.hdfs.getNodes().forEach(node -> node.setDiskDelay(ofSeconds(2)));
    for (int index = 0; index < 10; index++) {
      log.writeRecords(1, 100);
    }
    log.hdfs.getNodes().forEach(node -> node.setDiskDelay(Duration.ZERO));
    log.simulation.runFor(ofSeconds(4));

    log.getCurrentFileNodes().get(0).pause();

    assertThat(log.measureWrite()).isLessThan(ofSeconds(1));
  }

  @Test
  void stopsSwitchingWhenEveryDataNodeIsSlow() throws IOException {
    log.startWriter();
    log.hdfs.getNodes().forEach(node -> node.setDiskDelay(ofMillis(900)));
    for (int index = 0; index < 30; index++) {
      log.writeRecords(1, 100);
    }

    assertThat(log.simulation.getProbeCount("wal.switch-after-slow-sync")).isBetween(1L, 12L);
    log.assertRecovered(log.crashAndSeal());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 30})
  void stopsReplacingFilesWhileEveryDataNodeIsOverloaded(int writeIntervalSeconds)
      throws IOException {
    log.startWriter();
    log.writerProcess.scheduleRepeatedly(
        ofMillis(500),
        () ->
            log.hdfs
                .getNodes()
                .forEach(
                    node -> node.setDiskDelay(ofMillis(log.simulation.drawLogUniform(700, 3000)))));

    while (log.simulation.getNowNanos() < Duration.ofMinutes(3).toNanos()) {
      log.writeRecords(1, 100);
      log.simulation.runFor(ofSeconds(writeIntervalSeconds));
    }

    assertThat(log.simulation.getProbeCount("wal.create-file")).isLessThanOrEqualTo(12);
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void stopsReplacingSegmentsWhileEveryDataNodeStallsIntermittently() throws IOException {
    assumeTrue(kind != LogKind.HDFS_FILES);
    assertFewFilesInIntermittentStalls();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/logs-sustain-overload.md",
      withExceptions = AssertionError.class)
  void stopsReplacingHdfsFilesWhileEveryDataNodeStallsIntermittently() throws IOException {
    assumeTrue(kind == LogKind.HDFS_FILES);
    assertFewFilesInIntermittentStalls();
  }

  private void assertFewFilesInIntermittentStalls() throws IOException {
    log.startWriter();
    for (int stallIndex = 0; stallIndex < 20; stallIndex++) {
      for (StorageNode node : log.hdfs.getNodes()) {
        node.setDiskStalled(true);
        log.simulation.schedule(ofSeconds(3), () -> node.setDiskStalled(false));
      }
      log.writeRecords(1, 100);
      log.simulation.runFor(ofSeconds(1));
      log.writeRecords(1, 100);
    }

    long fileCount = log.simulation.getProbeCount("wal.create-file");
    log.assertRecovered(log.crashAndSeal());
    assertThat(fileCount).isLessThanOrEqualTo(12);
  }

  /** An overload delays the set-up of a pipeline longer than the syncs of an established one. */
  @Test
  void keepsTheHeaderSyncTimeoutUntilAHeaderSyncIsFast() throws IOException {
    log.setValue(LogSettings.IDLE_SYNC_INTERVAL, "1h");
    log.startWriter();
    AtomicLong fileNumber = new AtomicLong(2);
    var overload =
        log.simulation.addProbeListener(
            (process, probe) -> {
              if (probe.equals("wal.create-file")) {
                String path = LogFixture.getPath(fileNumber.incrementAndGet());
                log.simulation.schedule(
                    ofSeconds(2), log.hdfs.addBreakpoint(FileOperation.SYNC, path)::resume);
              }
            });

    rollFiles(10);
    assertThat(log.simulation.getProbeCount("wal.abandon-unused-file")).isEqualTo(4);

    overload.cancel();
    rollFiles(3);
    log.hdfs.addBreakpoint(
        FileOperation.SYNC, LogFixture.getPath(log.writer.getCurrentFileNumber() + 2));
    long startNanos = log.simulation.getNowNanos();
    rollFiles(2);
    assertThat(Duration.ofNanos(log.simulation.getNowNanos() - startNanos))
        .isBetween(ofMillis(600), ofSeconds(1));
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void leavesAnIdleFileThatHasLostAReplica() throws IOException {
    log.startWriter();
    log.writeRecords(1, 100);
    log.getCurrentFileNodes().get(0).destroyDisk();
    log.simulation.runFor(ofSeconds(20));

    String path =
        kind == LogKind.THREE_OF_FOUR
            ? LogFixture.getPath(1)
            : new PrefixCopy(LogFixture.getPath(1), 1536).getPath();
    assertThat(log.directStore.isFileClosed(path)).isTrue();
    assertThat(log.hdfs.getReplicaNodes(path)).hasSize(3);
  }

  @Test
  void replacesAStandbyFileThatLosesItsReplicasOneByOne() throws IOException {
    log.startWriter();
    log.writeRecords(1, 100);
    for (StorageNode node : log.hdfs.getReplicaNodes(LogFixture.getPath(2))) {
      node.destroyDisk();
      node.restart();
      log.simulation.runFor(ofSeconds(20));
    }
    log.writerProcess.crash();
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runUntil(seal::isDone, ofSeconds(5));

    log.assertRecovered(log.simulation.await(seal));
  }

  @Test
  void acknowledgesNothingWithTwoDataNodes() throws IOException {
    log.startWriter();
    log.hdfs.getNodes().subList(0, 4).forEach(StorageNode::kill);
    CompletableFuture<Void> write = log.submitRecords(1, 100);
    CompletableFuture<Void> lease = log.writer.awaitReadLease();
    log.simulation.runFor(ofSeconds(30));
    assertThat(write).isNotDone();
    assertThat(lease).isNotDone();
    assertThat(log.writer.getStallDuration()).isEqualTo(ofSeconds(30));

    log.hdfs.getNodes().get(0).restart();
    log.simulation.await(write);
    log.hdfs.getNodes().forEach(StorageNode::restart);
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void doesNotCountTheTransferOfALargeRecordAsAStall() throws IOException {
    log.startWriter();
    log.hdfs.getNodes().subList(0, 4).forEach(StorageNode::kill);
    CompletableFuture<Void> write = log.submitRecords(1, 25_000_000);

    log.simulation.runFor(ofSeconds(5));

    assertThat(write).isNotDone();
    assertThat(log.writer.getStallDuration().toMillis()).isBetween(3000L, 3100L);
  }

  @Test
  void outlastsAShortNameNodeOutageAndStopsInALongOne() throws IOException {
    log.setValue(LogSettings.FILE_SIZE, "1KB");
    log.startWriter();
    log.hdfs.setNameNodeAvailable(false);
    for (int second = 0; second < 17; second++) {
      assertThat(log.measureWrite()).isLessThan(ofSeconds(1));
      log.simulation.runFor(ofSeconds(1));
    }
    log.simulation.runFor(ofSeconds(3));
    CompletableFuture<Void> write = log.submitRecords(1, 100);
    log.simulation.runFor(ofSeconds(10));
    assertThat(write).isNotDone();
    assertThat(log.writer.hasReadLease()).isFalse();

    log.hdfs.setNameNodeAvailable(true);
    log.simulation.await(write);
    log.assertRecovered(log.crashAndSeal());
  }

  @Test
  void countsTheReadLeaseFromTheStartOfItsSync() throws IOException {
    log.startWriter();
    assertThat(log.writer.hasReadLease()).isFalse();
    log.hdfs.getNodes().forEach(node -> node.setDiskDelay(ofMillis(150)));
    log.simulation.await(log.writer.awaitReadLease());
    log.writerProcess.pause();
    log.simulation.runFor(ofMillis(50));

    assertThat(log.writer.hasReadLease()).isFalse();
  }

  @Test
  void renewsAReadLeaseThatIsInUse() throws IOException {
    log.startWriter();
    log.simulation.await(log.writer.awaitReadLease());
    for (int index = 0; index < 100; index++) {
      log.simulation.runFor(ofMillis(20));
      assertThat(log.writer.hasReadLease()).isTrue();
    }
  }

  @Test
  void needsASyncThatStartsAfterTheReadWithoutALease() throws IOException {
    log.setValue(LogSettings.READ_LEASE, "0");
    log.startWriter();
    CompletableFuture<Void> earlierWrite = log.submitRecords(1, 100);
    CompletableFuture<Void> lease = log.writer.awaitReadLease();
    log.simulation.await(earlierWrite);
    assertThat(lease).isNotDone();

    log.simulation.await(lease);
    assertThat(log.writer.hasReadLease()).isFalse();
  }

  @Test
  void reportsAFenceOnceAndFailsLaterWaits() throws IOException {
    log.startWriter();
    log.directStore.rename(LogFixture.DIRECTORY, LogFixture.SEALED_DIRECTORY);
    log.simulation.runFor(ofSeconds(1));

    assertThat(log.fenceReports).singleElement().isInstanceOf(LogFencedException.class);
    assertThatThrownBy(() -> log.writeRecords(1, 100)).isInstanceOf(LogFencedException.class);
    assertThat(log.writer.awaitReadLease()).isCompletedExceptionally();
  }

  @Test
  void failsWaitersAndClosesItsFilesOnClose() throws IOException {
    log.startWriter();
    CompletableFuture<Void> write = log.submitRecords(1, 100);
    log.writer.close();
    log.simulation.runFor(ofSeconds(1));

    assertThat(write).isCompletedExceptionally();
    assertThat(log.directStore.isFileClosed(LogFixture.getPath(1))).isTrue();
    assertThat(log.directStore.isFileClosed(LogFixture.getPath(2))).isTrue();
    assertThat(log.fenceReports).isEmpty();
  }

  @Test
  void refusesToStartInAMissingDirectory() {
    assertThatThrownBy(
            () ->
                LogWriter.create(
                    log.writerProcess,
                    log.hdfs.connect(log.writerProcess),
                    log.settings,
                    "/missing",
                    log.fenceReports::add))
        .isInstanceOf(FileNotFoundException.class);
  }

  /** Writes all the time, so that the syncs of the current file stay fast. */
  private void rollFiles(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      CompletableFuture<Void> roll = log.writer.roll();
      while (!roll.isDone()) {
        log.writeRecords(1, 100);
        log.simulation.runFor(ofMillis(50));
      }
    }
  }
}
