package io.froe.daemon.monitor;

import io.froe.daemon.verdict.Problems;
import io.froe.daemon.verdict.VerdictTracker;
import io.froe.protocol.ClusterProblem.Cause;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;

/** Exports the last verdict of a process as metrics. */
final class VerdictGauges {
  private VerdictGauges() {}

  static void registerGauges(MeterRegistry registry, VerdictTracker tracker) {
    Gauge.builder("froe.verdict", () -> tracker.getLastVerdict().getLevelValue())
        .register(registry);
    for (Cause cause : EnumSet.complementOf(EnumSet.of(Cause.NO_ANSWER, Cause.UNRECOGNIZED))) {
      Gauge.builder(
              "froe.problem",
              () ->
                  tracker.getLastVerdict().getProblemsList().stream()
                      .filter(problem -> problem.getCause() == cause)
                      .count())
          .tag("cause", Problems.formatName(cause))
          .register(registry);
    }
  }
}
