package io.froe.coordinator.store;

import static io.froe.coordinator.store.CatalogDirectory.LOG_PREFIX;
import static io.froe.coordinator.store.CatalogDirectory.ROOT;
import static io.froe.coordinator.store.CatalogDirectory.STAGING_ROOT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.log.seal.LogSealer;
import io.froe.log.seal.SealListener;
import io.froe.log.write.LogWriter;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SnapshotHeader;
import io.froe.protocol.TermStarted;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.RetryPolicy;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Formats, loads and takes over the catalog. The protocol is that of model/catalog_takeover.pml.
 *
 * <p>Any number of processes may take over at once: the rename of the directory admits one for each
 * term, and fences all earlier terms. A failed takeover can be repeated from its start.
 *
 * <p>The NameNode is slowest just after a failover, so a takeover overlaps its independent calls.
 *
 * <p>One follow and one takeover may run at once. Both block.
 */
public final class CatalogStore {
  private static final Logger logger = LoggerFactory.getLogger(CatalogStore.class);
  private static final int FORMAT_VERSION = 1;
  private static final String CLUSTER_ID_PREFIX = "v1-";

  /** The file store is empty, although the lock service has the servers of a running cluster. */
  public static final class ForeignClusterException extends IOException {
    private ForeignClusterException() {
      super(
          "store.root has no catalog, but table servers hold locks under zookeeper.root: give all nodes of a cluster the same store.root, and each cluster its own zookeeper.root");
    }
  }

  /** Another coordinator has started a takeover since this one's last failed. */
  public static final class RivalTakeoverException extends IOException {
    private RivalTakeoverException(CatalogDirectory directory) {
      super("another coordinator has renamed the catalog to directory=" + directory.path());
    }
  }

  /** The newest snapshot's header, and a catalog that has at least its records. */
  private record LoadedSnapshot(SnapshotHeader header, Catalog catalog) {}

  /** What a takeover reads before it fences anything. */
  private record RootState(
      long restoreId, CatalogDirectory directory, List<Integer> markedVersions) {}

  private static final int READ_THREAD_COUNT = 16;

  private static final RetryPolicy STAGING_RETRY_POLICY =
      new RetryPolicy(Duration.ofMillis(200), Duration.ofMillis(800), /* maxAttemptCount= */ 10);

  private final Environment environment;
  private final Settings settings;
  private final FileStore fileStore;
  private final LogSealer sealer;
  private final Executor executor;
  private final Supplier<Optional<Set<Long>>> lockHolders;
  private final Executor mirrorExecutor;
  private final Executor readExecutor;
  private final CatalogFollower follower;
  // Confined to the takeover.
  private long lastRestoreId;
  private boolean hasLoadFailed;
  private boolean hasTakeoverFailed;
  // The source and the target of the last attempt's rename.
  private Set<String> attemptedPaths = Set.of();

  public CatalogStore(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      Supplier<Optional<Set<Long>>> lockHolders) {
    this.lockHolders = lockHolders;
    this.environment = environment;
    this.settings = CatalogSettings.createLogSettings(settings);
    this.fileStore = fileStore;
    sealer = new LogSealer(environment, fileStore, this.settings);
    executor = environment.createExecutor("catalog-files", 4);
    readExecutor = environment.createExecutor("catalog-read", READ_THREAD_COUNT);
    follower = new CatalogFollower(environment, fileStore);
    mirrorExecutor =
        environment.createExecutor("catalog-mirror", 4 * MirrorWriter.MAX_ATTEMPT_COUNT);
  }

  /**
   * Brings the standby's catalog up to date, so that a takeover has little to replay. Returns its
   * index. It skips the remaining reads once {@code isTakingOver}.
   */
  public long followCatalog(BooleanSupplier isTakingOver) throws IOException {
    return follower.followCatalog(isTakingOver);
  }

  /** Returns the live servers of the standby's catalog. */
  public List<String> listServerEndpoints() {
    return follower.listServerEndpoints();
  }

