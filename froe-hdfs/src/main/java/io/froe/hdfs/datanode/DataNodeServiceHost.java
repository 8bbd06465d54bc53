package io.froe.hdfs.datanode;

import com.google.common.collect.Streams;
import com.google.common.io.Closeables;
import com.google.common.primitives.Longs;
import io.froe.hdfs.client.BackgroundCalls;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsSegmentMetadata;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.extension.VolatileNotes;
import io.froe.log.LogSettings;
import io.froe.logservice.replica.LogService;
import io.froe.logservice.replica.SegmentDisk;
import io.froe.logservice.replica.ServiceHost;
import io.froe.rpc.server.frames.SocketFrameServer;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.process.Polling;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi.FsVolumeReferences;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link LogService} on a DataNode's volumes, and under its identity. Thread-safe. */
public final class DataNodeServiceHost implements ServiceHost {
  private static final Logger logger = LoggerFactory.getLogger(DataNodeServiceHost.class);
  private static final Duration LISTING_VALIDITY = Duration.ofSeconds(30);

  private final DataNode dataNode;
  private final ReplicaLossCheck lossCheck;
  private final boolean trustsUnverifiedReplicas;
  private final VolatileNotes notedLengths;
  private final Map<Long, VolatileNotes.NoteWriter> noteWritersBySegmentId =
      new ConcurrentHashMap<>();
  private final DFSClient client;
  private long listingExpiryNanos = System.nanoTime();

  private DataNodeServiceHost(Settings settings, DataNode dataNode, ReplicaLossCheck lossCheck)
      throws IOException {
    this.dataNode = dataNode;
    this.lossCheck = lossCheck;
    trustsUnverifiedReplicas =
        settings.get(HdfsDaemonSettings.TRUST_UNVERIFIED_REPLICAS)
            && settings.get(LogSettings.USE_SEGMENTS);
    notedLengths =
        new VolatileNotes(
            Path.of(settings.get(HdfsDaemonSettings.SYNCED_LENGTH_DIRECTORY)),
            dataNode.getDatanodeUuid());
    Configuration configuration = HdfsDefaults.createClientConfiguration(settings);
    configuration.setBoolean(BackgroundCalls.CONFIGURATION_KEY, true);
    client = new DFSClient(FileSystem.getDefaultUri(configuration), configuration);
  }

  /**
   * Starts the service once the DataNode has loaded its volumes. It does not if its port would be
   * less protected than the others; the DataNode then serves only HDFS files.
   */
  public static void startService(Settings settings, DataNode dataNode, ReplicaLossCheck lossCheck)
      throws IOException {
    InetSocketAddress dataAddress = dataNode.getXferAddress();
    InetSocketAddress address =
        new InetSocketAddress(
            dataAddress.getAddress(), dataAddress.getPort() + HdfsSegmentMetadata.PORT_OFFSET);
    NodeCredentials credentials;
    try {
      credentials = new NodeCredentials(settings);
      credentials.checkListenAddress(address);
      Optional<String> problem = HdfsSegmentMetadata.findSecurityProblem(credentials);
      if (problem.isPresent()) {
        throw new IOException(problem.get());
      }
    } catch (IOException | IllegalArgumentException e) {
      logger.error(
          "Starting without the log service, which clusterVersion=6 and log.use-segments need: {}",
          e.getMessage());
      return;
    }
    CompletableFuture<LogService> service = new CompletableFuture<>();
    // A DataNode that serves HDFS counts as started, so its callers wait while the replicas load.
    new SocketFrameServer(credentials)
        .listen(
            address,
            connection -> {
              if (service.isDone() || dataNode.isDatanodeFullyStarted()) {
                service.join().serveConnection(connection);
              }
            });
    while (!Polling.pollUntil(Duration.ofSeconds(1), dataNode::isDatanodeFullyStarted)) {
      if (!dataNode.isDatanodeUp()) {
        return;
      }
    }
    service.complete(
        LogService.startService(
            SystemEnvironment.createForProcess(new CompositeMeterRegistry()),
            new DataNodeServiceHost(settings, dataNode, lossCheck)));
  }

  @Override
  public String getNodeId() {
    return dataNode.getDatanodeUuid();
  }

