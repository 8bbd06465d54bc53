package io.froe.client.dispatch.connection;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.NumberedWrite;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.grpc.Channel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Spreads the writes for one server over a few connections, because a server applies the writes of
 * one connection on one thread. Small requests travel on the connection's {@link SharedStream}.
 *
 * <p>A connection is used only while those before it are busy. Thread-safe.
 */
final class WriteConnections {
  /** A request costs a server about as much as this many entries. */
  private static final int REQUEST_LOAD = 7;

  /** A row of many cells or of large values counts as one entry for each this many bytes. */
  private static final int BYTES_PER_ENTRY = 128;

  /**
   * The load, in unanswered entries, from which the next connection is used: that of a stream full
   * of single rows. Threads that share ranges take more CPU for each write, so one is preferred.
   */
  private static final int BUSY_LOAD = (REQUEST_LOAD + 1) * SharedStream.MAX_UNANSWERED_WRITES;

  /** A larger request would delay those behind it, and gains little from sharing a stream. */
  private static final int MAX_STREAMED_REQUEST_BYTES = 8 << 10;

  private final List<Connection> connections;

  WriteConnections(IntFunction<Channel> channelsByIndex, int connectionCount) {
    connections =
        IntStream.range(0, connectionCount)
            .mapToObj(index -> new Connection(() -> channelsByIndex.apply(index)))
            .toList();
  }

  /** Sends {@code request}. The caller abandons it by failing the future. */
  CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
    Connection connection = chooseConnection();
    int load =
        REQUEST_LOAD
            + Math.max(request.getEntriesCount(), request.getSerializedSize() / BYTES_PER_ENTRY);
    connection.load.addAndGet(load);
    CompletableFuture<WriteRowsResponse> call = connection.sendRequest(request);
    call.whenComplete((response, failure) -> connection.load.addAndGet(-load));
    return call;
  }

  void close() {
    connections.forEach(connection -> connection.stream.close());
  }

  private Connection chooseConnection() {
    Connection best = connections.get(0);
    for (int index = 1; index < connections.size() && best.load.get() >= BUSY_LOAD; index++) {
      if (connections.get(index).load.get() < best.load.get()) {
        best = connections.get(index);
      }
    }
    return best;
  }

  private static final class Connection {
    final AtomicInteger load = new AtomicInteger();
    final Supplier<Channel> channel;
    final SharedStream<NumberedWrite, WriteRowsResponse> stream;

    Connection(Supplier<Channel> channel) {
      this.channel = channel;
      stream =
          new SharedStream<>(
              channel,
              DirectServiceGrpc.getStreamWriteRowsMethod(),
              WriteRowsResponse::getNumber,
              SharedStream.MAX_UNANSWERED_WRITES);
    }

    CompletableFuture<WriteRowsResponse> sendRequest(WriteRowsRequest request) {
      if (request.getSerializedSize() <= MAX_STREAMED_REQUEST_BYTES) {
        CompletableFuture<WriteRowsResponse> response =
            stream.trySend(
                number -> NumberedWrite.newBuilder().setNumber(number).setRequest(request).build());
        if (response != null) {
          return response;
        }
      }
      return RemoteConnection.startCall(
          channel, DirectServiceGrpc.getWriteRowsMethod(), request, response -> response);
    }
  }
}
