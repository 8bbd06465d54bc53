package io.froe.rpc.server.lease;

import io.froe.transport.CallerLease;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends pings on an accepted connection, for which gRPC has no API. One is unanswered at a time.
 */
final class Http2Pinger extends Http2FrameListenerDecorator implements CallerLease.Connection {

  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;

  // Confined to the connection's thread.
  private @Nullable Runnable ackListener;
  private long shorterRoundTripNanos;

  private Http2Pinger(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    this.context = context;
    this.handler = handler;
  }

  /** Must be called on the connection's thread, after its handshake. */
  static Http2Pinger attachTo(Channel channel) {
    Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
    Http2Pinger pinger = new Http2Pinger(channel.pipeline().context(handler), handler);
    handler.decoder().frameListener(pinger);
    return pinger;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    context.executor().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Sends two pings in succession. gRPC for Java acknowledges the first as soon as it reads it, but
   * writes its queued cancellations only afterwards, before it reads again.
   */
  @Override
  public void sendPing(Runnable newAckListener) {
    long firstSendNanos = getMonotonicNanos();
    writePing(
        () -> {
          long secondSendNanos = getMonotonicNanos();
          writePing(
              () -> {
                shorterRoundTripNanos =
                    Math.min(
                        secondSendNanos - firstSendNanos, getMonotonicNanos() - secondSendNanos);
                newAckListener.run();
              });
        });
  }

  @Override
  public long getPingOverheadNanos() {
    return shorterRoundTripNanos;
  }

  private void writePing(Runnable newAckListener) {
    context
        .executor()
        .execute(
            () -> {
              ackListener = newAckListener;
              handler
                  .encoder()
                  .writePing(
                      context, /* ack= */ false, CallerLease.PING_PAYLOAD, context.newPromise());
              context.flush();
            });
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext frameContext, long payload)
      throws Http2Exception {
    Runnable pendingListener = ackListener;
    if (payload == CallerLease.PING_PAYLOAD && pendingListener != null) {
      ackListener = null;
      pendingListener.run();
    } else {
      super.onPingAckRead(frameContext, payload);
    }
  }
}
