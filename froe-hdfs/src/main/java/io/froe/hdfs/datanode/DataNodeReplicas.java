package io.froe.hdfs.datanode;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;

/** The closed replicas of a running DataNode. */
record DataNodeReplicas(DataNode dataNode) implements ClosedReplicaScanner.Dataset {
  @Override
  public List<ReplicaInfo> listReplicas() {
    return getBlockPoolIds().stream()
        .flatMap(id -> dataNode.getFSDataset().getFinalizedBlocks(id).stream())
        .toList();
  }

  @Override
  public boolean isCurrent(ReplicaInfo replica) {
    return findBlock(replica).isPresent();
  }

  @Override
  public void reportCorruption(ReplicaInfo replica) throws IOException {
    Optional<ExtendedBlock> block = findBlock(replica);
    if (block.isPresent()) {
      dataNode.reportBadBlocks(block.get());
    }
  }

  @SuppressWarnings("deprecation") // No other method returns a replica whose files are missing.
  private Optional<ExtendedBlock> findBlock(ReplicaInfo replica) {
    return getBlockPoolIds().stream()
        .filter(
            id ->
                dataNode.getFSDataset().getReplica(id, replica.getBlockId())
                        instanceof ReplicaInfo current
                    && current.getMetadataURI().equals(replica.getMetadataURI()))
        .map(id -> new ExtendedBlock(id, new Block(replica)))
        .findAny();
  }

  private Set<String> getBlockPoolIds() {
    return GuardedDatasetFactory.DATASET_OVERRIDES
        .getOverrides(dataNode.getFSDataset())
        .getBlockPoolIds();
  }
}
