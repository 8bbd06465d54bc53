package io.froe.runtime.filestore;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;

import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Ranks DataNodes for a new file.
 *
 * @param avoidedNodes names to leave out: one or two suspects, or else the nodes of another file
 * @param prefersLocal true for data files, which their writer reads; false for logs, which are read
 *     when the writer's machine or rack has failed
 */
public record PlacementPreference(Set<String> avoidedNodes, boolean prefersLocal) {
  /**
   * A responsive DataNode.
   *
   * @param distance from the writer: 0 on its host, 1 in its rack, and otherwise 2
   * @param degradationLevel 0 for a healthy node, 1 for an evicted one, and more for worse ones
   */
  public record Candidate<T>(
      T node, String name, String rack, int distance, int degradationLevel) {}

  /**
   * Returns up to {@code maxCount} of {@code candidates}. Ties are broken by their order. Degraded
   * nodes come last, because every sync would wait for them, and only among the first three.
   */
  public <T> List<T> selectNodes(List<Candidate<T>> candidates, int maxCount) {
    Multiset<String> avoidedRacks =
        candidates.stream()
            .filter(this::isAvoided)
            .map(Candidate::rack)
            .collect(toImmutableMultiset());
    List<Candidate<T>> remaining = new ArrayList<>(candidates);
    List<Candidate<T>> selected = new ArrayList<>();
    boolean hasSuspects = !avoidedNodes.isEmpty() && avoidedNodes.size() < REPLICA_COUNT;
    // An evicted node may be the only replacement for a suspect.
    int minLevel = hasSuspects ? 1 : 0;
    // With a spare replica, the failure of a node that two files share breaks neither.
    boolean avoidsAtCostOfRack = hasSuspects || maxCount == REPLICA_COUNT;
    Comparator<Candidate<T>> order =
        Comparator.<Candidate<T>>comparingInt(node -> Math.max(minLevel, node.degradationLevel))
            .thenComparing(node -> countInSameRack(selected, node) == REPLICA_COUNT - 1)
            .thenComparing(node -> avoidsAtCostOfRack && isAvoided(node))
            .thenComparingInt(Candidate::degradationLevel)
            .thenComparingLong(node -> countInSameRack(selected, node))
            // Five replicas in three racks double two, so two such files share one. That is the
            // writer's own, whose loss ends the log anyway.
            .thenComparing(
                node ->
                    maxCount > REPLICA_COUNT + 1
                        && selected.size() == REPLICA_COUNT
                        && node.distance > 1)
            // The loss of one rack must not take two replicas of both the current and the standby
            // file.
            .thenComparingLong(
                node -> countInSameRack(selected, node) * avoidedRacks.count(node.rack))
            .thenComparing(this::isAvoided)
            .thenComparingInt(node -> prefersLocal ? node.distance : -node.distance)
            // With eight racks or more, no rack has a replica of both files.
            .thenComparing(node -> !hasSuspects && avoidedRacks.contains(node.rack));
    while (selected.size() < maxCount && !remaining.isEmpty()) {
      Candidate<T> best = Collections.min(remaining, order);
      remaining.remove(best);
      selected.add(best);
      if (selected.size() >= REPLICA_COUNT) {
        remaining.removeIf(
            node ->
                node.degradationLevel > 0
                    || (hasSuspects && isAvoided(node))
                    || allowsQuorumInOneRack(selected, node));
      }
    }
    return selected.stream().map(Candidate::node).toList();
  }

  private boolean isAvoided(Candidate<?> node) {
    return avoidedNodes.contains(node.name);
  }

  private static <T> long countInSameRack(List<Candidate<T>> nodes, Candidate<T> node) {
    return nodes.stream().filter(other -> other.rack.equals(node.rack)).count();
  }

  private static <T> boolean allowsQuorumInOneRack(List<Candidate<T>> selected, Candidate<T> node) {
    long count = countInSameRack(selected, node);
    return count >= REPLICA_COUNT - 1 && count < selected.size();
  }
}
