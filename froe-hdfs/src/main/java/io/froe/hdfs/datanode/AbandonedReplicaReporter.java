package io.froe.hdfs.datanode;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.ReplicaState;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.Replica;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeatedly reports the unfinished replicas that have no writer, so that the NameNode deletes
 * those whose file is gone. By itself it does so only after a full block report, hours later.
 * Thread-safe.
 */
final class AbandonedReplicaReporter {
  private static final Logger logger = LoggerFactory.getLogger(AbandonedReplicaReporter.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final DataNode dataNode;
  private final FsDatasetSpi<?> dataset;
  private final Set<ExtendedBlockId> blockIds = Sets.newConcurrentHashSet();

  AbandonedReplicaReporter(DataNode dataNode, FsDatasetSpi<?> dataset) {
    this.dataNode = dataNode;
    this.dataset = dataset;
  }

  void startReporting() {
    DaemonThreads.startThread(
        "froe-abandoned-replicas",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
            blockIds.forEach(this::reportReplica);
          }
        });
  }

  /** Adds a replica whose writer has ended. */
  void addReplica(ExtendedBlockId blockId) {
    blockIds.add(blockId);
  }

  /** Adds the unfinished replicas that an earlier process left. */
  void addLoadedReplicas(String blockPoolId) throws IOException {
    dataset.deepCopyReplica(blockPoolId).stream()
        .filter(AbandonedReplicaReporter::isUnfinished)
        .forEach(replica -> addReplica(new ExtendedBlockId(replica.getBlockId(), blockPoolId)));
  }

  @SuppressWarnings("deprecation") // No other method returns a replica in any state.
  private void reportReplica(ExtendedBlockId id) {
    Replica replica = dataset.getReplica(id.getBlockPoolId(), id.getBlockId());
    if (replica == null || !isUnfinished(replica)) {
      blockIds.remove(id);
      return;
    }
    ExtendedBlock block =
        new ExtendedBlock(
            id.getBlockPoolId(),
            id.getBlockId(),
            replica.getNumBytes(),
            replica.getGenerationStamp());
    try {
      HadoopInternals.NOTIFY_RECEIVING_BLOCK.invokeMethod(
          dataNode, block, replica.getStorageUuid());
    } catch (IllegalStateException e) {
      logger.warn("Cannot report the replica of block={}", block, e);
    }
  }

  private static boolean isUnfinished(Replica replica) {
    return replica.getState() == ReplicaState.RBW || replica.getState() == ReplicaState.RWR;
  }
}
