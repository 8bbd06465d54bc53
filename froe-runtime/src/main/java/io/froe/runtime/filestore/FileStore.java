package io.froe.runtime.filestore;

import com.google.common.collect.Sets;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The replicated file store. Paths are absolute within the cluster's root directory.
 *
 * <p>Thread-safe, and every method blocks. {@link java.io.FileNotFoundException} and {@link
 * java.nio.file.FileAlreadyExistsException} are definite answers. After any other exception the
 * outcome is unknown: the operation may have taken effect, or may still take effect.
 */
public interface FileStore {
  int REPLICA_COUNT = 3;

  /** Creates the directory and its missing parents. An existing directory is not an error. */
  void createDirectories(String path) throws IOException;

  /**
   * Creates a one-block file of at most {@code maxLength} bytes. Fails if the parent directory is
   * missing. The first failure of a replica fails the file.
   *
   * @param avoidedNodes storage nodes to leave out where enough others exist. Fewer than a pipeline
   *     are suspected of a failure, so even {@link #setUnhealthyNodes unhealthy} nodes precede them
   */
  WritableFile createLogFile(String path, long maxLength, Set<String> avoidedNodes)
      throws IOException;

  /** Creates a file of any length that is synced by its close. The parent must exist. */
  WritableFile createDataFile(String path) throws IOException;

  /** Like {@link #createDataFile}, but needs little free space, because deletions wait for it. */
  default WritableFile createCatalogFile(String path) throws IOException {
    return createDataFile(path);
  }

  /**
   * Creates a log file on exactly {@code nodes}, healthy or not, so that its syncs measure them.
   */
  default WritableFile createProbeFile(String path, long maxLength, Set<String> nodes)
      throws IOException {
    return createLogFile(path, maxLength, Sets.difference(listStorageNodes().keySet(), nodes));
  }

  /**
   * Returns the host of each live storage node, by the node's name in {@link
   * WritableFile#getPipelineNodes}. It is empty if this client may not list them.
   */
  default Map<String, String> listStorageNodes() throws IOException {
    return Map.of();
  }

  /** Returns the names of the known storage nodes that are in service and do not respond. */
  List<String> listUnresponsiveNodes() throws IOException;

  /**
   * Makes {@code nodes} the last choice for new files and reads, until the next call. Never blocks.
   */
  default void setUnhealthyNodes(Set<String> nodes) {}

  ReadableFile openFile(String path) throws IOException;

  /**
   * Opens the first {@code length} bytes of an open or closed file. A read needs one replica that
   * has its bytes, also if they were never acknowledged or its node has restarted.
   */
  ReadableFile openFilePrefix(String path, long length) throws IOException;

  /**
   * Returns the known replicas of an open or closed log file, also those on dead nodes. The list is
   * empty only if no sync of the file has returned.
   *
   * @throws UnlistedReplicasException if the file has synced bytes, but no known replica
   */
  List<LogReplica> listLogReplicas(String path) throws IOException;

  /**
   * Opens a closed file whose reader verifies checksums of its own, and answers a mismatch with
   * {@link ReadableFile#readFullyFromReplica}. The store may then skip its checks.
   */
  default ReadableFile openSelfCheckedFile(String path) throws IOException {
    return openFile(path);
  }

  /** Returns the entries in name order. */
  List<FileEntry> listDirectory(String path) throws IOException;

  /** Like {@link #listDirectory}, but a missing directory has no entries. */
  default List<FileEntry> listIfPresent(String path) throws IOException {
    try {
      return listDirectory(path);
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  /** Asks the active NameNode whether {@code path} exists. */
  boolean exists(String path) throws IOException;

  /**
   * Returns what {@link #exists} does, but never the stale answer of a NameNode that has been
   * replaced without noticing. May cost a write to the NameNode's log.
   */
  default boolean confirmExists(String path) throws IOException {
    return exists(path);
  }

  /**
   * Returns whether {@code path} exists, and will after any NameNode failure. Other queries also
   * show changes that the NameNode has not synced yet. Costs a write to the NameNode's log.
   */
  default boolean confirmDurable(String path) throws IOException {
    return exists(path);
  }

  /**
   * Returns the ID of the last restore of the namespace from an old disk, or 0 if none is recorded.
   * The ID is the restore's Unix time in milliseconds. A file that was opened before a restore
   * still syncs, but may no longer exist.
   */
  default long getRestoreId() throws IOException {
    return 0;
  }

  /** Renames atomically and durably. Fails if the source is missing or the destination exists. */
  void rename(String source, String destination) throws IOException;

  /** Deletes a file or a directory tree. A missing path is not an error. */
  void delete(String path) throws IOException;

  boolean isFileClosed(String path) throws IOException;

  /** Returns the names of the closed files in a directory, at about the cost of one call. */
  Set<String> listClosedFiles(String path) throws IOException;

  /**
   * Gives {@code consumer}, on the calling thread, each file under {@code directory} that is closed
   * or has synced bytes. An empty one counts as fully replicated. Files that are created, renamed
   * or deleted meanwhile may be left out.
   */
  void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException;

  /** Returns the host of each replica of the file's first block; a host may repeat. */
  List<String> getReplicaHosts(String path) throws IOException;
}
