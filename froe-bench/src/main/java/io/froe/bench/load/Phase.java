package io.froe.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;

/**
 * The measurements of one load among several that run on the same cluster.
 *
 * @param unit what the summary counts: rows, scans or operations
 * @param cpuSecondsPerMillion of all of the cluster's processes, without the client
 */
public record Phase(
    String name,
    String unit,
    LatencyLog.Summary requests,
    double cpuSecondsPerMillion,
    double clientCpuSecondsPerMillion) {

  /**
   * The phases of one run.
   *
   * @param wrongAnswers reads and scans that returned anything but the expected rows
   */
  public record Report(String system, List<Phase> phases, long wrongAnswers) {
    public boolean isCorrect() {
      return wrongAnswers == 0;
    }

    public String formatText() {
      return phases.stream()
              .map(phase -> system + " " + phase.formatText() + System.lineSeparator())
              .collect(Collectors.joining())
          + (isCorrect() ? "OK: " : "FAILED: ")
          + wrongAnswers
          + " wrong answers";
    }
  }

  /** Measures a running load after its warm-up, until it ends or time is up, and stops it. */
  public static Phase measureLoad(
      String name,
      String unit,
      LoadRunner load,
      DoubleSupplier readCpuSeconds,
      Duration warmUp,
      Duration duration) {
    waitWhileSending(load, warmUp);
    double cpuAtStart = readCpuSeconds.getAsDouble();
    double clientCpuAtStart = readClientCpuSeconds();
    long startNanos = System.nanoTime();
    waitWhileSending(load, duration);
    if (!load.isSending()) {
      load.stop();
    }
    long endNanos = System.nanoTime();
    double cpuSeconds = readCpuSeconds.getAsDouble() - cpuAtStart;
    double clientCpuSeconds = readClientCpuSeconds() - clientCpuAtStart;
    load.stop();
    LatencyLog.Summary summary = load.getLatencies().summarizeInterval(startNanos, endNanos);
    return new Phase(
        name,
        unit,
        summary,
        divideByMillions(cpuSeconds, summary.rows()),
        divideByMillions(clientCpuSeconds, summary.rows()));
  }

  public String formatText() {
    return String.format(
        Locale.ROOT,
        "%s: %d %s/s, p50 %.2f ms, p99 %.2f ms, %.2f CPU s per million (client %.2f), %d failed",
        name,
        requests.rowsPerSecond(),
        unit,
        requests.p50Millis(),
        requests.p99Millis(),
        cpuSecondsPerMillion,
        clientCpuSecondsPerMillion,
        requests.failedRows());
  }

  private static void waitWhileSending(LoadRunner load, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (load.isSending() && System.nanoTime() - endNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private static double readClientCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static double divideByMillions(double seconds, long count) {
    return Math.round(1e8 * seconds / Math.max(1, count)) / 100.0;
  }
}
