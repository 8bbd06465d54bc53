package io.froe.hdfs.datanode;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_DU_RESERVED_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_DEFAULT;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_KEY;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The space of each volume that only the catalog may use, so that a full cluster can record a
 * deletion: a margin that data blocks and the logs of servers leave free, and whatever open
 * replicas have reserved but not written. Other programs ignore the margin, so a file occupies a
 * part of it until the catalog needs that. Immutable.
 */
final class CatalogReserve {
  private static final Logger logger = LoggerFactory.getLogger(CatalogReserve.class);
  private static final String FILE_NAME = "froe-catalog-reserve";
  private static final int FILE_LENGTH = 16 << 20;
  private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** The reserve counts for at most this much in a report, so that no data block is sent to it. */
  private static final long MAX_REPORTED_BYTES = 128 << 20;

  private final long marginBytes;
  private final long nonHdfsBytes;
  private final ToLongFunction<File> usableSpace;

  CatalogReserve(Configuration configuration) {
    this(configuration, File::getUsableSpace);
  }

  CatalogReserve(Configuration configuration, ToLongFunction<File> usableSpace) {
    this.usableSpace = usableSpace;
    marginBytes =
        configuration.getLong(
            DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_KEY,
            DFS_DATANODE_ROUND_ROBIN_VOLUME_CHOOSING_POLICY_ADDITIONAL_AVAILABLE_SPACE_DEFAULT);
    nonHdfsBytes = configuration.getLongBytes(DFS_DATANODE_DU_RESERVED_KEY, 0);
  }

  /**
   * Returns the space for other files than the catalog's; negative if they have used the margin.
   */
  long getOrdinaryBytes(FsVolumeSpi volume) throws IOException {
    return volume.getAvailable() - marginBytes;
  }

  /** Returns the space for the catalog's files. */
  long getCatalogBytes(FsVolumeSpi volume) throws IOException {
    return getFreeBytes(volume) + getFile(volume).length();
  }

  /** Deletes the reserve's file if {@code volume} is full. Follows the admission of a replica. */
  void releaseFileIfFull(FsVolumeSpi volume) {
    if (getUsableBytes(volume) < FILE_LENGTH && getFile(volume).delete()) {
      logger.warn("volume={} is full, so the catalog gets the space of file={}", volume, FILE_NAME);
    }
  }

  /** Calls {@link #allocateFile} for each volume, for the life of the process. */
  void startAllocating(FsDatasetSpi<?> dataset) {
    DaemonThreads.startThread(
        "froe-catalog-reserve",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(FILE_CHECK_INTERVAL);
            try (FsDatasetSpi.FsVolumeReferences volumes = dataset.getFsVolumeReferences()) {
              volumes.forEach(this::allocateFile);
            } catch (IOException | RuntimeException e) {
              logger.debug("Cannot list the volumes", e);
            }
          }
        });
  }

  /** Writes the reserve's file if it is missing and the margin is free. */
  void allocateFile(FsVolumeSpi volume) {
    File file = getFile(volume);
    try {
      // After an unmount, the directory may exist on another disk.
      if (file.length() < FILE_LENGTH
          && getOrdinaryBytes(volume) > FILE_LENGTH
          && Files.isDirectory(file.toPath().resolveSibling("current"))) {
        // A file system may compress zeros.
        byte[] content = new byte[FILE_LENGTH];
        ThreadLocalRandom.current().nextBytes(content);
        Files.write(file.toPath(), content);
      }
    } catch (IOException e) {
      logger.debug("Cannot write file={}; retrying", file, e);
    }
  }

  /** Returns the remaining space by which the NameNode and the writers choose DataNodes. */
  long getReportedBytes(FsVolumeSpi volume) throws IOException {
    return Math.max(
        getOrdinaryBytes(volume), Math.min(getCatalogBytes(volume), MAX_REPORTED_BYTES));
  }

  private long getFreeBytes(FsVolumeSpi volume) throws IOException {
    return Math.max(volume.getAvailable(), getUsableBytes(volume));
  }

  private long getUsableBytes(FsVolumeSpi volume) {
    return usableSpace.applyAsLong(new File(volume.getBaseURI())) - nonHdfsBytes;
  }

  private static File getFile(FsVolumeSpi volume) {
    return new File(new File(volume.getBaseURI()), FILE_NAME);
  }
}
