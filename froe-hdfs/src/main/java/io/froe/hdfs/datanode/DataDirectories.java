package io.froe.hdfs.datanode;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_DATA_DIR_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_FAILED_VOLUMES_TOLERATED_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_DATANODE_IPC_ADDRESS_KEY;

import com.google.common.io.MoreFiles;
import io.froe.runtime.process.DirectoryLocks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.StorageLocation;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.util.DiskChecker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The working data directories of a starting DataNode.
 *
 * @param hasFailedVolume whether a configured directory is not among {@code paths}
 */
public record DataDirectories(List<Path> paths, boolean hasFailedVolume) {
  private static final Logger logger = LoggerFactory.getLogger(DataDirectories.class);

  /**
   * Locks the working directories. It removes the others from {@code configuration}, so that HDFS
   * cannot use one that has missed the check for a rollback.
   */
  public static DataDirectories openDirectories(Configuration configuration, MountGuard mountGuard)
      throws IOException {
    int toleratedCount = configuration.getInt(DFS_DATANODE_FAILED_VOLUMES_TOLERATED_KEY, 0);
    String[] locations = configuration.getTrimmedStrings(DFS_DATANODE_DATA_DIR_KEY);
    int maxFailedCount =
        toleratedCount == DataNode.MAX_VOLUME_FAILURE_TOLERATED_LIMIT
            ? locations.length - 1
            : Math.min(toleratedCount, locations.length - 1);
    int failedCount = 0;
    Map<String, Path> pathsByLocation = new LinkedHashMap<>();
    for (String location : locations) {
      Path path = Path.of(StorageLocation.parse(location).getUri());
      try {
        mountGuard.checkMounted(path);
        // Without a write, because a full disk must still serve its replicas.
        DiskChecker.checkDir(path.toFile());
        pathsByLocation.put(location, path);
      } catch (DiskChecker.DiskErrorException e) {
        if (++failedCount > maxFailedCount) {
          throw new IOException(
              "dataDirectory=%s has failed, and hdfs.%s=%d: %s"
                  .formatted(
                      path,
                      DFS_DATANODE_FAILED_VOLUMES_TOLERATED_KEY,
                      toleratedCount,
                      e.getMessage()),
              e);
        }
        logger.error("Starting without the failed dataDirectory={}", path, e);
      }
    }
    configuration.set(DFS_DATANODE_DATA_DIR_KEY, String.join(",", pathsByLocation.keySet()));
    configuration.setInt(DFS_DATANODE_FAILED_VOLUMES_TOLERATED_KEY, maxFailedCount - failedCount);
    for (Path path : pathsByLocation.values()) {
      DirectoryLocks.lockDirectory(path, "datanode");
    }
    return new DataDirectories(List.copyOf(pathsByLocation.values()), failedCount > 0);
  }

  /** Returns the DataNode's IP address and IPC port, as a file name. */
  public static String resolveAddress(Configuration configuration) throws IOException {
    return resolveHost(configuration).getHostAddress()
        + "_"
        + getIpcAddress(configuration).getPort();
  }

  public static InetAddress resolveHost(Configuration configuration) throws IOException {
    return InetAddress.getByName(getIpcAddress(configuration).getHostString());
  }

  private static InetSocketAddress getIpcAddress(Configuration configuration) {
    return NetUtils.createSocketAddr(configuration.get(DFS_DATANODE_IPC_ADDRESS_KEY));
  }

  /**
   * Returns false only if each disk lists the current address and no other. Follows {@link
   * DiskRollbackGuard#protectDirectories}.
   */
  boolean hasChangedAddress(Configuration configuration) throws IOException {
    for (Path path : paths) {
      Path directory = path.resolve(DiskRollbackGuard.ADDRESS_DIRECTORY_NAME);
      if (!Files.isDirectory(directory)
          || !MoreFiles.listFiles(directory)
              .equals(List.of(directory.resolve(resolveAddress(configuration))))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the UUIDs that this DataNode had before its rollbacks. */
  Set<String> listFormerIdentities() throws IOException {
    Set<String> uuids = new HashSet<>();
    for (Path path : paths) {
      Path directory = path.resolve(DiskRollbackGuard.FORMER_IDENTITY_DIRECTORY_NAME);
      if (Files.isDirectory(directory)) {
        MoreFiles.listFiles(directory).forEach(file -> uuids.add(file.getFileName().toString()));
      }
    }
    return uuids;
  }
}
