package io.froe.hdfs.journalnode;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.server.namenode.FSImage;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a standby NameNode's image while most JournalNodes run and refuse to vote. Its memory may
 * have the only copy of edits that they have lost, and {@link JournalRepairer} accepts a gap only
 * before an image.
 */
public record OutageCheckpointer(FSNamesystem namesystem, List<JournalNodeClient> journalNodes) {
  private static final Logger logger = LoggerFactory.getLogger(OutageCheckpointer.class);

  /** A checkpoint delays a failover, so two checks must agree. An ordinary restart ends sooner. */
  private static final Duration CHECK_INTERVAL = JournalRepairer.REPORT_TIMEOUT;

  public void startMonitoring() {
    DaemonThreads.startThread("froe-outage-checkpoint", this::checkRepeatedly);
  }

  private void checkRepeatedly() {
    boolean wasRefusing = false;
    while (true) {
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
      boolean isRefusing = namesystem.isInStandbyState() && isMajorityRefusing();
      if (isRefusing && wasRefusing) {
        saveCheckpoint();
      }
      wasRefusing = isRefusing;
    }
  }

  private boolean isMajorityRefusing() {
    long refusingCount =
        journalNodes.stream()
            .map(JournalNodeClient::fetchStatus)
            .filter(status -> !status.getProcessId().isEmpty() && !status.getIsVoting())
            .count();
    return 2 * refusingCount > journalNodes.size();
  }

  /** The first lock excludes new edits and other checkpoints, and the second a failover. */
  private void saveCheckpoint() {
    namesystem.cpLock();
    namesystem.readLock(RwLockMode.GLOBAL);
    try {
      FSImage image = namesystem.getFSImage();
      if (namesystem.isInStandbyState()
          && image.getLastAppliedTxId() > image.getMostRecentCheckpointTxId()) {
        logger.warn(
            "Saving an image at transactionId={}, because most JournalNodes do not vote",
            image.getLastAppliedTxId());
        image.saveNamespace(namesystem);
      }
    } catch (IOException | RuntimeException e) {
      logger.warn("Cannot save an image; retrying", e);
    } finally {
      namesystem.readUnlock(RwLockMode.GLOBAL, "saveCheckpoint");
      namesystem.cpUnlock();
    }
  }
}
