package io.froe.logservice.client;

import io.froe.logservice.ChunkChecksums;
import io.froe.logservice.ReplicaReports;
import io.froe.logservice.client.ReplicaClient.Reply;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replica on {@code node} of the segment whose marker is at {@code path}. */
record SegmentReplica(
    ReplicaClient client,
    String path,
    SegmentDescriptor descriptor,
    SegmentNode node,
    boolean isRetiring)
    implements LogReplica {
  @Override
  public String getNodeName() {
    return node.getName();
  }

  @Override
  public Quorum getQuorum() {
    return new Quorum(descriptor.getAcknowledgmentCount(), descriptor.getNodesCount());
  }

  @Override
  public ReplicaReport fenceReplica() throws IOException {
    return client
        .getEnvironment()
        .await(
            requestReport(
                SegmentRequest.newBuilder().setFence(SegmentRequest.Fence.getDefaultInstance())));
  }

  @Override
  public ReadableFile openReplica(long length) {
    return new SegmentReader(client, path, List.of(this), length, /* verifiesChecksums= */ false);
  }

  /** Reports the replica without an effect on its writer. Fails if it is known to be corrupt. */
  CompletableFuture<ReplicaReport> inspectReplica() {
    return requestReport(
        SegmentRequest.newBuilder().setInspect(SegmentRequest.Inspect.getDefaultInstance()));
  }

  CompletableFuture<Reply> readChunks(long offset, int length) {
    return sendRequest(
        SegmentRequest.newBuilder()
            .setRead(SegmentRequest.Read.newBuilder().setOffset(offset).setLength(length)));
  }

  @Override
  public String toString() {
    return path + "@" + getNodeName();
  }

  private CompletableFuture<ReplicaReport> requestReport(SegmentRequest.Builder request) {
    return sendRequest(request)
        .thenApply(
            reply ->
                ReplicaReports.decodeLengths(
                    reply.response().getLengths(), ChunkChecksums.CHUNK_LENGTH));
  }

  private CompletableFuture<Reply> sendRequest(SegmentRequest.Builder request) {
    return client.sendRequest(
        node, request.setSegmentId(descriptor.getSegmentId()).setNodeId(node.getId()).build());
  }
}
