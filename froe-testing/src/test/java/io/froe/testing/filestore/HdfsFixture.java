package io.froe.testing.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.hdfs.datanode.LengthRecordFile;
import io.froe.log.LogFileNames;
import io.froe.log.LogSettings;
import io.froe.log.read.LogReader;
import io.froe.log.seal.LogSealer;
import io.froe.log.write.LogWriter;
import io.froe.protocol.ReplicaId;
import io.froe.protocol.SealedLog;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.Signals;
import io.froe.storage.filestore.DataNodeExtensionProtocol;
import io.froe.testing.chaos.SegmentReplicaFile;
import io.froe.testing.cluster.TestClusters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenSelector;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.ProtocolInfo;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.TokenInfo;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;

/** A real HDFS without Froe's servers, and clients of it in this JVM. */
final class HdfsFixture implements AutoCloseable {
  /** Only a hang reaches it. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TokenInfo(BlockTokenSelector.class)
  @ProtocolInfo(
      protocolName = "io.froe.storage.filestore.DataNodeExtensionProtocol",
      protocolVersion = 1)
  interface TokenProtocol extends DataNodeExtensionProtocol {}

  final LocalCluster cluster;
  final Settings settings;
  final HdfsFileStore store;
  final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final DFSClient inspector;

  HdfsFixture(Path directory, int dataNodeCount, boolean isHighlyAvailable) throws IOException {
    this(directory, dataNodeCount, isHighlyAvailable, Map.of());
  }

  HdfsFixture(
      Path directory, int dataNodeCount, boolean isHighlyAvailable, Map<String, String> overrides)
      throws IOException {
    cluster =
        LocalCluster.startCluster(
            ClusterSpec.createBuilder(directory)
                .setServerCount(0)
                .setCoordinatorCount(0)
                .setDataNodeCount(dataNodeCount)
                .setHighAvailability(isHighlyAvailable)
                .putSetting("jvm.options", TestClusters.JVM_OPTIONS)
                .putSettings(overrides)
                .build());
    settings = cluster.getSettings().withValue(HdfsSettings.DATA_BLOCK_SIZE, "64MB");
    store = HdfsFileStore.connect(settings);
    Configuration configuration = HdfsDefaults.createConfiguration(settings);
    inspector = new DFSClient(FileSystem.getDefaultUri(configuration), configuration);
    // Hadoop may still hold a connection to an earlier fixture's NameNode on the same port.
    Polling.waitUntil(
        "the NameNode answers", TIMEOUT, () -> catchThrowable(() -> inspector.exists("/")) == null);
  }

  /** Returns the DataNodes that the NameNode lists for the file's last block. */
  List<Node> findReplicaNodes(String path) throws IOException {
    return Stream.of(getLastBlock(path).getLocations())
        .map(
            location ->
                cluster.getNodes(Role.DATANODE).stream()
                    .filter(node -> node.getEndpoint().equals(location.getXferAddr()))
                    .findFirst()
                    .orElseThrow())
        .toList();
  }

  /** Returns the local file in which {@code node} stores the last block of {@code path}. */
  Path findBlockFile(Node node, String path) throws IOException {
    String name = getLastBlock(path).getBlock().getBlockName();
    try (Stream<Path> files = Files.walk(node.dataDirectory().resolve("blocks/current"))) {
      return files.filter(file -> file.endsWith(name)).findFirst().orElseThrow();
    }
  }

  LengthRecordFile getRecordFile(Node node, String path) throws IOException {
    return new LengthRecordFile(
        node.dataDirectory().resolve("blocks"),
        ExtendedBlockId.fromExtendedBlock(getLastBlock(path).getBlock()));
  }

  long getFileId(String path) throws IOException {
    return inspector.getFileInfo(settings.get(HdfsSettings.ROOT) + path).getFileId();
  }

  /** Returns the files of the segment at {@code path}, by the order of their nodes. */
  List<SegmentReplicaFile> findSegmentReplicas(String path) throws IOException {
    long markerId = getFileId(path);
    return SegmentReplicaFile.listReplicas(cluster.getNodes(Role.DATANODE)).stream()
        .filter(replica -> replica.name().markerId() == markerId)
        .toList();
  }

  /**
   * Returns what the disk of {@code node} holds of the log file at {@code path}, of either kind.
   */
  DiskReplica findDiskReplica(Node node, String path) throws IOException {
    return store.isSegment(path)
        ? new DiskReplica.OfSegment(
            findSegmentReplicas(path).stream()
                .filter(file -> file.node().equals(node))
                .findAny()
                .orElseThrow())
        : new DiskReplica.OfBlock(findBlockFile(node, path), getRecordFile(node, path));
  }

  /** Sends the report of a reader that has seen a checksum error on {@code node}. */
  void reportCorruptReplica(Node node, String path) throws IOException {
    LocatedBlock block = getLastBlock(path);
    DatanodeInfo[] nodes =
        Stream.of(block.getLocations())
            .filter(location -> location.getXferAddr().equals(node.getEndpoint()))
            .toArray(DatanodeInfo[]::new);
    inspector.reportBadBlocks(new LocatedBlock[] {new LocatedBlock(block.getBlock(), nodes)});
  }

