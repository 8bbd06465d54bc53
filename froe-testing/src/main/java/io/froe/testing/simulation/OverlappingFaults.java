package io.froe.testing.simulation;

import com.google.common.hash.Hashing;
import io.froe.runtime.Cancellable;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Injects overlapping faults of any kind, at random times and at random probes. The run checks
 * safety throughout, and P4 only after all of them are repaired.
 *
 * <p>Each run enables a random subset of the kinds and of the probes, so that some runs repeat a
 * few faults many times instead of diluting them among all.
 */
final class OverlappingFaults {
  private static final int MAX_PROBE_FAULTS = 6;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final FaultActions actions;
  private final SplittableRandom random;
  private final List<Supplier<Runnable>> enabledFaults = new ArrayList<>();
  private final Map<Object, Runnable> pendingRepairs = new LinkedHashMap<>();
  private final Map<String, Integer> countsByProbe = new HashMap<>();
  private final int probeSalt;
  private int remainingProbeFaults;
  private boolean isEnded;

  OverlappingFaults(SimulatedCluster cluster, FaultActions actions) {
    this.cluster = cluster;
    this.actions = actions;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    probeSalt = random.nextInt();
    remainingProbeFaults = random.nextInt(MAX_PROBE_FAULTS + 1);
    enabledFaults.add(() -> actions.failNode(actions.drawServer()));
    for (Supplier<Runnable> fault : listFaults()) {
      if (random.nextInt(5) < 2) {
        enabledFaults.add(fault);
      }
    }
  }

  /** Runs the simulation with faults for {@code duration}, then repairs all of them. */
  void injectFaults(Duration duration) {
    Cancellable probeListener = simulation.addProbeListener(this::handleProbe);
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    long meanGapMillis = simulation.drawLogUniform(300, 3000);
    while (simulation.getNowNanos() < endNanos) {
      simulation.runFor(Duration.ofMillis(random.nextLong(2 * meanGapMillis)));
      scheduleRepair(actions.drawElement(enabledFaults).get());
      for (String name : cluster.getNodeNames()) {
        if (cluster.getProcess(name).getHaltReason() != null) {
          cluster.startNode(name);
        }
      }
    }
    probeListener.cancel();
    isEnded = true;
    pendingRepairs.values().forEach(Runnable::run);
    pendingRepairs.clear();
  }

  private List<Supplier<Runnable>> listFaults() {
    return List.of(
        () -> actions.crashNode(actions.drawServer()),
        () -> actions.failNode(actions.drawCoordinator()),
        () -> actions.crashNode(actions.drawCoordinator()),
        () -> actions.pauseNode(actions.drawNode()),
        () -> actions.cutControlPlane(actions.drawNode()),
        () -> actions.cutAllButClients(actions.drawServer()),
        () -> actions.cutFileStore(actions.drawNode()),
        () -> actions.cutLockService(actions.drawNode()),
        () -> actions.failDataNode(actions.drawElement(cluster.getHdfs().getNodes())),
        () -> actions.failDataNode(actions.drawElement(cluster.getHdfs().getNodes())),
        () -> actions.cutRackPower(random.nextInt(3)),
        actions::cutAllPower,
        actions::blockLink,
        actions::resetConnections,
        actions::slowDataNode,
        actions::corruptReplica,
        actions::stopNameNode,
        actions::stopLockService,
        actions::expireSession,
        actions::delayNotifications,
        actions::offsetClock,
        actions::failScratchDisk,
        actions::sendAdminCall,
        actions::sendAdminCall,
        actions::sendAdminCall,
        actions::sendAdminCall);
  }

  /** The probability falls with the count, so that frequent probes do not use up the budget. */
  private void handleProbe(SimulatedProcess process, String probe) {
    if (remainingProbeFaults == 0
        || process == cluster.getClientProcess()
        || Hashing.murmur3_32_fixed(probeSalt).hashUnencodedChars(probe).asInt() % 6 != 0) {
      return;
    }
    int count = countsByProbe.merge(probe, 1, Integer::sum);
    if (random.nextInt(2 + count * count / 8) != 0) {
      return;
    }
    remainingProbeFaults--;
    simulation.countProbe("fault.at-probe");
    scheduleRepair(
        switch (random.nextInt(6)) {
          case 0, 1 -> actions.crashNode(process.getName());
          case 2, 3 -> actions.pauseNode(process.getName());
          case 4 -> actions.crashNode(actions.drawCoordinator());
          default -> {
            // The running task is in the middle of a step, so another fault waits for its end.
            simulation.schedule(Duration.ZERO, this::injectUnlessEnded);
            yield FaultActions.NO_REPAIR;
          }
        });
  }

  private void injectUnlessEnded() {
    if (!isEnded) {
      scheduleRepair(actions.drawElement(enabledFaults).get());
    }
  }

  private void scheduleRepair(Runnable repair) {
    Object key = new Object();
    pendingRepairs.put(key, repair);
    long millis = simulation.drawLogUniform(50, random.nextInt(6) == 0 ? 40_000 : 12_000);
    simulation.schedule(
        Duration.ofMillis(millis),
        () -> {
          if (pendingRepairs.remove(key) != null) {
            repair.run();
          }
        });
  }
}
