package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.froe.logservice.client.SegmentMetadata;
import io.froe.protocol.LogListing;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.PlacementPreference;
import io.froe.runtime.filestore.PlacementPreference.Candidate;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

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
    List<StorageNode> nodes =
        new PlacementPreference(avoidedNodes, /* prefersLocal= */ false)
            .selectNodes(
                hdfs.shuffleCandidates().stream().map(this::createCandidate).toList(),
                replicaCount);
    if (nodes.size() < REPLICA_COUNT) {
      throw new IOException("three DataNodes are required, and only nodes=" + nodes + " respond");
    }
    return new Placement(
        nodes.stream().map(node -> node.logService.describeNode()).toList(),
        () ->
            nodes.stream()
                .filter(StorageNode::missesPings)
                .map(StorageNode::getHost)
                .collect(Collectors.toSet()));
  }

  @Override
  public List<SegmentNode> getResponsiveNodes(Set<String> names) throws IOException {
    List<SegmentNode> nodes =
        listResponsiveNodes().stream().filter(node -> names.contains(node.getName())).toList();
    if (nodes.size() < names.size()) {
      throw new IOException("not all of nodes=" + names + " respond");
    }
    return nodes;
  }

  @Override
  public List<SegmentNode> listResponsiveNodes() {
    return hdfs.getNodes().stream()
        .filter(StorageNode::isResponsive)
        .map(node -> node.logService.describeNode())
        .toList();
  }

  @Override
  public LocatedNode locateNode(SegmentNode node) {
    String rack =
        hdfs.getNodes().stream()
            .filter(each -> each.getHost().equals(node.getName()))
            .map(SimulatedSegmentMetadata::getRack)
            .findFirst()
            .orElse("");
    return new LocatedNode(node, rack, /* isRetiring= */ false);
  }

  @Override
  public int countHealthyRacks() {
    return (int)
        hdfs.getNodes().stream()
            .filter(node -> node.isResponsive() && files.getDegradationLevel(node) == 0)
            .map(StorageNode::getRackIndex)
            .distinct()
            .count();
  }

  @Override
  public boolean isSuspect(SegmentNode node) {
    return false;
  }

  @Override
  public boolean isDeclaredLost(String nodeId) {
    calls.awaitNameNodeCalls(nodeId, NameNodeCall.GET_ATTRIBUTES);
    return hdfs.getNodes().stream().anyMatch(node -> node.isDeclaredLost(nodeId));
  }

  @Override
  public long getFileId(String path, WritableFile file) throws IOException {
    if (hdfs.getNameNode().hasCosts()) {
      // The HDFS client has the ID from the file's creation.
      return hdfs.segments.addMarker(hdfs.namespace.getFile(path));
    }
    return calls.call(
        FileOperation.SEGMENT_METADATA,
        path,
        () -> hdfs.segments.addMarker(hdfs.namespace.getFile(path)));
  }

  @Override
  public void setMarkerNodes(WritableFile marker, Set<String> names) {
    ((SimulatedWritableFile) marker)
        .setAvoidedNodes(Sets.difference(files.listStorageNodes().keySet(), names));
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
  public Optional<LogListing> fetchListing(String directory) throws IOException {
    return calls.call(FileOperation.LIST, directory, () -> Optional.of(createListing(directory)));
  }

  private LogListing createListing(String directory) throws IOException {
    LogListing.Builder listing = LogListing.newBuilder();
    Set<SegmentNode> nodes = new LinkedHashSet<>();
    Set<String> closedNames = hdfs.namespace.listClosedFiles(directory);
    for (FileEntry file : hdfs.namespace.listDirectory(directory)) {
      LogListing.Entry.Builder entry =
          listing
              .addEntriesBuilder()
              .setName(file.name())
              .setIsDirectory(file.isDirectory())
              .setLength(file.length())
              .setIsClosed(closedNames.contains(file.name()));
      if (!file.isDirectory()) {
        Optional.ofNullable(hdfs.findSegment(directory + "/" + file.name()))
            .map(segment -> segment.descriptor)
            .ifPresent(
                descriptor -> {
                  entry.setSegmentDescriptor(descriptor.toByteString());
                  nodes.addAll(descriptor.getNodesList());
                });
      }
    }
    nodes.forEach(
        node -> listing.addLiveNodesBuilder().setNode(node).setRack(locateNode(node).rack()));
    return listing.build();
  }

  @Override
  public void replaceFile(String source, String destination) throws IOException {
    calls.awaitNameNodeCalls(destination, NameNodeCall.GET_ATTRIBUTES);
    calls.call(
        FileOperation.RENAME,
        source,
        () -> {
          StoredFile replacement = hdfs.namespace.getFile(source);
          var unused = hdfs.namespace.getFile(destination);
          hdfs.namespace.delete(destination);
          hdfs.namespace.rename(source, destination);
          return replacement;
        });
    calls.awaitNameNodeCalls(destination, NameNodeCall.SET_TIMES);
  }

  /** No writer shares a host with a simulated DataNode. */
  private Candidate<StorageNode> createCandidate(StorageNode node) {
    return new Candidate<>(
        node, node.getHost(), getRack(node), /* distance= */ 2, files.getDegradationLevel(node));
  }

  private static String getRack(StorageNode node) {
    return "rack-" + node.getRackIndex();
  }
}
