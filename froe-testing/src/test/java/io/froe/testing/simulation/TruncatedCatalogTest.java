package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The catalog's files go back to an earlier content, while all other files stay. */
final class TruncatedCatalogTest {
  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(3).build();
  private final FileStore store = cluster.getHdfs().connectDirectly();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Without a mirror, as in a root that release 0.1.0 wrote. */
  @Test
  void refusesAnEmptyCatalogBesideTheFilesOfServers() throws IOException {
    cluster.startNode("coordinator-0");
    cluster.awaitActiveCoordinator();
    Map<String, byte[]> emptyCatalog = readCatalogFiles();
    cluster.startStoppedNodes();
    writeTable();
    stopCluster();
    store.delete("/mirror");

    verifyRefusal(emptyCatalog);
  }

  @Test
  void refusesAnOlderCatalogThatKnowsEveryServer() throws IOException {
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    Map<String, byte[]> olderCatalog = readCatalogFiles();
    writeTable();
    stopCluster();

    verifyRefusal(olderCatalog);
  }

  private void writeTable() throws IOException {
    SimulatedTable table = cluster.createTable("m");
    table.putRows("row", 10);
    table.flushRanges("");
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
  }

  private void stopCluster() {
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
  }

  private Map<String, byte[]> readCatalogFiles() throws IOException {
    Map<String, byte[]> contentsByPath = new TreeMap<>();
    for (String path : cluster.getHdfs().listFiles("/catalog/")) {
      contentsByPath.put(path, cluster.getHdfs().getFileBytes(path));
    }
    return contentsByPath;
  }

  private void verifyRefusal(Map<String, byte[]> catalogFiles) throws IOException {
    store.delete("/catalog");
    for (Map.Entry<String, byte[]> entry : catalogFiles.entrySet()) {
      store.createDirectories(entry.getKey().substring(0, entry.getKey().lastIndexOf('/')));
      WritableFile file = store.createDataFile(entry.getKey());
      file.write(entry.getValue(), 0, entry.getValue().length);
      file.close();
    }
    List<String> dataFiles = cluster.getHdfs().listFiles("/data");
    List<String> logFiles = cluster.getHdfs().listFiles("/logs");

    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(40));

    assertThat(cluster.findActiveCoordinator()).isEmpty();
    assertThat(cluster.getSimulation().getProbeCount("catalog.truncation-found")).isPositive();
    assertThat(cluster.getHdfs().listFiles("/data")).isNotEmpty().isEqualTo(dataFiles);
    assertThat(cluster.getHdfs().listFiles("/logs")).isEqualTo(logFiles);
  }
}
