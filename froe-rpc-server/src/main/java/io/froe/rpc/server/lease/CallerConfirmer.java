package io.froe.rpc.server.lease;

import io.froe.transport.CallerLease;
import io.froe.transport.ChangeOutcomes;
import io.froe.transport.RemoteCaller;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Deadline;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a call that changes anything only under a valid {@link CallerLease}.
 *
 * <p>A timeout in gRPC is relative, so a request that a network outage or a pause has delayed looks
 * new, and its cancellation arrives only behind it. Thread-safe.
 */
public final class CallerConfirmer implements ServerInterceptor {
  /** The transport sets this attribute of each connection. */
  public static final Attributes.Key<CallerLease> LEASE_ATTRIBUTE =
      Attributes.Key.create("caller-lease");

  /** The sender completes its request only after the response's headers; see {@link CallRelay}. */
  static final Metadata.Key<String> EXPECTS_HEADERS_KEY =
      Metadata.Key.of("froe-expects-headers", Metadata.ASCII_STRING_MARSHALLER);

  private static final Logger logger = LoggerFactory.getLogger(CallerConfirmer.class);
  private static final Context.Key<CallerLease> LEASE_KEY = Context.key("caller-lease");
  private static final Context.Key<Long> ARRIVAL_NUMBER_KEY = Context.key("arrival-number");
  private static final long UNLIMITED_AGE_NANOS = Duration.ofDays(1).toNanos();

  private enum Policy {
    NONE,
    /** A write of rows, which waits for a ping only on an idle connection. */
    VALID_LEASE,
    /** An administrative change, which always waits for a ping. */
    NEW_PING
  }

  private final AtomicLong lastArrivalNumber = new AtomicLong();

  /** Returns the lease of the current call, or null if the call changes nothing. */
  public static @Nullable CallerLease findLease() {
    return LEASE_KEY.get();
  }

  /** Returns the caller of the current call, or null if the call changes nothing. */
  public static @Nullable RemoteCaller findCaller() {
    CallerLease lease = findLease();
    return lease == null ? null : new RemoteCaller(lease, Context.current()::isCancelled);
  }

  /**
   * Returns the number of the current administrative change. A call that its client began after the
   * end of this one has a higher number, also if a {@link CallRelay} carries either.
   */
  public static long getArrivalNumber() {
    return ARRIVAL_NUMBER_KEY.get();
  }

  /**
   * Returns the deadline of the current call, less the longest time that a change was in transit.
   */
  public static @Nullable Deadline findClientDeadline() {
    Deadline deadline = Context.current().getDeadline();
    CallerLease lease = findLease();
    return deadline == null || lease == null
        ? deadline
        : deadline.offset(-lease.getAgeNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Policy policy = choosePolicy(call.getMethodDescriptor());
    if (policy == Policy.NONE) {
      return next.startCall(call, headers);
    }
    CallerLease lease = Objects.requireNonNull(call.getAttributes().get(LEASE_ATTRIBUTE));
    Context context = Context.current().withValue(LEASE_KEY, lease);
    long maxAgeNanos = 0;
    if (policy == Policy.NEW_PING) {
      context = context.withValue(ARRIVAL_NUMBER_KEY, lastArrivalNumber.incrementAndGet());
    } else {
      // A request that follows a ping was sent after it, so this bounds its delay.
      Deadline deadline = context.getDeadline();
      maxAgeNanos =
          deadline == null
              ? UNLIMITED_AGE_NANOS
              : Math.max(0, deadline.timeRemaining(TimeUnit.NANOSECONDS) / 2)
                  + lease.getConfirmationDurationNanos();
    }
    ServerCall<Q, R> serviceCall =
        policy == Policy.NEW_PING && headers.containsKey(EXPECTS_HEADERS_KEY)
            ? sendHeadersEarly(call)
            : call;
    return new ConfirmingListener<>(
        Contexts.interceptCall(context, serviceCall, headers, next), call, lease, maxAgeNanos);
  }

  private static Policy choosePolicy(MethodDescriptor<?, ?> method) {
    if (ChangeOutcomes.isAdministrativeChange(method)) {
      return Policy.NEW_PING;
    }
    return ChangeOutcomes.isChange(method) ? Policy.VALID_LEASE : Policy.NONE;
  }

  private static <Q, R> ServerCall<Q, R> sendHeadersEarly(ServerCall<Q, R> call) {
    call.sendHeaders(new Metadata());
    return new SimpleForwardingServerCall<>(call) {
      @Override
      public void sendHeaders(Metadata headers) {}
    };
  }

  /** Delays the end of the request, at which the handler runs. Confined to the call's events. */
  private static final class ConfirmingListener<Q> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<?, ?> call;
    private final CallerLease lease;
    private final long maxAgeNanos;
    private @Nullable Runnable waiter;

    ConfirmingListener(
        ServerCall.Listener<Q> service,
        ServerCall<?, ?> call,
        CallerLease lease,
        long maxAgeNanos) {
      super(service);
      this.call = call;
      this.lease = lease;
      this.maxAgeNanos = maxAgeNanos;
    }

    @Override
    public void onHalfClose() {
      waiter = this::runHandler;
      lease.addCall();
      lease.runWhenConfirmed(maxAgeNanos, waiter);
    }

    @Override
    public void onCancel() {
      releaseLease();
      super.onCancel();
    }

    @Override
    public void onComplete() {
      releaseLease();
      super.onComplete();
    }

    /** An exception must not reach the handler of the ping, where it would end the connection. */
    private void runHandler() {
      try {
        super.onHalfClose();
      } catch (RuntimeException e) {
        logger.error("A request failed with an unexpected exception", e);
        call.close(Status.UNKNOWN.withDescription(e.toString()), new Metadata());
      }
    }

    private void releaseLease() {
      if (waiter != null) {
        lease.removeWaiter(waiter);
        lease.removeCall();
        waiter = null;
      }
    }
  }
}
