package io.froe.testing.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The result of all checks on one history.
 *
 * @param deathCount the incarnations that the recorder saw declared dead
 * @param longestHealTime the longest outage while P4 applied
 */
public record CheckReport(
    List<Violation> violations,
    long acknowledgedWriteCount,
    long unknownWriteCount,
    long rejectedWriteCount,
    long readCount,
    int rowCount,
    int deathCount,
    Duration longestHealTime,
    List<FaultResult> faultResults) {
  /** The limit of P4. */
  public static final Duration HEAL_LIMIT = Duration.ofSeconds(60);

  private static final int PRINTED_VIOLATIONS_PER_KIND = 5;

  /**
   * The effect of one fault.
   *
   * @param longestHealthyPause on the ranges of servers that the fault was meant to spare
   */
  public record FaultResult(
      FaultInterval fault, Duration longestOutage, Duration longestHealthyPause) {}

  private static final class Counts {
    long acknowledgedWriteCount;
    long unknownWriteCount;
    long rejectedWriteCount;
    long readCount;
    int rowCount;
  }

  /** Runs every check. */
  public static CheckReport checkHistory(
      History history, Duration healLimit, Duration healthyPauseLimit) {
    List<Violation> violations = new ArrayList<>(history.getViolations());
    FencingChecker fencing = new FencingChecker(history.getListings());
    Counts counts = new Counts();
    history.forEachPartition(
        operations -> {
          Map<String, List<Operation>> operationsByRow =
              operations.stream().collect(groupingBy(Operation::row, TreeMap::new, toList()));
          operationsByRow
              .values()
              .forEach(row -> LinearizabilityChecker.checkRow(row).ifPresent(violations::add));
          violations.addAll(fencing.checkOperations(operations));
          counts.rowCount += operationsByRow.size();
          counts.acknowledgedWriteCount += countOperations(operations, false, Outcome.ACKNOWLEDGED);
          counts.unknownWriteCount += countOperations(operations, false, Outcome.UNKNOWN);
          counts.rejectedWriteCount += countOperations(operations, false, Outcome.REJECTED);
          counts.readCount += countOperations(operations, true, Outcome.ACKNOWLEDGED);
        });
    AvailabilityChecker availability =
        new AvailabilityChecker(history.getFaults(), history.getOutages());
    violations.addAll(availability.checkOutages(healLimit, healthyPauseLimit));
    return new CheckReport(
        violations,
        counts.acknowledgedWriteCount,
        counts.unknownWriteCount,
        counts.rejectedWriteCount,
        counts.readCount,
        counts.rowCount,
        fencing.getDeathCount(),
        availability.findLongestHealTime(),
        availability.summarizeFaults());
  }

  /** Returns the first violations of each kind, the count of each kind, and the totals. */
  public String formatSummary() {
    StringBuilder text = new StringBuilder();
    Map<Violation.Kind, List<Violation>> violationsByKind =
        violations.stream().collect(groupingBy(Violation::kind, TreeMap::new, toList()));
    violationsByKind.values().stream()
        .flatMap(group -> group.stream().limit(PRINTED_VIOLATIONS_PER_KIND))
        .forEach(violation -> text.append(violation).append('\n'));
    violationsByKind.forEach(
        (kind, group) -> text.append("kind=%s count=%d\n".formatted(kind, group.size())));
    return text.append(
            String.format(
                "violations=%d faults=%d deaths=%d rows=%d acknowledged_writes=%d unknown_writes=%d"
                    + " rejected_writes=%d row_reads=%d longest_heal_seconds=%.2f",
                violations.size(),
                faultResults.size(),
                deathCount,
                rowCount,
                acknowledgedWriteCount,
                unknownWriteCount,
                rejectedWriteCount,
                readCount,
                longestHealTime.toMillis() / 1e3))
        .toString();
  }

  /** Returns one line for each kind of fault, with its effects in seconds. */
  public String formatFaultTable() {
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            "%-32s %5s %15s   %s%n",
            "fault",
            "count",
            "longest outage",
            "healthy ranges: median, p90, longest, over 0.5 s"));
    faultResults.stream()
        .collect(groupingBy(result -> result.fault.name(), TreeMap::new, toList()))
        .forEach(
            (name, results) ->
                text.append(
                    String.format(
                        "%-32s %5d %13.2f s   %s%n",
                        name,
                        results.size(),
                        Doubles.max(convertToSeconds(results, FaultResult::longestOutage)),
                        formatHealthyPauses(results))));
    return text.toString();
  }

  private static String formatHealthyPauses(List<FaultResult> results) {
    double[] seconds =
        convertToSeconds(
            results.stream().filter(result -> result.fault.sparesOtherServers()).toList(),
            FaultResult::longestHealthyPause);
    return seconds.length == 0
        ? "-"
        : String.format(
            "%20.2f s %5.2f s %5.2f s %5d",
            Quantiles.median().compute(seconds),
            Quantiles.percentiles().index(90).compute(seconds),
            Doubles.max(seconds),
            Arrays.stream(seconds).filter(value -> value > 0.5).count());
  }

  private static double[] convertToSeconds(
      List<FaultResult> results, Function<FaultResult, Duration> effect) {
    return results.stream().mapToDouble(result -> effect.apply(result).toMillis() / 1e3).toArray();
  }

  private static long countOperations(List<Operation> operations, boolean isRead, Outcome outcome) {
    return operations.stream()
        .filter(operation -> (operation.kind() == OperationKind.READ) == isRead)
        .filter(operation -> operation.outcome() == outcome)
        .count();
  }
}
