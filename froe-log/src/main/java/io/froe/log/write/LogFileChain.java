package io.froe.log.write;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.log.LogFileNames;
import io.froe.log.LogSettings;
import io.froe.log.format.BatchHeader;
import io.froe.log.format.Chunks;
import io.froe.log.format.FileLink;
import io.froe.log.format.FilePrefix;
import io.froe.log.format.LogFile;
import io.froe.log.format.RecordBatch;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.PipelinedFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes batches durable in a sequence of files: syncs on the current file, and a switch to the
 * standby file when that is full, fails or is slow. Only a {@link PipelinedFile} has several syncs
 * in flight, and they count in order.
 *
 * <p>Invariant: the first sync on a file records {@link #lastSynced}, and no sync on an earlier
 * file counts from then on. The linked prefixes therefore hold each record exactly once.
 *
 * <p>Thread-safe through the monitor of {@code lock}, which every caller holds. Only {@link
 * #openFirstFile} blocks, and is called without it.
 */
final class LogFileChain {
  private static final Logger logger = LoggerFactory.getLogger(LogFileChain.class);

  /** Older positions map to the first file, which is a valid lower bound. */
  private static final int MAX_INDEXED_FILE_COUNT = 10_000;

  private static final int SYNC_THREAD_COUNT = 12;
  private static final int MAX_OUTSTANDING_SYNC_COUNT = 4;

  /** Encoding this many bytes, and completing their waiters, costs about as much as a hand-off. */
  private static final int MAX_INLINE_SYNC_BYTES = 8 << 10;

  /** Each check may list the DataNodes, and a cluster of two racks never stops checking. */
  private static final long RACK_CHECK_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * A lost rack takes a replica from a third of all logs at once. Their new files would delay the
   * NameNode calls of the rack's recoveries, so they wait for these, and spread over a period. Its
   * end is well before the coordinator fences an open segment that lacks a replica.
   */
  private static final long MIN_DEFERRAL_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long DEFERRAL_PERIOD_NANOS = Duration.ofSeconds(7).toNanos();

  private static final long NODE_CHECK_NANOS = SyncTimeout.NODE_CHECK_INTERVAL.toNanos();

  /** One write and sync of batches to one file. */
  record Sync(
      LogFile file,
      long ordinal,
      long endPosition,
      long startNanos,
      long deadlineNanos,
      CompletableFuture<FilePrefix> result) {}

  private final Environment environment;
  private final Object lock;
  private final LogFileSupplier supplier;
  private final Executor syncExecutor;
  private final Executor standbyExecutor;
  private final SyncTimeout syncTimeout;
  private final BacklogDetector backlogDetector;
  private final long fileSize;
  private final long maxSyncSize;
  private final Runnable onChange;
  private final Timer syncTimer;
  private final Counter storedBytes;

  private final NavigableMap<Long, Long> fileNumbersByStartPosition = new TreeMap<>();
  private final Deque<Sync> outstandingSyncs = new ArrayDeque<>();
  private final Deque<Sync> finishedSyncs = new ArrayDeque<>();
  private @Nullable LogFile current;
  private @Nullable LogFile standby;

  private @Nullable StandbyCheck standbyCheck;
  private @Nullable Sync abandonedSync;
  private FileLink lastSynced = FileLink.NO_PREDECESSOR;
  private long currentFileNumber;
  // Like the number, they stay after a failure of the current file.
  private Set<String> currentNodes = Set.of();
  private long syncedPosition;
  private long nextOrdinal;
  // The last sync that was found to wait for an unresponsive node.
  private long blockedOrdinal = -1;
  private Set<String> unhealthyNodes = Set.of();
  // Set until a standby file has been checked against a change of `unhealthyNodes`.
  private boolean mayReplaceStandby;
  private boolean isReplacingStandby;
  // The timer of a replacement that has not started. It implies `isReplacingStandby`.
  private @Nullable Cancellable deferredReplacement;
  private long nextRackCheckNanos;
  // The node count of the standby file that the last check of layouts has replaced, or 0.
  private int replacedNodeCount;
  // The pipelined sync whose batches a task is still writing.
  private long unwrittenOrdinal = -1;
  // Whether the last sync began with more unsent bytes than it could write.
  private boolean hasBacklog;
  private boolean isWatchdogScheduled;
  private boolean isClosed;

  /** Creates a chain that calls {@code onChange}, without the lock, whenever it may progress. */
  LogFileChain(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      String directory,
      Object lock,
      Runnable onChange) {
    this.environment = environment;
    this.lock = lock;
    this.onChange = onChange;
    supplier = new LogFileSupplier(environment, fileStore, settings, directory);
    syncExecutor = environment.createExecutor("log-sync", SYNC_THREAD_COUNT);
    standbyExecutor = environment.createExecutor("log-standby", 1);
    syncTimeout = new SyncTimeout(settings.get(LogSettings.SLOW_SYNC_TIMEOUT));
    backlogDetector = new BacklogDetector(settings.get(LogSettings.SLOW_SYNC_TIMEOUT));
    fileSize = settings.get(LogSettings.FILE_SIZE);
    maxSyncSize = settings.get(LogSettings.MAX_SYNC_SIZE);
    syncTimer = environment.getMeterRegistry().timer("froe.log.sync");
    storedBytes = environment.getMeterRegistry().counter("froe.log.stored.bytes");
  }

  void openFirstFile() throws FileNotFoundException {
    LogFile file = supplier.createFile(Set.of());
    synchronized (lock) {
      switchToFile(file, /* followsLostNode= */ false);
    }
  }

  long getCurrentFileNumber() {
    return currentFileNumber;
  }

  long getFileNumber(long position) {
    Map.Entry<Long, Long> entry = fileNumbersByStartPosition.lowerEntry(position);
    return entry == null ? LogFileNames.FIRST_FILE_NUMBER : entry.getValue();
  }

  SyncRecorder getSyncRecorder() {
    return supplier.getSyncRecorder();
  }

  boolean hasStandby() {
    return standby != null;
  }

  /** Returns the ordinal of the next sync to start. */
  long getNextOrdinal() {
    return nextOrdinal;
  }

  @Nullable Sync getLastOutstandingSync() {
    return outstandingSyncs.peekLast();
  }

  boolean isPipelined() {
    return current != null && current.isPipelined();
  }

  /**
   * Returns whether a successful sync has not been acknowledged yet. It holds back the next one.
   */
  boolean hasFinishedSync() {
    return !finishedSyncs.isEmpty();
  }

  Sync removeFinishedSync() {
    return finishedSyncs.removeFirst();
  }

  /** Returns false while only the end of an outstanding sync can let another one start. */
  boolean acceptsSync(AppendQueue queue, boolean isRollRequested) {
    abandonSlowSync();
    if (deferredReplacement != null && (isRollRequested || isStandbyUrgent())) {
      startDeferredReplacement();
    }
    Sync last = outstandingSyncs.peekLast();
    return finishedSyncs.isEmpty()
        && (last == null
            || (last.file().isPipelined()
                && last.ordinal() != unwrittenOrdinal
                && outstandingSyncs.size() < MAX_OUTSTANDING_SYNC_COUNT
                && queue.getEndPosition() > last.endPosition()
                && !isSwitchDue(isRollRequested)));
  }

  /**
   * Starts a sync of the oldest unsent batches in {@code queue}, after {@link #acceptsSync}.
   *
   * @return false if it has to wait for a file
   */
  boolean startSync(AppendQueue queue, boolean isRollRequested) {
    // A switch can become due at any instant, because the loss of a replica takes no lock.
    if (standby != null && outstandingSyncs.isEmpty() && isSwitchDue(isRollRequested)) {
      LogFile previous = current;
      if (previous != null) {
        environment.reachProbe("wal.roll");
        supplier.retireFile(previous, /* isIntact= */ true);
      }
      switchToFile(standby, previous != null && hasLostNode(previous));
    }
    LogFile file = current;
    if (file == null) {
      return false;
    }
    if (standby != null && supplier.isInferior(standby) && !tryDeferReplacement()) {
      replaceStandby(file);
    }
    if (standbyCheck != null && standbyCheck.hasSucceeded() && outstandingSyncs.isEmpty()) {
      // No switch has used the result, and the next fault needs its own.
      standbyCheck = null;
    }
    // Without a standby file, a full file is used up to the end of its block.
    long room = supplier.getMaxFileLength() - file.getWrittenPrefix().length() - Chunks.LENGTH;
    long startPosition =
        outstandingSyncs.isEmpty() ? syncedPosition : outstandingSyncs.getLast().endPosition();
    boolean hasRecords = queue.getEndPosition() > startPosition;
    ImmutableList<RecordBatch> batches = queue.peekBatches(startPosition, maxSyncSize, room);
    if (room < Chunks.LENGTH || (hasRecords && batches.isEmpty())) {
      return false;
    }
    hasBacklog = queue.getEndPosition() - startPosition > maxSyncSize;
    submitSync(file, startPosition, batches);
    return true;
  }

  /**
   * Replaces the standby file if it has lost a replica. HDFS restores no replica of an open file,
   * and a sealer cannot proceed past an open file that has lost all three.
   */
  void checkStandby() {
    LogFile file = standby;
    if (file == null || current == null || isReplacingStandby) {
      return;
    }
    standby = null;
    Set<String> avoidedNodes = current.getOutput().getPipelineNodes();
    standbyExecutor.execute(
        () -> {
          if (supplier.checkFile(file)) {
            offerStandby(file);
            improveStandby();
          } else {
            createStandby(avoidedNodes);
          }
        });
  }

  /** Returns whether a sync that starts now would leave a segment that has lost a replica. */
  boolean canLeaveDegradedFile() {
    return current != null
        && current.getOutput() instanceof PipelinedFile segment
        && segment.isDegraded()
        && outstandingSyncs.isEmpty()
        && isSwitchDue(/* isRollRequested= */ false);
  }

  /** Makes the log leave {@code nodes} at its next sync, if the file store has others. */
  void setUnhealthyNodes(Set<String> nodes) {
    mayReplaceStandby |= !unhealthyNodes.equals(nodes);
    unhealthyNodes = nodes;
    replaceUnhealthyStandby();
  }

  void closeFiles() {
    isClosed = true;
    supplier.stopRetries();
    cancelDeferral();
    if (!outstandingSyncs.isEmpty()) {
      abandonOutstandingSyncs();
    } else if (current != null) {
      supplier.retireFile(current, /* isIntact= */ true);
    }
    if (standby != null) {
      supplier.retireFile(standby, /* isIntact= */ true);
    }
    finishedSyncs.clear();
    current = null;
    standby = null;
  }

  private boolean isSwitchDue(boolean isRollRequested) {
    LogFile currentFile = current;
    LogFile standbyFile = standby;
    if (currentFile == null || standbyFile == null) {
      return standbyFile != null;
    }
    boolean hasCause =
        isRollRequested
            || isFull(currentFile)
            || (backlogDetector.isSwitchDue()
                && supplier.getOverloadDetector().getMinTimeout().isZero())
            || countUnhealthyNodes(standbyFile) < countUnhealthyNodes(currentFile)
            || supplier.isInferior(currentFile, standbyFile);
    return hasCause && (!hasFaultyReplica(currentFile) || verifyStandby(currentFile, standbyFile));
  }

  private static boolean hasFaultyReplica(LogFile file) {
    return file.getOutput() instanceof PipelinedFile segment
        && (segment.isDegraded() || segment.hasLaggingReplica(SyncTimeout.NODE_CHECK_INTERVAL));
  }

  /** Returns whether a {@link StandbyCheck} has succeeded, and starts one if there is none. */
  private boolean verifyStandby(LogFile currentFile, LogFile standbyFile) {
    if (!(standbyFile.getOutput() instanceof PipelinedFile output)) {
      return true;
    }
    if (standbyCheck == null || !standbyCheck.isCheckOf(standbyFile)) {
      environment.reachProbe("wal.check-standby");
      standbyCheck =
          new StandbyCheck(environment, standbyFile, output, () -> syncExecutor.execute(onChange));
    }
    if (standbyCheck.needsReplacement()
        && !(OverloadDetector.hasCommonStall(currentFile)
            && OverloadDetector.hasCommonStall(standbyFile))) {
      replaceStandby(currentFile);
    }
    return standbyCheck.hasSucceeded();
  }

  /** Keeps it until its replacement exists, because the NameNode may have failed with its node. */
  private void replaceStandby(LogFile currentFile) {
    if (cancelDeferral() || !isReplacingStandby) {
      environment.reachProbe("wal.replace-inferior-standby");
      isReplacingStandby = true;
      standbyExecutor.execute(() -> createStandby(currentFile.getOutput().getPipelineNodes()));
    }
  }

  /** Returns whether the current file is about to need a successor, or has no replica to spare. */
  private boolean isStandbyUrgent() {
    Sync sync = outstandingSyncs.peekFirst();
    return current == null
        || !LogFileSupplier.toleratesRackLoss(current)
        || countUnhealthyNodes(current) > 0
        || isFull(current)
        || backlogDetector.isSwitchDue()
        || (sync != null && isOverdue(sync, environment.getMonotonicNanos()));
  }

  /** Returns whether a new standby file is ordered, or will be. */
  private boolean tryDeferReplacement() {
    if (!isReplacingStandby && !isStandbyUrgent()) {
      environment.reachProbe("wal.defer-standby");
      isReplacingStandby = true;
      long delayNanos =
          MIN_DEFERRAL_NANOS + Math.floorMod(environment.nextRandomLong(), DEFERRAL_PERIOD_NANOS);
      deferredReplacement =
          environment.schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                synchronized (lock) {
                  startDeferredReplacement();
                }
              });
    }
    return isReplacingStandby;
  }

  private void startDeferredReplacement() {
    if (cancelDeferral()) {
      Set<String> avoidedNodes = currentNodes;
      standbyExecutor.execute(() -> createStandby(avoidedNodes));
    }
  }

  /** Returns whether a replacement was deferred. */
  @CanIgnoreReturnValue
  private boolean cancelDeferral() {
    Cancellable timer = deferredReplacement;
    deferredReplacement = null;
    if (timer != null) {
      timer.cancel();
    }
    return timer != null;
  }

  private boolean hasLostNode(LogFile file) {
    return supplier.isInferior(file) || countUnhealthyNodes(file) > 0;
  }

  /** Tries once for each change, because the file store may have no better nodes. */
  private void replaceUnhealthyStandby() {
    LogFile file = standby;
    if (file == null || current == null || !mayReplaceStandby || isReplacingStandby) {
      return;
    }
    mayReplaceStandby = false;
    if (countUnhealthyNodes(file) > 0 && !tryDeferReplacement()) {
      environment.reachProbe("wal.replace-unhealthy-standby");
      standby = null;
      supplier.retireFile(file, /* isIntact= */ true);
      Set<String> avoidedNodes = current.getOutput().getPipelineNodes();
      standbyExecutor.execute(() -> createStandby(avoidedNodes));
    }
  }

  private static int countNodes(LogFile file) {
    return file.getOutput().getPipelineNodes().size();
  }

  private long countUnhealthyNodes(LogFile file) {
    return unhealthyNodes.isEmpty()
        ? 0
        : file.getOutput().getPipelineNodes().stream().filter(unhealthyNodes::contains).count();
  }

  private boolean isFull(LogFile file) {
    FilePrefix written = file.getWrittenPrefix();
    return file.getNumber() == lastSynced.fileNumber()
        && Math.max(written.length(), written.recordBytes()) >= fileSize;
  }

  private void submitSync(LogFile file, long startPosition, ImmutableList<RecordBatch> batches) {
    long endPosition =
        batches.isEmpty() ? startPosition : batches.get(batches.size() - 1).getEndPosition();
    long nowNanos = environment.getMonotonicNanos();
    long deadlineNanos =
        syncTimeout.computeDeadline(
            nowNanos, endPosition - syncedPosition, supplier.getOverloadDetector().getMinTimeout());
    Sync sync =
        new Sync(
            file, nextOrdinal++, endPosition, nowNanos, deadlineNanos, new CompletableFuture<>());
    boolean hasLink = file.getNumber() == lastSynced.fileNumber() || !outstandingSyncs.isEmpty();
    FileLink link = hasLink ? null : lastSynced;
    outstandingSyncs.add(sync);
    if (file.isPipelined() && endPosition - startPosition <= MAX_INLINE_SYNC_BYTES) {
      runSync(sync, link, batches, Runnable::run);
    } else if (file.isPipelined()) {
      unwrittenOrdinal = sync.ordinal();
      syncExecutor.execute(
          () -> {
            runSync(sync, link, batches, syncExecutor);
            markWritten(sync);
          });
    } else {
      syncExecutor.execute(() -> runSync(sync, link, batches, Runnable::run));
    }
    scheduleWatchdog(outstandingSyncs.getFirst());
  }

  /** Blocks unless the file is pipelined, whose sync then ends on {@code endExecutor}. */
  private void runSync(
      Sync sync,
      @Nullable FileLink link,
      ImmutableList<RecordBatch> batches,
      Executor endExecutor) {
    LogFile file = sync.file();
    long oldLength = file.getWrittenPrefix().length();
    try {
      if (link != null) {
        file.writeControlBatch(BatchHeader.Type.LINK, link.encodePayload());
      }
      file.writeRecordBatches(batches);
      FilePrefix prefix = file.getWrittenPrefix();
      if (file.getOutput() instanceof PipelinedFile output) {
        output.startSync(
            failure ->
                endExecutor.execute(
                    failure == null
                        ? () -> completeSync(sync, oldLength, prefix)
                        : () -> failSync(sync, failure)));
      } else {
        environment.reachProbe("wal.sync");
        file.syncBatches();
        completeSync(sync, oldLength, prefix);
      }
    } catch (IOException e) {
      if (file.isPipelined()) {
        // The caller may hold the lock.
        syncExecutor.execute(() -> failSync(sync, e));
      } else {
        failSync(sync, e);
      }
    }
  }

  private void markWritten(Sync sync) {
    synchronized (lock) {
      if (unwrittenOrdinal == sync.ordinal()) {
        unwrittenOrdinal = -1;
      }
    }
    onChange.run();
  }

  private void completeSync(Sync sync, long oldLength, FilePrefix prefix) {
    long durationNanos = environment.getMonotonicNanos() - sync.startNanos();
    long byteCount = prefix.length() - oldLength;
    syncTimer.record(Duration.ofNanos(durationNanos));
    storedBytes.increment((double) byteCount);
    supplier.getOverloadDetector().recordSync(sync.file().getNumber(), durationNanos, byteCount);
    sync.result().complete(prefix);
    finishSyncs();
  }

  private void failSync(Sync sync, IOException failure) {
    logger.warn(
        "A sync of logFile={} on nodes={} failed: {}",
        sync.file().getPath(),
        sync.file().getOutput().getPipelineNodes(),
        failure.toString());
    sync.result().completeExceptionally(failure);
    finishSyncs();
  }

  private void finishSyncs() {
    synchronized (lock) {
      while (!outstandingSyncs.isEmpty() && outstandingSyncs.getFirst().result().isDone()) {
        finishSync(outstandingSyncs.removeFirst());
      }
    }
    onChange.run();
  }

  private void finishSync(Sync sync) {
    if (sync.result().isCompletedExceptionally()) {
      environment.reachProbe("wal.switch-after-failed-sync");
      outstandingSyncs.clear();
      current = null;
      supplier.retireFile(sync.file(), /* isIntact= */ false);
      return;
    }
    boolean hasOvertaken =
        abandonedSync != null
            && (!abandonedSync.result().isDone()
                || abandonedSync.result().isCompletedExceptionally());
    long nowNanos = environment.getMonotonicNanos();
    syncTimeout.recordSuccess(sync.startNanos(), nowNanos, hasOvertaken);
    backlogDetector.recordSync(
        nowNanos - sync.startNanos(), sync.endPosition() - syncedPosition, hasBacklog);
    abandonedSync = null;
    finishedSyncs.add(sync);
    syncedPosition = sync.endPosition();
    lastSynced = new FileLink(sync.file().getNumber(), sync.result().join());
    sync.file().markAcknowledged(lastSynced.acknowledged());
  }

  private void abandonOutstandingSyncs() {
    Sync last = outstandingSyncs.getLast();
    supplier.retireFileAfterSync(last.file(), last.result());
    outstandingSyncs.clear();
  }

  private boolean isOverdue(Sync sync, long nowNanos) {
    return nowNanos - sync.deadlineNanos() >= 0 || sync.ordinal() == blockedOrdinal;
  }

  private void abandonSlowSync() {
    Sync sync = outstandingSyncs.peekFirst();
    long nowNanos = environment.getMonotonicNanos();
    if (sync == null
        || !isOverdue(sync, nowNanos)
        || standby == null
        || !supplier.canAbandonSync()
        || (OverloadDetector.hasCommonStall(sync.file())
            && supplier.isInferior(standby, sync.file()))
        || !verifyStandby(sync.file(), standby)) {
      return;
    }
    environment.reachProbe("wal.switch-after-slow-sync");
    logger.warn(
        "Leaving logFile={} on nodes={}: a sync has been outstanding for {} ms",
        sync.file().getPath(),
        sync.file().getOutput().getPipelineNodes(),
        Duration.ofNanos(nowNanos - sync.startNanos()).toMillis());
    syncTimeout.recordSwitch(nowNanos);
    abandonedSync = sync;
    abandonOutstandingSyncs();
    current = null;
  }

  /** Keeps one timer for all syncs, instead of scheduling and cancelling one for each. */
  private void scheduleWatchdog(Sync sync) {
    long nowNanos = environment.getMonotonicNanos();
    long remainingNanos = sync.deadlineNanos() - nowNanos;
    if (isWatchdogScheduled || remainingNanos <= 0) {
      return;
    }
    isWatchdogScheduled = true;
    long checkDelayNanos = NODE_CHECK_NANOS - (nowNanos - sync.startNanos()) % NODE_CHECK_NANOS;
    environment.schedule(
        Duration.ofNanos(Math.min(remainingNanos, checkDelayNanos)),
        () -> syncExecutor.execute(this::checkOutstandingSync));
  }

  private void checkOutstandingSync() {
    Sync sync;
    synchronized (lock) {
      isWatchdogScheduled = false;
      sync = outstandingSyncs.peekFirst();
      if (sync == null) {
        return;
      }
      scheduleWatchdog(sync);
    }
    if (environment.getMonotonicNanos() - sync.startNanos() >= NODE_CHECK_NANOS
        && sync.file().getOutput().hasUnresponsiveNode()) {
      synchronized (lock) {
        if (syncTimeout.allowsEarlySwitch()
            && supplier.getOverloadDetector().getMinTimeout().isZero()) {
          blockedOrdinal = sync.ordinal();
        }
      }
    }
    onChange.run();
  }

  private void switchToFile(LogFile file, boolean followsLostNode) {
    current = file;
    currentNodes = file.getOutput().getPipelineNodes();
    standby = null;
    backlogDetector.recordSwitch();
    nextRackCheckNanos = environment.getMonotonicNanos();
    currentFileNumber = file.getNumber();
    fileNumbersByStartPosition.put(syncedPosition, file.getNumber());
    if (fileNumbersByStartPosition.size() > MAX_INDEXED_FILE_COUNT) {
      fileNumbersByStartPosition.pollFirstEntry();
    }
    if (!isReplacingStandby && !(followsLostNode && tryDeferReplacement())) {
      Set<String> avoidedNodes = currentNodes;
      standbyExecutor.execute(() -> createStandby(avoidedNodes));
    }
  }

  /**
   * Replaces a standby file that was placed while nodes were slow or missing, once better ones
   * exist. Blocks the standby executor.
   */
  private void improveStandby() {
    LogFile currentFile;
    LogFile standbyFile;
    synchronized (lock) {
      currentFile = current;
      standbyFile = standby;
      long nowNanos = environment.getMonotonicNanos();
      if (currentFile == null || standbyFile == null || isReplacingStandby) {
        return;
      }
      boolean isIntervalOver = nowNanos - nextRackCheckNanos >= 0;
      // A plan can include a node that responds to pings, and creates no replica.
      boolean isCheckDue =
          supplier.lacksNodes(standbyFile)
              ? isIntervalOver || countNodes(standbyFile) > replacedNodeCount
              : isIntervalOver && LogFileSupplier.sharesRackFailure(currentFile, standbyFile);
      if (!isCheckDue) {
        return;
      }
      nextRackCheckNanos = nowNanos + RACK_CHECK_INTERVAL_NANOS;
      isReplacingStandby = true;
    }
    boolean hasBetterLayout = supplier.hasBetterLayout(currentFile, standbyFile);
    synchronized (lock) {
      isReplacingStandby = false;
      replacedNodeCount = hasBetterLayout ? countNodes(standbyFile) : 0;
      if (!isClosed && (hasBetterLayout || standby == null)) {
        environment.reachProbe("wal.improve-standby");
        replaceStandby(current == null ? currentFile : current);
      }
    }
  }

  private void createStandby(Set<String> avoidedNodes) {
    try {
      offerStandby(supplier.createFile(avoidedNodes));
    } catch (FileNotFoundException e) {
      logger.debug("No standby file: the writer is closed, or its next check finds it fenced", e);
    }
  }

  private void offerStandby(LogFile file) {
    synchronized (lock) {
      if (isClosed) {
        supplier.retireFile(file, /* isIntact= */ true);
      } else {
        if (standby != null) {
          supplier.retireFile(standby, /* isIntact= */ true);
        }
        isReplacingStandby = false;
        standby = file;
        replaceUnhealthyStandby();
      }
    }
    onChange.run();
  }
}
