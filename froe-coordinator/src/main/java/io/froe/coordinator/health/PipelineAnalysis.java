package io.froe.coordinator.health;

import io.froe.protocol.Latency;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.protocol.PipelineEvidence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Attributes one round's slow syncs to a server or a DataNode. A sync involves one server and three
 * DataNodes. A node is a candidate if all of its pipelines are much slower than those without it,
 * and is at fault if no other candidate explains the same pipelines.
 */
final class PipelineAnalysis {
  private static final double OUTLIER_FACTOR = 4;
  private static final double MIN_SYNC_MILLIS = 20;

  /** Fewer fast syncs than this can be luck on a link that loses packets. */
  private static final int MIN_FAST_SYNC_COUNT = 3;

  /**
   * The outcome of a round.
   *
   * @param ambiguousNodes the nodes that only the syncs of other pipelines can tell apart
   * @param measuredNodes the nodes of all pipelines
   */
  record Result(
      Map<NodeId, Finding> findings, Set<NodeId> ambiguousNodes, Set<NodeId> measuredNodes) {
    boolean isConclusive(NodeId node) {
      return measuredNodes.contains(node) && !ambiguousNodes.contains(node);
    }
  }

  private record Pipeline(NodeId server, Set<NodeId> nodes) {}

  private record Sample(Pipeline pipeline, double millis) {}

  private record Candidate(NodeId node, Set<Sample> unexplainedSamples, Finding finding) {}

  private final Map<Pipeline, Latency> syncsByPipeline = new LinkedHashMap<>();

  void addEvidence(NodeId server, PipelineEvidence evidence) {
    Set<NodeId> nodes = new TreeSet<>(Set.of(server));
    evidence.getDataNodesList().forEach(name -> nodes.add(NodeId.createDataNodeId(name)));
    syncsByPipeline.merge(
        new Pipeline(server, nodes),
        evidence.getSyncs(),
        (first, second) ->
            Latency.newBuilder()
                .setCompletedCount(first.getCompletedCount() + second.getCompletedCount())
                .setTotalMicros(first.getTotalMicros() + second.getTotalMicros())
                .build());
  }

  /** Candidates for which {@code isKnownFaulty} holds explain their pipelines first. */
  Result findFaultyNodes(LoadRatios loads, Predicate<NodeId> isKnownFaulty) {
    List<Sample> samples = createSortedSamples();
    Map<NodeId, List<Sample>> samplesByNode = new TreeMap<>();
    for (Sample sample : samples) {
      sample.pipeline.nodes.forEach(
          node -> samplesByNode.computeIfAbsent(node, unused -> new ArrayList<>()).add(sample));
    }
    Result result = new Result(new TreeMap<>(), new TreeSet<>(), samplesByNode.keySet());
    List<Candidate> candidates = new ArrayList<>();
    samplesByNode.forEach(
        (node, ownSamples) -> {
          // Every pipeline must be slow, and at least one by more than its server's load explains.
          double bestMillis =
              Math.min(
                  ownSamples.get(0).millis,
                  ownSamples.stream()
                      .mapToDouble(
                          sample -> sample.millis / loads.getLatencyFactor(sample.pipeline.server))
                      .max()
                      .orElseThrow());
          if (bestMillis <= loads.scaleMinLatency(MIN_SYNC_MILLIS)) {
            return;
          }
          double[] others =
              samples.stream()
                  .filter(sample -> !sample.pipeline.nodes.contains(node))
                  // Among few servers, the probes of evicted DataNodes would be the median.
                  .filter(sample -> !node.isServer() || !hasFaultyDataNode(sample, isKnownFaulty))
                  .mapToDouble(Sample::millis)
                  .toArray();
          if (others.length == 0) {
            ownSamples.forEach(sample -> result.ambiguousNodes.addAll(sample.pipeline.nodes));
            return;
          }
          // A second slow DataNode can be in most of the other pipelines.
          double peerMillis = others[others.length / (node.isServer() ? 2 : 4)];
          if (bestMillis > OUTLIER_FACTOR * peerMillis) {
            candidates.add(
                new Candidate(
                    node,
                    new LinkedHashSet<>(ownSamples),
                    Finding.formatFinding(
                            Cause.SLOW_SYNCS,
                            "syncs take at least %.0f ms in %d of its pipelines, against %.1f ms without it",
                            ownSamples.get(0).millis,
                            ownSamples.size(),
                            peerMillis)
                        .withLoadAsPossibleCause(BusyNodes.allowsLatency(bestMillis, peerMillis))));
          }
        });
    List<NodeId> candidateNodes = candidates.stream().map(Candidate::node).toList();
    if (2 * countDataNodes(candidateNodes) > countDataNodes(samplesByNode.keySet())) {
      // A few of them would explain all pipelines, although most may be slow.
      result.ambiguousNodes.addAll(candidateNodes);
      candidates.removeIf(candidate -> !isKnownFaulty.test(candidate.node));
    }
    selectFaultyNodes(candidates, isKnownFaulty, result);
    return result;
  }

  private static boolean hasFaultyDataNode(Sample sample, Predicate<NodeId> isKnownFaulty) {
    return sample.pipeline.nodes.stream()
        .anyMatch(node -> !node.isServer() && isKnownFaulty.test(node));
  }

  private static long countDataNodes(Collection<NodeId> nodes) {
    return nodes.stream().filter(node -> !node.isServer()).count();
  }

  private List<Sample> createSortedSamples() {
    List<Sample> samples = new ArrayList<>();
    syncsByPipeline.forEach(
        (pipeline, syncs) -> {
          double millis = syncs.getTotalMicros() / 1e3 / Math.max(1, syncs.getCompletedCount());
          if (millis > MIN_SYNC_MILLIS || syncs.getCompletedCount() >= MIN_FAST_SYNC_COUNT) {
            samples.add(new Sample(pipeline, millis));
          }
        });
    samples.sort(Comparator.comparingDouble(Sample::millis));
    return samples;
  }

  private static void selectFaultyNodes(
      List<Candidate> candidates, Predicate<NodeId> isKnownFaulty, Result result) {
    while (!candidates.isEmpty()) {
      Candidate best =
          Collections.max(
              candidates,
              Comparator.<Candidate, Boolean>comparing(each -> isKnownFaulty.test(each.node))
                  .thenComparingInt(each -> each.unexplainedSamples.size()));
      Set<Sample> explained = new LinkedHashSet<>(best.unexplainedSamples);
      List<NodeId> equivalentNodes =
          candidates.stream()
              .filter(each -> each.unexplainedSamples.equals(explained))
              .map(Candidate::node)
              .toList();
      if (equivalentNodes.size() == 1 || isKnownFaulty.test(best.node)) {
        result.findings.put(best.node, best.finding);
      }
      if (equivalentNodes.size() > 1) {
        result.ambiguousNodes.addAll(equivalentNodes);
      }
      candidates.forEach(each -> each.unexplainedSamples.removeAll(explained));
      candidates.removeIf(each -> each.unexplainedSamples.isEmpty());
    }
  }
}
