package io.froe.hdfs.namenode;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.time.Duration;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeManager;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeStorageInfo;

/**
 * Clears the NameNode's count of the blocks that are on their way to each DataNode.
 *
 * <p>The NameNode subtracts a full block from a node's free space for each of them, and forgets one
 * whose pipeline failed only after 10 to 20 minutes. A log file's block is hundreds of megabytes,
 * so repeated faults make a node look full, and each file that then lacks a replica adds to the
 * count of the others. The count is needed only until the next heartbeat, because a DataNode
 * reserves the space of its open replicas itself.
 */
public record ScheduledBlockCleaner(DatanodeManager manager) {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  public void startCleaning() {
    DaemonThreads.startThread(
        "froe-scheduled-blocks",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
            manager
                .getDatanodeListForReport(DatanodeReportType.LIVE)
                .forEach(ScheduledBlockCleaner::clearCount);
          }
        });
  }

  private static void clearCount(DatanodeDescriptor node) {
    for (DatanodeStorageInfo storage : node.getStorageInfos()) {
      for (int count = node.getBlocksScheduled(storage.getStorageType()); count > 0; count--) {
        DatanodeStorageInfo.decrementBlocksScheduled(storage);
      }
    }
  }
}
