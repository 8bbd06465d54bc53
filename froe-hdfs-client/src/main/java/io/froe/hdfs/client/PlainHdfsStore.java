package io.froe.hdfs.client;

import static com.google.common.base.Preconditions.checkArgument;
import static io.froe.runtime.Failures.joinFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.logservice.client.SegmentMetadata;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.PlacementPreference;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaVerification;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.UnlistedReplicasException;
import io.froe.runtime.filestore.VerificationAge;
import io.froe.runtime.filestore.WritableFile;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary files of an {@link HdfsFileStore}. It takes a segment for its marker.
 *
 * <p>Every file has three replicas on DataNodes that answered just before, in three racks where
 * possible, and fails at its first pipeline failure. NameNode calls are retried through restarts
 * and failovers, and execute at most once. Thread-safe.
 */
final class PlainHdfsStore implements FileStore, Closeable {

  private static final int MAX_THREAD_COUNT = 256;
  private static final int LOCAL_OPEN_THREAD_COUNT = 16;
  private static final int HEAP_BYTES_PER_PACKET_BYTE = 8192;
  private static final long BLOCK_SIZE_UNIT = 1 << 20;

  private static final long MIN_DATA_BLOCK_SIZE = 64 << 20;

  /** An open waits this long for an earlier call, which may hang on a replaced NameNode. */
  private static final Duration MAX_OPEN_QUEUE_TIME = Duration.ofSeconds(1);

  private final Closer closer = Closer.create();
  private final String root;
  private final RootDirectoryMode rootMode = new RootDirectoryMode();

  private final long dataBlockSize;
  private final Duration responseTimeout;
  private final boolean hasSeveralNameNodes;
  private final DFSClient client;
  private final DFSClient dataClient;
  private final Executor probeExecutor = createPool("probe");

  /** Its threads may block until a pipeline times out, which must not delay probes. */
  private final Executor writeExecutor = createPool("write");

  private final DataNodeClient dataNodeClient;
  private final StockDaemonDetector stockDaemonDetector;
  private final DataNodeProber prober;
  private final ReplicaPlacer placer;
  private final ReplicaVerifier verifier;
  private final HdfsReadableFile.Context readContext;
  private final @Nullable LocalReplicas localReplicas;

  PlainHdfsStore(Settings settings) throws IOException {
    root = settings.get(HdfsSettings.ROOT).replaceFirst("/+$", "");
    checkArgument(
        root.startsWith("/"),
        "invalid setting %s=%s: expected an absolute path other than /",
        HdfsSettings.ROOT.key(),
        settings.get(HdfsSettings.ROOT));
    dataBlockSize = settings.get(HdfsSettings.DATA_BLOCK_SIZE);
    checkArgument(
        dataBlockSize >= MIN_DATA_BLOCK_SIZE && dataBlockSize % BLOCK_SIZE_UNIT == 0,
        "invalid setting %s=%s: expected whole megabytes, at least 64MB",
        HdfsSettings.DATA_BLOCK_SIZE.key(),
        dataBlockSize);

    responseTimeout = settings.get(HdfsSettings.DATANODE_RESPONSE_TIMEOUT);

    Configuration configuration = HdfsDefaults.createClientConfiguration(settings);
    HdfsFileStore.logInToKerberos(configuration, settings);
    hasSeveralNameNodes = HdfsDefaults.hasSeveralNameNodes(configuration);
    client = createClient(configuration, Map.of());
    // Each open data file may hold 32 packets, which must fit beside full memtables. A DataNode
    // retains a buffer of this size for seconds after each file, so larger ones lengthen its
    // pauses.
    long heapShare = settings.get(RuntimeSettings.SERVER_MEMORY) / HEAP_BYTES_PER_PACKET_BYTE;
    long packetSize = Longs.constrainToRange(Long.highestOneBit(heapShare), 64 << 10, 256 << 10);
    dataClient =
        createClient(
            configuration,
            Map.of(
                "dfs.client-write-packet-size",
                Long.toString(packetSize),
                BackgroundCalls.CONFIGURATION_KEY,
                "true"));
    dataNodeClient = closer.register(new DataNodeClient(client.getConf(), configuration));
    stockDaemonDetector = new StockDaemonDetector(client, dataNodeClient);
    prober = new DataNodeProber(dataNodeClient, responseTimeout, probeExecutor);
    placer = new ReplicaPlacer(client, prober, settings);
    verifier = new ReplicaVerifier(client, dataNodeClient, prober, probeExecutor);
    localReplicas =
        settings.get(HdfsSettings.LOCAL_READS)
            ? new LocalReplicas(
                prober,
                responseTimeout,
                Executors.newFixedThreadPool(LOCAL_OPEN_THREAD_COUNT, createThreadFactory("local")),
                createPool("local-read"))
            : null;
    HedgedReader<DatanodeInfo> hedgedReader =
        new HedgedReader<>(responseTimeout, createPool("hedge"), prober::suspectNode);
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(createThreadFactory("timer"));
    closer.register(timer::shutdownNow);
    hedgedReader.startChecks(timer);
    readContext =
        new HdfsReadableFile.Context(
            client,
            resolvePath(StorePaths.DATA_ROOT) + "/",
            new DataFileLocator(
                paths -> DataFileOpens.locateClosedFiles(client, paths),
                createPool("locate"),
                MAX_OPEN_QUEUE_TIME),
            prober,
            new BlockFetcher(client, configuration),
            hedgedReader);
  }

