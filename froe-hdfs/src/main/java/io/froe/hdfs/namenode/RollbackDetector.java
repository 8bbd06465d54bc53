package io.froe.hdfs.namenode;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.froe.hdfs.config.HdfsDaemonSettings;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.RestoreMarker;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a single NameNode that has an old disk, before a block report lets it leave safe mode. The
 * evidence is a replica whose generation stamp it has never issued. Thread-safe.
 */
final class RollbackDetector {
  private static final Logger logger = LoggerFactory.getLogger(RollbackDetector.class);
  private static final String OVERRIDE_KEY = HdfsDaemonSettings.ACCEPT_OLD_DISK.key();
  private static final long MIN_SKIPPED_ID_COUNT = 1L << 32;
  private static final String INODE_PATH_PREFIX = "/.reserved/.inodes/";

  private final FSNamesystem namesystem;
  private final boolean isEnabled;

  RollbackDetector(Configuration configuration, FSNamesystem namesystem) {
    this.namesystem = namesystem;
    // One of several NameNodes loads the later edits from the JournalNodes.
    isEnabled = !namesystem.isHaEnabled() && !configuration.getBoolean(OVERRIDE_KEY, false);
    if (!namesystem.isHaEnabled() && !isEnabled) {
      skipLostIds(namesystem);
    }
  }

  /**
   * Continues above the inode IDs, block IDs and stamps of the lost edits. Their replicas then
   * neither hold safe mode nor pass for those of new files. The clock separates two restores of one
   * copy.
   */
  private static void skipLostIds(FSNamesystem namesystem) {
    BlockIdManager ids = namesystem.getBlockManager().getBlockIdManager();
    long lastId =
        Longs.max(
                ids.getLastAllocatedContiguousBlockId(),
                ids.getGenerationStamp(),
                namesystem.getFSDirectory().getLastInodeId(),
                MILLISECONDS.toMicros(System.currentTimeMillis()))
            + MIN_SKIPPED_ID_COUNT;
    ids.setLastAllocatedContiguousBlockId(lastId);
    ids.setGenerationStamp(lastId);
    RestoreMarker.raiseLastInodeId(namesystem, lastId);
  }

  /**
   * Throws if {@code path} names an inode ID that this NameNode has never issued. A DataNode asks
   * for the markers of its segments before its block report, and may have no later block.
   */
  void checkInodePath(String path) throws IOException {
    if (!isEnabled || !path.startsWith(INODE_PATH_PREFIX)) {
      return;
    }
    Long inodeId = Longs.tryParse(path.substring(INODE_PATH_PREFIX.length()));
    long lastInodeId = namesystem.getFSDirectory().getLastInodeId();
    if (inodeId != null && inodeId > lastInodeId) {
      throw new IOException(
          "inodeId=%d exceeds lastInodeId=%d, so this NameNode may have an old disk"
              .formatted(inodeId, lastInodeId));
    }
  }

  void checkReport(StorageBlockReport report) {
    if (!isEnabled) {
      return;
    }
    long lastStamp = namesystem.getBlockManager().getBlockIdManager().getGenerationStamp();
    for (Block replica : report.getBlocks()) {
      if (replica.getGenerationStamp() > lastStamp) {
        logger.error(
            "Fatal: this NameNode has an old disk: lastGenerationStamp={}, but a DataNode has"
                + " replica={}. Start it on its current disk. If that is lost, {}=true gives up"
                + " all later files",
            lastStamp,
            replica,
            OVERRIDE_KEY);
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
