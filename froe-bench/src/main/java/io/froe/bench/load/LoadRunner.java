package io.froe.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/**
 * Sends requests from background threads, and records their latency. At a fixed rate the load is
 * open loop: latency counts from the time at which a request was due.
 */
public final class LoadRunner {
  private final Plan plan;
  private final LongFunction<CompletableFuture<Integer>> sendRequest;
  private final LatencyLog latencies = new LatencyLog();
  private final Semaphore slots;
  private final AtomicLong nextIndex = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private volatile boolean isStopped;

  /**
   * The shape of a load.
   *
   * @param rowsPerSecond 0 sends a request whenever fewer than {@code concurrency} are in flight
   */
  public record Plan(
      int rowsPerRequest,
      double rowsPerSecond,
      int concurrency,
      int threadCount,
      long requestLimit) {
    private static final int OPEN_LOOP_ROW_LIMIT = 4_000_000;

    public static Plan createOpenLoop(int rowsPerRequest, double rowsPerSecond, int threadCount) {
      return new Plan(
          rowsPerRequest,
          rowsPerSecond,
          OPEN_LOOP_ROW_LIMIT / Math.max(rowsPerRequest, 20),
          threadCount,
          Long.MAX_VALUE);
    }
  }

  private LoadRunner(Plan plan, LongFunction<CompletableFuture<Integer>> sendRequest) {
    this.plan = plan;
    this.sendRequest = sendRequest;
    slots = new Semaphore(plan.concurrency());
  }

  /**
   * Starts a load.
   *
   * @param sendRequest takes the request's index, and completes with its successful row count
   */
  public static LoadRunner start(Plan plan, LongFunction<CompletableFuture<Integer>> sendRequest) {
    LoadRunner runner = new LoadRunner(plan, sendRequest);
    for (int index = 0; index < plan.threadCount(); index++) {
      Thread thread = new Thread(runner::sendRequests, "load-" + index);
      thread.setDaemon(true);
      runner.threads.add(thread);
      thread.start();
    }
    return runner;
  }

  public LatencyLog getLatencies() {
    return latencies;
  }

  public boolean isSending() {
    return threads.stream().anyMatch(Thread::isAlive);
  }

  /** Sends no more requests, and waits for those in flight. */
  public void stop() {
    isStopped = true;
    awaitCompletion();
  }

  /** Waits until all requests up to the plan's limit have been sent and have completed. */
  public void awaitCompletion() {
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    slots.acquireUninterruptibly(plan.concurrency());
    slots.release(plan.concurrency());
  }

  private void sendRequests() {
    while (!isStopped) {
      long index = nextIndex.getAndIncrement();
      if (index >= plan.requestLimit()) {
        return;
      }
      slots.acquireUninterruptibly();
      long dueNanos = plan.rowsPerSecond() == 0 ? System.nanoTime() : waitUntilDue(index);
      sendRequest
          .apply(index)
          .whenComplete(
              (rowCount, failure) -> {
                int successCount = failure == null ? rowCount : 0;
                latencies.recordRequest(
                    dueNanos, successCount, Math.max(0, plan.rowsPerRequest() - successCount));
                slots.release();
              });
    }
  }

  private long waitUntilDue(long index) {
    long dueNanos =
        startNanos + (long) (1e9 * index * plan.rowsPerRequest() / plan.rowsPerSecond());
    for (long now = System.nanoTime(); now < dueNanos; now = System.nanoTime()) {
      LockSupport.parkNanos(dueNanos - now);
    }
    return dueNanos;
  }
}
