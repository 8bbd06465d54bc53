package io.froe.hdfs.datanode;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi.FsVolumeReferences;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails each volume whose disk has been removed, or ends a DataNode that cannot run without it, so
 * that the NameNode stops counting its replicas. HDFS checks a volume only after an I/O error, and
 * that check passes on an empty mount point, because it creates the missing directories.
 */
public final class VolumeMonitor {
  private static final Logger logger = LoggerFactory.getLogger(VolumeMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final DataNode dataNode;
  private final MountGuard mountGuard;
  private volatile Set<FsVolumeSpi> missingRequiredVolumes = Set.of();

  public VolumeMonitor(DataNode dataNode, MountGuard mountGuard) {
    this.dataNode = dataNode;
    this.mountGuard = mountGuard;
  }

  /** Throws if the node has lost more volumes than it tolerates, so that its process ends. */
  public void checkEnoughVolumes() throws IOException {
    Set<FsVolumeSpi> volumes = missingRequiredVolumes;
    // Without the published mounts, a restart would format the empty mount points.
    if (!volumes.isEmpty() && mountGuard.isPublished()) {
      throw new IOException(
          "volumes=" + volumes + " are required, and have failed: current/VERSION is inaccessible");
    }
  }

  public void startMonitoring() {
    DaemonThreads.startThread(
        "froe-volume-monitor",
        () -> {
          while (dataNode.isDatanodeUp()) {
            try {
              if (dataNode.isDatanodeFullyStarted()) {
                failRemovedVolumes();
              }
            } catch (IOException | RuntimeException e) {
              logger.warn("Cannot check the volumes; retrying", e);
            }
            Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
          }
        });
  }

  /** After an unmount, the directory may exist on another disk. Blocks. */
  static boolean isMounted(FsVolumeSpi volume) {
    return Files.exists(Path.of(volume.getBaseURI()).resolve("current/VERSION"));
  }

  private void failRemovedVolumes() throws IOException {
    Set<FsVolumeSpi> removedVolumes = new HashSet<>();
    int volumeCount;
    try (FsVolumeReferences volumes = dataNode.getFSDataset().getFsVolumeReferences()) {
      volumeCount = volumes.size();
      for (FsVolumeSpi volume : volumes) {
        if (!isMounted(volume)) {
          removedVolumes.add(volume);
        }
      }
    }
    boolean isTolerated =
        removedVolumes.size() < volumeCount && toleratesFailures(removedVolumes.size());
    missingRequiredVolumes = isTolerated ? Set.of() : removedVolumes;
    if (isTolerated && !removedVolumes.isEmpty()) {
      logger.error("volumes={} have failed: current/VERSION is inaccessible", removedVolumes);
      // This waits until every reference to these volumes is closed.
      dataNode.handleVolumeFailures(removedVolumes);
    }
  }

  private boolean toleratesFailures(int newFailureCount) {
    int toleratedCount = dataNode.getDnConf().getVolFailuresTolerated();
    return toleratedCount == DataNode.MAX_VOLUME_FAILURE_TOLERATED_LIMIT
        || dataNode.getFSDataset().getNumFailedVolumes() + newFailureCount <= toleratedCount;
  }
}
