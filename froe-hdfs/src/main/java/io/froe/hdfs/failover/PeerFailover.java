package io.froe.hdfs.failover;

import com.google.common.net.HostAndPort;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.hdfs.namenode.GuardedNameNode;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.network.LeaderMonitor;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ha.HAServiceProtocol.RequestSource;
import org.apache.hadoop.ha.HAServiceProtocol.StateChangeRequestInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the standby of two NameNodes active when the other has exited, or is silent, slow or cut
 * off from the DataNodes. Among more than two, only ZooKeeper can choose the successor.
 * Thread-safe.
 */
final class PeerFailover implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeerFailover.class);

  private final GuardedNameNode nameNode;
  private final HeartbeatComparison heartbeats;
  private final Runnable electionStopper;
  private final @Nullable LeaderMonitor monitor;
  private final @Nullable ActivePeerProbe probe;
  private boolean isClosed;

  /** {@code electionStopper} ends the failover controller, which would undo the transition. */
  PeerFailover(
      Settings settings,
      Configuration configuration,
      GuardedNameNode nameNode,
      HeartbeatComparison heartbeats,
      Runnable electionStopper) {
    this.heartbeats = heartbeats;
    this.nameNode = nameNode;
    this.electionStopper = electionStopper;
    List<HostAndPort> peers =
        HdfsDefaults.getNameNodeAddresses(settings).stream()
            .filter(address -> !address.equals(RuntimeSettings.getEndpoint(settings)))
            .map(HostAndPort::fromString)
            .toList();
    if (peers.size() != 1) {
      monitor = null;
      probe = null;
      return;
    }
    HostAndPort peer = peers.get(0);
    // A NameNode would log each probe of its RPC port.
    String probedEndpoint =
        peer.getHost() + ":" + (peer.getPort() + RuntimeSettings.HTTP_PORT_OFFSET);
    monitor = new LeaderMonitor(probedEndpoint, settings, this::checkPeer);
    probe =
        new ActivePeerProbe(
            configuration,
            nameNode,
            heartbeats,
            peer.toString(),
            settings.get(HdfsDaemonSettings.JOURNAL_ENDPOINTS).stream()
                .noneMatch(node -> node.getHost().equals(peer.getHost())),
            settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT),
            JournalNodeClient.createClients(
                settings.get(HdfsDaemonSettings.JOURNAL_ENDPOINTS), configuration));
    probe.startProbing(this::replacePeer);
  }

  /** Waits for a transition in progress. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (monitor != null) {
      monitor.close();
    }
    if (probe != null) {
      probe.close();
    }
  }

  private synchronized void checkPeer(LeaderMonitor peer) {
    // The peer may serve on the other side of a partition. If it has failed, ZooKeeper replaces it.
    if (!peer.isHostSilent() || heartbeats.canServeWrites()) {
      peer.findFault().ifPresent(this::replacePeer);
    }
  }

  private synchronized void replacePeer(String fault) {
    // A NameNode that loses large packets would be replaced in turn, so ZooKeeper decides.
    if (isClosed || !nameNode.isStandbyState() || heartbeats.losesLargePackets()) {
      return;
    }
    try {
      nameNode.getRpcServer().monitorHealth();
      logger.warn("Replacing the other NameNode: {}", fault);
      electionStopper.run();
      nameNode.setDemotionRefused(true);
      nameNode
          .getRpcServer()
          .transitionToActive(new StateChangeRequestInfo(RequestSource.REQUEST_BY_ZKFC));
    } catch (IOException e) {
      nameNode.setDemotionRefused(false);
      logger.warn("Cannot become active; ZooKeeper decides: {}", e.toString());
    }
  }
}
