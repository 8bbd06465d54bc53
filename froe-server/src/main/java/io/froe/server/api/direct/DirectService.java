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
import io.froe.server.api.stream.PacedStream;
import io.froe.server.api.stream.StalledScans;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** Exposes a {@link LocalOwner} to Froe's client and to other servers. */
public final class DirectService extends DirectServiceGrpc.DirectServiceImplBase {
  private final LocalOwner owner;
  private final StalledScans stalledScans;

  public DirectService(LocalOwner owner, StalledScans stalledScans) {
    this.stalledScans = stalledScans;
    this.owner = owner;
  }

  @Override
  public void writeRows(WriteRowsRequest request, StreamObserver<WriteRowsResponse> observer) {
    sendResponse(owner.writeRows(request), observer);
  }

  @Override
  public void readPage(RangeRequest request, StreamObserver<RangeResponse> observer) {
    if (checkMethod(request, DirectServiceGrpc.getReadPageMethod(), observer)) {
      PacedStream.start(
          new PageSource(owner.executeRequest(request)),
          (ServerCallStreamObserver<RangeResponse>) observer,
          stalledScans);
    }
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
    if (checkMethod(request, method, observer)) {
      sendResponse(owner.executeRequest(request), observer);
    }
  }

  /** Returns false after it has failed a call of the wrong method. Access is granted by method. */
  private static boolean checkMethod(
      RangeRequest request, MethodDescriptor<?, ?> method, StreamObserver<?> observer) {
    if (RemoteConnection.findMethod(request).equals(method)) {
      return true;
    }
    observer.onError(
        Status.INVALID_ARGUMENT
            .withDescription("request=" + request.getRequestCase() + " does not match the method")
            .asException());
    return false;
  }
}
