package io.froe.rpc.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.transport.CallerLease;
import io.froe.transport.RemoteCaller;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives a {@link CallerLease} the pings that HTTP/1.1 lacks.
 *
 * <p>A ping is the next byte of the response. The sender's kernel acknowledges it only while the
 * socket is open, and otherwise resets the connection. All responses start with the same nine
 * bytes; further pings continue these to an interim response. See {@code
 * docs/internals/late-requests.md}. All state belongs to the connection's network thread.
 */
final class SenderPinger extends ChannelOutboundHandlerAdapter {
  private static final long ACK_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final String COMMON_PREFIX = "HTTP/1.1 ";
  private static final String INTERIM_RESPONSE = COMMON_PREFIX + "100 Continue\r\nFroe-Ping: .";

  /** Node's fetch fails on a 100 that it did not ask for, and Python takes a 102 as final. */
  private static final String FETCH_INTERIM_RESPONSE =
      COMMON_PREFIX + "102 Processing\r\nFroe-Ping: .";

  private record Waiter(long minConfirmedNanos, CallerLease.ConfirmationListener listener) {}

  private final Channel channel;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** A time at which the sender had not abandoned the current request. */
  private long evidenceNanos = System.nanoTime() - ACK_TIMEOUT_NANOS;

  private final AtomicLong responseCount = new AtomicLong();
  private String interimResponse = INTERIM_RESPONSE;
  private int pingCount;
  private long pingNanos;
  private boolean isAckPending;
  private boolean isPollScheduled;

  /** The bytes at the start of the next write that pings have already sent. */
  private int skipCount;

  SenderPinger(Channel channel) {
    this.channel = channel;
  }

  /** Returns the sender of the request that the next response answers. */
  RemoteCaller createCaller(boolean isFetch) {
    interimResponse = isFetch ? FETCH_INTERIM_RESPONSE : INTERIM_RESPONSE;
    RequestConnection connection = new RequestConnection();
    return new RemoteCaller(new CallerLease(connection), () -> !connection.isOpen());
  }

  /** Must immediately precede the write of a final response. */
  void prepareResponse() {
    if (pingCount > COMMON_PREFIX.length()) {
      sendText(
          interimResponse.substring(Math.min(pingCount, interimResponse.length())) + "\r\n\r\n");
    } else {
      skipCount = pingCount;
    }
    pingCount = 0;
    isAckPending = false;
    waiters.clear();
    responseCount.incrementAndGet();
    // The sender starts its next request only after this response.
    evidenceNanos = System.nanoTime();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ((ByteBuf) message).skipBytes(skipCount);
    skipCount = 0;
    context.write(message, promise);
  }

  private void confirmSender() {
    long nowNanos = System.nanoTime();
    if (waiters.isEmpty()) {
      return;
    }
    TcpState state = TcpState.readState(channel);
    if (!state.isEstablished()) {
      channel.close();
      return;
    }
    if (isAckPending && state.isAllDataAcknowledged()) {
      isAckPending = false;
      evidenceNanos = pingNanos;
    }
    while (!waiters.isEmpty() && evidenceNanos - waiters.element().minConfirmedNanos >= 0) {
      waiters.remove().listener.onConfirmed(evidenceNanos, state.roundTripNanos());
    }
    if (waiters.isEmpty()) {
      return;
    }
    if (!isAckPending) {
      int index = Math.min(pingCount++, interimResponse.length() - 1);
      pingNanos = System.nanoTime();
      sendText(interimResponse.substring(index, index + 1));
      isAckPending = true;
    } else if (nowNanos - pingNanos > ACK_TIMEOUT_NANOS) {
      channel.close();
    }
    if (!isPollScheduled) {
      isPollScheduled = true;
      channel.eventLoop().schedule(this::pollAcknowledgment, POLL_INTERVAL.toNanos(), NANOSECONDS);
    }
  }

  private void pollAcknowledgment() {
    isPollScheduled = false;
    confirmSender();
  }

  private void sendText(String text) {
    if (channel.isActive()) {
      channel.pipeline().context(this).writeAndFlush(Unpooled.copiedBuffer(text, US_ASCII));
    }
  }

  /** The connection for the duration of one request. Thread-safe. */
  private final class RequestConnection implements CallerLease.Connection {
    private final long requestIndex = responseCount.get();

    @Override
    public long getMonotonicNanos() {
      return System.nanoTime();
    }

    @Override
    public boolean isOpen() {
      return requestIndex == responseCount.get() && channel.isActive();
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
      channel.eventLoop().schedule(task, delay.toNanos(), NANOSECONDS);
    }

    @Override
    public void confirmCaller(long minConfirmedNanos, CallerLease.ConfirmationListener listener) {
      channel
          .eventLoop()
          .execute(
              () -> {
                if (isOpen()) {
                  waiters.add(new Waiter(minConfirmedNanos, listener));
                  confirmSender();
                }
              });
    }
  }
}
