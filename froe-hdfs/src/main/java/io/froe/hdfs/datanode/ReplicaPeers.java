package io.froe.hdfs.datanode;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.storage.filestore.ReplicaLengthClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier.AccessMode;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.ipc.RemoteException;

/** Asks the other DataNodes of a block for {@link RecoveryGuard#getReportedLength}. Thread-safe. */
final class ReplicaPeers {
  /** Below the socket timeout of the DataNode that leads the recovery. */
  static final int PEER_TIMEOUT_MILLIS = 1000;

  private static final int PEER_THREAD_COUNT = 32;

  private final DataNode dataNode;
  private final ReplicaLengthClient lengthClient;
  private final Executor executor =
      Executors.newFixedThreadPool(
          PEER_THREAD_COUNT,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-peer-%d").build());

  ReplicaPeers(DataNode dataNode, Configuration configuration) {
    this.dataNode = dataNode;
    lengthClient =
        new ReplicaLengthClient(
            configuration, PEER_TIMEOUT_MILLIS, dataNode.getDnConf().getConnectToDnViaHostname());
  }

  /** Returns the reports of the peers that answer within {@code timeoutMillis}. */
  List<Long> collectReports(RecoveringBlock recovery, long timeoutMillis) {
    List<CompletableFuture<OptionalLong>> replies =
        Arrays.stream(recovery.getLocations())
            .filter(node -> !node.getDatanodeUuid().equals(dataNode.getDatanodeUuid()))
            .map(node -> CompletableFuture.supplyAsync(() -> askPeer(node, recovery), executor))
            .map(
                reply -> reply.completeOnTimeout(OptionalLong.empty(), timeoutMillis, MILLISECONDS))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream().boxed()).toList();
  }

  private OptionalLong askPeer(DatanodeInfo node, RecoveringBlock recovery) {
    try {
      // With block access tokens enabled, the peer answers only a caller that has one.
      LocatedBlock block = new LocatedBlock(recovery.getBlock(), recovery.getLocations());
      block.setBlockToken(
          dataNode.getBlockAccessToken(
              recovery.getBlock(), EnumSet.of(AccessMode.READ), null, null));
      return OptionalLong.of(lengthClient.requestVisibleLength(node, block));
    } catch (IOException e) {
      boolean lacksReplica =
          e instanceof RemoteException remote
              && remote.getClassName().equals(ReplicaNotFoundException.class.getName());
      return lacksReplica ? OptionalLong.of(RecoveryGuard.NO_REPLICA) : OptionalLong.empty();
    }
  }
}
