package io.froe.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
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
 * <p>A server installs this both as a tracer factory and as an interceptor. Thread-safe.
 */
final class PartialRequestLimiter extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final Context.Key<Request> REQUEST_KEY = Context.key("partial-request");
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private final Ticker ticker;
  private final long limitBytes;
  private final BooleanSupplier isMemoryShort;

  // Guarded by this. Both sets hold the same requests.
  private final NavigableSet<Request> requestsByStart =
      new TreeSet<>(Comparator.comparingLong(request -> request.ordinal));
  private final Set<Request> requestsByLastFrame = new LinkedHashSet<>();
  private long totalBytes;
  private long lastOrdinal;

  PartialRequestLimiter(long limitBytes, BooleanSupplier isMemoryShort, Ticker ticker) {
    this.ticker = ticker;
    this.isMemoryShort = isMemoryShort;
    this.limitBytes = limitBytes;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new Request();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    if (!call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return listener;
    }
    Request request = REQUEST_KEY.get();
    request.call = call;
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Q message) {
        if (removeRequest(request)) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (removeRequest(request)) {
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
    /** Null for a call with a stream of requests, which bounds its own memory. */
    volatile @Nullable ServerCall<?, ?> call;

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
      if (call != null) {
        addBytes(this, bytes).forEach(Request::refuseCall);
      }
    }

    @Override
    public void streamClosed(Status status) {
      removeRequest(this);
    }

    private void refuseCall() {
      ServerCall<?, ?> refusedCall = call;
      if (refusedCall != null) {
        refusedCall.close(
            Status.UNAVAILABLE.withDescription(
                "the server is overloaded: requests that are still arriving exceed limitBytes="
                    + limitBytes
                    + " or the direct memory; this one was not executed"),
            new Metadata());
      }
    }
  }
}
