package io.froe.daemon;

import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.FileId;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.ScanRequest;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TokenRun;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.TemporaryFiles;
import io.froe.runtime.process.DaemonThreads;
import io.froe.server.TableServer;
import io.froe.server.api.direct.LocalOwner;
import io.froe.server.api.stream.StalledScans;
import io.froe.server.hosting.RangeHost;
import io.froe.storage.filestore.HdfsFileStore;
import io.froe.storage.filestore.HdfsSettings;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.RangeCatalog;
import io.froe.storage.row.TableSchema;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.wal.write.LogWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes, flushes and reads a private range, so that the first range that moves to a restarted
 * server does not wait for its code to load (journal/healthy-range-pauses.md). The range has its
 * own threads, metrics and file store root, and shares no state with the server.
 */
final class ServingWarmUp implements RangeHost, RangeCatalog {
  private static final Logger logger = LoggerFactory.getLogger(ServingWarmUp.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int ROUND_COUNT = 2;
  private static final long INCARNATION = 1;
  private static final String NAME = "warm-up";
  private static final ByteString KEY = ByteString.copyFromUtf8(NAME);

  private final Environment environment;
  private final AtomicLong lastFileNumber = new AtomicLong();
  private final RangeContext context;
  private final Range range;

  private ServingWarmUp(Environment environment, Settings settings, FileStore fileStore)
      throws IOException {
    this.environment = environment;
    String logDirectory = StorePaths.getLogDirectory(INCARNATION);
    fileStore.createDirectories(logDirectory);
    fileStore.createDirectories(StorePaths.getDataDirectory(INCARNATION));
    LogWriter log = LogWriter.create(environment, fileStore, settings, logDirectory, cause -> {});
    context =
        new RangeContext(
            environment, settings, fileStore, log, new BlockCache(environment, settings), this);
    FamilyDescriptor.Builder family =
        FamilyDescriptor.newBuilder()
            .setId(1)
            .setName(NAME)
            .setGcRule(GcRule.newBuilder().setMaxNumVersions(1));
    range =
        Range.open(
            context,
            RangeDescriptor.newBuilder().setEpoch(1).build(),
            new TableSchema(
                TableDescriptor.newBuilder().setName(NAME).addFamilies(family).build()));
  }

  /** Runs once {@code server} is ready, unless it has ranges by then. A failure is only logged. */
  static void scheduleWarmUp(
      Environment environment, Settings settings, FileStore fileStore, TableServer server) {
    environment.schedule(
        CHECK_INTERVAL,
        () -> {
          if (!server.isReady()) {
            scheduleWarmUp(environment, settings, fileStore, server);
          } else {
            DaemonThreads.startThread(
                "froe-serving-warm-up", () -> runWarmUp(environment, settings, fileStore, server));
          }
        });
  }

  private static void runWarmUp(
      Environment environment, Settings settings, FileStore serverStore, TableServer server) {
    String directory = StorePaths.getWarmUpDirectory(RuntimeSettings.getNodeName(settings));
    try {
      // An earlier process may have died during its warm-up.
      serverStore.delete(directory);
      if (!server.hasRanges()) {
        servePrivateRange(settings, directory);
        logger.info("Warmed up reads and writes");
      }
    } catch (IOException e) {
      logger.info("Abandoned the warm-up in directory={}: {}", directory, e.toString());
    } finally {
      TemporaryFiles.deleteDirectory(environment, serverStore, directory);
    }
  }

  private static void servePrivateRange(Settings settings, String directory) throws IOException {
    String root = settings.get(HdfsSettings.ROOT).replaceFirst("/+$", "") + directory;
    try (HdfsFileStore fileStore =
            HdfsFileStore.connect(settings.withValue(HdfsSettings.ROOT, root));
        SystemEnvironment environment = SystemEnvironment.createEmbedded()) {
      new ServingWarmUp(environment, settings, fileStore).sendRequests();
    }
  }

  private void sendRequests() throws IOException {
    LocalOwner owner =
        new LocalOwner(
            environment,
            context.getSettings(),
            this,
            new StalledScans(environment, context.getMemoryPool()));
    for (int round = 1; round <= ROUND_COUNT; round++) {
      WriteRowsResponse write = environment.await(owner.writeRows(createWrite(round)));
      if (write.getRejectedCount() > 0) {
        throw new IOException("a write was rejected: " + write);
      }
      range.flush();
      for (RangeRequest.Builder request : createRequests()) {
        RangeResponse response =
            environment.await(owner.executeRequest(request.setTableName(NAME).build()));
        if (response.hasRejection()) {
          throw new IOException("a request was rejected: " + response);
        }
      }
    }
    // The first message that is printed or compared loads the descriptors of its whole API.
    logger.debug("Warmed up with table={}", range.getSchema().getDescriptor().toString());
    range.drop();
  }

  private WriteRowsRequest createWrite(int requestNumber) {
    Mutation.SetCell.Builder cell =
        Mutation.SetCell.newBuilder().setFamilyName(NAME).setTimestampMicros(-1).setValue(KEY);
    return WriteRowsRequest.newBuilder()
        .setTableName(NAME)
        .addEntries(
            MutateRowsRequest.Entry.newBuilder()
                .setRowKey(KEY)
                .addMutations(Mutation.newBuilder().setSetCell(cell)))
        .addTokens(
            TokenRun.newBuilder()
                .setClientId(1)
                .setFirstRequestNumber(requestNumber)
                .setWatermark(requestNumber)
                .setCreationTimeMillis(environment.getWallMicros() / 1000)
                .addEpochs(range.getEpoch()))
        .build();
  }

  private static List<RangeRequest.Builder> createRequests() {
    return List.of(
        RangeRequest.newBuilder()
            .setScan(
                ScanRequest.newBuilder()
                    .addIntervals(KeyInterval.newBuilder().setStartKey(KEY).setIsSingleRow(true))),
        RangeRequest.newBuilder()
            .setScan(
                ScanRequest.newBuilder()
                    .addIntervals(KeyInterval.getDefaultInstance())
                    .setFilter(RowFilter.newBuilder().setFamilyNameRegexFilter(".+"))),
        RangeRequest.newBuilder()
            .setReadModifyWrite(
                ReadModifyWriteRowRequest.newBuilder()
                    .setRowKey(KEY)
                    .addRules(
                        ReadModifyWriteRule.newBuilder().setFamilyName(NAME).setAppendValue(KEY))));
  }

  @Override
  public long getIncarnation() {
    return INCARNATION;
  }

  @Override
  public RangeContext getRangeContext() {
    return context;
  }

  @Override
  public TableSchema findTable(String tableName) {
    return range.getSchema();
  }

  @Override
  public Range findRange(long tableId, ByteString key) {
    return range;
  }

  @Override
  public void notifyWaiting(Range waitingRange) {}

  @Override
  public boolean isOverloaded() {
    return false;
  }

  @Override
  public CompletableFuture<Void> awaitCapacity() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public FileAttempt allocateFile() {
    FileId id =
        FileId.newBuilder()
            .setIncarnation(INCARNATION)
            .setNumber(lastFileNumber.incrementAndGet())
            .build();
    return new FileAttempt() {
      @Override
      public FileId getFileId() {
        return id;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean commit(CommitRequest request) {
    return true;
  }

  @Override
  public void releaseFiles(List<FileId> files) {}
}
