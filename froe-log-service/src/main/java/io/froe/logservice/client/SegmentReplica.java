package io.froe.logservice.client;

import io.froe.logservice.ChunkChecksums;
import io.froe.logservice.ReplicaReports;
import io.froe.logservice.client.ReplicaClient.FrameConsumer;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.protocol.SegmentResponse;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.NodeIdentity;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The replica on {@code node} of the segment whose marker is at {@code path}. */
record SegmentReplica(
    ReplicaClient client,
    String path,
    SegmentDescriptor descriptor,
    SegmentNode node,
    String rack,
    boolean isRetiring)
    implements LogReplica {
  @Override
  public NodeIdentity getIdentity() {
    return new NodeIdentity(node.getId(), node.getName(), node.getHost());
  }

  @Override
  public boolean hasWriterAddress() {
    return descriptor.getNodesList().stream()
        .anyMatch(
            recorded ->
                recorded.getId().equals(node.getId())
                    && recorded.getEndpoint().equals(node.getEndpoint()));
  }

  @Override
  public Quorum getQuorum() {
    return new Quorum(descriptor.getAcknowledgmentCount(), descriptor.getNodesCount());
  }

  @Override
  public ReplicaReport fenceReplica() throws IOException {
    return client.getEnvironment().await(requestFence());
  }

  @Override
  public CompletableFuture<ReplicaReport> startFence(Executor executor) {
    return requestFence();
  }

  @Override
  public ReadableFile openReplica(long length) {
    return new SegmentReader(client, path, List.of(this), length, /* verifiesChecksums= */ false);
  }

  /** Reports the replica without an effect on its writer. Fails if it is known to be corrupt. */
  CompletableFuture<ReplicaReport> inspectReplica(boolean verifiesNextPart) {
    return requestReport(
        SegmentRequest.newBuilder()
            .setInspect(SegmentRequest.Inspect.newBuilder().setVerifiesNextPart(verifiesNextPart)));
  }

  CompletableFuture<SegmentResponse> readChunks(long offset, int length, FrameConsumer consumer) {
    return client.sendRequest(
        node,
        buildRequest(
            SegmentRequest.newBuilder()
                .setRead(SegmentRequest.Read.newBuilder().setOffset(offset).setLength(length))),
        consumer);
  }

  CompletableFuture<SegmentResponse> verifyChunks(long offset) {
    return sendRequest(
        SegmentRequest.newBuilder()
            .setVerify(SegmentRequest.Verify.newBuilder().setOffset(offset)));
  }

  @Override
  public String toString() {
    return path + "@" + getNodeName();
  }

  private CompletableFuture<ReplicaReport> requestFence() {
    return requestReport(
        SegmentRequest.newBuilder().setFence(SegmentRequest.Fence.getDefaultInstance()));
  }

  private CompletableFuture<ReplicaReport> requestReport(SegmentRequest.Builder request) {
    return sendRequest(request)
        .thenApply(
            response ->
                ReplicaReports.decodeLengths(response.getLengths(), ChunkChecksums.CHUNK_LENGTH));
  }

  private CompletableFuture<SegmentResponse> sendRequest(SegmentRequest.Builder request) {
    return client.sendRequest(node, buildRequest(request));
  }

  private SegmentRequest buildRequest(SegmentRequest.Builder request) {
    return request.setSegmentId(descriptor.getSegmentId()).setNodeId(node.getId()).build();
  }
}
