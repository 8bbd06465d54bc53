package io.froe.coordinator.isolation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.catalog.TableDecisions;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.ReleaseReport;
import io.froe.protocol.WorkAttempt;
import io.froe.protocol.WorkFailure;
import io.froe.protocol.WorkFailuresChanged;
import io.froe.protocol.WorkReport;
import io.froe.runtime.Environment;
import io.froe.storage.range.context.WorkTracker;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the catalog which work was running when a server was fenced, and ends isolations.
 * Servers and assigners act on those records. Confined to the event loop.
 */
public final class WorkIsolator implements CatalogListener {
  private static final Logger logger = LoggerFactory.getLogger(WorkIsolator.class);

  /** More kills of one range's owners count, because a memory monitor may be reacting to it. */
  private static final int MAX_IGNORED_KILL_COUNT = 20;

  private static final Duration KILL_WINDOW = Duration.ofMinutes(30);

  private record ReceivedReport(WorkReport report, long receivedNanos) {}

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final Consumer<RangeDescriptor> assignmentSender;
  private final Map<Long, ReceivedReport> reportsByIncarnation = new HashMap<>();
  private final Set<Long> killedIncarnations = new HashSet<>();
  private final Multiset<Long> recentKillsByRangeId = HashMultiset.create();
  private final Map<Long, Long> heartbeatNanosByIncarnation = new HashMap<>();
  private final MergeIsolator merges;

  /** {@code assignmentSender} sends a changed descriptor to the range's owner, if it has one. */
  public WorkIsolator(
      Environment environment, CatalogLog log, Consumer<RangeDescriptor> assignmentSender) {
    this.environment = environment;
    this.log = log;
    this.assignmentSender = assignmentSender;
    catalog = log.getCatalog();
    merges = new MergeIsolator(environment, log);
  }

  /** Takes over temporary isolations. Those of ranges end now: a second delay could exceed P4. */
  public void resumeIsolations() {
    merges.resumeIsolations();
    for (RangeDescriptor range : catalog.getRangesWithWorkFailures()) {
      for (WorkFailure failure : range.getWorkFailuresList()) {
        scheduleExpiry(
            range, failure, /* isImmediate= */ WorkFailures.isMandatory(failure.getWork()));
      }
    }
  }

  public void acceptReport(WorkReport report) {
    CatalogServer server = catalog.findServer(report.getIncarnation());
    ReceivedReport previous = reportsByIncarnation.get(report.getIncarnation());
    if (server == null
        || !server.isLive()
        || (previous != null && previous.report.getNumber() > report.getNumber())) {
      return;
    }
    reportsByIncarnation.put(
        report.getIncarnation(), new ReceivedReport(report, environment.getMonotonicNanos()));
    for (WorkAttempt attempt : report.getCompletedList()) {
      if (attempt.getEpoch() == WorkTracker.MERGE_EPOCH) {
        merges.recordSuccess(attempt.getWork());
      }
      RangeDescriptor range = catalog.findRange(attempt.getRangeId());
      if (range != null && range.getEpoch() == attempt.getEpoch()) {
        setFailures(
            range,
            range.getWorkFailuresList().stream()
                .filter(failure -> !failure.getWork().equals(attempt.getWork()))
                .toList());
      }
    }
  }

  public List<WorkFailure> getMergeFailures() {
    return catalog.getMergeFailures();
  }

  /**
   * Ends the isolations of the selected ranges, and of all merges. One more death isolates the same
   * work again.
   */
  public ReleaseReport releaseRanges(RangeSelection selection) {
    ReleaseReport.Builder report = ReleaseReport.newBuilder();
    for (RangeDescriptor range : TableDecisions.selectRangesWithDeleted(catalog, selection)) {
      String description = WorkFailures.describeIsolation(range);
      if (!description.isEmpty()) {
        report.addIsolations("range=" + range.getId() + ": " + description);
        setFailures(
            range, range.getWorkFailuresList().stream().map(WorkIsolator::clearIsolation).toList());
      }
    }
    merges.releaseAll(report);
    return report.build();
  }

  /** Notes that a signal, and not its own work, has ended a server that is about to be fenced. */
  public void recordKill(long incarnation) {
    if (reportsByIncarnation.containsKey(incarnation)) {
      killedIncarnations.add(incarnation);
    }
  }

  public void recordHeartbeat(long incarnation) {
    if (reportsByIncarnation.containsKey(incarnation)) {
      heartbeatNanosByIncarnation.put(incarnation, environment.getMonotonicNanos());
    }
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    log.getLoop().execute(() -> recordDeath(server));
    // The seal's events may pass that one, but follow this, so it precedes the reassignment.
    log.runWhenDurable(() -> log.getLoop().executeUrgently(() -> recordDeath(server)));
  }

