package io.froe.coordinator.health;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.froe.protocol.NodeHealth.Cause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the nodes whose processors are filled by Froe's own work. Replacing one would move that
 * work and add a recovery, so it may be slower than its peers, up to the limits here. A starved
 * node is not busy: its process is paused, or other programs have its processors.
 *
 * <p>Part of the {@link HealthView}.
 */
final class BusyNodes {
  /** Beyond these limits, a recovery delays the clients less than the node does. */
  static final double MAX_LOSS_PERCENT = 20;

  private static final double MAX_LATENCY_MILLIS = 500;
  private static final double MAX_PEER_LATENCY_FACTOR = 20;

  /** A host that stays slower than its peers under the same load is too small for that load. */
  private static final int MAX_EXCUSED_ROUND_COUNT = 60;

  private static final double MAX_PAUSE_SHARE = 0.5;
  private static final double MIN_SATURATION = 0.75;

  /** If the typical host is as saturated, that does not explain an outlier. */
  private static final double MIN_EXCESS_SATURATION = 0.1;

  /** The DataNode and the kernel do at least as much of the work as the servers. */
  private static final double MIN_SERVER_SHARE = 0.2;

  /** The load of a start or of a recovery comes in bursts, and ends by itself. */
  private static final double MIN_TRANSIENT_SERVER_SHARE = 0.1;

  private static final long WARM_UP_NANOS = Duration.ofMinutes(2).toNanos();

  /** For about this long, the other servers split a lost one's log and feed new standbys. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

  /** A mass recovery has this many logs, and more than one for this many live servers. */
  private static final int MIN_MASS_RECOVERY_COUNT = 3;

  private static final int SERVERS_PER_MASS_RECOVERY = 10;

  /** The timeout of a ping. In a mass recovery, one more recovery takes longer than this. */
  private static final double MAX_OVERLOADED_LATENCY_MILLIS = 2000;

  private final Collection<ObservedServer> servers;
  private final Map<NodeId, String> hostsByDataNode;
  private final Set<NodeId> busyNodes = new HashSet<>();
  private final Set<NodeId> transientNodes = new HashSet<>();
  private final Set<NodeId> overloadedServers = new HashSet<>();

  /** Each round without an excuse cancels one with it. */
  private final Map<NodeId, Integer> excusedRoundCounts = new HashMap<>();

  private long recoveryEndNanos;
  private long openRecoveryCount;

  /** Both collections are live views. */
  BusyNodes(Collection<ObservedServer> servers, Map<NodeId, String> hostsByDataNode, long now) {
    this.servers = servers;
    this.hostsByDataNode = hostsByDataNode;
    recoveryEndNanos = now;
  }

  /** Returns whether a busy node may be this slow, beside peers with {@code peerMillis}. */
  static boolean allowsLatency(double millis, double peerMillis) {
    return millis <= Math.max(MAX_LATENCY_MILLIS, MAX_PEER_LATENCY_FACTOR * peerMillis);
  }

  /** Returns whether a replay filled the server's processors when it last reported. */
  static boolean isSaturatedByReplay(ObservedServer server) {
    return server.heartbeat.getNeedsScratchDisk()
        && server.processors.getSaturation() >= MIN_SATURATION
        && server.processors.getProcessShare() >= MIN_SERVER_SHARE;
  }

  void recordRecovery(long now) {
    recoveryEndNanos = now + RECOVERY_NANOS;
  }

  void setOpenRecoveryCount(long count) {
    openRecoveryCount = count;
  }

