package io.froe.hdfs.client;

import com.google.common.net.HostAndPort;
import io.froe.logservice.client.SegmentMetadata;
import io.froe.protocol.LogListing;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.filestore.PlacementPreference;
import io.froe.runtime.filestore.WritableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.XAttrNotFoundException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.UserGroupInformation;

/** Keeps each segment's descriptor in an extended attribute of its marker. Thread-safe. */
public final class HdfsSegmentMetadata implements SegmentMetadata {
  /** The suffix is the version of the format. */
  public static final String DESCRIPTOR_ATTRIBUTE = "user.segment-1";

  /** The NameNode computes this attribute of a directory: a {@link LogListing}. */
  public static final String LISTING_ATTRIBUTE = "user.log-listing-1";

  /** The distance of a DataNode's log service port from its data port. */
  public static final int PORT_OFFSET = 3;

  private final DFSClient client;
  private final UnaryOperator<String> pathResolver;
  private final ReplicaPlacer placer;
  private final DataNodeProber prober;
  private final StockDaemonDetector stockDaemonDetector;

  HdfsSegmentMetadata(
      DFSClient client,
      UnaryOperator<String> pathResolver,
      ReplicaPlacer placer,
      DataNodeProber prober,
      StockDaemonDetector stockDaemonDetector) {
    this.client = client;
    this.pathResolver = pathResolver;
    this.placer = placer;
    this.prober = prober;
    this.stockDaemonDetector = stockDaemonDetector;
  }

  /** Returns why these settings would leave the log service's port less protected than HDFS's. */
  public static Optional<String> findSecurityProblem(NodeCredentials credentials) {
    return UserGroupInformation.isSecurityEnabled() && !credentials.isEnabled()
        ? Optional.of(
            "with Kerberos, the log service needs security.ca-file, security.certificate-file and"
                + " security.key-file on every DataNode, server and coordinator")
        : Optional.empty();
  }

  /** Returns the text by which a NameNode's "not found" for a marker names its file system. */
  public static String formatAbsence(String blockPoolId) {
    return "blockPoolId=" + blockPoolId + " has no such file";
  }

  @Override
  public Placement chooseNodes(int replicaCount, long maxLength, Set<String> avoidedNodes)
      throws IOException {
    checkPrerequisites();
    List<DatanodeInfo> nodes =
        placer.chooseNodes(
            new PlacementPreference(avoidedNodes, /* prefersLocal= */ false),
            maxLength,
            replicaCount);
    stockDaemonDetector.checkPipeline(nodes);
    PipelineWatch watch = new PipelineWatch(prober, nodes);
    return new Placement(
        nodes.stream().map(HdfsSegmentMetadata::convertNode).toList(),
        () -> watch.findUnresponsiveNodes(nodes));
  }

  @Override
  public List<SegmentNode> getResponsiveNodes(Set<String> names) throws IOException {
    return placer.getResponsiveNodes(names).stream().map(HdfsSegmentMetadata::convertNode).toList();
  }

  @Override
  public List<SegmentNode> listResponsiveNodes() throws IOException {
    checkPrerequisites();
    return placer.listResponsiveNodes().stream().map(HdfsSegmentMetadata::convertNode).toList();
  }

  @Override
  public LocatedNode locateNode(SegmentNode node) throws IOException {
    return placer.listLiveNodes().stream()
        .filter(live -> live.getDatanodeUuid().equals(node.getId()))
        .findFirst()
        .map(
            live ->
                new LocatedNode(convertNode(live), live.getNetworkLocation(), !live.isInService()))
        .orElse(new LocatedNode(node, /* rack= */ "", /* isRetiring= */ false));
  }

  @Override
  public int countHealthyRacks() throws IOException {
    return placer.countHealthyRacks();
  }

  @Override
  public boolean isSuspect(SegmentNode node) {
    return prober.isSilentOrEvicted(node.getName());
  }

  @Override
  public boolean isDeclaredLost(String nodeId) throws IOException {
    return new DataNodeRegistry(client).isDeclaredLost(nodeId);
  }

  @Override
  public long getFileId(String path, WritableFile file) {
    return ((HdfsWritableFile) file).getFileId();
  }

  @Override
  public void setMarkerNodes(WritableFile marker, Set<String> names) throws IOException {
    List<DatanodeInfo> nodes =
        placer.listLiveNodes().stream().filter(node -> names.contains(node.getXferAddr())).toList();
    if (nodes.size() < names.size()) {
      throw new IOException("only nodes=" + nodes + " of " + names + " are live");
    }
    ((HdfsWritableFile) marker).replaceChosenNodes(nodes, new PipelineWatch(prober, nodes));
  }

  @Override
  public long getFileLength(String path) throws IOException {
    return getStatus(path).getLen();
  }

  @Override
  public void storeDescriptor(String path, SegmentDescriptor descriptor) throws IOException {
    try {
      client.setXAttr(
          pathResolver.apply(path),
          DESCRIPTOR_ATTRIBUTE,
          descriptor.toByteArray(),
          EnumSet.of(XAttrSetFlag.CREATE, XAttrSetFlag.REPLACE));
    } catch (RemoteException e) {
      // The NameNode refuses a node that has been declared lost since the last report.
      placer.expireReport();
      throw e;
    }
  }

  @Override
  public Optional<SegmentDescriptor> readDescriptor(String path) throws IOException {
    byte[] value = client.getXAttrs(pathResolver.apply(path)).get(DESCRIPTOR_ATTRIBUTE);
    return value == null ? Optional.empty() : Optional.of(SegmentDescriptor.parseFrom(value));
  }

  @Override
  public Optional<LogListing> fetchListing(String directory) throws IOException {
    byte[] value;
    try {
      value = client.getXAttr(pathResolver.apply(directory), LISTING_ATTRIBUTE);
    } catch (RemoteException e) {
      if (e.getClassName().equals(XAttrNotFoundException.class.getName())) {
        return Optional.empty();
      }
      throw e;
    }
    return value == null ? Optional.empty() : Optional.of(LogListing.parseFrom(value));
  }

  @Override
  public void replaceFile(String source, String destination) throws IOException {
    // The path of an inode no longer resolves after its deletion, so no trimmed file returns.
    client.rename(
        pathResolver.apply(source),
        "/.reserved/.inodes/" + getStatus(destination).getFileId(),
        Options.Rename.OVERWRITE);
    // The NameNode answers a retried rename from its memory. This edit follows it, and is synced.
    client.setTimes(pathResolver.apply(destination), System.currentTimeMillis(), /* atime= */ -1);
  }

  private void checkPrerequisites() throws IOException {
    if (placer.isReportDenied()) {
      throw new IOException(
          "log segments need the list of DataNodes, and so HDFS superuser rights");
    }
  }

  private HdfsFileStatus getStatus(String path) throws IOException {
    HdfsFileStatus status = client.getFileInfo(pathResolver.apply(path));
    if (status == null) {
      throw new FileNotFoundException("file=" + pathResolver.apply(path) + " does not exist");
    }
    return status;
  }

  public static SegmentNode convertNode(DatanodeInfo node) {
    return SegmentNode.newBuilder()
        .setId(node.getDatanodeUuid())
        .setName(node.getXferAddr())
        .setHost(node.getHostName())
        .setEndpoint(
            HostAndPort.fromParts(node.getIpAddr(), node.getXferPort() + PORT_OFFSET).toString())
        .build();
  }
}
