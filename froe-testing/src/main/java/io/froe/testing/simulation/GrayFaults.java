package io.froe.testing.simulation;

import io.froe.runtime.Cancellable;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Faults that leave a node running, but slow or partly unreachable. Each returns its repair. */
final class GrayFaults {
  /** The size for which a capped link delays each call to the file store. */
  private static final int FILE_CALL_BYTES = 1024;

  private final SimulatedCluster cluster;
  private final Simulation simulation;

  GrayFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
  }

  /** Injects one of the faults, with a random severity. */
  Runnable degradeNode(String name) {
    Duration delay = Duration.ofMillis(simulation.drawLogUniform(10, 1000));
    return switch (simulation.getRandom().nextInt(8)) {
      case 0 -> degradeAllTraffic(name, LinkQuality.createDelayed(delay));
      case 1 ->
          degradeAllTraffic(
              name, LinkQuality.createLossy(simulation.getRandom().nextDouble(0.01, 0.5)));
      case 2 ->
          degradeAllTraffic(
              name, LinkQuality.createCapped(simulation.drawLogUniform(20_000, 2_000_000)));
      case 3 -> starveProcess(name, delay);
      case 4 -> delayFileStore(name, delay);
      case 5 -> cutNameNode(name);
      case 6 -> flapHost(name, Duration.ofMillis(simulation.drawLogUniform(500, 8000)));
      default ->
          cutPeers(
              name,
              cluster.getServerNames().stream()
                  .filter(peer -> simulation.drawBoolean(0.6))
                  .toList());
    };
  }

  Runnable degradeLink(String name, LinkQuality quality) {
    cluster.getNetwork().setLinkQuality(name, quality);
    return () -> cluster.getNetwork().setLinkQuality(name, LinkQuality.HEALTHY);
  }

  /** Stops the node's processes, later ones too, for nine tenths of each {@code period}. */
  Runnable starveProcess(String name, Duration period) {
    return repeatFault(
        period,
        period.multipliedBy(9).dividedBy(10),
        () -> {
          SimulatedProcess process = cluster.getProcess(name);
          process.pause();
          return process::resume;
        });
  }

  /** Isolates the node's host for half of each {@code period}. */
  Runnable flapHost(String name, Duration period) {
    return repeatFault(
        period,
        period.dividedBy(2),
        () -> {
          cluster.setNodeIsolated(name, true);
          return () -> cluster.setNodeIsolated(name, false);
        });
  }

  /** Delays each call of the node to the file store. */
  Runnable delayFileStore(String name, Duration delay) {
    return delayFileStore(name, () -> delay);
  }

  private Runnable delayFileStore(String name, Supplier<Duration> delays) {
    Cancellable injector =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) -> {
                  if (process.getName().equals(name)) {
                    process.sleep(delays.get());
                  }
                  return null;
                });
    return injector::cancel;
  }

  Runnable cutNameNode(String name) {
    cluster.getHdfs().setNameNodeReachable(name, false);
    return () -> cluster.getHdfs().setNameNodeReachable(name, true);
  }

  /**
   * Leaves a server that clients, coordinators and the file store reach, and {@code peers} do not.
   */
  Runnable cutPeers(String name, List<String> peers) {
    peers.forEach(peer -> cluster.setLinkOpen(name, peer, false));
    return () -> peers.forEach(peer -> cluster.setLinkOpen(name, peer, true));
  }

  /** Degrades the calls to the file store too, which bypass the simulated network. */
  private Runnable degradeAllTraffic(String name, LinkQuality quality) {
    Supplier<Duration> delays =
        () ->
            Duration.ofNanos(cluster.getNetwork().drawTransitNanos(name, "hdfs", FILE_CALL_BYTES));
    return FaultActions.combineRepairs(
        List.of(degradeLink(name, quality), delayFileStore(name, delays)));
  }

  private Runnable repeatFault(Duration period, Duration duration, Supplier<Runnable> fault) {
    List<Runnable> repairs = new ArrayList<>();
    Runnable endFault =
        () -> {
          repairs.forEach(Runnable::run);
          repairs.clear();
        };
    Runnable startFault =
        () -> {
          repairs.add(fault.get());
          simulation.schedule(duration, endFault);
        };
    Cancellable timer = cluster.getClientProcess().scheduleRepeatedly(period, startFault);
    return FaultActions.combineRepairs(List.of(timer::cancel, endFault));
  }
}
