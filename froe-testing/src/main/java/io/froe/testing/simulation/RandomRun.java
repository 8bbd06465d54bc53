package io.froe.testing.simulation;

import com.google.common.base.Throwables;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import io.froe.testing.history.CheckReport;
import io.froe.testing.history.FaultInterval;
import io.froe.testing.history.Violation;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One simulated run: random settings, workload and faults, all of them a function of the seed.
 *
 * <p>Half of the runs with overlapping faults stop all processes and lose disks at a random
 * instant. After the faults are repaired the cluster has to serve within the limit of P4 and retire
 * its recoveries. All rows are then read, and in some runs again after the loss of two more disks.
 * A third of the runs start at the previous cluster version, and finalize it at a random instant.
 * Another third have a change stream.
 */
public final class RandomRun {
  /** gRPC never repeats a call, but the callers of these methods do. */
  static final Pattern REPEATABLE_METHODS =
      Pattern.compile(
          "froe\\.(Coordinator|SplitQueue|Standby|Routing|Maintenance)Service/.*|froe\\.BulkStreams/.*");

  /** Longer than the slowest injected delay, with the retries that it causes. */
  private static final Duration HEALTHY_PAUSE_LIMIT = Duration.ofSeconds(10);

  /** The time in which a stable cluster has to replace the replicas of a destroyed disk. */
  private static final Duration REPLICATION_TIME = Duration.ofSeconds(20);

  /** A server may still be fenced for a fault that has just been repaired. */
  private static final Duration TOLERATED_FAULT_INTERVAL = Duration.ofSeconds(8);

  private static final Duration SUPERVISOR_INTERVAL = Duration.ofMillis(700);

  /**
   * The result of a run.
   *
   * @param failure the violations or the exception, or null if the run passed
   * @param traceHash equal for two runs only if their events were
   */
  public record Result(
      long seed,
      @Nullable String failure,
      long traceHash,
      long eventCount,
      Duration virtualTime,
      long acknowledgedWriteCount,
      SortedMap<String, Long> probeCounts) {}

  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final WorkloadOptions options;
  private final Workload workload;
  private final FaultActions actions;
  private final boolean hasOnlyToleratedFaults;
  private final boolean startsUnfinalized;
  private final boolean hasCosts;

  private RandomRun(
      long seed,
      Map<String, String> overrides,
      boolean isTraced,
      boolean hasWideRows,
      boolean hasCosts) {
    this.hasCosts = hasCosts;
    random = new SplittableRandom(~seed);
    SimulatedCluster.Builder builder =
        SimulatedCluster.createBuilder(seed)
            .setServerCount(2 + random.nextInt(3))
            .setCoordinatorCount(1 + random.nextInt(4) / 3 + (random.nextInt(5) > 0 ? 1 : 0))
            .setDataNodeCount(4 + random.nextInt(3))
            .setHasFailover(seed % 2 == 1)
            .setMaxClockDrift(random.nextBoolean() ? 0.04 : 0);
    RandomSettings.drawSettings(random).forEach(builder::putSetting);
    hasOnlyToleratedFaults = random.nextInt(4) == 0;
    if (hasOnlyToleratedFaults) {
      // As with the shipped sizes, a minute without a coordinator must not throttle writes.
      builder.putSetting("log.throttle-factor", "1000").putSetting("server.memory", "32MB");
      builder.putSetting("split.max-bytes-per-second", "0");
    }
    if (hasWideRows) {
      RandomSettings.drawWideRowSettings(random).forEach(builder::putSetting);
    }
    startsUnfinalized = seed % 3 == 0;
    if (startsUnfinalized) {
      builder.usePreviousVersion();
    }
    if (hasCosts) {
      builder.setEventDuration(Duration.ofNanos(50_000));
    }
    overrides.forEach(builder::putSetting);
    cluster = (isTraced ? builder.enableTrace() : builder).build();
    simulation = cluster.getSimulation();
    if (hasCosts) {
      cluster.getHdfs().getNameNode().setCosts(Costs.TYPICAL);
    }
    cluster
        .getHdfs()
        .setMaxReplicationDelay(Duration.ofMillis(simulation.drawLogUniform(500, 15_000)));
    // P4's limits rely on these reports; the other promises must hold without them.
    cluster.getHdfs().setReportsSlowDisks(random.nextInt(8) > 0 || hasOnlyToleratedFaults);
    int slotCount = (int) simulation.drawLogUniform(8, 200) * (hasWideRows ? 5 : 1);
    options =
        new WorkloadOptions(
            "projects/froe/instances/simulation/tables/history",
            seed,
            slotCount,
            /* rangeCount= */ 1 + random.nextInt(6),
            /* requestsPerSecond= */ (double) simulation.drawLogUniform(8, 50),
            /* maxBatchRows= */ 2 + random.nextInt(16),
            /* maxPaddingBytes= */ (int) simulation.drawLogUniform(4, 700),
            /* requestTimeout= */ Duration.ofMillis(simulation.drawLogUniform(500, 12_000)),
            /* probeInterval= */ Duration.ofMillis(800),
            /* usesIdempotencyField= */ true,
            hasWideRows);
    workload = cluster.createWorkload(options);
    if (seed % 3 == 1) {
      workload.enableChangeStream(cluster::hasEqualClocks);
    }
    actions = new FaultActions(cluster, options);
    simulation.writeTrace(() -> options + " " + cluster.getSettings().getExplicitValues());
  }

