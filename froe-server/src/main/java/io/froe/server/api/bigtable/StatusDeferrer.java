package io.froe.server.api.bigtable;

import com.google.bigtable.v2.BigtableGrpc;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends all responses of a MutateRows call at its end, for Google's classic Python client. That
 * client retries a broken connection only before the first response.
 */
final class StatusDeferrer implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    boolean isDeferred =
        call.getMethodDescriptor()
                .getFullMethodName()
                .equals(BigtableGrpc.getMutateRowsMethod().getFullMethodName())
            && ClientLibrary.findLibrary(headers) == ClientLibrary.PYTHON_CLASSIC;
    return next.startCall(isDeferred ? new DeferringCall<>(call) : call, headers);
  }

  private static final class DeferringCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final List<R> responses = new ArrayList<>(1);

    DeferringCall(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    public synchronized void sendMessage(R response) {
      responses.add(response);
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      responses.forEach(super::sendMessage);
      responses.clear();
      super.close(status, trailers);
    }
  }
}
