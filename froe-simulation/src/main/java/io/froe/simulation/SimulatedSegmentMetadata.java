package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import io.froe.logservice.client.SegmentMetadata;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The calls for segments that one client makes to the simulated NameNode. */
final class SimulatedSegmentMetadata implements SegmentMetadata {
  private final SimulatedHdfs hdfs;
  private final FileCalls calls;
  private final SimulatedFileStore files;

  SimulatedSegmentMetadata(SimulatedHdfs hdfs, FileCalls calls, SimulatedFileStore files) {
    this.hdfs = hdfs;
    this.calls = calls;
    this.files = files;
  }

  @Override
  public Placement chooseNodes(int replicaCount, long maxLength, Set<String> avoidedNodes)
      throws IOException {
    List<StorageNode> nodes = new ArrayList<>();
    for (StorageNode node : hdfs.rankNodes(files.addUnhealthyNodes(avoidedNodes))) {
      if (nodes.size() < (files.isDegraded(node, avoidedNodes) ? REPLICA_COUNT : replicaCount)) {
        nodes.add(node);
      }
    }
    if (nodes.size() < REPLICA_COUNT) {
      throw new IOException("three DataNodes are required, and only nodes=" + nodes + " respond");
    }
    return new Placement(
        nodes.stream().map(node -> node.logService.describeNode()).toList(),
        () -> nodes.stream().anyMatch(StorageNode::missesPings));
  }

  @Override
  public LocatedNode locateNode(SegmentNode node) {
    return new LocatedNode(node, /* isRetiring= */ false);
  }

  @Override
  public long getFileId(String path) throws IOException {
    return calls.call(
        FileOperation.SEGMENT_METADATA,
        path,
        () -> hdfs.segments.addMarker(hdfs.namespace.getFile(path)));
  }

  @Override
  public long getFileLength(String path) throws IOException {
    return calls.call(
        FileOperation.SEGMENT_METADATA, path, () -> hdfs.namespace.getFile(path).reportedLength);
  }

  @Override
  public void storeDescriptor(String path, SegmentDescriptor descriptor) throws IOException {
    calls.call(
        FileOperation.SEGMENT_METADATA,
        path,
        () -> requireNonNull(hdfs.namespace.getFile(path).segment).descriptor = descriptor);
  }

  @Override
  public Optional<SegmentDescriptor> readDescriptor(String path) throws IOException {
    return calls.call(
        FileOperation.SEGMENT_METADATA,
        path,
        () -> Optional.ofNullable(hdfs.findSegment(path)).map(segment -> segment.descriptor));
  }

  @Override
  public void replaceFile(String source, String destination) throws IOException {
    calls.call(
        FileOperation.RENAME,
        source,
        () -> {
          StoredFile replacement = hdfs.namespace.getFile(source);
          hdfs.namespace.delete(destination);
          hdfs.namespace.rename(source, destination);
          return replacement;
        });
  }
}
