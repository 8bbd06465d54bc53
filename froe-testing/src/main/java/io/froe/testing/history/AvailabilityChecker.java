package io.froe.testing.history;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Checks P4 on the outages that the probes saw.
 *
 * <p>An outage may not last longer than the heal limit in any period in which no fault is being
 * injected and every unrepaired fault is one that P4 covers.
 */
final class AvailabilityChecker {
  private final List<FaultInterval> faults;
  private final List<Outage> outages;

  AvailabilityChecker(List<FaultInterval> faults, List<Outage> outages) {
    this.faults = faults.stream().sorted(comparingLong(FaultInterval::startNanos)).toList();
    this.outages = outages;
  }

  List<Violation> checkOutages(Duration healLimit, Duration healthyPauseLimit) {
    List<Violation> violations = new ArrayList<>();
    for (Outage outage : outages) {
      if (computeHealNanos(outage) > healLimit.toNanos()) {
        violations.add(new Violation(Violation.Kind.HEAL_TIME, outage + ", limit=" + healLimit));
      }
      Optional<FaultInterval> fault = findOnlyFault(outage);
      if (fault.isPresent()
          && isHealthy(outage, fault.get())
          && outage.getDuration().compareTo(healthyPauseLimit) > 0) {
        violations.add(
            new Violation(
                Violation.Kind.HEALTHY_RANGE_PAUSED,
                outage + ", fault=" + fault.get().name() + ", limit=" + healthyPauseLimit));
      }
    }
    return violations;
  }

  /** Returns the longest time that any outage lasted while P4 applied. */
  Duration findLongestHealTime() {
    return Duration.ofNanos(outages.stream().mapToLong(this::computeHealNanos).max().orElse(0));
  }

  List<CheckReport.FaultResult> summarizeFaults() {
    List<CheckReport.FaultResult> results = new ArrayList<>();
    for (FaultInterval fault : faults) {
      long outageNanos = 0;
      long healthyPauseNanos = 0;
      for (Outage outage : outages) {
        if (isOverlapping(outage, fault)) {
          long nanos = outage.getDuration().toNanos();
          outageNanos = Math.max(outageNanos, nanos);
          if (isHealthy(outage, fault) && findOnlyFault(outage).isPresent()) {
            healthyPauseNanos = Math.max(healthyPauseNanos, nanos);
          }
        }
      }
      results.add(
          new CheckReport.FaultResult(
              fault, Duration.ofNanos(outageNanos), Duration.ofNanos(healthyPauseNanos)));
    }
    return results;
  }

  private long computeHealNanos(Outage outage) {
    long longestNanos = 0;
    long periodStart = outage.startNanos();
    for (FaultInterval fault : faults) {
      if (fault.startNanos() < outage.endNanos()) {
        longestNanos = Math.max(longestNanos, fault.startNanos() - periodStart);
        periodStart =
            Math.max(periodStart, fault.isTolerated() ? fault.injectedNanos() : fault.endNanos());
      }
    }
    return Math.max(longestNanos, outage.endNanos() - periodStart);
  }

  private Optional<FaultInterval> findOnlyFault(Outage outage) {
    List<FaultInterval> overlapping =
        faults.stream().filter(fault -> isOverlapping(outage, fault)).toList();
    return overlapping.size() == 1 ? Optional.of(overlapping.get(0)) : Optional.empty();
  }

  private static boolean isOverlapping(Outage outage, FaultInterval fault) {
    return outage.startNanos() <= fault.endNanos() && outage.endNanos() >= fault.startNanos();
  }

  private static boolean isHealthy(Outage outage, FaultInterval fault) {
    return fault.sparesOtherServers()
        && !outage.owners().isEmpty()
        && Collections.disjoint(outage.owners(), fault.servers());
  }
}
