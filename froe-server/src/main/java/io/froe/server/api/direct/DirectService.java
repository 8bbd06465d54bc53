package io.froe.server.api.direct;

import static io.froe.transport.UnaryCalls.sendResponse;

import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.AwaitRangeResponse;
import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.grpc.Status;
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
    executeRequest(request, request.hasScan(), observer);
  }

  @Override
  public void writeConditionally(RangeRequest request, StreamObserver<RangeResponse> observer) {
    executeRequest(request, request.hasCheckAndMutate() || request.hasReadModifyWrite(), observer);
  }

  @Override
  public void awaitRange(AwaitRangeRequest request, StreamObserver<AwaitRangeResponse> observer) {
    sendResponse(owner.awaitRange(request), observer);
  }

  private void executeRequest(
      RangeRequest request, boolean matchesMethod, StreamObserver<RangeResponse> observer) {
    if (matchesMethod) {
      sendResponse(owner.executeRequest(request), observer);
    } else {
      observer.onError(
          Status.INVALID_ARGUMENT
              .withDescription("request=" + request.getRequestCase() + " does not match the method")
              .asException());
    }
  }
}
