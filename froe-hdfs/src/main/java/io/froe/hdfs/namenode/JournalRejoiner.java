package io.froe.hdfs.namenode;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.runtime.Backoff;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a restarted JournalNode back into the quorum. The active NameNode writes to it again only
 * from the next edit log segment, which HDFS starts every two minutes; until then the failure of a
 * second JournalNode would end the NameNode.
 */
public record JournalRejoiner(NameNode nameNode, List<JournalNodeClient> journalNodes) {
  private static final Logger logger = LoggerFactory.getLogger(JournalRejoiner.class);
  private static final Duration MIN_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_DELAY = Duration.ofSeconds(8);

  /** Follows each such JournalNode in the NameNode's report. */
  private static final String EXCLUDED_MARKER = "will try to re-sync on next segment";

  public void startRejoining() {
    DaemonThreads.startThread("froe-journal-rejoin", this::rejoinRepeatedly);
  }

  private void rejoinRepeatedly() {
    int rollCount = 0;
    while (true) {
      Uninterruptibles.sleepUninterruptibly(
          Backoff.computeMaxDelay(MIN_DELAY, MAX_DELAY, rollCount));
      // A JournalNode that votes but cannot rejoin must not cause a stream of tiny segments.
      rollCount = rollIfNeeded() ? rollCount + 1 : 0;
    }
  }

  /** Returns whether a new segment was attempted. */
  private boolean rollIfNeeded() {
    try {
      if (!nameNode.isActiveState() || !hasReachableExcludedNode()) {
        return false;
      }
      logger.info("Starting a new edit log segment, so that a JournalNode rejoins");
      nameNode.getRpcServer().rollEditLog();
    } catch (IOException | RuntimeException e) {
      logger.warn("Cannot start a new edit log segment: {}", e.toString());
    }
    return true;
  }

  private boolean hasReachableExcludedNode() {
    String report = nameNode.getNamesystem().getNameJournalStatus();
    int excludedCount = Splitter.on(EXCLUDED_MARKER).splitToList(report).size() - 1;
    return excludedCount > 0
        && excludedCount > journalNodes.stream().filter(node -> !node.isVoting()).count();
  }
}
