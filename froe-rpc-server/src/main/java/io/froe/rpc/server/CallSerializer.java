package io.froe.rpc.server;

import io.froe.rpc.server.http2.ResetReplacer;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/**
 * Lets a limiter close a call on any thread while its service sends on it. The first status counts,
 * and is never {@code CANCELLED}, for the reasons in {@link ResetReplacer}.
 */
final class CallSerializer implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(new SerializedCall<>(call), headers);
  }

  private static final class SerializedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private boolean isClosed;

    SerializedCall(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!isClosed) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(R message) {
      if (!isClosed) {
        super.sendMessage(message);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!isClosed) {
        isClosed = true;
        super.close(
            status.getCode() == Status.Code.CANCELLED
                ? ResetReplacer.createAbortStatus(getMethodDescriptor().getFullMethodName())
                : status,
            trailers);
      }
    }
  }
}
