package io.froe.rpc.server.http2;

import io.grpc.ServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.util.function.BiConsumer;

/**
 * Passes each accepted connection and its HTTP/2 handler to an observer, before the handshake and
 * on the connection's thread. gRPC exposes them through no other interface.
 */
public final class ObservedNegotiator implements InternalProtocolNegotiator.ProtocolNegotiator {
  private final InternalProtocolNegotiator.ProtocolNegotiator negotiator;
  private final BiConsumer<Channel, Http2ConnectionHandler> observer;

  private ObservedNegotiator(
      ServerCredentials credentials, BiConsumer<Channel, Http2ConnectionHandler> observer) {
    negotiator = InternalNettyServerCredentials.toNegotiator(credentials).newNegotiator(null);
    this.observer = observer;
  }

  public static ServerCredentials observeConnections(
      ServerCredentials credentials, BiConsumer<Channel, Http2ConnectionHandler> observer) {
    return InternalNettyServerCredentials.create(new ObservedNegotiator(credentials, observer));
  }

  @Override
  public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpcHandler) {
    return new ChannelHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        observer.accept(context.channel(), grpcHandler);
        context.pipeline().replace(this, null, negotiator.newHandler(grpcHandler));
      }
    };
  }

  @Override
  public AsciiString scheme() {
    return negotiator.scheme();
  }

  @Override
  public void close() {
    negotiator.close();
  }
}
