package io.froe.rpc.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.froe.transport.CallerLease;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameAdapter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class Http2PingerTest {
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new Http2ConnectionHandlerBuilder()
              .frameListener(new Http2FrameAdapter())
              .gracefulShutdownTimeoutMillis(0)
              .build());
  private final Http2Pinger pinger = Http2Pinger.attachTo(channel);

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  /** gRPC for Java can send a cancellation behind the acknowledgment of a later ping. */
  @Test
  void confirmsOnlyAfterASecondPingThatFollowsTheFirstAcknowledgment() throws Http2Exception {
    AtomicInteger confirmationCount = new AtomicInteger();
    channel.releaseOutbound();

    pinger.sendPing(confirmationCount::incrementAndGet);
    for (int ackCount = 0; ackCount < 2; ackCount++) {
      channel.runPendingTasks();
      assertThat(confirmationCount).hasValue(0);
      assertThat(channel.releaseOutbound()).as("a ping was written").isTrue();
      pinger.onPingAckRead(channel.pipeline().firstContext(), CallerLease.PING_PAYLOAD);
    }

    assertThat(confirmationCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"200, 400", "400, 200"})
  void countsOnlyTheLongerRoundTripAsTimeInTransit(int firstMillis, int secondMillis)
      throws Exception {
    CallerLease lease = new CallerLease(pinger);
    lease.addCall();
    Stopwatch stopwatch = Stopwatch.createStarted();
    var unused = lease.confirmCaller();
    for (int roundTripMillis : List.of(firstMillis, secondMillis)) {
      channel.runPendingTasks();
      Thread.sleep(roundTripMillis);
      pinger.onPingAckRead(channel.pipeline().firstContext(), CallerLease.PING_PAYLOAD);
    }
    Duration age = Duration.ofNanos(lease.getAgeNanos());
    Duration elapsed = stopwatch.elapsed();

    assertThat(age).isBetween(Duration.ofMillis(400), elapsed.minusMillis(200));
  }
}
