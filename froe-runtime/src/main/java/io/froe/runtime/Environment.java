package io.froe.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The only source of time, randomness and concurrency for one process, so that the same code runs
 * on threads and in a deterministic simulation.
 *
 * <p>Thread-safe. Only tasks on a {@link #createExecutor} pool may block, and they must hold no
 * lock while they do. An exception that escapes a task halts the process.
 */
public interface Environment {
  /** Returns a monotonic time with an arbitrary origin. It advances during process pauses. */
  long getMonotonicNanos();

  /** Returns microseconds since 1970. The value may jump in either direction. */
  long getWallMicros();

  long nextRandomLong();

  /** Returns the number of processors, from which pool sizes are derived. */
  int getProcessorCount();

  /** Returns the processor time that all threads of this process have used; 0 if it is unknown. */
  default long getProcessCpuNanos() {
    return 0;
  }

  /** Returns the recent busy share of the host's processors, from 0 to 1; 0 if it is unknown. */
  default double getHostCpuLoad() {
    return 0;
  }

  /** Returns the load of this process's processors, by all programs, since the last call. */
  default ProcessorLoad measureProcessorLoad() {
    return ProcessorLoad.UNKNOWN;
  }

  /** Creates a pool that starts tasks in submission order, at most {@code threadCount} at once. */
  Executor createExecutor(String name, int threadCount);

  /** Creates a pool for bulk work, whose threads have a low scheduling priority. */
  default Executor createBackgroundExecutor(String name, int threadCount) {
    return createExecutor(name, threadCount);
  }

  /** Runs {@code task}, which must not block, after {@code delay}. */
  Cancellable schedule(Duration delay, Runnable task);

  /** Runs {@code task}, which must not block, repeatedly with {@code delay} before each run. */
  Cancellable scheduleRepeatedly(Duration delay, Runnable task);

  /** Returns this environment with a further timer thread, whose tasks delay no others. */
  default Environment withOwnTimer(String name) {
    return this;
  }

  /**
   * Returns whether the caller may do costly work instead of passing it to a pool: it is a network
   * thread, and has spent less than {@code limit} on such work since it last polled its sockets.
   */
  default boolean hasTimeSlice(Duration limit) {
    return true;
  }

  /**
   * Lets the thread that receives small writes ignore its sockets for {@code delay}, which saves a
   * wake-up for each request. It then handles what has arrived, and runs {@code task}.
   *
   * @return false, without an effect, on any other thread or if a poll is already deferred
   */
  default boolean tryDeferPoll(Duration delay, Runnable task) {
    return false;
  }

  /** Blocks the calling task for {@code duration}. */
  void sleep(Duration duration);

  /**
   * Blocks the calling task until {@code future} completes.
   *
   * @throws IOException the failure of {@code future}; a runtime exception is rethrown as it is
   */
  <T extends @Nullable Object> T await(CompletableFuture<T> future) throws IOException;

  /** Counts a protocol step or a rare branch. Simulations trigger faults on it. Never blocks. */
  void reachProbe(String name);

  MeterRegistry getMeterRegistry();

  /** Returns the version of the cluster of which this process is a member. */
  ClusterVersion getClusterVersion();

  /** Ends the process at once, as a crash would. The caller must do nothing afterwards. */
  void halt(String reason, @Nullable Throwable cause);

  /** Returns a future that completes after {@code delay}. */
  default CompletableFuture<Void> createDelay(Duration delay) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    schedule(delay, () -> future.complete(null));
    return future;
  }

  /** Runs {@code task} on {@code executor}, and returns its result or its exception. */
  static <T extends @Nullable Object> CompletableFuture<T> submitTask(
      Executor executor, Callable<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            future.complete(task.call());
          } catch (Exception e) {
            future.completeExceptionally(e);
          }
        });
    return future;
  }
}