  /**
   * Starts the next term, and returns once its first record is durable. {@code loop} is stopped
   * when a successor fences the term; if this method throws, the caller stops it.
   *
   * @param isRetry whether the election is unconfirmed since the last attempt, which has failed
   * @param onClusterId gets the ID of the cluster in this file store
   * @param onUnreadableFile gets the cause while the takeover waits for a file
   */
  public CatalogLog takeOver(
      EventLoop loop,
      BooleanSupplier isElected,
      boolean isRetry,
      Consumer<String> onClusterId,
      Consumer<IOException> onUnreadableFile)
      throws IOException {
    long startNanos = environment.getMonotonicNanos();
    if (!isRetry) {
      attemptedPaths = Set.of();
    }
    CompletableFuture<String> clusterId = startRead(this::loadClusterId);
    RootState root = readRoot();
    onClusterId.accept(environment.await(clusterId));
    long listedMillis = measureMillisSince(startNanos);
    long restoreId = root.restoreId;
    List<Integer> markedVersions = root.markedVersions;
    // The new log is created before the catalog is loaded, and its kind depends on the version.
    environment.getClusterVersion().acceptNumber(Collections.min(markedVersions));
    CatalogDirectory previous = root.directory;
    boolean isUnsupported =
        !previous.hasCurrentFormat() || Collections.max(markedVersions) < ClusterVersion.PREVIOUS;
    if (isUnsupported && !lockHolders.get().equals(Optional.of(Set.of()))) {
      throw new IOException(
          "An earlier release wrote the catalog, and its table servers may still run: ZooKeeper has their"
              + " locks. The releases cannot run together; follow the upgrade steps in CHANGELOG.md");
    }
    if (!isElected.getAsBoolean()) {
      throw new IOException("another coordinator was elected while the file store did not answer");
    }
    if (!attemptedPaths.isEmpty() && !attemptedPaths.contains(previous.path())) {
      throw new RivalTakeoverException(previous);
    }
    // Clients ignore routes of a term below one that they have seen, which a restore may have lost.
    long term = Math.max(previous.term(), MILLISECONDS.toSeconds(restoreId)) + 1;
    CatalogDirectory directory =
        new CatalogDirectory(
            term, ROOT + "/" + CatalogDirectory.createName(term, environment.nextRandomLong()));
    attemptedPaths = Set.of(previous.path(), directory.path());
    CompletableFuture<Void> mayStageLog = new CompletableFuture<>();
    CompletableFuture<Void> isRenamed = new CompletableFuture<>();
    CompletableFuture<LogWriter> newWriter =
        mayStageLog
            .thenCompose(unused -> Environment.submitTask(executor, this::createStagingDirectory))
            .thenCombine(isRenamed, (stagedPath, unused) -> stagedPath)
            .thenCompose(
                stagedPath ->
                    Environment.submitTask(
                        executor, () -> createWriter(stagedPath, directory, loop)));
    loop.addStopListener(() -> newWriter.thenAccept(LogWriter::close));
    MirrorWriter mirror =
        new MirrorWriter(environment, settings, fileStore, mirrorExecutor, directory);
    // Otherwise the term opens it, so that no retry leaves one more log for the next to list.
    if (!hasTakeoverFailed) {
      mayStageLog.runAfterBoth(isRenamed, () -> mirror.openLog(loop));
    }
    // Creation overlaps the load, unless each retry would leave one more empty log to seal.
    if (!hasLoadFailed) {
      mayStageLog.complete(null);
    }
    sealer.renameDirectory(previous.path(), directory.path());
    environment.reachProbe("catalog.takeover-renamed");
    hasLoadFailed = true;
    hasTakeoverFailed = true;
    isRenamed.complete(null);
    long renamedMillis = measureMillisSince(startNanos);

    DurabilityEvidence evidence = new DurabilityEvidence(environment, fileStore, readExecutor);
    List<FileEntry> entries = fileStore.listDirectory(directory.path());
    LoadedSnapshot snapshot = loadSnapshot(restoreId, directory, entries);

    long loadedIndex = snapshot.catalog.getIndex();
    List<LogExtent> extents = replayLogs(directory, entries, snapshot, onUnreadableFile);
    logger.info(
        "Replayed recordCount={} from extentCount={} for term={}",
        snapshot.catalog.getIndex() - loadedIndex,
        extents.size(),
        term);
    UnsupportedVersionException.checkVersion(snapshot.catalog.getClusterVersion());
    evidence.checkComplete(snapshot.catalog);
    long routingIndex = snapshot.catalog.getRoutingHistory().getLastChangeIndex();
    mirror.requireIndex(evidence.isMirrored(routingIndex) ? 0 : routingIndex);
    hasLoadFailed = false;
    mayStageLog.complete(null);
    environment.reachProbe("catalog.takeover-loaded");

    TermStarted start =
        TermStarted.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setTerm(term)
            .setSnapshotIndex(snapshot.header.getVersion().getIndex())
            .addAllExtents(extents)
            .build();
    long loadedMillis = measureMillisSince(startNanos);
    LogWriter writer = environment.await(newWriter);
    long createdMillis = measureMillisSince(startNanos);
    if (fileStore.getRestoreId() != restoreId) {
      throw new IOException("the NameNode has accepted an old disk during the takeover");
    }
    long position =
        CatalogLog.writeRecord(
            snapshot.catalog, writer, CatalogRecord.newBuilder().setTermStarted(start));
    // The records lag behind in a new catalog, and in one from an old disk of the NameNode.
    int version =
        Ints.max(
            snapshot.catalog.getClusterVersion(),
            Collections.max(markedVersions),
            environment.getClusterVersion().getNumber());
    if (version < ClusterVersion.NEWEST && snapshot.catalog.hasNewestFields()) {
      logger.warn("Finalizing the cluster version, because the catalog already has its fields");
      version = ClusterVersion.NEWEST;
    }
    if (version > snapshot.catalog.getClusterVersion()) {
      position =
          CatalogLog.writeRecord(
              snapshot.catalog, writer, CatalogRecord.newBuilder().setVersionFinalized(version));
    }
    environment.await(writer.awaitDurable(position));
    if (version > Collections.min(markedVersions)) {
      VersionMarkers.writeMarkers(environment, fileStore, version);
    }
    environment.getClusterVersion().acceptNumber(version);
    hasTakeoverFailed = false;
    environment.reachProbe("catalog.takeover-adopted");
    logger.info(
        "Adopted the catalog in term={}: listed after {} ms, renamed {} ms, loaded {} ms, new log {} ms, synced {} ms",
        term,
        listedMillis,
        renamedMillis,
        loadedMillis,
        createdMillis,
        measureMillisSince(startNanos));
    for (LogExtent extent : extents) {
      sealer
          .getPrefixCopier()
          .scheduleCopy(directory.resolvePath(extent.getPath()), loop::isStopped);
    }
    long inheritedBytes =
        extents.stream()
            .mapToLong(extent -> extent.getUncompressedLength() + SnapshotWriter.BYTES_PER_LOG_FILE)
            .sum();
    return new CatalogLog(
        environment.getClusterVersion(),
        snapshot.catalog,
        writer,
        loop,
        new CatalogFiles(directory, extents),
        new SnapshotWriter(
            environment, settings, fileStore, executor, directory, writer, inheritedBytes),
        mirror);
  }

