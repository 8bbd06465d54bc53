package io.froe.coordinator.store;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.MessageLite;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.protocol.CatalogRecord;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one term's durable records to the {@link MirrorDirectory} in the background. No commit
 * waits for it. Every deletion does, so the mirror never refers to a deleted file. The publication
 * of an assignment or a schema waits until a restore can replay every edit under it: for the {@link
 * MirrorLogWriter}, or for the mirror if that is first.
 *
 * <p>Confined to the event loop. The file operations run on {@code executor}, one file at a time.
 */
final class MirrorWriter {
  private static final Logger logger = LoggerFactory.getLogger(MirrorWriter.class);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(150);
  private static final Duration MAX_WRITE_TIME_PER_BYTE = Duration.ofNanos(100);

  /** The limit on the concurrent attempts to write one file. */
  static final int MAX_ATTEMPT_COUNT = 16;

  /** The records without which a restored catalog would not replay some edits. */
  private static final ImmutableSet<CatalogRecord.ChangeCase> REQUIRED_CHANGES =
      Sets.immutableEnumSet(
          CatalogRecord.ChangeCase.RANGES_ASSIGNED,
          CatalogRecord.ChangeCase.LOG_SEALED,
          CatalogRecord.ChangeCase.TABLE_CHANGED);

  /** A write that exceeds its hedge delay by this time counts as stalled. */
  private static final Duration STALL_DELAY = Duration.ofMillis(500);

  /** The interval of further attempts while no caller or publication waits for a write. */
  private static final Duration BACKGROUND_HEDGE_DELAY = Duration.ofSeconds(2);

  /** The attempts without that interval for a publication, which the log will probably release. */
  private static final int ATTEMPT_COUNT_BESIDE_LOG = 3;

  private static final int MAX_PENDING_RECORD_COUNT = 100_000;
  private static final int MAX_RECORD_FILE_COUNT = 500;
  private static final int MAX_MEASURED_ENTRY_COUNT = 10_000;

  private interface Content {
    void writeTo(String path) throws IOException;
  }

  /** One file, whose write ends with the first attempt that succeeds or the last that fails. */
  private static final class FileWrite {
    final long index;
    final boolean isState;
    final Duration hedgeDelay;
    final BooleanSupplier attempt;
    int runningAttemptCount;
    boolean hasEnded;

    FileWrite(long index, boolean isState, Duration hedgeDelay, BooleanSupplier attempt) {
      this.isState = isState;
      this.index = index;
      this.hedgeDelay = hedgeDelay;
      this.attempt = attempt;
    }
  }

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogDirectory directory;
  private final MirrorLogWriter logWriter;
  private final MirrorCleaner cleaner;
  private final List<CatalogRecord> pendingRecords = new ArrayList<>();

  private final Queue<CatalogLog.Waiter> waiters = new ArrayDeque<>();
  private final Queue<CatalogLog.Waiter> publications = new ArrayDeque<>();
  private long mirroredIndex;
  private long requiredIndex;
  // The last record that completed a backup. Until the first write, an earlier term may have one.
  private long backupIndex = 1;
  // No pause precedes a write until the mirror has this index.
  private long urgentIndex;
  // The highest index for which a caller waits.
  private long awaitedIndex;
  private long lastPublicationIndex;
  private @Nullable CatalogLog catalogLog;
  private long progressNanos;
  private int failureCount;
  private int recordFileCount;
  private boolean needsState = true;
  private boolean isWriting;
  private long stallNanos = STALL_DELAY.toNanos();

  private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

  MirrorWriter(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      Executor executor,
      CatalogDirectory directory) {
    progressNanos = environment.getMonotonicNanos();
    this.environment = environment;
    this.fileStore = fileStore;
    this.executor = executor;
    this.directory = directory;
    logWriter =
        new MirrorLogWriter(
            environment, settings, fileStore, executor, directory, this::advancePublications);
    cleaner = new MirrorCleaner(fileStore, executor);
  }

  /** Starts to open the mirror's log, which may overlap the takeover. Thread-safe. */
  void openLog(EventLoop loop) {
    loop.execute(() -> logWriter.openLog(loop));
  }

  /** Names an earlier term's record that the mirror may lack, or 0. Precedes {@link #startTerm}. */
  void requireIndex(long index) {
    requiredIndex = index;
    urgentIndex = index;
  }

  /** Thread-safe. */
  void startTerm(CatalogLog log) {
    log.getLoop().execute(() -> catalogLog = log);
    openLog(log.getLoop());
  }

