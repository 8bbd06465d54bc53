package io.froe.rpc.server;

import io.froe.runtime.network.PortState;
import io.froe.transport.BulkStreams;
import io.froe.transport.ClusterClientTransport;
import io.froe.transport.Transport;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's {@link ClusterClientTransport}, which also refuses the calls of other clusters. */
public final class ClusterTransport extends ClusterClientTransport implements Transport {
  private final Transport transport;

  public ClusterTransport(Transport transport) {
    super(transport);
    this.transport = transport;
  }

  @Override
  public void listen(String endpoint, List<ServerServiceDefinition> services) throws IOException {
    ServerInterceptor checker = new IdChecker(endpoint);
    transport.listen(
        endpoint,
        services.stream().map(service -> ServerInterceptors.intercept(service, checker)).toList());
  }

  @Override
  public BulkStreams getBulkStreams() {
    return transport.getBulkStreams();
  }

  @Override
  public CompletableFuture<PortState> probePort(String endpoint, Duration timeout) {
    return transport.probePort(endpoint, timeout);
  }

  private final class IdChecker implements ServerInterceptor {
    private final String endpoint;

    IdChecker(String endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String nodeId = getClusterId();
      String callerId = headers.get(HEADER);
      if (callerId == null || nodeId.isEmpty() || callerId.equals(nodeId)) {
        return next.startCall(call, headers);
      }
      if (!callerId.isEmpty()) {
        call.close(createMismatchStatus(endpoint, nodeId, callerId), new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return next.startCall(
          new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata responseHeaders) {
              responseHeaders.put(HEADER, nodeId);
              super.sendHeaders(responseHeaders);
            }
          },
          headers);
    }
  }
}