  /** Takes one round trip, unless the catalog is new or the namespace has been restored. */
  private RootState readRoot() throws IOException {
    CompletableFuture<Long> restoreId = startRead(fileStore::getRestoreId);
    CompletableFuture<Integer> version = startRead(() -> VersionMarkers.findVersion(fileStore));
    List<FileEntry> entries = fileStore.listIfPresent(ROOT);
    long currentId = environment.await(restoreId);
    if (currentId != lastRestoreId) {
      // The listings may precede the restore.
      lastRestoreId = currentId;
      return readRoot();
    }
    int markedVersion = environment.await(version);
    if (entries.isEmpty()) {
      formatIfMissing();
      entries = fileStore.listDirectory(ROOT);
    }
    List<Integer> markedVersions = List.of(VersionMarkers.parseVersion(entries), markedVersion);
    return new RootState(currentId, CatalogDirectory.parseCurrent(entries), markedVersions);
  }

  private long measureMillisSince(long startNanos) {
    return Duration.ofNanos(environment.getMonotonicNanos() - startNanos).toMillis();
  }

  private <T> CompletableFuture<T> startRead(Callable<T> read) {
    return Environment.submitTask(readExecutor, read);
  }

  private void formatIfMissing() throws IOException {
    if (fileStore.exists(ROOT)) {
      return;
    }
    if (!lockHolders.get().orElse(Set.of()).isEmpty()) {
      throw new ForeignClusterException();
    }
    for (String root : List.of(StorePaths.LOG_ROOT, StorePaths.DATA_ROOT)) {
      fileStore.createDirectories(root);
      if (!fileStore.listDirectory(root).isEmpty()) {
        throw new IOException(
            String.format(
                "directory=%s is missing, but %s is not empty: a new catalog would delete its files",
                ROOT, root));
      }
    }
    String stagedRoot = CatalogDirectory.createStagingPath(environment);
    fileStore.createDirectories(stagedRoot + "/" + CatalogDirectory.createName(0, 0));
    VersionMarkers.markStagedRoot(
        fileStore, stagedRoot, settings.get(CatalogSettings.INITIAL_VERSION));
    fileStore.rename(stagedRoot, ROOT);
    environment.reachProbe("catalog.formatted");
    logger.info("Formatted a new catalog");
  }

