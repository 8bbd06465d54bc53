package io.froe.logservice.client;

import io.froe.protocol.LogListing;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** What segments need from the NameNode, beyond the file store's calls. Thread-safe; it blocks. */
public interface SegmentMetadata {
  /**
   * The nodes of a new segment.
   *
   * @param unresponsiveNodeNames those that miss a ping or have become degraded; it never blocks
   */
  record Placement(List<SegmentNode> nodes, Supplier<Set<String>> unresponsiveNodeNames) {}

  /** A DataNode at its current address. {@code rack} is empty if the node is not live. */
  record LocatedNode(SegmentNode node, String rack, boolean isRetiring) {}

  /**
   * Chooses three nodes as for a log file, and healthy further ones up to {@code replicaCount}. Any
   * three of them span two racks if the first three do.
   */
  Placement chooseNodes(int replicaCount, long maxLength, Set<String> avoidedNodes)
      throws IOException;

  /** Returns the DataNodes with {@code names}, or throws unless all of them answer HDFS's calls. */
  List<SegmentNode> getResponsiveNodes(Set<String> names) throws IOException;

  /** Returns the DataNodes that are in service and answer HDFS's calls. */
  List<SegmentNode> listResponsiveNodes() throws IOException;

  /** Finds the live node with the ID of {@code node}, or else returns {@code node} itself. */
  LocatedNode locateNode(SegmentNode node) throws IOException;

  /** Returns whether the operator has declared the disks with {@code nodeId} lost. */
  boolean isDeclaredLost(String nodeId) throws IOException;

  /** Returns the number of racks with a healthy DataNode. */
  int countHealthyRacks() throws IOException;

  /** Returns whether reads should try {@code node} last. Never blocks. */
  boolean isSuspect(SegmentNode node);

  /**
   * Returns a number that identifies {@code file} through renames, and grows with each creation.
   * The file store has just created it at {@code path}.
   */
  long getFileId(String path, WritableFile file) throws IOException;

  /** Makes {@code marker}, which has no content yet, use the three nodes with {@code names}. */
  void setMarkerNodes(WritableFile marker, Set<String> names) throws IOException;

  /** Returns the length that a listing would show. */
  long getFileLength(String path) throws IOException;

  /** Returns after the descriptor is durable. Fails if {@code path} has been renamed. */
  void storeDescriptor(String path, SegmentDescriptor descriptor) throws IOException;

  Optional<SegmentDescriptor> readDescriptor(String path) throws IOException;

  /**
   * Lists {@code directory} in one call. Returns empty if the NameNode is of an earlier release, or
   * the directory is too large.
   */
  Optional<LogListing> fetchListing(String directory) throws IOException;

  /**
   * Renames {@code source} atomically, and deletes the file at {@code destination} in that step.
   *
   * @throws java.io.FileNotFoundException if either file is missing
   */
  void replaceFile(String source, String destination) throws IOException;
}
