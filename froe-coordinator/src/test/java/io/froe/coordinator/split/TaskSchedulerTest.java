package io.froe.coordinator.split;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogPositions;
import io.froe.protocol.ClaimTasksRequest;
import io.froe.protocol.ClaimTasksResponse;
import io.froe.protocol.FailedAttempt;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogPosition;
import io.froe.protocol.LogSpan;
import io.froe.protocol.RejectOutputsRequest;
import io.froe.protocol.ReportAttemptsRequest;
import io.froe.protocol.SealedLog;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.protocol.WatchOutputsRequest;
import io.froe.protocol.WatchOutputsResponse;
import io.froe.runtime.Settings;
import io.froe.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private static final long LOG = 900;
  private static final Map<Long, Long> COUNTERS = Map.of(7L, 3L);
  private static final Settings SETTINGS =
      Settings.createFrom(
          Map.of(
              "split.task-size", "100B",
              "split.claim-timeout", "1s",
              "split.poll-timeout", "1h",
              "split.takeover-grace", "500ms"));

  private final Simulation simulation = new Simulation(1);
  private TaskScheduler scheduler = startScheduler();
  private long nextOutputId = 1;

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void cutsExtentsByUncompressedLengthAndWakesWaitingClaims() {
    registerWorkers(1, 2);
    CompletableFuture<ClaimTasksResponse> first = startClaim(1, 8);
    CompletableFuture<ClaimTasksResponse> second = startClaim(2, 8);
    assertThat(first).isNotDone();

    scheduler.addExtent(
        LOG, createExtent("a", 100).toBuilder().setUncompressedLength(400).build(), COUNTERS);

    assertThat(getSpans(first))
        .containsExactly(createSpan("a", 100, 0, 25), createSpan("a", 100, 50, 75));
    assertThat(getSpans(second))
        .containsExactly(createSpan("a", 100, 25, 50), createSpan("a", 100, 75, 100));
    assertThat(first.join().getTasks(0).getFlushedCountersMap()).isEqualTo(COUNTERS);
  }

  @Test
  void splitsOnlyWhatStandbysLackUntilAnOwnerAsksForMore() {
    registerWorkers(1);
    String path = "/sealed/0000000001.log";
    LogPosition covered = LogPosition.newBuilder().setFileNumber(1).setFileLength(170).build();
    scheduler.predictDemand(LOG, Map.of(7L, covered, 8L, covered));
    scheduler.addExtent(LOG, createExtent(path, 200), Map.of(7L, 3L, 8L, 0L));
    assertThat(getSpans(startClaim(1, 8))).containsExactly(createSpan(path, 200, 170, 200));

    var unused =
        scheduler.watchOutputs(
            WatchOutputsRequest.newBuilder()
                .setIncarnation(LOG)
                .putStartPositions(7, LogPositions.START)
                .build());

    CompletableFuture<ClaimTasksResponse> claim = startClaim(1, 8);
    assertThat(getSpans(claim))
        .containsExactly(createSpan(path, 200, 0, 100), createSpan(path, 200, 100, 170));
    assertThat(claim.join().getTasks(0).getFlushedCountersMap()).isEqualTo(COUNTERS);
  }

  @Test
  void rebuildsOnlyTheStatusesOfChangedLogs() {
    registerWorkers(1);
    sealLog(createExtent("a", 100));
    scheduler.addExtent(LOG + 1, createExtent("b", 100), COUNTERS);
    Map<Long, SplitStatus> earlier = scheduler.createStatuses();

    assertThat(getSpans(startClaim(1, 1))).extracting(LogSpan::getPath).containsExactly("a");

    assertThat(scheduler.createStatuses().get(LOG)).isNotEqualTo(earlier.get(LOG));
    assertThat(scheduler.createStatuses().get(LOG + 1)).isSameAs(earlier.get(LOG + 1));
  }

  @Test
  void prefersTasksWithLocalReplicas() {
    registerWorkers(2);
    sealLog(
        createExtent("a", 100),
        createExtent("b", 100).toBuilder().addReplicaHosts("host2").build());

    assertThat(getSpans(startClaim(2, 2))).extracting(LogSpan::getPath).containsExactly("b", "a");
  }

  @Test
  void requiresRegistrationBeforeAClaim() {
    sealLog(createExtent("a", 100));

    ClaimTasksResponse response = startClaim(1, 1).join();

    assertThat(response.getNeedsRegistration()).isTrue();
    assertThat(response.getTasksList()).isEmpty();
  }

  @Test
  void givesAnExpiredClaimToAnotherWorkerAndAcceptsTheSlowAttempt() {
    registerWorkers(1, 2);
    sealLog(createExtent("a", 100));
    LogSpan span = getSpans(startClaim(1, 1)).get(0);
    CompletableFuture<ClaimTasksResponse> sameWorker = startClaim(1, 1);
    CompletableFuture<ClaimTasksResponse> otherWorker = startClaim(2, 1);

    simulation.runFor(Duration.ofMillis(1100));
    assertThat(getSpans(otherWorker)).containsExactly(span);
    reportOutput(1, span);
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(sameWorker).isNotDone();
    assertThat(scheduler.createStatuses().get(LOG).describeAttempts())
        .extracting(attempt -> attempt.getIsAbandoned())
        .containsExactly(false, true);
    assertThat(scheduler.createStatuses().get(LOG).progress())
        .isEqualTo(new SplitProgress(1, 1, 100, 100, 2, 1, ""));
  }

  @Test
  void givesALostClaimToTheSameWorkerIfThereIsNoOther() {
    registerWorkers(1);
    sealLog(createExtent("a", 100));
    LogSpan span = getSpans(startClaim(1, 1)).get(0);
    CompletableFuture<ClaimTasksResponse> claim = startClaim(1, 1);

    simulation.runFor(Duration.ofMillis(2100));

    assertThat(getSpans(claim)).containsExactly(span);
  }

  @Test
  void queuesTheClaimsAndOutputsOfARemovedWorker() {
    registerWorkers(1, 2);
    sealLog(createExtent("a", 200));
    List<LogSpan> spans = getSpans(startClaim(1, 2));
    reportOutput(1, spans.get(0));

    scheduler.removeWorker(1);
    reportOutput(1, spans.get(1));

    assertThat(startClaim(1, 2)).isNotDone();
    assertThat(getSpans(startClaim(2, 2))).containsExactlyElementsOf(spans);
  }

  @Test
  void ignoresALateRejectionAndALateFailureOfAReplacedAttempt() {
    registerWorkers(1, 2);
    sealLog(createExtent("a", 100));
    LogSpan span = getSpans(startClaim(1, 1)).get(0);
    TaskOutput rejected = reportOutput(1, span);
    rejectOutput(rejected);
    assertThat(getSpans(startClaim(2, 1))).containsExactly(span);
    TaskOutput replacement = reportOutput(2, span);

    rejectOutput(rejected);
    reportFailure(1, span, "late failure");
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(startClaim(1, 1)).isNotDone();
    WatchOutputsResponse outputs = startWatch(WatchOutputsResponse.getDefaultInstance()).join();
    assertThat(outputs.getOutputsList()).containsExactly(replacement);
    assertThat(outputs.getError()).isEmpty();
  }

  @Test
  void publishesAFailureUntilAnAttemptSucceeds() {
    registerWorkers(1, 2);
    sealLog(createExtent("a", 100));
    LogSpan span = getSpans(startClaim(1, 1)).get(0);
    CompletableFuture<WatchOutputsResponse> watch =
        startWatch(WatchOutputsResponse.getDefaultInstance());
    CompletableFuture<ClaimTasksResponse> retry = startClaim(2, 1);

    reportFailure(1, span, "corrupt file a");
    simulation.runFor(Duration.ofMillis(300));
    assertThat(watch.getNow(null).getError()).isEqualTo("corrupt file a");
    assertThat(getSpans(retry)).containsExactly(span);
    CompletableFuture<WatchOutputsResponse> nextWatch = startWatch(watch.join());
    assertThat(nextWatch).isNotDone();
    TaskOutput output = reportOutput(2, span);

    assertThat(nextWatch.getNow(null).getOutputsList()).containsExactly(output);
    assertThat(nextWatch.join().getError()).isEmpty();
  }

  @Test
  void queuesOnlyWhatIsMissingAfterATakeover() {
    scheduler = startScheduler(1L, 2L);
    sealLog(createExtent("a", 300));
    registerWorkers(1);
    CompletableFuture<ClaimTasksResponse> claim = startClaim(1, 8);
    assertThat(claim).isNotDone();

    // Boundaries from another task size, and an output of a length that was never sealed.
    scheduler.reportAttempts(
        createReport(2)
            .setIsRegistration(true)
            .addOutputs(createOutput(2, createSpan("a", 300, 0, 150)))
            .addOutputs(createOutput(2, createSpan("a", 300, 150, 220)))
            .addOutputs(createOutput(2, createSpan("a", 400, 200, 400)))
            .build());

    assertThat(getSpans(claim)).containsExactly(createSpan("a", 300, 200, 300));
  }

  @Test
  void waitsForASilentWorkerOnlyDuringTheGracePeriod() {
    scheduler = startScheduler(1L, 2L);
    sealLog(createExtent("a", 100));
    registerWorkers(1);
    CompletableFuture<ClaimTasksResponse> claim = startClaim(1, 1);

    simulation.runFor(Duration.ofMillis(600));

    assertThat(getSpans(claim)).hasSize(1);
  }

  @Test
  void keepsOutputsThatArriveBeforeTheirLogIsSealed() {
    scheduler.reportAttempts(
        createReport(1)
            .setIsRegistration(true)
            .addOutputs(createOutput(1, createSpan("a", 100, 0, 100)))
            .build());
    CompletableFuture<ClaimTasksResponse> claim = startClaim(1, 1, LOG);

    sealLog(createExtent("a", 100));
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(claim).isNotDone();
    scheduler.removeLog(LOG);

    assertThat(claim.getNow(null).getObsoleteLogsList()).containsExactly(LOG);
  }

  @Test
  void cancelsTheTasksOfAnExtentThatWasSealedWithAnotherLength() {
    registerWorkers(1);
    scheduler.addExtent(LOG, createExtent("a", 100), COUNTERS);

    sealLog(createExtent("a", 80));

    assertThat(getSpans(startClaim(1, 8))).containsExactly(createSpan("a", 80, 0, 80));
  }

  @Test
  void claimsEachTaskOfSixHundredFilesOnce() {
    long[] workers = LongStream.rangeClosed(1, 380).toArray();
    registerWorkers(workers);
    List<CompletableFuture<ClaimTasksResponse>> claims = new ArrayList<>();
    LongStream.of(workers).forEach(worker -> claims.add(startClaim(worker, 4)));

    sealLog(
        LongStream.range(0, 600)
            .mapToObj(i -> createExtent("f" + i, 200))
            .toArray(LogExtent[]::new));
    for (int i = 0; i < workers.length; i++) {
      assertThat(getSpans(claims.get(i))).hasSizeBetween(3, 4);
      for (LogSpan span : getSpans(claims.get(i))) {
        reportOutput(workers[i], span);
      }
    }

    assertThat(scheduler.createStatuses().get(LOG).progress())
        .isEqualTo(new SplitProgress(1200, 1200, 120_000, 120_000, 1200, 380, ""));
  }

  private TaskScheduler startScheduler(Long... liveServers) {
    return new TaskScheduler(
        simulation.createProcess("coordinator" + liveServers.length),
        SETTINGS,
        Runnable::run,
        List.of(liveServers));
  }

  @Test
  void answersManyWatchesInRoundsAndNotOnceForEachOutput() {
    registerWorkers(1);
    sealLog(createExtent("a", 100 * 200));
    List<LogSpan> spans = getSpans(startClaim(1, 200));
    List<CompletableFuture<WatchOutputsResponse>> watches = new ArrayList<>();
    for (int owner = 0; owner < 500; owner++) {
      watches.add(startWatch(WatchOutputsResponse.getDefaultInstance()));
    }
    int answerCount = 0;
    int outputCount = 0;

    for (int millis = 0; millis < 500; millis++) {
      if (millis < spans.size()) {
        reportOutput(1, spans.get(millis));
      }
      simulation.runFor(Duration.ofMillis(1));
      for (int owner = 0; owner < watches.size(); owner++) {
        if (watches.get(owner).isDone()) {
          WatchOutputsResponse response = watches.get(owner).join();
          answerCount++;
          outputCount += response.getOutputsCount();
          watches.set(owner, startWatch(response));
        }
      }
    }

    assertThat(outputCount).isEqualTo(watches.size() * spans.size());
    assertThat(answerCount).isLessThanOrEqualTo(5 * watches.size());
  }

  @Test
  void answersManyWatchesOfAFinishedSplitWithoutARound() {
    registerWorkers(1);
    sealLog(createExtent("a", 100));
    LogSpan span = getSpans(startClaim(1, 1)).get(0);
    List<CompletableFuture<WatchOutputsResponse>> watches = new ArrayList<>();
    for (int owner = 0; owner < 500; owner++) {
      watches.add(startWatch(WatchOutputsResponse.getDefaultInstance()));
    }

    reportOutput(1, span);
    watches.add(startWatch(WatchOutputsResponse.getDefaultInstance()));

    assertThat(watches).allMatch(watch -> watch.isDone() && watch.join().getOutputsCount() == 1);
  }

  @Test
  void endsOnlyTheClaimsOfARemovedLogsWorkers() {
    registerWorkers(1, 2);
    sealLog(createExtent("a", 100));
    assertThat(getSpans(startClaim(1, 1))).hasSize(1);
    CompletableFuture<ClaimTasksResponse> workerClaim = startClaim(1, 1);
    CompletableFuture<ClaimTasksResponse> otherClaim = startClaim(2, 1);

    scheduler.removeLog(LOG);

    assertThat(workerClaim).isCompleted();
    assertThat(otherClaim).isNotDone();
  }

  private void sealLog(LogExtent... extents) {
    scheduler.setSealedLog(
        LOG, SealedLog.newBuilder().addAllExtents(List.of(extents)).build(), COUNTERS);
  }

  private void registerWorkers(long... workers) {
    for (long worker : workers) {
      scheduler.reportAttempts(createReport(worker).setIsRegistration(true).build());
    }
  }

  private CompletableFuture<ClaimTasksResponse> startClaim(
      long worker, int slotCount, Long... heldLogs) {
    return scheduler.claimTasks(
        ClaimTasksRequest.newBuilder()
            .setWorker(createAddress(worker))
            .setFreeSlotCount(slotCount)
            .addAllHeldLogs(List.of(heldLogs))
            .build());
  }

  private CompletableFuture<WatchOutputsResponse> startWatch(WatchOutputsResponse previous) {
    return scheduler.watchOutputs(
        WatchOutputsRequest.newBuilder()
            .setIncarnation(LOG)
            .setListId(previous.getListId())
            .setNextIndex(previous.getNextIndex())
            .setError(previous.getError())
            .build());
  }

  private TaskOutput reportOutput(long worker, LogSpan span) {
    TaskOutput output = createOutput(worker, span);
    scheduler.reportAttempts(createReport(worker).addOutputs(output).build());
    return output;
  }

  private void reportFailure(long worker, LogSpan span, String error) {
    scheduler.reportAttempts(
        createReport(worker)
            .addFailures(FailedAttempt.newBuilder().setSpan(span).setError(error))
            .build());
  }

  private void rejectOutput(TaskOutput output) {
    scheduler.rejectOutputs(
        RejectOutputsRequest.newBuilder().setIncarnation(LOG).addOutputIds(output.getId()).build());
  }

  private TaskOutput createOutput(long worker, LogSpan span) {
    return TaskOutput.newBuilder()
        .setId(nextOutputId++)
        .setSpan(span)
        .setWorker(createAddress(worker))
        .build();
  }

  private static List<LogSpan> getSpans(CompletableFuture<ClaimTasksResponse> claim) {
    assertThat(claim).isCompleted();
    return claim.join().getTasksList().stream().map(SplitTask::getSpan).toList();
  }

  private static ReportAttemptsRequest.Builder createReport(long worker) {
    return ReportAttemptsRequest.newBuilder().setWorker(createAddress(worker));
  }

  private static ServerAddress createAddress(long worker) {
    return ServerAddress.newBuilder()
        .setIncarnation(worker)
        .setEndpoint("host" + worker + ":1")
        .build();
  }

  private static LogExtent createExtent(String path, long length) {
    return LogExtent.newBuilder().setPath(path).setLength(length).build();
  }

  private static LogSpan createSpan(String path, long fileLength, long start, long end) {
    return LogSpan.newBuilder()
        .setIncarnation(LOG)
        .setPath(path)
        .setFileLength(fileLength)
        .setStart(start)
        .setEnd(end)
        .build();
  }
}
