package io.froe.server.api.admission;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.MessageLite;
import io.froe.rpc.server.lease.CallerConfirmer;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.transport.CallerLease;
import io.froe.transport.Refusals;
import io.froe.transport.security.AccessPolicy;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parses the admitted requests of one call, and passes them to its service.
 *
 * <p>Starting with a request that is too large for a network thread, or for the rest of its time
 * slice, all events of the call run on a pool, in their order. Either way they run one at a time.
 */
final class AdmittingListener<Q> extends ServerCall.Listener<Object> {
  private static final Logger logger = LoggerFactory.getLogger(AdmittingListener.class);

  /** The heap size of a request of small cells, relative to its serialized size. */
  static final int PARSED_SIZE_FACTOR = 12;

  /** The threads for requests that exceed a network thread's time slice, and its size limit. */
  record Pools(Executor overflow, Executor large) {}

  private final Environment environment;
  private final Pools pools;
  private final MemoryBudget waitBudget;
  private final ServerCall<?, ?> call;
  private final PrototypeMarshaller<Q> marshaller;
  private final ServerCall.Listener<Q> service;

  /** Confined to gRPC's callbacks. */
  private @Nullable Executor eventExecutor;

  // Confined to the events.
  private @Nullable LargeRequest admittedRequest;
  private @Nullable RequestReservation reservation;
  private final MemoryReservation waitMemory;
  private boolean isClosed;

  AdmittingListener(
      Environment environment,
      Pools pools,
      MemoryBudget waitBudget,
      ServerCall<?, ?> call,
      PrototypeMarshaller<Q> marshaller,
      ServerCall.Listener<Q> service) {
    this.environment = environment;
    this.pools = pools;
    this.waitBudget = waitBudget;
    waitMemory = new MemoryReservation(waitBudget);
    this.call = call;
    this.marshaller = marshaller;
    this.service = service;
  }

  @Override
  public void onMessage(Object message) {
    if (message instanceof LargeRequest request && eventExecutor == null) {
      try {
        moveEventsTo(choosePool(request));
      } catch (StatusException | IOException | RuntimeException e) {
        request.close();
        refuseRequest(e);
        return;
      }
    }
    if (eventExecutor == null) {
      deliverMessage(message);
    } else {
      runEvent(listener -> listener.deliverMessage(message));
    }
  }

  @Override
  public void onHalfClose() {
    // All requests that have waited for one ping continue at once.
    if (eventExecutor == null
        && admittedRequest != null
        && !isClosed
        && CallerConfirmer.findLease() != null) {
      moveEventsTo(chooseOverflowPool(admittedRequest));
    }
    runEvent(AdmittingListener::deliverHalfClose);
  }

  @Override
  public void onReady() {
    runEvent(listener -> listener.service.onReady());
  }

  @Override
  public void onCancel() {
    runEvent(
        listener -> {
          listener.releaseMemory();
          listener.service.onCancel();
        });
  }

  @Override
  public void onComplete() {
    runEvent(
        listener -> {
          listener.releaseMemory();
          listener.service.onComplete();
        });
  }

  /** Returns null if the request is handled on the calling thread. */
  private @Nullable Executor choosePool(LargeRequest request) throws StatusException, IOException {
    if (request.isInline()) {
      request.reserveObjects(marshaller);
    }
    if (!request.isInline()) {
      environment.reachProbe("api.large-request");
      return pools.large;
    }
    return chooseOverflowPool(request);
  }

  private void moveEventsTo(@Nullable Executor pool) {
    if (pool != null) {
      eventExecutor =
          Context.current().fixedContextExecutor(MoreExecutors.newSequentialExecutor(pool));
    }
  }

  private @Nullable Executor chooseOverflowPool(LargeRequest request) {
    // Without memory for the queue, the busy thread slows the sender, which is better than a
    // refusal.
    return request.fitsTimeSlice() || !request.tryReserveForQueue() ? null : pools.overflow;
  }

  /** An event takes the listener as its argument, so that its lambda needs no allocation. */
  private void runEvent(Consumer<AdmittingListener<Q>> event) {
    if (eventExecutor == null) {
      event.accept(this);
      return;
    }
    eventExecutor.execute(
        () -> {
          try {
            event.accept(this);
          } catch (RuntimeException e) {
            logger.error("A request failed with an unexpected exception", e);
            closeCall(Status.UNKNOWN.withDescription(e.toString()), new Metadata());
          }
        });
  }

  private void deliverMessage(Object message) {
    if (message instanceof LargeRequest request) {
      deliverLargeRequest(request);
    } else if (message instanceof SmallRequest request) {
      deliverSmallRequest(request);
    } else if (message instanceof Exception refusal) {
      refuseRequest(refusal);
    } else if (!reserveWaitMemory((MessageLite) message)) {
      refuseRequest(
          Refusals.createOverloaded("requests that await a ping exceed " + waitBudget)
              .asException());
    } else if (!isClosed) {
      service.onMessage(marshaller.getMessageClass().cast(message));
    }
  }

  private void deliverSmallRequest(SmallRequest request) {
    releaseMemory();
    try {
      reservation =
          request.reserveMemory(
              AccessPolicy.isReadOnly(call.getMethodDescriptor().getFullMethodName()));
    } catch (StatusException e) {
      refuseRequest(e);
      return;
    }
    deliverMessage(request.message());
  }

  private void deliverLargeRequest(LargeRequest request) {
    releaseMemory();
    admittedRequest = request;
    reservation = request;
    Object result;
    try {
      result = request.parseMessage(marshaller);
    } catch (StatusException | IOException | RuntimeException e) {
      result = e;
    }
    request.closeContent();
    deliverMessage(result);
    if (isClosed || !call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      releaseMemory();
    }
  }

  /** The handler of a call with one request runs here. */
  private void deliverHalfClose() {
    // The event of a cancellation may be queued behind this one.
    if (!isClosed && !Context.current().isCancelled()) {
      if (reservation == null) {
        service.onHalfClose();
      } else {
        Context.current()
            .withValue(RequestReservation.CONTEXT_KEY, reservation)
            .run(service::onHalfClose);
      }
    }
    waitMemory.close();
    if (admittedRequest != null && admittedRequest.isOrdinaryBatch()) {
      releaseMemory();
    }
  }

  private void refuseRequest(Exception cause) {
    environment.reachProbe("api.request-refused");
    closeCall(
        cause instanceof StatusException refusal
            ? refusal.getStatus()
            : Status.INVALID_ARGUMENT.withDescription(
                "cannot parse the request: " + Throwables.getRootCause(cause).getMessage()),
        Refusals.createTrailers(call.getMethodDescriptor()));
  }

  private void closeCall(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      call.close(status, trailers);
    }
  }

  /** Counts a request whose handler must wait for its client's lease, or returns false. */
  private boolean reserveWaitMemory(MessageLite request) {
    CallerLease lease = CallerConfirmer.findLease();
    if (lease == null || lease.isFresh()) {
      return true;
    }
    if (admittedRequest != null) {
      return admittedRequest.tryReserveForQueue();
    }
    long byteCount = (long) PARSED_SIZE_FACTOR * request.getSerializedSize();
    return waitMemory.tryAddBytes(byteCount);
  }

  private void releaseMemory() {
    waitMemory.close();
    if (reservation != null) {
      reservation.releaseMemory();
    }
  }
}