  SegmentMetadata createSegmentMetadata() {
    return new HdfsSegmentMetadata(client, this::resolvePath, placer, prober, stockDaemonDetector);
  }

  @Override
  public void createDirectories(String path) throws IOException {
    client.mkdirs(resolvePath(path), null, /* createParent= */ true);
    rootMode.restrictMode(client, root);
    checkDurable(path);
  }

  @Override
  public WritableFile createLogFile(String path, long maxLength, Set<String> avoidedNodes)
      throws IOException {
    long blockSize = computeLogBlockSize(maxLength);
    List<DatanodeInfo> nodes =
        placer.chooseNodes(
            new PlacementPreference(avoidedNodes, /* prefersLocal= */ false),
            blockSize,
            REPLICA_COUNT);
    return createFile(client, resolvePath(path), nodes, blockSize, maxLength);
  }

  @Override
  public WritableFile createProbeFile(String path, long maxLength, Set<String> nodeNames)
      throws IOException {
    List<DatanodeInfo> nodes = placer.getResponsiveNodes(nodeNames);
    return createFile(client, resolvePath(path), nodes, computeLogBlockSize(maxLength), maxLength);
  }

  @Override
  public Map<String, String> listStorageNodes() throws IOException {
    Map<String, String> hostsByName = new TreeMap<>();
    placer.listLiveNodes().forEach(node -> hostsByName.put(node.getXferAddr(), node.getHostName()));
    return hostsByName;
  }

  StockDaemonDetector getStockDaemonDetector() {
    return stockDaemonDetector;
  }

  DataNodeRegistry getRegistry() {
    return new DataNodeRegistry(client);
  }

  HdfsStatus fetchStatus(long logFileLength) throws IOException {
    return HdfsStatus.fetchStatus(client, prober, Math.max(dataBlockSize, logFileLength));
  }

  @Override
  public List<String> listUnresponsiveNodes() throws IOException {
    return fetchStatus(/* logFileLength= */ 0).deadNodes();
  }

  @Override
  public void setUnhealthyNodes(Set<String> nodes) {
    prober.setUnhealthyNodes(nodes);
  }

  @Override
  public void avoidRackForReads(String rack) {
    prober.getAvoidedRacks().addRack(rack, System.nanoTime());
  }

  @Override
  public void probeStorageNodes() {
    placer.probeKnownNodes();
  }

  @Override
  public WritableFile createDataFile(String path) throws IOException {
    return createMonitoredFile(dataClient, path, dataBlockSize);
  }

  @Override
  public WritableFile createCatalogFile(String path) throws IOException {
    // Each client finds a silent NameNode by itself, and a takeover has already made this one do
    // so.
    return createMonitoredFile(client, path, HdfsFileStore.CATALOG_BLOCK_SIZE);
  }

  private WritableFile createMonitoredFile(DFSClient writer, String path, long blockSize)
      throws IOException {
    PlacementPreference preference = new PlacementPreference(Set.of(), /* prefersLocal= */ true);
    List<DatanodeInfo> nodes = placer.chooseNodes(preference, blockSize, REPLICA_COUNT);
    HdfsWritableFile file = createFile(writer, resolvePath(path), nodes, blockSize, Long.MAX_VALUE);
    return new MonitoredDataFile(resolvePath(path), file, prober, writeExecutor, responseTimeout);
  }

  @Override
  public ReadableFile openFile(String path) throws IOException {
    return HdfsReadableFile.openFile(readContext, resolvePath(path));
  }

  @Override
  public ReadableFile openFilePrefix(String path, long length) throws IOException {
    LocatedBlocks blocks = client.getLocatedBlocks(resolvePath(path), 0, Long.MAX_VALUE);
    return HdfsReadableFile.openPrefix(
        readContext, resolvePath(path), blocks, length, /* onlyNode= */ null);
  }

