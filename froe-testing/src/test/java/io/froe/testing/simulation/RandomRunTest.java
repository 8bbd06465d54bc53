package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After a failure, {@code bin/froe simulate --seed N --trace} prints the events of that seed. */
class RandomRunTest {
  @Test
  @Tag("full")
  void seedReproducesItsRunExactly() {
    for (long seed = 1; seed <= 3; seed++) {
      RandomRun.Result first = RandomRun.runSeed(seed, Map.of(), false);
      assertThat(first.acknowledgedWriteCount()).isPositive();
      assertThat(RandomRun.runSeed(seed, Map.of(), false)).isEqualTo(first);
    }
  }

  @Test
  void keepsAllPromisesInTwentySeeds() {
    assertThat(findFailures(1, 20, /* hasWideRows= */ false)).isEmpty();
  }

  @Test
  @Tag("full")
  void keepsAllPromisesInTwoHundredSeeds() {
    assertThat(findFailures(21, 220, /* hasWideRows= */ false)).isEmpty();
  }

  @Test
  @Tag("full")
  void keepsAllPromisesWithWideRows() {
    assertThat(findFailures(21, 60, /* hasWideRows= */ true)).isEmpty();
  }

  @Test
  @Tag("full")
  void keepsAllPromisesWithASlowNameNode() {
    assertThat(
            LongStream.rangeClosed(1, 40)
                .parallel()
                .mapToObj(
                    seed ->
                        RandomRun.runSeed(
                            seed,
                            Map.of(),
                            /* isTraced= */ false,
                            /* hasWideRows= */ false,
                            /* hasCosts= */ true)))
        .allSatisfy(result -> assertThat(result.failure()).as("seed=%d", result.seed()).isNull());
  }

  @Test
  void healsWhileOneOfTwoServersHasADelayedLink() {
    assertThat(findFailures(80005522, 80005522, /* hasWideRows= */ false))
        .noneMatch(failure -> failure.contains("HEAL_TIME"));
  }

  private static List<String> findFailures(long firstSeed, long lastSeed, boolean hasWideRows) {
    return LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> RandomRun.runSeed(seed, Map.of(), false, hasWideRows))
        .filter(result -> result.failure() != null)
        .map(result -> "seed=" + result.seed() + " " + result.failure())
        .toList();
  }
}
