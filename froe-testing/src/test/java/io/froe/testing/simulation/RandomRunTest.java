package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After a failure, {@code bin/froe simulate --seed N --trace} prints the events of that seed. */
class RandomRunTest {
  private static final ImmutableMap<String, String> SEGMENT_SETTINGS =
      ImmutableMap.of("log.use-segments", "true");

  @Test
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
  void healsWhileOneOfTwoServersHasADelayedLink() {
    assertThat(findFailures(80005522, 80005522, /* hasWideRows= */ false))
        .noneMatch(failure -> failure.contains("HEAL_TIME"));
  }

  @Test
  void keepsAllPromisesWithSegments() {
    assertThat(findFailures(1, 3, SEGMENT_SETTINGS, /* hasWideRows= */ false)).isEmpty();
  }

  @Test
  @Tag("full")
  void keepsAllPromisesWithSegmentsInFortySeeds() {
    assertThat(findFailures(4, 43, SEGMENT_SETTINGS, /* hasWideRows= */ false)).isEmpty();
  }

  private static List<String> findFailures(long firstSeed, long lastSeed, boolean hasWideRows) {
    return findFailures(firstSeed, lastSeed, Map.of(), hasWideRows);
  }

  private static List<String> findFailures(
      long firstSeed, long lastSeed, Map<String, String> settings, boolean hasWideRows) {
    return LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> RandomRun.runSeed(seed, settings, false, hasWideRows))
        .filter(result -> result.failure() != null)
        .map(result -> "seed=" + result.seed() + " " + result.failure())
        .toList();
  }
}
