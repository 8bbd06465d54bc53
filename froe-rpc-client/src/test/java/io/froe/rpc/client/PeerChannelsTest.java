package io.froe.rpc.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PeerChannelsTest extends Ticker {
  private long nowNanos;

  @Override
  public long read() {
    return nowNanos;
  }

  @Test
  void closesOnlyTheChannelsOfReplacedPeers() {
    // These channels carry no call, so they never connect.
    try (PeerChannels<Integer> peers =
        new PeerChannels<>(
            key ->
                Grpc.newChannelBuilder("127.0.0.1:1", InsecureChannelCredentials.create()).build(),
            this)) {
      ManagedChannel usedChannel = peers.getChannel(0);
      List<ManagedChannel> channels = new ArrayList<>();
      for (int key = 1; key <= 20; key++) {
        nowNanos += Duration.ofMinutes(20).toNanos();
        channels.add(peers.getChannel(key));
        assertThat(peers.getChannel(0)).isSameAs(usedChannel);
      }

      assertThat(channels.subList(0, 12)).allMatch(ManagedChannel::isShutdown);
      assertThat(channels.subList(16, 20)).noneMatch(ManagedChannel::isShutdown);
      assertThat(List.of(usedChannel, peers.getChannel(1))).noneMatch(ManagedChannel::isShutdown);
    }
  }
}
