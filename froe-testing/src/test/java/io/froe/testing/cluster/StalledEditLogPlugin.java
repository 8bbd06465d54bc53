package io.froe.testing.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.util.ServicePlugin;

/** A NameNode plugin that blocks all syncs of the edit log once a marker file exists. */
public final class StalledEditLogPlugin
    implements ServicePlugin, ReportingJournalManager.SendListener {
  public static final String MARKER_KEY = "froe.test.stall-marker";

  @Override
  public void start(Object service) {
    NameNode nameNode = (NameNode) service;
    Path markerFile = Path.of(nameNode.getConf().get(MARKER_KEY));
    DaemonThreads.startThread(
        "stalled-edit-log",
        () -> {
          awaitFile(markerFile);
          ReportingJournalManager.installListener(new Configuration(false), this);
        });
  }

  @Override
  public void recordEpoch(long epoch) {}

  /** Runs within a sync, like the fsync of a local edit log. */
  @Override
  public void recordEdits(long firstSegmentTransactionId, long lastTransactionId) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofDays(1));
  }

  @Override
  public void stop() {}

  @Override
  public void close() {}

  static void awaitFile(Path file) {
    while (Files.notExists(file)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }
}
