package io.froe.coordinator.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SharedStallsTest {
  @Test
  void discardsAPastPauseWhileTheFileStoreStaysSlow() {
    SharedStalls stalls = new SharedStalls(Duration.ofSeconds(15));
    Duration stall = Duration.ofSeconds(30);
    stalls.addSample(10_000, 0);

    for (int second = 1; second <= 15; second++) {
      assertThat(stalls.subtractSharedPart(stall)).isZero();
      stalls.addSample(300, SECONDS.toNanos(second));
    }

    assertThat(stalls.subtractSharedPart(stall)).isEqualTo(Duration.ofSeconds(18));
    assertThat(stalls.subtractSharedCall(stall)).isEqualTo(Duration.ofMillis(27_600));
  }
}
