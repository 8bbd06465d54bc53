package io.froe.server.api.bigtable;

import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import io.froe.client.scan.PageScanner;
import io.froe.protocol.ScanPage;
import io.froe.runtime.Environment;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pages of one scan as fast as the client accepts them.
 *
 * <p>Events arrive on any thread. Each calls {@link #advanceStream}, which runs {@link #sendPages}
 * on one thread at a time; that alone touches the observer, the scanner and the plain fields.
 */
final class ReadRowsStream {
  /** Keeps responses under the 4 MiB that some clients accept. */
  private static final int RESPONSE_BYTES = 256 << 10;

  private static final ChunkEncoder EMPTY_ENCODER = new ChunkEncoder(List.of(), RESPONSE_BYTES);

  private final Environment environment;
  private final ServerCallStreamObserver<ReadRowsResponse> observer;
  private final StalledScans stalledScans;
  private final AtomicInteger eventCount = new AtomicInteger();

  private volatile boolean isFetching;
  private volatile @Nullable ScanPage fetchedPage;
  private volatile @Nullable Status failure;

  private @Nullable PageScanner scanner; // Null once the stream has ended.
  private ChunkEncoder encoder = EMPTY_ENCODER;
  private ByteString lastScannedRowKey = ByteString.EMPTY;
  private long pageBytes;
  private boolean isStalled;

  ReadRowsStream(
      Environment environment,
      PageScanner scanner,
      ServerCallStreamObserver<ReadRowsResponse> observer,
      StalledScans stalledScans) {
    this.environment = environment;
    this.scanner = scanner;
    this.observer = observer;
    this.stalledScans = stalledScans;
  }

  /** Must be called from the service method. */
  void start() {
    observer.setOnCancelHandler(() -> failStream(Status.CANCELLED));
    observer.setOnReadyHandler(this::advanceStream);
    advanceStream();
  }

  void evictStream(long limitBytes) {
    environment.reachProbe("api.evict-stalled-scan");
    failStream(
        Status.UNAVAILABLE.withDescription(
            "this scan waited longest for its client when unsent rows exceeded limitBytes="
                + limitBytes
                + "; resume after the last complete row"));
  }

  private void failStream(Status status) {
    failure = status;
    advanceStream();
  }

  private void advanceStream() {
    if (eventCount.getAndIncrement() == 0) {
      do {
        sendPages();
      } while (eventCount.decrementAndGet() > 0);
    }
  }

  private void sendPages() {
    while (scanner != null) {
      if (failure != null) {
        endStream(failure);
      } else if (isFetching) {
        return;
      } else if (fetchedPage != null) {
        acceptPage(fetchedPage);
      } else if (encoder.hasNextResponse() || !lastScannedRowKey.isEmpty()) {
        setStalled(!observer.isReady());
        if (isStalled) {
          return;
        }
        observer.onNext(encodeNextResponse());
      } else if (scanner.hasNextPage()) {
        fetchPage(scanner);
      } else {
        endStream(failure);
      }
    }
  }

  private void fetchPage(PageScanner pages) {
    isFetching = true;
    pages
        .consumePages(
            page -> {
              fetchedPage = page;
              return false;
            })
        .whenComplete(
            (unused, exception) -> {
              if (exception != null) {
                failure = ApiStatuses.convertFailure(exception, /* hasToken= */ false);
              }
              isFetching = false;
              advanceStream();
            });
  }

  private void acceptPage(ScanPage page) {
    fetchedPage = null;
    pageBytes = page.getRows().size();
    lastScannedRowKey = page.getLastScannedRowKey();
    try {
      encoder = new ChunkEncoder(PageScanner.parseRows(page), RESPONSE_BYTES);
    } catch (RuntimeException e) {
      failure = ApiStatuses.convertFailure(e, /* hasToken= */ false);
    }
  }

  private ReadRowsResponse encodeNextResponse() {
    if (encoder.hasNextResponse()) {
      return encoder.encodeNextResponse();
    }
    ReadRowsResponse response =
        ReadRowsResponse.newBuilder().setLastScannedRowKey(lastScannedRowKey).build();
    lastScannedRowKey = ByteString.EMPTY;
    return response;
  }

  private void setStalled(boolean isNowStalled) {
    if (isNowStalled != isStalled) {
      isStalled = isNowStalled;
      if (isStalled) {
        // Parsed rows take about twice their encoded size, and gRPC buffers one response.
        int pageCount = 2 + (scanner == null ? 0 : scanner.getPrefetchedPageCount());
        stalledScans.addStream(this, pageCount * pageBytes + RESPONSE_BYTES);
      } else {
        stalledScans.removeStream(this);
      }
    }
  }

  private void endStream(@Nullable Status status) {
    setStalled(false);
    scanner = null;
    encoder = EMPTY_ENCODER;
    fetchedPage = null;
    if (status == null) {
      observer.onCompleted();
    } else {
      observer.onError(status.asException());
    }
  }
}
