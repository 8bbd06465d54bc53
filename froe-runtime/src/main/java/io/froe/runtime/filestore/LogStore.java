package io.froe.runtime.filestore;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Stores files that are synced while they are open, and whose writer can be fenced. */
public interface LogStore extends FileNamespace {
  /**
   * Creates a one-block file of at most {@code maxLength} bytes. Fails if the parent directory is
   * missing. The first failure of a replica fails the file.
   *
   * @param avoidedNodes storage nodes to leave out where enough others exist. Fewer than a pipeline
   *     are suspected of a failure, so even {@link #setUnhealthyNodes unhealthy} nodes precede them
   */
  WritableFile createLogFile(String path, long maxLength, Set<String> avoidedNodes)
      throws IOException;

  /**
   * Like {@link #createLogFile}, but the file is a segment: its bytes, which must be valid chunks,
   * go to the DataNodes' log service. With too few healthy nodes it gets a smaller quorum, down to
   * three of three.
   */
  default PipelinedFile createSegment(
      String path, long maxLength, Quorum quorum, Set<String> avoidedNodes) throws IOException {
    throw new UnsupportedOperationException("this store has no segments");
  }

  /** Returns the layout that {@link #createSegment} would choose now, and creates nothing. */
  default SegmentLayout planSegment(long maxLength, Quorum quorum, Set<String> avoidedNodes)
      throws IOException {
    throw new UnsupportedOperationException("this store has no segments");
  }

  /** Like {@link #createProbeFile}, for a segment whose syncs wait for all of {@code nodes}. */
  default PipelinedFile createProbeSegment(String path, long maxLength, Set<String> nodes)
      throws IOException {
    throw new UnsupportedOperationException("this store has no segments");
  }

  /**
   * Returns the cause for each running storage node whose log service does not answer this process.
   *
   * @throws IOException also if this process's own settings or rights allow no segments
   */
  default Map<String, String> findUnreachableLogServices() throws IOException {
    return Map.of();
  }

  /** Returns whether enough log services for a new segment answer this process. */
  default boolean reachesEnoughLogServices() throws IOException {
    return true;
  }

  default boolean isSegment(String path) throws IOException {
    return false;
  }

  /**
   * Atomically replaces a closed segment by the closed file at {@code copyPath}, which has the same
   * bytes.
   */
  default void replaceSegment(String path, String copyPath) throws IOException {
    throw new UnsupportedOperationException("this store has no segments");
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

  /**
   * Finds the silent storage nodes now, so that later calls need not each wait for them. It needs
   * no NameNode, and blocks for one response timeout at most.
   */
  default void probeStorageNodes() {}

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

  boolean isFileClosed(String path) throws IOException;

  /** Returns the names of the closed files in a directory, at about the cost of one call. */
  Set<String> listClosedFiles(String path) throws IOException;

  /**
   * Lists a directory together with the state and the replicas of its segments, in one call.
   *
   * @throws IOException also if a marker has no valid descriptor
   */
  default List<ListedFile> listLogFiles(String directory) throws IOException {
    throw new UnsupportedOperationException("this store has no segments");
  }

  /** Returns the host of each replica of the file's first block; a host may repeat. */
  List<String> getReplicaHosts(String path) throws IOException;

  /**
   * Like {@link #openFilePrefix}, without a call to the NameNode. Reads verify no checksums, and
   * fail once the replicas have moved.
   *
   * @param locator from {@link ListedFile#encodeLocator}, in any process
   */
  default ReadableFile openLocatedPrefix(String path, ByteBuffer locator, long length)
      throws IOException {
    throw new IOException("this store has no segments, so it cannot use the locator of " + path);
  }
}
