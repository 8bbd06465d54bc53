package io.froe.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameAdapter;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class Http2PingerTest {
  /** gRPC for Java can send a cancellation behind the acknowledgment of a later ping. */
  @Test
  void confirmsOnlyAfterASecondPingThatFollowsTheFirstAcknowledgment() throws Http2Exception {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new Http2ConnectionHandlerBuilder()
                .frameListener(new Http2FrameAdapter())
                .gracefulShutdownTimeoutMillis(0)
                .build());
    Http2Pinger pinger = Http2Pinger.attachTo(channel);
    AtomicInteger confirmationCount = new AtomicInteger();
    channel.releaseOutbound();

    pinger.sendPing(confirmationCount::incrementAndGet);
    for (int ackCount = 0; ackCount < 2; ackCount++) {
      channel.runPendingTasks();
      assertThat(confirmationCount).hasValue(0);
      assertThat(channel.releaseOutbound()).as("a ping was written").isTrue();
      pinger.onPingAckRead(channel.pipeline().firstContext(), Http2Pinger.PAYLOAD);
    }

    assertThat(confirmationCount).hasValue(1);
    channel.finishAndReleaseAll();
  }
}
