package io.froe.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
import io.froe.rpc.server.lease.CallerConfirmer;
import io.froe.runtime.network.PortState;
import io.froe.transport.BulkStreams;
import io.froe.transport.Transport;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The transport of one process on a {@link SimulatedNetwork}. */
final class SimulatedTransport implements Transport {
  final SimulatedProcess process;
  final List<ServerServiceDefinition> addedServices = new ArrayList<>();
  private final SimulatedNetwork network;
  private final Map<String, Channel> channelsByEndpoint = new HashMap<>();
  private final Deadline.Ticker ticker;

  SimulatedTransport(SimulatedNetwork network, SimulatedProcess process) {
    this.network = network;
    this.process = process;
    ticker =
        new Deadline.Ticker() {
          @Override
          public long nanoTime() {
            return process.getMonotonicNanos();
          }
        };
  }

  @Override
  public Channel getChannel(String endpoint) {
    return channelsByEndpoint.computeIfAbsent(endpoint, SimulatedChannel::new);
  }

  @Override
  public void listen(String endpoint, List<ServerServiceDefinition> services) throws IOException {
    if (network.findLiveListener(endpoint) != null) {
      throw new IOException("cannot listen at " + endpoint + ": Address already in use");
    }
    Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
    CallerConfirmer confirmer = new CallerConfirmer();
    for (ServerServiceDefinition service : Iterables.concat(services, addedServices)) {
      for (ServerMethodDefinition<?, ?> method :
          ServerInterceptors.intercept(service, confirmer).getMethods()) {
        methods.put(method.getMethodDescriptor().getFullMethodName(), method);
      }
    }
    network.listenersByEndpoint.put(endpoint, new SimulatedNetwork.Listener(this, methods));
  }

  @Override
  public CompletableFuture<PortState> probePort(String endpoint, Duration timeout) {
    CompletableFuture<PortState> result = new CompletableFuture<>();
    String host = network.getHost(endpoint);
    long roundTripNanos =
        network.drawHandshakeNanos(process.getHost(), host)
            + network.drawHandshakeNanos(host, process.getHost());
    if (network.isRoundTripOpen(process.getHost(), host) && roundTripNanos < timeout.toNanos()) {
      process.schedule(
          Duration.ofNanos(roundTripNanos),
          () ->
              result.complete(
                  network.findLiveListener(endpoint) == null ? PortState.REFUSED : PortState.OPEN));
    } else {
      process.schedule(timeout, () -> result.complete(PortState.SILENT));
    }
    return result;
  }

  @Override
  public Deadline createDeadline(Duration timeout) {
    return Deadline.after(timeout.toNanos(), NANOSECONDS, ticker);
  }

  @Override
  public BulkStreams getBulkStreams() {
    return new SimulatedBulkStreams(this);
  }

  private final class SimulatedChannel extends Channel {
    private final String endpoint;

    SimulatedChannel(String endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      return new SimulatedCall<>(network, process, endpoint, method, options);
    }

    @Override
    public String authority() {
      return endpoint;
    }
  }
}
