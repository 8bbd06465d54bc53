package io.froe.hdfs.journalnode;

import static io.froe.hdfs.journalnode.EmbeddedJournalNodes.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.hdfs.journalnode.EmbeddedJournalNodes.NoOpListener;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager;
import org.apache.hadoop.hdfs.qjournal.server.GatedJournalNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.apache.hadoop.net.NetUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnresolvedJournalNodeTest {
  /** Causes an {@code UnknownHostException} without a DNS query. */
  private static final String INVALID_ADDRESS = "[invalid";

  private final Configuration configuration = new Configuration();
  private final List<GatedJournalNode> nodes = new ArrayList<>();
  @TempDir Path directory;

  @BeforeEach
  void configureHosts() {
    NetUtils.addStaticResolution("first.invalid", INVALID_ADDRESS);
    NetUtils.addStaticResolution("second.invalid", INVALID_ADDRESS);
    configuration.set("ipc.client.connect.max.retries", "0");
    ReportingJournalManager.installListener(configuration, new NoOpListener());
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.stop(0));
    DefaultMetricsSystem.setMiniClusterMode(false);
  }

  @Test
  void keepsTheQuorumSizeAndUsesAHostThatResolvesLater() throws IOException {
    String uri =
        "qjournal://127.0.0.1:"
            + startNode("a")
            + ";first.invalid:"
            + startNode("b")
            + ";second.invalid:1/froe";
    try (QuorumJournalManager manager = createManager(uri)) {
      assertThatThrownBy(manager::recoverUnfinalizedSegments)
          .hasMessageContaining("quorum size 2/3");

      NetUtils.addStaticResolution("first.invalid", "127.0.0.1");

      manager.recoverUnfinalizedSegments();
    }
  }

  /** Hadoop refuses two metrics sources with one name. */
  @Test
  void acceptsTwoUnresolvedHostsWithOnePort() throws IOException {
    try (QuorumJournalManager manager =
        createManager("qjournal://127.0.0.1:2;first.invalid:2;second.invalid:2/froe")) {
      assertThat(manager.toString()).contains("127.0.0.1:2", "first.invalid:2", "second.invalid:2");
    }
  }

  @Test
  void startsTheSegmentSyncerWithAnUnresolvedPeer() throws IOException {
    configuration.set("dfs.namenode.shared.edits.dir", "qjournal://first.invalid:3/froe");
    startNode("a");

    nodes.get(0).startSegmentSyncer("froe");

    Path syncDirectory = directory.resolve("a/froe/edits.sync");
    assertThat(Polling.pollUntil(Duration.ofSeconds(30), () -> Files.exists(syncDirectory)))
        .isTrue();
  }

  private QuorumJournalManager createManager(String uri) throws IOException {
    return new ReportingJournalManager(configuration, URI.create(uri), NAMESPACE, "froe");
  }

  /** Returns the RPC port of a new, formatted JournalNode. */
  private int startNode(String name) throws IOException {
    GatedJournalNode node =
        EmbeddedJournalNodes.startFormattedNode(
            configuration, directory.resolve(name), new NoOpListener());
    nodes.add(node);
    return node.getBoundIpcAddress().getPort();
  }
}
