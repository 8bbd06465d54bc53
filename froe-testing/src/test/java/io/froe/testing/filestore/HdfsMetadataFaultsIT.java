package io.froe.testing.filestore;

import static com.google.common.base.Preconditions.checkState;
import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.net.httpserver.HttpServer;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.hdfs.datanode.DiskRollbackGuard;
import io.froe.log.LogOutputs;
import io.froe.log.format.Chunks;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.Ports;
import io.froe.testing.cluster.FailingDaemon;
import io.froe.testing.cluster.StalledEditLogPlugin;
import io.froe.testing.cluster.TestClusters;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.filefilter.NameFileFilter;
import org.apache.commons.io.filefilter.TrueFileFilter;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryUntilElapsed;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.NameNodeProxies;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.qjournal.protocolPB.QJournalProtocolPB;
import org.apache.hadoop.hdfs.qjournal.protocolPB.QJournalProtocolTranslatorPB;
import org.apache.hadoop.hdfs.server.namenode.ha.proto.HAZKInfoProtos.ActiveNodeInfo;
import org.apache.hadoop.hdfs.server.protocol.NamenodeProtocol;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.functional.ConsumerRaisingIOE;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults of NameNodes, JournalNodes and ZooKeeper, on one highly available HDFS. */
@Tag("full")
class HdfsMetadataFaultsIT {
  /** A loopback address on which no node listens. */
  private static final String OTHER_HOST = "127.0.0.2";

