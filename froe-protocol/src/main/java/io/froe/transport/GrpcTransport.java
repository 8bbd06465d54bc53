package io.froe.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.network.PortProbes;
import io.froe.runtime.network.PortState;
import io.froe.transport.security.AnonymousConnections;
import io.froe.transport.security.Credentials;
import io.grpc.Channel;
import io.grpc.Deadline;
import io.grpc.DecompressorRegistry;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Error;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transport of a real process: one HTTP/2 connection for each peer and connection index. */
public final class GrpcTransport implements Transport, AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 257 << 20;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
  private static final int KEEPALIVE_SECONDS = 10;
  private static final int CONTROL_CONNECTION_INDEX = -1;

  /** Pings and responses wait behind a socket's unsent bytes, of which Linux allows 4 MiB. */
  private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

  /** Far above the time for which a replay stops reading while it spills. */
  private static final Duration BULK_WRITE_TIMEOUT = Duration.ofMinutes(1);

  /** Referenced so that its filter is not collected with it. */
  private static final Logger STREAM_LOGGER =
      Logger.getLogger(NettyServerBuilder.class.getPackageName() + ".NettyServerHandler");

  static {
    // Otherwise each cancelled call with unsent bytes logs a stack trace on a network thread.
    STREAM_LOGGER.setFilter(
        record ->
            !(record.getThrown() instanceof Http2Exception failure
                && failure.error() == Http2Error.STREAM_CLOSED));
  }

  private final Credentials credentials;
  private final int networkThreadCount;
  private final SocketBulkStreams bulkStreams;

  private final PartialRequestLimiter partialRequestLimiter;
  private final UnsentResponseLimiter unsentResponseLimiter;
  private final AnonymousConnections anonymousConnections;
  private final CallerLeaseFilter leaseFilter = new CallerLeaseFilter();
  private final PeerChannels<PeerKey> peers =
      new PeerChannels<>(this::createPeer, Ticker.systemTicker());
  private final Queue<Server> servers = new ConcurrentLinkedQueue<>();
  private final List<ServerServiceDefinition> processServices = new CopyOnWriteArrayList<>();
  private volatile UnaryOperator<ServerServiceDefinition> serviceGuard = UnaryOperator.identity();

  /** Null in a client, which shares gRPC's threads with the other clients of its JVM. */
  private volatile @Nullable EventLoops dataLoops;

  private volatile @Nullable EventLoops controlLoop;

  private record PeerKey(String endpoint, int connectionIndex) {}

  private GrpcTransport(
      Credentials credentials,
      MemoryPlan.DirectLimits limits,
      int pollingThreadCount,
      int networkThreadCount) {
    this.networkThreadCount = networkThreadCount;
    dataLoops = pollingThreadCount == 0 ? null : EventLoops.createPollingLoops(pollingThreadCount);
    BufferPoolMXBean directMemory =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .findAny()
            .orElseThrow();
    partialRequestLimiter =
        new PartialRequestLimiter(
            limits.partialRequestBytes(),
            limits.maxRequestBytes(),
            limits.maxCallCount(),
            () -> directMemory.getMemoryUsed() > limits.shortageBytes(),
            Ticker.systemTicker());
    unsentResponseLimiter =
        new UnsentResponseLimiter(limits.unsentResponseBytes(), Ticker.systemTicker());
    anonymousConnections = new AnonymousConnections((int) (limits.maxCallCount() / 16));
    this.credentials = credentials;
    bulkStreams = new SocketBulkStreams(credentials, BULK_WRITE_TIMEOUT);
  }

  public static GrpcTransport create(Settings settings) {
    return create(settings, Runtime.getRuntime().availableProcessors());
  }

  /** Each network thread of a listening transport holds three file descriptors. */
  public static GrpcTransport create(Settings settings, int networkThreadCount) {

    return new GrpcTransport(
        Credentials.loadFrom(settings),
        MemoryPlan.getDirectLimits(settings, Runtime.getRuntime().maxMemory()),
        settings.get(RuntimeSettings.POLLING_THREADS),
        networkThreadCount);
  }

  @Override
  public Channel getChannel(String endpoint) {
    return getChannel(endpoint, 0);
  }

  @Override
  public Channel getControlChannel(String endpoint) {
    return getChannel(endpoint, CONTROL_CONNECTION_INDEX);
  }

  @Override
  public Channel getChannel(String endpoint, int connectionIndex) {
    return peers.getChannel(new PeerKey(endpoint, connectionIndex));
  }

  /** Adds {@code service} to those of each later call of {@link #listen}. */
  public void addService(ServerServiceDefinition service) {
    processServices.add(service);
  }

  /** Applies {@code guard} to every service of each later call of {@link #listen}. */
  public void setServiceGuard(UnaryOperator<ServerServiceDefinition> guard) {
    serviceGuard = guard;
  }

  @Override
  public void listen(String endpoint, List<ServerServiceDefinition> services) throws IOException {
    checkHost(HostAndPort.fromString(endpoint).getHost());
    InetSocketAddress address = resolveAddress(endpoint);
    credentials.checkListenAddress(address);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(
                address,
                ObservedNegotiator.observeConnections(
                    credentials.createServerCredentials(), this::configureConnection))
            .bossEventLoopGroup(getControlLoop())
            .workerEventLoopGroup(getDataLoops())
            .channelType(EventLoops.SERVER_CHANNEL_TYPE)
            .decompressorRegistry(
                DecompressorRegistry.getDefaultInstance()
                    .with(new DetachableGzip(), /* advertised= */ true))
            .directExecutor()
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(6 * KEEPALIVE_SECONDS, SECONDS)
            .permitKeepAliveTime(KEEPALIVE_SECONDS / 2, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addStreamTracerFactory(partialRequestLimiter)
            .addStreamTracerFactory(unsentResponseLimiter)
            .addTransportFilter(leaseFilter)
            .intercept(new CallerConfirmer())
            .intercept(partialRequestLimiter)
            .intercept(unsentResponseLimiter)
            .intercept(new StatusShortener())
            .intercept(new CallSerializer());
    if (Epoll.isAvailable()) {
      builder.withChildOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    }
    Stream.concat(services.stream(), processServices.stream())
        .map(serviceGuard)
        .forEach(builder::addService);

    credentials.createServerInterceptors().forEach(builder::intercept);
    try {
      servers.add(builder.build().start());
    } catch (IOException e) {
      throw new IOException(
          "cannot listen at " + endpoint + ": " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  @Override
  public CompletableFuture<PortState> probePort(String endpoint, Duration timeout) {
    return PortProbes.probePort(endpoint, timeout);
  }

  @Override
  public Deadline createDeadline(Duration timeout) {
    return Deadline.after(timeout.toNanos(), NANOSECONDS);
  }

  @Override
  public BulkStreams getBulkStreams() {
    return bulkStreams;
  }

  /**
   * Stops listening, tells the connected callers to send their next calls elsewhere, and waits up
   * to {@code timeout} for the calls in progress. Outgoing calls continue.
   */
  public void finishIncomingCalls(Duration timeout) throws InterruptedException {
    Deadline deadline = createDeadline(timeout);
    servers.forEach(Server::shutdown);
    for (Server server : servers) {
      server.awaitTermination(deadline.timeRemaining(NANOSECONDS), NANOSECONDS);
    }
  }

  @Override
  public void close() {
    bulkStreams.close();
    servers.forEach(Server::shutdownNow);
    peers.close();
    Stream.of(dataLoops, controlLoop)
        .filter(Objects::nonNull)
        .forEach(EventLoops::shutdownGracefully);
  }

  private void configureConnection(
      io.grpc.netty.shaded.io.netty.channel.Channel channel, Http2ConnectionHandler http2) {
    ResetReplacer.installHandler(http2);
    IdleResetFilter.installFilter(http2);
    leaseFilter.addConnection(channel);
    if (credentials.isEnabled()) {
      AnonymousCallLimiter.installListener(
          channel, http2, credentials.getAuthenticator(), anonymousConnections);
    }
  }

  private synchronized EventLoops getDataLoops() {
    if (dataLoops == null) {
      dataLoops = EventLoops.createBlockingLoops("network", networkThreadCount);
    }
    return dataLoops;
  }

  private synchronized EventLoops getControlLoop() {
    if (controlLoop == null) {
      controlLoop = EventLoops.createBlockingLoops("control", 1);
    }
    return controlLoop;
  }

  private ManagedChannel createPeer(PeerKey key) {
    HostAndPort address = HostAndPort.fromString(key.endpoint);
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(
                address.getHost(),
                address.getPort(),
                WriteQueueDrainer.wrapCredentials(credentials.createChannelCredentials()))
            .intercept(credentials.createClientInterceptors())
            .directExecutor()
            .disableRetry()
            .proxyDetector(target -> null)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
            .keepAliveTimeout(KEEPALIVE_SECONDS, SECONDS)
            // This is also the only timeout of a connection's handshake, which carries no call.
            .keepAliveWithoutCalls(true)
            // Expires before the keepalive, whose failure would not prove that nothing was sent.
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, KEEPALIVE_SECONDS * 1000);
    EventLoops loops =
        key.connectionIndex == CONTROL_CONNECTION_INDEX ? getControlLoop() : dataLoops;
    if (loops != null) {
      builder.eventLoopGroup(loops).channelType(EventLoops.CHANNEL_TYPE);
    }
    return builder.build();
  }

  /** Throws unless other processes can create a channel to {@code host}. */
  private static void checkHost(String host) throws IOException {
    try {
      URI unused = new URI(null, host, null, null);
    } catch (URISyntaxException e) {
      throw new IOException(
          "gRPC cannot connect to host="
              + host
              + ": expected an IP address, or a name of letters, digits, hyphens and dots",
          e);
    }
  }

  private static InetSocketAddress resolveAddress(String endpoint) {
    HostAndPort address = HostAndPort.fromString(endpoint);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}
