package io.froe.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;

/** Prints the steps of a run with the time since its start. */
public final class Progress {
  private final PrintStream output;
  private final long startNanos = System.nanoTime();

  public Progress(PrintStream output) {
    this.output = output;
  }

  @FormatMethod
  public void printStep(String format, Object... arguments) {
    output.printf(
        Locale.ROOT,
        "[%5.1f s] %s%n",
        getSecondsBetween(startNanos, System.nanoTime()),
        String.format(Locale.ROOT, format, arguments));
  }

  /** Prints the rate and latency of {@code load} at each interval, until it stops or time is up. */
  public void followLoad(String name, LoadRunner load, Duration interval, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    long lastNanos = System.nanoTime();
    while (load.isSending() && System.nanoTime() < endNanos) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      long now = System.nanoTime();
      if (now - lastNanos >= interval.toNanos()) {
        LatencyLog.Summary summary = load.getLatencies().summarizeInterval(lastNanos, now);
        printStep(
            "%s: %,d rows/s, p99 %.1f ms", name, summary.rowsPerSecond(), summary.p99Millis());
        lastNanos = now;
      }
    }
  }

  /** Returns the length of an interval in seconds, rounded to milliseconds. */
  public static double getSecondsBetween(long fromNanos, long toNanos) {
    return Math.round((toNanos - fromNanos) / 1e6) / 1e3;
  }
}
