package io.froe.coordinator.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import io.froe.coordinator.assignment.LoadTracker;
import io.froe.coordinator.assignment.RangeLoad;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.split.SplitProgress;
import io.froe.coordinator.split.SplitStatus;
import io.froe.coordinator.split.SplitTaskQueue;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.LogExtent;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.protocol.RecoveryEvent.Phase;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerDead;
import io.froe.runtime.Environment;
import io.froe.runtime.ErrorSummaries;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Follows each recovery through its phases, for status output and the log. Nothing that it holds
 * affects a decision. Confined to the event loop.
 */
public final class RecoveryTimelines implements CatalogListener {
  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(10);

  /** The split queue is polled so that the end of the split is known within 2% of its duration. */
  private static final int POLL_DELAY_GROWTH_DIVISOR = 50;

  private static final Duration MAX_POLL_DELAY = Duration.ofSeconds(1);

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final SplitTaskQueue splitQueue;
  private final LoadTracker loads;
  private final FailureTimes failureTimes;
  private final long termStartMicros;
  private final Map<Long, Recovery> recoveriesByIncarnation = new LinkedHashMap<>();
  private final ListMultimap<Long, Recovery> recoveriesByWaitingRangeId =
      MultimapBuilder.hashKeys().arrayListValues(1).build();

  public RecoveryTimelines(
      Environment environment,
      CatalogLog log,
      SplitTaskQueue splitQueue,
      LoadTracker loads,
      FailureTimes failureTimes) {
    this.failureTimes = failureTimes;

    this.environment = environment;
    this.log = log;
    this.splitQueue = splitQueue;
    this.loads = loads;
    catalog = log.getCatalog();
    termStartMicros = environment.getWallMicros();
  }

  /** Rebuilds the timelines that earlier coordinators began. */
  public void restoreTimelines() {
    for (CatalogServer server : catalog.getServers()) {
      if (server.isLive()) {
        continue;
      }
      Recovery recovery = getRecovery(server);
      if (server.getHealedRecovery().isPresent()) {
        recovery.events.addAll(server.getHealedRecovery().get().getEventsList());
        continue;
      }
      recovery.restorePhase(Phase.SUSPECTED, server.getFencing().getTimeMicros());
      if (server.isDead()) {
        if (server.getDeath().getSealedAtMicros() != 0) {
          recovery.restorePhase(Phase.SEALED, server.getDeath().getSealedAtMicros());
        }
        recovery.restorePhase(Phase.DECLARED_DEAD, server.getDeath().getTimeMicros());
      }
      if (!server.isRetired()) {
        completePhase(recovery, Phase.RESUMED);
        if (server.isDead()) {
          trackRanges(recovery);
        }
      }
    }
  }

  /**
   * Returns the recoveries, oldest first, with the split attempts of incarnation {@code
   * attemptsOf}.
   */
  public List<RecoveryStatus> createStatuses(long attemptsOf) {
    return recoveriesByIncarnation.values().stream()
        .map(recovery -> createStatus(recovery, attemptsOf))
        .toList();
  }

  /** Returns the recoveries whose ranges do not all serve yet. */
  public List<RecoveryStatus> createActiveStatuses() {
    return recoveriesByIncarnation.values().stream()
        .filter(recovery -> !recovery.server.isDead() || !recovery.waitingRangeIds.isEmpty())
        .map(recovery -> createStatus(recovery, 0))
        .toList();
  }

  /** Returns the hosts for whose replicas some seal waits, in order. */
  public List<String> listAwaitedHosts() {
    return recoveriesByIncarnation.values().stream()
        .filter(recovery -> !recovery.server.hasSealedLog())
        .flatMap(recovery -> recovery.awaitedHosts.stream())
        .distinct()
        .sorted()
        .toList();
  }

  public void examineRange(RangeDescriptor range, RangeLoad load) {
    if (load.getReport().getState() == RangeState.SERVING) {
      removeWaitingRange(range.getId());
    } else if (!load.getReport().getBlockingError().isEmpty()) {
      recoveriesByWaitingRangeId
          .get(range.getId())
          .forEach(recovery -> recovery.blockedRangeIds.add(range.getId()));
    }
  }

  long takeFailureMicros(CatalogServer server) {
    return failureTimes.takeFailureMicros(server.getIncarnation());
  }