  private static Path clusterDirectory;
  private static HdfsFixture hdfs;
  private static List<Node> journalNodes;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    // Every daemon must accept such a path. The POSIX locale has no other letters than ASCII's.
    boolean isUtf8 = System.getProperty("sun.jnu.encoding").equals("UTF-8");
    clusterDirectory = directory.resolve(isUtf8 ? "my zürich" : "my cluster");
    hdfs = new HdfsFixture(clusterDirectory, 3, /* isHighlyAvailable= */ true);
    FileUtils.copyDirectory(
        clusterDirectory.resolve("conf").toFile(),
        clusterDirectory.resolve("initial-conf").toFile());
    journalNodes = hdfs.cluster.getNodes(Role.JOURNALNODE);
    hdfs.store.createDirectories("/");
  }

  @BeforeEach
  void startStoppedNodes() throws IOException {
    // Some tests start a node with other settings.
    FileUtils.copyDirectory(
        clusterDirectory.resolve("initial-conf").toFile(),
        clusterDirectory.resolve("conf").toFile());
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
    Quorum quorum = LogOutputs.getQuorum(hdfs.settings);
    WritableFile unpublishedSegment =
        hdfs.store.createSegment("/unpublished", 512, quorum, Set.of());
    WritableFile segment = hdfs.store.createSegment("/segment", 512, quorum, Set.of());
    segment.write(Chunks.addChecksums(new byte[512], 0), 0, 512);
    segment.close();
    hdfs.findSegmentReplicas("/segment").forEach(replica -> blockFiles.add(replica.path()));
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
              startCall(() -> hdfs.store.listLogReplicas("/unpublished").isEmpty()),
              startCall(() -> !hdfs.store.isFileClosed("/unpublished")),
              startCall(() -> catchThrowable(() -> hdfs.store.delete("/segment")) == null),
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
    unpublishedSegment.abort();
  }

  /** A successor would give the inode ID of an unsynced creation to another file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1}) // With 0, the retry has overtaken the first attempt.
  void answersNoRetryBeforeItsEditIsSynced(int lateRetryCount) throws Exception {
    awaitFullJournalQuorum();
    hdfs.store.createDirectories("/retried");
    String directory = hdfs.settings.get(HdfsSettings.ROOT) + "/retried";
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    List<ConsumerRaisingIOE<ClientProtocol>> writes =
        List.of(
            nameNode ->
                nameNode.create(
                    directory + "/file",
                    FsPermission.getFileDefault(),
                    "client",
                    new EnumSetWritable<>(EnumSet.of(CreateFlag.CREATE)),
                    /* createParent= */ false,
                    /* replication= */ (short) 3,
                    /* blockSize= */ 64 << 20,
                    CryptoProtocolVersion.supported(),
                    /* ecPolicyName= */ null,
                    /* storagePolicy= */ null),
            nameNode ->
                nameNode.setXAttr(
                    directory,
                    XAttrHelper.buildXAttr("user.test", new byte[1]),
                    EnumSet.of(XAttrSetFlag.CREATE)));
    ClientProtocol firstProxy =
        connectToNameNode(active, ClientProtocol.class, Duration.ofMillis(500));
    ClientProtocol retryProxy = connectToNameNode(active, ClientProtocol.class, TIMEOUT);
    List<Future<Boolean>> retries = new ArrayList<>();
    for (Node node : journalNodes) {
      hdfs.cluster.pauseNode(node.name());
    }
    try {
      for (ConsumerRaisingIOE<ClientProtocol> write : writes) {
        int callId = Client.nextCallId();
        Client.setCallIdAndRetryCount(callId, 1 - lateRetryCount, null);
        assertThat(catchThrowable(() -> write.accept(firstProxy)))
            .isInstanceOf(SocketTimeoutException.class);
        retries.add(
            startCall(
                () -> {
                  Client.setCallIdAndRetryCount(callId, lateRetryCount, null);
                  write.accept(retryProxy);
                  return true;
                }));
      }

      Thread.sleep(2000);

      assertThat(retries.stream().map(Future::isDone).toList()).containsOnly(false);
    } finally {
      for (Node node : journalNodes) {
        hdfs.cluster.resumeNode(node.name());
      }
    }
    retries.forEach(retry -> assertThat(retry).succeedsWithin(TIMEOUT).isEqualTo(true));
    RPC.stopProxy(firstProxy);
    RPC.stopProxy(retryProxy);
    hdfs.store.delete("/retried");
  }

  /** A JournalNode that has missed a failover has other edits there, with the same IDs. */
  @Test
  void standbyAppliesNoEditOfAnOpenSegment() throws Exception {
    awaitFullJournalQuorum();
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    long appliedId;
    boolean isStandby;
    // An expired ZooKeeper session swaps the roles, and the active NameNode reports its last write.
    do {
      hdfs.startNodes(nameNodes);
      Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
      Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
      awaitStandbyController(standby);
      hdfs.store.createDirectories("/open-segment");
      Thread.sleep(2000);

      NamenodeProtocol proxy = connectToNameNode(standby, NamenodeProtocol.class, TIMEOUT);
      appliedId = proxy.getTransactionID();
      RPC.stopProxy(proxy);
      ClientProtocol client = connectToNameNode(standby, ClientProtocol.class, TIMEOUT);
      isStandby = client.getHAServiceState() == HAServiceState.STANDBY;
      RPC.stopProxy(client);
    } while (!isStandby);

    String segment = awaitFullJournalQuorum();
    assertThat(appliedId).isLessThan(Long.parseLong(segment.replace("edits_inprogress_", "")));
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

  @Test
  void servesWithAStandbyThatAwaitsDeletedBlocks() throws IOException {
    awaitFullJournalQuorum();
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    List<Node> standbys = new ArrayList<>(hdfs.cluster.getNodes(Role.NAMENODE));
    standbys.remove(active);
    hdfs.store.createDirectories("/deleted");
    List<Path> blockFiles = new ArrayList<>();
    for (String path : List.of("/deleted/0", "/deleted/1", "/deleted/2")) {
      WritableFile file = hdfs.store.createDataFile(path);
      file.write(new byte[512], 0, 512);
      file.close();
      for (Node node : hdfs.cluster.getNodes(Role.DATANODE)) {
        blockFiles.add(hdfs.findBlockFile(node, path));
      }
    }
    hdfs.rollEditLog();
    hdfs.killNodes(standbys);
    hdfs.store.delete("/deleted");
    Polling.waitUntil(
        "the replicas are deleted", TIMEOUT, () -> blockFiles.stream().noneMatch(Files::exists));

    hdfs.cluster.startNode(standbys.get(0).name());
    hdfs.cluster.awaitServing(Duration.ofSeconds(60));

    hdfs.killNodes(List.of(active));
    hdfs.cluster.awaitServing(Duration.ofSeconds(60));
    assertThat(hdfs.store.exists("/deleted")).isFalse();
  }

  @Test
  void keepsAnEditThatIsCorruptOnARunningJournalNode() throws Exception {
    Node damaged = journalNodes.get(0);
    Node late = journalNodes.get(1);
    Node stale = journalNodes.get(2);
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    awaitFullJournalQuorum();
    hdfs.store.createDirectories("/rename-source");
    // Without their disk counters, the rename is the last edit.
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
    hdfs.killNodes(List.of(stale));
    hdfs.store.rename("/rename-source", "/corrupt-edit");
    hdfs.killNodesSimultaneously(nameNodes);
    hdfs.killNodes(List.of(late));
    Path segment =
        damaged
            .dataDirectory()
            .resolve("journal/froe/current")
            .resolve(findOpenSegment(damaged).orElseThrow());
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(Files.readString(segment, ISO_8859_1).lastIndexOf("/corrupt-edit"));
      file.write(0);
    }

    hdfs.cluster.startNode(stale.name());
    Polling.waitUntil(stale.name() + " votes", TIMEOUT, () -> isAnsweringNameNodes(stale));
    hdfs.cluster.startNode(nameNodes.get(0).name());
    Polling.waitUntil(
        "the failover has ended, or the damaged JournalNode has exited",
        TIMEOUT,
        () ->
            !hdfs.cluster.isRunning(damaged.name())
                || !hdfs.cluster.isRunning(nameNodes.get(0).name())
                || hdfs.cluster.findActiveNameNode().isPresent());
    hdfs.killNodes(nameNodes);
    Polling.waitUntil(
        damaged.name() + " has exited", TIMEOUT, () -> !hdfs.cluster.isRunning(damaged.name()));
    hdfs.startNodes(hdfs.cluster.getNodes());

    assertThat(hdfs.store.exists("/corrupt-edit")).isTrue();
  }

  @Test
  void verifiesARebootedJournalNodeByTheNameNodesWhileAnotherIsDown() throws IOException {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    List<Node> dataNodes = hdfs.cluster.getNodes(Role.DATANODE);
    awaitFullJournalQuorum();
    Polling.waitUntil("both NameNodes have a note", TIMEOUT, () -> listNotes("bound").size() == 2);
    // Without their disk counters, no edit is in transit when the NameNodes are killed.
    hdfs.killNodes(dataNodes);
    hdfs.killNodes(journalNodes.subList(2, 3));
    hdfs.store.createDirectories("/before-reboot");
    hdfs.killNodesSimultaneously(nameNodes);
    hdfs.killNodes(journalNodes.subList(0, 2));
    for (File note : listNotes("state")) {
      Files.delete(note.toPath());
    }

    hdfs.startNodes(
        Stream.of(journalNodes.subList(0, 2), nameNodes, dataNodes).flatMap(List::stream).toList());

    assertThat(hdfs.store.confirmDurable("/before-reboot")).isTrue();
    hdfs.startNodes(journalNodes);
    Polling.waitUntil(
        "the third JournalNode votes", TIMEOUT, () -> isAnsweringNameNodes(journalNodes.get(2)));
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
    values.put("node.host", OTHER_HOST);
    values.remove("logging.file");
    if (storageKey != null) {
      values.put("node.directory", directory.toString());
      values.put(storageKey, node.dataDirectory().resolve(storageName).toString());
    }
    Path configFile = directory.resolve("second.properties");
    ConfigFiles.writeProperties(configFile, values);

    assertThat(FailingDaemon.runDaemon(node.role(), configFile, TIMEOUT))
        .contains("is in use by another " + node.role() + " process");
  }

  @Test
  void electsANameNodeAfterTheLastActiveOneHasChangedItsPort() throws Exception {
    String path = getElectionPath("ActiveBreadCrumb");
    try (CuratorFramework client = connectToZooKeeper(hdfs.cluster.getNode("zookeeper-0"))) {
      Polling.waitUntil(
          "the election has ended",
          TIMEOUT,
          () -> catchThrowable(() -> client.getData().forPath(path)) == null);
      hdfs.killNodes(hdfs.cluster.getNodes(Role.NAMENODE));
      ActiveNodeInfo record = ActiveNodeInfo.parseFrom(client.getData().forPath(path));
      client
          .setData()
          .forPath(path, record.toBuilder().setPort(record.getPort() + 1).build().toByteArray());
    }

    hdfs.startNodes(hdfs.cluster.getNodes(Role.NAMENODE));

    assertThat(hdfs.store.confirmDurable("/")).isTrue();
  }

  /**
   * Each NameNode has a wrong address for the nodes of the other's host. The predecessor then gets
   * one acknowledgment and one rejection, and waits for the silent JournalNode.
   */
  @Test
  void completesAFailoverAcrossABrokenLink() throws Exception {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Node predecessor = nameNodes.get(0);
    Node successor = nameNodes.get(1);
    hdfs.killNodes(nameNodes);
    try (ServerSocket silentPort = Ports.bindPort(OTHER_HOST, journalNodes.get(1).port())) {
      hdfs.cluster.startNode(
          predecessor.name(),
          Map.of(
              "namenode.journal-endpoints", joinEndpoints(journalNodes, silentPort.getLocalPort()),
              "hdfs.dfs.qjournal.write-txns.timeout.ms", "600000",
              "hdfs.ipc.client.rpc-timeout.ms", "600000"));
      awaitActiveNameNode(predecessor);
      HttpServer probedPort =
          HttpServer.create(new InetSocketAddress(OTHER_HOST, predecessor.port() + 1), 0);
      probedPort.start();
      try {
        hdfs.cluster.startNode(
            successor.name(),
            Map.of(
                "namenode.journal-endpoints",
                    joinEndpoints(journalNodes, journalNodes.get(0).port()),
                "store.namenodes", joinEndpoints(nameNodes, predecessor.port())));
        awaitStandbyController(successor);
      } finally {
        probedPort.stop(0);
      }

      Polling.waitUntil(
          "the predecessor exits",
          Duration.ofMinutes(1),
          () -> !hdfs.cluster.isRunning(predecessor.name()));
      assertThat(hdfs.store.confirmDurable("/")).isTrue();
    } finally {
      hdfs.killNodes(nameNodes);
    }
  }

  @Test
  void repeatsAFailedDownloadOfTheFirstImage() throws IOException {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    hdfs.cluster.destroyNode(standby.name());

    hdfs.cluster.startNode(
        standby.name(),
        Map.of(
            "hdfs.dfs.namenode.http-address.froe.nn" + nameNodes.indexOf(active),
            OTHER_HOST + ":" + (active.port() + 1)));

    Polling.waitUntil(
        "two downloads have failed",
        TIMEOUT,
        () -> {
          String[] names =
              standby.dataDirectory().toFile().list((parent, name) -> name.contains(".damaged-"));
          return !hdfs.cluster.isRunning(standby.name()) || (names != null && names.length >= 2);
        });
    assertThat(hdfs.cluster.isRunning(standby.name())).isTrue();
    hdfs.killNodes(List.of(standby));
  }

  @Test
  void givesTheCloneOfADataNodeDiskItsOwnCounter() throws IOException {
    Path original =
        hdfs.cluster.getNode("datanode-0").dataDirectory().resolve("blocks/froe-disk-counter");
    Map<String, String> values = new HashMap<>(ConfigFiles.readProperties(original));
    values.put("counter", "0");
    Path clone = clusterDirectory.resolve("clone/froe-disk-counter");
    ConfigFiles.writeProperties(clone, values);

    DiskRollbackGuard.protectDirectories(
        hdfs.settings.withValue(HdfsSettings.DISK_COUNTER_INTERVAL, "24h"),
        List.of(clone.getParent()),
        OTHER_HOST,
        InetAddress.getLoopbackAddress());

    assertThat(ConfigFiles.readProperties(clone).get("id")).isNotEqualTo(values.get("id"));
  }

  @Test
  void replacesANameNodeThatNoDataNodeReaches() throws IOException {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    List<Node> dataNodes = hdfs.cluster.getNodes(Role.DATANODE);
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    try {
      restartDataNodesWithout(active, standby);

      awaitActiveNameNode(standby);
    } finally {
      hdfs.killNodes(dataNodes);
      hdfs.killNodes(List.of(active));
    }
  }

  @Test
  void replacesANameNodeThatHangsOnItsDisk() throws Exception {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    awaitStandbyController(standby);
    // A roll of the edit log opens this file under the namespace lock, and a pipe blocks that.
    Path pipe = active.dataDirectory().resolve("name/current/seen_txid.tmp");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (DFSClient admin =
        new DFSClient(
            URI.create("hdfs://" + active.getEndpoint()),
            HdfsDefaults.createConfiguration(hdfs.settings))) {
      startCall(() -> admin.getNamenode().rollEdits() > 0);

      Polling.waitUntil(
          "the active NameNode exits", TIMEOUT, () -> !hdfs.cluster.isRunning(active.name()));
      awaitActiveNameNode(standby);
    } finally {
      hdfs.killNodes(List.of(active));
      Files.delete(pipe);
    }
  }

  @Test
  void replacesAnUnreachableNameNodeThatServesNoDataNode() throws Exception {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Node active = nameNodes.get(0);
    Node standby = nameNodes.get(1);
    hdfs.killNodes(nameNodes);
    try (SilentListener peer =
        new SilentListener(InetAddresses.forString(OTHER_HOST), active.port())) {
      hdfs.cluster.startNode(active.name());
      awaitActiveNameNode(active);
      restartDataNodesWithout(active, standby);

      hdfs.cluster.startNode(
          standby.name(),
          Map.of("store.namenodes", peer.getEndpoint() + "," + standby.getEndpoint()));

      Polling.waitUntil(
          "the active NameNode exits", TIMEOUT, () -> !hdfs.cluster.isRunning(active.name()));
      awaitActiveNameNode(standby);
      assertThat(hdfs.store.confirmDurable("/")).isTrue();
    } finally {
      hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
      hdfs.killNodes(nameNodes);
    }
  }

  /** A fault of its host affects the NameNode's connections to the JournalNodes too. */
  @Test
  void replacesANameNodeWhoseLargeResponsesAreLost() throws Exception {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Node active = nameNodes.get(0);
    hdfs.killNodes(nameNodes);
    try (Closer closer = Closer.create()) {
      List<SmallPacketProxy> proxies = new ArrayList<>();
      for (Node node : journalNodes) {
        proxies.add(closer.register(new SmallPacketProxy(OTHER_HOST, node.host(), node.port())));
        int httpPort = node.port() + RuntimeSettings.HTTP_PORT_OFFSET;
        proxies.add(closer.register(new SmallPacketProxy(OTHER_HOST, node.host(), httpPort)));
      }
      proxies.forEach(proxy -> proxy.setFaultEnabled(false));
      String endpoints =
          journalNodes.stream()
              .map(node -> OTHER_HOST + ":" + node.port())
              .collect(Collectors.joining(","));
      String journalUri = "qjournal://" + endpoints.replace(',', ';') + "/froe";
      hdfs.cluster.startNode(
          active.name(),
          Map.of(
              "namenode.journal-endpoints", endpoints, "hdfs.dfs.namenode.edits.dir", journalUri));
      awaitActiveNameNode(active);
      proxies.forEach(proxy -> proxy.setFaultEnabled(true));

      assertThat(isReplacedWithoutLargeResponses(active)).isTrue();
    } finally {
      hdfs.killNodes(nameNodes);
    }
  }

  /** A replaced NameNode would restart into the same state, and replace its successor. */
  @Test
  void keepsANameNodeWhoseLargeResponsesAreLostOnlyOnTheLinkToTheStandby() throws Exception {
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);

    assertThat(isReplacedWithoutLargeResponses(active)).isFalse();
  }

  /** Only the worker's connection to the active NameNode has the fault. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/namenode-host-drops-large-packets.md",
      withExceptions = AssertionError.class)
  void servesAWorkerThatGetsNoLargeResponseOfTheActiveNameNode() throws Exception {
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    for (int index = 0; index < 50; index++) {
      hdfs.store.createDirectories("/large/" + index);
    }
    String endpoints = joinEndpoints(hdfs.cluster.getNodes(Role.NAMENODE), active.port());
    try (SmallPacketProxy proxy = new SmallPacketProxy(OTHER_HOST, active.host(), active.port());
        HdfsFileStore store =
            HdfsFileStore.connect(hdfs.settings.withValue(HdfsSettings.NAMENODES, endpoints))) {
      checkState(store.exists("/large"));

      CompletableFuture<?> listing =
          Environment.submitTask(
              hdfs.environment.createExecutor("list", 1), () -> store.listDirectory("/large"));
      boolean hasProgressed =
          Polling.pollUntil(
              Duration.ofSeconds(20),
              () ->
                  (listing.isDone() && !listing.isCompletedExceptionally())
                      || !hdfs.cluster.isRunning(active.name()));
      proxy.setFaultEnabled(false);

      assertThat(hasProgressed).isTrue();
    }
  }

  private static boolean isReplacedWithoutLargeResponses(Node active) throws Exception {
    for (int index = 0; index < 50; index++) {
      hdfs.store.createDirectories("/large/" + index);
    }
    Node proxied =
        new Node(
            active.name(),
            active.role(),
            active.rack(),
            OTHER_HOST,
            active.port(),
            active.dataDirectory());
    try (SmallPacketProxy unused = new SmallPacketProxy(OTHER_HOST, active.host(), active.port())) {
      ClientProtocol client =
          connectToNameNode(proxied, ClientProtocol.class, Duration.ofSeconds(3));
      String directory = hdfs.settings.get(HdfsSettings.ROOT) + "/large";
      checkState(client.getFileInfo(directory).isDirectory());
      checkState(
          catchThrowable(() -> client.getListing(directory, new byte[0], /* needLocation= */ false))
              instanceof SocketTimeoutException);
      RPC.stopProxy(client);

      return isReplacedByRedirectedStandby(active, Map.of(), Duration.ofSeconds(20));
    }
  }

  /** As on a link that drops large packets, the standby connects, but gets no response or edit. */
  @Test
  void keepsAServingNameNodeWhoseResponsesAreLost() throws Exception {
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    try (ServerSocket unused = Ports.bindPort(OTHER_HOST, active.port())) {
      assertNoFailoverByDisconnectedStandby(
          active,
          Map.of(
              "hdfs.dfs.ha.tail-edits.period", "1h",
              "hdfs.froe.namenode.transition-timeout", "3s",
              "lock.session-timeout", "2s"),
          Duration.ofSeconds(12));
    }
  }

  @Test
  void keepsASilentNameNodeIfOnlyTwoDataNodesReachTheStandby() throws Exception {
    Node active = TestClusters.awaitActiveNameNode(hdfs.cluster);
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE).subList(0, 1));
    // The first probes fill its backlog, and all later ones time out.
    try (ServerSocket unused =
        new ServerSocket(active.port() + 1, 1, InetAddresses.forString(OTHER_HOST))) {
      assertNoFailoverByDisconnectedStandby(active, Map.of(), Duration.ofSeconds(2));
    }
  }

  @Test
  void replacesANameNodeWhoseLocalEditLogStalls(@TempDir Path directory) throws Exception {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Path markerFile = directory.resolve("stalled");
    Map<String, String> values = new HashMap<>();
    // Under this name, the JournalNodes count as being on other hosts.
    values.put(
        "namenode.journal-endpoints",
        journalNodes.stream()
            .map(node -> "localhost:" + node.port())
            .collect(Collectors.joining(",")));
    // A roll would wait for the sync under the namespace lock.
    values.put("hdfs.dfs.ha.log-roll.period", "-1");
    hdfs.killNodes(nameNodes);
    try {
      Map<String, String> activeValues = new HashMap<>(values);
      activeValues.put("hdfs.dfs.namenode.plugins", StalledEditLogPlugin.class.getName());
      activeValues.put("hdfs." + StalledEditLogPlugin.MARKER_KEY, markerFile.toString());
      hdfs.cluster.startNode(nameNodes.get(0).name(), activeValues);
      awaitActiveNameNode(nameNodes.get(0));
      hdfs.cluster.startNode(nameNodes.get(1).name(), values);
      awaitStandbyController(nameNodes.get(1));

      Files.createFile(markerFile);

      Polling.waitUntil(
          "the active NameNode exits",
          Duration.ofSeconds(90),
          () -> !hdfs.cluster.isRunning(nameNodes.get(0).name()));
      assertThat(hdfs.store.confirmDurable("/")).isTrue();
    } finally {
      hdfs.killNodes(nameNodes);
    }
  }

  @Test
  void endsAJournalNodeAfterADiskError() throws Exception {
    awaitFullJournalQuorum();
    Node node = journalNodes.get(0);
    long pid = hdfs.cluster.findProcess(node.name()).orElseThrow().pid();
    assertThat(new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=1024:").start().waitFor())
        .isZero();

    // The NameNode starts a new segment for the JournalNode that it has excluded.
    Polling.waitUntil("the JournalNode exits", TIMEOUT, () -> !hdfs.cluster.isRunning(node.name()));
  }

  @Test
  void givesAReturningZooKeeperMemberTheTreeOfTheWipedEnsemble() throws Exception {
    List<Node> members = hdfs.cluster.getNodes(Role.ZOOKEEPER);
    hdfs.killNodes(hdfs.cluster.getNodes(Role.NAMENODE));
    restartZooKeeperEmpty(members);
    try (CuratorFramework client = connectToZooKeeper(members.get(2))) {
      client.create().idempotent().forPath("/old");
    }
    restartZooKeeperEmpty(members.subList(0, 2));
    try (CuratorFramework client = connectToZooKeeper(members.get(0))) {
      // The new ensemble passes the last transaction id of the old one.
      for (int index = 0; index < 20; index++) {
        client.create().idempotent().forPath("/new-" + index);
      }
    }

    hdfs.cluster.startNode(members.get(2).name());

    try (CuratorFramework client = connectToZooKeeper(members.get(2))) {
      assertThat(client.getChildren().forPath("/")).contains("new-0").doesNotContain("old");
    }
  }

  @Test
  void replacesAPausedNameNodeAfterARollbackOfZooKeeper() throws Exception {
    List<Node> members = hdfs.cluster.getNodes(Role.ZOOKEEPER);
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    hdfs.killNodes(nameNodes);
    hdfs.killNodes(members);
    for (Node member : members) {
      FileUtils.copyDirectory(
          member.dataDirectory().toFile(), clusterDirectory.resolve(member.name()).toFile());
      for (String name : List.of("acceptedEpoch", "currentEpoch")) {
        Files.writeString(member.dataDirectory().resolve("version-2").resolve(name), "1000");
      }
      hdfs.cluster.startNode(member.name());
    }
    Node active = nameNodes.get(0);
    Node standby = nameNodes.get(1);
    hdfs.cluster.startNode(active.name());
    awaitActiveNameNode(active);
    // Its session outlasts the restart of ZooKeeper.
    hdfs.cluster.startNode(standby.name(), Map.of("lock.session-timeout", "10s"));
    awaitStandbyController(standby);
    try {
      hdfs.killNodes(members);
      hdfs.cluster.pauseNode(active.name());
      for (Node member : members) {
        FileUtils.deleteDirectory(member.dataDirectory().toFile());
        Files.move(clusterDirectory.resolve(member.name()), member.dataDirectory());
        hdfs.cluster.startNode(member.name());
      }

      try (CuratorFramework client = connectToZooKeeper(members.get(0))) {
        // The restored lock belongs to a session that is about to expire.
        client.delete().quietly().forPath(getElectionPath("ActiveStandbyElectorLock"));
        Polling.waitUntil(
            "the standby takes the lock",
            TIMEOUT,
            () ->
                catchThrowable(
                        () -> client.getData().forPath(getElectionPath("ActiveStandbyElectorLock")))
                    == null);
      }
      awaitActiveNameNode(standby);
    } finally {
      hdfs.killNodes(nameNodes);
    }
  }

  /** Restarts the standby, with {@link #OTHER_HOST} as the host of {@code active}. */
  private static void assertNoFailoverByDisconnectedStandby(
      Node active, Map<String, String> settings, Duration duration) throws Exception {
    assertThat(isReplacedByRedirectedStandby(active, settings, duration))
        .as("the active NameNode was replaced")
        .isFalse();
  }

  /** Restarts the standby with {@link #OTHER_HOST} as the address of {@code active}. */
  private static boolean isReplacedByRedirectedStandby(
      Node active, Map<String, String> settings, Duration duration) throws Exception {
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    Map<String, String> values = new HashMap<>(settings);
    values.put("store.namenodes", joinEndpoints(nameNodes, active.port()));
    hdfs.killNodes(List.of(standby));
    try (CuratorFramework client = connectToZooKeeper(hdfs.cluster.getNode("zookeeper-0"))) {
      Polling.waitUntil(
          "the active NameNode has the lock", TIMEOUT, () -> hasElectionLock(client, active));
      hdfs.cluster.startNode(standby.name(), values);
      awaitStandbyController(standby);

      return Polling.pollUntil(duration, () -> !hdfs.cluster.isRunning(active.name()));
    } finally {
      hdfs.killNodes(List.of(standby));
    }
  }

  private static boolean hasElectionLock(CuratorFramework client, Node nameNode) {
    try {
      byte[] record = client.getData().forPath(getElectionPath("ActiveStandbyElectorLock"));
      return ActiveNodeInfo.parseFrom(record).getPort() == nameNode.port();
    } catch (Exception e) {
      return false;
    }
  }

  /** Their heartbeats then reach only {@code standby}. */
  private static void restartDataNodesWithout(Node active, Node standby) throws IOException {
    List<Node> dataNodes = hdfs.cluster.getNodes(Role.DATANODE);
    String prefix = "hdfs.dfs.namenode.servicerpc-address.froe.nn";
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    hdfs.killNodes(dataNodes);
    for (Node node : dataNodes) {
      hdfs.cluster.startNode(
          node.name(),
          Map.of(
              prefix + nameNodes.indexOf(active),
              OTHER_HOST + ":" + active.port(),
              prefix + nameNodes.indexOf(standby),
              standby.getEndpoint()));
    }
  }

  private static Collection<File> listNotes(String name) {
    return FileUtils.listFiles(
        hdfs.cluster.getSyncedLengthDirectory().toFile(),
        new NameFileFilter(name),
        TrueFileFilter.INSTANCE);
  }

  private static String getElectionPath(String name) {
    return hdfs.settings.get(RuntimeSettings.ZOOKEEPER_ROOT) + "/namenodes/froe/" + name;
  }

  private static void awaitActiveNameNode(Node node) throws IOException {
    Polling.waitUntil(
        node.name() + " is active",
        TIMEOUT,
        () -> hdfs.cluster.findActiveNameNode().equals(Optional.of(node)));
  }

  /** Also leaves the controller time to join the election and to probe its peer. */
  private static void awaitStandbyController(Node node) throws IOException, InterruptedException {
    HostAndPort controller = HostAndPort.fromParts(node.host(), node.port() + 2);
    Polling.waitUntil(
        "the standby's controller listens", TIMEOUT, () -> Ports.isListening(controller));
    Thread.sleep(4000);
  }

  /** Stops the ensemble, and starts {@code members} empty until their first election succeeds. */
  private static void restartZooKeeperEmpty(List<Node> members) throws Exception {
    long epoch;
    do {
      hdfs.killNodes(hdfs.cluster.getNodes(Role.ZOOKEEPER));
      for (Node member : members) {
        hdfs.cluster.destroyNode(member.name());
        hdfs.cluster.startNode(member.name());
      }
      try (CuratorFramework client = connectToZooKeeper(members.get(0))) {
        epoch = ZxidUtils.getEpochFromZxid(client.setData().forPath("/").getMzxid());
      }
    } while (epoch != 1);
  }

  private static CuratorFramework connectToZooKeeper(Node member) {
    CuratorFramework client =
        CuratorFrameworkFactory.builder()
            .connectString(member.getEndpoint())
            .retryPolicy(new RetryUntilElapsed((int) TIMEOUT.toMillis(), 100))
            .ensembleTracker(false)
            .build();
    client.start();
    return client;
  }

  /** Joins the endpoints, with {@link #OTHER_HOST} for the node at {@code redirectedPort}. */
  private static String joinEndpoints(List<Node> nodes, int redirectedPort) {
    return nodes.stream()
        .map(node -> (node.port() == redirectedPort ? OTHER_HOST : node.host()) + ":" + node.port())
        .collect(Collectors.joining(","));
  }

  /**
   * Waits until the active NameNode has started its latest segment on every JournalNode, and
   * returns its name. During a later roll, a JournalNode's last open segment can be a stale one.
   */
  @CanIgnoreReturnValue
  private static String awaitFullJournalQuorum() {
    return await("all JournalNodes have the same open segment")
        .dontCatchUncaughtExceptions()
        .atMost(TIMEOUT)
        .until(
            () ->
                journalNodes.stream()
                    .map(HdfsMetadataFaultsIT::findOpenSegment)
                    .distinct()
                    .toList(),
            names -> names.size() == 1 && names.get(0).isPresent())
        .get(0)
        .orElseThrow();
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

  /** Returns a proxy that neither retries nor fails over. */
  private static <T> T connectToNameNode(Node nameNode, Class<T> protocol, Duration callTimeout)
      throws IOException {
    Configuration configuration = new Configuration();
    configuration.setLong("ipc.client.rpc-timeout.ms", callTimeout.toMillis());
    return NameNodeProxies.createNonHAProxy(
            configuration,
            NetUtils.createSocketAddr(nameNode.getEndpoint()),
            protocol,
            UserGroupInformation.getLoginUser(),
            /* withRetries= */ false)
        .getProxy();
  }

  private static Future<Boolean> startCall(Callable<Boolean> call) {
    FutureTask<Boolean> task = new FutureTask<>(call);
    new Thread(task).start();
    return task;
  }
}
