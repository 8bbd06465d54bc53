package io.froe.coordinator.split;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import com.google.common.net.HostAndPort;
import io.froe.coordinator.split.LongPolls.Poll;
import io.froe.coordinator.split.Task.State;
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
import io.froe.protocol.TaskOutput;
import io.froe.protocol.WatchOutputsRequest;
import io.froe.protocol.WatchOutputsResponse;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.storage.logsplit.SplitSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Matches split tasks with workers during one term.
 *
 * <p>Invariant: a task is FINISHED exactly if the listed outputs cover it. Otherwise it is queued,
 * or a timer will queue it. An attempt is never cancelled: after its deadline a second one runs
 * beside it and the first output counts, so tasks that are all slower than the deadline finish.
 *
 * <p>A state machine without locks: its inputs are calls and timers on {@code eventThread}, where
 * its futures complete.
 */
final class TaskScheduler {
  private static final Logger logger = LoggerFactory.getLogger(TaskScheduler.class);
  private static final int MAX_BACKOFF_FACTOR = 8;

  /** Each owner reads the whole span of a fallback output, so other workers are tried first. */
  private static final int MAX_UNSTORED_ATTEMPTS = 3;

  /** How long outputs of an unknown log are kept: a new coordinator may still be sealing it. */
  private static final Duration UNKNOWN_LOG_RETENTION = Duration.ofMinutes(1);

  private final Environment environment;
  private final EventTimer timer;
  private final long taskBytes;
  private final Duration claimTimeout;
  private final Duration retryDelay;
  private final LongPolls<ClaimTasksRequest, ClaimTasksResponse> claims;
  private final LongPolls<WatchOutputsRequest, WatchOutputsResponse> watches;
  private final WatchRounds watchRounds;
  private final QueuedTasks queuedTasks = new QueuedTasks();
  private final Map<Long, LogSplit> logs = new LinkedHashMap<>();
  private final Map<Long, String> hostsByWorker = new HashMap<>();
  private final Set<Long> removedWorkers = new HashSet<>();

  /** The servers that may hold outputs from an earlier term and have not reported them. */
  private final Set<Long> awaitedWorkers;

  TaskScheduler(
      Environment environment,
      Settings settings,
      Executor eventThread,
      Collection<Long> liveServers) {
    this.environment = environment;
    timer = new EventTimer(environment, eventThread);
    taskBytes = Math.max(1, settings.get(SplitSettings.TASK_SIZE));
    claimTimeout = settings.get(SplitSettings.CLAIM_TIMEOUT);
    retryDelay = settings.get(SplitSettings.RETRY_DELAY);
    claims = new LongPolls<>(timer, settings.get(SplitSettings.POLL_TIMEOUT));
    watches = new LongPolls<>(timer, settings.get(SplitSettings.POLL_TIMEOUT));
    watchRounds = new WatchRounds(environment, timer, this::answerWatches);
    awaitedWorkers = new HashSet<>(liveServers);
    scheduleUpdate(settings.get(SplitSettings.TAKEOVER_GRACE), awaitedWorkers::clear);
  }

  void addExtent(long incarnation, LogExtent extent, Map<Long, Long> flushedCounters) {
    LogSplit log = logs.computeIfAbsent(incarnation, this::createLog);
    log.setFlushedCounters(flushedCounters);
    queueExtent(log, extent);
    dispatchTasks();
  }

  void setSealedLog(long incarnation, SealedLog sealedLog, Map<Long, Long> flushedCounters) {
    LogSplit log = logs.computeIfAbsent(incarnation, this::createLog);
    log.setFlushedCounters(flushedCounters);
    log.retainExtents(sealedLog.getExtentsList()).forEach(this::cancelTask);
    sealedLog.getExtentsList().forEach(extent -> queueExtent(log, extent));
    dispatchTasks();
  }

  void predictDemand(long incarnation, Map<Long, LogPosition> startsByEpoch) {
    LogSplit log = logs.computeIfAbsent(incarnation, this::createLog);
    log.demand.setPrediction(startsByEpoch);
    applyDemand(log);
  }

  void addStreamedEpochs(long incarnation, Set<Long> epochs) {
    logs.computeIfAbsent(incarnation, this::createLog).demand.addStreamedEpochs(epochs);
  }

