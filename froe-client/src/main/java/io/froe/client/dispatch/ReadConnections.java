package io.froe.client.dispatch;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.ScanRequest;
import io.froe.transport.Transport;
import io.grpc.Channel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the reads for one server over a few connections, and sends them on a {@link ReadStream}
 * of each.
 *
 * <p>A connection is used only while those before it are busy: a light load then needs one, and a
 * heavy one fills each enough to share its system calls. One further connection carries very large
 * rows. Thread-safe.
 */
final class ReadConnections {
  /** The load of a connection, in unanswered single-row reads, from which the next one is used. */
  private static final int BUSY_LOAD = 32;

  /** A scan counts as one single-row read for each this many rows. */
  private static final int ROWS_PER_LOAD_UNIT = 16;

  private static final int MAX_STREAMED_REQUEST_BYTES = 32 << 10;

  private final Transport transport;
  private final String endpoint;
  private final Connection[] connections;
  private volatile int lastScanIndex;
  private volatile boolean isClosed;

  ReadConnections(Transport transport, String endpoint, int connectionCount) {
    this.transport = transport;
    this.endpoint = endpoint;
    connections =
        IntStream.range(0, connectionCount).mapToObj(Connection::new).toArray(Connection[]::new);
  }

  /** Reads one page. The caller abandons the read by failing the future. */
  CompletableFuture<RangeResponse> readPage(RangeRequest request, boolean mayShareStream) {
    long maxRowCount = getMaxRowCount(request.getScan());
    int load = (int) Math.min(BUSY_LOAD, 1 + maxRowCount / ROWS_PER_LOAD_UNIT);
    Read read =
        new Read(load < BUSY_LOAD ? chooseConnection() : chooseScanConnection(), request, load);
    try {
      read.start(mayShareStream && request.getSerializedSize() <= MAX_STREAMED_REQUEST_BYTES);
    } catch (RuntimeException e) {
      read.settle(null, e);
    }
    return read;
  }

  void close() {
    isClosed = true;
    for (Connection connection : connections) {
      ReadStream stream = connection.stream.get();
      if (stream != null) {
        stream.cancelStream(
            new IOException("the connection to endpoint=" + endpoint + " is closed"));
      }
    }
  }

  private static long getMaxRowCount(ScanRequest scan) {
    long rowLimit = scan.getRowLimit() > 0 ? scan.getRowLimit() : Long.MAX_VALUE;
    for (KeyInterval interval : scan.getIntervalsList()) {
      if (!interval.getIsSingleRow()) {
        return rowLimit;
      }
    }
    return Math.min(rowLimit, scan.getIntervalsCount());
  }

  private Connection chooseConnection() {
    Connection best = connections[0];
    for (int i = 1; i < connections.length && best.load.get() >= BUSY_LOAD; i++) {
      if (connections[i].load.get() < best.load.get()) {
        best = connections[i];
      }
    }
    return best;
  }

  /**
   * Returns another connection for each page of a long scan. Its next page is requested on the
   * thread that is about to parse the last one, where a request on the same connection would wait.
   * The first connection is left to small reads if there are enough.
   */
  private Connection chooseScanConnection() {
    int previousIndex = lastScanIndex;
    Connection best = connections[previousIndex];
    int bestLoad = Integer.MAX_VALUE;
    for (int i = connections.length > 2 ? 1 : 0; i < connections.length && bestLoad > 0; i++) {
      int load = connections[i].load.get();
      if (i != previousIndex && load < bestLoad) {
        best = connections[i];
        bestLoad = load;
      }
    }
    lastScanIndex = best.index;
    return best;
  }

  private final class Connection {
    final int index;
    final AtomicInteger load = new AtomicInteger();
    final AtomicReference<@Nullable ReadStream> stream = new AtomicReference<>();

    Connection(int index) {
      this.index = index;
    }

    Channel getChannel() {
      return transport.getChannel(endpoint, index);
    }

    /** Returns null if this object is closed, or if another thread is replacing the stream. */
    @Nullable ReadStream findStream() {
      ReadStream current = stream.get();
      if (current != null && !current.hasEnded()) {
        return current;
      }
      ReadStream created = new ReadStream(getChannel());
      return stream.compareAndSet(current, created) && !isClosed ? created : null;
    }
  }

  /** One read, whose failure by the caller ends the call that carries it. */
  private final class Read extends CompletableFuture<RangeResponse> {
    private final Connection connection;
    private final RangeRequest request;
    private final int load;
    private volatile @Nullable ReadStream stream;
    private volatile @Nullable CompletableFuture<RangeResponse> pageCall;

    Read(Connection connection, RangeRequest request, int load) {
      this.connection = connection;
      this.request = request;
      this.load = load;
      connection.load.addAndGet(load);
    }

    void start(boolean isSmall) {
      ReadStream candidate = isSmall ? connection.findStream() : null;
      CompletableFuture<NumberedPage> page = candidate == null ? null : candidate.trySend(request);
      if (page == null) {
        startPageCall(connection.index);
        return;
      }
      stream = candidate;
      page.whenComplete(
          (message, failure) -> {
            stream = null;
            if (failure == null && !message.hasResponse()) {
              // The bytes of a large row would delay the responses behind them.
              startPageCall(connections.length);
            } else {
              settle(failure == null ? message.getResponse() : null, failure);
            }
          });
    }

    private void startPageCall(int connectionIndex) {
      CompletableFuture<RangeResponse> call =
          RemoteConnection.startCall(
              () -> transport.getChannel(endpoint, connectionIndex),
              DirectServiceGrpc.getReadPageMethod(),
              request,
              new PageAssembler()::addMessage);
      pageCall = call;
      call.whenComplete(this::settle);
    }

    void settle(@Nullable RangeResponse response, @Nullable Throwable failure) {
      // Released first, because the caller's callback may send the next read.
      connection.load.addAndGet(-load);
      if (failure == null) {
        complete(response);
      } else {
        super.completeExceptionally(failure);
      }
    }

    /** A stream that leaves a read unanswered is suspect, so its other reads are retried too. */
    @Override
    public boolean completeExceptionally(Throwable failure) {
      boolean isAbandoned = super.completeExceptionally(failure);
      ReadStream currentStream = stream;
      CompletableFuture<RangeResponse> currentCall = pageCall;
      if (currentStream != null) {
        currentStream.cancelStream(failure);
      } else if (currentCall != null) {
        currentCall.completeExceptionally(failure);
      }
      return isAbandoned;
    }
  }
}
