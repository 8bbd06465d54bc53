package io.froe.testing.simulation;

import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import io.froe.testing.history.CheckReport;
import io.froe.testing.history.FaultInterval;
import io.froe.testing.history.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * Fails one server, and before it, with it or during its recovery other nodes that P4 covers.
 * Nothing is repaired until every range serves again.
 */
final class ToleratedFaults {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final FaultActions actions;
  private final Workload workload;
  private final SplittableRandom random;

  ToleratedFaults(SimulatedCluster cluster, FaultActions actions, Workload workload) {
    this.cluster = cluster;
    this.actions = actions;
    this.workload = workload;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
  }

  /** Injects one combination, waits until it has healed or P4 is violated, and repairs it. */
  void injectFault() {
    // The probes learn their owners, by which their outages are classified.
    workload.awaitServing(CheckReport.HEAL_LIMIT);
    long startNanos = workload.getNowNanos();
    String server = actions.drawServer();
    Set<String> servers = new TreeSet<>(Set.of(server));
    List<Runnable> repairs = new ArrayList<>();
    boolean hasSpareServer = cluster.getServerNames().size() > 2;
    if (random.nextInt(4) == 0 && hasSpareServer) {
      String standby = drawStandby(server);
      servers.add(standby);
      simulation.countProbe("fault.standby-before-owner");
      repairs.add(
          random.nextInt(3) == 0 ? actions.failNode(standby) : actions.failScratchDisk(standby));
      waitAtRandom();
    }
    repairs.add(
        switch (random.nextInt(10)) {
          case 0 -> actions.cutFileStore(server);
          case 1 -> actions.cutAllButClients(server);
          case 2, 3 -> degradeServer(server);
          default -> actions.failNode(server);
        });
    List<StorageNode> dataNodes = new ArrayList<>(cluster.getHdfs().getNodes());
    Set<StorageNode> failedDataNodes = new HashSet<>();
    int dataNodeFaultCount = Math.min(random.nextInt(3), dataNodes.size() - 3);
    for (int index = 0; index < dataNodeFaultCount; index++) {
      waitAtRandom();
      StorageNode node = dataNodes.remove(random.nextInt(dataNodes.size()));
      failedDataNodes.add(node);
      if (actions.storage.isLossTolerated(failedDataNodes)) {
        repairs.add(
            switch (random.nextInt(0, 6)) {
              case 0 -> actions.storage.slowDisk(node);
              case 1 -> actions.storage.stallDisk(node);
              default -> actions.storage.failDataNode(node);
            });
      }
    }
    if (random.nextInt(3) == 0 && cluster.getCoordinatorNames().size() > 1) {
      waitAtRandom();
      repairs.add(actions.failNode(actions.drawCoordinator()));
    }
    if (random.nextInt(3) == 0 && hasSpareServer && servers.size() == 1) {
      waitAtRandom();
      String worker = actions.drawServer();
      if (servers.add(worker)) {
        repairs.add(actions.failNode(worker));
      }
    }
    long injectedNanos = workload.getNowNanos();
    workload.awaitServing(CheckReport.HEAL_LIMIT.plusSeconds(5));
    FaultActions.combineRepairs(repairs).run();
    workload
        .getHistory()
        .addFault(
            new FaultInterval(
                "server-loss",
                startNanos,
                injectedNanos,
                workload.getNowNanos(),
                true,
                true,
                servers));
  }

  /** Draws the standby of one of the ranges of {@code owner}, or any server if there is none. */
  private String drawStandby(String owner) {
    List<String> standbys =
        cluster.getAdmin().listRanges("").stream()
            .filter(range -> range.getServer().equals(owner) && range.hasStandby())
            .map(range -> range.getStandby().getServer())
            .toList();
    return standbys.isEmpty() ? actions.drawServer() : actions.drawElement(standbys);
  }

  /** Returns before, during or after the server's eviction. */
  private Runnable degradeServer(String server) {
    Runnable repair = new GrayFaults(cluster).degradeNode(server);
    simulation.runFor(Duration.ofMillis(random.nextInt(15_000)));
    return repair;
  }

  private void waitAtRandom() {
    if (random.nextInt(3) > 0) {
      simulation.runFor(Duration.ofMillis(simulation.drawLogUniform(10, 6000)));
    }
  }
}