  @Override
  public List<SegmentDisk> listDisks() throws IOException {
    GuardedDataset dataset =
        GuardedDatasetFactory.DATASET_OVERRIDES.getOverrides(dataNode.getFSDataset());
    List<SegmentDisk> disks = new ArrayList<>();
    try (FsVolumeReferences volumes = dataNode.getFSDataset().getFsVolumeReferences()) {
      for (FsVolumeSpi volume : volumes) {
        disks.add(new VolumeSegmentDisk(volume, dataset, new CatalogReserve(dataNode.getConf())));
      }
    }
    return disks;
  }

  @Override
  public void checkLossProven(String nodeId) throws IOException {
    lossCheck.checkSegmentLossProven(nodeId);
  }

  @Override
  public boolean trustsUnverifiedReplicas() {
    return trustsUnverifiedReplicas;
  }

  /**
   * A NameNode of another cluster does not list this DataNode, and one with an old disk accepts no
   * write, so neither makes it delete a replica. Only a superuser gets that list; any other
   * DataNode needs its block pool in the response.
   */
  @Override
  public boolean isMarkerDeleted(long markerId) throws IOException {
    String path = "/.reserved/.inodes/" + markerId;
    if (isExistingInode(path)) {
      return false;
    }
    boolean isReportDenied = false;
    try {
      if (!isListedByNameNode()) {
        return false;
      }
    } catch (RemoteException e) {
      if (!AccessControlException.class.getName().equals(e.getClassName())) {
        throw e;
      }
      isReportDenied = true;
    }
    try {
      client.setTimes(path, System.currentTimeMillis(), /* atime= */ -1);
      return false;
    } catch (FileNotFoundException e) {
      return !isReportDenied
          || (namesOwnBlockPool(e) && !new DataNodeRegistry(client).isDeclaredLost(getNodeId()));
    }
  }

  @Override
  public void storeNotedLength(long segmentId, long length) throws IOException {
    noteWritersBySegmentId
        .computeIfAbsent(segmentId, id -> notedLengths.createWriter(getNoteName(id)))
        .storeContent(Longs.toByteArray(length));
  }

  @Override
  public void closeNotedLength(long segmentId) throws IOException {
    Closeables.close(noteWritersBySegmentId.remove(segmentId), /* swallowIOException= */ false);
  }

  @Override
  public OptionalLong findNotedLength(long segmentId) throws IOException {
    return notedLengths.findLength(getNoteName(segmentId));
  }

  @Override
  public void deleteNotedLength(long segmentId) throws IOException {
    notedLengths.deleteNote(getNoteName(segmentId));
  }

  /**
   * A report lists all DataNodes, so one serves for the deletions of {@link #LISTING_VALIDITY}. A
   * NameNode of another cluster that has taken the address since then lacks the registry's entry.
   */
  private synchronized boolean isListedByNameNode() throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - listingExpiryNanos < 0
        && client.exists(DataNodeRegistry.DIRECTORY + "/" + getNodeId())) {
      return true;
    }
    boolean isListed =
        Arrays.stream(client.datanodeReport(DatanodeReportType.LIVE))
            .anyMatch(node -> node.getDatanodeUuid().equals(getNodeId()));
    listingExpiryNanos = startNanos + (isListed ? LISTING_VALIDITY.toNanos() : 0);
    return isListed;
  }

  private static String getNoteName(long segmentId) {
    return "segment_" + Long.toHexString(segmentId);
  }

  /** The NameNode of an earlier release names none. */
  private boolean namesOwnBlockPool(FileNotFoundException response) throws IOException {
    String message = String.valueOf(response.getMessage());
    try (FsVolumeReferences volumes = dataNode.getFSDataset().getFsVolumeReferences()) {
      return Streams.stream(volumes)
          .flatMap(volume -> Arrays.stream(volume.getBlockPoolList()))
          .anyMatch(id -> message.contains(HdfsSegmentMetadata.formatAbsence(id)));
    }
  }

  /** For the path of a missing inode, even a query throws. Only an existing one has permissions. */
  private boolean isExistingInode(String path) throws IOException {
    try {
      return client.exists(path);
    } catch (FileNotFoundException e) {
      return false;
    } catch (AccessControlException e) {
      return true;
    }
  }
}
