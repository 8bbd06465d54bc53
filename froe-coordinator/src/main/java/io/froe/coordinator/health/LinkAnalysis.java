package io.froe.coordinator.health;

import com.google.common.collect.ImmutableSet;
import io.froe.protocol.Latency;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.protocol.PeerEvidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Attributes one round's probes between servers to the servers at fault. A link says the same about
 * both of its ends, so a faulty witness implicates itself, and no server that it probes.
 */
final class LinkAnalysis {
  private static final double OUTLIER_FACTOR = 4;
  private static final double MIN_LOSS_PERCENT = 2;
  private static final double MIN_PING_MILLIS = 25;
  private static final int MIN_BROKEN_LINK_CONNECT_COUNT = 3;

  /** No server has this name. */
  private static final NodeId COORDINATOR = NodeId.createServerId("");

  /** A sum of measurements, and their number. */
  private record Total(double sum, long count) {
    static final Total ZERO = new Total(0, 0);

    Total addTotal(Total other) {
      return new Total(sum + other.sum, count + other.count);
    }

    double getMean() {
      return sum / Math.max(1, count);
    }
  }

  private record DirectedLink(NodeId source, NodeId destination) {}

  private record Outlier(NodeId server, double value, double peerValue) {}

  /** One measurement for each pair of servers. */
  private static final class Graph {
    // Unordered, so a selection must break its ties by the server's name.
    final Map<NodeId, Map<NodeId, Total>> linksByServer = new HashMap<>();

    void addLink(NodeId first, NodeId second, Total total) {
      getLinks(first).merge(second, total, Total::addTotal);
      getLinks(second).merge(first, total, Total::addTotal);
    }

    Map<NodeId, Total> getLinks(NodeId server) {
      return linksByServer.computeIfAbsent(server, unused -> new TreeMap<>());
    }

    void removeServer(NodeId server) {
      getLinks(server).keySet().forEach(peer -> getLinks(peer).remove(server));
      linksByServer.remove(server);
      linksByServer.values().removeIf(Map::isEmpty);
    }

    /** Returns the mean of {@code links} without the worst, which its other end may explain. */
    static double computeScore(Collection<Total> links) {
      return links.stream()
          .sorted(Comparator.comparingDouble(Total::sum).reversed())
          .skip(links.size() > 1 ? 1 : 0)
          .reduce(Total.ZERO, Total::addTotal)
          .getMean();
    }

    /**
     * Consumes the graph. Returns the servers whose score far exceeds the upper quartile of the
     * others.
     */
    List<Outlier> removeOutliers(double minValue, ToDoubleFunction<NodeId> loadFactor) {
      List<Outlier> outliers = new ArrayList<>();
      while (true) {
        Map.Entry<NodeId, Double> worst =
            linksByServer.entrySet().stream()
                .filter(entry -> entry.getValue().size() > 1)
                .map(entry -> Map.entry(entry.getKey(), computeScore(entry.getValue().values())))
                .max(
                    Comparator.<Map.Entry<NodeId, Double>>comparingDouble(
                            entry -> entry.getValue() / loadFactor.applyAsDouble(entry.getKey()))
                        .thenComparing(Map.Entry::getKey, Comparator.reverseOrder()))
                .orElse(null);
        if (worst == null) {
          return outliers;
        }
        removeServer(worst.getKey());
        double[] others =
            linksByServer.values().stream()
                .mapToDouble(links -> computeScore(links.values()))
                .sorted()
                .toArray();
        // Without a link between two others, this may be the only server that works.
        double peerValue =
            others.length == 0 ? Double.POSITIVE_INFINITY : others[(others.length - 1) * 3 / 4];
        if (worst.getValue()
            <= Math.max(minValue, OUTLIER_FACTOR * peerValue)
                * loadFactor.applyAsDouble(worst.getKey())) {
          return outliers;
        }
        outliers.add(new Outlier(worst.getKey(), worst.getValue(), peerValue));
      }
    }
  }

  /** The connection attempts from and to one server. */
  private static final class Connects {
    long failedCount;
    long lateCount;
    double minMillis = Double.POSITIVE_INFINITY;

    void addEvidence(PeerEvidence evidence) {
      failedCount += evidence.getFailedConnectCount();
      lateCount += evidence.getLateConnectCount();
      if (evidence.getMinConnectMicros() > 0) {
        minMillis = Math.min(minMillis, evidence.getMinConnectMicros() / 1e3);
      }
    }

    /** A witness does not examine the first failure on a link. A lost attempt is never late. */
    boolean areFailuresLate() {
      return lateCount > 0 && 3 * lateCount >= failedCount;
    }
  }

  private final Map<NodeId, Connects> connectsByServer = new HashMap<>();
  private final Graph lossPercents = new Graph();
  private final Graph pingMillis = new Graph();
  // By the connecting server, because a firewall may block one direction only.
  private final Map<DirectedLink, Total> failedConnects = new LinkedHashMap<>();

  void addEvidence(NodeId witness, NodeId peer, PeerEvidence evidence) {
    if (witness.equals(peer)) {
      return; // Two incarnations of one server.
    }
    getConnects(witness).addEvidence(evidence);
    getConnects(peer).addEvidence(evidence);
    failedConnects.merge(
        new DirectedLink(witness, peer),
        new Total(evidence.getFailedConnectCount(), evidence.getConnectCount()),
        Total::addTotal);
    lossPercents.addLink(
        witness,
        peer,
        new Total(100.0 * evidence.getFailedConnectCount(), evidence.getConnectCount()));
    if (evidence.hasPings()) {
      Latency pings = evidence.getPings();
      pingMillis.addLink(
          witness, peer, new Total(pings.getTotalMicros() / 1e3, pings.getCompletedCount()));
    }
  }

