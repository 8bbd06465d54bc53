package io.froe.rpc.server;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/**
 * Removes the middle of a long status description. A client accepts 8 KiB of trailers, and beyond
 * that loses both the code and the description.
 */
final class StatusShortener implements ServerInterceptor {
  /** The encoded size that is kept at each end of a description. */
  private static final int KEPT_BYTES = 3000;

  /** Three bytes of UTF-8, each percent-encoded. */
  private static final int MAX_ESCAPED_CHAR_BYTES = 9;

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            super.close(shortenStatus(status), trailers);
          }
        },
        headers);
  }

  private static Status shortenStatus(Status status) {
    String text = status.getDescription();
    if (text == null) {
      return status;
    }
    int headEnd = findFirstOmittedIndex(text, 0, 1);
    int tailStart = findFirstOmittedIndex(text, text.length() - 1, -1) + 1;
    return headEnd >= tailStart
        ? status
        : status.withDescription(text.substring(0, headEnd) + "..." + text.substring(tailStart));
  }

  private static int findFirstOmittedIndex(String text, int startIndex, int step) {
    int index = startIndex;
    for (int bytes = 0; bytes < KEPT_BYTES && index >= 0 && index < text.length(); index += step) {
      char character = text.charAt(index);
      bytes += character >= ' ' && character < '~' && character != '%' ? 1 : MAX_ESCAPED_CHAR_BYTES;
    }
    return index;
  }
}
