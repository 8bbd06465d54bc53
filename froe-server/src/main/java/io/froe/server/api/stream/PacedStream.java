package io.froe.server.api.stream;

import io.froe.server.api.admission.RequestReservation;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of one call as fast as the client accepts them.
 *
 * <p>Events arrive on any thread. Each calls {@link #advanceStream}, which runs {@link
 * #sendMessages} on one thread at a time; that alone touches the observer, the source and the plain
 * fields.
 */
public final class PacedStream<T> {
  /** The unsent bytes in gRPC's buffers at which a call stalls. Less leaves the socket idle. */
  private static final int BUFFERED_BYTES = 256 << 10;

  /** Produces the messages, in batches. It is asked for a batch when the last one is sent. */
  public interface Source<T> {
    boolean hasNextBatch();

    /** The future fails with the status that ends the call. */
    CompletableFuture<Batch<T>> fetchBatch();

    /** Stops the work for batches that the call no longer needs. */
    default void cancelFetches() {}
  }

  /** Messages, and the memory that the call holds until they are sent. */
  public record Batch<T>(List<T> messages, long memoryBytes) {}

  private final ServerCallStreamObserver<T> observer;
  private final StalledScans stalledScans;
  private final @Nullable RequestReservation reservation = RequestReservation.CONTEXT_KEY.get();
  private final AtomicInteger eventCount = new AtomicInteger();
  private volatile boolean isFetching;
  private volatile @Nullable Batch<T> fetchedBatch;
  private volatile @Nullable Status failure;
  private volatile @Nullable Metadata failureTrailers;

  private @Nullable Source<T> source; // Null once the stream has ended.
  private final Queue<T> unsentMessages = new ArrayDeque<>(2);
  private long memoryBytes;
  private boolean isStalled;
  private boolean isRegistered;

  private PacedStream(
      Source<T> source, ServerCallStreamObserver<T> observer, StalledScans stalledScans) {
    this.source = source;
    this.observer = observer;
    this.stalledScans = stalledScans;
  }

  /** Must be called from the service method. */
  public static <T> void start(
      Source<T> source, ServerCallStreamObserver<T> observer, StalledScans stalledScans) {
    PacedStream<T> stream = new PacedStream<>(source, observer, stalledScans);
    observer.setOnReadyThreshold(BUFFERED_BYTES);
    observer.setOnCancelHandler(() -> stream.failStream(Status.CANCELLED));
    observer.setOnReadyHandler(stream::advanceStream);
    stream.advanceStream();
  }

  void failStream(Status status) {
    failure = status;
    advanceStream();
  }

  private void advanceStream() {
    if (eventCount.getAndIncrement() == 0) {
      do {
        sendMessages();
      } while (eventCount.decrementAndGet() > 0);
    }
  }

  private void sendMessages() {
    while (source != null) {
      if (failure != null) {
        source.cancelFetches();
        endStream(failure);
      } else if (isFetching) {
        return;
      } else if (fetchedBatch != null) {
        unsentMessages.addAll(fetchedBatch.messages);
        memoryBytes = fetchedBatch.memoryBytes;
        fetchedBatch = null;
      } else if (!unsentMessages.isEmpty()) {
        if (!observer.isReady()) {
          markStalled();
          return;
        }
        isStalled = false;
        observer.onNext(unsentMessages.remove());
      } else if (source.hasNextBatch()) {
        fetchBatch(source);
      } else {
        endStream(failure);
      }
    }
  }

  private void fetchBatch(Source<T> batches) {
    releaseMemory();
    isFetching = true;
    batches
        .fetchBatch()
        .whenComplete(
            (batch, exception) -> {
              if (exception == null) {
                fetchedBatch = batch;
              } else {
                failureTrailers = Status.trailersFromThrowable(exception);
                failure = Status.fromThrowable(exception);
              }
              isFetching = false;
              advanceStream();
            });
  }

  /** The batch counts against the budget from its first stall until all of it is sent. */
  private void markStalled() {
    if (!isStalled) {
      isStalled = true;
      isRegistered = true;
      stalledScans.recordStall(
          this,
          memoryBytes + BUFFERED_BYTES,
          reservation == null ? 0 : reservation.getReservedBytes());
    }
  }

  private void releaseMemory() {
    if (isRegistered) {
      isRegistered = false;
      stalledScans.removeStream(this);
    }
  }

  private void endStream(@Nullable Status status) {
    releaseMemory();
    source = null;
    if (reservation != null) {
      reservation.releaseMemory();
    }
    unsentMessages.clear();
    fetchedBatch = null;
    if (status == null) {
      observer.onCompleted();
    } else {
      observer.onError(status.asException(failureTrailers));
    }
  }
}