  /** Makes the coordinator a third node, without which two servers look alike. */
  void addCoordinatorLink(NodeId server, Duration delay) {
    pingMillis.addLink(server, COORDINATOR, new Total(delay.toNanos() / 1e6, 1));
  }

  /**
   * Consumes the evidence. A broken link counts against an end that {@code isEvicted}, unless only
   * the other end has no working link. Otherwise a faulty server would keep a recovered one from
   * passing its probation, and so from replacing it.
   */
  Map<NodeId, Finding> findFaultyServers(
      LoadRatios loads, BusyNodes busyNodes, Predicate<NodeId> isEvicted) {
    Predicate<NodeId> answersLate =
        server ->
            busyNodes.isOverloaded(server)
                ? getConnects(server).lateCount > 0
                : busyNodes.isBusy(server) && getConnects(server).areFailuresLate();
    failedConnects
        .keySet()
        .removeIf(link -> answersLate.test(link.source) || answersLate.test(link.destination));
    Map<NodeId, Finding> findings = findPartitionedServers(isEvicted);
    findings.keySet().forEach(lossPercents::removeServer);
    for (Outlier outlier : lossPercents.removeOutliers(MIN_LOSS_PERCENT, loads::getRatio)) {
      Finding finding =
          Finding.formatFinding(
                  Cause.PACKET_LOSS,
                  "%.0f%% of its connection attempts fail, against %.0f%% of its peers'",
                  outlier.value,
                  outlier.peerValue)
              .withLoadAsPossibleCause(outlier.value <= BusyNodes.MAX_LOSS_PERCENT);
      // Otherwise its pings decide, whose limit follows the load.
      if (!getConnects(outlier.server).areFailuresLate()
          && !answersLate.test(outlier.server)
          && !busyNodes.explainsFinding(outlier.server, finding)) {
        findings.put(outlier.server, finding);
      }
    }
    findings.keySet().forEach(pingMillis::removeServer);
    double minPingMillis = loads.scaleMinLatency(MIN_PING_MILLIS);
    for (Outlier outlier : pingMillis.removeOutliers(minPingMillis, loads::getLatencyFactor)) {
      // A kernel accepts connections however busy its processes are, so they time the network.
      boolean hasFastNetwork = getConnects(outlier.server).minMillis <= minPingMillis;
      findings.put(
          outlier.server,
          Finding.formatFinding(
                  Cause.SLOW_RESPONSES,
                  "its pings take %.0f ms, against %.1f ms of its peers",
                  outlier.value,
                  outlier.peerValue)
              .withLoadAsPossibleCause(
                  (hasFastNetwork && BusyNodes.allowsLatency(outlier.value, outlier.peerValue))
                      || busyNodes.allowsOverloadedLatency(outlier.server, outlier.value)));
    }
    return findings;
  }

  private Connects getConnects(NodeId server) {
    return connectsByServer.computeIfAbsent(server, unused -> new Connects());
  }

  /** Counts a fast link to the coordinator, and a connection outside {@code brokenPeers}. */
  private boolean hasWorkingLink(NodeId server, Set<NodeId> brokenPeers) {
    Total link = pingMillis.linksByServer.getOrDefault(COORDINATOR, Map.of()).get(server);
    return (link != null && link.getMean() <= MIN_PING_MILLIS)
        || lossPercents.getLinks(server).entrySet().stream()
            .filter(entry -> !brokenPeers.contains(entry.getKey()))
            .anyMatch(entry -> entry.getValue().count > 0 && entry.getValue().getMean() < 100);
  }

  /** Returns few servers without which all others reach each other. */
  private Map<NodeId, Finding> findPartitionedServers(Predicate<NodeId> isEvicted) {
    Graph broken = new Graph();
    for (Map.Entry<DirectedLink, Total> link : failedConnects.entrySet()) {
      Total total = link.getValue();
      if (total.count >= MIN_BROKEN_LINK_CONNECT_COUNT && total.getMean() >= 1) {
        broken.addLink(link.getKey().source, link.getKey().destination, total);
      }
    }
    Set<NodeId> isolatedServers =
        broken.linksByServer.keySet().stream()
            .filter(server -> !hasWorkingLink(server, broken.getLinks(server).keySet()))
            .collect(ImmutableSet.toImmutableSet());
    Map<NodeId, Finding> findings = new TreeMap<>();
    while (!broken.linksByServer.isEmpty()) {
      NodeId server =
          Collections.max(
              broken.linksByServer.keySet(),
              Comparator.<NodeId, Boolean>comparing(isolatedServers::contains)
                  .thenComparing(isEvicted::test)
                  .thenComparingInt(each -> broken.getLinks(each).size())
                  .thenComparing(Comparator.reverseOrder()));
      findings.put(
          server,
          Finding.formatFinding(
              broken.getLinks(server).size() > 1 ? Cause.PARTITIONED : Cause.BROKEN_LINK,
              "it has no connection with %s",
              String.join(
                  ", ", broken.getLinks(server).keySet().stream().map(NodeId::name).toList())));
      broken.removeServer(server);
    }
    return findings;
  }
}
