package io.froe.hdfs.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.protocol.HeartbeatCount;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.process.DaemonThreads;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.namenode.NameNode;

/**
 * Compares the numbers of DataNodes that reach the two NameNodes. The JournalNodes relay the
 * counts, so both NameNodes compare the same two also across a broken link. The result of {@link
 * LargePacketProbe} travels with the count. Thread-safe.
 */
final class HeartbeatComparison {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int REQUIRED_SAMPLE_COUNT = 5;

  /** By default 800 ms, which is less than the silence that causes a failover. */
  private static final int MAX_MISSED_HEARTBEAT_COUNT = 4;

  private final NameNode nameNode;
  private final long heartbeatMillis;
  private final Set<JournalNodeClient> confirmingNodes = Sets.newConcurrentHashSet();
  private final Set<JournalNodeClient> relayingNodes = Sets.newConcurrentHashSet();
  private final Set<JournalNodeClient> packetLossRelayingNodes = Sets.newConcurrentHashSet();
  private final List<JournalNodeClient> journalNodes;
  private final LargePacketProbe largePackets;

  HeartbeatComparison(NameNode nameNode, List<JournalNodeClient> journalNodes) {
    this.journalNodes = journalNodes;
    largePackets = new LargePacketProbe(journalNodes.size());
    this.nameNode = nameNode;
    heartbeatMillis =
        nameNode.getConf().getTimeDuration("dfs.heartbeat.interval", 0, SECONDS, MILLISECONDS);
  }

  /** Implies {@code ownCount > peerCount}, so a lasting fault causes no cycle of failovers. */
  static boolean isMoreReachable(int ownCount, int peerCount) {
    return ownCount >= FileStore.REPLICA_COUNT
        && (peerCount < FileStore.REPLICA_COUNT || ownCount > 2 * peerCount);
  }

  void startExchanging() {
    for (int index = 0; index < journalNodes.size(); index++) {
      startExchanging(journalNodes.get(index));
      largePackets.startProbing(index, journalNodes.get(index));
    }
  }

  private void startExchanging(JournalNodeClient journalNode) {
    DaemonThreads.startThread(
        "froe-heartbeat-counts",
        () -> {
          int sampleCount = 0;
          while (true) {
            HeartbeatCount own = countHeartbeats();
            HeartbeatCount peer = journalNode.exchangeCounts(own);
            if (peer.getIsActive() && peer.getDatanodeCount() > 0) {
              relayingNodes.add(journalNode);
            } else {
              relayingNodes.remove(journalNode);
            }
            if (peer.getIsActive() && peer.getLosesLargePackets()) {
              packetLossRelayingNodes.add(journalNode);
            } else {
              packetLossRelayingNodes.remove(journalNode);
            }
            boolean isPeerCutOff =
                peer.getIsActive()
                    && isMoreReachable(own.getDatanodeCount(), peer.getDatanodeCount());
            sampleCount = isPeerCutOff ? sampleCount + 1 : 0;
            if (sampleCount >= REQUIRED_SAMPLE_COUNT) {
              confirmingNodes.add(journalNode);
            } else {
              confirmingNodes.remove(journalNode);
            }
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
          }
        });
  }

  boolean isPeerCutOff() {
    return !confirmingNodes.isEmpty();
  }

  /** Returns whether the active peer loses full-size packets, and this NameNode could serve. */
  boolean isOnlyPeerLosingLargePackets() {
    return !packetLossRelayingNodes.isEmpty() && largePackets.reachesQuorum() && canServeWrites();
  }

  /** A heartbeat needs the namespace lock, so an active peer that reports one does not hang. */
  boolean isPeerHandlingHeartbeats() {
    return !relayingNodes.isEmpty();
  }

  boolean losesLargePackets() {
    return largePackets.losesLargePackets();
  }

  /** Returns whether enough DataNodes for a write reach this NameNode. */
  boolean canServeWrites() {
    return countHeartbeats().getDatanodeCount() >= FileStore.REPLICA_COUNT;
  }

  private HeartbeatCount countHeartbeats() {
    long count =
        nameNode
            .getNamesystem()
            .getBlockManager()
            .getDatanodeManager()
            .getDatanodeListForReport(DatanodeReportType.LIVE)
            .stream()
            .filter(node -> !node.isStale(MAX_MISSED_HEARTBEAT_COUNT * heartbeatMillis))
            .count();
    return HeartbeatCount.newBuilder()
        .setNamenodeId(nameNode.getConf().get("dfs.ha.namenode.id"))
        .setIsActive(nameNode.isActiveState() && !nameNode.getNamesystem().inTransitionToActive())
        .setDatanodeCount((int) count)
        .setLosesLargePackets(largePackets.losesLargePackets())
        .build();
  }
}