  /** Starts a recovery without Froe's client, as a stock NameNode does when a lease expires. */
  void forceLeaseRecovery(String path) throws IOException {
    inspector
        .getNamenode()
        .recoverLease(settings.get(HdfsSettings.ROOT) + path, inspector.getClientName());
  }

  /** Returns the count of each file under {@code directory}, by its path. */
  Map<String, Integer> countReplicas(String directory) throws IOException {
    Map<String, Integer> counts = new TreeMap<>();
    store.countReplicas(directory, count -> counts.put(count.path(), count.usableCount()));
    return counts;
  }

  /** Has {@code node} announce a restart to its writers, which then try to recover the pipeline. */
  void shutDownForUpgrade(Node node) throws IOException {
    Configuration configuration = HdfsDefaults.createConfiguration(settings);
    ClientDatanodeProtocol proxy =
        DFSUtilClient.createClientDatanodeProtocolProxy(
            new InetSocketAddress(node.host(), node.port() + 2),
            UserGroupInformation.getCurrentUser(),
            configuration,
            NetUtils.getDefaultSocketFactory(configuration));
    // Hadoop may still hold a connection to the node's earlier process.
    Polling.waitUntil(
        "the DataNode answers", TIMEOUT, () -> catchThrowable(proxy::getDatanodeInfo) == null);
    proxy.shutdownDatanode(/* forUpgrade= */ true);
    RPC.stopProxy(proxy);
    Polling.waitUntil("the DataNode exits", TIMEOUT, () -> !cluster.isRunning(node.name()));
  }

  /** Sends a fence request on a connection that only the block's token authenticates. */
  void fenceWithBlockToken(String path) throws IOException, ServiceException {
    LocatedBlock block = getLastBlock(path);
    UserGroupInformation reader = UserGroupInformation.createRemoteUser("reader");
    reader.addToken(block.getBlockToken());
    Configuration configuration = HdfsDefaults.createConfiguration(settings);
    RPC.setProtocolEngine(configuration, TokenProtocol.class, ProtobufRpcEngine2.class);
    DatanodeInfo node = block.getLocations()[0];
    TokenProtocol proxy =
        RPC.getProxy(
            TokenProtocol.class,
            1,
            NetUtils.createSocketAddr(node.getIpcAddr(false)),
            reader,
            configuration,
            NetUtils.getDefaultSocketFactory(configuration));
    ReplicaId id =
        ReplicaId.newBuilder()
            .setDatanodeUuid(node.getDatanodeUuid())
            .setBlockPoolId(block.getBlock().getBlockPoolId())
            .setBlockId(block.getBlock().getBlockId())
            .build();
    try {
      proxy.fenceReplica(null, BytesValue.of(ByteString.copyFrom(id.toByteArray())));
    } finally {
      RPC.stopProxy(proxy);
    }
  }

  void setReplicaCount(String path, int count) throws IOException {
    inspector.setReplication(settings.get(HdfsSettings.ROOT) + path, (short) count);
  }

  /**
   * Syncs a new block, then breaks its pipeline, so that the DataNodes release the space that they
   * reserved. Returns whether the block had three replicas.
   */
  boolean tryAbandonBlock(String path, long blockSize) {
    try {
      DFSOutputStream stream =
          (DFSOutputStream) inspector.create(path, /* overwrite= */ false, (short) 3, blockSize);
      stream.write(new byte[512]);
      stream.hsync();
      return stream.getPipeline().length == 3;
    } catch (IOException e) {
      return false;
    } finally {
      inspector.closeAllFilesBeingWritten(/* abort= */ true);
    }
  }

  void killNodes(List<Node> nodes) throws IOException {
    cluster.killNodes(nodes.stream().map(Node::name).toList());
  }

  /** As in a power loss, none of {@code nodes} observes the exit of another. */
  void killNodesSimultaneously(List<Node> nodes) throws IOException {
    List<Long> pids =
        nodes.stream()
            .flatMap(node -> cluster.findProcess(node.name()).stream())
            .map(ProcessHandle::pid)
            .toList();
    if (!pids.isEmpty()) {
      Signals.pauseProcesses(pids);
    }
    killNodes(nodes);
  }

  void rollEditLog() throws IOException {
    inspector.getNamenode().rollEdits();
  }

