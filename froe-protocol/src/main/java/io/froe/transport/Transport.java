package io.froe.transport;

import io.froe.runtime.network.PortState;
import io.grpc.Channel;
import io.grpc.Deadline;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The network of one process. Thread-safe. Callbacks of calls and services run on network threads,
 * and must not block.
 */
public interface Transport {
  /** Returns the shared channel to {@code host:port}. A call fails at once if it cannot connect. */
  Channel getChannel(String endpoint);

  /**
   * Returns one of several channels to {@code host:port}; index 0 is the shared one. One thread at
   * each end serves a connection, so a busy caller spreads its calls over more than one.
   */
  default Channel getChannel(String endpoint, int connectionIndex) {
    return getChannel(endpoint);
  }

  /**
   * Returns the channel to {@code host:port} for heartbeats, pings and the coordinator's other
   * traffic. It shares neither its connection nor its thread in this process with clients'
   * requests.
   */
  default Channel getControlChannel(String endpoint) {
    return getChannel(endpoint);
  }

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

  /** Returns a deadline on this process's monotonic clock. */
  Deadline createDeadline(Duration timeout);
}
