package io.froe.testing.controlplane;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.log.LogPositions;
import io.froe.protocol.ClaimTasksRequest;
import io.froe.protocol.ClaimTasksResponse;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogSpan;
import io.froe.protocol.PendingLog;
import io.froe.protocol.ReportAttemptsRequest;
import io.froe.protocol.SealedLog;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.SplitQueueServiceGrpc;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.protocol.WatchOutputsRequest;
import io.froe.runtime.Environment;
import io.froe.server.hosting.CoordinatorLocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The part that a {@link StubServer} plays in a log split. As a worker it claims tasks and reports
 * them without reading. As an owner it waits until outputs cover a log, without fetching them.
 */
final class StubSplitter {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration TASK_DURATION = Duration.ofMillis(100);
  private static final int SLOT_COUNT = 2;

  private final Environment environment;
  private final Executor eventThread;
  private final CoordinatorLocator locator;
  private final ServerAddress address;
  private final List<TaskOutput> outputs = new ArrayList<>();
  private final Map<Long, CompletableFuture<Void>> coverageByIncarnation = new HashMap<>();

  StubSplitter(
      Environment environment,
      Executor eventThread,
      CoordinatorLocator locator,
      ServerAddress address) {
    this.environment = environment;
    this.eventThread = eventThread;
    this.locator = locator;
    this.address = address;
  }

  void claimTasks() {
    ClaimTasksRequest request =
        ClaimTasksRequest.newBuilder().setWorker(address).setFreeSlotCount(SLOT_COUNT).build();
    locator
        .callOnce(SplitQueueServiceGrpc.getClaimTasksMethod(), request, CALL_TIMEOUT)
        .thenComposeAsync(this::runTasks, eventThread)
        .whenComplete((unused, failure) -> repeatCall(failure, this::claimTasks));
  }

  CompletableFuture<Void> awaitOutputs(List<PendingLog> logs, Map<Long, SealedLog> sealedLogs) {
    return CompletableFuture.allOf(
        logs.stream()
            .map(
                log ->
                    coverageByIncarnation.computeIfAbsent(
                        log.getIncarnation(), key -> startWatch(key, sealedLogs.get(key))))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> runTasks(ClaimTasksResponse response) {
    ReportAttemptsRequest.Builder report = ReportAttemptsRequest.newBuilder().setWorker(address);
    if (response.getNeedsRegistration()) {
      return sendReport(report.setIsRegistration(true).addAllOutputs(outputs));
    }
    for (SplitTask task : response.getTasksList()) {
      report.addOutputs(
          TaskOutput.newBuilder()
              .setId(environment.nextRandomLong())
              .setSpan(task.getSpan())
              .setWorker(address));
    }
    outputs.addAll(report.getOutputsList());
    return report.getOutputsCount() == 0
        ? CompletableFuture.completedFuture(null)
        : environment.createDelay(TASK_DURATION).thenCompose(unused -> sendReport(report));
  }

  private CompletableFuture<Void> sendReport(ReportAttemptsRequest.Builder report) {
    return locator
        .callOnce(SplitQueueServiceGrpc.getReportAttemptsMethod(), report.build(), CALL_TIMEOUT)
        .thenRun(() -> {});
  }

  private CompletableFuture<Void> startWatch(long incarnation, SealedLog log) {
    Map<String, RangeSet<Long>> missingBytesByPath = new HashMap<>();
    for (LogExtent extent : log.getExtentsList()) {
      missingBytesByPath.put(
          extent.getPath(), TreeRangeSet.create(List.of(Range.closedOpen(0L, extent.getLength()))));
    }
    CompletableFuture<Void> coverage = new CompletableFuture<>();
    // A stub is no standby, so one of its epochs stands for all.
    watchOutputs(
        WatchOutputsRequest.newBuilder()
            .setIncarnation(incarnation)
            .putStartPositions(0, LogPositions.START),
        missingBytesByPath,
        coverage);
    return coverage;
  }

  private void watchOutputs(
      WatchOutputsRequest.Builder request,
      Map<String, RangeSet<Long>> missingBytesByPath,
      CompletableFuture<Void> coverage) {
    if (missingBytesByPath.values().stream().allMatch(RangeSet::isEmpty)) {
      coverage.complete(null);
      return;
    }
    locator
        .callOnce(SplitQueueServiceGrpc.getWatchOutputsMethod(), request.build(), CALL_TIMEOUT)
        .thenAcceptAsync(
            response -> {
              request.setListId(response.getListId()).setNextIndex(response.getNextIndex());
              for (TaskOutput output : response.getOutputsList()) {
                LogSpan span = output.getSpan();
                missingBytesByPath
                    .getOrDefault(span.getPath(), TreeRangeSet.create())
                    .remove(Range.closedOpen(span.getStart(), span.getEnd()));
              }
            },
            eventThread)
        .whenComplete(
            (unused, failure) ->
                repeatCall(failure, () -> watchOutputs(request, missingBytesByPath, coverage)));
  }

  private void repeatCall(Throwable failure, Runnable call) {
    environment.schedule(
        failure == null ? Duration.ZERO : RETRY_DELAY, () -> eventThread.execute(call));
  }
}