  private void recordDeath(CatalogServer server) {
    ReceivedReport received = reportsByIncarnation.remove(server.getIncarnation());
    if (received == null) {
      return;
    }
    boolean isKilled = killedIncarnations.remove(server.getIncarnation());
    Long heartbeatNanos = heartbeatNanosByIncarnation.remove(server.getIncarnation());
    long reportAgeMillis =
        TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - received.receivedNanos);
    List<WorkAttempt> attempts = received.report.getRunningList();
    boolean isCauseKnown = attempts.stream().anyMatch(attempt -> !attempt.getError().isEmpty());
    if (!isCauseKnown && server.getFencing().getHasExternalCause()) {
      return;
    }
    ListMultimap<Long, WorkAttempt> suspectsByEpoch =
        MultimapBuilder.hashKeys().arrayListValues().build();
    for (WorkAttempt attempt : attempts) {
      if (!isCauseKnown || !attempt.getError().isEmpty()) {
        suspectsByEpoch.put(
            attempt.getEpoch(),
            attempt.toBuilder()
                .setElapsedMillis(attempt.getElapsedMillis() + reportAgeMillis)
                .build());
      }
    }
    if (!isKilled) {
      merges.recordDeath(
          suspectsByEpoch.get(WorkTracker.MERGE_EPOCH),
          heartbeatNanos != null && heartbeatNanos - received.receivedNanos > 0
              ? heartbeatNanos
              : received.receivedNanos);
    }
    for (long rangeId : List.copyOf(server.getRangeIds())) {
      RangeDescriptor range = catalog.getRange(rangeId);
      if (isKilled
          && !isCauseKnown
          && suspectsByEpoch.containsKey(range.getEpoch())
          && tryIgnoreKill(rangeId)) {
        continue;
      }
      List<WorkFailure> failures =
          IsolationPolicy.recordDeath(
              range.getWorkFailuresList(), suspectsByEpoch.get(range.getEpoch()));
      setFailures(range, failures);
      for (WorkFailure failure : failures) {
        if (WorkFailures.isIsolated(failure) && !range.getWorkFailuresList().contains(failure)) {
          environment.reachProbe("isolation.work-isolated");
          logger.warn(
              "range={}: {}", rangeId, WorkFailures.describeIsolation(catalog.getRange(rangeId)));
          scheduleExpiry(range, failure, /* isImmediate= */ false);
        }
      }
    }
  }

  private boolean tryIgnoreKill(long rangeId) {
    log.getLoop().schedule(KILL_WINDOW, () -> recentKillsByRangeId.remove(rangeId));
    return recentKillsByRangeId.add(rangeId, 1) < MAX_IGNORED_KILL_COUNT;
  }

  private void scheduleExpiry(RangeDescriptor range, WorkFailure failure, boolean isImmediate) {
    IsolationPolicy.findRetryDelay(failure)
        .ifPresent(delay -> log.getLoop().schedule(delay, () -> expireIsolation(range, failure)));
    if (failure.getIsolation() == WorkFailure.Isolation.TEMPORARY) {
      log.getLoop()
          .schedule(
              isImmediate
                  ? Duration.ZERO
                  : IsolationPolicy.chooseDuration(failure.getWork(), environment.nextRandomLong()),
              () -> expireIsolation(range, failure));
    }
  }

  /** Covers the ranges that have inherited the failure of {@code span} in a split or a merge. */
  private void expireIsolation(RangeDescriptor span, WorkFailure expired) {
    CatalogTable table = catalog.findTable(span.getTableId());
    if (table == null) {
      return;
    }
    for (RangeDescriptor range : List.copyOf(table.getOverlappingRanges(span))) {
      setFailures(
          range,
          range.getWorkFailuresList().stream()
              .map(failure -> failure.equals(expired) ? clearIsolation(failure) : failure)
              .toList());
    }
  }

  static WorkFailure clearIsolation(WorkFailure failure) {
    return failure.toBuilder().clearIsolation().build();
  }

  private void setFailures(RangeDescriptor range, List<WorkFailure> failures) {
    if (!failures.equals(range.getWorkFailuresList())) {
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setWorkFailuresChanged(
                  WorkFailuresChanged.newBuilder()
                      .setRangeId(range.getId())
                      .addAllFailures(failures)));
      assignmentSender.accept(catalog.getRange(range.getId()));
    }
  }
}
