package io.froe.runtime.filestore;

import java.io.IOException;
import java.util.List;
import java.util.Set;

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
   * @param avoidedNodes storage nodes to leave out where enough others exist
   */
  WritableFile createLogFile(String path, long maxLength, Set<String> avoidedNodes)
      throws IOException;

  /** Creates a file of any length that is synced by its close. The parent must exist. */
  WritableFile createDataFile(String path) throws IOException;

  ReadableFile openFile(String path) throws IOException;

  /** Returns the entries in name order. */
  List<FileEntry> listDirectory(String path) throws IOException;

  /** Asks the active NameNode whether {@code path} exists. */
  boolean exists(String path) throws IOException;

  /** Renames atomically. Fails if the source is missing or the destination exists. */
  void rename(String source, String destination) throws IOException;

  /** Deletes a file or a directory tree. A missing path is not an error. */
  void delete(String path) throws IOException;

  /** Starts, or restarts, lease recovery. Returns whether the file is already closed. */
  boolean recoverLease(String path) throws IOException;

  boolean isFileClosed(String path) throws IOException;

  /** Returns the hosts that store the first block of the file. */
  List<String> getReplicaHosts(String path) throws IOException;
}