  @Override
  public List<LogReplica> listLogReplicas(String path) throws IOException {
    LocatedBlocks blocks = client.getLocatedBlocks(resolvePath(path), 0, Long.MAX_VALUE);
    LocatedBlock block = blocks.getLastLocatedBlock();
    // The first sync returns only after the NameNode has logged a length for the block.
    if (block == null || block.getBlockSize() == 0) {
      return List.of();
    }
    List<DatanodeInfo> nodes = LogPipelines.listNodes(client, resolvePath(path), block);
    if (nodes.isEmpty()) {
      throw new UnlistedReplicasException(resolvePath(path));
    }
    return nodes.stream()
        .<LogReplica>map(
            node ->
                new HdfsLogReplica(dataNodeClient, readContext, resolvePath(path), blocks, node))
        .toList();
  }

  @Override
  public ReadableFile openSelfCheckedFile(String path) throws IOException {
    return addLocalReads(HdfsReadableFile.openFile(readContext, resolvePath(path)));
  }

  @Override
  public Map<String, ReadableFile> openDataFiles(List<String> paths) throws IOException {
    List<CompletableFuture<Optional<LocatedBlocks>>> results =
        readContext.locator().locateFiles(Lists.transform(paths, this::resolvePath));
    Map<String, ReadableFile> filesByPath = new HashMap<>();
    for (int index = 0; index < paths.size(); index++) {
      LocatedBlocks blocks = joinFuture(results.get(index)).orElse(null);
      if (blocks != null) {
        String path = paths.get(index);
        filesByPath.put(
            path,
            addLocalReads(
                HdfsReadableFile.openPrefix(
                    readContext,
                    resolvePath(path),
                    blocks,
                    blocks.getFileLength(),
                    /* onlyNode= */ null)));
      }
    }
    return filesByPath;
  }

  private ReadableFile addLocalReads(HdfsReadableFile file) {
    return localReplicas == null ? file : new LocalReplicaFile(file, localReplicas);
  }

  @Override
  public List<FileEntry> listDirectory(String path) throws IOException {
    return listStatuses(client, resolvePath(path), /* needsBlocks= */ false).stream()
        .map(status -> new FileEntry(status.getLocalName(), status.isDirectory(), status.getLen()))
        .toList();
  }

  @Override
  public Set<String> listClosedFiles(String path) throws IOException {
    Set<String> names = new TreeSet<>();
    for (HdfsFileStatus status : listStatuses(client, resolvePath(path), /* needsBlocks= */ true)) {
      if (status.isFile()
          && !((HdfsLocatedFileStatus) status).getLocatedBlocks().isUnderConstruction()) {
        names.add(status.getLocalName());
      }
    }
    return names;
  }

  static List<HdfsFileStatus> listStatuses(DFSClient client, String path, boolean needsBlocks)
      throws IOException {
    List<HdfsFileStatus> entries = new ArrayList<>();
    byte[] lastName = HdfsFileStatus.EMPTY_NAME;
    while (true) {
      DirectoryListing page = client.listPaths(path, lastName, needsBlocks);
      if (page == null) {
        throw new FileNotFoundException("directory=" + path + " does not exist");
      }
      entries.addAll(Arrays.asList(page.getPartialListing()));
      if (!page.hasMore()) {
        return entries;
      }
      lastName = page.getLastName();
    }
  }

  @Override
  public boolean exists(String path) throws IOException {
    return client.exists(resolvePath(path));
  }

  @Override
  public boolean confirmExists(String path) throws IOException {
    // A replaced NameNode still answers reads, but the JournalNodes reject its writes.
    return hasSeveralNameNodes ? confirmDurable(path) : exists(path);
  }

