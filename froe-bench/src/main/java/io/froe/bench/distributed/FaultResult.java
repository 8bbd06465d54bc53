package io.froe.bench.distributed;

import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.WriteLedger.Verification;
import java.util.Collections;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One fault, as all generators saw it. Times are seconds since the fault, by the clocks of several
 * hosts. Each p99 is that of the rows of one window, at the generator where it was highest.
 *
 * @param phaseSeconds the end of each phase, from the coordinator
 * @param steadyP99Millis the median of the windows before the fault
 * @param laterP99Millis the windows from the heal until the failed server's log was deleted
 */
record FaultResult(
    TableDriver.Backlog backlog,
    int affectedRanges,
    Map<String, Double> phaseSeconds,
    double firstWriteSeconds,
    double healSeconds,
    long splitBytes,
    long healthyMaxMillis,
    double steadyP99Millis,
    List<Double> laterP99Millis,
    @Nullable Verification verification) {

  String formatReport() {
    Formatter output = new Formatter(Locale.ROOT);
    output.format("%s%n", backlog.describeBacklog(affectedRanges));
    phaseSeconds.forEach((phase, seconds) -> output.format("  %7.3f s  %s%n", seconds, phase));
    output.format(
        "Heal time: %.3f s; all ranges accepted writes after %.3f s%n"
            + "Surviving workers split %,d bytes%n"
            + "Slowest request to a healthy range: %d ms%n"
            + "Write p99: %.0f ms before the fault; at most %.1f times that after the heal: %s",
        healSeconds,
        firstWriteSeconds,
        splitBytes,
        healthyMaxMillis,
        steadyP99Millis,
        Collections.max(laterP99Millis) / steadyP99Millis,
        laterP99Millis.stream().map(Math::round).toList());
    if (verification != null) {
      output.format("%n%s", verification.describeOutcome());
    }
    return output.toString();
  }
}
