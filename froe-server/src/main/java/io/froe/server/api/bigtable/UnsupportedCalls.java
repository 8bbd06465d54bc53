package io.froe.server.api.bigtable;

import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;

/** Explains the UNIMPLEMENTED status of the methods that a generated service does not override. */
public final class UnsupportedCalls implements ServerInterceptor {
  private UnsupportedCalls() {}

  public static ServerServiceDefinition bindService(BindableService service) {
    return ServerInterceptors.intercept(service, new UnsupportedCalls());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            boolean isDefaultStatus =
                status.getCode() == Status.Code.UNIMPLEMENTED
                    && String.valueOf(status.getDescription()).endsWith(" is unimplemented");
            super.close(
                isDefaultStatus
                    ? status.withDescription(
                        call.getMethodDescriptor().getFullMethodName()
                            + " is a Cloud Bigtable feature that Froe does not implement;"
                            + " docs/api.md lists the supported calls")
                    : status,
                trailers);
          }
        },
        headers);
  }
}
