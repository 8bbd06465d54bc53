package io.froe.client.dispatch.connection;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.NumberedRead;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.ScanRequest;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.transport.ClientTransport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the reads for one server over a few connections, and sends them on a {@link SharedStream}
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

  private final ClientTransport transport;
  private final String endpoint;
  private final @Nullable MemoryBudget largePageBudget;
  private final Connection[] connections;
  private volatile int lastScanIndex;

  ReadConnections(ClientTransport transport, String endpoint, ConnectionOptions options) {
    largePageBudget = options.largePageBudget();
    this.transport = transport;
    this.endpoint = endpoint;
    connections =
        IntStream.range(0, options.readConnectionCount())
            .mapToObj(Connection::new)
            .toArray(Connection[]::new);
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
      read.completeRead(null, e);
    }
    return read;
  }

  /** Includes the connection for very large rows. */
  int getConnectionCount() {
    return connections.length + 1;
  }

  void close() {
    for (Connection connection : connections) {
      connection.stream.close();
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
    final SharedStream<NumberedRead, NumberedPage> stream;

    Connection(int index) {
      this.index = index;
      stream =
          new SharedStream<>(
              () -> transport.getChannel(endpoint, index),
              DirectServiceGrpc.getReadPagesMethod(),
              NumberedPage::getNumber,
              SharedStream.MAX_UNANSWERED_READS);
    }
  }

  /** One read, whose failure by the caller ends the call that carries it. */
  private final class Read extends CompletableFuture<RangeResponse> {
    private final Connection connection;
    private final RangeRequest request;
    private final int load;
    private volatile @Nullable CompletableFuture<?> pageCall;

    Read(Connection connection, RangeRequest request, int load) {
      this.connection = connection;
      this.request = request;
      this.load = load;
      connection.load.addAndGet(load);
    }

    void start(boolean isSmall) {
      CompletableFuture<NumberedPage> page =
          isSmall ? connection.stream.trySend(this::createMessage) : null;
      if (page == null) {
        startPageCall(connection.index);
        return;
      }
      pageCall = page;
      page.whenComplete(
          (message, failure) -> {
            if (failure == null && !message.hasResponse()) {
              // The bytes of a large row would delay the responses behind them.
              startPageCall(connections.length);
            } else {
              completeRead(failure == null ? message.getResponse() : null, failure);
            }
          });
    }

    private NumberedRead createMessage(long number) {
      return NumberedRead.newBuilder().setNumber(number).setRequest(request).build();
    }

    private void startPageCall(int connectionIndex) {
      PageAssembler assembler = new PageAssembler(largePageBudget);
      CompletableFuture<RangeResponse> call =
          RemoteConnection.startCall(
              () -> transport.getChannel(endpoint, connectionIndex),
              DirectServiceGrpc.getReadPageMethod(),
              request,
              assembler::addMessage);
      pageCall = call;
      call.whenComplete(this::completeRead)
          .whenComplete((unused, failure) -> assembler.discardParts());
    }

    void completeRead(@Nullable RangeResponse response, @Nullable Throwable failure) {
      // Released first, because the caller's callback may send the next read.
      connection.load.addAndGet(-load);
      if (failure == null) {
        complete(response);
      } else {
        super.completeExceptionally(failure);
      }
    }

    /** A page on the shared stream is not stopped, because the owner keeps those short. */
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      boolean isCancelled = super.cancel(mayInterruptIfRunning);
      CompletableFuture<?> currentCall = pageCall;
      if (currentCall != null) {
        currentCall.cancel(mayInterruptIfRunning);
      }
      return isCancelled;
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      boolean isAbandoned = super.completeExceptionally(failure);
      CompletableFuture<?> currentCall = pageCall;
      if (currentCall != null) {
        currentCall.completeExceptionally(failure);
      }
      return isAbandoned;
    }
  }
}
