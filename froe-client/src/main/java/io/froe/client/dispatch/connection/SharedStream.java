package io.froe.client.dispatch.connection;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries small requests on one long-lived call, which saves an HTTP/2 stream for each. A request
 * is a numbered message of its own, and is sent at once. When the call ends, every unanswered
 * request fails, and the next request starts a new call.
 *
 * <p>Thread-safe; no callback runs under a lock.
 */
public final class SharedStream<Q, R> {
  /** The reads that a server runs at once for one stream; more would wait behind slow ones. */
  public static final int MAX_UNANSWERED_READS = 256;

  /** Higher than for reads, because each write waits for a log sync. */
  public static final int MAX_UNANSWERED_WRITES = 2048;

  /** Responses are requested in groups, because gRPC takes no count as unlimited. */
  private static final int RESPONSE_GROUP_SIZE = 2 * MAX_UNANSWERED_WRITES;

  private final Supplier<Channel> channel;
  private final MethodDescriptor<Q, R> method;
  private final ToLongFunction<R> numberGetter;
  private final int maxUnansweredCount;
  private final AtomicReference<@Nullable StreamCall> currentCall = new AtomicReference<>();
  private volatile boolean isClosed;

  SharedStream(
      Supplier<Channel> channel,
      MethodDescriptor<Q, R> method,
      ToLongFunction<R> numberGetter,
      int maxUnansweredCount) {
    this.channel = channel;
    this.method = method;
    this.numberGetter = numberGetter;
    this.maxUnansweredCount = maxUnansweredCount;
  }

  /**
   * Sends the message that {@code messageFactory} creates for a number. Failing the returned future
   * ends the call: one that leaves a request unanswered is suspect.
   *
   * @return null if the stream is full or closed, or if another thread is replacing its call
   */
  @Nullable CompletableFuture<R> trySend(LongFunction<Q> messageFactory) {
    StreamCall call = currentCall.get();
    if (call == null || call.hasEnded) {
      StreamCall endedCall = call;
      try {
        call = new StreamCall();
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
      if (!currentCall.compareAndSet(endedCall, call) || isClosed) {
        return null;
      }
    }
    return call.trySend(messageFactory);
  }

  void close() {
    isClosed = true;
    StreamCall call = currentCall.get();
    if (call != null) {
      call.cancelCall(new IOException("the connection is closed"));
    }
  }

  private final class StreamCall extends ClientCall.Listener<R> {
    private final ClientCall<Q, R> call;

    /** Serializes the methods of {@code call}. */
    private final SynchronizationContext callContext =
        new SynchronizationContext((thread, failure) -> cancelCall(failure));

    // Guarded by this.
    private final Map<Long, CompletableFuture<R>> responsesByNumber = new LinkedHashMap<>();
    private long lastNumber;

    volatile boolean hasEnded;

    /** Confined to the listener's methods, which gRPC calls one at a time. */
    private long responseCount;

    StreamCall() {
      // The call carries the requests of many callers, so it must not inherit one's cancellation.
      Context callerContext = Context.ROOT.attach();
      try {
        call = channel.get().newCall(method, CallOptions.DEFAULT);
      } finally {
        Context.ROOT.detach(callerContext);
      }
    }

    @Nullable CompletableFuture<R> trySend(LongFunction<Q> messageFactory) {
      CompletableFuture<R> response =
          new CompletableFuture<>() {
            @Override
            public boolean completeExceptionally(Throwable failure) {
              boolean isAbandoned = super.completeExceptionally(failure);
              if (isAbandoned) {
                cancelCall(failure);
              }
              return isAbandoned;
            }
          };
      long number;
      synchronized (this) {
        if (hasEnded || responsesByNumber.size() == maxUnansweredCount) {
          return null;
        }
        number = ++lastNumber;
        responsesByNumber.put(number, response);
        if (number == 1) {
          callContext.executeLater(this::startCall);
        }
      }
      Q message = messageFactory.apply(number);
      callContext.execute(
          () -> {
            if (!hasEnded) {
              call.sendMessage(message);
            }
          });
      return response;
    }

    /** Ends the call, and fails the unanswered requests with {@code cause}. */
    void cancelCall(Throwable cause) {
      if (markEnded(cause)) {
        callContext.execute(() -> call.cancel(cause.getMessage(), cause));
      }
    }

    @Override
    public void onMessage(R message) {
      if (++responseCount % RESPONSE_GROUP_SIZE == 0) {
        call.request(RESPONSE_GROUP_SIZE); // The only thread-safe method of a call.
      }
      CompletableFuture<R> response;
      synchronized (this) {
        response = responsesByNumber.remove(numberGetter.applyAsLong(message));
      }
      if (response != null) {
        response.complete(message);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      markEnded(status.asException());
    }

    private void startCall() {
      call.start(this, new Metadata());
      // The server sends one message for each request, so the requests bound what arrives.
      call.request(2 * RESPONSE_GROUP_SIZE);
    }

    /** Fails the unanswered requests. Returns false if the call had already ended. */
    private boolean markEnded(Throwable cause) {
      List<CompletableFuture<R>> responses;
      synchronized (this) {
        if (hasEnded) {
          return false;
        }
        hasEnded = true;
        responses = List.copyOf(responsesByNumber.values());
        responsesByNumber.clear();
      }
      responses.forEach(response -> response.completeExceptionally(cause));
      return true;
    }
  }
}
