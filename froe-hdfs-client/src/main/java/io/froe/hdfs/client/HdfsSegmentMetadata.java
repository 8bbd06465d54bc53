package io.froe.hdfs.client;

import com.google.common.net.HostAndPort;
import io.froe.logservice.client.SegmentMetadata;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** Keeps each segment's descriptor in an extended attribute of its marker. Thread-safe. */
public final class HdfsSegmentMetadata implements SegmentMetadata {
  /** The suffix is the version of the format. */
  public static final String DESCRIPTOR_ATTRIBUTE = "user.segment-1";

  /** The distance of a DataNode's log service port from its data port. */
  public static final int PORT_OFFSET = 3;

  private final DFSClient client;
  private final UnaryOperator<String> pathResolver;
  private final ReplicaPlacer placer;
  private final DataNodeProber prober;
  private final Function<Set<String>, PlacementPreference> preferenceFactory;

  HdfsSegmentMetadata(
      DFSClient client,
      UnaryOperator<String> pathResolver,
      ReplicaPlacer placer,
      DataNodeProber prober,
      Function<Set<String>, PlacementPreference> preferenceFactory) {
    this.client = client;
    this.pathResolver = pathResolver;
    this.placer = placer;
    this.prober = prober;
    this.preferenceFactory = preferenceFactory;
  }

  @Override
  public Placement chooseNodes(int replicaCount, long maxLength, Set<String> avoidedNodes)
      throws IOException {
    List<DatanodeInfo> nodes =
        placer.chooseNodes(preferenceFactory.apply(avoidedNodes), maxLength, replicaCount);
    if (nodes.isEmpty()) {
      throw new IOException("segments need the list of DataNodes, and so HDFS superuser rights");
    }
    PipelineWatch watch = new PipelineWatch(prober, nodes);
    return new Placement(
        nodes.stream().map(HdfsSegmentMetadata::convertNode).toList(),
        () -> watch.hasUnresponsiveNode(nodes));
  }

  @Override
  public LocatedNode locateNode(SegmentNode node) throws IOException {
    return placer.listLiveNodes().stream()
        .filter(live -> live.getDatanodeUuid().equals(node.getId()))
        .findFirst()
        .map(live -> new LocatedNode(convertNode(live), !live.isInService()))
        .orElse(new LocatedNode(node, /* isRetiring= */ false));
  }

  @Override
  public long getFileId(String path) throws IOException {
    return getStatus(path).getFileId();
  }

  @Override
  public long getFileLength(String path) throws IOException {
    return getStatus(path).getLen();
  }

  @Override
  public void storeDescriptor(String path, SegmentDescriptor descriptor) throws IOException {
    client.setXAttr(
        pathResolver.apply(path),
        DESCRIPTOR_ATTRIBUTE,
        descriptor.toByteArray(),
        EnumSet.of(XAttrSetFlag.CREATE, XAttrSetFlag.REPLACE));
  }

  @Override
  public Optional<SegmentDescriptor> readDescriptor(String path) throws IOException {
    byte[] value = client.getXAttrs(pathResolver.apply(path)).get(DESCRIPTOR_ATTRIBUTE);
    return value == null ? Optional.empty() : Optional.of(SegmentDescriptor.parseFrom(value));
  }

  @Override
  public void replaceFile(String source, String destination) throws IOException {
    client.rename(
        pathResolver.apply(source), pathResolver.apply(destination), Options.Rename.OVERWRITE);
  }

  private HdfsFileStatus getStatus(String path) throws IOException {
    HdfsFileStatus status = client.getFileInfo(pathResolver.apply(path));
    if (status == null) {
      throw new FileNotFoundException("file=" + pathResolver.apply(path) + " does not exist");
    }
    return status;
  }

  private static SegmentNode convertNode(DatanodeInfo node) {
    return SegmentNode.newBuilder()
        .setId(node.getDatanodeUuid())
        .setName(node.getXferAddr())
        .setHost(node.getHostName())
        .setEndpoint(
            HostAndPort.fromParts(node.getIpAddr(), node.getXferPort() + PORT_OFFSET).toString())
        .build();
  }
}
