package io.froe.coordinator.health;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Compares each server's load with the median. A busy server may be slower than its peers, whereas
 * a starved one does less work than they do.
 */
final class LoadRatios {
  // Added to both sides of a ratio, so that differences between nearly idle servers do not count.
  private static final double BASE_OPERATIONS_PER_SECOND = 200;
  private static final double BASE_CPU_USAGE = 0.25;
  private static final double BASE_LOG_BYTES_PER_SECOND = 20_000;

  private static final double MIN_IDLE_SHARE = 0.2;

  /** The collections of costly requests pause a server, even if all its peers use as much CPU. */
  private static final double COSTLY_WORK_RATIO = 4;

  private final double idleShare;
  private final Map<NodeId, Double> ratiosByServer = new HashMap<>();

  LoadRatios(Collection<ObservedServer> servers) {
    idleShare = Math.max(MIN_IDLE_SHARE, 1 - computeMedian(servers, server -> server.hostCpuLoad));
    addRatios(servers, server -> server.operationsPerSecond + BASE_OPERATIONS_PER_SECOND);
    addRatios(servers, server -> server.cpuUsage + BASE_CPU_USAGE);
    addRatios(servers, server -> server.logBytesPerSecond + BASE_LOG_BYTES_PER_SECOND);
    servers.stream()
        .filter(server -> server.hasCostlyWork)
        .forEach(server -> ratiosByServer.merge(server.id, COSTLY_WORK_RATIO, Math::max));
  }

  /** Returns at least 1. */
  double getRatio(NodeId server) {
    return Math.max(1, ratiosByServer.getOrDefault(server, 1.0));
  }

  /**
   * Returns the multiple of its peers' latency that the load explains. Queues grow faster than
   * load.
   */
  double getLatencyFactor(NodeId server) {
    return getRatio(server) * getRatio(server);
  }

  /**
   * Returns the latency up to which no node is slow, given that of an idle cluster. A busy cluster
   * queues at whichever host saturates first, and has no capacity to replace it.
   */
  double scaleMinLatency(double idleMillis) {
    return idleMillis / idleShare;
  }

  static double computeMedian(
      Collection<ObservedServer> servers, ToDoubleFunction<ObservedServer> load) {
    double[] loads = servers.stream().mapToDouble(load).sorted().toArray();
    return loads.length == 0 ? 0 : loads[(loads.length - 1) / 2];
  }

  private void addRatios(
      Collection<ObservedServer> servers, ToDoubleFunction<ObservedServer> load) {
    double median = computeMedian(servers, load);
    for (ObservedServer server : servers) {
      ratiosByServer.merge(server.id, load.applyAsDouble(server) / median, Math::max);
    }
  }
}