  /** Runs one seed. {@code overrides} replace the drawn settings. */
  public static Result runSeed(long seed, Map<String, String> overrides, boolean isTraced) {
    return runSeed(seed, overrides, isTraced, /* hasWideRows= */ false);
  }

  /** See {@link WorkloadOptions#hasWideRows}. */
  public static Result runSeed(
      long seed, Map<String, String> overrides, boolean isTraced, boolean hasWideRows) {
    return runSeed(seed, overrides, isTraced, hasWideRows, /* hasCosts= */ false);
  }

  /**
   * With {@code hasCosts}, the NameNode's calls and the coordinator's events take time, and periods
   * of a slow NameNode are among the overlapping faults.
   */
  public static Result runSeed(
      long seed,
      Map<String, String> overrides,
      boolean isTraced,
      boolean hasWideRows,
      boolean hasCosts) {
    if (!isTraced) {
      SimulationLogging.disableLogging();
    }
    RandomRun run = new RandomRun(seed, overrides, isTraced, hasWideRows, hasCosts);
    try (SimulatedCluster unused = run.cluster) {
      return run.runAndCheck();
    }
  }

  private Result runAndCheck() {
    String failure = null;
    try {
      runPhases();
    } catch (AssertionError | IOException | RuntimeException e) {
      failure = Throwables.getStackTraceAsString(e);
    }
    workload.recordUnansweredWrites();
    CheckReport report =
        CheckReport.checkHistory(
            workload.getHistory(), CheckReport.HEAL_LIMIT, HEALTHY_PAUSE_LIMIT);
    if (!report.violations().isEmpty()) {
      failure = report.formatSummary() + (failure == null ? "" : "\n" + failure);
    }
    return new Result(
        simulation.getSeed(),
        failure,
        simulation.getTraceHash(),
        simulation.getEventCount(),
        Duration.ofNanos(simulation.getNowNanos()),
        report.acknowledgedWriteCount(),
        simulation.getProbeCounts());
  }

