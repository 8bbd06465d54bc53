package io.froe.logservice.client;

import io.froe.protocol.SegmentDescriptor;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A published segment, as one lookup of its marker has found it. */
record Segment(
    ReplicaClient client,
    String path,
    SegmentDescriptor descriptor,
    List<SegmentReplica> replicas) {
  /** Returns the segment with the replicas of {@code locator}, which serves only for reads. */
  static Segment parseLocator(ReplicaClient client, String path, ByteBuffer locator)
      throws IOException {
    SegmentDescriptor descriptor = SegmentDescriptor.parseFrom(locator);
    if (descriptor.getNodesCount() == 0) {
      throw new IOException("the locator of logFile=" + path + " names no replica");
    }
    return new Segment(
        client,
        path,
        descriptor,
        descriptor.getNodesList().stream()
            .map(
                node ->
                    new SegmentReplica(
                        client, path, descriptor, node, /* rack= */ "", /* isRetiring= */ false))
            .toList());
  }

  /** Leaves out the suspected nodes, so that no reader waits for a silent one. */
  byte[] encodeLocator() {
    return SegmentDescriptor.newBuilder()
        .setSegmentId(descriptor.getSegmentId())
        .addAllNodes(
            replicas.stream()
                .map(SegmentReplica::node)
                .filter(node -> !client.isSuspect(node))
                .toList())
        .build()
        .toByteArray();
  }

  boolean isClosed() {
    return descriptor.hasClosedLength();
  }

  List<String> listHosts() {
    return replicas.stream().map(replica -> replica.node().getHost()).toList();
  }

  /** Opens the first {@code length} bytes. It prefers a replica on {@code localHost}, or any. */
  ReadableFile openPrefix(long length, String localHost, boolean verifiesChecksums) {
    List<SegmentReplica> sources = new ArrayList<>(replicas);
    Collections.rotate(
        sources, Math.floorMod(client.getEnvironment().nextRandomLong(), sources.size()));
    sources.sort(Comparator.comparing(replica -> !replica.node().getHost().equals(localHost)));
    return new SegmentReader(client, path, sources, length, verifiesChecksums);
  }

  /**
   * Returns the closed length, or else that of the longest among enough replicas to include every
   * acknowledged byte. Blocks.
   */
  long findVisibleLength() throws IOException {
    if (isClosed()) {
      return descriptor.getClosedLength();
    }
    int requiredCount = replicas.get(0).getQuorum().getFenceCount();
    List<Long> lengths = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (SegmentReplica replica : replicas) {
      requests.add(
          replica
              .inspectReplica(/* verifiesNextPart= */ false)
              .thenAccept(
                  report -> {
                    if (!report.isTruncated()
                        && lengths.add(report.readableLength())
                        && lengths.size() >= requiredCount) {
                      end.complete(true);
                    }
                  }));
    }
    CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .whenComplete((unused, failure) -> end.complete(false));
    Environment environment = client.getEnvironment();
    if (!environment.await(end)) {
      throw new IOException(
          "fewer than requiredCount="
              + requiredCount
              + " replicas of the open logFile="
              + path
              + " report a length");
    }
    return Collections.max(lengths);
  }
}
