package io.froe.cli.admin;

import io.froe.transport.ChangeOutcomes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;

/** Records whether a stub has sent a request that is not idempotent. */
final class ChangeDetector implements ClientInterceptor {
  private volatile boolean hasSentChange;

  boolean hasSentChange() {
    return hasSentChange;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void sendMessage(Q request) {
        if (!ChangeOutcomes.isIdempotent(method, request)) {
          hasSentChange = true;
        }
        super.sendMessage(request);
      }
    };
  }
}
