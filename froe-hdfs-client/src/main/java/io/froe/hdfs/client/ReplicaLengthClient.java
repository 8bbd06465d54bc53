package io.froe.hdfs.client;

import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IPC_CLIENT_CONNECTION_MAXIDLETIME_KEY;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.PrivilegedExceptionAction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Asks a DataNode for the visible length of a replica, on a connection that carries the block's
 * token.
 *
 * <p>Hadoop's own proxy for a block sets the connection's idle timeout to 0, and the sender thread
 * polls its queue with that timeout. Each unanswered call then occupies a core, and the calls of a
 * cold start stall the coordinator for seconds. See {@code journal/decisions/cold-start.md}.
 * Thread-safe.
 */
final class ReplicaLengthClient {
  /** No other call can use the connection, so it need not stay open. */
  private static final int IDLE_TIMEOUT_MILLIS = 100;

  private final Configuration configuration;
  private final int timeoutMillis;
  private final boolean usesHostName;

  ReplicaLengthClient(Configuration configuration, int timeoutMillis, boolean usesHostName) {
    this.configuration = new Configuration(configuration);
    this.configuration.setInt(IPC_CLIENT_CONNECTION_MAXIDLETIME_KEY, IDLE_TIMEOUT_MILLIS);
    this.timeoutMillis = timeoutMillis;
    this.usesHostName = usesHostName;
  }

  /** Blocks until {@code node} answers, or for the timeout. */
  long requestVisibleLength(DatanodeID node, LocatedBlock block) throws IOException {
    UserGroupInformation user =
        UserGroupInformation.createRemoteUser(block.getBlock().getLocalBlock().toString());
    // Even an empty token would add a SASL negotiation to the connection.
    if (block.getBlockToken().getIdentifier().length > 0) {
      user.addToken(block.getBlockToken());
    }
    PrivilegedExceptionAction<ClientDatanodeProtocol> createProxy =
        () ->
            DFSUtilClient.createClientDatanodeProtocolProxy(
                node, configuration, timeoutMillis, usesHostName);
    ClientDatanodeProtocol proxy;
    try {
      proxy = user.doAs(createProxy);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("a call to node=" + node + " was interrupted");
    }
    try {
      return proxy.getReplicaVisibleLength(block.getBlock());
    } finally {
      RPC.stopProxy(proxy);
    }
  }
}
