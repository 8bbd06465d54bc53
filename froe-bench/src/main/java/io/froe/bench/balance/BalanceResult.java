package io.froe.bench.balance;

import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.WriteLedger;
import java.util.List;
import java.util.Locale;

/** The measurements of one run. A time of -1 means that its condition was never met. */
record BalanceResult(
    Skew skew,
    Pauses pauses,
    Restart restart,
    Spread spread,
    List<WriteLedger.Verification> verifications) {
  /** The busiest server's load over the mean, while 1% of the devices send half the writes. */
  record Skew(double peakRatio, double lastRatio, double secondsToTarget) {}

  /** The longest write to a range during each of its moves and splits, sorted. */
  record Pauses(List<Double> moveMillis, List<Double> splitMillis) {}

  /** The time from a killed server's restart until it has 80% of the mean load. */
  record Restart(double secondsToShare, long failedRows) {}

  /** A table without split keys against a pre-split one, in a closed loop. */
  record Spread(
      LatencyLog.Summary presplit,
      LatencyLog.Summary unsplit,
      double secondsToTarget,
      int rangeCount) {}

  boolean isCorrect() {
    return verifications.stream().allMatch(WriteLedger.Verification::isCorrect);
  }

  String formatText() {
    return String.format(
        Locale.ROOT,
        "Skew: busiest server at up to %.2f times the mean, under 1.5 after %.1f s, at last %.2f%n"
            + "Pause of a range: moves %s ms; splits %s ms%n"
            + "Restarted server: 80%% of the mean load after %.1f s, %d rows failed%n"
            + "Unsplit table: 80%% of the pre-split %d writes/s after %.1f s; then %d writes/s in"
            + " %d ranges, %d rows failed%n%s",
        skew.peakRatio,
        skew.secondsToTarget,
        skew.lastRatio,
        pauses.moveMillis,
        pauses.splitMillis,
        restart.secondsToShare,
        restart.failedRows,
        spread.presplit.rowsPerSecond(),
        spread.secondsToTarget,
        spread.unsplit.rowsPerSecond(),
        spread.rangeCount,
        spread.unsplit.failedRows(),
        String.join(
            "\n", verifications.stream().map(WriteLedger.Verification::describeOutcome).toList()));
  }
}
