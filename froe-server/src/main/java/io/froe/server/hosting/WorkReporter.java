package io.froe.server.hosting;

import static java.util.Objects.requireNonNull;

import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.WorkReport;
import io.froe.protocol.WorkReportResponse;
import io.froe.runtime.Environment;
import io.froe.storage.range.context.WorkTracker;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Sends the server's running work to the coordinator. It uses neither the heartbeat, which can come
 * too late, nor the event thread, which can be the one that has failed. Thread-safe.
 */
public final class WorkReporter implements WorkTracker.Reporter {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** The ends of work within this time share one report. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(50);

  private final Environment environment;
  private final CoordinatorLocator locator;
  private final WorkTracker tracker;
  private final long incarnation;
  private final Executor executor;
  private final AtomicBoolean isQueued = new AtomicBoolean();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final AtomicReference<CompletableFuture<Void>> nextCompletion =
      new AtomicReference<>(new CompletableFuture<>());
  private long reportCount;

  private WorkReporter(
      Environment environment, CoordinatorLocator locator, WorkTracker tracker, long incarnation) {
    this.environment = environment;
    this.locator = locator;
    this.tracker = tracker;
    this.incarnation = incarnation;
    executor = environment.createExecutor("work-report", 1);
  }

  /** Reports each change of {@code tracker}, and all of it to each new coordinator. */
  public static void startReports(
      Environment environment,
      CoordinatorLocator locator,
      CoordinatorLink link,
      WorkTracker tracker,
      long incarnation) {
    WorkReporter reporter = new WorkReporter(environment, locator, tracker, incarnation);
    tracker.setReporter(reporter);
    link.addConnectListener(reporter::queueReport);
  }

  @Override
  public void reportChange(boolean isUrgent) {
    if (isUrgent) {
      queueReport();
    } else {
      scheduleReport(BATCH_DELAY);
    }
  }

  @Override
  public void awaitReport() {
    try {
      WorkReportResponse response =
          environment.await(
              locator.callOnce(
                  CoordinatorServiceGrpc.getReportWorkMethod(), createReport(), CALL_TIMEOUT));
      tracker.setFailures(WorkTracker.MERGE_EPOCH, response.getMergeFailuresList());
    } catch (IOException | RuntimeException e) {
      scheduleReport(CALL_TIMEOUT);
    }
  }

  @Override
  public CompletableFuture<Void> requestReport() {
    CompletableFuture<Void> completion = requireNonNull(nextCompletion.get());
    queueReport();
    return completion;
  }

  private void scheduleReport(Duration delay) {
    if (!isScheduled.getAndSet(true)) {
      environment.schedule(
          delay,
          () -> {
            isScheduled.set(false);
            queueReport();
          });
    }
  }

  private void queueReport() {
    if (!isQueued.getAndSet(true)) {
      executor.execute(
          () -> {
            isQueued.set(false);
            CompletableFuture<Void> completion =
                nextCompletion.getAndSet(new CompletableFuture<>());
            awaitReport();
            completion.complete(null);
          });
    }
  }

  private synchronized WorkReport createReport() {
    return tracker.createReport().setIncarnation(incarnation).setNumber(++reportCount).build();
  }
}
