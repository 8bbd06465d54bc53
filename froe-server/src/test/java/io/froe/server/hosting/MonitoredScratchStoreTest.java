package io.froe.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MonitoredScratchStoreTest {
  @Test
  void countsSlowAppendsAsOneStallUntilAnAppendIsFast() {
    try (Simulation simulation = new Simulation(1)) {
      SimulatedProcess process = simulation.createProcess("server");
      SimulatedScratchStore disk = new SimulatedScratchStore(process);
      MonitoredScratchStore store = new MonitoredScratchStore(process, disk);
      disk.setDelay(Duration.ofMillis(300));
      var unused =
          Environment.submitTask(
              process.createExecutor("writer", 1),
              () -> {
                ScratchFile file = store.createFile();
                for (int count = 0; count < 1000; count++) {
                  file.append(new byte[1], 0, 1);
                  file.writeBack();
                }
                return true;
              });

      simulation.runFor(Duration.ofSeconds(10));
      assertThat(store.getStallDuration()).isGreaterThan(Duration.ofSeconds(9));

      disk.setDelay(Duration.ofMillis(20));
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(store.getStallDuration()).isLessThan(Duration.ofMillis(30));
    }
  }
}
