package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.coordinator.store.LocalMirror;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A takeover supersedes many files of the mirror, whose deletion is slow. Simulated time. */
final class MirrorCleanupTest {
  private final ControlPlane cluster = ControlPlane.startCluster(1, 4, 8, Map.of());
  private final List<String> deletedPaths = new ArrayList<>();
  private final List<String> oldPaths;

  MirrorCleanupTest() {
    for (int index = 0; index < 15; index++) {
      createTable("table-" + index);
    }
    cluster.runSeconds(1);
    oldPaths = cluster.hdfs.listFiles("/mirror/");
    assertThat(oldPaths).hasSizeGreaterThanOrEqualTo(30);
    cluster.hdfs.addFaultInjector(
        (process, operation, path) ->
            operation == FileOperation.DELETE && oldPaths.contains(path) && deletedPaths.add(path)
                ? FileFault.SLOW
                : null);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void healsAndChangesTablesDuringTheDeletion() {
    cluster.hdfs.addFaultInjector(
        (process, operation, path) ->
            operation == FileOperation.CREATE_FILE && path.startsWith("/mirror-log/")
                ? FileFault.FAIL_BEFORE
                : null);
    long logWriteCount = cluster.simulation.getProbeCount("catalog.mirror-log-written");
    cluster.awaitActiveCoordinator().crash();
    getProcess(cluster.getServer(0)).crash();

    cluster.awaitServing();
    createTable("later");

    assertThat(cluster.hdfs.listFiles("/mirror/")).containsAnyElementsOf(oldPaths);
    assertThat(cluster.simulation.getProbeCount("catalog.mirror-log-written"))
        .isEqualTo(logWriteCount);
    cluster.runSeconds(2.0 * oldPaths.size());
    assertThat(deletedPaths).containsExactlyInAnyOrderElementsOf(oldPaths);
  }

  @Test
  void copiesNoSupersededFile(@TempDir Path directory) throws IOException {
    cluster.awaitActiveCoordinator().crash();
    cluster.waitUntil(() -> !deletedPaths.isEmpty());
    LocalMirror copy = new LocalMirror(directory);

    copy.updateFrom(cluster.hdfs.connectDirectly());

    assertThat(copy.listNames())
        .anyMatch(name -> name.startsWith("state-"))
        .noneMatch(name -> oldPaths.contains("/mirror/" + name));
  }

  private void createTable(String name) {
    cluster.callAdmin(
        AdminServiceGrpc.getCreateTableMethod(),
        ControlPlane.createTableRequest(1).toBuilder().setTableId(name).build());
  }
}
