package io.froe.hdfs.datanode;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_IPC_ADDRESS_KEY;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.util.DiskChecker.DiskErrorException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a DataNode from formatting the mount point of an unmounted disk. It would report that
 * disk's replicas as lost, and the remount would hide its new ones. HDFS stores each directory's
 * {@link MountLocation}, because all local state may be on that disk.
 */
public final class MountGuard {
  private static final Logger logger = LoggerFactory.getLogger(MountGuard.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final DataNodeRegistry registry;
  private final String address;
  private final Map<Path, MountLocation> locationsByDirectory = new HashMap<>();
  private volatile boolean isPublished;

  public MountGuard(DataNodeRegistry registry, Configuration configuration) {
    this.registry = registry;
    address = configuration.get(DFS_DATANODE_IPC_ADDRESS_KEY);
  }

  /**
   * Throws if the disk of {@code directory} is unmounted. If it is not formatted, this blocks until
   * the active NameNode answers.
   */
  void checkMounted(Path directory) throws IOException {
    MountLocation location = MountLocation.locateDirectory(MountLocation.MOUNT_TABLE, directory);
    if (!Files.exists(directory.resolve("current/VERSION"))) {
      Optional<MountLocation> former = MountLocation.parseLocation(awaitFormerLocation(directory));
      if (former.isPresent() && location.isBeneathMountOf(former.get())) {
        throw new DiskErrorException(
            ("its disk is not mounted at mountPoint=%s. Mount that disk or an empty one there, or"
                    + " set another path in hdfs.dfs.datanode.data.dir")
                .formatted(former.get().mountPoint()));
      }
    }
    locationsByDirectory.put(directory, location);
  }

  /**
   * Follows every {@link #checkMounted}. Does not block, because a NameNode in safe mode accepts no
   * write before the DataNodes have started.
   */
  public void startPublishing() {
    DaemonThreads.startThread(
        "froe-mount-guard",
        () -> {
          while (!isPublished) {
            try {
              for (Map.Entry<Path, MountLocation> entry : locationsByDirectory.entrySet()) {
                String value = entry.getValue().formatLocation();
                if (!value.equals(registry.getMountLocation(address, entry.getKey()))) {
                  registry.storeMountLocation(address, entry.getKey(), value);
                }
              }
              isPublished = true;
            } catch (IOException e) {
              logger.debug("Cannot publish locations={}; retrying", locationsByDirectory, e);
              Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
          }
        });
  }

  /** Returns whether the next start would recognize an unmounted disk. Thread-safe. */
  boolean isPublished() {
    return isPublished;
  }

  private String awaitFormerLocation(Path directory) {
    while (true) {
      try {
        return registry.getMountLocation(address, directory);
      } catch (IOException e) {
        logger.warn("Cannot check dataDirectory={} yet: {}", directory, e.toString());
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
