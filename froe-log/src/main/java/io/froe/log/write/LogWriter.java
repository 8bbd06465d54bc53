package io.froe.log.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.log.LogSettings;
import io.froe.log.WriterTimeLimit;
import io.froe.protocol.LogPosition;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to a log with group commit, and grants the read lease.
 *
 * <p>Invariants: records become durable in append order; an append is never aborted, so after a
 * failed or slow sync it is written again to the next file; a sync counts only while the directory
 * check is valid. What a sealer recovers is a prefix of the appends that includes every durable
 * one.
 *
 * <p>Thread-safe. Only {@link #create} blocks. Futures complete in position order on a thread of
 * the log, so their callbacks must not block.
 */
public final class LogWriter implements AutoCloseable {
  private static final double RECENT_SYNC_WINDOW_NANOS = 0.5e9;
  private static final long ADMISSION_NANOS = WriterTimeLimit.ADMISSION_PERIOD.toNanos();

  private final Environment environment;
  private final LogStore fileStore;
  private final String directory;
  private final Consumer<Exception> onFenced;
  private final long leaseNanos;
  private final SyncSpacing spacing;
  private final SyncTimer syncTimer;
  private final long maxSyncSize;
  private final AppendQueue queue;
  private final DirectoryMonitor directoryMonitor;

  private final Object lock = new Object();
  private final LogFileChain files;
  private final WaiterQueue waitersByPosition = new WaiterQueue();
  private final WaiterQueue waitersBySyncOrdinal = new WaiterQueue();
  private final WaiterQueue waitersByFileNumber = new WaiterQueue();
  private final Queue<CompletableFuture<Void>> satisfiedWaiters = new ArrayDeque<>();
  private boolean isCompletingWaiters;
  private long requestedFileNumber;
  private long idleCheckOrdinal;
  private boolean isSyncRequested;
  private long syncRequestNanos;
  private @Nullable Cancellable idleTimer;

  private volatile Consumer<AcknowledgedSync> syncListener = sync -> {};
  private long lastAcknowledgmentNanos;
  private volatile double recentSyncNanos;
  private volatile long durablePosition;
  private volatile long leaseExpiryNanos;
  private volatile boolean isLeaseRenewalRequested;
  private volatile @Nullable IOException failure;

  private LogWriter(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      String directory,
      Consumer<Exception> onFenced) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.directory = directory;
    this.onFenced = onFenced;
    leaseNanos = settings.get(LogSettings.READ_LEASE).toNanos();
    leaseExpiryNanos = environment.getMonotonicNanos();

    maxSyncSize = settings.get(LogSettings.MAX_SYNC_SIZE);
    lastAcknowledgmentNanos = environment.getMonotonicNanos();
    spacing = new SyncSpacing(settings, lastAcknowledgmentNanos);
    syncTimer = new SyncTimer(environment, lock, this::startSyncIfNeeded);
    queue = new AppendQueue(environment, settings);
    files = new LogFileChain(environment, fileStore, settings, directory, lock, this::advanceState);
    directoryMonitor =
        new DirectoryMonitor(
            environment, fileStore, settings, directory, this::advanceState, this::handleFence);
  }

  /**
   * Starts a log in {@code directory}, which exists and has never held one. Blocks until the first
   * file is synced on three replicas.
   *
   * @param onFenced called once, when the directory is found to be gone or the namespace restored
   * @throws java.io.FileNotFoundException if the directory is already gone
   */
  public static LogWriter create(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      String directory,
      Consumer<Exception> onFenced)
      throws IOException {
    LogWriter writer = new LogWriter(environment, fileStore, settings, directory, onFenced);
    long firstCheckNanos = writer.directoryMonitor.readInitialRestoreId();
    writer.files.openFirstFile();
    synchronized (writer.lock) {
      writer.idleTimer =
          environment.scheduleRepeatedly(
              settings.get(LogSettings.IDLE_SYNC_INTERVAL), writer::checkIdleFiles);
    }
    writer.directoryMonitor.startChecks(firstCheckNanos);
    return writer;
  }

  /** Returns the space that each open file reserves on its DataNodes. */
  public static long computeMaxFileLength(Settings settings) {
    return LogFileSupplier.computeMaxFileLength(settings);
  }

  /**
   * Copies one record into the log's buffer. Callers bound {@link #getBufferedBytes}.
   *
   * @return the position of the record's end: the bytes appended so far, with 4 for each length
   */
  public long append(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    checkArgument(
        length <= LogSettings.MAX_RECORD_LENGTH,
        "recordLength=%s exceeds %s",
        length,
        LogSettings.MAX_RECORD_LENGTH);
    return queue.appendRecord(bytes, offset, length);
  }

  /**
   * Starts a group commit, and completes once all records through {@code position} are durable.
   * Fails only if the log is fenced or closed first; the records may then still be recovered.
   */
  public CompletableFuture<Void> awaitDurable(long position) {
    if (position <= durablePosition) {
      return CompletableFuture.completedFuture(null);
    }
    checkArgument(position <= getAppendPosition(), "position=%s was never appended", position);
    synchronized (lock) {
      if (position <= durablePosition) {
        return CompletableFuture.completedFuture(null);
      }
      spacing.recordRequest(environment.getMonotonicNanos(), waitersByPosition.hasWaiters());
      return addWaiter(waitersByPosition, position);
    }
  }

  /**
   * Passes each later acknowledged sync with records, in order, to a listener that never blocks.
   */
  public void setSyncListener(Consumer<AcknowledgedSync> listener) {
    syncListener = listener;
  }

  /** Returns the position of the last appended record. */
  public long getAppendPosition() {
    return queue.getEndPosition();
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the bytes that are appended and not yet durable. */
  public long getBufferedBytes() {
    long durable = durablePosition;
    return queue.getEndPosition() - durable;
  }

  /**
   * Returns the age of the oldest record that is not yet durable, or of the request for a sync that
   * has not been acknowledged, or zero. A sync for a read lease or for an idle log has no record.
   * The time for two transfers of a very large record is no stall, so that no write gets a server
   * fenced.
   */
  public Duration getStallDuration() {
    long requestAgeNanos;
    synchronized (lock) {
      requestAgeNanos = isSyncRequested ? environment.getMonotonicNanos() - syncRequestNanos : 0;
    }
    long ageNanos = Math.max(queue.getOldestRecordAge().toNanos(), requestAgeNanos);
    long transferNanos = 2 * SyncTimeout.NANOS_PER_BYTE * queue.getOldestRecordExcess();
    return Duration.ofNanos(Math.max(0, ageNanos - transferNanos));
  }

  /**
   * Returns whether no successor can have acknowledged a write yet. The caller asks after it has
   * read its data. A lease that is in use is renewed in the background before it expires.
   */
  public boolean hasReadLease() {
    long remainingNanos = leaseExpiryNanos - environment.getMonotonicNanos();
    if (remainingNanos <= 0 || failure != null) {
      return false;
    }
    if (remainingNanos < leaseNanos / 2 && !isLeaseRenewalRequested) {
      isLeaseRenewalRequested = true;
      synchronized (lock) {
        startSyncIfNeeded();
      }
    }
    return true;
  }

  /**
   * Completes once it is proven that no successor had acknowledged a write at the time of this
   * call, so data read before the call may be returned. Fails if the log is fenced or closed.
   */
  public CompletableFuture<Void> awaitReadLease() {
    if (hasReadLease()) {
      return CompletableFuture.completedFuture(null);
    }
    synchronized (lock) {
      LogFileChain.Sync sync = files.getLastOutstandingSync();
      boolean coversThisCall =
          sync != null && environment.getMonotonicNanos() - sync.startNanos() < leaseNanos;
      return addWaiter(waitersBySyncOrdinal, files.getNextOrdinal() - (coversThisCall ? 1 : 0));
    }
  }

  /**
   * Returns whether {@link WriterTimeLimit#ADMISSION_PERIOD} has passed, so that a new write must
   * wait for {@link #awaitReadLease}. False once the writer has stopped, and so sends nothing.
   */
  public boolean isAdmissionExpired(long nowNanos) {
    return nowNanos - leaseExpiryNanos >= ADMISSION_NANOS && failure == null;
  }

  /** Returns a moving average of the syncs' durations, weighted by time as writes experience it. */
  public double getRecentSyncNanos() {
    return recentSyncNanos;
  }

  /**
   * Lets a directory check last for all of {@link LogSettings#DIRECTORY_CHECK_VALIDITY}. Whoever
   * may fence this log must know {@link WriterTimeLimit#computeLimit} by now.
   */
  public void extendValidity() {
    directoryMonitor.extendValidity();
    advanceState();
  }

  public Duration getNameNodeSilence() {
    return directoryMonitor.getNameNodeSilence();
  }

  public SyncRecorder getSyncRecorder() {
    return files.getSyncRecorder();
  }

  /** Moves this log off {@code nodes}, and makes them the file store's last choice. */
  public void setUnhealthyNodes(Set<String> nodes) {
    fileStore.setUnhealthyNodes(nodes);
    synchronized (lock) {
      files.setUnhealthyNodes(nodes);
    }
  }

  /** Returns the lowest file that can hold the record which ends at {@code position}. */
  public long getFileNumber(long position) {
    synchronized (lock) {
      return files.getFileNumber(position);
    }
  }

  public long getCurrentFileNumber() {
    synchronized (lock) {
      return files.getCurrentFileNumber();
    }
  }

  /** Moves to the next file, and completes once that has had a successful sync. */
  public CompletableFuture<Void> roll() {
    synchronized (lock) {
      requestedFileNumber = files.getCurrentFileNumber() + 1;
      return addWaiter(waitersByFileNumber, requestedFileNumber);
    }
  }

  /** Fails all waiters, and closes the files in the background. */
  @Override
  public void close() {
    stopWriter(new IOException("the writer of logDirectory=" + directory + " is closed"));
  }

  private CompletableFuture<Void> addWaiter(WaiterQueue waiters, long threshold) {
    IOException cause = failure;
    if (cause != null) {
      return CompletableFuture.failedFuture(cause);
    }
    CompletableFuture<Void> waiter = waiters.addWaiter(threshold);
    startSyncIfNeeded();
    return waiter;
  }

  private void startSyncIfNeeded() {
    boolean isRollRequested = requestedFileNumber > files.getCurrentFileNumber();
    boolean isNeeded =
        waitersByPosition.hasWaiters()
            || waitersBySyncOrdinal.hasWaiters()
            || isLeaseRenewalRequested
            || (waitersByFileNumber.hasWaiters() && (!isRollRequested || files.hasStandby()));
    if (!isNeeded || failure != null) {
      return;
    }
    if (!isSyncRequested) {
      isSyncRequested = true;
      syncRequestNanos = environment.getMonotonicNanos();
    }
    if (!files.acceptsSync(queue, isRollRequested)) {
      return;
    }
    long nowNanos = environment.getMonotonicNanos();
    if (getBufferedBytes() < maxSyncSize) {
      long startNanos = getEarliestStartNanos();
      if (startNanos - nowNanos > 0) {
        deferPoll(startNanos, nowNanos);
        syncTimer.scheduleExpiry(startNanos, nowNanos);
        return;
      }
      if (syncTimer.awaitsPoll(nowNanos)) {
        return;
      }
    }
    if (files.startSync(queue, isRollRequested)) {
      spacing.recordStart(nowNanos);
      deferPoll(getEarliestStartNanos(), nowNanos);
    }
  }

  private long getEarliestStartNanos() {
    return spacing.getEarliestStartNanos(
        files.isPipelined(),
        files.getLastOutstandingSync() == null
            ? OptionalLong.empty()
            : OptionalLong.of((long) recentSyncNanos));
  }

  private void deferPoll(long startNanos, long nowNanos) {
    if (spacing.allowsDeferredPoll(startNanos - nowNanos)
        && syncTimer.tryDeferPoll(startNanos, nowNanos)) {
      spacing.recordDeferredPoll();
    }
  }

  /** Acknowledges the finished syncs, and starts the next one before it runs any callback. */
  private void advanceState() {
    synchronized (lock) {
      if (files.hasFinishedSync()) {
        if (directoryMonitor.isCheckValid()) {
          while (files.hasFinishedSync()) {
            acknowledgeSync(files.removeFinishedSync());
          }
        } else {
          environment.reachProbe("wal.wait-for-directory-check");
        }
      }
      if (files.canLeaveDegradedFile()) {
        // Only a sync switches files, and an idle log has none for seconds.
        isLeaseRenewalRequested = true;
      }
      startSyncIfNeeded();
      if (isCompletingWaiters || satisfiedWaiters.isEmpty()) {
        return;
      }
      isCompletingWaiters = true;
    }
    completeWaiters();
  }

  private void recordSyncDuration(LogFileChain.Sync sync) {
    long nowNanos = environment.getMonotonicNanos();
    double weight = Math.min(1, (nowNanos - lastAcknowledgmentNanos) / RECENT_SYNC_WINDOW_NANOS);
    double averageNanos =
        (1 - weight) * recentSyncNanos + weight * (double) (nowNanos - sync.startNanos());
    recentSyncNanos = averageNanos;
    lastAcknowledgmentNanos = nowNanos;
  }

  private void acknowledgeSync(LogFileChain.Sync sync) {
    recordSyncDuration(sync);

    List<byte[]> batches = queue.removeBatchesThrough(sync.endPosition());
    if (!batches.isEmpty()) {
      syncListener.accept(
          new AcknowledgedSync(
              batches,
              sync.endPosition(),
              LogPosition.newBuilder()
                  .setFileNumber(sync.file().getNumber())
                  .setFileLength(sync.result().join().length())
                  .build()));
    }
    durablePosition = sync.endPosition();
    leaseExpiryNanos = sync.startNanos() + leaseNanos;
    isLeaseRenewalRequested = false;
    isSyncRequested = false;
    waitersByPosition.removeWaitersThrough(sync.endPosition(), satisfiedWaiters);
    waitersBySyncOrdinal.removeWaitersThrough(sync.ordinal(), satisfiedWaiters);
    waitersByFileNumber.removeWaitersThrough(sync.file().getNumber(), satisfiedWaiters);
  }

  /** Runs on one thread at a time, which keeps the order of the callbacks. */
  private void completeWaiters() {
    while (true) {
      List<CompletableFuture<Void>> waiters;
      synchronized (lock) {
        if (satisfiedWaiters.isEmpty()) {
          isCompletingWaiters = false;
          return;
        }
        waiters = new ArrayList<>(satisfiedWaiters);
        satisfiedWaiters.clear();
      }
      for (CompletableFuture<Void> waiter : waiters) {
        waiter.complete(null);
      }
    }
  }

  private void checkIdleFiles() {
    synchronized (lock) {
      if (files.getNextOrdinal() == idleCheckOrdinal) {
        isLeaseRenewalRequested = true;
        startSyncIfNeeded();
      }
      idleCheckOrdinal = files.getNextOrdinal();
      files.checkStandby();
    }
  }

  private void handleFence(LogFencedException cause) {
    environment.reachProbe("wal.fenced");
    if (stopWriter(cause)) {
      onFenced.accept(cause);
    }
  }

  /** Returns false if the writer had already stopped. */
  private boolean stopWriter(IOException cause) {
    List<CompletableFuture<Void>> waiters = new ArrayList<>();
    synchronized (lock) {
      if (failure != null) {
        return false;
      }
      failure = cause;
      if (idleTimer != null) {
        idleTimer.cancel();
      }
      directoryMonitor.stopChecks();
      files.closeFiles();
      queue.discardRecords();
      waitersByPosition.removeWaitersThrough(Long.MAX_VALUE, waiters);
      waitersBySyncOrdinal.removeWaitersThrough(Long.MAX_VALUE, waiters);
      waitersByFileNumber.removeWaitersThrough(Long.MAX_VALUE, waiters);
    }
    waiters.forEach(waiter -> waiter.completeExceptionally(cause));
    return true;
  }
}
