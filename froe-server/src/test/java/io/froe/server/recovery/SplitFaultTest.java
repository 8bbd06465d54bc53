package io.froe.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.coordinator.split.SplitProgress;
import io.froe.log.copy.PrefixCopy;
import io.froe.protocol.FetchBlocksRequest;
import io.froe.protocol.LogExtent;
import io.froe.protocol.RangeState;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.server.recovery.RecoveryCluster.Server;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedProcess;
import io.froe.storage.cell.EntryType;
import io.froe.storage.range.Range;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failures of workers, owners, coordinators and messages during a split. */
class SplitFaultTest extends RecoveryTestBase {
  private static final Map<String, String> SCRATCH_ONLY =
      Map.of("split.worker-memory-fraction", "0");
  private static final Map<String, String> SLOW_SPLIT =
      Map.of("split.max-bytes-per-second", "4KB", "split.claim-timeout", "20s");

  @ParameterizedTest
  @CsvSource({"OPEN, false", "OPEN, true", "READ, false", "READ, true"})
  void ignoresAStalledAttemptThatResumesAfterItsReplacement(
      FileOperation step, boolean resumesAfterOpen) throws IOException {
    startCluster(Map.of());
    log.getSealedLog();
    if (step == FileOperation.OPEN) {
      log.removeLocators();
    }
    Breakpoint attempt = cluster.hdfs.addBreakpoint(step, "sealed");
    startRecovery();
    simulation.runUntil(() -> simulation.getProbeCount("split.claim-expired") > 0, HEAL_TIMEOUT);
    if (resumesAfterOpen) {
      assertRecovered();
    }

    attempt.resume();
    assertRecovered();
    simulation.runFor(Duration.ofSeconds(1));

    // The next owner is offered both outputs.
    openRange(cluster.servers.get(1), 1);
    assertRecovered();
    assertThat(getProgress().attemptCount()).isEqualTo(getProgress().taskCount() + 1);
  }