  void addDemand(long incarnation, Map<Long, LogPosition> startsByEpoch) {
    LogSplit log = logs.get(incarnation);
    if (log != null && log.demand.addRequest(startsByEpoch)) {
      applyDemand(log);
    }
  }

  void removeLog(long incarnation) {
    LogSplit log = logs.remove(incarnation);
    if (log != null) {
      log.getTasks().forEach(this::cancelTask);
      // A worker may have stored an output since its claim, and then claims again with that log.
      claims.getPolls().stream()
          .filter(
              claim ->
                  log.workers.contains(claim.request.getWorker().getIncarnation())
                      || claim.request.getHeldLogsList().contains(incarnation))
          .forEach(claim -> answerClaim(claim, ClaimTasksResponse.newBuilder()));
    }
  }

  void removeWorker(long worker) {
    removedWorkers.add(worker);
    hostsByWorker.remove(worker);
    awaitedWorkers.remove(worker);
    for (LogSplit log : logs.values()) {
      removeOutputs(log, output -> output.getWorker().getIncarnation() == worker);
      for (Task task : log.getTasks()) {
        if (task.state == State.CLAIMED && task.lastWorker == worker) {
          environment.reachProbe("split.claim-of-removed-worker");
          queueForOtherWorker(task);
        }
      }
    }
    dispatchTasks();
  }

  /** Returns the state of each log by incarnation. */
  Map<Long, SplitStatus> createStatuses() {
    return ImmutableMap.copyOf(Maps.transformValues(logs, LogSplit::getStatus));
  }

  CompletableFuture<ClaimTasksResponse> claimTasks(ClaimTasksRequest request) {
    long worker = request.getWorker().getIncarnation();
    Poll<ClaimTasksRequest, ClaimTasksResponse> claim =
        claims.addPoll(request, ClaimTasksResponse.getDefaultInstance());
    if (!hostsByWorker.containsKey(worker) && !removedWorkers.contains(worker)) {
      claim.response.complete(ClaimTasksResponse.newBuilder().setNeedsRegistration(true).build());
    } else if (!logs.keySet().containsAll(request.getHeldLogsList())) {
      answerClaim(claim, ClaimTasksResponse.newBuilder());
    } else {
      dispatchTasks(List.of(claim));
    }
    return claim.response;
  }

  void reportAttempts(ReportAttemptsRequest request) {
    long worker = request.getWorker().getIncarnation();
    if (removedWorkers.contains(worker)) {
      environment.reachProbe("split.report-of-removed-worker");
      return;
    }
    List<TaskOutput> outputs = new ArrayList<>(request.getOutputsList());
    for (FailedAttempt failure : request.getFailuresList()) {
      if (recordFailure(worker, failure) >= MAX_UNSTORED_ATTEMPTS && failure.hasFallbackOutput()) {
        environment.reachProbe("split.left-to-owners");
        outputs.add(failure.getFallbackOutput());
      }
    }
    for (TaskOutput output : outputs) {
      long incarnation = output.getSpan().getIncarnation();
      if (request.getIsRegistration()) {
        environment.reachProbe("split.output-relearned");
        logs.computeIfAbsent(incarnation, this::createUnknownLog);
      }
      LogSplit log = logs.get(incarnation);
      if (log != null) {
        log.addOutput(output);
        log.workers.add(worker);
        if (finishCoveredTasks(log, output.getSpan(), worker) && log.isFinished()) {
          finishSplit(output.getSpan().getIncarnation(), log);
        }
      }
    }
    watchRounds.requestRound();
    if (request.getIsRegistration()) {
      hostsByWorker.put(
          worker, HostAndPort.fromString(request.getWorker().getEndpoint()).getHost());
      awaitedWorkers.remove(worker);
      dispatchTasks();
    }
  }

  CompletableFuture<WatchOutputsResponse> watchOutputs(WatchOutputsRequest request) {
    Poll<WatchOutputsRequest, WatchOutputsResponse> watch =
        watches.addPoll(
            request,
            WatchOutputsResponse.newBuilder()
                .setListId(request.getListId())
                .setNextIndex(request.getNextIndex())
                .setError(request.getError())
                .build());
    addDemand(request.getIncarnation(), request.getStartPositionsMap());
    LogSplit log = logs.get(request.getIncarnation());
    if (log != null && log.isFinished()) {
      answerWatchIfChanged(watch);
    }
    if (!watch.response.isDone()) {
      watchRounds.requestRound();
    }
    return watch.response;
  }

