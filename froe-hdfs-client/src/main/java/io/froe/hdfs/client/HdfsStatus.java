package io.froe.hdfs.client;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;

/**
 * The state of HDFS as a whole. Sizes count every replica.
 *
 * @param liveCount the DataNodes in service that answer; 0 if this user may not list them
 * @param fullNodes the addresses of those of them without room for a data block or a log file
 * @param deadNodes the addresses of the DataNodes in service that do not answer
 */
public record HdfsStatus(
    boolean isInSafeMode,
    long capacityBytes,
    long usedBytes,
    long remainingBytes,
    int liveCount,
    List<String> fullNodes,
    List<String> deadNodes) {
  /** The NameNode counts a silent DataNode as live for a minute, so a late one is pinged. */
  private static final long MAX_HEARTBEAT_AGE_MILLIS = 3000;

  private static final long PING_TIMEOUT_MILLIS = 2000;

  static HdfsStatus fetchStatus(DFSClient client, DataNodeProber prober, long requiredBytes)
      throws IOException {
    FsStatus space = client.getDiskStatus();
    boolean isInSafeMode =
        client.setSafeMode(HdfsConstants.SafeModeAction.SAFEMODE_GET, /* isChecked= */ true);
    Map<DatanodeInfo, CompletableFuture<Boolean>> pingsByNode = new TreeMap<>();
    for (DatanodeInfo node : listNodes(client)) {
      if (node.isInService()) {
        boolean isLate =
            System.currentTimeMillis() - node.getLastUpdate() > MAX_HEARTBEAT_AGE_MILLIS;
        pingsByNode.put(
            node,
            isLate
                ? prober
                    .pingNode(node)
                    .copy()
                    .completeOnTimeout(false, PING_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                : CompletableFuture.completedFuture(true));
      }
    }
    Set<DatanodeInfo> liveNodes = Maps.filterValues(pingsByNode, CompletableFuture::join).keySet();
    return new HdfsStatus(
        isInSafeMode,
        space.getCapacity(),
        space.getUsed(),
        space.getRemaining(),
        liveNodes.size(),
        liveNodes.stream()
            .filter(node -> node.getRemaining() < requiredBytes)
            .map(DatanodeInfo::getXferAddr)
            .toList(),
        Sets.difference(pingsByNode.keySet(), liveNodes).stream()
            .map(DatanodeInfo::getXferAddr)
            .toList());
  }

  public int getWritableCount() {
    return liveCount - fullNodes.size();
  }

  /** Returns false if DataNodes exist that this user may not list. */
  public boolean listsDataNodes() {
    return capacityBytes == 0 || liveCount + deadNodes.size() > 0;
  }

  private static List<DatanodeInfo> listNodes(DFSClient client) throws IOException {
    try {
      return List.of(client.datanodeReport(HdfsConstants.DatanodeReportType.ALL));
    } catch (RemoteException e) {
      if (e.unwrapRemoteException() instanceof AccessControlException) {
        return List.of();
      }
      throw e;
    }
  }
}
