package io.froe.storage.range.context;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeWork;
import io.froe.protocol.WorkAttempt;
import io.froe.protocol.WorkFailure;
import io.froe.protocol.WorkReport;
import io.froe.runtime.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tracks the background jobs and costly requests that run on a server's ranges. If the server dies,
 * they are the suspects that the coordinator may isolate. Thread-safe.
 */
public final class WorkTracker {
  /**
   * Stands for the merges of queries and the requests of collectors, which belong to no range. No
   * assignment has it.
   */
  public static final long MERGE_EPOCH = 0;

  private static final int MAX_ERROR_LENGTH = 300;
  private static final Duration REPORT_TIMEOUT = Duration.ofMillis(200);

  /** Tells the coordinator what {@link #createReport} returns. */
  public interface Reporter {
    /** Never blocks. {@code isUrgent} is set if work has started. */
    void reportChange(boolean isUrgent);

    /** Blocks until the coordinator has a current report, or for a short timeout. */
    default void awaitReport() {}

    /** Returns a future that completes once a report that starts from now on has ended. */
    default CompletableFuture<Void> requestReport() {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Work that may block. */
  public interface Task<T, E extends Exception> {
    T runTask() throws E;
  }

  private final Environment environment;
  private volatile Reporter reporter = isUrgent -> {};

  @GuardedBy("this")
  private final Set<Attempt> runningAttempts = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Set<WorkAttempt> completedAttempts = new LinkedHashSet<>();

  @GuardedBy("this")
  private final Map<Long, List<WorkFailure>> failuresByEpoch = new HashMap<>();

  public WorkTracker(Environment environment) {
    this.environment = environment;
  }

  public static RangeWork createWork(RangeWork.Kind kind) {
    return createWork(kind, "");
  }

  public static RangeWork createWork(RangeWork.Kind kind, String detail) {
    return RangeWork.newBuilder().setKind(kind).setDetail(detail).build();
  }

  /** Names all executions of a query alike, whatever their time, parameters and pages. */
  public static RangeWork createQueryWork(String text) {
    return createWork(
        RangeWork.Kind.REQUEST, "type=QUERY hash=" + Hashing.sipHash24().hashUnencodedChars(text));
  }

  /**
   * Blocks until the coordinator knows of the started merges, or for a short timeout. Returns
   * whether {@code work} may go on.
   */
  public boolean admitMerge(RangeWork work) {
    try {
      environment.await(
          CompletableFuture.anyOf(
              reporter.requestReport(), environment.createDelay(REPORT_TIMEOUT)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return !isIsolated(MERGE_EPOCH, work);
  }

  public Attempt startMerge(RangeWork work) {
    return startAttempt(RangeDescriptor.newBuilder().setEpoch(MERGE_EPOCH).build(), work);
  }

  public void setReporter(Reporter reporter) {
    this.reporter = reporter;
  }

  /** Sets the failures that the catalog has for an assignment; none if it has ended. */
  public synchronized void setFailures(long epoch, List<WorkFailure> failures) {
    if (failures.isEmpty()) {
      failuresByEpoch.remove(epoch);
    } else {
      failuresByEpoch.put(epoch, failures);
    }
    completedAttempts.removeIf(
        attempt -> findFailures(attempt.getEpoch(), attempt.getWork()).isEmpty());
  }

  public boolean isIsolated(long epoch, RangeWork work) {
    return findFailures(epoch, work).stream()
        .anyMatch(failure -> failure.getIsolation() != WorkFailure.Isolation.NONE);
  }

  /** Starts work that spans several tasks. The caller ends it. */
  public Attempt startAttempt(RangeDescriptor range, RangeWork work) {
    Attempt attempt =
        new Attempt(
            WorkAttempt.newBuilder()
                .setRangeId(range.getId())
                .setEpoch(range.getEpoch())
                .setWork(work)
                .build());
    synchronized (this) {
      runningAttempts.add(attempt);
    }
    reporter.reportChange(/* isUrgent= */ true);
    return attempt;
  }

  /**
   * Runs {@code task} on this pool thread. After an unchecked exception or an error the server's
   * memory cannot be trusted, so it reports the cause and halts.
   */
  public <T, E extends Exception> T runWork(RangeDescriptor range, RangeWork work, Task<T, E> task)
      throws E {
    Attempt attempt = startAttempt(range, work);
    // A suspect could kill the server before an asynchronous report leaves. An open runs on the
    // event thread, which must not wait.
    if (work.getKind() != RangeWork.Kind.OPEN && !findFailures(range.getEpoch(), work).isEmpty()) {
      reporter.awaitReport();
    }
    try {
      T result = task.runTask();
      attempt.endAttempt(/* isSuccess= */ true);
      return result;
    } catch (RuntimeException | Error e) {
      try {
        attempt.error = Ascii.truncate(e.toString(), MAX_ERROR_LENGTH, "...");
        reporter.awaitReport();
      } finally {
        environment.halt("work=" + work.getKind() + " of range=" + range.getId() + " failed", e);
      }
      throw e;
    } catch (Exception e) {
      attempt.endAttempt(/* isSuccess= */ false);
      throw e;
    }
  }

  public synchronized WorkReport.Builder createReport() {
    long nowNanos = environment.getMonotonicNanos();
    WorkReport.Builder report = WorkReport.newBuilder().addAllCompleted(completedAttempts);
    for (Attempt attempt : runningAttempts) {
      report.addRunning(
          attempt.identity.toBuilder()
              .setElapsedMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - attempt.startNanos))
              .setError(attempt.error));
    }
    return report;
  }

  private synchronized List<WorkFailure> findFailures(long epoch, RangeWork work) {
    List<WorkFailure> failures = failuresByEpoch.get(epoch);
    return failures == null
        ? List.of()
        : failures.stream().filter(failure -> failure.getWork().equals(work)).toList();
  }

  private synchronized void removeAttempt(Attempt attempt, boolean isSuccess) {
    runningAttempts.remove(attempt);
    if (isSuccess
        && !findFailures(attempt.identity.getEpoch(), attempt.identity.getWork()).isEmpty()) {
      completedAttempts.add(attempt.identity);
    }
  }

  /** One run of some work. */
  public final class Attempt {
    private final WorkAttempt identity;
    private final long startNanos = environment.getMonotonicNanos();
    private volatile String error = "";

    private Attempt(WorkAttempt identity) {
      this.identity = identity;
    }

    /** A success clears the work's failures. */
    public void endAttempt(boolean isSuccess) {
      removeAttempt(this, isSuccess);
      reporter.reportChange(/* isUrgent= */ false);
    }
  }
}
