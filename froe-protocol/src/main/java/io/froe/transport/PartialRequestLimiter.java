package io.froe.transport;

import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of requests that have arrived in part. HTTP/2 interleaves the frames of all
 * calls on a connection, so a client with thousands of batches in flight would otherwise fill the
 * server's direct memory before the first batch is complete and can be refused.
 *
 * <p>Above the limit, the calls that have been silent longest end with {@code UNAVAILABLE}, and
 * their service never sees them. The oldest call is exempt, so a request larger than the limit
 * completes. A call's first frame is not counted, so small requests take no shared lock.
 *
 * <p>A server installs this both as a tracer factory and as an interceptor. Thread-safe.
 */
final class PartialRequestLimiter extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final Context.Key<Request> REQUEST_KEY = Context.key("partial-request");

  private final long limitBytes;

  // Guarded by this. Both sets hold the same requests.
  private final Set<Request> requestsByStart = new LinkedHashSet<>();
  private final Set<Request> requestsByLastFrame = new LinkedHashSet<>();
  private long totalBytes;

  PartialRequestLimiter(long limitBytes) {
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
        if (request.finishReceiving()) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (request.finishReceiving()) {
          super.onHalfClose();
        }
      }
    };
  }

  /** Returns the requests that the caller must refuse. */
  private synchronized List<Request> addBytes(Request request, long bytes) {
    if (request.isRefused || request.isFinished) {
      return List.of();
    }
    requestsByStart.add(request);
    requestsByLastFrame.remove(request);
    requestsByLastFrame.add(request);
    request.countedBytes += bytes;
    totalBytes += bytes;
    Request oldest = requestsByStart.iterator().next();
    List<Request> refused = new ArrayList<>();
    Iterator<Request> candidates = requestsByLastFrame.iterator();
    while (totalBytes - oldest.countedBytes > limitBytes) {
      Request candidate = candidates.next();
      if (!candidate.equals(oldest)) {
        candidates.remove();
        requestsByStart.remove(candidate);
        totalBytes -= candidate.countedBytes;
        candidate.isRefused = true;
        refused.add(candidate);
      }
    }
    return refused;
  }

  /** Returns false if the request was refused. */
  private synchronized boolean removeRequest(Request request) {
    request.isFinished = true;
    if (requestsByStart.remove(request)) {
      requestsByLastFrame.remove(request);
      totalBytes -= request.countedBytes;
    }
    return !request.isRefused;
  }

  /** The arrival of one call's request. */
  private final class Request extends ServerStreamTracer {
    /** Null for a call with a stream of requests, which bounds its own memory. */
    volatile @Nullable ServerCall<?, ?> call;

    /** Written only by the connection's thread. */
    private volatile long frameCount;

    // Guarded by the limiter.
    long countedBytes;
    boolean isRefused;
    boolean isFinished;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(REQUEST_KEY, this);
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // One writer.
    public void inboundWireSize(long bytes) {
      if (call != null && ++frameCount > 1) {
        addBytes(this, bytes).forEach(Request::refuseCall);
      }
    }

    @Override
    public void streamClosed(Status status) {
      finishReceiving();
    }

    /** Returns false if the request was refused. After this it cannot be. */
    boolean finishReceiving() {
      return frameCount <= 1 || removeRequest(this);
    }

    private void refuseCall() {
      ServerCall<?, ?> refusedCall = call;
      if (refusedCall != null) {
        refusedCall.close(
            Status.UNAVAILABLE.withDescription(
                "the server is overloaded: requests that are still arriving exceed limitBytes="
                    + limitBytes
                    + "; this one was not executed"),
            new Metadata());
      }
    }
  }
}
