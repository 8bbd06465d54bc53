package io.froe.server.api.direct;

import static io.froe.transport.UnaryCalls.sendResponse;

import io.froe.client.dispatch.RemoteConnection;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.AwaitRangeResponse;
import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.NumberedRead;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** Exposes a {@link LocalOwner} to Froe's client and to other servers. */
public final class DirectService extends DirectServiceGrpc.DirectServiceImplBase {
  private final LocalOwner owner;

  public DirectService(LocalOwner owner) {
    this.owner = owner;
  }

  @Override
  public void writeRows(WriteRowsRequest request, StreamObserver<WriteRowsResponse> observer) {
    sendResponse(owner.writeRows(request), observer);
  }

  @Override
  public void readPage(RangeRequest request, StreamObserver<RangeResponse> observer) {
    executeRequest(request, DirectServiceGrpc.getReadPageMethod(), observer);
  }

  @Override
  public StreamObserver<NumberedRead> readPages(StreamObserver<NumberedPage> observer) {
    return ReadStreamHandler.start(owner, (ServerCallStreamObserver<NumberedPage>) observer);
  }

  @Override
  public void writeConditionally(RangeRequest request, StreamObserver<RangeResponse> observer) {
    executeRequest(request, DirectServiceGrpc.getWriteConditionallyMethod(), observer);
  }

  @Override
  public void dropRows(RangeRequest request, StreamObserver<RangeResponse> observer) {
    executeRequest(request, DirectServiceGrpc.getDropRowsMethod(), observer);
  }

  @Override
  public void awaitRange(AwaitRangeRequest request, StreamObserver<AwaitRangeResponse> observer) {
    sendResponse(owner.awaitRange(request), observer);
  }

  private void executeRequest(
      RangeRequest request, MethodDescriptor<?, ?> method, StreamObserver<RangeResponse> observer) {
    // Access is granted by method.
    if (RemoteConnection.findMethod(request).equals(method)) {
      sendResponse(owner.executeRequest(request), observer);
    } else {
      observer.onError(
          Status.INVALID_ARGUMENT
              .withDescription("request=" + request.getRequestCase() + " does not match the method")
              .asException());
    }
  }
}
