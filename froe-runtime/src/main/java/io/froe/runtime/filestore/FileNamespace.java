package io.froe.runtime.filestore;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The directories and closed files of a replicated store. Paths are absolute within the cluster's
 * root directory.
 *
 * <p>Thread-safe, and every method blocks. {@link java.io.FileNotFoundException} and {@link
 * java.nio.file.FileAlreadyExistsException} are definite answers. After any other exception the
 * outcome is unknown: the operation may have taken effect, or may still take effect.
 */
public interface FileNamespace {
  /** Creates the directory and its missing parents. An existing directory is not an error. */
  void createDirectories(String path) throws IOException;

  ReadableFile openFile(String path) throws IOException;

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

  /**
   * Gives {@code consumer}, on the calling thread, each file under {@code directory} that is closed
   * or has synced bytes. An empty one counts as fully replicated. Files that are created, renamed
   * or deleted meanwhile may be left out.
   */
  void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException;

  /**
   * Has the storage nodes verify the checksums of their replicas of a closed file. {@link
   * #countReplicas} then omits the corrupt ones, which the store replaces.
   *
   * @param nodeFilter selects storage nodes by name
   * @param bytesPerSecond limits each node's reads for all concurrent calls together
   */
  List<ReplicaVerification> verifyReplicas(
      String path, Predicate<String> nodeFilter, long bytesPerSecond) throws IOException;

  /** Returns an entry for each live storage node, which is empty if the node reports no age. */
  default Map<String, Optional<VerificationAge>> listVerificationAges() throws IOException {
    return Map.of();
  }
}
