package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskRankingTest {
  private final DiskRanking ranking = new DiskRanking(Duration.ofMillis(150));

  @Test
  void findsOutliersAboveTheMinimumDelay() {
    assertThat(findSlowIndexes(2, 100, 8000, 3)).containsExactly(2);
    assertThat(findSlowIndexes(2, 8000, 8000, 3)).containsExactly(1, 2);
  }

  @Test
  void findsNoSlowDiskWhileAllAreBusy() {
    assertThat(findSlowIndexes(400, 900, 500, 700)).isEmpty();
  }

  @Test
  void keepsADiskSlowUntilItReportsANormalDelay() {
    assertThat(findSlowIndexes(8000, 2, 2)).containsExactly(0);
    assertThat(ranking.isSlow("node-0", Duration.ofHours(1).toNanos())).isTrue();
    assertThat(findSlowIndexes(2, 2, 2)).isEmpty();
  }

  private List<Integer> findSlowIndexes(long... delayMillis) {
    for (int index = 0; index < delayMillis.length; index++) {
      ranking.recordDelay("node-" + index, Duration.ofMillis(delayMillis[index]), 0);
    }
    return IntStream.range(0, delayMillis.length)
        .filter(index -> ranking.isSlow("node-" + index, 0))
        .boxed()
        .toList();
  }
}
