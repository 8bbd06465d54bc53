package io.froe.logservice.client;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.froe.logservice.client.SegmentMetadata.LocatedNode;
import io.froe.protocol.LogListing;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Finds segments by their markers, the small files that stand for them in a log's directory.
 *
 * <p>A marker has content for two reasons. Its length identifies it in a listing. And its block
 * reveals a NameNode that starts on a disk from before the segment. Thread-safe; it blocks.
 */
final class Markers {
  private static final byte[] CONTENT = "Froe log segment\n".getBytes(US_ASCII);
  private static final int LOOKUP_THREAD_COUNT = 32;

  static final int LENGTH = CONTENT.length;

  /**
   * An entry of a directory.
   *
   * @param isFileClosed the state of the HDFS file, which for a segment is its marker
   */
  record Entry(FileEntry file, boolean isFileClosed, Optional<Segment> segment) {}

  private interface NodeLocator {
    LocatedNode locateNode(SegmentNode node) throws IOException;
  }

  private final FileStore files;
  private final SegmentMetadata metadata;
  private final ReplicaClient client;
  private final Executor lookupExecutor;

  Markers(FileStore files, SegmentMetadata metadata, ReplicaClient client) {
    this.files = files;
    this.metadata = metadata;
    this.client = client;
    lookupExecutor = client.getEnvironment().createExecutor("segment-lookup", LOOKUP_THREAD_COUNT);
  }

  static Set<String> getNodeNames(List<SegmentNode> nodes) {
    return nodes.stream().map(SegmentNode::getName).collect(toImmutableSet());
  }

  static void writeContent(WritableFile marker) throws IOException {
    marker.write(CONTENT, 0, LENGTH);
    marker.close();
  }

  /** Returns empty for an ordinary file, and for a marker that has not been published. */
  Optional<Segment> findSegment(String path) throws IOException {
    return metadata.getFileLength(path) == LENGTH ? readSegment(path) : Optional.empty();
  }

  /** Throws if a marker has no valid descriptor. */
  List<Entry> listEntries(String directory) throws IOException {
    Map<String, InvalidMarkerException> failuresByName = new TreeMap<>();
    List<Entry> entries = listEntries(directory, failuresByName::put);
    if (!failuresByName.isEmpty()) {
      throw failuresByName.values().iterator().next();
    }
    return entries;
  }

  /** Omits each marker without a valid descriptor, and passes its name to {@code listener}. */
  Map<String, Segment> listSegments(
      String directory, BiConsumer<String, InvalidMarkerException> listener) throws IOException {
    Map<String, Segment> segments = new TreeMap<>();
    for (Entry entry : listEntries(directory, listener)) {
      entry.segment.ifPresent(segment -> segments.put(entry.file.name(), segment));
    }
    return segments;
  }

  private List<Entry> listEntries(
      String directory, BiConsumer<String, InvalidMarkerException> listener) throws IOException {
    Optional<LogListing> fetched = metadata.fetchListing(directory);
    LogListing listing = fetched.isPresent() ? fetched.get() : listWithoutDescriptors(directory);
    Map<String, CompletableFuture<Optional<Segment>>> lookups = new HashMap<>();
    for (LogListing.Entry entry : listing.getEntriesList()) {
      if (hasMarkerLength(entry) && !entry.hasSegmentDescriptor()) {
        lookups.put(
            entry.getName(),
            Environment.submitTask(
                lookupExecutor, () -> readSegmentIfPresent(directory + "/" + entry.getName())));
      }
    }
    NodeLocator locator = createLocator(listing);
    List<Entry> entries = new ArrayList<>();
    for (LogListing.Entry entry : listing.getEntriesList()) {
      String name = entry.getName();
      Optional<Segment> segment = Optional.empty();
      try {
        if (lookups.containsKey(name)) {
          segment = client.getEnvironment().await(lookups.get(name));
        } else if (hasMarkerLength(entry)) {
          segment =
              Optional.of(
                  parseSegment(directory + "/" + name, entry.getSegmentDescriptor(), locator));
        }
      } catch (InvalidMarkerException e) {
        listener.accept(name, e);
        continue;
      }
      FileEntry file = new FileEntry(name, entry.getIsDirectory(), entry.getLength());
      entries.add(new Entry(file, entry.getIsClosed(), segment));
    }
    return entries;
  }

