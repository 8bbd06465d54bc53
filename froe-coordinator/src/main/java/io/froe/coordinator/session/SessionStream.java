package io.froe.coordinator.session;

import io.froe.protocol.CoordinatorMessage;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.Executor;

/**
 * The sending side of one server's stream. Messages are serialized on a single-threaded executor,
 * which keeps their order and keeps that work off the event thread.
 *
 * <p>A server that stops reading loses its stream instead of filling the coordinator's heap.
 */
final class SessionStream {
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private final ServerCallStreamObserver<CoordinatorMessage> call;
  private final Executor sender;
  private final Runnable onClosed;
  // Both are confined to `sender`.
  private long backlogBytes;
  private boolean isClosed;

  SessionStream(
      ServerCallStreamObserver<CoordinatorMessage> call, Executor sender, Runnable onClosed) {
    this.call = call;
    this.sender = sender;
    this.onClosed = onClosed;
  }

  void sendMessage(CoordinatorMessage message) {
    sender.execute(
        () -> {
          if (call.isCancelled() || (backlogBytes > MAX_BACKLOG_BYTES && !call.isReady())) {
            closeCall("the server has not read backlogBytes=" + backlogBytes);
          }
          if (!isClosed) {
            backlogBytes = call.isReady() ? 0 : backlogBytes + message.getSerializedSize();
            call.onNext(message);
          }
        });
  }

  /** Ends the stream after the messages that were sent before. May be repeated. */
  void closeStream(String reason) {
    sender.execute(() -> closeCall(reason));
  }

  /** Lets the server's next message in. Thread-safe. */
  void requestMessage() {
    call.request(1);
  }

  private void closeCall(String reason) {
    if (!isClosed) {
      isClosed = true;
      call.onError(Status.UNAVAILABLE.withDescription(reason).asRuntimeException());
      onClosed.run();
    }
  }
}
