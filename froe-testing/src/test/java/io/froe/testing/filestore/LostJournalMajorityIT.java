package io.froe.testing.filestore;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.hdfs.namenode.NameDirectories;
import io.froe.protocol.StoredCommit;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.NameNodeProxies;
import org.apache.hadoop.hdfs.server.protocol.NamenodeProtocol;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three JournalNodes return with old or empty disks. */
@Tag("full")
class LostJournalMajorityIT {
  private static final String LOSS_MESSAGE = "the JournalNodes have lost edits";

  @TempDir private Path directory;
  private HdfsFixture hdfs;
  private List<Node> nameNodes;
  private List<Node> damagedNodes;
  private Node intactNode;

  @BeforeEach
  void startHdfs() throws IOException {
    hdfs = new HdfsFixture(directory.resolve("cluster"), 3, /* isHighlyAvailable= */ true);
    nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    damagedNodes = hdfs.cluster.getNodes(Role.JOURNALNODE).subList(0, 2);
    intactNode = hdfs.cluster.getNodes(Role.JOURNALNODE).get(2);
    hdfs.store.createDirectories("/");
  }

  @AfterEach
  void stopHdfs() throws IOException {
    hdfs.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheCurrentDisksBesideALaggingJournalNode(boolean isEmpty) throws IOException {
    Node active = hdfs.cluster.findActiveNameNode().orElseThrow();
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    hdfs.killNodes(List.of(intactNode));
    saveDisks("old");
    hdfs.store.createDirectories("/acknowledged");
    long lastId = fetchLastTransactionId(damagedNodes.get(0));
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> readRecordedId(standby) >= lastId);
    cutPower();
    saveDisks("current");
    restoreDisks(isEmpty ? "empty" : "old");

    startJournalNodes();
    // The NameNode that wrote the edits stays down.
    hdfs.cluster.startNode(standby.name());
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                hdfs.cluster.findActiveNameNode().isPresent()
                    || hasLoggedLoss(standby)
                    || hasLoggedLoss(damagedNodes.get(0))
                    || hasLoggedLoss(damagedNodes.get(1)));
    assertThat(hdfs.cluster.findActiveNameNode()).isEmpty();

