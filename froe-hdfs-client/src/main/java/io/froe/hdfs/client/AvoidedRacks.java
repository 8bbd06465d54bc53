package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * The racks in which a server has just failed. Their DataNodes may be silent too, which would cost
 * the first reads a response timeout for each. Only reads avoid them. Thread-safe.
 */
final class AvoidedRacks {
  /** By then the health view has evicted the silent nodes, or reads have found them one by one. */
  private static final long DURATION_NANOS = SECONDS.toNanos(10);

  private final Map<String, Long> endNanosByRack = new ConcurrentHashMap<>();

  void addRack(String rack, long nowNanos) {
    endNanosByRack.put(rack, nowNanos + DURATION_NANOS);
  }

  /** Moves the nodes of avoided racks to the end, and otherwise keeps the order. */
  void sortNodes(List<DatanodeInfo> nodes, long nowNanos) {
    if (endNanosByRack.isEmpty()) {
      return;
    }
    endNanosByRack.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    Set<String> racks = Set.copyOf(endNanosByRack.keySet());
    nodes.sort(
        Comparator.comparing(
            node ->
                racks.stream().anyMatch(rack -> node.getNetworkLocation().endsWith("/" + rack))));
  }
}
