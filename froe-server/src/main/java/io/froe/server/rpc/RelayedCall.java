package io.froe.server.rpc;

import com.google.protobuf.MessageLite;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.transport.Refusals;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import java.util.function.BooleanSupplier;

/**
 * Copies the messages, the status and the cancellation between an incoming and an outgoing call. In
 * each direction it takes a message only while the receiver keeps up. Thread-safe: {@code
 * callContext} serializes all state and all use of both calls.
 */
final class RelayedCall<Q, R> {
  /** gRPC buffers this much in each direction before a call stops being ready. */
  private static final long BUFFER_BYTES = 64 << 10;

  /** The flow control window, which the owner can fill with responses that are not yet taken. */
  private static final long STREAM_WINDOW_BYTES = 8 << 20;

  /** Even the smallest budget holds the streams of one client. */
  private static final int MIN_CALL_COUNT = 8;

  private final ServerCall<Q, R> incoming;
  private final ClientCall<Q, R> outgoing;
  private final MemoryBudget budget;
  private final MemoryReservation memory;

  /** Held while the owner may send responses, so that an idle stream takes little memory. */
  private final MemoryReservation windowMemory;

  /** For a response beyond the buffer and the window. Held until the caller has received it. */
  private final MemoryReservation responseMemory;

  private final SynchronizationContext callContext =
      new SynchronizationContext((thread, failure) -> failCall(failure));
  private final Flow requests;
  private final Flow responses;

  private long maxRequestBytes;

  /** Of a shared stream, on which each request has one response. */
  private long unansweredCount;

  private boolean hasEnded;

  private RelayedCall(ServerCall<Q, R> incoming, ClientCall<Q, R> outgoing, MemoryBudget budget) {
    this.incoming = incoming;
    this.outgoing = outgoing;
    this.budget = budget;
    memory = new MemoryReservation(budget);
    windowMemory = new MemoryReservation(budget);
    responseMemory = new MemoryReservation(budget);
    // The client side of a call with one request never reports that it is ready.
    boolean hasOneRequest = incoming.getMethodDescriptor().getType().clientSendsOneMessage();
    boolean hasOneResponse = incoming.getMethodDescriptor().getType().serverSendsOneMessage();
    requests = new Flow(() -> hasOneRequest || outgoing.isReady(), () -> incoming.request(1));
    responses = new Flow(() -> hasOneResponse || incoming.isReady(), () -> outgoing.request(1));
  }

  static <Q, R> ServerCall.Listener<Q> startCall(
      ServerCall<Q, R> incoming, ClientCall<Q, R> outgoing, MemoryBudget budget) {
    RelayedCall<Q, R> call = new RelayedCall<>(incoming, outgoing, budget);
    call.runEvent(call::startOutgoingCall);
    return call.new RequestListener();
  }

  private void startOutgoingCall() {
    if (reserveMemory(memory, Math.min(BUFFER_BYTES, budget.getMaxBytes() / MIN_CALL_COUNT))) {
      outgoing.start(new ResponseListener(), new Metadata());
      requests.requestIfReady();
      responses.requestIfReady();
    }
  }

  private void sendRequest(Q request) {
    // The parsed request and its serialized copy.
    long byteCount = 2L * ((MessageLite) request).getSerializedSize();
    if (reserveMemory(memory, byteCount - maxRequestBytes)
        && reserveMemory(windowMemory, getWindowBytes() - windowMemory.getReservedBytes())) {
      unansweredCount++;
      maxRequestBytes = Math.max(maxRequestBytes, byteCount);
      outgoing.sendMessage(request);
      requests.requestNext();
    }
  }

  private void sendResponse(R response) {
    // Half of the budget admits a response of any size, but only one at a time.
    long byteCount =
        Math.min(((MessageLite) response).getSerializedSize(), budget.getMaxBytes() / 2)
            - Math.max(BUFFER_BYTES, windowMemory.getReservedBytes())
            - responseMemory.getReservedBytes();
    if (byteCount > 0
        && incoming.getMethodDescriptor().getType().clientSendsOneMessage()
        && !responseMemory.tryAddBytes(byteCount)) {
      // The owner has executed the request, so this is no refusal.
      closeCalls(
          Status.UNAVAILABLE.withDescription("relayed responses exceed " + budget), new Metadata());
      return;
    }
    incoming.sendMessage(response);
    unansweredCount--;
    releaseWindowIfIdle();
    responses.requestNext();
  }

