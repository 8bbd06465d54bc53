package io.froe.rpc.server.limit;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.common.base.Ticker;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.rpc.server.http2.ResetReplacer;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the direct memory of responses that gRPC holds for clients that do not read them. Closing
 * a call frees nothing, because its status queues behind its messages. So above the limit, the
 * streams that have waited longest are reset, and {@link ResetReplacer} gives them a status.
 *
 * <p>gRPC tells only whether a call's unsent bytes are below its threshold, so the counts are upper
 * bounds. A call with small responses takes no lock here.
 *
 * <p>A server installs this both as a tracer factory and as an interceptor. Thread-safe.
 */
public final class UnsentResponseLimiter extends ServerStreamTracer.Factory
    implements ServerInterceptor {
  private static final Context.Key<Responses> RESPONSES_KEY = Context.key("unsent-responses");
  private static final ServerStreamTracer NO_TRACER = new ServerStreamTracer() {};
  private static final int UNCOUNTED_BYTES = 8 << 10;
  private static final int DEFAULT_THRESHOLD_BYTES = 32 << 10;

  /** A fast client makes its stream wait too. That is reset only at twice the limit. */
  private static final long MIN_STALL_NANOS = Duration.ofSeconds(1).toNanos();

  private final long limitBytes;
  private final Ticker ticker;

  // Guarded by this.
  private final Set<Responses> stalledCalls = new LinkedHashSet<>();
  private long totalBytes;

  /** The bytes of calls that were reset, and that their network threads have not yet freed. */
  private long totalResetBytes;

  public UnsentResponseLimiter(long limitBytes, Ticker ticker) {
    this.limitBytes = limitBytes;
    this.ticker = ticker;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return isExempt(methodName) ? NO_TRACER : new Responses();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (isExempt(call.getMethodDescriptor().getFullMethodName())) {
      return next.startCall(call, headers);
    }
    Responses responses = RESPONSES_KEY.get();

    responses.call = call;
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void setOnReadyThreshold(int thresholdBytes) {
            responses.thresholdBytes = thresholdBytes;
            super.setOnReadyThreshold(thresholdBytes);
          }

          @Override
          public void sendMessage(R message) {
            if (responses.isReset) {
              return;
            }
            responses.checkProgress();
            super.sendMessage(message);
            responses.checkStall();
          }

          @Override
          public void close(Status status, Metadata trailers) {
            responses.markClosed();
            // This status can overtake the reset, and must not confirm discarded messages.
            super.close(
                responses.isReset
                    ? ResetReplacer.createAbortStatus(getMethodDescriptor().getFullMethodName())
                    : status,
                trailers);
          }
        },
        headers);
  }

  /**
   * MutateRow has an empty response. A coordinator sends its routes to hundreds of servers at once,
   * and fences one that stalls.
   */
  private static boolean isExempt(String methodName) {
    return methodName.equals(BigtableGrpc.getMutateRowMethod().getFullMethodName())
        || methodName.startsWith(CoordinatorServiceGrpc.SERVICE_NAME);
  }

  /** Counts {@code byteCount} for a call, which keeps its age if it is already stalled. */
  private void recordStall(Responses stalled, long byteCount) {
    List<Responses> victims = new ArrayList<>(0);
    synchronized (this) {
      if (stalled.isFinished) {
        return;
      }
      long nowNanos = ticker.read();
      if (stalledCalls.add(stalled)) {
        stalled.stallNanos = nowNanos;
      }
      totalBytes += byteCount - stalled.countedBytes;
      stalled.countedBytes = byteCount;
      Iterator<Responses> oldestFirst = stalledCalls.iterator();
      while (totalBytes > limitBytes) {
        Responses oldest = oldestFirst.next();
        if (!oldest.isReady()) {
          if (nowNanos - oldest.stallNanos < MIN_STALL_NANOS && totalBytes <= 2 * limitBytes) {
            break;
          }
          addVictim(oldest, victims);
        }
        oldestFirst.remove();
        totalBytes -= oldest.countedBytes;
        oldest.countedBytes = 0;
      }
      if (!stalled.isFinished && totalBytes + totalResetBytes > 3 * limitBytes) {
        addVictim(stalled, victims);
        removeCountedBytes(stalled);
      }
    }
    victims.forEach(Responses::resetStream);
  }

  private void addVictim(Responses victim, List<Responses> victims) {
    victim.isFinished = true;
    victim.isReset = true;
    victim.resetBytes = victim.countedBytes;
    totalResetBytes += victim.resetBytes;
    victims.add(victim);
  }

  private synchronized void removeStall(Responses responses, boolean isFinished) {
    responses.isFinished |= isFinished;
    totalResetBytes -= responses.resetBytes;
    responses.resetBytes = 0;
    removeCountedBytes(responses);
  }

  private void removeCountedBytes(Responses responses) {
    stalledCalls.remove(responses);
    totalBytes -= responses.countedBytes;
    responses.countedBytes = 0;
  }

  /** The responses of one call. */
  private final class Responses extends ServerStreamTracer {
    // Set before the service sees the call.
    @Nullable ServerCall<?, ?> call;
    Context.@Nullable CancellableContext context;

    // Confined to the methods of the call, which run one at a time.
    int thresholdBytes = DEFAULT_THRESHOLD_BYTES;
    private long unsentBytes;
    private long uncheckedBytes;

    private volatile boolean isClosed;
    private volatile boolean mayBeCounted;
    private volatile boolean hasEnded;
    volatile boolean isReset;

    // Guarded by the limiter.
    long countedBytes;
    long resetBytes;
    long stallNanos;
    boolean isFinished;

    @Override
    public Context filterContext(Context parent) {
      context = parent.withValue(RESPONSES_KEY, this).withCancellation();
      return context;
    }

    @Override
    public void outboundWireSize(long byteCount) {
      unsentBytes += byteCount;
      uncheckedBytes += byteCount;
    }

    @Override
    public void streamClosed(Status status) {
      hasEnded = true;
      if (mayBeCounted) {
        removeStall(this, /* isFinished= */ true);
      }
    }

    boolean isReady() {
      return !isClosed && call != null && call.isReady();
    }

    void checkProgress() {
      if (mayBeCounted && isReady()) {
        removeStall(this, /* isFinished= */ false);
        mayBeCounted = false;
        unsentBytes = Math.min(unsentBytes, thresholdBytes);
      }
    }

    void checkStall() {
      if (uncheckedBytes <= UNCOUNTED_BYTES) {
        return;
      }
      uncheckedBytes = 0;
      if (isReady()) {
        unsentBytes = Math.min(unsentBytes, thresholdBytes);
      } else {
        countUnsentBytes();
      }
    }

    void markClosed() {
      checkProgress();
      isClosed = true;
      if (unsentBytes > UNCOUNTED_BYTES) {
        countUnsentBytes();
      }
    }

    private void countUnsentBytes() {
      mayBeCounted = true;
      if (!hasEnded) {
        recordStall(this, unsentBytes);
      }
    }

    /** gRPC resets the stream of a context that ends with a timeout, even after a close. */
    void resetStream() {
      if (context != null) {
        context.cancel(new TimeoutException("unsent responses exceed limitBytes=" + limitBytes));
      }
    }
  }
}
