package io.froe.hdfs.failover;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.runtime.process.DaemonThreads;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.server.namenode.JournalSet;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends an active NameNode when one JournalNode has promised a successor's epoch. HDFS waits for a
 * majority of rejections, or for its write timeout, and keeps clients and ZooKeeper's lock
 * meanwhile. Safety does not depend on it.
 */
public record EpochMonitor(NameNode nameNode, JournalNodeClient journalNode) {
  private static final Logger logger = LoggerFactory.getLogger(EpochMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  public void startMonitoring() {
    DaemonThreads.startThread(
        "froe-epoch-monitor",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
            if (nameNode.isActiveState()) {
              checkEpoch();
            }
          }
        });
  }

  private void checkEpoch() {
    // In this order, an epoch that this NameNode starts meanwhile is not taken for a successor's.
    long promisedEpoch = journalNode.fetchPromisedEpoch();
    long writerEpoch = getWriterEpoch();
    if (writerEpoch > 0 && promisedEpoch > writerEpoch && nameNode.isActiveState()) {
      // The message blocks if a hung disk is the reason for the replacement.
      Thread reporter =
          DaemonThreads.startThread(
              "froe-epoch-report",
              () ->
                  logger.error(
                      "Fatal: this NameNode has been replaced: writerEpoch={}, but journalNode={} has"
                          + " promisedEpoch={}",
                      writerEpoch,
                      journalNode,
                      promisedEpoch));
      Uninterruptibles.joinUninterruptibly(reporter, INTERVAL);
      Runtime.getRuntime().halt(1);
    }
  }

  /** Hadoop's getter throws during a transition to active, while the field is still negative. */
  static long readEpoch(QuorumJournalManager manager) {
    return (Long)
        HadoopInternals.LOGGERS_EPOCH.readValue(HadoopInternals.JOURNAL_LOGGERS.readValue(manager));
  }

  /** Returns a negative number unless this NameNode has started an epoch. */
  private long getWriterEpoch() {
    JournalSet journals = nameNode.getNamesystem().getEditLog().getJournalSet();
    for (Object manager : (List<?>) HadoopInternals.GET_JOURNAL_MANAGERS.invokeMethod(journals)) {
      if (manager instanceof QuorumJournalManager quorumManager) {
        return readEpoch(quorumManager);
      }
    }
    return -1;
  }
}
