package io.froe.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.SocketTimeoutException;
import org.apache.hadoop.net.ConnectTimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActivePeerProbeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspectsAnUnreachablePeerOnlyAfterItHasAnswered(boolean wasPeerActive) {
    assertThat(ActivePeerProbe.indicatesHang(new ConnectTimeoutException(""), wasPeerActive))
        .isEqualTo(wasPeerActive);
    assertThat(ActivePeerProbe.indicatesHang(new SocketTimeoutException(), wasPeerActive)).isTrue();
  }
}
