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
 * Fails each volume whose disk has been removed from a DataNode that can run without it, so that
 * the NameNode stops counting its replicas. HDFS checks a volume only after an I/O error, and that
 * check passes on an empty mount point, because it creates the missing directories.
 */
public record VolumeMonitor(DataNode dataNode) {
  private static final Logger logger = LoggerFactory.getLogger(VolumeMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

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
    // A DataNode that exited would be restarted, and would format the empty mount points.
    if (!removedVolumes.isEmpty()
        && removedVolumes.size() < volumeCount
        && toleratesFailures(removedVolumes.size())) {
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
