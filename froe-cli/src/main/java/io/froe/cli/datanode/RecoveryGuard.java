package io.froe.cli.datanode;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.runtime.filestore.FileStore;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.util.DataChecksum;

/**
 * Makes lease recovery keep the longest intact replica of a block whose DataNodes have restarted.
 *
 * <p>HDFS cuts a block to the shortest such replica, and deletes it if the nodes that answer have
 * none, so one old, truncated or emptied disk removes synced data. Here a replica that is missing,
 * or shorter than a peer's, fails its part of the recovery. HDFS then proceeds without it, or, with
 * no participant left, changes nothing. Every replica is a prefix of what the writer sent, so the
 * longest one is always a valid choice.
 *
 * <p>HDFS reports the visible length of a restarted replica as -1. This class reports {@code -1 -
 * validLength}, which clients still read as "not readable", and peers decode. Thread-safe.
 */
final class RecoveryGuard {
  /** Below the socket timeout of the DataNode that leads the recovery. */
  private static final int PEER_TIMEOUT_MILLIS = 1000;

  /** From the first attempt, each silent peer gets this long to answer with a longer replica. */
  private static final Duration GRACE_PER_SILENT_PEER = Duration.ofSeconds(6);

  private static final long NO_REPLICA = -1;
  private static final int MAX_CACHED_BLOCK_COUNT = 10_000;
  private static final int PEER_THREAD_COUNT = 32;
  private static final int READ_BUFFER_LENGTH = 64 << 10;

  private final DataNode dataNode;
  private final FsDatasetSpi<?> dataset;
  private final Configuration configuration;
  private final Cache<String, Stopwatch> recoveryTimesByBlock =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_BLOCK_COUNT).build();
  private final Cache<String, Long> validLengthsByBlock =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_BLOCK_COUNT).build();
  private final Executor peerExecutor =
      Executors.newFixedThreadPool(
          PEER_THREAD_COUNT,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-peer-%d").build());

  RecoveryGuard(DataNode dataNode, FsDatasetSpi<?> dataset, Configuration configuration) {
    this.dataNode = dataNode;
    this.dataset = dataset;
    this.configuration = configuration;
  }

  /** Returns the visible length, or the encoded valid length of a restarted replica. */
  long getReportedLength(ExtendedBlock block) throws IOException {
    long visibleLength = dataset.getReplicaVisibleLength(block);
    if (visibleLength >= 0) {
      return visibleLength;
    }
    try {
      return -1 - validLengthsByBlock.get(block.toString(), () -> computeValidLength(block));
    } catch (ExecutionException e) {
      throw new IOException("cannot verify the replica of block=" + block, e.getCause());
    }
  }

  /** Throws if this node's replica must stay out of the recovery of {@code recovery}'s block. */
  void checkParticipation(RecoveringBlock recovery) throws IOException {
    ExtendedBlock block = recovery.getBlock();
    // The NameNode learns a length from the first sync. Until then nothing is acknowledged.
    if (block.getNumBytes() == 0 || recovery.isStriped()) {
      return;
    }
    long ownReport = getReportedLength(block);
    if (ownReport >= 0) {
      return;
    }
    if (ownReport == NO_REPLICA) {
      throw createRefusal(block, "it has no valid byte");
    }
    List<Long> peerReports = askPeers(recovery);
    for (long peerReport : peerReports) {
      if (peerReport >= 0 || peerReport < ownReport) {
        throw createRefusal(
            block, "it has validLength=" + (-1 - ownReport) + ", and a peer has a better replica");
      }
    }
    int silentCount = FileStore.REPLICA_COUNT - 1 - peerReports.size();
    Stopwatch recoveryTime =
        recoveryTimesByBlock
            .asMap()
            .computeIfAbsent(block.toString(), unused -> Stopwatch.createStarted());
    if (recoveryTime.elapsed().compareTo(GRACE_PER_SILENT_PEER.multipliedBy(silentCount)) < 0) {
      throw createRefusal(block, "silentPeerCount=" + silentCount + " may hold a longer replica");
    }
  }

  /** Returns the reports of the peers that answer in time. */
  private List<Long> askPeers(RecoveringBlock recovery) {
    List<CompletableFuture<OptionalLong>> replies =
        Arrays.stream(recovery.getLocations())
            .filter(node -> !node.getDatanodeUuid().equals(dataNode.getDatanodeUuid()))
            .map(node -> CompletableFuture.supplyAsync(() -> askPeer(node, recovery), peerExecutor))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream().boxed()).toList();
  }

  private OptionalLong askPeer(DatanodeInfo node, RecoveringBlock recovery) {
    try {
      ClientDatanodeProtocol proxy =
          DFSUtilClient.createClientDatanodeProtocolProxy(
              node,
              configuration,
              PEER_TIMEOUT_MILLIS,
              dataNode.getDnConf().getConnectToDnViaHostname());
      try {
        return OptionalLong.of(proxy.getReplicaVisibleLength(recovery.getBlock()));
      } finally {
        RPC.stopProxy(proxy);
      }
    } catch (IOException e) {
      boolean lacksReplica =
          e instanceof RemoteException remote
              && remote.getClassName().equals(ReplicaNotFoundException.class.getName());
      return lacksReplica ? OptionalLong.of(NO_REPLICA) : OptionalLong.empty();
    }
  }

  /** Stops at the first checksum mismatch, so that a corrupt replica displaces no intact one. */
  private long computeValidLength(ExtendedBlock block) throws IOException {
    try (InputStream data =
            new BufferedInputStream(dataset.getBlockInputStream(block, 0), READ_BUFFER_LENGTH);
        DataInputStream metadata =
            new DataInputStream(new BufferedInputStream(dataset.getMetaDataInputStream(block)))) {
      DataChecksum checksum = BlockMetadataHeader.readHeader(metadata).getChecksum();
      byte[] chunk = new byte[checksum.getBytesPerChecksum()];
      byte[] expected = new byte[checksum.getChecksumSize()];
      long validLength = 0;
      while (true) {
        int length = data.readNBytes(chunk, 0, chunk.length);
        checksum.reset();
        checksum.update(chunk, 0, length);
        if (length == 0
            || metadata.readNBytes(expected, 0, expected.length) < expected.length
            || !checksum.compare(expected, 0)) {
          return validLength;
        }
        validLength += length;
      }
    }
  }

  private static IOException createRefusal(ExtendedBlock block, String reason) {
    return new IOException("this replica of block=" + block + " stays out of recovery: " + reason);
  }
}
