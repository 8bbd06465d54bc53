package io.froe.hdfs.client;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import com.google.common.collect.Multiset;
import io.froe.runtime.filestore.FileStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * Ranks DataNodes for a new file.
 *
 * @param avoidedNodes transfer addresses to leave out, even if that costs a rack
 * @param prefersLocal true for data files, which their writer reads; false for logs, which are read
 *     when the writer's machine or rack has failed
 */
record PlacementPreference(
    String writerHost, String writerRack, Set<String> avoidedNodes, boolean prefersLocal) {

  /**
   * Returns up to {@code maxCount} of {@code candidates}. Ties are broken by their order. Degraded
   * nodes come last, because every sync would wait for them, and only among the first three.
   */
  List<DatanodeInfo> selectNodes(
      List<DatanodeInfo> candidates, ToIntFunction<DatanodeInfo> degradationLevels, int maxCount) {
    Multiset<String> avoidedRacks =
        candidates.stream()
            .filter(node -> avoidedNodes.contains(node.getXferAddr()))
            .map(DatanodeInfo::getNetworkLocation)
            .collect(toImmutableMultiset());
    List<DatanodeInfo> remaining = new ArrayList<>(candidates);
    List<DatanodeInfo> selected = new ArrayList<>();
    // An evicted node, which has level 1, may be the only replacement for a suspect.
    int minLevel = !avoidedNodes.isEmpty() && avoidedNodes.size() < FileStore.REPLICA_COUNT ? 1 : 0;
    Comparator<DatanodeInfo> order =
        Comparator.<DatanodeInfo>comparingInt(
                node -> Math.max(minLevel, degradationLevels.applyAsInt(node)))
            // The NameNode would replace a third node of one rack with a random one.
            .thenComparing(node -> countInSameRack(selected, node) == FileStore.REPLICA_COUNT - 1)
            .thenComparing(node -> avoidedNodes.contains(node.getXferAddr()))
            .thenComparingInt(degradationLevels)
            .thenComparingLong(node -> countInSameRack(selected, node))
            // The loss of one rack must not take two replicas of both the current and the standby
            // file.
            .thenComparingLong(
                node ->
                    countInSameRack(selected, node) * avoidedRacks.count(node.getNetworkLocation()))
            .thenComparingInt(node -> prefersLocal ? getDistance(node) : -getDistance(node));
    while (selected.size() < maxCount && !remaining.isEmpty()) {
      DatanodeInfo best = Collections.min(remaining, order);
      remaining.remove(best);
      selected.add(best);
      if (selected.size() >= FileStore.REPLICA_COUNT) {
        remaining.removeIf(
            node ->
                degradationLevels.applyAsInt(node) > 0
                    || (minLevel > 0 && avoidedNodes.contains(node.getXferAddr()))
                    || allowsQuorumInOneRack(selected, node));
      }
    }
    return selected;
  }

  private int getDistance(DatanodeInfo node) {
    boolean isSameRack = node.getNetworkLocation().endsWith("/" + writerRack);
    boolean isSameHost =
        node.getHostName().equals(writerHost) || node.getIpAddr().equals(writerHost);
    return (isSameRack ? 0 : 1) + (isSameHost ? 0 : 1);
  }

  private static long countInSameRack(List<DatanodeInfo> nodes, DatanodeInfo node) {
    return nodes.stream()
        .filter(other -> other.getNetworkLocation().equals(node.getNetworkLocation()))
        .count();
  }

  private static boolean allowsQuorumInOneRack(List<DatanodeInfo> selected, DatanodeInfo node) {
    long count = countInSameRack(selected, node);
    return count >= FileStore.REPLICA_COUNT - 1 && count < selected.size();
  }
}
