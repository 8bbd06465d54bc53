package io.froe.rpc.server.security;

import io.froe.rpc.client.Credentials;
import io.froe.transport.security.AccessPolicy;
import io.froe.transport.security.AccessRole;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/** Refuses each call that the caller's role does not allow, before its service sees a request. */
final class AccessInterceptor implements ServerInterceptor {
  private final Authenticator authenticator;

  AccessInterceptor(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    AccessRole role =
        authenticator.findRole(
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION),
            headers.get(Credentials.AUTHORIZATION));
    if (!checkRole(
        call, role, AccessPolicy.getRequiredRole(call.getMethodDescriptor().getFullMethodName()))) {
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(call, headers);
  }

  /** Closes the call, and returns false, unless {@code role} includes {@code requiredRole}. */
  private static boolean checkRole(
      ServerCall<?, ?> call, AccessRole role, AccessRole requiredRole) {
    if (role.includes(requiredRole)) {
      return true;
    }
    Status status =
        role == AccessRole.ANONYMOUS ? Status.UNAUTHENTICATED : Status.PERMISSION_DENIED;
    call.close(
        status.withDescription(
            "%s needs role=%s, and the caller's certificate and bearer token give role=%s"
                .formatted(call.getMethodDescriptor().getFullMethodName(), requiredRole, role)),
        new Metadata());
    return false;
  }
}