  /** Only witnesses can date a failure that preceded this term. They may report after the fence. */
  void recordSilence(long incarnation, Duration silence) {
    long answerMicros = environment.getWallMicros() - TimeUnit.MICROSECONDS.convert(silence);
    // A later time is only when a new witness began to ask.
    if (answerMicros >= termStartMicros) {
      return;
    }
    CatalogServer server = catalog.findServer(incarnation);
    if (server == null) {
      return;
    }
    if (server.isLive()) {
      failureTimes.recordLastAnswer(incarnation, answerMicros);
    } else if (getRecovery(server).failedAtMicros == 0) {
      getRecovery(server).failedAtMicros =
          Math.min(answerMicros, server.getFencing().getTimeMicros());
    }
  }

  void setSealError(CatalogServer server, String error) {
    getRecovery(server).sealError = error;
  }

  void markSlowSeal(CatalogServer server) {
    if (server.isAwaitingSeal() && getRecovery(server).sealError.isEmpty()) {
      setSealError(server, "the file store can neither close nor read an open file of the log");
    }
  }

  void setAwaitedHosts(CatalogServer server, Set<String> hosts) {
    getRecovery(server).awaitedHosts = hosts;
  }

  void markSealed(CatalogServer server) {
    setAwaitedHosts(server, Set.of());
    completePhase(getRecovery(server), Phase.SEALED);
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    recoveriesByIncarnation.keySet().removeIf(other -> catalog.findServer(other) == null);
    completePhase(getRecovery(server), Phase.SUSPECTED);
  }

  @Override
  public void onServerDead(CatalogServer server) {
    Recovery recovery = getRecovery(server);
    log.runWhenDurable(
        recovery.completePhase(Phase.DECLARED_DEAD, server.getDeath().getTimeMicros()));
    trackRanges(recovery);
  }

  @Override
  public void onLogReplaced(CatalogServer server) {
    measureLog(getRecovery(server));
  }

  @Override
  public void onRangeAssigned(RangeDescriptor range) {
    for (Recovery recovery : recoveriesByWaitingRangeId.get(range.getId())) {
      recovery.unassignedRangeIds.remove(range.getId());
      completeRangePhases(recovery);
    }
  }

  @Override
  public void onRangeRemoved(RangeDescriptor range) {
    removeWaitingRange(range.getId());
  }

  @Override
  public void onLogRetired(CatalogServer server) {
    Recovery recovery = getRecovery(server);
    List.copyOf(recovery.waitingRangeIds).forEach(this::removeWaitingRange);
    updateSplitStatus(recovery);
    completePhase(recovery, Phase.RETIRED);
  }

  private Recovery getRecovery(CatalogServer server) {
    return recoveriesByIncarnation.computeIfAbsent(
        server.getIncarnation(), unused -> new Recovery(server));
  }

  private static void measureLog(Recovery recovery) {
    ServerDead death = recovery.server.getDeath();
    recovery.logFileCount = death.getLog().getExtentsCount();
    recovery.logBytes =
        death.getLog().getExtentsList().stream().mapToLong(LogExtent::getUncompressedLength).sum();
    recovery.storedBytes =
        death.getLog().getExtentsList().stream().mapToLong(LogExtent::getLength).sum();
  }

  private void trackRanges(Recovery recovery) {
    measureLog(recovery);
    for (long rangeId : recovery.server.getPendingRangeIds()) {
      recovery.waitingRangeIds.add(rangeId);
      recoveriesByWaitingRangeId.put(rangeId, recovery);
      if (catalog.getRange(rangeId).getOwner() == 0) {
        recovery.unassignedRangeIds.add(rangeId);
      }
    }
    completeRangePhases(recovery);
    schedulePoll(recovery, MIN_POLL_DELAY);
  }

  private void removeWaitingRange(long rangeId) {
    for (Recovery recovery : recoveriesByWaitingRangeId.removeAll(rangeId)) {
      recovery.unassignedRangeIds.remove(rangeId);
      recovery.waitingRangeIds.remove(rangeId);
      recovery.blockedRangeIds.remove(rangeId);
      completeRangePhases(recovery);
    }
  }

  private void completeRangePhases(Recovery recovery) {
    if (recovery.unassignedRangeIds.isEmpty()) {
      completePhase(recovery, Phase.REASSIGNED);
    }
    if (recovery.waitingRangeIds.isEmpty()) {
      updateSplitStatus(recovery);
      completePhase(recovery, Phase.SPLIT);
      completePhase(recovery, Phase.REPLAYED);
    }
  }

