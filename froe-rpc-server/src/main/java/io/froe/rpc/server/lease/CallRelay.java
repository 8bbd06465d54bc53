package io.froe.rpc.server.lease;

import io.froe.transport.CallerLease;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Binds a forwarded administrative change to the call that requested it.
 *
 * <p>The forwarded call is cancelled with that call. Its request is completed only after the
 * receiver has announced its arrival, and the original client has then acknowledged a ping. So the
 * receiver knows that the client still waited at the arrival.
 */
public final class CallRelay implements ClientInterceptor {
  private final Context callerContext = Context.current();
  private final CallerLease lease = Objects.requireNonNull(CallerConfirmer.findLease());

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Context previousContext = callerContext.attach();
    try {
      // A unary call would send nothing before its request is complete.
      return new RelayedCall<>(
          next.newCall(
              method.toBuilder().setType(MethodDescriptor.MethodType.CLIENT_STREAMING).build(),
              options));
    } finally {
      callerContext.detach(previousContext);
    }
  }

  private final class RelayedCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    private final CompletableFuture<Void> confirmation = new CompletableFuture<>();
    private final Runnable waiter = this::confirmCaller;

    RelayedCall(ClientCall<Q, R> call) {
      super(call);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      headers.put(CallerConfirmer.EXPECTS_HEADERS_KEY, "true");
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onHeaders(Metadata responseHeaders) {
              lease.runWhenConfirmed(/* maxAgeNanos= */ 0, waiter);
              super.onHeaders(responseHeaders);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              lease.removeWaiter(waiter);
              super.onClose(status, trailers);
            }
          },
          headers);
    }

    @Override
    public void halfClose() {
      confirmation.thenRun(super::halfClose);
    }

    private void confirmCaller() {
      confirmation.complete(null);
    }
  }
}
