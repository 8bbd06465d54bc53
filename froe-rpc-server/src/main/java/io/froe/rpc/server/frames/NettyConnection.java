package io.froe.rpc.server.frames;

import static io.froe.transport.frames.AcceptedConnection.MAX_FRAME_LENGTH;

import com.google.common.net.HostAndPort;
import io.froe.rpc.client.EventLoops;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.transport.frames.FrameClient;
import io.froe.transport.security.AccessRole;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a {@link NettyFrameClient}. Frames stay in the caller's arrays until the socket
 * has room, so a slow peer costs no native memory. With TLS, nothing is sent to or accepted from a
 * peer without a node certificate. Its state is confined to its event loop.
 */
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements FrameClient.Connection {
  private final NodeCredentials credentials;
  private final EventLoop loop;
  private final FrameClient.Listener listener;
  private final Queue<ByteBuffer> unsentFrames = new ArrayDeque<>();
  private @Nullable Channel channel;
  private boolean isPeerTrusted;
  private boolean isClosed;

  NettyConnection(NodeCredentials credentials, EventLoop loop, FrameClient.Listener listener) {
    this.credentials = credentials;
    this.loop = loop;
    this.listener = listener;
    isPeerTrusted = !credentials.isEnabled();
  }

  void startConnecting(HostAndPort address) {
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel newChannel) throws IOException {
            if (credentials.isEnabled()) {
              newChannel.pipeline().addLast(createTlsHandler(address));
            }
            newChannel
                .pipeline()
                .addLast(
                    new LengthFieldBasedFrameDecoder(
                        Integer.BYTES + MAX_FRAME_LENGTH, 0, Integer.BYTES, 0, Integer.BYTES),
                    NettyConnection.this);
          }
        };
    runOnLoop(
        () -> {
          ChannelFuture attempt =
              new Bootstrap()
                  .group(loop)
                  .channel(EventLoops.CHANNEL_TYPE)
                  .handler(initializer)
                  .connect(address.getHost(), address.getPort());
          channel = attempt.channel();
          attempt.addListener(
              result -> {
                if (!result.isSuccess()) {
                  failConnection(result.cause());
                }
              });
        });
  }

  @Override
  public void sendFrames(List<ByteBuffer> frames) {
    runOnLoop(
        () -> {
          if (!isClosed) {
            unsentFrames.addAll(frames);
            writeFrames();
          }
        });
  }

  @Override
  public void close() {
    runOnLoop(this::closeChannel);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeFrames();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    runOnLoop(this::writeFrames);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failConnection(new EOFException("the peer has closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failConnection(cause);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    if (isPeerTrusted && !isClosed) {
      listener.acceptFrame(ByteBufUtil.getBytes(frame));
    }
  }

  /** Any node may act for the whole cluster, so the certificate need not name the peer's host. */
  private SslHandler createTlsHandler(HostAndPort address) throws IOException {
    SSLEngine engine =
        credentials.getSslContext().createSSLEngine(address.getHost(), address.getPort());
    engine.setUseClientMode(true);
    SslHandler handler = new SslHandler(engine);
    handler
        .handshakeFuture()
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                failConnection(result.cause());
              } else if (credentials
                  .getAuthenticator()
                  .findRole(engine.getSession(), null)
                  .includes(AccessRole.NODE)) {
                isPeerTrusted = true;
                runOnLoop(this::writeFrames);
              } else {
                failConnection(new IOException("the peer's certificate does not have role=node"));
              }
            });
    return handler;
  }

  /** Writes small frames from one buffer, and so in one system call and one TLS record. */
  private void writeFrames() {
    while (channel != null
        && isPeerTrusted
        && channel.isActive()
        && channel.isWritable()
        && !unsentFrames.isEmpty()) {
      ByteBuf buffer =
          channel.alloc().ioBuffer(unsentFrames.element().remaining() + 2 * Integer.BYTES);
      do {
        ByteBuffer frame = unsentFrames.remove();
        buffer.writeInt(frame.remaining()).writeBytes(frame.duplicate());
      } while (!unsentFrames.isEmpty()
          && Integer.BYTES + unsentFrames.element().remaining() <= buffer.writableBytes());
      channel.writeAndFlush(buffer, channel.voidPromise());
    }
  }

  private void failConnection(Throwable cause) {
    if (!isClosed) {
      closeChannel();
      listener.handleFailure(
          cause instanceof IOException failure ? failure : new IOException(cause));
    }
  }

  private void closeChannel() {
    isClosed = true;
    unsentFrames.clear();
    if (channel != null && channel.isRegistered()) {
      channel.close();
    }
  }

  private void runOnLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException ignored) {
      // The client is closed, and the caller's timeout ends its wait.
    }
  }
}
