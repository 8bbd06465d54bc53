package io.froe.rpc.client;

import io.froe.transport.CallerLease;
import io.grpc.ChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator.ClientFactory;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListener;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameReader;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/**
 * Writes a client connection's queued frames before it acknowledges the ping of a {@link
 * CallerLease}. gRPC queues the reset of a cancelled call but acknowledges a ping at once, which
 * would confirm a call that has already been cancelled.
 */
final class WriteQueueDrainer implements Http2FrameReader {
  private final Http2FrameReader reader;
  private final GrpcHttp2ConnectionHandler http2;
  private final Method getWriteQueueMethod;
  private final Method drainNowMethod;

  private WriteQueueDrainer(Http2FrameReader reader, GrpcHttp2ConnectionHandler http2)
      throws NoSuchMethodException {
    this.reader = reader;
    this.http2 = http2;
    getWriteQueueMethod = http2.getClass().getDeclaredMethod("getWriteQueue");
    getWriteQueueMethod.setAccessible(true);
    drainNowMethod = getWriteQueueMethod.getReturnType().getDeclaredMethod("drainNow");
    drainNowMethod.setAccessible(true);
  }

  /** Returns {@code credentials} whose connections each have a drainer. */
  static ChannelCredentials wrapCredentials(ChannelCredentials credentials) {
    ClientFactory factory = InternalNettyChannelCredentials.toNegotiator(credentials);
    return InternalNettyChannelCredentials.create(
        new ClientFactory() {
          @Override
          public ProtocolNegotiator newNegotiator() {
            return wrapNegotiator(factory.newNegotiator());
          }

          @Override
          public int getDefaultPort() {
            return factory.getDefaultPort();
          }
        });
  }

  private static ProtocolNegotiator wrapNegotiator(ProtocolNegotiator negotiator) {
    return new ProtocolNegotiator() {
      @Override
      public ChannelHandler newHandler(GrpcHttp2ConnectionHandler http2) {
        installDrainer(http2);
        return negotiator.newHandler(http2);
      }

      @Override
      public AsciiString scheme() {
        return negotiator.scheme();
      }

      @Override
      public void close() {
        negotiator.close();
      }
    };
  }

  /** Replaces a private field, because the decoder acknowledges a ping before any listener runs. */
  private static void installDrainer(GrpcHttp2ConnectionHandler http2) {
    try {
      Field field = DefaultHttp2ConnectionDecoder.class.getDeclaredField("frameReader");
      field.setAccessible(true);
      field.set(
          http2.decoder(),
          new WriteQueueDrainer((Http2FrameReader) field.get(http2.decoder()), http2));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of gRPC is not supported", e);
    }
  }

  @Override
  public void readFrame(ChannelHandlerContext context, ByteBuf input, Http2FrameListener listener)
      throws Http2Exception {
    reader.readFrame(
        context,
        input,
        new Http2FrameListenerDecorator(listener) {
          @Override
          public void onPingRead(ChannelHandlerContext context, long payload)
              throws Http2Exception {
            if (payload == CallerLease.PING_PAYLOAD) {
              drainWriteQueue();
            }
            super.onPingRead(context, payload);
          }
        });
  }

  @Override
  public Configuration configuration() {
    return reader.configuration();
  }

  @Override
  public void close() {
    reader.close();
  }

  private void drainWriteQueue() {
    try {
      drainNowMethod.invoke(getWriteQueueMethod.invoke(http2));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot drain the write queue of gRPC", e);
    }
  }
}
