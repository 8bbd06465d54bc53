package io.froe.hdfs.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.apache.hadoop.net.ConnectTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActivePeerProbeTest {
  private long nowNanos;

  @Test
  void takesNoPeerForHungWhileItsEditsArrive() {
    ActivePeerProbe.HangTimer timer =
        new ActivePeerProbe.HangTimer(
            new Ticker() {
              @Override
              public long read() {
                return nowNanos;
              }
            },
            ActivePeerProbe.TRANSITION_TIMEOUT);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(timer.hasExpired(100)).isFalse();

    nowNanos += Duration.ofSeconds(34).toNanos();
    assertThat(timer.hasExpired(100)).isFalse();

    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(timer.hasExpired(100)).isTrue();
  }

  @Test
  void reportsNoHangAfterOneResponseWhileThePeerHandlesHeartbeats() {
    ActivePeerProbe.HangTimer timer =
        new ActivePeerProbe.HangTimer(Ticker.systemTicker(), Duration.ofDays(1));

    assertThat(timer.confirmsHang(/* wasPeerActive= */ false, /* hasProgress= */ true, 0))
        .isFalse();
    assertThat(timer.confirmsHang(/* wasPeerActive= */ true, /* hasProgress= */ true, 0)).isFalse();
    assertThat(timer.confirmsHang(/* wasPeerActive= */ true, /* hasProgress= */ false, 0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void reportsAHangDespiteHeartbeatsOnlyAfterSuccessiveResponses(int responseCount) {
    ActivePeerProbe.HangTimer timer =
        new ActivePeerProbe.HangTimer(Ticker.systemTicker(), Duration.ofDays(1));
    for (int index = 0; index < responseCount; index++) {
      timer.recordResponse();
    }

    for (int probeIndex = 0; probeIndex < 2; probeIndex++) {
      assertThat(timer.confirmsHang(/* wasPeerActive= */ true, /* hasProgress= */ true, 0))
          .isEqualTo(responseCount == 6);
    }
  }

  @Test
  void prefersAtMostOneOfTwoNameNodes() {
    assertThat(HeartbeatComparison.isMoreReachable(3, 2)).isTrue();
    for (int ownCount = 0; ownCount < 20; ownCount++) {
      for (int peerCount = ownCount; peerCount < 20; peerCount++) {
        assertThat(HeartbeatComparison.isMoreReachable(ownCount, peerCount)).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspectsAnUnreachablePeerOnlyAfterItHasAnswered(boolean wasPeerActive) {
    assertThat(ActivePeerProbe.indicatesHang(new ConnectTimeoutException(""), wasPeerActive))
        .isEqualTo(wasPeerActive);
    assertThat(ActivePeerProbe.indicatesHang(new SocketTimeoutException(), wasPeerActive)).isTrue();
  }
}