  void rejectOutputs(RejectOutputsRequest request) {
    LogSplit log = logs.get(request.getIncarnation());
    if (log != null) {
      Set<Long> ids = ImmutableSet.copyOf(request.getOutputIdsList());
      removeOutputs(log, output -> ids.contains(output.getId()));
      dispatchTasks();
    }
  }

  private LogSplit createLog(long incarnation) {
    LogSplit log = new LogSplit(incarnation, environment.nextRandomLong());
    watches.getPolls().stream()
        .filter(watch -> watch.request.getIncarnation() == incarnation)
        .forEach(watch -> log.demand.addRequest(watch.request.getStartPositionsMap()));
    return log;
  }

  private void applyDemand(LogSplit log) {
    log.getTasks().stream()
        .filter(task -> task.state == State.DEFERRED || task.state == State.QUEUED)
        .forEach(this::queueIfDemanded);
    dispatchTasks();
  }

  private void queueIfDemanded(Task task) {
    queuedTasks.setState(task, task.log.demand.needsTask(task) ? State.QUEUED : State.DEFERRED);
  }

  private LogSplit createUnknownLog(long incarnation) {
    LogSplit log = createLog(incarnation);
    scheduleUpdate(
        UNKNOWN_LOG_RETENTION,
        () -> {
          if (!log.isNeeded() && log.equals(logs.get(incarnation))) {
            environment.reachProbe("split.unknown-log-expired");
            removeLog(incarnation);
          }
        });
    return log;
  }

  private void queueExtent(LogSplit log, LogExtent extent) {
    List<Task> tasks = log.addExtent(extent, taskBytes);
    tasks.forEach(this::queueIfDemanded);
    if (!tasks.isEmpty()) {
      finishCoveredTasks(log, tasks.get(0).span, Task.NO_WORKER);
    }
  }

  private void cancelTask(Task task) {
    queuedTasks.setState(task, State.CANCELLED);
  }

  /** Returns whether any task has finished. */
  private boolean finishCoveredTasks(LogSplit log, LogSpan span, long worker) {
    RangeSet<Long> coverage = log.getCoverage(span);
    boolean hasFinishedTask = false;
    for (Task task : log.getExtentTasks(span)) {
      if (task.state != State.FINISHED && coverage.encloses(LogSplit.toRange(task.span))) {
        queuedTasks.setState(task, State.FINISHED);
        task.recordEnd(worker, environment.getWallMicros());
        task.error = "";
        hasFinishedTask = true;
      }
    }
    return hasFinishedTask;
  }

  /** No later output could join these answers, so they wait for no round. */
  private void finishSplit(long incarnation, LogSplit log) {
    watches.getPolls().stream()
        .filter(watch -> watch.request.getIncarnation() == incarnation)
        .forEach(this::answerWatchIfChanged);
    logger.info("Split the log of incarnation={}: {}", incarnation, log.getProgress());
  }

  private void removeOutputs(LogSplit log, Predicate<TaskOutput> condition) {
    for (TaskOutput output : log.removeOutputs(condition)) {
      RangeSet<Long> coverage = log.getCoverage(output.getSpan());
      for (Task task : log.getExtentTasks(output.getSpan())) {
        if (task.state == State.FINISHED && !coverage.encloses(LogSplit.toRange(task.span))) {
          environment.reachProbe("split.output-lost");
          task.lastWorker = output.getWorker().getIncarnation();
          queueForOtherWorker(task);
        }
      }
    }
  }

  /** Returns the number of attempts of the failed task, or 0 if it needs no other. */
  private int recordFailure(long worker, FailedAttempt failure) {
    LogSplit log = logs.get(failure.getSpan().getIncarnation());
    if (log == null) {
      return 0;
    }
    for (Task task : log.getExtentTasks(failure.getSpan())) {
      if (task.span.equals(failure.getSpan()) && task.state != State.FINISHED) {
        task.error = failure.getError();
        log.invalidateStatus();
        if (task.lastWorker == worker) {
          scheduleNextAttempt(task, retryDelay, "split.retry-after-failure");
        }
        return task.attemptCount;
      }
    }
    return 0;
  }

