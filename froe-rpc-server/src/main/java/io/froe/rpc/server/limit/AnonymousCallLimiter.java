package io.froe.rpc.server.limit;

import io.froe.rpc.server.security.AnonymousConnections;
import io.froe.rpc.server.security.Authenticator;
import io.froe.transport.security.AccessRole;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one TLS connection holds until its certificate or a bearer token gives it a role.
 *
 * <p>It works on HTTP/2 frames, because even a refused call keeps its stream, and the frames of its
 * request, until its client ends it. Confined to the connection's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a connection to close.
public final class AnonymousCallLimiter extends Http2FrameListenerDecorator {
  public static final int MAX_STREAM_COUNT = 128;

  /** Enough for {@link PartialRequestLimiter} to refuse the request. The rest is discarded. */
  private static final int MAX_STREAM_BYTES = 4 * AnonymousConnections.MAX_REQUEST_BYTES;

  private static final int FRAME_OVERHEAD_BYTES = 32;
  private static final AsciiString AUTHORIZATION = AsciiString.of("authorization");

  private final Channel channel;
  private final Http2Connection connection;
  private final Http2Connection.PropertyKey receivedBytesKey;
  private final Authenticator authenticator;
  private final AnonymousConnections.Entry entry;
  private boolean hasRole;
  private volatile boolean isClosed;

  private AnonymousCallLimiter(
      Channel channel,
      Http2ConnectionHandler http2,
      Authenticator authenticator,
      AnonymousConnections connections) {
    super(http2.decoder().frameListener());
    this.channel = channel;
    this.authenticator = authenticator;
    connection = http2.connection();
    receivedBytesKey = connection.newKey();
    entry =
        connections.addConnection(
            ((InetSocketAddress) channel.remoteAddress()).getHostString(), this::closeConnection);
    channel.closeFuture().addListener(unused -> entry.removeConnection());
  }

  public static void installListener(
      Channel channel,
      Http2ConnectionHandler http2,
      Authenticator authenticator,
      AnonymousConnections connections) {
    http2
        .decoder()
        .frameListener(new AnonymousCallLimiter(channel, http2, authenticator, connections));
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    if (hasRole || admitFrame(null)) {
      super.onSettingsRead(context, settings);
    }
  }

  @Override
  public void onPingRead(ChannelHandlerContext context, long data) throws Http2Exception {
    if (hasRole || admitFrame(null)) {
      super.onPingRead(context, data);
    }
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean isExclusive,
      int padding,
      boolean isEndOfStream)
      throws Http2Exception {
    if (hasRole || admitFrame(Objects.toString(headers.get(AUTHORIZATION), null))) {
      super.onHeadersRead(
          context, streamId, headers, dependency, weight, isExclusive, padding, isEndOfStream);
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isEndOfStream)
      throws Http2Exception {
    if (hasRole) {
      return super.onDataRead(context, streamId, data, padding, isEndOfStream);
    }
    Http2Stream stream = connection.stream(streamId);
    int receivedBytes =
        Objects.requireNonNullElse(stream.<Integer>getProperty(receivedBytesKey), 0);
    if (receivedBytes > MAX_STREAM_BYTES) {
      return data.readableBytes() + padding;
    }
    stream.setProperty(
        receivedBytesKey, receivedBytes + data.readableBytes() + FRAME_OVERHEAD_BYTES);
    // A frame would retain the whole buffer in which it was received.
    ByteBuf copy = Unpooled.copiedBuffer(data);
    try {
      return super.onDataRead(context, streamId, copy, padding, isEndOfStream);
    } finally {
      copy.release();
    }
  }

  /** Returns false if the connection is closed. */
  private boolean admitFrame(@Nullable String authorization) {
    if (isClosed) {
      return false;
    }
    var session = channel.pipeline().get(SslHandler.class).engine().getSession();
    hasRole = authenticator.findRole(session, authorization) != AccessRole.ANONYMOUS;
    if (hasRole) {
      entry.removeConnection();
    } else if (connection.numActiveStreams() > MAX_STREAM_COUNT || !channel.isWritable()) {
      closeConnection();
    } else {
      entry.setWeight(1 + connection.numActiveStreams());
    }
    return !isClosed;
  }

  /** Bypasses gRPC's handler, which would wait for the open calls. */
  private void closeConnection() {
    isClosed = true;
    ChannelHandlerContext firstContext = channel.pipeline().firstContext();
    if (firstContext != null) {
      firstContext.close();
    }
  }
}