  private long getWindowBytes() {
    return incoming.getMethodDescriptor().getType().serverSendsOneMessage()
        ? 0
        : Math.min(STREAM_WINDOW_BYTES, budget.getMaxBytes() / MIN_CALL_COUNT) - BUFFER_BYTES;
  }

  private void releaseWindowIfIdle() {
    if (unansweredCount == 0
        && !incoming.getMethodDescriptor().getType().clientSendsOneMessage()
        && incoming.isReady()) {
      windowMemory.close();
    }
  }

  /** Returns false after it has refused the call. */
  private boolean reserveMemory(MemoryReservation reservation, long byteCount) {
    if (byteCount > 0 && !reservation.tryAddBytes(byteCount)) {
      closeCalls(
          Refusals.createOverloaded("relayed calls exceed " + budget),
          Refusals.createTrailers(incoming.getMethodDescriptor()));
    }
    return !hasEnded;
  }

  private void failCall(Throwable failure) {
    if (!hasEnded) {
      closeCalls(
          Status.UNAVAILABLE.withDescription("the relay failed: " + failure), new Metadata());
    }
  }

  private void closeCalls(Status status, Metadata trailers) {
    endOutgoingCall();
    incoming.close(status, trailers);
  }

  private void endOutgoingCall() {
    hasEnded = true;
    memory.close();
    windowMemory.close();
    outgoing.cancel("the relayed call has ended", /* cause= */ null);
  }

  private void runEvent(Runnable event) {
    callContext.execute(
        () -> {
          if (!hasEnded) {
            event.run();
          }
        });
  }

  /** One direction, in which at most one message is requested. */
  private static final class Flow {
    private final BooleanSupplier isReceiverReady;
    private final Runnable messageRequester;
    private boolean isRequested;

    Flow(BooleanSupplier isReceiverReady, Runnable messageRequester) {
      this.isReceiverReady = isReceiverReady;
      this.messageRequester = messageRequester;
    }

    void requestNext() {
      isRequested = false;
      requestIfReady();
    }

    void requestIfReady() {
      if (!isRequested && isReceiverReady.getAsBoolean()) {
        isRequested = true;
        messageRequester.run();
      }
    }
  }

  private final class RequestListener extends ServerCall.Listener<Q> {
    @Override
    public void onMessage(Q request) {
      runEvent(() -> sendRequest(request));
    }

    @Override
    public void onHalfClose() {
      runEvent(outgoing::halfClose);
    }

    @Override
    public void onReady() {
      runEvent(responses::requestIfReady);
      runEvent(RelayedCall.this::releaseWindowIfIdle);
    }

    @Override
    public void onCancel() {
      runEvent(RelayedCall.this::endOutgoingCall);
      callContext.execute(responseMemory::close);
    }

    /** A limiter or the admission may have closed the incoming call. */
    @Override
    public void onComplete() {
      onCancel();
    }
  }

  private final class ResponseListener extends ClientCall.Listener<R> {
    @Override
    public void onHeaders(Metadata headers) {
      runEvent(() -> incoming.sendHeaders(new Metadata()));
    }

    @Override
    public void onMessage(R response) {
      runEvent(() -> sendResponse(response));
    }

    @Override
    public void onReady() {
      runEvent(requests::requestIfReady);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      // Other trailers include those of HTTP/2, which the incoming call sets itself.
      boolean isRefusal = Refusals.isRefusal(status.asException(trailers));
      runEvent(
          () ->
              closeCalls(
                  status,
                  isRefusal
                      ? Refusals.createTrailers(incoming.getMethodDescriptor())
                      : new Metadata()));
    }
  }
}
