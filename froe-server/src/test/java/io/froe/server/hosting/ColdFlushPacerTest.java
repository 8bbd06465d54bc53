package io.froe.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Settings;
import io.froe.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ColdFlushPacerTest {
  private static final int STEADY_SYNC_MILLIS = 10;

  private final Simulation simulation = new Simulation(1);
  private final ColdFlushPacer pacer =
      new ColdFlushPacer(
          simulation.createProcess("server"),
          Settings.createFrom(Map.of("flush.recovered-bytes-per-second", "1000B")));
  private boolean hasColdRange;
  private boolean hasRunningReplay;

  @BeforeEach
  void measureBaseline() {
    runUpdates(60, STEADY_SYNC_MILLIS);
    hasColdRange = true;
  }

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void startsTwoSecondsAfterTheLastReplay() {
    hasRunningReplay = true;
    runUpdates(3, STEADY_SYNC_MILLIS);
    hasRunningReplay = false;

    runUpdates(1, STEADY_SYNC_MILLIS);
    assertThat(pacer.allowsFlush()).isFalse();
    runUpdates(1, STEADY_SYNC_MILLIS);
    assertThat(pacer.allowsFlush()).isTrue();
  }

  @Test
  void usesTheFullRateOnlyWhileSyncsAreAsFastAsBefore() {
    runUpdates(12, STEADY_SYNC_MILLIS);
    assertThat(pacer.getBytesPerSecond()).isEqualTo(1000);

    runUpdates(2, 2 * STEADY_SYNC_MILLIS);
    assertThat(pacer.getBytesPerSecond()).isEqualTo(200);
    runUpdates(600, 2 * STEADY_SYNC_MILLIS);
    assertThat(pacer.getBytesPerSecond()).isEqualTo(200);

    runUpdates(10, STEADY_SYNC_MILLIS);
    assertThat(pacer.getBytesPerSecond()).isEqualTo(1000);
  }

  private void runUpdates(int secondCount, int syncMillis) {
    for (int second = 0; second < secondCount; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      pacer.updateRate(1e6 * syncMillis, hasColdRange, hasRunningReplay);
    }
  }
}
