package io.froe.hdfs.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * Keeps the three DataNodes of a log file in an extended attribute of the file.
 *
 * <p>A restarted NameNode knows only the replicas that have been reported to it, so it cannot tell
 * a DataNode that is late from one that has lost its replica.
 */
final class LogPipelines {
  /** Has one line for each node. The suffix is the version of the format. */
  private static final String ATTRIBUTE = "user.pipeline-1";

  private LogPipelines() {}

  static void storePipeline(DFSClient client, String path, List<DatanodeInfo> nodes)
      throws IOException {
    String value = String.join("\n", nodes.stream().map(LogPipelines::formatNode).toList());
    client.setXAttr(
        path,
        ATTRIBUTE,
        value.getBytes(UTF_8),
        EnumSet.of(XAttrSetFlag.CREATE, XAttrSetFlag.REPLACE));
  }

  /** Returns the nodes to which {@code block} was written, as far as they are known. */
  static List<DatanodeInfo> listNodes(DFSClient client, String path, LocatedBlock block)
      throws IOException {
    List<DatanodeInfo> nodes =
        new ArrayList<>(removeDuplicates(Arrays.asList(block.getLocations())));
    byte[] value =
        nodes.size() < FileStore.REPLICA_COUNT ? client.getXAttrs(path).get(ATTRIBUTE) : null;
    if (value != null) {
      new String(value, UTF_8).lines().map(LogPipelines::parseNode).forEach(nodes::add);
    }
    return removeDuplicates(nodes);
  }

  /** The NameNode lists a DataNode twice that has returned empty, and later with its disk. */
  static List<DatanodeInfo> removeDuplicates(List<DatanodeInfo> nodes) {
    Map<String, DatanodeInfo> nodesByUuid = new LinkedHashMap<>();
    nodes.forEach(node -> nodesByUuid.putIfAbsent(node.getDatanodeUuid(), node));
    return List.copyOf(nodesByUuid.values());
  }

  private static String formatNode(DatanodeInfo node) {
    return Joiner.on(' ')
        .join(
            node.getDatanodeUuid(),
            node.getIpAddr(),
            node.getHostName(),
            node.getXferPort(),
            node.getIpcPort());
  }

  private static DatanodeInfo parseNode(String line) {
    List<String> fields = Splitter.on(' ').splitToList(line);
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setDatanodeUuid(fields.get(0))
        .setIpAddr(fields.get(1))
        .setHostName(fields.get(2))
        .setXferPort(Integer.parseInt(fields.get(3)))
        .setIpcPort(Integer.parseInt(fields.get(4)))
        .build();
  }
}
