package io.froe.rpc.server.http2;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListener;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameReader;
import java.lang.reflect.Field;

/**
 * Discards the reset of a stream that was never opened. gRPC's C core, which Python uses, sends one
 * if a call ends before its headers are written. Netty would close the connection with all its
 * calls.
 */
public final class IdleResetFilter implements Http2FrameReader {
  private final Http2FrameReader reader;
  private final Http2Connection connection;

  private IdleResetFilter(Http2FrameReader reader, Http2Connection connection) {
    this.reader = reader;
    this.connection = connection;
  }

  /**
   * Replaces a private field, because the decoder rejects the frame before any listener gets it.
   */
  public static void installFilter(Http2ConnectionHandler http2) {
    try {
      Field field = DefaultHttp2ConnectionDecoder.class.getDeclaredField("frameReader");
      field.setAccessible(true);
      field.set(
          http2.decoder(),
          new IdleResetFilter((Http2FrameReader) field.get(http2.decoder()), http2.connection()));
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
          public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
              throws Http2Exception {
            if (connection.streamMayHaveExisted(streamId)) {
              super.onRstStreamRead(context, streamId, errorCode);
            }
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
}
