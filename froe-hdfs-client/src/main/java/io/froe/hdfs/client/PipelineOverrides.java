package io.froe.hdfs.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * Replaces the favored nodes of a stream, which HDFS fixes at its creation. Static, because Hadoop
 * creates {@link NameNodeProxyProvider} by reflection. Thread-safe.
 */
final class PipelineOverrides {
  private static final int CLIENT_NAME_INDEX = 1;
  private static final int FILE_ID_INDEX = 4;
  private static final int FAVORED_NODES_INDEX = 5;

  private record StreamId(String clientName, long fileId) {}

  /** A stream allocates its block right after the override. */
  private static final Cache<StreamId, List<DatanodeInfo>> nodesByStreamId =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(5)).build();

  private PipelineOverrides() {}

  static void addOverride(String clientName, long fileId, List<DatanodeInfo> nodes) {
    nodesByStreamId.put(new StreamId(clientName, fileId), nodes);
  }

  /** {@code arguments} are those of {@code ClientProtocol.addBlock}. */
  static void applyOverride(Object[] arguments) {
    List<DatanodeInfo> nodes =
        nodesByStreamId.getIfPresent(
            new StreamId((String) arguments[CLIENT_NAME_INDEX], (Long) arguments[FILE_ID_INDEX]));
    if (nodes != null) {
      arguments[FAVORED_NODES_INDEX] =
          nodes.stream().map(DatanodeInfo::getXferAddr).toArray(String[]::new);
    }
  }
}
