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
import org.apache.hadoop.hdfs.DFSClient;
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

  /** The operator's file in a data directory, which accepts its present location once. */
  static final String MARKER_FILE_NAME = "accept-mount";

  /** The guard's state in HDFS. */
  interface Store {
    /** Returns an empty string if none is stored. */
    String getLocation(Path directory) throws IOException;

    void storeLocation(Path directory, String location) throws IOException;

    /** Returns 0 if none is stored. */
    long getCounter(String diskId) throws IOException;
  }

  private interface StoreRead<T> {
    T readValue() throws IOException;
  }

  private final Store store;
  private final Path mountTable;
  private final Map<Path, MountLocation> locationsByDirectory = new HashMap<>();
  private volatile boolean isPublished;

  MountGuard(Store store, Path mountTable) {
    this.store = store;
    this.mountTable = mountTable;
  }

  public static MountGuard createGuard(DFSClient client, Configuration configuration) {
    DataNodeRegistry registry = new DataNodeRegistry(client);
    String address = configuration.get(DFS_DATANODE_IPC_ADDRESS_KEY);
    return new MountGuard(
        new Store() {
          @Override
          public String getLocation(Path directory) throws IOException {
            return registry.getMountLocation(address, directory);
          }

          @Override
          public void storeLocation(Path directory, String location) throws IOException {
            registry.storeMountLocation(address, directory, location);
          }

          @Override
          public long getCounter(String diskId) throws IOException {
            return DiskRollbackGuard.readPublishedCounter(client, diskId);
          }
        },
        MountLocation.MOUNT_TABLE);
  }

  /**
   * Throws if the disk of {@code directory} may be unmounted. Blocks until the active NameNode
   * answers.
   */
  void checkMounted(Path directory) throws IOException {
    Optional<MountLocation> former =
        MountLocation.parseLocation(awaitValue(directory, () -> store.getLocation(directory)));
    MountLocation location = MountLocation.locateDirectory(mountTable, directory);
    Path marker = directory.resolve(MARKER_FILE_NAME);
    if (former.isPresent()
        && location.isBeneathMountOf(former.get())
        && !Files.exists(marker)
        && !hasLatestData(directory)) {
      throw new DiskErrorException(
          ("it is empty or outdated, and has moved from %s to %s. If its disk is not mounted, mount"
                  + " it. To use the directory where it is now, create the empty file %s")
              .formatted(former.get(), location, marker));
    }
    locationsByDirectory.put(directory, location);
  }

  /** Throws if a mount has changed since {@link #checkMounted}, so that the process ends. */
  public void checkLocationsUnchanged() throws IOException {
    for (Map.Entry<Path, MountLocation> entry : locationsByDirectory.entrySet()) {
      MountLocation location = MountLocation.locateDirectory(mountTable, entry.getKey());
      if (!location.equals(entry.getValue())) {
        throw new IOException(
            "dataDirectory=%s has moved from %s to %s during this DataNode's start"
                .formatted(entry.getKey(), entry.getValue(), location));
      }
    }
  }

  /**
   * Follows every {@link #checkMounted}. Does not block, because a NameNode in safe mode accepts no
   * write before the DataNodes have started.
   */
  public void startPublishing() {
    DaemonThreads.startThread(
        "froe-mount-guard",
        () -> {
          while (true) {
            try {
              publishLocations();
              return;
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

  void publishLocations() throws IOException {
    for (Map.Entry<Path, MountLocation> entry : locationsByDirectory.entrySet()) {
      String value = entry.getValue().formatLocation();
      if (!value.equals(store.getLocation(entry.getKey()))) {
        store.storeLocation(entry.getKey(), value);
      }
    }
    isPublished = true;
    // A remaining marker would accept the mount point after the unmount of a later disk.
    for (Path directory : locationsByDirectory.keySet()) {
      Files.deleteIfExists(directory.resolve(MARKER_FILE_NAME));
    }
  }

  /** Returns false for the original of a copy that has since been in use. */
  private boolean hasLatestData(Path directory) throws IOException {
    if (!Files.exists(directory.resolve("current/VERSION"))) {
      return false;
    }
    DataNodeDisk disk = DataNodeDisk.openDirectory(directory);
    return disk.getCounter() > 0
        && disk.getCounter() >= awaitValue(directory, () -> store.getCounter(disk.getId()));
  }

  private static <T> T awaitValue(Path directory, StoreRead<T> read) {
    while (true) {
      try {
        return read.readValue();
      } catch (IOException e) {
        logger.warn("Cannot check dataDirectory={} yet: {}", directory, e.toString());
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
