package io.froe.storage.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.Breakpoint;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;

/** Gives each test its own {@link RangeFixture}. */
abstract class RangeTestBase {
  final RangeFixture fixture = new RangeFixture(1);
  final Simulation simulation = fixture.simulation;

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  void runUntilReached(Breakpoint breakpoint) {
    simulation.runUntil(breakpoint::isReached, Duration.ofSeconds(10));
  }

  static void runCompactions(Range range) throws IOException {
    for (int count = 0; range.needsCompaction(); count++) {
      assertThat(count).as("compactions in a row").isLessThan(5);
      range.compact(false);
    }
  }
}
