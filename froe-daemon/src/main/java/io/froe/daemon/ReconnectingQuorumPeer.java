package io.froe.daemon;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that replaces its election connections while it finds no leader.
 *
 * <p>After a partition those connections stay in TCP's retransmission backoff for about as long as
 * the partition lasted. The member then stays out of the ensemble, and one more failure ends the
 * quorum.
 */
final class ReconnectingQuorumPeer extends QuorumPeerMain {
  private static final Logger logger = LoggerFactory.getLogger(ReconnectingQuorumPeer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_LOOKING_CHECK_COUNT = 5;

  /** Blocks while the server runs. */
  void runServer(Path configFile) throws IOException {
    // Otherwise the pause between votes, and so between connection attempts, grows to a minute.
    System.setProperty("zookeeper.fastleader.maxNotificationInterval", "1000");
    try {
      initializeAndRun(new String[] {configFile.toString()});
    } catch (ConfigException | AdminServerException e) {
      throw new IOException("ZooKeeper cannot start with configFile=" + configFile, e);
    }
  }

  @Override
  protected QuorumPeer getQuorumPeer() throws SaslException {
    QuorumPeer peer = super.getQuorumPeer();
    DaemonThreads.startThread("froe-election-monitor", () -> monitorElection(peer));
    return peer;
  }

  private static void monitorElection(QuorumPeer peer) {
    int lookingCount = 0;
    while (true) {
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
      QuorumCnxManager connections = peer.getQuorumCnxManager();
      lookingCount = peer.getPeerState() == QuorumPeer.ServerState.LOOKING ? lookingCount + 1 : 0;
      if (lookingCount >= MAX_LOOKING_CHECK_COUNT && connections != null) {
        logger.warn("No leader after checkCount={}; reconnecting to the members", lookingCount);
        connections.softHalt();
        lookingCount = 0;
      }
    }
  }
}