  /** Returns the ID of the cluster in this file store, which gets one if it has none. */
  private String loadClusterId() throws IOException {
    Optional<String> existingId = findClusterId(fileStore);
    if (existingId.isPresent()) {
      return existingId.get();
    }
    String id = CLUSTER_ID_PREFIX + Long.toHexString(environment.nextRandomLong());
    String stagedRoot = CatalogDirectory.createStagingPath(environment);
    fileStore.createDirectories(stagedRoot + "/" + id);
    fileStore.rename(stagedRoot, StorePaths.CLUSTER_ID_ROOT);
    return id;
  }

  static Optional<String> findClusterId(FileStore fileStore) throws IOException {
    return fileStore.listIfPresent(StorePaths.CLUSTER_ID_ROOT).stream()
        .map(FileEntry::name)
        .findFirst();
  }

  private LogWriter createWriter(String stagedPath, CatalogDirectory directory, EventLoop loop)
      throws IOException {
    String logDirectory = directory.getLogDirectory(directory.term());
    // Creating it in place would recreate the parent after a successor has renamed that (F38).
    sealer.renameDirectory(stagedPath, logDirectory);
    return LogWriter.create(environment, fileStore, settings, logDirectory, e -> loop.stopTerm());
  }

  /** Retries under new names, because a repeated takeover would wait for its seals again. */
  private String createStagingDirectory() throws IOException {
    return STAGING_RETRY_POLICY.runOperation(
        environment,
        "create a directory in parent=" + STAGING_ROOT,
        () -> {
          String path = CatalogDirectory.createStagingPath(environment);
          fileStore.createDirectories(path);
          return path;
        });
  }

  private LoadedSnapshot loadSnapshot(
      long restoreId, CatalogDirectory directory, List<FileEntry> entries) throws IOException {
    long index = CatalogDirectory.findSnapshotIndex(entries);
    SnapshotHeader header =
        index == 0
            ? CatalogSnapshot.EMPTY.header()
            : SnapshotFile.readHeader(fileStore::openFile, directory.getSnapshotFile(index));
    // The takeover applies records that are not durable before its own first record is.
    return new LoadedSnapshot(header, follower.takeCatalog(restoreId, directory, index));
  }

