package io.froe.hdfs.datanode;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_DEFAULT;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_KEY;

import io.froe.hdfs.client.HdfsFileStore;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.RoundRobinVolumeChoosingPolicy;

/**
 * Lets small blocks use the space that HDFS keeps free on each disk, so that a full cluster can
 * write the catalog files that precede a deletion. Hadoop creates it by reflection.
 */
public final class SmallBlockVolumePolicy<V extends FsVolumeSpi>
    extends RoundRobinVolumeChoosingPolicy<V> {
  private volatile long marginBytes;

  @Override
  public synchronized void setConf(Configuration configuration) {
    super.setConf(configuration);
    marginBytes = getMarginBytes(configuration);
  }

  static long getMarginBytes(Configuration configuration) {
    return configuration.getLong(
        DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_KEY,
        DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_DEFAULT);
  }

  @Override
  public V chooseVolume(List<V> volumes, long blockSize, String storageId) throws IOException {
    boolean isSmall = blockSize <= HdfsFileStore.CATALOG_BLOCK_SIZE;
    return super.chooseVolume(volumes, isSmall ? blockSize - marginBytes : blockSize, storageId);
  }
}
