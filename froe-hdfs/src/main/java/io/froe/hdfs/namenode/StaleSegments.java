package io.froe.hdfs.namenode;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.server.namenode.FileJournalManager;
import org.apache.hadoop.hdfs.server.namenode.FileJournalManager.EditLogFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A restarted JournalNode keeps the edit log segment that it was writing, and later downloads the
 * finalized one from a peer. While both files exist it serves neither, and fails to list segments.
 */
public final class StaleSegments {
  private static final Logger logger = LoggerFactory.getLogger(StaleSegments.class);

  private StaleSegments() {}

  /** Renames each unfinished segment in {@code directory} that a finalized one has replaced. */
  public static void renameSegments(File directory) {
    if (!directory.isDirectory()) {
      return;
    }
    try {
      List<EditLogFile> segments = FileJournalManager.matchEditLogs(directory);
      Set<Long> finalizedIds =
          segments.stream()
              .filter(segment -> !segment.isInProgress())
              .map(EditLogFile::getFirstTxId)
              .collect(toImmutableSet());
      for (EditLogFile segment : segments) {
        if (segment.isInProgress() && finalizedIds.contains(segment.getFirstTxId())) {
          segment.moveAsideStaleInprogressFile();
          logger.info("Renamed a replaced edit log segment to file={}", segment.getFile());
        }
      }
    } catch (IOException e) {
      logger.warn("Cannot rename the stale segments in directory={}: {}", directory, e.toString());
    }
  }
}
