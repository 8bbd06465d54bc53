package io.froe.logservice.client;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import io.froe.logservice.client.SegmentMetadata.Placement;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.SegmentLayout;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A new segment. Its first sync publishes it: the descriptor is stored, and then the marker gets
 * its content.
 *
 * <p>Invariant: the descriptor names exactly the nodes that can acknowledge a later sync, and each
 * of them has created its replica. One that has none later has therefore lost it.
 */
final class SegmentWriter implements PipelinedFile {
  /** The catalog starts a new file after each snapshot, so its files are rarely longer. */
  private static final long CATALOG_RESERVATION_BYTES = 8 << 20;

  /** The wait for replicas beyond the quorum, before the first sync returns and before a close. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(300);

  private final Environment environment;
  private final SegmentMetadata metadata;

  private final String path;
  private final WritableFile marker;
  private final Placement placement;
  private final ReplicatedStream stream;
  private final SegmentDescriptor.Builder descriptor = SegmentDescriptor.newBuilder();
  private final FirstChunks firstChunks = new FirstChunks();
  private volatile Set<String> nodeNames;
  private volatile boolean isWritingMarker;
  private volatile boolean isPublished;
  private volatile SegmentLayout layout = SegmentLayout.UNKNOWN;

  SegmentWriter(
      Environment environment,
      SegmentMetadata metadata,
      String path,
      WritableFile marker,
      Placement placement,
      int acknowledgmentCount,
      long maxLagBytes) {
    this.environment = environment;
    this.metadata = metadata;

    this.path = path;
    this.marker = marker;
    this.placement = placement;
    nodeNames = Markers.getNodeNames(placement.nodes());
    descriptor
        .setSegmentId(environment.nextRandomLong())
        .setAcknowledgmentCount(acknowledgmentCount);
    stream = new ReplicatedStream(environment, path, acknowledgmentCount, maxLagBytes);
  }

  /** Returns the free space that a DataNode needs for a replica of the segment at {@code path}. */
  static long getRequiredBytes(String path, long maxLength) {
    return StorePaths.isCatalogLog(path) ? CATALOG_RESERVATION_BYTES : maxLength;
  }

  /** Precedes all other calls. Blocks. */
  void openReplicas(FrameClient network, long maxLength) throws IOException {
    try {
      SegmentRequest.Open.Builder open =
          SegmentRequest.Open.newBuilder()
              .setMarkerId(metadata.getFileId(path, marker))
              .setMaxLength(maxLength)
              .setCatalogReservation(StorePaths.isCatalogLog(path) ? CATALOG_RESERVATION_BYTES : 0);
      stream.openReplicas(
          network,
          placement.nodes(),
          SegmentRequest.newBuilder()
              .setSegmentId(descriptor.getSegmentId())
              .setOpen(open)
              .build());
    } catch (IOException e) {
      abort();
      // A FileNotFoundException would tell the caller that the directory is gone.
      throw new IOException("cannot identify the marker of logFile=" + path + ": " + e, e);
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    stream.appendBytes(bytes, offset, length);
    firstChunks.addBytes(bytes, offset, length);
  }

  @Override
  public void startSync(SyncListener listener) throws IOException {
    checkState(isPublished, "logFile=%s has not had its first sync", path);
    stream.startSync(listener);
  }

  @Override
  public void sync() throws IOException {
    syncReplicas();
    publishReplicas();
  }

  @Override
  public void syncReplicas() throws IOException {
    CompletableFuture<@Nullable IOException> outcome = new CompletableFuture<>();
    try {
      stream.startSync(outcome::complete);
      IOException failure = environment.await(outcome);
      if (failure != null) {
        throw failure;
      }
      if (!isPublished) {
        environment.await(stream.awaitCatchUp(CATCH_UP_TIMEOUT));
      }
    } catch (IOException e) {
      abort();
      throw e;
    }
  }

  @Override
  public void publishReplicas() throws IOException {
    try {
      if (!isPublished) {
        publishSegment();
      }
    } catch (IOException e) {
      abort();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    sync();
    environment.await(stream.awaitCatchUp(CATCH_UP_TIMEOUT));
    stream.closeStream();
    descriptor.clearFirstChunks().addAllFirstChunks(firstChunks.encodeChunks());
    metadata.storeDescriptor(path, descriptor.setClosedLength(stream.getLength()).build());
  }

  @Override
  public void abort() {
    stream.closeStream();
    if (!isPublished) {
      marker.abort();
    }
  }

  @Override
  public Set<String> getPipelineNodes() {
    return nodeNames;
  }

  @Override
  public boolean hasUnresponsiveNode() {
    if (isWritingMarker && !isPublished) {
      return marker.hasUnresponsiveNode();
    }
    Set<String> unresponsiveNames = placement.unresponsiveNodeNames().get();
    if (unresponsiveNames.isEmpty()) {
      return false;
    }
    // A sync does not wait for the replicas beyond its quorum.
    return stream.listNodes().stream()
            .filter(node -> !unresponsiveNames.contains(node.getName()))
            .count()
        < descriptor.getAcknowledgmentCount();
  }

  @Override
  public boolean isDegraded() {
    return stream.getReplicaCount() < nodeNames.size();
  }

  @Override
  public boolean hasLaggingReplica(Duration minLag) {
    return stream.hasLaggingReplica(minLag);
  }

  @Override
  public boolean isStalledOnAllReplicas(Duration maxAge) {
    return stream.isStalledOnAllReplicas(maxAge);
  }

  @Override
  public SegmentLayout getLayout() {
    return layout;
  }

  @Override
  public List<ReplicaSyncs> takeReplicaSyncs() {
    return stream.takeReplicaSyncs();
  }

  /** Blocks. */
  static SegmentLayout findLayout(
      SegmentMetadata metadata, List<SegmentNode> nodes, int acknowledgmentCount)
      throws IOException {
    List<String> racks = new ArrayList<>();
    for (SegmentNode node : nodes) {
      racks.add(metadata.locateNode(node).rack());
    }
    return SegmentLayout.createLayout(racks, acknowledgmentCount);
  }

  private void publishSegment() throws IOException {
    descriptor.addAllNodes(stream.listNodes());
    stream.checkUsable();
    layout = findLayout(metadata, descriptor.getNodesList(), descriptor.getAcknowledgmentCount());
    environment.reachProbe("segment.publish");
    metadata.storeDescriptor(path, descriptor.build());
    placeMarker();
    isWritingMarker = true;
    Markers.writeContent(marker);
    nodeNames = Markers.getNodeNames(descriptor.getNodesList());
    isPublished = true;
  }

  /** The marker's write waits for each of its three nodes, so it avoids those that have failed. */
  private void placeMarker() throws IOException {
    Set<String> unresponsiveNames = placement.unresponsiveNodeNames().get();
    Set<String> names =
        descriptor.getNodesList().stream()
            .map(SegmentNode::getName)
            .sorted(Comparator.comparing(unresponsiveNames::contains))
            .limit(FileStore.REPLICA_COUNT)
            .collect(toImmutableSet());
    if (!names.equals(
        Markers.getNodeNames(placement.nodes().subList(0, FileStore.REPLICA_COUNT)))) {
      environment.reachProbe("segment.move-marker");
      metadata.setMarkerNodes(marker, names);
    }
  }
}
