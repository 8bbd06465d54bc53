package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.coordinator.store.CatalogStore;
import io.froe.runtime.filestore.ForwardingFileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby coordinator that can list the catalog's log files, but cannot read them. */
final class StandbyReadFailureTest {
  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rolling-accepts-standby-without-datanodes.md",
      withExceptions = AssertionError.class)
  void followFailsIfNoLogFileIsReadable() throws IOException {
    var unusedTable = cluster.createTable();
    SimulatedProcess process = cluster.getSimulation().createProcess("standby");
    AtomicBoolean areReadsFailing = new AtomicBoolean();
    ForwardingFileStore fileStore =
        new ForwardingFileStore(cluster.getHdfs().connect(process)) {
          @Override
          public ReadableFile openFile(String path) throws IOException {
            if (areReadsFailing.get()) {
              throw new IOException("no DataNode is reachable for path=" + path);
            }
            return super.openFile(path);
          }
        };
    CatalogStore store =
        new CatalogStore(process, cluster.getSettings(), fileStore, Optional::empty);
    // The first call loads only the snapshot.
    var unusedIndex =
        cluster.getSimulation().await(process.startTask(() -> store.followCatalog(() -> false)));

    areReadsFailing.set(true);
    boolean hasFollowed = cluster.getSimulation().await(process.startTask(() -> tryFollow(store)));

    assertThat(hasFollowed).as("followCatalog returned without a readable log file").isFalse();
  }

  private static boolean tryFollow(CatalogStore store) {
    try {
      var unused = store.followCatalog(() -> false);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
