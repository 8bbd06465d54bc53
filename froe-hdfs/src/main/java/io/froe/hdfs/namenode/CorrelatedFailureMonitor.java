package io.froe.hdfs.namenode;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.network.PortProbes;
import io.froe.runtime.network.PortState;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeManager;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declares silent DataNodes dead early if together they may hold two replicas of a block. HDFS
 * copies nothing until a node is dead, which takes long so that a restart causes no copies. That
 * suits one node or one rack, but not blocks that the next fault would make unreadable.
 *
 * <p>Silence is counted in checks, so that a pause of the NameNode counts as one. Heartbeats also
 * wait in the NameNode's own queues, above all after a failover, so a node whose process answers a
 * probe is not silent. A node that was only slow registers again at its next heartbeat. Confined to
 * its own thread.
 */
public final class CorrelatedFailureMonitor {
  private static final Logger logger = LoggerFactory.getLogger(CorrelatedFailureMonitor.class);
  private static final int CHECKS_PER_TIMEOUT = 6;
  private static final int MIN_HEARTBEATS_PER_TIMEOUT = 10;

  /** From this many checks without a heartbeat, a node is probed. */
  private static final int LATE_CHECK_COUNT = 2;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** One live DataNode, and the checks in a row that saw no new heartbeat of it. */
  record Observation(String rack, long heartbeatMillis, int silentCheckCount) {
    boolean isSilent() {
      return silentCheckCount >= CHECKS_PER_TIMEOUT;
    }

    boolean isLate() {
      return silentCheckCount >= LATE_CHECK_COUNT;
    }
  }

  private final NameNode nameNode;
  private final DatanodeManager manager;
  private final Function<String, CompletableFuture<PortState>> prober;
  private Map<DatanodeDescriptor, Observation> observationsByNode = Map.of();
  private final Map<DatanodeDescriptor, CompletableFuture<PortState>> probesByNode =
      new HashMap<>();

  public CorrelatedFailureMonitor(NameNode nameNode) {
    this(nameNode, endpoint -> PortProbes.probeProcess(endpoint, PROBE_TIMEOUT));
  }

  @VisibleForTesting
  CorrelatedFailureMonitor(
      NameNode nameNode, Function<String, CompletableFuture<PortState>> prober) {
    this.nameNode = nameNode;
    this.prober = prober;
    manager = nameNode.getNamesystem().getBlockManager().getDatanodeManager();
  }

  public void startMonitoring(Duration timeout) {
    Duration minTimeout =
        Duration.ofSeconds(manager.getHeartbeatInterval()).multipliedBy(MIN_HEARTBEATS_PER_TIMEOUT);
    Duration interval =
        Comparators.max(timeout, Comparators.max(minTimeout, Duration.ofSeconds(2)))
            .dividedBy(CHECKS_PER_TIMEOUT);
    DaemonThreads.startThread(
        "froe-correlated-failures",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(interval);
            try {
              checkNodes();
            } catch (IOException | RuntimeException e) {
              logger.warn("Cannot check for silent DataNodes: {}", e.toString());
            }
          }
        });
  }

  /**
   * Returns whether the silent nodes may hold two replicas of a block, and can be replaced. If most
   * nodes are silent, the fault is more likely the NameNode's own.
   */
  static boolean shouldRemoveSilentNodes(List<Observation> nodes) {
    List<Observation> silentNodes = nodes.stream().filter(Observation::isSilent).toList();
    long responsiveCount = nodes.stream().filter(node -> !node.isLate()).count();
    boolean hasRackPerReplica = countRacks(nodes) >= FileStore.REPLICA_COUNT;
    return (hasRackPerReplica ? countRacks(silentNodes) : silentNodes.size()) > 1
        && responsiveCount >= FileStore.REPLICA_COUNT
        && 2 * responsiveCount >= nodes.size();
  }

  private void checkNodes() throws IOException {
    Map<DatanodeDescriptor, Observation> observations =
        observeNodes(manager.getDatanodeListForReport(DatanodeReportType.LIVE));
    if (nameNode.isActiveState()
        && !nameNode.isInSafeMode()
        && shouldRemoveSilentNodes(List.copyOf(observations.values()))) {
      removeNodes(Maps.filterValues(observations, Observation::isSilent).keySet());
    }
  }

  /** Counts one check of {@code nodes}. */
  @VisibleForTesting
  Map<DatanodeDescriptor, Observation> observeNodes(List<DatanodeDescriptor> nodes) {
    Map<DatanodeDescriptor, Observation> observations = new HashMap<>();
    for (DatanodeDescriptor node : nodes) {
      Observation last = observationsByNode.get(node);
      long heartbeatMillis = node.getLastUpdateMonotonic();
      int silentCheckCount =
          last != null && last.heartbeatMillis() == heartbeatMillis
              ? last.silentCheckCount() + 1
              : 0;
      if (silentCheckCount < LATE_CHECK_COUNT) {
        probesByNode.remove(node);
      } else if (renewProbe(node)) {
        silentCheckCount = LATE_CHECK_COUNT;
      }
      if (node.isAlive()) {
        observations.put(
            node, new Observation(node.getNetworkLocation(), heartbeatMillis, silentCheckCount));
      }
    }
    probesByNode.keySet().retainAll(observations.keySet());
    // While the namespace is locked, as in a failover, no heartbeat is handled. Afterwards each
    // node gets the whole timeout again, because their heartbeats return one by one.
    boolean isAnyResponsive = observations.values().stream().anyMatch(node -> !node.isLate());
    observationsByNode = isAnyResponsive ? observations : Map.of();
    return observations;
  }

  /** Starts a probe unless one is running, and returns whether the last one was answered. */
  private boolean renewProbe(DatanodeDescriptor node) {
    CompletableFuture<PortState> last = probesByNode.get(node);
    if (last != null && !last.isDone()) {
      return false;
    }
    probesByNode.put(
        node, prober.apply(HostAndPort.fromParts(node.getIpAddr(), node.getIpcPort()).toString()));
    return last != null && last.join() == PortState.OPEN;
  }

  /** Holds the lock throughout, or HDFS could choose one of the nodes as the source of a copy. */
  @VisibleForTesting
  void removeNodes(Set<DatanodeDescriptor> nodes) throws IOException {
    for (DatanodeDescriptor node : nodes) {
      logger.warn("Declaring node={} dead: it is one of several silent DataNodes", node);
    }
    nameNode.getNamesystem().writeLock(RwLockMode.BM);
    try {
      for (DatanodeDescriptor node : nodes) {
        manager.removeDatanode(node);
      }
    } finally {
      nameNode.getNamesystem().writeUnlock(RwLockMode.BM, "removeSilentNodes");
    }
  }

  private static long countRacks(List<Observation> nodes) {
    return nodes.stream().map(Observation::rack).distinct().count();
  }
}
