package io.froe.coordinator.split;

import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Paces the answers to the owners' watches of outputs. Answering at once would cost one call for
 * each task and owner, which in a rack's loss is hundreds of thousands. A round answers all watches
 * that have news, and the pause after it grows with the number of watches.
 *
 * <p>Confined to the thread of {@link TaskScheduler}.
 */
final class WatchRounds {
  private static final int UNPACED_WATCH_COUNT = 16;

  /** Limits the answers to 5,000 a second. */
  private static final long PAUSE_NANOS_PER_WATCH = 200_000;

  private final Environment environment;
  private final EventTimer timer;
  private final IntSupplier answerWatches;
  private long nextRoundNanos;
  private boolean isRoundScheduled;

  /** {@code answerWatches} runs one round, and returns the number of watches that it examined. */
  WatchRounds(Environment environment, EventTimer timer, IntSupplier answerWatches) {
    this.environment = environment;
    this.timer = timer;
    this.answerWatches = answerWatches;
    nextRoundNanos = environment.getMonotonicNanos();
  }

  /** Runs a round now, or at the end of the current pause. */
  void requestRound() {
    long delayNanos = nextRoundNanos - environment.getMonotonicNanos();
    if (isRoundScheduled) {
      return;
    }
    if (delayNanos <= 0) {
      runRound();
      return;
    }
    isRoundScheduled = true;
    environment.reachProbe("split.watch-round-delayed");
    timer.scheduleEvent(
        Duration.ofNanos(delayNanos),
        () -> {
          isRoundScheduled = false;
          runRound();
        });
  }

  private void runRound() {
    int pacedCount = Math.max(0, answerWatches.getAsInt() - UNPACED_WATCH_COUNT);
    nextRoundNanos = environment.getMonotonicNanos() + pacedCount * PAUSE_NANOS_PER_WATCH;
  }
}
