package io.froe.rpc.server.limit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.froe.rpc.server.security.AnonymousConnections;
import io.froe.transport.Refusals;
import io.froe.transport.security.AccessPolicy;
import io.froe.transport.security.AccessRole;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of requests that have arrived in part. HTTP/2 interleaves the frames of all
 * calls on a connection, so a client with thousands of batches in flight would otherwise fill the
 * server's direct memory before the first batch is complete and can be refused.
 *
 * <p>Above the limit, stalled calls and then the newest ones end with {@code UNAVAILABLE}, so that
 * the others complete. Their service never sees them. The oldest call is exempt, so a request
 * larger than the limit completes.
 *
 * <p>A frame retains the whole buffer in which it was received, which can be a hundred times its
 * size. So while direct memory is short, the limit is zero.
 *
 * <p>A request is refused as soon as it passes {@code maxRequestBytes}, and a call if {@code
 * maxCallCount} are open. Internal calls are exempt from that count, so that clients cannot make a
 * server fail its pings.
 *
 * <p>A server installs this both as a tracer factory and as an interceptor. Thread-safe.
 */
public final class PartialRequestLimiter extends ServerStreamTracer.Factory
    implements ServerInterceptor {
  private static final Context.Key<Request> REQUEST_KEY = Context.key("partial-request");
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** A message of a stream is refused from this size on while direct memory is short. */
  private static final int SMALL_MESSAGE_BYTES = 1 << 20;

  private final Ticker ticker;
  private final long limitBytes;

  /** A request up to this size takes no lock. */
  private final long uncountedBytes;

  private final long maxRequestBytes;
  private final long maxCallCount;
  private final AtomicLong callCount = new AtomicLong();
  private final BooleanSupplier isMemoryShort;

  // Guarded by this. Both sets hold the same requests.
  private final NavigableSet<Request> requestsByStart =
      new TreeSet<>(Comparator.comparingLong(request -> request.ordinal));
  private final Set<Request> requestsByLastFrame = new LinkedHashSet<>();
  private long totalBytes;
  private long lastOrdinal;

  public PartialRequestLimiter(
      long limitBytes,
      long maxRequestBytes,
      long maxCallCount,
      BooleanSupplier isMemoryShort,
      Ticker ticker) {
    this.ticker = ticker;
    this.isMemoryShort = isMemoryShort;
    this.limitBytes = limitBytes;
    uncountedBytes = Math.min(2 << 10, limitBytes >> 13);
    this.maxRequestBytes = maxRequestBytes;
    this.maxCallCount = maxCallCount;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    callCount.incrementAndGet();
    return new Request();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    AccessRole role = AccessPolicy.getRequiredRole(call.getMethodDescriptor().getFullMethodName());
    if (callCount.get() > maxCallCount && role != AccessRole.NODE) {
      call.close(
          Refusals.createOverloaded("its open calls exceed maxCallCount=" + maxCallCount),
          Refusals.createTrailers(call.getMethodDescriptor()));
      return new ServerCall.Listener<>() {};
    }
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    Request request = REQUEST_KEY.get();
    request.isStream = !call.getMethodDescriptor().getType().clientSendsOneMessage();
    request.maxBytes =
        role == AccessRole.ANONYMOUS ? AnonymousConnections.MAX_REQUEST_BYTES : maxRequestBytes;
    request.call = call;
    if (request.isStream) {
      return listener;
    }
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Q message) {
        if (request.finishArrival()) {
          super.onMessage(message);
        } else if (message instanceof Closeable unparsedMessage) {
          try {
            unparsedMessage.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }

      @Override
      public void onHalfClose() {
        if (request.finishArrival()) {
          super.onHalfClose();
        }
      }
    };
  }

  /** Returns the requests that the caller must refuse. */
  private synchronized List<Request> addBytes(Request request, long bytes) {
    if (request.isFinished) {
      return List.of();
    }
    boolean isFirstFrame = !requestsByLastFrame.remove(request);
    if (isFirstFrame) {
      request.ordinal = ++lastOrdinal;
      requestsByStart.add(request);
    }
    requestsByLastFrame.add(request);
    request.lastFrameNanos = ticker.read();
    request.countedBytes += bytes;
    totalBytes += bytes;
    // A first frame may be a whole request, so it is never refused by itself.
    long allowedBytes =
        (isMemoryShort.getAsBoolean() ? 0 : limitBytes) + (isFirstFrame ? bytes : 0);
    List<Request> refused = new ArrayList<>();
    while (totalBytes - requestsByStart.first().countedBytes > allowedBytes) {
      Request victim = requestsByLastFrame.iterator().next();
      if (request.lastFrameNanos - victim.lastFrameNanos < STALL_TIMEOUT.toNanos()) {
        victim =
            isFirstFrame ? requireNonNull(requestsByStart.lower(request)) : requestsByStart.last();
      }
      removeRequest(victim);
      victim.isRefused = true;
      refused.add(victim);
    }
    return refused;
  }

  /** Returns false if the request was refused. After this it cannot be. */
  private synchronized boolean removeRequest(Request request) {
    request.isFinished = true;
    if (requestsByLastFrame.remove(request)) {
      requestsByStart.remove(request);
      totalBytes -= request.countedBytes;
    }
    return !request.isRefused;
  }

  /** The arrival of one call's request. */
  private final class Request extends ServerStreamTracer {
    volatile @Nullable ServerCall<?, ?> call;

    // Confined to the call's network thread.
    boolean isStream;
    long maxBytes;
    private long messageBytes;
    private boolean isCounted;
    private boolean hasArrived;

    // Guarded by the limiter.
    long ordinal;
    long lastFrameNanos;
    long countedBytes;
    boolean isRefused;
    boolean isFinished;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(REQUEST_KEY, this);
    }

    @Override
    public void inboundWireSize(long bytes) {
      if (call == null) {
        return;
      }
      messageBytes += bytes;
      if (messageBytes > maxBytes) {
        refuseCall(Refusals.createTooLarge(maxBytes));
      } else if (isStream || hasArrived) {
        if (messageBytes > SMALL_MESSAGE_BYTES && isMemoryShort.getAsBoolean()) {
          refuseCall(createOverloadStatus());
        }
      } else if (messageBytes > uncountedBytes || isMemoryShort.getAsBoolean()) {
        isCounted = true;
        addBytes(this, bytes).forEach(victim -> victim.closeCall(victim.createOverloadStatus()));
      }
    }

    @Override
    public void inboundMessageRead(int index, long wireBytes, long uncompressedBytes) {
      messageBytes = 0;
    }

    @Override
    public void streamClosed(Status status) {
      callCount.decrementAndGet();
      finishArrival();
    }

    /** Returns false if the request was refused. */
    boolean finishArrival() {
      hasArrived = true;
      return !isCounted || removeRequest(this);
    }

    private Status createOverloadStatus() {
      return Refusals.createOverloaded(
          "requests that are still arriving exceed limitBytes="
              + limitBytes
              + " or the direct memory");
    }

    private void refuseCall(Status status) {
      synchronized (PartialRequestLimiter.this) {
        if (isRefused) {
          return;
        }
        isCounted = true;
        removeRequest(this);
        isRefused = true;
      }
      closeCall(status);
    }

    private void closeCall(Status status) {
      ServerCall<?, ?> refusedCall = requireNonNull(call);
      refusedCall.close(status, Refusals.createTrailers(refusedCall.getMethodDescriptor()));
    }
  }
}
