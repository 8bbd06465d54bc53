package io.froe.server.admin;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.rpc.server.lease.CallRelay;
import io.froe.rpc.server.lease.CallerConfirmer;
import io.froe.server.hosting.CoordinatorLocator;
import io.froe.transport.ChangeOutcomes;
import io.froe.transport.Refusals;
import io.froe.transport.UnaryCalls;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards each call of Froe's admin service to the active coordinator. */
public final class AdminProxy {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

  private final CoordinatorLocator locator;

  public AdminProxy(CoordinatorLocator locator) {
    this.locator = locator;
  }

  public ServerServiceDefinition createService() {
    ServerServiceDefinition.Builder service =
        ServerServiceDefinition.builder(AdminServiceGrpc.getServiceDescriptor());
    AdminServiceGrpc.getServiceDescriptor()
        .getMethods()
        .forEach(method -> addMethod(service, method));
    return service.build();
  }

  /** Calls the coordinator with the deadline of the call that the current thread handles. */
  <Q, R> CompletableFuture<R> forwardCall(MethodDescriptor<Q, R> method, Q request) {
    Deadline deadline = CallerConfirmer.findClientDeadline();
    return ChangeOutcomes.isAdministrativeChange(method)
        ? relayChange(method, request, deadline, new CallRelay())
        : locator.forwardCall(method, request, computeTimeout(deadline));
  }

  private <Q, R> CompletableFuture<R> relayChange(
      MethodDescriptor<Q, R> method, Q request, @Nullable Deadline deadline, CallRelay relay) {
    return locator
        .forwardCall(method, request, computeTimeout(deadline), relay)
        .exceptionallyCompose(
            failure ->
                Refusals.isOutOfOrder(failure)
                    ? relayChange(method, request, deadline, relay)
                    : CompletableFuture.failedFuture(
                        ChangeOutcomes.isIdempotent(method, request)
                            ? failure
                            : convertFailure(failure)));
  }

  /** Clients repeat a call after UNAVAILABLE, so that must mean "not applied". */
  private static Throwable convertFailure(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    if (status.getCode() != Status.Code.UNAVAILABLE) {
      return failure;
    }
    return ChangeOutcomes.isUnapplied(failure)
        ? Refusals.createRefusal(status)
        : Status.UNKNOWN
            .withDescription(
                ChangeOutcomes.UNKNOWN_OUTCOME_MESSAGE + ": " + status.getDescription())
            .asRuntimeException();
  }

  private static Duration computeTimeout(@Nullable Deadline deadline) {
    return deadline == null
        ? DEFAULT_TIMEOUT
        : Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS));
  }

  private <Q, R> void addMethod(
      ServerServiceDefinition.Builder service, MethodDescriptor<Q, R> method) {
    service.addMethod(
        method,
        ServerCalls.asyncUnaryCall(
            (request, observer) ->
                UnaryCalls.sendResponse(forwardCall(method, request), observer)));
  }
}
