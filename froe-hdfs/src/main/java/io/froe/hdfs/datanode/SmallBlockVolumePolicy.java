package io.froe.hdfs.datanode;

import io.froe.hdfs.client.HdfsFileStore;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.RoundRobinVolumeChoosingPolicy;
import org.apache.hadoop.util.DiskChecker.DiskOutOfSpaceException;

/** Lets small blocks use the {@link CatalogReserve}. Hadoop creates it by reflection. */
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
    try {
      return super.chooseVolume(volumes, blockSize, storageId);
    } catch (DiskOutOfSpaceException e) {
      for (V volume : volumes) {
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