  /** Evaluates the servers' latest evidence. Precedes the other calls of a round. */
  void findBusyNodes(long now) {
    busyNodes.clear();
    transientNodes.clear();
    overloadedServers.clear();
    ListMultimap<String, ObservedServer> serversByHost =
        Multimaps.index(servers, server -> server.host);
    Map<String, Double> saturationsByHost =
        Maps.toMap(serversByHost.keySet(), host -> computeSaturation(serversByHost.get(host)));
    double medianSaturation =
        LoadRatios.computeMedian(
            servers, server -> saturationsByHost.getOrDefault(server.host, 0.0));
    ListMultimap<String, NodeId> dataNodesByHost =
        Multimaps.invertFrom(Multimaps.forMap(hostsByDataNode), ArrayListMultimap.create());
    saturationsByHost.forEach(
        (host, saturation) ->
            evaluateHost(
                serversByHost.get(host),
                dataNodesByHost.get(host),
                saturation,
                medianSaturation,
                now));
    busyNodes.removeIf(
        node ->
            !transientNodes.contains(node)
                && excusedRoundCounts.getOrDefault(node, 0) >= MAX_EXCUSED_ROUND_COUNT);
  }

  boolean isBusy(NodeId node) {
    return busyNodes.contains(node);
  }

  /**
   * Returns whether a mass recovery saturates the server's host. That delays its timer and its
   * connection attempts too, which then show neither a pause nor a slow network.
   */
  boolean isOverloaded(NodeId server) {
    return overloadedServers.contains(server);
  }

  boolean allowsOverloadedLatency(NodeId server, double millis) {
    return isOverloaded(server) && millis <= MAX_OVERLOADED_LATENCY_MILLIS;
  }

  boolean explainsFinding(NodeId node, Finding finding) {
    return (finding.mayResultFromLoad() && isBusy(node))
        || (finding.cause() == Cause.SLOW_SYNCS && isOverloaded(node));
  }

  /** Ends the round, and removes the {@code findings} that load explains. */
  void removeExplainedFindings(Map<NodeId, Finding> findings) {
    excusedRoundCounts.replaceAll((node, count) -> findings.containsKey(node) ? count : count - 1);
    excusedRoundCounts.values().removeIf(count -> count == 0);
    for (NodeId node : List.copyOf(findings.keySet())) {
      if (explainsFinding(node, findings.getOrDefault(node, Finding.NONE))) {
        findings.remove(node);
        if (!transientNodes.contains(node)) {
          excusedRoundCounts.merge(node, 1, Integer::sum);
        }
      }
    }
  }

  private void evaluateHost(
      List<ObservedServer> hostServers,
      List<NodeId> dataNodes,
      double saturation,
      double medianSaturation,
      long now) {
    boolean isMassRecovery =
        openRecoveryCount >= MIN_MASS_RECOVERY_COUNT
            && openRecoveryCount * SERVERS_PER_MASS_RECOVERY > servers.size();
    boolean isTransient =
        isMassRecovery
            || now - recoveryEndNanos < 0
            || hostServers.stream().anyMatch(server -> isWarmingUp(server, now));
    double serverShare =
        hostServers.stream().mapToDouble(server -> server.processors.getProcessShare()).sum();
    if (serverShare < (isTransient ? MIN_TRANSIENT_SERVER_SHARE : MIN_SERVER_SHARE)) {
      return;
    }
    boolean isSaturated = saturation >= MIN_SATURATION;
    boolean exceedsPeers = isSaturated && saturation >= medianSaturation + MIN_EXCESS_SATURATION;
    List<NodeId> nodes = new ArrayList<>(exceedsPeers ? dataNodes : List.of());
    for (ObservedServer server : hostServers) {
      // Cold code and a replay fill single threads before they fill the host.
      boolean hasLoad = isSaturated || server.processors.getProcessShare() >= MIN_SERVER_SHARE;
      if (isMassRecovery && isSaturated) {
        overloadedServers.add(server.id);
        nodes.add(server.id);
      } else if ((exceedsPeers || (isTransient && hasLoad))
          && server.processors.getPauseShare() < MAX_PAUSE_SHARE) {
        nodes.add(server.id);
      }
    }
    busyNodes.addAll(nodes);
    if (isTransient) {
      transientNodes.addAll(nodes);
    }
  }

  private static double computeSaturation(List<ObservedServer> hostServers) {
    return LoadRatios.computeMedian(hostServers, server -> server.processors.getSaturation());
  }

  private static boolean isWarmingUp(ObservedServer server, long now) {
    return now - server.addedNanos < WARM_UP_NANOS || server.heartbeat.getNeedsScratchDisk();
  }
}
