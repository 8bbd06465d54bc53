package io.froe.hdfs.datanode;

import io.froe.hdfs.client.HdfsFileStore;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.RoundRobinVolumeChoosingPolicy;
import org.apache.hadoop.util.DiskChecker.DiskOutOfSpaceException;

/**
 * Skips unmounted volumes, and lets small blocks use the {@link CatalogReserve}. Hadoop creates it
 * by reflection.
 */
public final class SmallBlockVolumePolicy<V extends FsVolumeSpi>
    extends RoundRobinVolumeChoosingPolicy<V> {
  private volatile CatalogReserve reserve =
      new CatalogReserve(new Configuration(/* loadDefaults= */ false));

  @Override
  public synchronized void setConf(Configuration configuration) {
    super.setConf(configuration);
    reserve = new CatalogReserve(configuration);
  }

  @Override
  public V chooseVolume(List<V> volumes, long blockSize, String storageId) throws IOException {
    List<V> mountedVolumes = volumes.stream().filter(VolumeMonitor::isMounted).toList();
    try {
      return super.chooseVolume(mountedVolumes, blockSize, storageId);
    } catch (DiskOutOfSpaceException e) {
      for (V volume : mountedVolumes) {
        if (blockSize <= HdfsFileStore.CATALOG_BLOCK_SIZE
            && reserve.getCatalogBytes(volume) >= blockSize) {
          reserve.releaseFileIfFull(volume);
          return volume;
        }
      }
      throw e;
    }
  }
}
