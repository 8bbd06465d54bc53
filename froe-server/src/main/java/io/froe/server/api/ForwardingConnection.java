package io.froe.server.api;

import io.froe.client.dispatch.OwnerConnection;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.AwaitRangeResponse;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.storage.wal.write.LogWriter;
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

  ForwardingConnection(OwnerConnection owner, LogWriter log) {
    this.owner = owner;
    this.log = log;
  }

  @Override
  public CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
    return forwardWrite(() -> owner.writeRows(request));
  }

  @Override
  public CompletableFuture<RangeResponse> executeRequest(RangeRequest request) {
    return request.hasScan()
        ? owner.executeRequest(request)
        : forwardWrite(() -> owner.executeRequest(request));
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

  private <R> CompletableFuture<R> forwardWrite(Supplier<CompletableFuture<R>> sender) {
    CompletableFuture<R> result = new CompletableFuture<>();
    awaitReadLease()
        .thenCompose(
            unused -> {
              if (result.isDone()) {
                return result; // The caller abandoned the call while it waited.
              }
              CompletableFuture<R> rpc = sender.get();
              result.whenComplete(
                  (response, failure) -> {
                    if (failure != null) {
                      rpc.completeExceptionally(failure);
                    }
                  });
              return rpc;
            })
        .thenCompose(response -> awaitReadLease().thenApply(unused -> response))
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(response);
              } else {
                result.completeExceptionally(failure);
              }
            });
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
