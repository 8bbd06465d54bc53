package io.froe.bench.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.distributed.LoadGenerator.Writes;
import io.froe.bench.distributed.RecoveryWatcher.Recovery;
import io.froe.bench.driver.CellLayout;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.Progress;
import io.froe.bench.load.WriteLedger.Verification;
import io.froe.client.FroeClient;
import io.froe.protocol.RecoveryEvent;
import io.froe.protocol.RecoveryStatus;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Injects one fault under the load of running generators, and combines their results. */
final class FaultRun {
  private final FaultOptions options;
  private final FroeClient client;
  private final FroeDriver driver;
  private final ResultTable results;
  private final Progress progress;
  private double faultSeconds;
  private RecoveryStatus status = RecoveryStatus.getDefaultInstance();

  FaultRun(FaultOptions options, FroeClient client, Progress progress) {
    this.options = options;
    this.client = client;
    this.progress = progress;
    driver = new FroeDriver(client, options.tableId, CellLayout.SINGLE_CELL);
    results = new ResultTable(client, options.tableId);
  }

  FaultResult measureFault() throws IOException {
    waitUntil(
        "generator 0 has created table=" + results.getTableName(),
        () -> client.getRoutingTable().findTable(results.getTableName()) != null);
    int steadyCount = (int) options.getTimeBefore().dividedBy(LoadGenerator.WINDOW);
    int earlierCount = results.readResults("watch", 0, Writes.class).size();
    waitUntil(
        "the watch step has run for --before=" + options.timeBefore,
        () -> results.readResults("watch", 0, Writes.class).size() > earlierCount + steadyCount);
    TableDriver.Backlog backlog = injectFault();

    List<Recovery> recoveries =
        awaitResults("recovery", Recovery.class, last -> last.healedAt() > faultSeconds).stream()
            .map(Iterables::getLast)
            .toList();
    waitUntil("the failed server's log is deleted", this::pollRetirement);
    double retiredAt = status.getEvents(status.getEventsCount() - 1).getTimeMicros() / 1e6;
    double healedAt = recoveries.stream().mapToDouble(Recovery::healedAt).max().orElseThrow();
    double endedAt = Math.max(retiredAt, healedAt + LoadGenerator.WINDOW.toSeconds());
    List<List<Writes>> windows =
        awaitResults("watch", Writes.class, last -> last.interval().endedAt() > endedAt);

    Map<Integer, Double> steadyP99s = new TreeMap<>();
    Map<Integer, Double> laterP99s = new TreeMap<>();
    for (int index = 0; index < options.generatorCount; index++) {
      List<Double> steady = selectP99s(windows.get(index), 0, faultSeconds);
      mergeMaxima(
          steady.subList(Math.max(0, steady.size() - steadyCount), steady.size()), steadyP99s);
      mergeMaxima(
          selectP99s(
              windows.get(index),
              recoveries.get(index).healedAt(),
              endedAt + LoadGenerator.WINDOW.toSeconds()),
          laterP99s);
    }
    Map<String, Double> phaseSeconds = new LinkedHashMap<>();
    for (RecoveryEvent event : status.getEventsList()) {
      phaseSeconds.put(
          Ascii.toLowerCase(event.getPhase().name()),
          getSecondsSinceFault(event.getTimeMicros() / 1e6));
    }
    return new FaultResult(
        backlog,
        recoveries.stream().mapToInt(Recovery::rangeCount).sum(),
        phaseSeconds,
        getSecondsSinceFault(
            recoveries.stream().mapToDouble(Recovery::writableAt).max().orElseThrow()),
        getSecondsSinceFault(healedAt),
        status.getSplitBytes(),
        recoveries.stream().mapToLong(Recovery::healthyMaxMillis).max().orElseThrow(),
        Quantiles.median().compute(steadyP99s.values()),
        List.copyOf(laterP99s.values()),
        options.keepsLoad ? null : stopAndVerify());
  }

  /** Returns the backlog at the fault. */
  private TableDriver.Backlog injectFault() throws IOException {
    waitUntil(
        "the server holds --backlog=" + options.backlog,
        () -> driver.getBacklog(options.serverIndex).bytes() >= options.getBacklogBytes());
    // Started first, so that its start is no part of the heal time.
    Process shell =
        new ProcessBuilder("sh")
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    TableDriver.Backlog backlog;
    try (OutputStream script = shell.getOutputStream()) {
      backlog = driver.getBacklog(options.serverIndex);
      faultSeconds = LoadGenerator.getUnixSeconds();
      script.write(options.command.getBytes(UTF_8));
    }
    int exitCode = shell.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException("--command='" + options.command + "' ended with exitCode=" + exitCode);
    }
    progress.printStep("Injected the fault at Unix time %.3f", faultSeconds);
    return backlog;
  }

  private boolean pollRetirement() {
    status = driver.findRecovery(options.serverIndex).orElse(status);
    return status.getEventsList().stream()
        .anyMatch(
            event ->
                event.getPhase() == RecoveryEvent.Phase.RETIRED
                    && event.getTimeMicros() / 1e6 > faultSeconds);
  }

  private Verification stopAndVerify() throws IOException {
    results.requestStop();
    List<Verification> parts =
        awaitResults("verify", Verification.class, last -> true).stream()
            .map(Iterables::getLast)
            .toList();
    return new Verification(
        parts.stream().mapToLong(Verification::acknowledgedWrites).sum(),
        parts.stream().mapToLong(Verification::lostWrites).sum(),
        parts.stream().mapToLong(Verification::wrongRows).sum(),
        parts.stream().mapToLong(Verification::wrongReads).sum());
  }

  /** Returns each generator's results of {@code step}, once its last one is {@code isExpected}. */
  private <T> List<List<T>> awaitResults(String step, Class<T> type, Predicate<T> isExpected)
      throws IOException {
    List<List<T>> resultsByGenerator = new ArrayList<>();
    waitUntil(
        "each generator has reported step=" + step,
        () -> {
          List<T> reported = results.readResults(step, resultsByGenerator.size(), type);
          if (!reported.isEmpty() && isExpected.test(Iterables.getLast(reported))) {
            resultsByGenerator.add(reported);
          }
          return resultsByGenerator.size() == options.generatorCount;
        });
    return resultsByGenerator;
  }

  private void waitUntil(String description, Polling.Condition condition) throws IOException {
    progress.printStep("Waiting until %s", description);
    Polling.waitUntil(description, options.getTimeout(), condition);
  }

  /** Returns the p99 of each window that lies between two Unix times. */
  private static List<Double> selectP99s(List<Writes> windows, double startedAt, double endedAt) {
    return windows.stream()
        .filter(
            each ->
                each.interval().startedAt() >= startedAt && each.interval().endedAt() <= endedAt)
        .map(Writes::rowP99Millis)
        .toList();
  }

  private static void mergeMaxima(List<Double> values, Map<Integer, Double> maximaByIndex) {
    for (int index = 0; index < values.size(); index++) {
      maximaByIndex.merge(index, values.get(index), Math::max);
    }
  }

  private double getSecondsSinceFault(double unixSeconds) {
    return Math.round(1e3 * (unixSeconds - faultSeconds)) / 1e3;
  }
}
