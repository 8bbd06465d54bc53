package io.froe.hdfs.namenode;

import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.config.HdfsDaemonSettings;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.hdfs.server.namenode.RestoreMarker;
import org.apache.hadoop.metrics2.annotation.Metrics;

/** HDFS's NameNode, with a {@link ConfirmingRpcServer}. The constructor starts it. */
@Metrics(name = "NameNode", context = "dfs")
public final class GuardedNameNode extends NameNode {
  /**
   * The name of the setting, and of the Hadoop property, that turns {@link RollbackDetector} off.
   */
  private volatile boolean isDemotionRefused;

  private volatile boolean isRestoreMarkerCurrent;

  public GuardedNameNode(Configuration configuration) throws IOException {
    super(configuration);
    if (!getNamesystem().isHaEnabled()
        && configuration.getBoolean(HdfsDaemonSettings.ACCEPT_OLD_DISK.key(), false)) {
      RestoreMarker.writeMarker(
          getNamesystem(), HdfsFileStore.RESTORE_MARKER_PATH, System.currentTimeMillis());
    }
    isRestoreMarkerCurrent = true;
  }

  /** Returns false for the RPCs that arrive before the constructor has finished. */
  boolean isRestoreMarkerCurrent() {
    return isRestoreMarkerCurrent;
  }

  /** While set, this NameNode stays active although its controller loses ZooKeeper's election. */
  public void setDemotionRefused(boolean isRefused) {
    isDemotionRefused = isRefused;
  }

  public boolean isDemotionRefused() {
    return isDemotionRefused;
  }

  @Override
  protected NameNodeRpcServer createRpcServer(Configuration configuration) throws IOException {
    return new ConfirmingRpcServer(configuration, this);
  }
}
