package io.froe.rpc.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameAdapter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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

  /** Otherwise the acknowledgment of an older ping would confirm a caller for a later time. */
  @Test
  void completesEachOfOverlappingPingsOnlyByItsOwnAcknowledgment() throws Http2Exception {
    List<String> completedPings = new ArrayList<>();
    channel.releaseOutbound();
    for (String name : List.of("first", "second")) {
      pinger.sendPing(() -> completedPings.add(name));
      channel.runPendingTasks();
      assertThat(channel.releaseOutbound()).as("a ping was written").isTrue();
    }

    pinger.onPingAckRead(channel.pipeline().firstContext(), Http2Pinger.PAYLOAD + 1);
    assertThat(completedPings).isEmpty();
    pinger.onPingAckRead(channel.pipeline().firstContext(), Http2Pinger.PAYLOAD);
    assertThat(completedPings).containsExactly("first");
    pinger.onPingAckRead(channel.pipeline().firstContext(), Http2Pinger.PAYLOAD);
    assertThat(completedPings).containsExactly("first", "second");
  }
}
