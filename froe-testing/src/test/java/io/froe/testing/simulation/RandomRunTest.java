package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RandomRunTest {
  @Test
  void seedReproducesItsRunExactly() {
    for (long seed = 1; seed <= 3; seed++) {
      RandomRun.Result first = RandomRun.runSeed(seed, Map.of(), false);
      assertThat(first.failure()).isNull();
      assertThat(first.acknowledgedWriteCount()).isPositive();
      assertThat(RandomRun.runSeed(seed, Map.of(), false)).isEqualTo(first);
    }
  }
}