  private LogListing listWithoutDescriptors(String directory) throws IOException {
    // In this order, each closed marker has its length in the later listing.
    Set<String> closedNames = files.listClosedFiles(directory);
    LogListing.Builder listing = LogListing.newBuilder();
    for (FileEntry file : files.listDirectory(directory)) {
      listing
          .addEntriesBuilder()
          .setName(file.name())
          .setIsDirectory(file.isDirectory())
          .setLength(file.length())
          .setIsClosed(closedNames.contains(file.name()));
    }
    return listing.build();
  }

  private static boolean hasMarkerLength(LogListing.Entry entry) {
    return !entry.getIsDirectory() && entry.getLength() == LENGTH;
  }

  private static NodeLocator createLocator(LogListing listing) {
    Map<String, LocatedNode> nodesById = new HashMap<>();
    for (LogListing.LiveNode live : listing.getLiveNodesList()) {
      nodesById.put(
          live.getNode().getId(),
          new LocatedNode(live.getNode(), live.getRack(), live.getIsRetiring()));
    }
    return node ->
        nodesById.getOrDefault(
            node.getId(), new LocatedNode(node, /* rack= */ "", /* isRetiring= */ false));
  }

  /** Like {@link #findSegment}, for a file that has had a marker's length. */
  Optional<Segment> readSegment(String path) throws IOException {
    Optional<SegmentDescriptor> descriptor;
    try {
      descriptor = metadata.readDescriptor(path);
    } catch (InvalidProtocolBufferException e) {
      throw describeMalformedDescriptor(path, e);
    }
    if (descriptor.isPresent()) {
      return Optional.of(createSegment(path, descriptor.get(), metadata::locateNode));
    }
    try (ReadableFile file = files.openFile(path)) {
      byte[] content = new byte[LENGTH];
      file.readFully(0, content, 0, LENGTH);
      if (Arrays.equals(content, CONTENT)) {
        throw new InvalidMarkerException(
            "logFile=" + path + " is the marker of a segment, but has no descriptor");
      }
    }
    return Optional.empty();
  }

  /** A file that has been deleted or renamed stays in the listing, and its reads fail. */
  private Optional<Segment> readSegmentIfPresent(String path) throws IOException {
    try {
      return readSegment(path);
    } catch (FileNotFoundException e) {
      return Optional.empty();
    }
  }

  private Segment parseSegment(String path, ByteString descriptor, NodeLocator locator)
      throws IOException {
    try {
      return createSegment(path, SegmentDescriptor.parseFrom(descriptor), locator);
    } catch (InvalidProtocolBufferException e) {
      throw describeMalformedDescriptor(path, e);
    }
  }

  private static InvalidMarkerException describeMalformedDescriptor(
      String path, InvalidProtocolBufferException cause) {
    return new InvalidMarkerException("logFile=" + path + " has a malformed descriptor: " + cause);
  }

  /** A node that has moved is asked at its new address. */
  private Segment createSegment(String path, SegmentDescriptor descriptor, NodeLocator locator)
      throws IOException {
    int acknowledgmentCount = descriptor.getAcknowledgmentCount();
    if (acknowledgmentCount < FileStore.REPLICA_COUNT
        || acknowledgmentCount > descriptor.getNodesCount()) {
      throw new InvalidMarkerException(
          "logFile=%s has acknowledgmentCount=%d and replicaCount=%d"
              .formatted(path, acknowledgmentCount, descriptor.getNodesCount()));
    }

    List<SegmentReplica> replicas = new ArrayList<>();
    for (SegmentNode node : descriptor.getNodesList()) {
      LocatedNode current = locator.locateNode(node);
      replicas.add(
          new SegmentReplica(
              client, path, descriptor, current.node(), current.rack(), current.isRetiring()));
    }
    return new Segment(client, path, descriptor, replicas);
  }
}