  @Override
  public boolean confirmDurable(String path) throws IOException {
    try {
      // Each attempt logs an edit, and is answered after the sync of it and of all earlier edits.
      client.setTimes(resolvePath(path), System.currentTimeMillis(), /* atime= */ -1);
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  @Override
  public long getRestoreId() throws IOException {
    HdfsFileStatus marker = client.getFileInfo(HdfsFileStore.RESTORE_MARKER_PATH);
    return marker == null ? 0 : marker.getModificationTime();
  }

  @Override
  public void rename(String source, String destination) throws IOException {
    // A takeover starts with a rename, which the previous version could not undo.
    stockDaemonDetector.checkNameNode();
    try {
      if (FinalWrite.runWrite(
          () ->
              client.rename(resolvePath(source), resolvePath(destination), Options.Rename.NONE))) {
        return;
      }
    } catch (IOException e) {
      throw translateAlreadyExists(e, resolvePath(destination));
    }
    checkDurable(destination);
  }

  /** The NameNode answers a retried call from its memory, even if the edit is not synced yet. */
  private void checkDurable(String path) throws IOException {
    if (!confirmDurable(path)) {
      throw new IOException(
          "path=" + resolvePath(path) + " was moved, deleted or lost before it was confirmed");
    }
  }

  @Override
  public void delete(String path) throws IOException {
    client.delete(resolvePath(path), /* recursive= */ true);
  }

  @Override
  public boolean isFileClosed(String path) throws IOException {
    return client.isFileClosed(resolvePath(path));
  }

  @Override
  public void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException {
    // Only the report shows that the node of a segment is retiring.
    placer.expireReport();
    new ReplicaScan(client, dataNodeClient, prober, probeExecutor, root)
        .countReplicas(directory, placer.listLiveNodes(), consumer);
  }

  @Override
  public List<ReplicaVerification> verifyReplicas(
      String path, Predicate<String> nodeFilter, long bytesPerSecond) throws IOException {
    return verifier.verifyReplicas(resolvePath(path), nodeFilter, bytesPerSecond);
  }

  @Override
  public Map<String, Optional<VerificationAge>> listVerificationAges() throws IOException {
    return verifier.listVerificationAges(placer.listLiveNodes());
  }

  @Override
  public List<String> getReplicaHosts(String path) throws IOException {
    LocatedBlocks blocks = client.getLocatedBlocks(resolvePath(path), 0, 1);
    LocatedBlock first =
        blocks.locatedBlockCount() > 0 ? blocks.get(0) : blocks.getLastLocatedBlock();
    return first == null
        ? List.of()
        : Arrays.stream(first.getLocations()).map(DatanodeInfo::getHostName).toList();
  }

  /** Releases the clients. Files that are still open are closed first, which may block. */
  @Override
  public void close() throws IOException {
    closer.close();
  }

  private DFSClient createClient(Configuration base, Map<String, String> overrides)
      throws IOException {
    Configuration configuration = new Configuration(base);
    overrides.forEach(configuration::set);
    return closer.register(new DFSClient(FileSystem.getDefaultUri(configuration), configuration));
  }

  private HdfsWritableFile createFile(
      DFSClient writer, String path, List<DatanodeInfo> nodes, long blockSize, long maxLength)
      throws IOException {
    InetSocketAddress[] favoredNodes =
        nodes.stream()
            .map(node -> InetSocketAddress.createUnresolved(node.getIpAddr(), node.getXferPort()))
            .toArray(InetSocketAddress[]::new);
    DFSOutputStream stream;
    try {
      stream =
          writer.create(
              path,
              /* permission= */ null,
              EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK, CreateFlag.SHOULD_REPLICATE),
              /* createParent= */ false,
              (short) REPLICA_COUNT,
              blockSize,
              /* progress= */ null,
              /* buffersize= */ 0,
              /* checksumOpt= */ null,
              favoredNodes.length == 0 ? null : favoredNodes);
    } catch (IOException e) {
      throw translateAlreadyExists(e, path);
    }
    HdfsWritableFile file =
        new HdfsWritableFile(
            writer,
            path,
            stream,
            nodes,
            blockSize,
            maxLength,
            prober,
            stockDaemonDetector,
            writeExecutor);
    if (stream.getFileEncryptionInfo() != null) {
      file.abort();
      throw new IOException("file=" + path + " is in an encryption zone, which is not supported");
    }
    return file;
  }

  private static long computeLogBlockSize(long maxLength) {
    return (maxLength / BLOCK_SIZE_UNIT + 1) * BLOCK_SIZE_UNIT;
  }

  private String resolvePath(String path) {
    checkArgument(path.startsWith("/"), "path=%s is not absolute", path);
    return path.equals("/") ? root : root + path;
  }

  private static Executor createPool(String name) {
    return new ThreadPoolExecutor(
        0,
        MAX_THREAD_COUNT,
        10,
        SECONDS,
        new SynchronousQueue<>(),
        createThreadFactory(name),
        new ThreadPoolExecutor.CallerRunsPolicy());
  }

  private static ThreadFactory createThreadFactory(String name) {
    return new ThreadFactoryBuilder()
        .setDaemon(true)
        .setNameFormat("froe-hdfs-" + name + "-%d")
        .build();
  }

  private static IOException translateAlreadyExists(IOException failure, String path) {
    boolean isBeingCreated =
        failure instanceof RemoteException remote
            && remote.getClassName().equals(AlreadyBeingCreatedException.class.getName());
    if (isBeingCreated || failure instanceof org.apache.hadoop.fs.FileAlreadyExistsException) {
      return new FileAlreadyExistsException(path);
    }
    return failure;
  }
}