    hdfs.killNodes(damagedNodes);
    restoreDisks("current");
    hdfs.startNodes(hdfs.cluster.getNodes());
    assertThat(hdfs.store.exists("/acknowledged")).isTrue();
  }

  @Test
  void failsOverToNoJournalThatLacksACommittedEdit() throws IOException {
    Node active = hdfs.cluster.findActiveNameNode().orElseThrow();
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    await().atMost(TIMEOUT).until(() -> hdfs.cluster.awaitListening(standby.name(), TIMEOUT));
    hdfs.killNodes(List.of(intactNode));
    saveDisks("old");
    hdfs.store.createDirectories("/acknowledged");
    long lastId = fetchLastTransactionId(damagedNodes.get(0));
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> readRecordedId(standby) >= lastId);
    // The JournalNodes vote before they get a report.
    hdfs.cluster.pauseNode(standby.name());
    hdfs.killNodes(List.of(active));
    hdfs.killNodes(damagedNodes);
    saveDisks("current");
    restoreDisks("old");
    startJournalNodes();
    await()
        .atMost(TIMEOUT)
        .until(() -> damagedNodes.stream().allMatch(node -> createClient(node).isVoting()));

    hdfs.cluster.resumeNode(standby.name());
    await()
        .atMost(TIMEOUT)
        .until(() -> hasLoggedLoss(standby) || hdfs.cluster.findActiveNameNode().isPresent());

    hdfs.killNodes(nameNodes);
    hdfs.killNodes(damagedNodes);
    restoreDisks("current");
    hdfs.startNodes(hdfs.cluster.getNodes());
    assertThat(hasLoggedLoss(standby)).isTrue();
    assertThat(hdfs.store.exists("/acknowledged")).isTrue();
  }

  @Test
  void refillsTwoEmptyJournalNodesFromACurrentOne() throws IOException {
    hdfs.store.createDirectories("/acknowledged");
    for (Node nameNode : nameNodes) {
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> readRecordedId(nameNode) > 0);
    }
    // Without clients, the NameNode sends no further edit.
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                fetchLastTransactionId(intactNode) == fetchLastTransactionId(damagedNodes.get(0)));
    cutPower();
    restoreDisks("empty");

    hdfs.startNodes(hdfs.cluster.getNodes());

    assertThat(hdfs.store.exists("/acknowledged")).isTrue();
  }

  @Test
  void refillsFromAJournalWithAGapThatTheRunningStandbyHasApplied() throws IOException {
    Node active = hdfs.cluster.findActiveNameNode().orElseThrow();
    Node standby = nameNodes.get(1 - nameNodes.indexOf(active));
    await().atMost(TIMEOUT).until(() -> hdfs.cluster.awaitListening(standby.name(), TIMEOUT));
    hdfs.rollEditLog();
    hdfs.store.createDirectories("/acknowledged");
    long missingId = fetchFirstTransactionId(damagedNodes.get(0));
    hdfs.rollEditLog();
    // Without clients, the NameNode sends no further edit.
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                fetchFirstTransactionId(intactNode) > missingId
                    && fetchLastTransactionId(intactNode)
                        == fetchLastTransactionId(damagedNodes.get(0))
                    && fetchAppliedId(standby) >= fetchFirstTransactionId(intactNode) - 1
                    && readRecordedId(standby) > 0
                    && readRecordedId(active) > 0);
    hdfs.killNodes(damagedNodes);
    restoreDisks("empty");
    try (Stream<Path> files = Files.walk(intactNode.dataDirectory())) {
      String prefix = "edits_%019d-".formatted(missingId);
      Files.delete(
          files
              .filter(file -> file.getFileName().toString().startsWith(prefix))
              .collect(onlyElement()));
    }

    for (Node node : damagedNodes) {
      hdfs.cluster.startNode(node.name());
    }

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              // It may exit without its quorum, and the JournalNodes need its report.
              if (!hdfs.cluster.isRunning(active.name())) {
                hdfs.cluster.startNode(active.name());
              }
              return damagedNodes.stream().allMatch(node -> createClient(node).isVoting());
            });
    NameDirectories images = new NameDirectories(List.of(standby.dataDirectory().resolve("name")));
    assertThat(images.findCheckpointTransactionId()).isGreaterThan(missingId);
  }

  private void cutPower() throws IOException {
    hdfs.killNodesSimultaneously(nameNodes);
    hdfs.killNodes(hdfs.cluster.getNodes(Role.JOURNALNODE));
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
    FileUtils.cleanDirectory(hdfs.cluster.getSyncedLengthDirectory().toFile());
  }

  private void startJournalNodes() throws IOException {
    for (Node node : hdfs.cluster.getNodes(Role.JOURNALNODE)) {
      hdfs.cluster.startNode(node.name());
    }
  }

  private void saveDisks(String imageName) throws IOException {
    for (Node node : damagedNodes) {
      boolean isRunning = hdfs.cluster.isRunning(node.name());
      if (isRunning) {
        hdfs.cluster.pauseNode(node.name());
      }
      FileUtils.copyDirectory(node.dataDirectory().toFile(), getImage(node, imageName));
      if (isRunning) {
        hdfs.cluster.resumeNode(node.name());
      }
    }
  }

  private void restoreDisks(String imageName) throws IOException {
    for (Node node : damagedNodes) {
      FileUtils.cleanDirectory(node.dataDirectory().toFile());
      FileUtils.copyDirectory(getImage(node, imageName), node.dataDirectory().toFile());
    }
  }

  private File getImage(Node node, String imageName) throws IOException {
    return Files.createDirectories(directory.resolve(imageName).resolve(node.name())).toFile();
  }

  private boolean hasLoggedLoss(Node node) throws IOException {
    return Files.readString(hdfs.cluster.getLogFile(node.name())).contains(LOSS_MESSAGE);
  }

  private static long readRecordedId(Node nameNode) throws IOException {
    try (var input = Files.newInputStream(nameNode.dataDirectory().resolve("froe-last-commit-1"))) {
      return StoredCommit.parseDelimitedFrom(input).getLastCommit().getLastTransactionId();
    }
  }

  private static long fetchLastTransactionId(Node journalNode) {
    return createClient(journalNode).fetchStatus().getSegments(0).getLastTransactionId();
  }

  private static long fetchFirstTransactionId(Node journalNode) {
    return createClient(journalNode).fetchStatus().getSegments(0).getFirstTransactionId();
  }

  private static long fetchAppliedId(Node nameNode) throws IOException {
    NamenodeProtocol proxy =
        NameNodeProxies.createNonHAProxy(
                new Configuration(),
                NetUtils.createSocketAddr(nameNode.getEndpoint()),
                NamenodeProtocol.class,
                UserGroupInformation.getCurrentUser(),
                /* withRetries= */ false)
            .getProxy();
    try {
      return proxy.getTransactionID();
    } finally {
      RPC.stopProxy(proxy);
    }
  }

  private static JournalNodeClient createClient(Node journalNode) {
    return new JournalNodeClient(
        HostAndPort.fromString(journalNode.getEndpoint()), new Configuration());
  }
}
