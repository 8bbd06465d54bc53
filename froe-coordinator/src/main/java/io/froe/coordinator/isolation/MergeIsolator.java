package io.froe.coordinator.isolation;

import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.RangeWork;
import io.froe.protocol.ReleaseReport;
import io.froe.protocol.WorkAttempt;
import io.froe.protocol.WorkFailure;
import io.froe.protocol.WorkFailuresChanged;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Isolates the work that belongs to no range, such as the merge of a query. It can run on many
 * servers at once, so one fault must not count for each of them. Confined to the event loop.
 */
final class MergeIsolator {
  private static final Logger logger = LoggerFactory.getLogger(MergeIsolator.class);

  /** Servers whose last messages are further apart have not died of one fault. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(5);

  /** Longer than the time between the fences of one fault's servers. */
  private static final Duration RUN_RETENTION = Duration.ofMinutes(5);

  /** An attempt, from its start to its server's last message. */
  private record Run(RangeWork work, long startNanos, long endNanos) {
    boolean sharesFaultWith(Run other) {
      return work.equals(other.work)
          && startNanos - other.endNanos <= 0
          && other.startNanos - endNanos <= 0
          && Math.abs(endNanos - other.endNanos) <= MAX_FAULT_DURATION.toNanos();
    }
  }

  private final Environment environment;
  private final CatalogLog log;
  private final List<Run> fatalRuns = new ArrayList<>();

  MergeIsolator(Environment environment, CatalogLog log) {
    this.environment = environment;
    this.log = log;
  }

  void resumeIsolations() {
    getFailures().stream().filter(WorkFailures::isIsolated).forEach(this::scheduleExpiry);
  }

  void recordSuccess(RangeWork work) {
    setFailures(getFailures().stream().filter(failure -> !failure.getWork().equals(work)).toList());
  }

  void releaseAll(ReleaseReport.Builder report) {
    getFailures().stream()
        .filter(WorkFailures::isIsolated)
        .forEach(failure -> report.addIsolations("merge: " + failure.getWork().getDetail()));
    setFailures(getFailures().stream().map(WorkIsolator::clearIsolation).toList());
  }

  /** The elapsed times of {@code suspects} end at the present. */
  void recordDeath(List<WorkAttempt> suspects, long lastMessageNanos) {
    long nowNanos = environment.getMonotonicNanos();
    fatalRuns.removeIf(run -> nowNanos - run.endNanos > RUN_RETENTION.toNanos());
    List<Run> runs = new ArrayList<>();
    Set<RangeWork> countedWork = new HashSet<>();
    for (WorkAttempt attempt : suspects) {
      long startNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(attempt.getElapsedMillis());
      Run run = new Run(attempt.getWork(), startNanos, lastMessageNanos);
      runs.add(run);
      if (fatalRuns.stream().anyMatch(run::sharesFaultWith)) {
        countedWork.add(run.work);
      }
    }
    fatalRuns.addAll(runs);
    List<WorkFailure> previous = getFailures();
    List<WorkFailure> failures =
        new ArrayList<>(
            IsolationPolicy.recordDeath(
                previous.stream().filter(other -> !countedWork.contains(other.getWork())).toList(),
                suspects.stream()
                    .filter(other -> !countedWork.contains(other.getWork()))
                    .toList()));
    previous.stream().filter(other -> countedWork.contains(other.getWork())).forEach(failures::add);
    setFailures(failures);
    for (WorkFailure failure : getFailures()) {
      if (WorkFailures.isIsolated(failure) && !previous.contains(failure)) {
        logger.warn("All servers: {}", WorkFailures.describeFailure(failure));
        scheduleExpiry(failure);
      }
    }
  }

  private void scheduleExpiry(WorkFailure expired) {
    log.getLoop()
        .schedule(
            IsolationPolicy.findRetryDelay(expired).orElse(IsolationPolicy.REQUEST_DELAY),
            () ->
                setFailures(
                    getFailures().stream()
                        .map(
                            other ->
                                other.equals(expired) ? WorkIsolator.clearIsolation(other) : other)
                        .toList()));
  }

  private List<WorkFailure> getFailures() {
    return log.getCatalog().getMergeFailures();
  }

  private void setFailures(List<WorkFailure> failures) {
    if (environment.getClusterVersion().isFinalized() && !failures.equals(getFailures())) {
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setWorkFailuresChanged(WorkFailuresChanged.newBuilder().addAllFailures(failures)));
    }
  }
}