  void setUnhealthyNodes(Set<String> nodes) {
    logWriter.setUnhealthyNodes(nodes);
  }

  void startEmptySync() {
    logWriter.startEmptySync();
  }

  void addRecord(CatalogRecord record) {
    if (REQUIRED_CHANGES.contains(record.getChangeCase())) {
      requiredIndex = record.getIndex();
      urgentIndex = record.getIndex();
    }
    if (record.hasServerFencing()) {
      // The log leaves the DataNodes that failed with the server, before an assignment needs it.
      logWriter.startEmptySync();
    }
    if (record.hasSaveFinished() || record.hasBackupImported()) {
      backupIndex = record.getIndex();
    }
    needsState |= pendingRecords.size() >= MAX_PENDING_RECORD_COUNT;
    if (!needsState) {
      pendingRecords.add(record);
    }
  }

  void runWhenMirrored(long index, Runnable action) {
    waiters.add(new CatalogLog.Waiter(index, action));
    CatalogLog.runWaiters(waiters, mirroredIndex);
  }

  boolean hasAllCompleteBackups() {
    return mirroredIndex >= backupIndex;
  }

  /** Returns the index of the last assignment or schema. */
  long getRequiredIndex() {
    return requiredIndex;
  }

  /** Runs {@code action} once the mirror or its log has the durable record {@code index}. */
  void runWhenPublishable(long index, Runnable action) {
    publications.add(new CatalogLog.Waiter(index, action));
    lastPublicationIndex = index;
    advancePublications();
  }

  /** Opens the mirror's log after a finalization, and follows a stall. Call it repeatedly. */
  void checkProgress(CatalogLog log) {
    logWriter.openLog(log.getLoop());
    advancePublications();
    if (isStalled()) {
      logWriter.copyOldRecords(log);
    }
  }

  private boolean isStalled() {
    return getStallDuration().toNanos() >= stallNanos;
  }

  private void advancePublications() {
    CatalogLog.runWaiters(publications, Math.max(mirroredIndex, logWriter.getCopiedIndex()));
    if (!publications.isEmpty() && catalogLog != null) {
      logWriter.copyRecords(catalogLog, lastPublicationIndex, isStalled());
    }
  }

  /** Returns the time for which records have waited without a successful write, or zero. */
  Duration getStallDuration() {
    return isWriting
        ? Duration.ofNanos(environment.getMonotonicNanos() - progressNanos)
        : Duration.ZERO;
  }

  /** Returns whether a write has succeeded within the write interval, and none has failed since. */
  boolean hasRecentWrite() {
    return !pause.isDone() && failureCount == 0;
  }

  /** Makes the next file a state, which supersedes all earlier files. */
  void requireState() {
    needsState = true;
  }

  /** Has the current records written without a pause. */
  void skipPause(CatalogLog log) {
    urgentIndex = log.getCatalog().getIndex();
    awaitedIndex = urgentIndex;
    startWriteIfDue(log);
  }

  private void startWriteIfDue(CatalogLog log) {
    startWriteIfDue(log, log.getCatalog()::createSnapshot);
  }

  void startWriteIfDue(CatalogLog log, Supplier<CatalogSnapshot> state) {
    long index = log.getCatalog().getIndex();
    if (isWriting || index == mirroredIndex || !(urgentIndex > mirroredIndex || pause.isDone())) {
      return;
    }
    isWriting = true;
    if (failureCount == 0) {
      progressNanos = environment.getMonotonicNanos();
    }
    boolean isState = needsState || recordFileCount >= MAX_RECORD_FILE_COUNT;
    Content content;
    List<? extends MessageLite> entries;
    if (isState) {
      CatalogSnapshot snapshot = state.get();
      entries = snapshot.listAllRanges();
      content = path -> SnapshotFile.writeSnapshot(fileStore, path, snapshot);
    } else {
      List<CatalogRecord> records = List.copyOf(pendingRecords);
      entries = records;
      int clusterVersion = log.getCatalog().getClusterVersion();
      content = path -> SnapshotFile.writeRecords(fileStore, path, records, clusterVersion);
    }
    pendingRecords.clear();
    needsState = false;
    recordFileCount = isState ? 0 : recordFileCount + 1;
    FileWrite write =
        new FileWrite(
            index,
            isState,
            MIN_HEDGE_DELAY.plus(MAX_WRITE_TIME_PER_BYTE.multipliedBy(estimateLength(entries))),
            () -> tryWriteFile(isState, index, content));
    stallNanos = write.hedgeDelay.plus(STALL_DELAY).toNanos();
    log.runWhenDurable(
        () -> {
          startAttempt(log, write);
          scheduleHedge(log, write);
        });
  }

