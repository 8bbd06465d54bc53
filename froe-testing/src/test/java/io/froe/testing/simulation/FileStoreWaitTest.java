package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known waits for the file store. Each has a passing case that lacks only its trigger. */
final class FileStoreWaitTest {
  private static final String OWNER = "server-0";
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Test
  void writesAfterItsOpenLogFilesHaveLostTheirQuorums() throws IOException {
    verifyWriteAfterLossOfQuorums(/* hasNameNode= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/last-log-file-needs-namenode.md",
      withExceptions = AssertionError.class)
  void writesWithoutANameNodeAfterItsOpenLogFilesHaveLostTheirQuorums() throws IOException {
    verifyWriteAfterLossOfQuorums(/* hasNameNode= */ false);
  }

  @Test
  void deletesATableAfterSpaceOnFullDisksIsFreed() throws IOException {
    verifyDeletionAfterTakeoverOnFullDisks(/* freedBytes= */ 1L << 40);
  }

  /** A real DataNode frees this space by itself, which {@code CatalogReserveTest} shows. */
  @Test
  void deletesATableWithOnlyTheSpaceOfTheCatalogsReserve() throws IOException {
    verifyDeletionAfterTakeoverOnFullDisks(/* freedBytes= */ 16 << 20);
  }

  /** Another program has also taken the space that the reserve has released. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-disks-block-deletion.md",
      withExceptions = AssertionError.class)
  void deletesATableWhileAllDisksAreFull() throws IOException {
    verifyDeletionAfterTakeoverOnFullDisks(/* freedBytes= */ 0);
  }

  /** An HDFS file would need room for a whole block, which a full disk lacks. */
  @Test
  void startsTheCatalogsLogWithASegmentAfterARestart() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setCoordinatorCount(1).startCluster()) {
      cluster.awaitActiveCoordinator().crash();
      // The process is elected before it has followed the catalog.
      cluster.getSimulation().runFor(Duration.ofSeconds(30));
      cluster.startStoppedNodes();
      cluster.createTable();

      FileStore store = cluster.getHdfs().connectDirectly();
      assertThat(cluster.getHdfs().listFiles("/catalog/"))
          .filteredOn(path -> path.endsWith("/log-2/0000000001.log"))
          .singleElement()
          .satisfies(path -> assertThat(store.isSegment(path)).isTrue());
    }
  }

  private static void verifyWriteAfterLossOfQuorums(boolean hasNameNode) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .setDataNodeCount(9)
            .putSetting("log.directory-check-validity", "630s")
            .startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.moveAllRanges(OWNER);
      table.putRow("old", "value");
      String directory = StorePaths.getLogDirectory(cluster.getAdmin().findIncarnation(OWNER));
      cluster.getHdfs().setNameNodeAvailable(hasNameNode);
      for (String path : cluster.getHdfs().listFiles(directory)) {
        cluster.getHdfs().getReplicaNodes(path).subList(0, 2).forEach(StorageNode::kill);
      }

      assertCompletion(cluster, table.startPut("new", "value"));
    }
  }

  private static void verifyDeletionAfterTakeoverOnFullDisks(long freedBytes) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      SimulatedTable table = cluster.createTable();
      cluster.getHdfs().getNodes().forEach(node -> node.getSegmentDisk().setFreeBytes(0));
      cluster.awaitActiveCoordinator().crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
      cluster.getHdfs().getNodes().forEach(node -> node.getSegmentDisk().setFreeBytes(freedBytes));

      assertCompletion(cluster, cluster.getClient().deleteTable(table.getName()));
    }
  }

  private static void assertCompletion(SimulatedCluster cluster, CompletableFuture<?> call) {
    cluster.getSimulation().tryRunUntil(call::isDone, TIMEOUT);
    assertThat(call).isCompleted();
  }
}
