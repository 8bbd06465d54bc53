package io.froe.client.dispatch;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.NumberedRead;
import io.froe.protocol.RangeRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One {@code ReadPages} call. Each read is a message of its own, and is sent at once. When the call
 * ends, every unanswered read fails, and the stream accepts no more.
 *
 * <p>Thread-safe; no callback runs under the lock.
 */
public final class ReadStream {
  /** The reads that a server runs at once for one stream; more would wait behind slow ones. */
  public static final int MAX_UNANSWERED_READS = 256;

  private final ClientCall<NumberedRead, NumberedPage> call;

  /** Serializes the methods of {@code call}. */
  private final SynchronizationContext callContext =
      new SynchronizationContext((thread, failure) -> cancelStream(failure));

  // Guarded by this.
  private final Map<Long, CompletableFuture<NumberedPage>> pagesByNumber = new LinkedHashMap<>();
  private long lastNumber;
  private boolean isStarted;

  private volatile boolean hasEnded;

  ReadStream(Channel channel) {
    // The stream carries the reads of many callers, so it must not inherit the cancellation of one.
    Context callerContext = Context.ROOT.attach();
    try {
      call = channel.newCall(DirectServiceGrpc.getReadPagesMethod(), CallOptions.DEFAULT);
    } finally {
      Context.ROOT.detach(callerContext);
    }
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Sends a read. Returns null if the stream has ended or is full. */
  @Nullable CompletableFuture<NumberedPage> trySend(RangeRequest request) {
    CompletableFuture<NumberedPage> page = new CompletableFuture<>();
    long number;
    synchronized (this) {
      if (hasEnded || pagesByNumber.size() == MAX_UNANSWERED_READS) {
        return null;
      }
      number = ++lastNumber;
      pagesByNumber.put(number, page);
      if (!isStarted) {
        isStarted = true;
        callContext.executeLater(this::startCall);
      }
    }
    NumberedRead read = NumberedRead.newBuilder().setNumber(number).setRequest(request).build();
    callContext.execute(
        () -> {
          if (!hasEnded) {
            call.sendMessage(read);
          }
        });
    return page;
  }

  /** Ends the call, and fails the unanswered reads with {@code cause}. */
  void cancelStream(Throwable cause) {
    if (endStream(cause)) {
      callContext.execute(() -> call.cancel(cause.getMessage(), cause));
    }
  }

  private void startCall() {
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(NumberedPage message) {
            CompletableFuture<NumberedPage> page;
            synchronized (ReadStream.this) {
              page = pagesByNumber.remove(message.getNumber());
            }
            if (page != null) {
              page.complete(message);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            endStream(status.asException());
          }
        },
        new Metadata());
    // The server sends one message for each read, so the reads bound what arrives.
    call.request(Integer.MAX_VALUE);
  }

  /** Returns false if the stream had already ended. */
  private boolean endStream(Throwable cause) {
    List<CompletableFuture<NumberedPage>> pages;
    synchronized (this) {
      if (hasEnded) {
        return false;
      }
      hasEnded = true;
      pages = List.copyOf(pagesByNumber.values());
      pagesByNumber.clear();
    }
    pages.forEach(page -> page.completeExceptionally(cause));
    return true;
  }
}
