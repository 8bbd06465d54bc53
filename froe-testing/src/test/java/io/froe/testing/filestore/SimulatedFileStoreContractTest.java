package io.froe.testing.filestore;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import org.junit.jupiter.api.AfterEach;

class SimulatedFileStoreContractTest extends FileStoreContract {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("client");

  @Override
  FileStore getStore() {
    return new SimulatedHdfs(simulation).connect(process);
  }

  @Override
  Environment getEnvironment() {
    return process;
  }

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }
}
