package io.froe.rpc.server.lease;

import io.froe.transport.CallerLease;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gives each accepted connection its {@link CallerLease}. Thread-safe. */
public final class CallerLeaseFilter extends ServerTransportFilter {
  /** All by which gRPC identifies a connection. */
  private record Addresses(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final Map<Addresses, Channel> channelsByAddresses = new ConcurrentHashMap<>();

  /** Must be called before the connection's handshake. */
  public void addConnection(Channel channel) {
    Addresses addresses = new Addresses(channel.localAddress(), channel.remoteAddress());
    channelsByAddresses.put(addresses, channel);
    channel.closeFuture().addListener(unused -> channelsByAddresses.remove(addresses, channel));
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    Addresses addresses =
        new Addresses(
            attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
            attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    Channel channel = Objects.requireNonNull(channelsByAddresses.get(addresses));
    return attributes.toBuilder()
        .set(CallerConfirmer.LEASE_ATTRIBUTE, new CallerLease(Http2Pinger.attachTo(channel)))
        .build();
  }
}