  /** Starts the stopped nodes among {@code nodes}, and waits until all running nodes serve. */
  void startNodes(List<Node> nodes) throws IOException {
    long startMillis = System.currentTimeMillis();
    Set<String> startedDataNodes = new HashSet<>();
    for (Node node : nodes) {
      if (!cluster.isRunning(node.name())) {
        cluster.startNode(node.name());
        if (node.role() == Role.DATANODE) {
          startedDataNodes.add(node.getEndpoint());
        }
      }
    }
    cluster.awaitServing(TIMEOUT);
    // The last heartbeat of a killed process can pass for one of its successor.
    Polling.waitUntil(
        "the new DataNode processes have reported their blocks",
        TIMEOUT,
        () -> {
          try {
            return Stream.of(inspector.datanodeReport(DatanodeReportType.LIVE))
                .filter(node -> node.getLastBlockReportTime() >= startMillis)
                .map(DatanodeInfo::getXferAddr)
                .toList()
                .containsAll(startedDataNodes);
          } catch (IOException e) {
            return false; // The inspector's connection was to a NameNode that has been killed.
          }
        });
  }

  /** Starts a log that a busy machine does not move off the file which a test damages. */
  CountingLog startLog(String directory) throws IOException {
    return startLog(directory, store, ClusterVersion.NEWEST);
  }

  /** At the previous {@code clusterVersion}, the log writes HDFS files. */
  CountingLog startLog(String directory, FileStore writerStore, int clusterVersion)
      throws IOException {
    return new CountingLog(directory, writerStore, getLongTimeoutSettings(), clusterVersion);
  }

  Settings getLongTimeoutSettings() {
    return settings.withValue(LogSettings.SLOW_SYNC_TIMEOUT, "1m");
  }

  CountingLog startLogWithDefaultTimeouts(String directory) throws IOException {
    return new CountingLog(directory, store, settings, ClusterVersion.NEWEST);
  }

  @Override
  public void close() throws IOException {
    environment.close();
    cluster.close();
    inspector.close();
  }

  private LocatedBlock getLastBlock(String path) throws IOException {
    return inspector
        .getLocatedBlocks(settings.get(HdfsSettings.ROOT) + path, 0)
        .getLastLocatedBlock();
  }

  /** A log whose records hold consecutive numbers. */
  final class CountingLog {
    private final String directory;
    private final SystemEnvironment writerEnvironment = SystemEnvironment.createEmbedded();
    final LogWriter writer;
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private long appendedCount;

    CountingLog(
        String directory, FileStore writerStore, Settings writerSettings, int clusterVersion)
        throws IOException {
      this.directory = directory;
      writerStore.createDirectories(directory);
      writerEnvironment.getClusterVersion().acceptNumber(clusterVersion);
      writer =
          LogWriter.create(
              writerEnvironment, writerStore, writerSettings, directory, failure -> {});
    }

    String getCurrentPath() {
      return LogFileNames.getPath(directory, writer.getCurrentFileNumber());
    }

    /** Returns the path of the file with the highest number. */
    String findLastPath() throws IOException {
      return LogFileNames.getPath(
          directory,
          store.listDirectory(directory).stream()
              .flatMapToLong(entry -> LogFileNames.parseFileNumber(entry.name()).stream())
              .max()
              .orElseThrow());
    }

    CompletableFuture<Void> submitRecords(int count) {
      long position = 0;
      for (int index = 0; index < count; index++) {
        position = writer.append(ByteBuffer.allocate(136).putLong(appendedCount++).array(), 0, 136);
      }
      long endCount = appendedCount;
      return writer.awaitDurable(position).thenRun(() -> acknowledgedCount.set(endCount));
    }

    void writeRecords(int count) {
      assertThat(submitRecords(count)).succeedsWithin(TIMEOUT);
    }

    /** Stops the writer's tasks and timers, and leaves its files open, as a crash would. */
    void stopWriterTasks() {
      writerEnvironment.close();
    }

    /** Repeats a failed attempt, and then copies the open files, as the coordinator does. */
    CompletableFuture<SealedLog> startSeal() {
      LogSealer sealer = new LogSealer(environment, store, settings);
      CompletableFuture<SealedLog> result = new CompletableFuture<>();
      environment
          .createExecutor("seal", 1)
          .execute(
              () -> {
                for (int attemptCount = 1; !result.isDone(); attemptCount++) {
                  try {
                    result.complete(sealer.seal(directory, directory + "-sealed", 1, extent -> {}));
                  } catch (IOException e) {
                    if (attemptCount == 20) {
                      result.completeExceptionally(e);
                    }
                    environment.sleep(Duration.ofMillis(500L * attemptCount));
                  }
                }
              });
      result.thenAccept(
          log ->
              log.getExtentsList()
                  .forEach(
                      extent ->
                          sealer.getPrefixCopier().scheduleCopy(extent.getPath(), () -> false)));
      return result;
    }

    /** Checks that the sealed log holds every acknowledged record, once and in order. */
    void assertRecovered(CompletableFuture<SealedLog> seal) throws IOException {
      assertThat(seal).succeedsWithin(TIMEOUT);
      AtomicLong count = new AtomicLong();
      LogReader.readAll(
          store,
          seal.join(),
          (bytes, offset, length) ->
              assertThat(ByteBuffer.wrap(bytes).getLong(offset))
                  .isEqualTo(count.getAndIncrement()));
      assertThat(count.get()).isBetween(acknowledgedCount.get(), appendedCount);
      writerEnvironment.close();
    }
  }
}
