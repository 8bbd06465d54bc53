package io.froe.rpc.server.http2;

import static io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.froe.transport.security.AccessPolicy;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.internal.GrpcUtil;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Error;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Ends a call with a true status wherever gRPC would reset its stream: at its deadline, for {@link
 * UnsentResponseLimiter}, after a stream error, and at a shutdown.
 *
 * <p>Clients report a reset as {@code CANCELLED}. That would mean "not applied" for a write, and
 * Google's Node client takes it for the successful end of a scan. Closing the call does not
 * suffice, because its trailers queue behind its unsent messages. The trailers written here do not.
 *
 * <p>One instance reads the outbound frames of one connection, on its thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The writer of a frame holds its promise.
public final class ResetReplacer extends ChannelOutboundHandlerAdapter {
  private static final AsciiString TIMEOUT_HEADER = AsciiString.of(GrpcUtil.TIMEOUT);
  private static final int TYPE_OFFSET = 3;
  private static final int FLAGS_OFFSET = 4;
  private static final int STREAM_ID_OFFSET = 5;

  private final Http2ConnectionHandler http2;
  private final Http2Connection.PropertyKey callKey;

  /** The bytes of the current frame that are still to be written. */
  private int remainingFrameBytes;

  /** A call whose client has been sent no status. */
  private record OpenCall(CharSequence path, @Nullable CharSequence timeout, long startNanos) {
    Status createStatus() {
      return isExpired()
          ? Status.DEADLINE_EXCEEDED.withDescription("the deadline passed before the call ended")
          : createAbortStatus(path.toString().substring(1));
    }

    private boolean isExpired() {
      if (timeout == null) {
        return false;
      }
      Metadata headers = new Metadata();
      headers.put(
          Metadata.Key.of(GrpcUtil.TIMEOUT, Metadata.ASCII_STRING_MARSHALLER), timeout.toString());
      try {
        Long timeoutNanos = headers.get(GrpcUtil.TIMEOUT_KEY);
        return timeoutNanos != null && System.nanoTime() - startNanos >= timeoutNanos;
      } catch (IllegalArgumentException e) {
        return false; // The malformed header is the cause of the reset.
      }
    }
  }

  private ResetReplacer(Http2ConnectionHandler http2) {
    this.http2 = http2;
    callKey = http2.connection().newKey();
  }

  public static void installHandler(Http2ConnectionHandler http2) {
    http2.decoder().frameListener(new ResetReplacer(http2).new CallRecorder());
  }

  /** Returns the status of a call that the server ends although its service may have run it. */
  public static Status createAbortStatus(String fullMethodName) {
    return AccessPolicy.isReadOnly(fullMethodName)
        ? Status.UNAVAILABLE.withDescription(
            "the server discarded the rest of the response; resume after the last complete row")
        : Status.UNKNOWN.withDescription(
            "the server discarded the response; the request may have been applied");
  }

  /** Netty writes a frame's header in one buffer, and a reset in a buffer of its own. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf bytes) {
      int index = bytes.readerIndex() + remainingFrameBytes;
      while (index < bytes.writerIndex()) {
        inspectFrame(context, bytes, index);
        index += FRAME_HEADER_LENGTH + bytes.getUnsignedMedium(index);
      }
      remainingFrameBytes = index - bytes.writerIndex();
    }
    context.write(message, promise);
  }

  private void inspectFrame(ChannelHandlerContext context, ByteBuf bytes, int index) {
    byte type = bytes.getByte(index + TYPE_OFFSET);
    boolean isReset = type == Http2FrameTypes.RST_STREAM;
    boolean isTrailers =
        type == Http2FrameTypes.HEADERS
            && (bytes.getByte(index + FLAGS_OFFSET) & Http2Flags.END_STREAM) != 0;
    Http2Stream stream =
        isReset || isTrailers
            ? http2.connection().stream(bytes.getInt(index + STREAM_ID_OFFSET))
            : null;
    if (stream == null) {
      return;
    }
    OpenCall call = stream.removeProperty(callKey);
    if (isReset && call != null) {
      writeTrailers(context, stream, call.createStatus());
    }
    int codeIndex = index + FRAME_HEADER_LENGTH;
    if (isReset && (call != null || bytes.getInt(codeIndex) == Http2Error.CANCEL.code())) {
      // After trailers, this code only stops the request, and leaves the status valid.
      bytes.setInt(codeIndex, (int) Http2Error.NO_ERROR.code());
    }
  }

  private void writeTrailers(ChannelHandlerContext context, Http2Stream stream, Status status) {
    Http2Headers trailers = new DefaultHttp2Headers();
    if (!stream.isHeadersSent()) {
      trailers.status("200").add("content-type", GrpcUtil.CONTENT_TYPE_GRPC);
    }
    trailers.addInt("grpc-status", status.getCode().value());
    trailers.add("grpc-message", status.getDescription());
    http2
        .encoder()
        .frameWriter()
        .writeHeaders(
            context, stream.id(), trailers, 0, /* endStream= */ true, context.newPromise());
  }

  private final class CallRecorder extends Http2FrameListenerDecorator {
    private boolean isInPipeline;

    CallRecorder() {
      super(http2.decoder().frameListener());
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
      if (!isInPipeline) {
        isInPipeline = true;
        context.pipeline().addBefore(context.name(), null, ResetReplacer.this);
      }
      CharSequence path = headers.path();
      if (path != null && !path.isEmpty()) {
        OpenCall call = new OpenCall(path, headers.get(TIMEOUT_HEADER), System.nanoTime());
        http2.connection().stream(streamId).setProperty(callKey, call);
      }
      super.onHeadersRead(
          context, streamId, headers, dependency, weight, isExclusive, padding, isEndOfStream);
    }
  }
}
