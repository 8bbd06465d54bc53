package io.froe.coordinator.session;

import io.froe.protocol.CoordinatorMessage;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sending side of one server's stream. Messages wait as objects, which share their routes,
 * until the call is ready. A server that stops reading loses its stream, and catches up by a
 * reconnect.
 *
 * <p>Its methods are thread-safe; its state is confined to the sender's thread.
 */
final class SessionStream {
  private static final int MAX_QUEUED_MESSAGE_COUNT = 1000;

  private final ServerCallStreamObserver<CoordinatorMessage> call;
  private final Sender sender;
  private final Runnable onClosed;
  private final Queue<CoordinatorMessage> queue = new ArrayDeque<>();
  private long reservedBytes;
  private volatile boolean isAwaitingBudget;
  private boolean isClosed;

  /** Must be called while the call's service method runs. */
  SessionStream(
      ServerCallStreamObserver<CoordinatorMessage> call, Sender sender, Runnable onClosed) {
    this.call = call;
    this.sender = sender;
    this.onClosed = onClosed;
    call.disableAutoRequest();
    call.setOnReadyHandler(() -> sender.execute(this::sendQueuedMessages));
    call.setOnCancelHandler(onClosed);
  }

  void sendMessage(CoordinatorMessage message) {
    sender.execute(
        () -> {
          if (queue.size() == MAX_QUEUED_MESSAGE_COUNT) {
            closeCall("the server has not read " + MAX_QUEUED_MESSAGE_COUNT + " messages");
          } else if (!isClosed) {
            queue.add(message);
            sendQueuedMessages();
          }
        });
  }

  /** Ends the stream, and drops the messages that are still queued. May be repeated. */
  void closeStream(String reason) {
    sender.execute(() -> closeCall(reason));
  }

  /** Returns whether the next message waits for the large messages of other streams. */
  boolean isAwaitingBudget() {
    return isAwaitingBudget;
  }

  /** Lets the server's next message in. */
  void requestMessage() {
    call.request(1);
  }

  private void sendQueuedMessages() {
    while (!isClosed && !isAwaitingBudget && call.isReady()) {
      releaseBudget();
      if (queue.isEmpty()) {
        return;
      }
      int byteCount = queue.element().getSerializedSize();
      isAwaitingBudget = !sender.tryReserve(byteCount, this::resumeSending);
      if (!isAwaitingBudget) {
        reservedBytes = byteCount;
        call.onNext(queue.remove());
      }
    }
  }

  private void resumeSending() {
    isAwaitingBudget = false;
    sendQueuedMessages();
  }

  private void releaseBudget() {
    sender.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  private void closeCall(String reason) {
    if (!isClosed) {
      isClosed = true;
      queue.clear();
      releaseBudget();
      call.onError(Status.UNAVAILABLE.withDescription(reason).asRuntimeException());
      onClosed.run();
    }
  }
}
