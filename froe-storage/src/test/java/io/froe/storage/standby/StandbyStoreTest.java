package io.froe.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.protocol.LogPosition;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A recovery splits the log from the reported position, so that must cover every update once. */
class StandbyStoreTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("standby");
  private final StandbyStore store =
      new StandbyStore(
          process,
          Settings.DEFAULTS,
          new MemoryPool(process, MemoryPlan.createFrom(Settings.DEFAULTS), cacheBytes -> {}),
          new SimulatedScratchStore(process));

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void refusesAnUpdateAfterAGap() throws IOException {
    sendUpdate(0);

    assertThatIOException().isThrownBy(() -> sendUpdate(2)).withMessageContaining("updateIndex=2");
    assertThat(store.createReports().get(0).getPosition()).isEqualTo(createPosition(0));
  }

  @Test
  void ignoresARepeatedUpdate() throws IOException {
    sendUpdate(0);
    sendUpdate(1);
    sendUpdate(0);

    assertThat(store.createReports().get(0).getPosition()).isEqualTo(createPosition(1));
  }

  private void sendUpdate(int index) throws IOException {
    StandbyUpdate update =
        StandbyUpdate.newBuilder()
            .setOwner(1)
            .setStreamId(1)
            .setUpdateIndex(index)
            .setPosition(createPosition(index))
            .build();
    simulation.await(store.appendEdits(List.of(update)));
  }

  private static LogPosition createPosition(int updateIndex) {
    return LogPosition.newBuilder().setFileNumber(1 + updateIndex).build();
  }
}
