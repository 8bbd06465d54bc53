package io.froe.transport;

import io.froe.runtime.network.PortState;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The network of one node. Thread-safe. Callbacks of calls and services run on network threads, and
 * must not block.
 */
public interface Transport extends ClientTransport {
  /** Serves {@code services} at {@code host:port} until the process ends. */
  void listen(String endpoint, List<ServerServiceDefinition> services) throws IOException;

  /** Returns the path for large transfers. */
  BulkStreams getBulkStreams();

  /** Attempts a new connection to {@code host:port}. The future never fails. */
  CompletableFuture<PortState> probePort(String endpoint, Duration timeout);

  /** Completes with true only if a new connection is refused: no process listens at the port. */
  default CompletableFuture<Boolean> checkConnectionRefused(String endpoint, Duration timeout) {
    return probePort(endpoint, timeout).thenApply(state -> state == PortState.REFUSED);
  }
}
