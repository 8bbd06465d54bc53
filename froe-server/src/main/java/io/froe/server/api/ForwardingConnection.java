package io.froe.server.api;

import io.froe.client.dispatch.connection.OwnerConnection;
import io.froe.log.write.LogWriter;
import io.froe.protocol.AttemptValidity;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.AwaitRangeResponse;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.runtime.CancellableFutures;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Forwards writes to another server only while this one holds its read lease.
 *
 * <p>A server that was paused and declared dead may resume with requests in its buffers. The check
 * before a write is sent keeps it from forwarding them, and the check after the owner's answer from
 * acknowledging them. A busy server always has the lease; an idle one pays one log sync.
 */
final class ForwardingConnection implements OwnerConnection {
  private final OwnerConnection owner;
  private final LogWriter log;
  private final long incarnation;

  ForwardingConnection(OwnerConnection owner, LogWriter log, long incarnation) {
    this.incarnation = incarnation;
    this.owner = owner;
    this.log = log;
  }

  @Override
  public CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
    return forwardWrite(
        () ->
            owner.writeRows(
                request.toBuilder().setValidity(addForwarder(request.getValidity())).build()));
  }

  @Override
  public CompletableFuture<RangeResponse> executeRequest(RangeRequest request) {
    return request.hasScan()
        ? owner.executeRequest(request)
        : forwardWrite(
            () ->
                owner.executeRequest(
                    request.toBuilder().setValidity(addForwarder(request.getValidity())).build()));
  }

  @Override
  public CompletableFuture<RangeResponse> executeSlowRead(RangeRequest request) {
    return owner.executeSlowRead(request);
  }

  @Override
  public CompletableFuture<AwaitRangeResponse> awaitRange(AwaitRangeRequest request) {
    return owner.awaitRange(request);
  }

  @Override
  public void close() {
    owner.close();
  }

  /** Bytes in a socket cannot be recalled, so the owner checks that this server is still live. */
  private AttemptValidity addForwarder(AttemptValidity validity) {
    return validity.toBuilder().setForwarder(incarnation).build();
  }

  private <R> CompletableFuture<R> forwardWrite(Supplier<CompletableFuture<R>> sender) {
    CompletableFuture<R> rpc = CancellableFutures.startAfter(awaitReadLease(), sender);
    CompletableFuture<R> result =
        rpc.thenCompose(response -> awaitReadLease().thenApply(unused -> response));
    CancellableFutures.propagateFailure(result, rpc);
    return result;
  }

  /** The failure has no cause, since a connect failure in it would be read as "not sent". */
  private CompletableFuture<Void> awaitReadLease() {
    return log.awaitReadLease()
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException("the forwarding server is fenced or stopping")));
  }
}
