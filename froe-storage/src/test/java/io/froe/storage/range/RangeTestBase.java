package io.froe.storage.range;

import io.froe.simulation.Breakpoint;
import io.froe.simulation.Simulation;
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
}
