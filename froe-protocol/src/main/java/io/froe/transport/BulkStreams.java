package io.froe.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Large transfers between nodes, each one request and a response of frames. Thread-safe. */
public interface BulkStreams {
  /** Answers one request on a thread of its own. */
  @FunctionalInterface
  interface Handler {
    void writeResponse(byte[] request, FrameConsumer response) throws IOException;
  }

  /** Serves requests at {@code host:port} until the transport is closed. */
  void listen(String endpoint, Handler handler) throws IOException;

  /**
   * Passes the frames of the response to {@code consumer}, and returns only after the last. Blocks.
   *
   * @param timeout the longest wait for the connection, and for each read
   * @param cancellation makes the call fail at once when it completes
   */
  void readResponse(
      String endpoint,
      byte[] request,
      Duration timeout,
      CompletableFuture<?> cancellation,
      FrameConsumer consumer)
      throws IOException;
}
