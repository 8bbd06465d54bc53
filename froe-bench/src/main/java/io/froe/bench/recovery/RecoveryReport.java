package io.froe.bench.recovery;

import io.froe.bench.recovery.RecoveryResult.Event;
import io.froe.bench.recovery.RecoveryResult.Latencies;
import java.util.Formatter;
import java.util.Locale;

/** Formats the result of a recovery run as text. */
public final class RecoveryReport {
  private RecoveryReport() {}

  public static String formatReport(RecoveryResult result) {
    Formatter output = new Formatter(Locale.ROOT);
    output.format("%nRecovery timeline%n");
    for (Event event : result.events()) {
      output.format("  %7.3f s  %s%n", event.seconds(), event.name());
    }
    output.format(
        "%n%-28s %10s %10s %10s %12s %10s%n",
        "Latency in ms", "write p99", "read p99", "scan p99", "longest gap", "slowest");
    formatLatencies("healthy, before the fault", result.healthyBefore(), output);
    formatLatencies("healthy, during recovery", result.healthyDuring(), output);
    formatLatencies("affected, before the fault", result.affectedBefore(), output);
    formatLatencies("affected, after the heal", result.recoveredAfter(), output);
    output.format("%nHealthy servers fenced: %d%n", result.fencedSurvivorCount());
    if (result.splitBytes() > 0) {
      output.format("Surviving workers split %,d bytes%n", result.splitBytes());
    }
    result
        .peakMemoryBytes()
        .forEach((gauge, bytes) -> output.format("Highest %s: %,d%n", gauge, bytes));
    output.format(
        "%n%s%nHeal time: %.3f s, %.1f CPU s (%.1f CPU s with the load and the flush)%n%s",
        result.backlog().describeBacklog(result.affectedRanges()),
        result.healSeconds(),
        result.healCpuSeconds(),
        result.totalCpuSeconds(),
        result.verification().describeOutcome());
    return output.toString();
  }

  private static void formatLatencies(String name, Latencies latencies, Formatter output) {
    output.format(
        "  %-26s %10.1f %10.1f %10.1f %12.1f %10.1f%n",
        name,
        latencies.writes().p99Millis(),
        latencies.reads().p99Millis(),
        latencies.scans().p99Millis(),
        latencies.writes().longestGapMillis(),
        Math.max(latencies.writes().maxMillis(), latencies.reads().maxMillis()));
  }
}
