package io.froe.rpc.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import io.froe.runtime.Failures;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.FullHttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpObject;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpRequest;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponseStatus;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpVersion;
import io.grpc.netty.shaded.io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time. All state belongs to its network thread.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);

  /** Closes the connection after its next response, or soon if it is idle. */
  static final Object DRAIN_EVENT = new Object();

  private static final String CONTENT_POLICY = "default-src 'self'; frame-ancestors 'none'";

  /**
   * A busy sender's next request arrives within this time, and its response announces the close.
   */
  private static final Duration DRAIN_IDLE_TIMEOUT = Duration.ofMillis(250);

  /** Returns the response, or throws an {@link HttpFailure}. */
  interface Router {
    CompletableFuture<Response> routeRequest(String method, Exchange exchange);
  }

  private final Channel channel;
  private final SenderPinger pinger;
  private final HttpTimeouts timeouts;
  private final Router router;

  /** Null between requests. */
  private @Nullable Exchange exchange;

  private boolean isBodyPending;
  private boolean isLastRequest;
  private boolean isDraining;
  private long bodyDeadlineNanos;
  private @Nullable Future<?> timer;

  HttpConnection(Channel channel, SenderPinger pinger, HttpTimeouts timeouts, Router router) {
    this.channel = channel;
    this.pinger = pinger;
    this.timeouts = timeouts;
    this.router = router;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals(DRAIN_EVENT)) {
      isDraining = true;
      if (exchange == null) {
        setTimer(DRAIN_IDLE_TIMEOUT, channel::close);
      }
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    setTimer(timeouts.stall(), channel::close);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.senderLoss.completeExceptionally(
          new HttpFailure(HTTP_UNAVAILABLE, "the sender has closed the connection"));
    }
    abortBody("the connection is closed");
    cancelTimer();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("Closing the connection of {}", channel.remoteAddress(), cause);
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      if (exchange == null && !isLastRequest) {
        startExchange(request);
      } else {
        // A sender that pipelines repeats its unanswered requests on a new connection.
        isLastRequest = true;
      }
    } else if (exchange != null && isBodyPending) {
      acceptContent(exchange, (HttpContent) message);
    }
  }

  private void startExchange(HttpRequest request) {
    Exchange started;
    try {
      if (request.decoderResult().isFailure()) {
        throw new HttpFailure(
            HTTP_BAD_REQUEST,
            "invalid HTTP request: " + request.decoderResult().cause().getMessage());
      }
      started =
          new Exchange(
              request,
              pinger.createCaller(/* isFetch= */ request.headers().contains("Sec-Fetch-Mode")));
    } catch (HttpFailure e) {
      isLastRequest = true;
      writeResponse(describeFailure(e)).addListener(unused -> channel.close());
      return;
    }
    exchange = started;
    isBodyPending = true;
    isLastRequest = !HttpUtil.isKeepAlive(request);
    bodyDeadlineNanos = System.nanoTime() + timeouts.transfer().toNanos();
    setBodyTimer();
    CompletableFuture<Response> response =
        CompletableFuture.completedFuture(started)
            .thenCompose(unused -> router.routeRequest(request.method().name(), started))
            .exceptionally(HttpConnection::describeFailure);
    if (HttpUtil.is100ContinueExpected(request)) {
      if (response.isDone()) {
        abortBody("the request is refused");
      } else {
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
    response.thenAcceptAsync(result -> sendResponse(started, result), channel.eventLoop());
  }

  /** The rest of a refused body is discarded, because a reset could hide the response. */
  private void acceptContent(Exchange current, HttpContent content) {
    if (content.decoderResult().isFailure()) {
      abortBody("its chunks are invalid");
      return;
    }
    if (current.bodyConsumer != null && !current.bodyEnd.isDone()) {
      try {
        current.bodyConsumer.accept(content.content().nioBuffer());
      } catch (RuntimeException e) {
        current.bodyEnd.completeExceptionally(e);
      }
    }
    if (content instanceof LastHttpContent) {
      finishBody(current);
      current.bodyEnd.complete(null);
    } else {
      setBodyTimer();
    }
  }

  private void abortBody(String cause) {
    Exchange current = exchange;
    if (current != null && isBodyPending) {
      isLastRequest = true;
      finishBody(current);
      // Senders repeat a request after 503, but drop it after 408.
      current.bodyEnd.completeExceptionally(
          new HttpFailure(HTTP_UNAVAILABLE, "the body is incomplete: " + cause));
    }
  }

  private void finishBody(Exchange current) {
    isBodyPending = false;
    cancelTimer();
    current.addCompletionListener(this::finishExchange);
  }

  private void finishExchange() {
    exchange = null;
    if (isLastRequest || !channel.isActive()) {
      channel.close();
    } else {
      setTimer(isDraining ? DRAIN_IDLE_TIMEOUT : timeouts.idle(), channel::close);
    }
  }

  private void sendResponse(Exchange current, Response response) {
    isLastRequest |= isDraining;
    Future<?> writeTimer = scheduleTask(timeouts.transfer(), channel::close);
    writeResponse(response)
        .addListener(
            unused -> {
              writeTimer.cancel(false);
              current.completion.complete(null);
            });
  }

  private ChannelFuture writeResponse(Response response) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    response.headers().forEach(message.headers()::set);
    message
        .headers()
        .set("Content-Security-Policy", CONTENT_POLICY)
        .set("X-Content-Type-Options", "nosniff")
        .set("Cache-Control", "no-store");
    HttpUtil.setContentLength(message, response.body().length);
    HttpUtil.setKeepAlive(message, !isLastRequest);
    pinger.prepareResponse();
    return channel.writeAndFlush(message);
  }

  private static Response describeFailure(Throwable failure) {
    if (Failures.unwrapFailure(failure) instanceof HttpFailure refusal) {
      Response response = Response.createText(refusal.getStatus(), refusal.getMessage());
      return refusal.getStatus() == HTTP_UNAUTHORIZED
          ? response.withHeader("WWW-Authenticate", "Bearer")
          : response;
    }
    logger.warn("An HTTP request failed", failure);
    return Response.createText(HTTP_UNAVAILABLE, "the request failed; see the log of this node");
  }

  private void setBodyTimer() {
    setTimer(
        Comparators.min(timeouts.stall(), Duration.ofNanos(bodyDeadlineNanos - System.nanoTime())),
        () ->
            abortBody(
                "it paused for %d s, or took %d s"
                    .formatted(timeouts.stall().toSeconds(), timeouts.transfer().toSeconds())));
  }

  private void setTimer(Duration delay, Runnable task) {
    cancelTimer();
    timer = scheduleTask(delay, task);
  }

  private Future<?> scheduleTask(Duration delay, Runnable task) {
    return channel.eventLoop().schedule(task, delay.toNanos(), NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