  /** Measures a sample, because a pass over a million ranges would stall the event loop. */
  private static long estimateLength(List<? extends MessageLite> entries) {
    int stride = 1 + entries.size() / MAX_MEASURED_ENTRY_COUNT;
    long length = 0;
    for (int index = 0; index < entries.size(); index += stride) {
      length += entries.get(index).getSerializedSize();
    }
    return stride * length;
  }

  private void startAttempt(CatalogLog log, FileWrite write) {
    write.runningAttemptCount++;
    executor.execute(
        () -> {
          boolean isWritten = write.attempt.getAsBoolean();
          log.getLoop().execute(() -> endAttempt(log, write, isWritten));
        });
  }

  /**
   * Further attempts avoid a stalled DataNode by using other pipelines. They load a slow NameNode,
   * so they are frequent only while something waits for this write.
   */
  private void scheduleHedge(CatalogLog log, FileWrite write) {
    log.getLoop()
        .schedule(
            write.hedgeDelay,
            () -> {
              if (write.hasEnded) {
                return;
              }
              if (needsHedge(write)) {
                environment.reachProbe("catalog.mirror-write-hedged");
                startAttempt(log, write);
              }
              scheduleHedge(log, write);
            });
  }

  private boolean needsHedge(FileWrite write) {
    int attemptCount = write.runningAttemptCount;
    if (urgentIndex <= mirroredIndex || attemptCount >= MAX_ATTEMPT_COUNT) {
      return false;
    }
    boolean expectsLog =
        environment.getClusterVersion().isFinalized() && attemptCount >= ATTEMPT_COUNT_BESIDE_LOG;
    return awaitedIndex > mirroredIndex
        || (!publications.isEmpty() && !expectsLog)
        || getStallDuration().compareTo(BACKGROUND_HEDGE_DELAY.multipliedBy(attemptCount)) >= 0;
  }

  private void endAttempt(CatalogLog log, FileWrite write, boolean isWritten) {
    write.runningAttemptCount--;
    if (!write.hasEnded && (isWritten || write.runningAttemptCount == 0)) {
      write.hasEnded = true;
      endWrite(log, write.index, isWritten);
      if (isWritten && write.isState) {
        cleaner.deleteOlderFiles(log.getLoop(), write.index);
      }
    }
  }

  private boolean tryWriteFile(boolean isState, long index, Content content) {
    String path =
        MirrorDirectory.getPath(
            isState ? MirrorDirectory.STATE_PREFIX : MirrorDirectory.RECORDS_PREFIX, index);
    String temporaryPath = path + ".tmp-" + Long.toHexString(environment.nextRandomLong());
    try {
      if (isState) {
        fileStore.createDirectories(MirrorDirectory.ROOT);
      }
      // Only a state is ever written again under the same index.
      if (!isState || !fileStore.confirmDurable(path)) {
        content.writeTo(temporaryPath);
        renameUnlessPresent(temporaryPath, path);
      }
      // A restore renames the catalog before it reads the mirror, so it will see this file.
      return fileStore.confirmExists(directory.path());
    } catch (IOException e) {
      logger.warn(
          "Cannot write file={} of the catalog's mirror; moves, table changes and deletions wait for it: {}",
          path,
          e.toString());
      return false;
    }
  }

  /** Another attempt, with the same content, may have been first. */
  private void renameUnlessPresent(String temporaryPath, String path) throws IOException {
    try {
      fileStore.rename(temporaryPath, path);
    } catch (FileAlreadyExistsException e) {
      if (!fileStore.confirmDurable(path)) {
        throw e;
      }
      fileStore.delete(temporaryPath);
    }
  }

  private void endWrite(CatalogLog log, long index, boolean isWritten) {
    if (!isWritten) {
      needsState = true;
      log.getLoop()
          .schedule(
              Backoff.computeMaxDelay(MIN_RETRY_DELAY, RETRY_DELAY, failureCount++),
              () -> {
                isWriting = false;
                startWriteIfDue(log);
              });
      return;
    }
    isWriting = false;
    failureCount = 0;
    mirroredIndex = index;
    pause = environment.createDelay(WRITE_INTERVAL);
    pause.thenRun(() -> log.getLoop().execute(() -> startWriteIfDue(log)));
    logWriter.setMirroredIndex(index);
    advancePublications();
    CatalogLog.runWaiters(waiters, mirroredIndex);
    startWriteIfDue(log);
  }
}
