package io.froe.testing.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  private static final int PRINTED_VIOLATIONS = 5;

  /**
   * The effect of one fault.
   *
   * @param longestHealthyPause on the ranges of servers that the fault was meant to spare
   */
  public record FaultResult(
      FaultInterval fault, Duration longestOutage, Duration longestHealthyPause) {}

  /** Runs every check. */
  public static CheckReport checkHistory(
      History history, Duration healLimit, Duration healthyPauseLimit) {
    List<Operation> operations = history.getOperations();
    List<Violation> violations = new ArrayList<>(history.getViolations());
    Map<String, List<Operation>> operationsByRow =
        operations.stream().collect(groupingBy(Operation::row, TreeMap::new, toList()));
    operationsByRow
        .values()
        .forEach(row -> LinearizabilityChecker.checkRow(row).ifPresent(violations::add));
    FencingChecker fencing = new FencingChecker(history.getListings());
    violations.addAll(fencing.checkOperations(operations));
    AvailabilityChecker availability =
        new AvailabilityChecker(history.getFaults(), history.getOutages());
    violations.addAll(availability.checkOutages(healLimit, healthyPauseLimit));
    return new CheckReport(
        violations,
        countOperations(operations, false, Outcome.ACKNOWLEDGED),
        countOperations(operations, false, Outcome.UNKNOWN),
        countOperations(operations, false, Outcome.REJECTED),
        countOperations(operations, true, Outcome.ACKNOWLEDGED),
        operationsByRow.size(),
        fencing.getDeathCount(),
        availability.findLongestHealTime(),
        availability.summarizeFaults());
  }

  /** Returns the totals and the first violations. */
  public String formatSummary() {
    StringBuilder text = new StringBuilder();
    violations.stream()
        .limit(PRINTED_VIOLATIONS)
        .forEach(violation -> text.append(violation).append('\n'));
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

  /** Returns one line for each kind of fault, with its worst effects. */
  public String formatFaultTable() {
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            "%-36s %6s %18s %20s%n", "fault", "count", "longest outage", "on healthy ranges"));
    faultResults.stream()
        .collect(groupingBy(result -> result.fault.name(), TreeMap::new, toList()))
        .forEach(
            (name, results) -> {
              long outageMillis = 0;
              long pauseMillis = 0;
              for (FaultResult result : results) {
                outageMillis = Math.max(outageMillis, result.longestOutage.toMillis());
                pauseMillis = Math.max(pauseMillis, result.longestHealthyPause.toMillis());
              }
              String pause =
                  results.get(0).fault.sparesOtherServers()
                      ? String.format("%.2f s", pauseMillis / 1e3)
                      : "-";
              text.append(
                  String.format(
                      "%-36s %6d %16.2f s %20s%n",
                      name, results.size(), outageMillis / 1e3, pause));
            });
    return text.toString();
  }

  private static long countOperations(List<Operation> operations, boolean isRead, Outcome outcome) {
    return operations.stream()
        .filter(operation -> (operation.kind() == OperationKind.READ) == isRead)
        .filter(operation -> operation.outcome() == outcome)
        .count();
  }
}
