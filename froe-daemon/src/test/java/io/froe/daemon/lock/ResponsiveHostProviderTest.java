package io.froe.daemon.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.froe.runtime.process.PortRange;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResponsiveHostProviderTest {
  @Test
  @Timeout(60)
  void delaysEachRoundOfAttemptsOnlyUntilTheFirstConnection() throws IOException {
    try (PortRange ports = PortRange.reservePorts(1)) {
      ResponsiveHostProvider provider =
          new ResponsiveHostProvider("127.0.0.1:" + ports.getFirstPort());
      provider.next(Long.MAX_VALUE);

      Stopwatch stopwatch = Stopwatch.createStarted();
      provider.next(200);
      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(200));

      provider.onConnected();
      assertThat(provider.next(Long.MAX_VALUE).getPort()).isEqualTo(ports.getFirstPort());
    }
  }
}
