package io.froe.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * Finds when a range is available, by sending requests until one succeeds. Each returned future
 * completes on the thread of the first successful response, and never fails. Thread-safe.
 *
 * @param timer runs a task after a delay
 */
public record Prober(BiConsumer<Duration, Runnable> timer) {
  public static final Prober REAL_TIME =
      new Prober(
          (delay, task) ->
              CompletableFuture.delayedExecutor(delay.toNanos(), NANOSECONDS).execute(task));

  /** A read or write of one range. */
  public interface Probe {
    /** Sends a new request. A result of false and an exception both mean that it failed. */
    CompletableFuture<Boolean> sendRequest();
  }

  /** Keeps one request in flight, and sends the next {@code retryDelay} after a failure. */
  public CompletableFuture<Void> probeSequentially(Duration retryDelay, Probe probe) {
    CompletableFuture<Void> success = new CompletableFuture<>();
    sendSequentially(retryDelay, probe, success);
    return success;
  }

  /**
   * Sends a new request at each interval, without waiting for the earlier ones. A write that may
   * have reached a failed server waits for the replay, even if its range accepts new writes.
   *
   * @param computeInterval returns the next interval, given the sum of the earlier ones
   */
  public CompletableFuture<Void> probePeriodically(
      UnaryOperator<Duration> computeInterval, Probe probe) {
    CompletableFuture<Void> success = new CompletableFuture<>();
    sendPeriodically(computeInterval, Duration.ZERO, probe, success);
    return success;
  }

  private void sendSequentially(Duration retryDelay, Probe probe, CompletableFuture<Void> success) {
    probe
        .sendRequest()
        .whenComplete(
            (isSuccessful, failure) -> {
              if (failure == null && isSuccessful) {
                success.complete(null);
              } else {
                timer.accept(retryDelay, () -> sendSequentially(retryDelay, probe, success));
              }
            });
  }

  private void sendPeriodically(
      UnaryOperator<Duration> computeInterval,
      Duration elapsedTime,
      Probe probe,
      CompletableFuture<Void> success) {
    if (success.isDone()) {
      return;
    }
    probe
        .sendRequest()
        .thenAccept(
            isSuccessful -> {
              if (isSuccessful) {
                success.complete(null);
              }
            });
    Duration interval = computeInterval.apply(elapsedTime);
    timer.accept(
        interval,
        () -> sendPeriodically(computeInterval, elapsedTime.plus(interval), probe, success));
  }
}