  private void runPhases() throws IOException {
    cluster.startStoppedNodes();
    if (random.nextInt(8) == 0) {
      injectOverlappingFaults(Duration.ofSeconds(2));
      if (hasOnlyToleratedFaults) {
        runSupervised(() -> simulation.runFor(TOLERATED_FAULT_INTERVAL));
      }
    }
    awaitStableCluster();
    workload.createTable();
    workload.start();
    if (startsUnfinalized) {
      scheduleFinalization(Duration.ofMillis(simulation.getRandom().nextInt(30_000)));
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(4000)));
    if (hasOnlyToleratedFaults) {
      injectToleratedFaults();
    } else {
      injectOverlappingFaults(Duration.ofMillis(simulation.drawLogUniform(4000, 30_000)));
    }
    workload.setRequestRate(options.requestsPerSecond() / 2);
    awaitStableCluster();
    workload.stop(CheckReport.HEAL_LIMIT);
    workload.readAllRows(CheckReport.HEAL_LIMIT);
    if (random.nextInt(3) == 0) {
      awaitReplicationTime();
      actions.stopAllAndDestroyDisks().run();
      awaitStableCluster();
      workload.readAllRows(CheckReport.HEAL_LIMIT);
    }
    runSupervised(cluster.getAdmin()::awaitRecoveriesRetired);
    for (String problem : cluster.getAdmin().findCatalogProblems()) {
      workload.getHistory().addViolation(Violation.Kind.CLUSTER_FAILURE, problem);
    }
    if (random.nextInt(4) == 0) {
      restartWithTruncatedReplicas();
    }
    runSupervised(() -> workload.checkChangeStream(CheckReport.HEAL_LIMIT));
  }

  private void scheduleFinalization(Duration delay) {
    cluster
        .getClientProcess()
        .schedule(
            delay,
            () ->
                cluster
                    .getAdmin()
                    .startCall(
                        AdminServiceGrpc.getFinalizeVersionMethod(),
                        ProtocolVersion.FINALIZATION_REQUEST)
                    .whenComplete(
                        (report, failure) -> {
                          if (failure != null) {
                            scheduleFinalization(SUPERVISOR_INTERVAL);
                          }
                        }));
  }

  private void restartWithTruncatedReplicas() throws IOException {
    Runnable restorePower = actions.cutAllPower();
    StorageNode lateNode = actions.storage.truncateOpenFiles();
    restorePower.run();
    lateNode.kill();
    simulation.schedule(Duration.ofMillis(random.nextInt(20_000)), lateNode::restart);
    awaitStableCluster();
    workload.readAllRows(CheckReport.HEAL_LIMIT);
  }

  /** Waits for a fixed time, and never for a state of the files. Any two disks may then be lost. */
  private void awaitReplicationTime() {
    if (actions.storage.hasDamagedDisks()) {
      runSupervised(() -> simulation.runFor(REPLICATION_TIME));
      actions.storage.assumeReplicasRestored();
    }
  }

  private void injectToleratedFaults() {
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      // An earlier fault may have fenced a server since the last wait.
      awaitStableCluster();
      new ToleratedFaults(cluster, actions, workload).injectFault();
      awaitStableCluster();
      if (count > 1) {
        simulation.runFor(TOLERATED_FAULT_INTERVAL);
        awaitReplicationTime();
      }
    }
  }

  private void injectOverlappingFaults(Duration duration) {
    long startNanos = workload.getNowNanos();
    setBackgroundFaults(true);
    OverlappingFaults faults = new OverlappingFaults(cluster, actions);
    if (hasCosts) {
      faults.enableFault(actions::slowNameNode);
      faults.enableFault(actions::slowNameNode);
    }
    faults.injectFaults(duration, random.nextBoolean());
    setBackgroundFaults(false);
    long endNanos = workload.getNowNanos();
    workload
        .getHistory()
        .addFault(
            new FaultInterval(
                "overlapping", startNanos, endNanos, endNanos, false, false, Set.of()));
  }

  private void setBackgroundFaults(boolean isEnabled) {
    simulation.setTaskStallProbability(drawProbability(isEnabled, 0.02));
    cluster.getHdfs().setFaultProbability(drawProbability(isEnabled, 0.05));
    var unused = drawProbability(isEnabled, 1); // Each seed keeps its later draws.
    cluster
        .getNetwork()
        .setFaultProbability(
            drawProbability(isEnabled, 0.1), REPEATABLE_METHODS.asMatchPredicate());
  }

  private double drawProbability(boolean isEnabled, double maximum) {
    return isEnabled && random.nextBoolean()
        ? maximum * random.nextDouble() * random.nextDouble()
        : 0;
  }

  private void awaitStableCluster() {
    runSupervised(
        () -> {
          do {
            cluster.getAdmin().awaitServing();
          } while (cluster.startStoppedNodes());
        });
  }

  /** Restarts nodes meanwhile, as a supervisor does: a fenced server halts when it finds out. */
  private void runSupervised(Runnable wait) {
    cluster.startStoppedNodes();
    var supervisor =
        cluster
            .getClientProcess()
            .scheduleRepeatedly(SUPERVISOR_INTERVAL, cluster::startStoppedNodes);
    wait.run();
    supervisor.cancel();
  }
}