  /** Reads all {@code extents} at once. */
  private LogRecords readExtents(CatalogDirectory directory, List<LogExtent> extents)
      throws IOException {
    List<CompletableFuture<LogRecords>> reads =
        extents.stream()
            .map(
                extent ->
                    startRead(() -> LogRecords.readExtents(fileStore, directory, List.of(extent))))
            .toList();
    List<ByteString> records = new ArrayList<>();
    for (CompletableFuture<LogRecords> read : reads) {
      records.addAll(environment.await(read).records());
    }
    return new LogRecords(records);
  }

  /**
   * Finds the newest term that has a record, and applies what that term adopted, then the rest of
   * it. Returns all those extents, with relative paths.
   */
  private List<LogExtent> replayLogs(
      CatalogDirectory directory,
      List<FileEntry> entries,
      LoadedSnapshot snapshot,
      Consumer<IOException> onUnreadableFile)
      throws IOException {
    SealListener listener =
        new SealListener() {
          @Override
          public void acceptExtent(LogExtent extent) {}

          @Override
          public void reportUnreadableFile(IOException failure) {
            onUnreadableFile.accept(failure);
          }
        };
    long snapshotTerm = snapshot.header.getVersion().getTerm();
    NavigableSet<Long> terms = CatalogDirectory.parseNumbers(entries, LOG_PREFIX);
    // This term's own log is created meanwhile, and has no record yet.
    terms.remove(directory.term());
    if (snapshotTerm > 0) {
      // The seal fails if this log is missing.
      terms.add(snapshotTerm);
    }
    for (long term : terms.tailSet(snapshotTerm, true).descendingSet()) {
      long firstFileNumber = term == snapshotTerm ? snapshot.header.getFirstLogFileNumber() : 0;
      SealedLog log =
          sealer.sealRenamed(directory.getLogDirectory(term), firstFileNumber, listener);
      List<LogExtent> ownExtents =
          log.getExtentsList().stream()
              .map(
                  extent ->
                      extent.toBuilder()
                          .setPath(directory.relativizePath(extent.getPath()))
                          .clearReplicaHosts()
                          .build())
              .toList();
      LogRecords records = readExtents(directory, ownExtents);
      List<LogExtent> extents = new ArrayList<>();
      if (term > snapshotTerm) {
        if (records.records().isEmpty()) {
          environment.reachProbe("catalog.takeover-skipped-term");
          continue;
        }
        extents.addAll(getAdoptedExtents(records.getTermStart(), term, snapshot));
        readExtents(directory, extents).applyTo(snapshot.catalog);
      }
      checkLogEnd(snapshot, records.applyTo(snapshot.catalog));
      extents.addAll(ownExtents);
      return extents;
    }
    checkLogEnd(snapshot, 0);
    return List.of();
  }

  /**
   * A standby may have seen records that the file store has lost, and that no successor could load.
   */
  private static void checkLogEnd(LoadedSnapshot snapshot, long lastLogIndex) {
    long storedIndex = Math.max(lastLogIndex, snapshot.header.getVersion().getIndex());
    if (storedIndex < snapshot.catalog.getIndex()) {
      throw new IllegalStateException(
          "the stored catalog ends at index="
              + storedIndex
              + ", but index="
              + snapshot.catalog.getIndex()
              + " was durable: the file store has lost records");
    }
  }

  private static List<LogExtent> getAdoptedExtents(
      TermStarted start, long term, LoadedSnapshot snapshot) throws IOException {
    long snapshotIndex = snapshot.header.getVersion().getIndex();
    if (start.getFormatVersion() != FORMAT_VERSION
        || start.getTerm() != term
        || start.getSnapshotIndex() != snapshotIndex) {
      throw new IOException(
          String.format(
              "the catalog log starts with formatVersion=%d, term=%d and snapshotIndex=%d, expected"
                  + " %d, %d and %d",
              start.getFormatVersion(),
              start.getTerm(),
              start.getSnapshotIndex(),
              FORMAT_VERSION,
              term,
              snapshotIndex));
    }
    return start.getExtentsList();
  }
}
