package io.froe.client.dispatch;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Spreads the writes for one server over a few connections. A server applies the writes of one
 * connection on one thread, so with a single connection they would queue behind each other.
 *
 * <p>A connection is used only while those before it are busy. Thread-safe.
 */
final class WriteConnections {
  /** The load of a connection, in unanswered entries, from which the next one is used. */
  private static final int BUSY_LOAD = 1024;

  /** A call costs a server about as much as this many entries. */
  private static final int CALL_LOAD = 4;

  private final Transport transport;
  private final String endpoint;
  private final AtomicIntegerArray loads;

  WriteConnections(Transport transport, String endpoint, int connectionCount) {
    this.transport = transport;
    this.endpoint = endpoint;
    loads = new AtomicIntegerArray(connectionCount);
  }

  /** Starts a call, which failing the returned future cancels. */
  CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
    int index = chooseConnection();
    int load = CALL_LOAD + request.getEntriesCount();
    loads.addAndGet(index, load);
    CompletableFuture<WriteRowsResponse> call =
        RemoteConnection.startCall(
            () -> transport.getChannel(endpoint, index),
            DirectServiceGrpc.getWriteRowsMethod(),
            request,
            response -> response);
    call.whenComplete((response, failure) -> loads.addAndGet(index, -load));
    return call;
  }

  private int chooseConnection() {
    int best = 0;
    for (int index = 1; index < loads.length() && loads.get(best) >= BUSY_LOAD; index++) {
      if (loads.get(index) < loads.get(best)) {
        best = index;
      }
    }
    return best;
  }
}
