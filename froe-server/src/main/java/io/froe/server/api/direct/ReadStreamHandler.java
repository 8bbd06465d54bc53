package io.froe.server.api.direct;

import io.froe.client.dispatch.ReadStream;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.NumberedRead;
import io.froe.protocol.RangeResponse;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@code ReadPages} call.
 *
 * <p>It takes a further read only when a response has left for a client that keeps up, so a stream
 * holds about {@link ReadStream#MAX_UNANSWERED_READS} reads and responses of bounded size.
 * Thread-safe: {@code callContext} serializes all state and all use of the call.
 */
final class ReadStreamHandler implements StreamObserver<NumberedRead> {
  /** Above a full page, so that only a very large row has to be read again by a call of its own. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  /** Reads are requested from gRPC in groups, since each request has a cost. */
  private static final int REQUEST_GROUP_SIZE = 16;

  private final LocalOwner owner;
  private final ServerCallStreamObserver<NumberedPage> responses;
  private final SynchronizationContext callContext =
      new SynchronizationContext((thread, failure) -> failCall(failure));

  private int runningCount;
  private int unreplacedCount;
  private boolean isHalfClosed;
  private boolean hasEnded;

  private ReadStreamHandler(LocalOwner owner, ServerCallStreamObserver<NumberedPage> responses) {
    this.owner = owner;
    this.responses = responses;
  }

  static ReadStreamHandler start(
      LocalOwner owner, ServerCallStreamObserver<NumberedPage> responses) {
    ReadStreamHandler handler = new ReadStreamHandler(owner, responses);
    responses.disableAutoRequest();
    responses.setOnReadyHandler(() -> handler.callContext.execute(handler::requestReads));
    // With a handler, a response to a cancelled call is dropped instead of throwing.
    responses.setOnCancelHandler(handler::markEnded);
    responses.request(ReadStream.MAX_UNANSWERED_READS + REQUEST_GROUP_SIZE);
    return handler;
  }

  @Override
  public void onNext(NumberedRead read) {
    if (!read.getRequest().hasScan()) {
      String description =
          "request=" + read.getRequest().getRequestCase() + " does not match the method";
      callContext.execute(
          () -> failCall(Status.INVALID_ARGUMENT.withDescription(description).asException()));
      return;
    }
    callContext.execute(() -> runningCount++);
    owner
        .readSmallPage(read.getRequest())
        .whenComplete(
            (response, failure) ->
                callContext.execute(() -> sendResponse(read.getNumber(), response, failure)));
  }

  @Override
  public void onError(Throwable failure) {
    markEnded();
  }

  @Override
  public void onCompleted() {
    callContext.execute(
        () -> {
          isHalfClosed = true;
          completeIfIdle();
        });
  }

  private void markEnded() {
    callContext.execute(() -> hasEnded = true);
  }

  private void sendResponse(long number, RangeResponse response, @Nullable Throwable failure) {
    if (failure != null) {
      failCall(failure);
    }
    if (hasEnded) {
      return;
    }
    NumberedPage.Builder page = NumberedPage.newBuilder().setNumber(number);
    int responseBytes = response.getSerializedSize();
    if (responseBytes > 0 && responseBytes <= MAX_RESPONSE_BYTES) {
      page.setResponse(response);
    }
    responses.onNext(page.build());
    runningCount--;
    unreplacedCount++;
    requestReads();
    completeIfIdle();
  }

  private void requestReads() {
    if (unreplacedCount >= REQUEST_GROUP_SIZE && !hasEnded && responses.isReady()) {
      int count = unreplacedCount;
      unreplacedCount = 0;
      responses.request(count);
    }
  }

  private void completeIfIdle() {
    if (isHalfClosed && runningCount == 0 && !hasEnded) {
      hasEnded = true;
      responses.onCompleted();
    }
  }

  private void failCall(Throwable failure) {
    if (!hasEnded) {
      hasEnded = true;
      responses.onError(failure);
    }
  }
}
