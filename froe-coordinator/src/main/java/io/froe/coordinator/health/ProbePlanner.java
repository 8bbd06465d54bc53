package io.froe.coordinator.health;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.protocol.PipelineProbe;
import io.froe.runtime.filestore.FileStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Chooses the pipelines that servers probe, where the syncs of their logs say too little. A cluster
 * without slow syncs and without evicted nodes runs none. Part of the {@link HealthView}.
 */
final class ProbePlanner {
  private static final int MAX_PROBES_PER_SERVER = 2;

  /** Tells the nodes of two pipelines apart, however few servers there are. */
  private static final int MIN_PROBE_LIMIT = 6;

  /** The rank of an evicted suspect. That of a healthy node is 0. */
  private static final int MAX_RANK = 3;

  private final Map<NodeId, Integer> remainingRoundsByNode = new TreeMap<>();
  private final ListMultimap<NodeId, PipelineProbe> probesByServer =
      MultimapBuilder.treeKeys().arrayListValues().build();

  List<PipelineProbe> getProbes(NodeId server) {
    return probesByServer.get(server);
  }

  /** Plans the next round. Each of {@code suspects} is probed for one window of rounds. */
  void planProbes(
      List<NodeId> servers,
      List<NodeId> dataNodes,
      Set<NodeId> suspects,
      Predicate<NodeId> isEvicted) {
    remainingRoundsByNode.replaceAll((node, count) -> count - 1);
    remainingRoundsByNode.values().removeIf(count -> count == 0);
    suspects.forEach(node -> remainingRoundsByNode.put(node, NodeHistory.WINDOW_ROUND_COUNT));
    probesByServer.clear();
    if (dataNodes.size() <= FileStore.REPLICA_COUNT) {
      return;
    }
    Predicate<NodeId> isSuspect = remainingRoundsByNode::containsKey;
    ToIntFunction<NodeId> rankOf =
        node -> (isEvicted.test(node) ? 2 : 0) + (isSuspect.test(node) ? 1 : 0);
    int[] ranks = dataNodes.stream().mapToInt(rankOf).toArray();
    List<NodeId> admitted = servers.stream().filter(isEvicted.negate()).toList();
    List<NodeId> unsuspected = admitted.stream().filter(isSuspect.negate()).toList();
    List<NodeId> probers = unsuspected.isEmpty() ? admitted : unsuspected;
    int probeLimit =
        probers.isEmpty() ? 0 : Math.max(MIN_PROBE_LIMIT, MAX_PROBES_PER_SERVER * probers.size());

    for (int index = 0; index < dataNodes.size(); index++) {
      NodeId node = dataNodes.get(index);
      if (ranks[index] > 0 && probesByServer.size() < probeLimit) {
        List<NodeId> order = selectPipeline(dataNodes, ranks, index);
        probesByServer.put(
            probers.get(probesByServer.size() % probers.size()),
            createProbe(order, isEvicted.test(node)));
      }
    }
    List<NodeId> healthiest = dataNodes.stream().sorted(Comparator.comparingInt(rankOf)).toList();
    servers.stream()
        .filter(isEvicted)
        .forEach(
            server ->
                probesByServer.put(server, createProbe(healthiest, /* isIntensive= */ false)));
  }

  /**
   * Returns the node at {@code index} and the partners with the lowest {@code ranks}. Among equals
   * they follow the node, so that each suspect is left out of some probe.
   */
  private static List<NodeId> selectPipeline(List<NodeId> dataNodes, int[] ranks, int index) {
    List<NodeId> pipeline = new ArrayList<>(List.of(dataNodes.get(index)));
    for (int rank = 0; rank <= MAX_RANK; rank++) {
      for (int offset = 1;
          offset < ranks.length && pipeline.size() < FileStore.REPLICA_COUNT;
          offset++) {
        int partnerIndex = (index + offset) % ranks.length;
        if (ranks[partnerIndex] == rank) {
          pipeline.add(dataNodes.get(partnerIndex));
        }
      }
    }
    return pipeline;
  }

  private static PipelineProbe createProbe(List<NodeId> order, boolean isIntensive) {
    return PipelineProbe.newBuilder()
        .addAllDataNodes(order.stream().limit(FileStore.REPLICA_COUNT).map(NodeId::name).toList())
        .setIsIntensive(isIntensive)
        .build();
  }
}