  private void schedulePoll(Recovery recovery, Duration delay) {
    if (recovery.hasPhase(Phase.REPLAYED)) {
      return;
    }
    Duration nextDelay =
        delay.compareTo(MAX_POLL_DELAY) < 0
            ? delay.plus(delay.dividedBy(POLL_DELAY_GROWTH_DIVISOR))
            : delay;
    log.getLoop()
        .schedule(
            delay,
            () -> {
              updateSplitStatus(recovery);
              SplitProgress progress = recovery.split.progress();
              if (progress.taskCount() > 0
                  && progress.finishedTaskCount() == progress.taskCount()
                  && recovery.hasPhase(Phase.REASSIGNED)
                  // After a takeover, each owner that reconnects can add tasks.
                  && !recovery.hasPhase(Phase.RESUMED)) {
                completePhase(recovery, Phase.SPLIT);
              }
              schedulePoll(recovery, nextDelay);
            });
  }

  /** Keeps the last status, because the queue forgets a retired log. */
  private void updateSplitStatus(Recovery recovery) {
    SplitStatus status = splitQueue.getStatus(recovery.server.getIncarnation());
    if (status.progress().taskCount() > 0) {
      recovery.split = status;
    }
  }

  private void completePhase(Recovery recovery, Phase phase) {
    if (!recovery.hasPhase(phase)) {
      log.runWhenDurable(recovery.completePhase(phase, environment.getWallMicros()));
      if (phase == Phase.REPLAYED || phase == Phase.RETIRED) {
        // A listener must not change the catalog.
        log.getLoop().execute(() -> recordFigures(recovery));
      }
    }
  }

  private void recordFigures(Recovery recovery) {
    if (catalog.findServer(recovery.server.getIncarnation()) != null) {
      log.appendRecord(CatalogRecord.newBuilder().setRecoveryHealed(createStatus(recovery, 0)));
    }
  }

  private RecoveryStatus createStatus(Recovery recovery, long attemptsOf) {
    return recovery
        .server
        .getHealedRecovery()
        .orElseGet(() -> measureProgress(recovery))
        .toBuilder()
        .clearEvents()
        .addAllEvents(recovery.events)
        .setFailedAtMicros(recovery.failedAtMicros)
        .addAllAttempts(
            recovery.server.getIncarnation() == attemptsOf
                ? recovery.split.describeAttempts()
                : List.of())
        .build();
  }

  private RecoveryStatus measureProgress(Recovery recovery) {
    CatalogServer server = recovery.server;
    SplitProgress progress = recovery.split.progress();
    int rangeCount = server.isDead() ? server.getLostRangeCount() : server.getRangeIds().size();
    String blockingError =
        server.isAwaitingSeal()
            ? recovery.sealError
            : findRangeError(recovery)
                .orElse(recovery.waitingRangeIds.isEmpty() ? "" : progress.error());
    return RecoveryStatus.newBuilder()
        .setServer(server.getAddress())
        .setReason(server.getFencing().getReason())
        .setIsIncomplete(server.isRetired() && !recovery.hasPhase(Phase.REPLAYED))
        .setRangeCount(rangeCount)
        .setServingRangeCount(server.isDead() ? rangeCount - recovery.waitingRangeIds.size() : 0)
        .setLogFileCount(recovery.logFileCount)
        .setLogBytes(recovery.logBytes)
        .setTaskCount(progress.taskCount())
        .setFinishedTaskCount(progress.finishedTaskCount())
        .setSplitBytes(recovery.convertToLogBytes(progress.totalBytes()))
        .setRemainingBytes(
            recovery.hasPhase(Phase.REPLAYED)
                ? 0
                : recovery.convertToLogBytes(progress.totalBytes() - progress.finishedBytes()))
        .setAttemptCount(progress.attemptCount())
        .setBlockingError(ErrorSummaries.summarizeMessage(blockingError))
        .build();
  }

  /** Visits no waiting range that is neither isolated nor blocked, and stops at the first error. */
  private Optional<String> findRangeError(Recovery recovery) {
    Set<Long> isolatedIds = catalog.getIsolatedRangeIds();
    Set<Long> waitingIds = recovery.waitingRangeIds;
    Long isolatedId =
        Iterables.getFirst(
            isolatedIds.size() < waitingIds.size()
                ? Sets.intersection(isolatedIds, waitingIds)
                : Sets.intersection(waitingIds, isolatedIds),
            null);
    if (isolatedId != null) {
      return Optional.of(
          "range="
              + isolatedId
              + ": "
              + WorkFailures.describeIsolation(catalog.getRange(isolatedId)));
    }
    for (Iterator<Long> rangeIds = recovery.blockedRangeIds.iterator(); rangeIds.hasNext(); ) {
      String error = loads.getLoad(rangeIds.next()).getReport().getBlockingError();
      if (!error.isEmpty()) {
        return Optional.of(error);
      }
      rangeIds.remove();
    }
    return Optional.empty();
  }
}
