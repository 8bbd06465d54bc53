package io.froe.runtime.process;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;

/** Waits for a condition in another process, on the calling thread. */
public final class Polling {
  private static final long MIN_INTERVAL_MILLIS = 10;
  private static final long MAX_INTERVAL_MILLIS = 200;

  /** An exception ends the wait. */
  public interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was satisfied within {@code timeout}. */
  @CanIgnoreReturnValue
  public static boolean pollUntil(Duration timeout, Condition condition) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.isSatisfied()) {
      if (stopwatch.elapsed().compareTo(timeout) >= 0) {
        return false;
      }
      long intervalMillis = MIN_INTERVAL_MILLIS + stopwatch.elapsed().toMillis() / 20;
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(Math.min(intervalMillis, MAX_INTERVAL_MILLIS)));
    }
    return true;
  }

  /** Throws an exception with {@code description} unless {@code condition} holds in time. */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws IOException {
    if (!pollUntil(timeout, condition)) {
      throw new IOException(
          "timeout after " + timeout.toSeconds() + " s while waiting until " + description);
    }
  }
}