  /** Queues {@code task} after a multiple of {@code baseDelay}, unless its state has moved on. */
  private void scheduleNextAttempt(Task task, Duration baseDelay, String probe) {
    int attemptCount = task.attemptCount;
    scheduleUpdate(
        Backoff.computeMaxDelay(
            baseDelay, baseDelay.multipliedBy(MAX_BACKOFF_FACTOR), Math.max(0, attemptCount - 1)),
        () -> {
          if (task.state == State.CLAIMED && task.attemptCount == attemptCount) {
            environment.reachProbe(probe);
            queueForOtherWorker(task);
          }
        });
  }

  private void queueForOtherWorker(Task task) {
    task.recordEnd(Task.NO_WORKER, environment.getWallMicros());
    task.avoidUntilNanos = environment.getMonotonicNanos() + claimTimeout.toNanos();
    queueIfDemanded(task);
    scheduleUpdate(claimTimeout, () -> {});
  }

  private void scheduleUpdate(Duration delay, Runnable update) {
    timer.scheduleEvent(
        delay,
        () -> {
          update.run();
          dispatchTasks();
        });
  }

  private void dispatchTasks() {
    if (!queuedTasks.isEmpty()) {
      dispatchTasks(claims.getPolls());
    }
  }

  /** Hands out tasks in rounds of one per claim: all local matches first, then the others. */
  private void dispatchTasks(List<Poll<ClaimTasksRequest, ClaimTasksResponse>> candidates) {
    if (!awaitedWorkers.isEmpty()) {
      return;
    }
    List<ClaimTasksResponse.Builder> responses = new ArrayList<>();
    candidates.forEach(claim -> responses.add(ClaimTasksResponse.newBuilder()));
    for (boolean requiresLocality : new boolean[] {true, false}) {
      for (boolean hasAssigned = true; hasAssigned; ) {
        hasAssigned = false;
        for (int i = 0; i < candidates.size(); i++) {
          ClaimTasksRequest request = candidates.get(i).request;
          if (responses.get(i).getTasksCount() < request.getFreeSlotCount()) {
            Task task = assignTask(request.getWorker(), requiresLocality);
            if (task != null) {
              responses.get(i).addTasks(task.log.describeTask(task));
              hasAssigned = true;
            }
          }
        }
      }
    }
    for (int i = 0; i < candidates.size(); i++) {
      if (responses.get(i).getTasksCount() > 0) {
        answerClaim(candidates.get(i), responses.get(i));
      }
    }
  }

  private @Nullable Task assignTask(ServerAddress address, boolean requiresLocality) {
    long worker = address.getIncarnation();
    String host = hostsByWorker.get(worker);
    if (host == null) {
      return null;
    }
    long nowNanos = environment.getMonotonicNanos();
    Task task = queuedTasks.findTask(worker, requiresLocality ? host : null, nowNanos);
    if (task != null) {
      queuedTasks.setState(task, State.CLAIMED);
      task.log.workers.add(worker);
      task.recordClaim(address, environment.getWallMicros());
      environment.getMeterRegistry().counter("froe.split.claims").increment();
      environment.reachProbe("split.task-claimed");
      scheduleNextAttempt(task, claimTimeout, "split.claim-expired");
    }
    return task;
  }

  private void answerClaim(
      Poll<ClaimTasksRequest, ClaimTasksResponse> claim, ClaimTasksResponse.Builder response) {
    claim.request.getHeldLogsList().stream()
        .filter(incarnation -> !logs.containsKey(incarnation))
        .forEach(response::addObsoleteLogs);
    claim.response.complete(response.build());
  }

  private int answerWatches() {
    List<Poll<WatchOutputsRequest, WatchOutputsResponse>> polls = watches.getPolls();
    polls.forEach(this::answerWatchIfChanged);
    return polls.size();
  }

  private void answerWatchIfChanged(Poll<WatchOutputsRequest, WatchOutputsResponse> watch) {
    WatchOutputsRequest request = watch.request;
    LogSplit log = logs.get(request.getIncarnation());
    if (log == null) {
      return;
    }
    boolean isIndexValid = request.getListId() == log.getListId();
    WatchOutputsResponse response =
        WatchOutputsResponse.newBuilder()
            .setListId(log.getListId())
            .setNextIndex(log.getNextOutputIndex())
            .addAllOutputs(log.getOutputsFrom(isIndexValid ? request.getNextIndex() : 0))
            .setError(log.getError())
            .build();
    if (response.getOutputsCount() > 0 || !response.getError().equals(request.getError())) {
      watch.response.complete(response);
    }
  }
}
