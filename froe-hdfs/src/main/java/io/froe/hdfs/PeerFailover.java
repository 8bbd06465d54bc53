package io.froe.hdfs;

import com.google.common.net.HostAndPort;
import io.froe.hdfs.namenode.GuardedNameNode;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.network.LeaderMonitor;
import io.froe.storage.filestore.HdfsDefaults;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.ha.HAServiceProtocol.RequestSource;
import org.apache.hadoop.ha.HAServiceProtocol.StateChangeRequestInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the standby of two NameNodes active when the other has exited, or is silent or slow. Among
 * more than two, only ZooKeeper can choose the successor. Thread-safe.
 */
final class PeerFailover implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeerFailover.class);

  private final GuardedNameNode nameNode;
  private final Runnable electionStopper;
  private final @Nullable LeaderMonitor monitor;
  private boolean isClosed;

  /** {@code electionStopper} ends the failover controller, which would undo the transition. */
  PeerFailover(Settings settings, GuardedNameNode nameNode, Runnable electionStopper) {
    this.nameNode = nameNode;
    this.electionStopper = electionStopper;
    // A NameNode would log each probe of its RPC port.
    List<String> peers =
        HdfsDefaults.getNameNodeAddresses(settings).stream()
            .filter(address -> !address.equals(RuntimeSettings.getEndpoint(settings)))
            .map(HostAndPort::fromString)
            .map(peer -> peer.getHost() + ":" + (peer.getPort() + RuntimeSettings.HTTP_PORT_OFFSET))
            .toList();
    monitor = peers.size() == 1 ? new LeaderMonitor(peers.get(0), settings, this::checkPeer) : null;
  }

  /** Waits for a transition in progress. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (monitor != null) {
      monitor.close();
    }
  }

  private synchronized void checkPeer(LeaderMonitor peer) {
    Optional<String> fault = peer.findFault();
    if (fault.isEmpty() || isClosed || !nameNode.isStandbyState()) {
      return;
    }
    try {
      nameNode.getRpcServer().monitorHealth();
      logger.warn("Replacing the other NameNode: {}", fault.get());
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
