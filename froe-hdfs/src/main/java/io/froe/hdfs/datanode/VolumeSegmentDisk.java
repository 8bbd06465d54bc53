package io.froe.hdfs.datanode;

import io.froe.logservice.replica.LocalSegmentDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;

/**
 * The segments of one HDFS volume, which share its accounting of space with blocks. Thread-safe.
 */
final class VolumeSegmentDisk extends LocalSegmentDisk {
  private static final int MAX_MEASURED_FLUSH_BYTES = 256 << 10;

  private final FsVolumeSpi volume;
  private final GuardedDataset dataset;
  private final CatalogReserve reserve;

  VolumeSegmentDisk(FsVolumeSpi volume, GuardedDataset dataset, CatalogReserve reserve) {
    super(Path.of(volume.getBaseURI()));
    this.volume = volume;
    this.dataset = dataset;
    this.reserve = reserve;
  }

  @Override
  public void deleteFile(String name) throws IOException {
    dataset.getDeleter().addFile(Path.of(volume.getBaseURI()), resolveName(name));
    super.deleteFile(name);
  }

  @Override
  public void readUncached(String name, long position, byte[] bytes, int length)
      throws IOException {
    long blockSize = Files.getFileStore(Path.of(volume.getBaseURI())).getBlockSize();
    try (UncachedFile file = UncachedFile.openFile(resolveName(name), blockSize)) {
      file.readBytes(position, length).get(bytes, 0, length);
    }
  }

  @Override
  public long getAvailableBytes() throws IOException {
    return isMounted() ? reserve.getOrdinaryBytes(volume) : 0;
  }

  @Override
  public long getCatalogBytes() throws IOException {
    return isMounted() ? reserve.getCatalogBytes(volume) : 0;
  }

  /** Throws for a volume that the DataNode has removed after its failure. */
  private boolean isMounted() throws IOException {
    volume.obtainReference().close();
    return VolumeMonitor.isMounted(volume);
  }

  @Override
  public void reserveSpace(long byteCount) {
    reserve.releaseFileIfFull(volume);
    volume.reserveSpaceForReplica(byteCount);
  }

  @Override
  public void releaseSpace(long byteCount) {
    volume.releaseReservedSpace(byteCount);
  }

  @Override
  protected void flushFile(FileChannel channel, long byteCount) throws IOException {
    SyncDelayMonitor.Sync flush =
        () -> {
          DataNodeFaultInjector.get().delayWriteToDisk();
          super.flushFile(channel, byteCount);
        };
    if (byteCount <= MAX_MEASURED_FLUSH_BYTES) {
      dataset.getDelayMonitor().measureSync(flush);
    } else {
      flush.runSync();
    }
  }
}