  @Test
  void keepsRangesClosedWhileTheOnlyAttemptIsHalfWritten() throws IOException {
    startCluster(Map.of("split.claim-timeout", "1h", "split.worker-memory-fraction", "0"));
    Server worker = cluster.servers.get(1);
    startRecovery();
    simulation.runUntil(() -> worker.scratchStore.getUsedBytes() > 0, HEAL_TIMEOUT);
    worker.process.pause();

    assertStaysClosed(1);
    worker.process.resume();

    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8, 13, 21, 34, 55})
  void recoversWhenServersCrashAtAnyStep(int stepCount) throws IOException {
    startCluster(SCRATCH_ONLY);
    log.getSealedLog();
    int[] remainingSteps = {stepCount};
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.matches("split.attempt.*|replay.*") && --remainingSteps[0] == 0) {
            simulation.schedule(Duration.ZERO, getOwner().process::crash);
            simulation.schedule(Duration.ZERO, cluster.servers.get(1).process::crash);
          }
        });
    startRecovery();
    simulation.runUntil(() -> !getOwner().process.isAlive(), HEAL_TIMEOUT);

    // The queue is not told: it learns from expired claims and rejected outputs.
    for (long id = 1; id <= RANGE_COUNT; id++) {
      openRange(cluster.servers.get(2), id);
    }

    assertRecovered();
  }

  @Test
  void replacesAllOutputsOfAPausedWorkerAfterOneTimeout() throws IOException {
    startCluster(Map.of("split.task-size", "1KB"));
    splitWholeLog();
    cluster.servers.get(1).process.pause();
    long startNanos = simulation.getNowNanos();

    startRecovery();
    assertRecovered();

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void splitsLocallyWhenNoWorkerIsReachable() throws IOException {
    startCluster(Map.of());
    for (Server server : cluster.servers.subList(1, 4)) {
      cluster.network.blockLink(getOwner().process.getHost(), server.process.getHost());
    }

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("replay.local-split")).isPositive();
  }

  @Test
  void replacesCorruptScratchFilesAndAvoidsAFullDisk() throws IOException {
    startCluster(SCRATCH_ONLY);
    cluster.servers.get(1).scratchStore.setCorruptionProbability(1);
    cluster.servers.get(2).scratchStore.setFull(true);

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("replay.fetch-failed")).isPositive();
    assertThat(simulation.getProbeCount("split.attempt-failed")).isPositive();
  }

  @Test
  void recoversWhileEveryScratchDiskIsFull() throws IOException {
    startCluster(SCRATCH_ONLY);

    verifyRecoveryWithFullScratchDisks();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-scratch-disks-block-recovery.md",
      withExceptions = AssertionError.class)
  void recoversBeforeFinalizationWhileEveryScratchDiskIsFull() throws IOException {
    startCluster(SCRATCH_ONLY);
    cluster.servers.forEach(server -> server.process.resetClusterVersion());

    verifyRecoveryWithFullScratchDisks();
  }

  private void verifyRecoveryWithFullScratchDisks() throws IOException {
    cluster.servers.forEach(server -> server.scratchStore.setFull(true));

    startRecovery();
    simulation.runFor(HEAL_TIMEOUT);

    assertThat(rangesById.values())
        .as("after failedAttemptCount=%s", simulation.getProbeCount("split.attempt-failed"))
        .extracting(Range::getState)
        .containsOnly(RangeState.SERVING);
    assertRecovered();
  }

  /** The reader of the log and the decoder each reserve memory for such an edit. */
  @Test
  void replaysALargeEditWithoutScratchSpace() throws IOException {
    startCluster(SCRATCH_ONLY);
    cluster.servers.forEach(server -> server.scratchStore.setFull(true));
    String value = "x".repeat(3 << 20);
    expectedRowsByRange.get(2L).put("large", value);
    log.writeEdit(2, "large", EntryType.PUT, value, null);

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("split.streamed")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoFinishedTaskAfterACoordinatorFailure(boolean isPause) throws IOException {
    startCluster(SLOW_SPLIT);
    startRecovery();
    simulation.runUntil(() -> getProgress().finishedTaskCount() >= 4, HEAL_TIMEOUT);
    SplitProgress before = getProgress();
    SimulatedProcess oldCoordinator = cluster.coordinator;
    if (isPause) {
      oldCoordinator.pause();
    } else {
      oldCoordinator.crash();
    }
    simulation.runFor(Duration.ofSeconds(3));

    cluster.startCoordinator();
    cluster.splitLog(log);
    assertRecovered();

    assertThat(before.attemptCount()).isLessThan(before.taskCount());
    assertThat(getProgress().attemptCount())
        .isLessThanOrEqualTo(before.taskCount() - before.finishedTaskCount());
    assertThat(simulation.getProbeCount("split.attempt-started")).isEqualTo(before.taskCount());
  }

  @Test
  void finishesWhenEveryAttemptIsSlowerThanTheClaimTimeout() throws IOException {
    startCluster(Map.of("split.max-bytes-per-second", "2KB", "split.claim-timeout", "100ms"));

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("split.claim-expired"))
        .isGreaterThanOrEqualTo(getProgress().taskCount());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ClaimTasks", "ReportAttempts", "WatchOutputs", "ReadResponse", "RejectOutputs"})
  void toleratesEachFaultOfEachCall(String method) throws IOException {
    startCluster(SCRATCH_ONLY);
    cluster.servers.get(1).scratchStore.setCorruptionProbability(1);
    for (NetworkFault fault : NetworkFault.values()) {
      cluster.network.injectFault(method, fault);
    }

    startRecovery();

    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  @Tag("full")
  void toleratesRandomFaults(int seed) throws IOException {
    startCluster(
        seed,
        Map.of("split.worker-memory-fraction", "0.0001", "split.replay-memory-fraction", "0.0002"));
    log.getSealedLog();
    cluster.network.setFaultProbability(0.05, method -> true);
    cluster.hdfs.setFaultProbability(0.05);
    simulation.setTaskStallProbability(0.05);
    cluster.servers.forEach(server -> server.scratchStore.setErrorProbability(0.01));

    startRecovery();
    simulation.runFor(Duration.ofSeconds(10));
    cluster.hdfs.setFaultProbability(0);

    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsCallsInProportionToTasksAndNotToRanges(boolean hasLocators) throws IOException {
    startCluster(Map.of());
    for (long id = 10; id < 110; id++) {
      expectedRowsByRange.put(id, new TreeMap<>());
      log.writeEdits(id, 3, expectedRowsByRange.get(id));
    }
    log.getSealedLog();
    if (!hasLocators) {
      log.removeLocators();
    }
    List<String> openedPaths = new ArrayList<>();
    cluster.hdfs.addFaultInjector(
        (process, operation, path) -> {
          // A task of the open file first looks for its prefix copy, which does not exist here.
          if (operation == FileOperation.OPEN && PrefixCopy.parsePath(path).isEmpty()) {
            openedPaths.add(path);
          }
          return null;
        });

    cluster.splitLog(log);
    for (long id : expectedRowsByRange.keySet()) {
      openRange(getOwner(), id);
    }
    assertRecovered();

    long taskCount = getProgress().taskCount();
    assertThat(openedPaths).hasSize(hasLocators ? 0 : (int) taskCount);
    assertThat(cluster.network.getCallCount("ReadResponse")).isLessThanOrEqualTo(taskCount);
    assertThat(cluster.network.getCallCount("WatchOutputs")).isLessThanOrEqualTo(taskCount + 1);
    assertThat(cluster.network.getCallCount("ClaimTasks")).isLessThanOrEqualTo(taskCount + 12);
  }

  @Test
  void refusesAFetchThatEndsBeforeItsLastBlock() throws IOException {
    startCluster(Map.of());
    SplitWorker worker = cluster.servers.get(1).worker;
    LogExtent file = log.getSealedLog().getExtents(0);
    SplitTask.Builder task = SplitTask.newBuilder().putAllFlushedCounters(log.flushedCounters);
    task.getSpanBuilder()
        .setIncarnation(log.incarnation)
        .setPath(file.getPath())
        .setFileLength(file.getLength())
        .setEnd(file.getLength());
    TaskOutput output = worker.runPrivateTask(task.build());
    List<byte[]> frames = new ArrayList<>();
    worker.readAllBlocks(
        FetchBlocksRequest.newBuilder()
            .setOutputId(output.getId())
            .setTask(task)
            .setIsCompressed(true)
            .build(),
        (frame, offset, length) -> frames.add(Arrays.copyOfRange(frame, offset, offset + length)));
    String endpoint = cluster.servers.get(1).process.getHost() + ":9";
    cluster
        .servers
        .get(1)
        .transport
        .getBulkStreams()
        .listen(
            endpoint,
            (request, response) -> {
              for (byte[] frame : frames.subList(0, frames.size() - 1)) {
                response.acceptFrame(frame, 0, frame.length);
              }
            });
    PieceFetcher fetcher =
        new PieceFetcher(cluster.settings, getOwner().transport, getOwner().worker);

    assertThatIOException()
        .isThrownBy(
            () ->
                fetcher.fetchPieces(
                    output.toBuilder().setBulkEndpoint(endpoint).build(),
                    task.build(),
                    new CompletableFuture<>(),
                    block -> {}))
        .withMessageContaining("expectedByteCount");
  }

  private void splitWholeLog() throws IOException {
    cluster.splitLog(log);
    simulation.runUntil(
        () -> getProgress().finishedTaskCount() == getProgress().taskCount(), HEAL_TIMEOUT);
  }

  private SplitProgress getProgress() {
    return cluster.queue.getStatus(log.incarnation).progress();
  }
}
