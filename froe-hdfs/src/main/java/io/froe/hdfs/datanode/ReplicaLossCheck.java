package io.froe.hdfs.datanode;

import io.froe.runtime.filestore.ReplicaUnreadableException;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.ipc.RetriableException;

/** Decides whether this DataNode may tell a sealer that a replica is lost. Thread-safe. */
public final class ReplicaLossCheck {
  private final DataNode dataNode;
  private final boolean hasFailedVolume;
  private final boolean hasChangedAddress;
  private final Set<String> formerUuids;

  public ReplicaLossCheck(DataNode dataNode, DataDirectories directories) throws IOException {
    this.dataNode = dataNode;
    hasFailedVolume = directories.hasFailedVolume();
    hasChangedAddress = directories.hasChangedAddress(dataNode.getConf());
    formerUuids = directories.listFormerIdentities();
  }

  /** Throws if a replica of {@code dataNodeUuid} that this node does not have may still exist. */
  void checkLossProven(String dataNodeUuid) throws RetriableException {
    try {
      checkSegmentLossProven(dataNodeUuid);
    } catch (ReplicaUnreadableException e) {
      throw new RetriableException(e.getMessage());
    }
  }

  /** Like {@link #checkLossProven}, and tells a failed volume from another node's replica. */
  void checkSegmentLossProven(String dataNodeUuid)
      throws RetriableException, ReplicaUnreadableException {
    if (hasChangedAddress
        && !dataNodeUuid.equals(dataNode.getDatanodeUuid())
        && !formerUuids.contains(dataNodeUuid)) {
      throw new RetriableException(
          "this DataNode has moved here from another address, and does not replace datanodeUuid="
              + dataNodeUuid);
    }
    if (hasFailedVolume || dataNode.getFSDataset().getNumFailedVolumes() > 0) {
      throw new ReplicaUnreadableException(
          "the replica may be on a failed volume: repair it, or remove it from dfs.datanode.data.dir");
    }
  }
}
