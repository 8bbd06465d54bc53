package io.froe.hdfs.journalnode;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager;
import org.apache.hadoop.hdfs.qjournal.server.GatedJournalNode;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/** Starts JournalNodes in the test's process. */
final class EmbeddedJournalNodes {
  static final NamespaceInfo NAMESPACE = new NamespaceInfo(1, "cluster", "pool", 1);

  private EmbeddedJournalNodes() {}

  static GatedJournalNode startFormattedNode(
      Configuration configuration, Path directory, GatedJournalNode.ChangeListener listener)
      throws IOException {
    DefaultMetricsSystem.setMiniClusterMode(true);
    Configuration nodeConfiguration = new Configuration(configuration);
    nodeConfiguration.set("dfs.journalnode.edits.dir", directory.toString());
    nodeConfiguration.set("dfs.journalnode.rpc-address", "127.0.0.1:0");
    nodeConfiguration.set("dfs.journalnode.http-address", "127.0.0.1:0");
    GatedJournalNode node = new GatedJournalNode();
    node.setConf(nodeConfiguration);
    node.start();
    node.openJournal(directory.resolve("froe").toFile(), "froe", listener);
    node.getRpcServer().format("froe", "froe", NAMESPACE, false);
    return node;
  }

  static class NoOpListener
      implements GatedJournalNode.ChangeListener, ReportingJournalManager.SendListener {
    @Override
    public void recordAppend(long epoch, long firstSegmentTransactionId, long lastTransactionId) {}

    @Override
    public void recordChange() {}

    @Override
    public boolean isOpenSegmentCorrupt() {
      return false;
    }

    @Override
    public void recordEpoch(long epoch) {}

    @Override
    public void recordEdits(long firstSegmentTransactionId, long lastTransactionId) {}
  }
}
