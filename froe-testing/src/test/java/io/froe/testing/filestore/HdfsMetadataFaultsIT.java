package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.froe.cli.cluster.Node;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.storage.filestore.HdfsDefaults;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.protocolPB.QJournalProtocolPB;
import org.apache.hadoop.hdfs.qjournal.protocolPB.QJournalProtocolTranslatorPB;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replaced NameNodes, old JournalNode disks and shared directories, on one highly available HDFS.
 */
@Tag("full")
class HdfsMetadataFaultsIT {
  @TempDir private static Path clusterDirectory;
  private static HdfsFixture hdfs;
  private static List<Node> journalNodes;

  @BeforeAll
  static void startHdfs() throws IOException {
    hdfs = new HdfsFixture(clusterDirectory, 3, /* isHighlyAvailable= */ true);
    journalNodes = hdfs.cluster.getNodes(Role.JOURNALNODE);
    hdfs.store.createDirectories("/");
  }

  @BeforeEach
  void startStoppedNodes() throws IOException {
    hdfs.startNodes(hdfs.cluster.getNodes());
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  /** A NameNode cannot tell paused JournalNodes from a partition in which it has been replaced. */
  @Test
  void decidesNothingWithoutTheJournalNodes() throws Exception {
    WritableFile file = hdfs.store.createDataFile("/closed");
    file.write(new byte[512], 0, 512);
    file.close();
    List<Path> blockFiles = new ArrayList<>();
    for (Node node : hdfs.cluster.getNodes(Role.DATANODE)) {
      blockFiles.add(hdfs.findBlockFile(node, "/closed"));
    }
    hdfs.store.createDirectories("/log");
    WritableFile openFile = hdfs.store.createLogFile("/log/open", 512, Set.of());
    List<Future<Boolean>> calls;
    for (Node node : journalNodes) {
      hdfs.cluster.pauseNode(node.name());
    }
    try {
      calls =
          List.of(
              startCall(() -> hdfs.store.listDirectory("/log").size() == 1),
              startCall(() -> hdfs.store.listLogReplicas("/log/open").isEmpty()),
              startCall(() -> !hdfs.store.isFileClosed("/log/open")),
              startCall(() -> !hdfs.store.exists("/missing")),
              startCall(() -> !hdfs.store.confirmDurable("/missing")),
              startCall(
                  () ->
                      catchThrowable(() -> hdfs.store.openFile("/missing"))
                          instanceof FileNotFoundException),
              startCall(
                  () ->
                      catchThrowable(() -> hdfs.store.rename("/missing", "/other"))
                          instanceof FileNotFoundException),
              startCall(() -> catchThrowable(() -> hdfs.store.delete("/closed")) == null));

      Thread.sleep(4000);

      assertSoftly(
          softly -> {
            softly.assertThat(calls.stream().map(Future::isDone).toList()).containsOnly(false);
            softly.assertThat(blockFiles).allMatch(Files::exists);
          });
    } finally {
      for (Node node : journalNodes) {
        hdfs.cluster.resumeNode(node.name());
      }
    }
    calls.forEach(call -> assertThat(call).succeedsWithin(TIMEOUT).isEqualTo(true));
    Polling.waitUntil(
        "the replicas are deleted", TIMEOUT, () -> blockFiles.stream().noneMatch(Files::exists));
    openFile.abort();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEditsThatOnlyALateJournalNodeHas(boolean isEmpty, @TempDir Path image)
      throws IOException {
    Node damaged = journalNodes.get(0);
    Node late = journalNodes.get(1);
    Node stale = journalNodes.get(2);
    awaitFullJournalQuorum();
    if (!isEmpty) {
      hdfs.cluster.pauseNode(damaged.name());
      FileUtils.copyDirectory(damaged.dataDirectory().toFile(), image.toFile());
      hdfs.cluster.resumeNode(damaged.name());
    }
    hdfs.killNodes(List.of(stale));
    String path = "/acknowledged-" + isEmpty;
    hdfs.store.createDirectories(path);
    hdfs.killNodes(hdfs.cluster.getNodes(Role.NAMENODE));
    hdfs.killNodes(List.of(damaged, late));
    FileUtils.cleanDirectory(damaged.dataDirectory().toFile());
    FileUtils.copyDirectory(image.toFile(), damaged.dataDirectory().toFile());

    hdfs.cluster.startNode(damaged.name());
    hdfs.cluster.startNode(stale.name());
    assertThat(hdfs.cluster.awaitListening(damaged.name(), TIMEOUT)).isTrue();
    // Its note proves that its disk is current, so it needs no peer.
    Polling.waitUntil(stale.name() + " votes", TIMEOUT, () -> isAnsweringNameNodes(stale));
    assertThat(Polling.pollUntil(Duration.ofSeconds(2), () -> isAnsweringNameNodes(damaged)))
        .isFalse();

    hdfs.cluster.startNode(late.name());
    Polling.waitUntil(damaged.name() + " votes", TIMEOUT, () -> isAnsweringNameNodes(damaged));
    hdfs.killNodes(List.of(late));
    hdfs.startNodes(hdfs.cluster.getNodes(Role.NAMENODE));
    assertThat(hdfs.store.exists(path)).isTrue();
  }

  /** With {@code storageKey}, the processes share only that directory. */
  @ParameterizedTest
  @CsvSource({"datanode-0, ,", "datanode-0, hdfs.dfs.datanode.data.dir, blocks", "zookeeper-0, ,"})
  void refusesASecondProcessInTheSameDirectory(
      String name, String storageKey, String storageName, @TempDir Path directory)
      throws Exception {
    Node node = hdfs.cluster.getNode(name);
    Map<String, String> values =
        new HashMap<>(
            ConfigFiles.readProperties(clusterDirectory.resolve("conf/" + name + ".properties")));
    values.put("node.host", "127.0.0.2");
    values.remove("logging.file");
    if (storageKey != null) {
      values.put("node.directory", directory.toString());
      values.put(storageKey, node.dataDirectory().resolve(storageName).toString());
    }
    Path configFile = directory.resolve("second.properties");
    ConfigFiles.writeProperties(configFile, values);
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder("../bin/froe", node.role().toString(), "--config", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.onExit()).succeedsWithin(TIMEOUT);
    } finally {
      process.destroyForcibly();
    }

    assertThat(outputFile).content().contains("is in use by another " + node.role() + " process");
  }

  /** Waits until the active NameNode has started its latest segment on every JournalNode. */
  private static void awaitFullJournalQuorum() throws IOException {
    Polling.waitUntil(
        "all JournalNodes have the same open segment",
        TIMEOUT,
        () -> {
          List<Optional<String>> names =
              journalNodes.stream().map(HdfsMetadataFaultsIT::findOpenSegment).distinct().toList();
          return names.size() == 1 && names.get(0).isPresent();
        });
  }

  private static Optional<String> findOpenSegment(Node journalNode) {
    return Stream.of(journalNode.dataDirectory().resolve("journal/froe/current").toFile().list())
        .filter(name -> name.matches("edits_inprogress_[0-9]+"))
        .max(Comparator.naturalOrder());
  }

  private static boolean isAnsweringNameNodes(Node journalNode) {
    Configuration configuration = HdfsDefaults.createConfiguration(hdfs.settings);
    RPC.setProtocolEngine(configuration, QJournalProtocolPB.class, ProtobufRpcEngine2.class);
    try (QJournalProtocolTranslatorPB client =
        new QJournalProtocolTranslatorPB(
            RPC.getProxy(
                QJournalProtocolPB.class,
                RPC.getProtocolVersion(QJournalProtocolPB.class),
                new InetSocketAddress(journalNode.host(), journalNode.port()),
                configuration))) {
      return client.getJournalState(HdfsDefaults.NAMESERVICE, null).hasLastPromisedEpoch();
    } catch (IOException e) {
      return false;
    }
  }

  private static Future<Boolean> startCall(Callable<Boolean> call) {
    FutureTask<Boolean> task = new FutureTask<>(call);
    new Thread(task).start();
    return task;
  }
}
