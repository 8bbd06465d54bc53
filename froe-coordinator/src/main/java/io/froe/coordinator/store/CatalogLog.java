package io.froe.coordinator.store;

import com.google.common.base.Suppliers;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.log.write.LogWriter;
import io.froe.protocol.Barrier;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.version.VersionGate;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Failures;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The writable catalog of one term.
 *
 * <p>A record is applied at once, so that later decisions see it, and is synced with its batch: all
 * records of the events that were queued together. The catalog is therefore ahead of the log, and
 * every reply, message and file operation that depends on it must pass through {@link
 * #runWhenDurable} (I2). A term that ends discards its catalog.
 *
 * <p>Confined to the event loop, except for the {@code submit} methods.
 */
public final class CatalogLog {
  private static final Duration MIRROR_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_MIRROR_STALL = Duration.ofSeconds(5);

  record Waiter(long index, Runnable action) {}

  private final ClusterVersion clusterVersion;
  private final Catalog catalog;
  private final LogWriter writer;
  private final EventLoop loop;
  private final CatalogFiles files;
  private final SnapshotWriter snapshots;
  private final MirrorWriter mirror;
  private final List<Runnable> batchListeners = new ArrayList<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long durableIndex;
  private boolean isBatchOpen;
  private boolean isBatchUrgent;
  // Sampled, so that it is constant within one event.
  private boolean isMirrorStalled;

  /** Takes over a catalog whose records are all durable. */
  CatalogLog(
      ClusterVersion clusterVersion,
      Catalog catalog,
      LogWriter writer,
      EventLoop loop,
      CatalogFiles files,
      SnapshotWriter snapshots,
      MirrorWriter mirror) {
    this.clusterVersion = clusterVersion;
    this.catalog = catalog;
    this.writer = writer;
    this.loop = loop;
    this.files = files;
    this.snapshots = snapshots;
    this.mirror = mirror;
    durableIndex = catalog.getIndex();
    loop.addStopListener(writer::close);
    loop.scheduleRepeatedly(
        MIRROR_CHECK_INTERVAL,
        () -> {
          isMirrorStalled = mirror.getStallDuration().compareTo(MAX_MIRROR_STALL) >= 0;
          mirror.checkProgress(this);
        });
    mirror.startTerm(this);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the age of the oldest record that is not yet durable, or zero. */
  public Duration getStallDuration() {
    return writer.getStallDuration();
  }

  /** Returns by how much the answer to the log's directory check is overdue. */
  public Duration getNameNodeSilence() {
    return writer.getNameNodeSilence();
  }

  /** See {@link LogWriter#setUnhealthyNodes}. */
  public void setUnhealthyNodes(Set<String> nodes) {
    writer.setUnhealthyNodes(nodes);
    mirror.setUnhealthyNodes(nodes);
  }

  /**
   * Starts an empty sync, by which an idle log leaves silent DataNodes before a record needs it.
   */
  public void startEmptySync() {
    writer.awaitReadLease();
    mirror.startEmptySync();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  public CatalogFiles getFiles() {
    return files;
  }

  /** Has a new snapshot replace the last one, and all log files before the current one. */
  public void requestSnapshot() {
    appendBarrier();
    runWhenDurable(
        () -> {
          snapshots.markSnapshotDue();
          openBatch();
        });
  }

  /** Throws a status exception, and changes nothing, if a reader could not parse the record. */
  public void appendRecord(CatalogRecord.Builder record) {
    CatalogRecord.Builder normalized =
        CatalogMessages.normalizeMessage(CatalogRecord.parser(), record.build()).toBuilder();
    if (!record.hasVersionFinalized()) {
      VersionGate.checkFields(clusterVersion, normalized.build());
    }
    writeRecord(catalog, writer, normalized.setDurableIndex(durableIndex));
    mirror.addRecord(normalized.build());
    openBatch();
  }

  /** Makes the next reply wait for a sync, which proves that no successor was active before it. */
  public void appendBarrier() {
    appendRecord(CatalogRecord.newBuilder().setBarrier(Barrier.getDefaultInstance()));
  }

  /** Runs {@code action} once the current state is durable, and after all earlier actions. */
  public void runWhenDurable(Runnable action) {
    if (waiters.isEmpty() && catalog.getIndex() == durableIndex) {
      action.run();
    } else {
      waiters.add(new Waiter(catalog.getIndex(), action));
    }
  }

  /**
   * Runs {@code action} once the current state is durable and in the mirror, so that it outlasts a
   * restore of the catalog.
   */
  public void runWhenMirrored(Runnable action) {
    mirror.runWhenMirrored(catalog.getIndex(), action);
  }

  /**
   * Like {@link #runWhenDurable}, but also waits until the mirror or its log has every assignment
   * and schema, so that a restore of the catalog can replay what servers log under them.
   */
  public void runWhenPublishable(Runnable action) {
    long requiredIndex = mirror.getRequiredIndex();
    runWhenDurable(() -> mirror.runWhenPublishable(requiredIndex, action));
  }

  /** Returns the time for which no write of the mirror has succeeded although one was due. */
  public Duration getMirrorStallDuration() {
    return mirror.getStallDuration();
  }

  /** Returns whether a change that waits for the mirror would keep its ranges closed for long. */
  public boolean isMirrorStalled() {
    return isMirrorStalled;
  }

  /** Has the mirror's files replaced by one with the current state. */
  public void requestMirrorState() {
    mirror.requireState();
    appendBarrier();
  }

  /** Returns whether a restore of the catalog would keep every complete backup as it is. */
  public boolean hasMirroredAllBackups() {
    return mirror.hasAllCompleteBackups();
  }

  /** Updates the mirror at once, and completes when that is done. */
  public CompletableFuture<Void> awaitMirror() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    runWhenMirrored(() -> end.complete(null));

    loop.execute(() -> mirror.skipPause(this));
    return end;
  }

  /**
   * Runs {@code action} in a later event, once a new write of the mirror has succeeded. It precedes
   * each step that stops requests until a record is mirrored.
   */
  public void runAfterMirrorWrite(Runnable action) {
    appendBarrier();
    awaitMirror().thenRun(() -> loop.execute(action));
  }

  /** See {@link MirrorWriter#hasRecentWrite}. */
  public boolean hasRecentMirrorWrite() {
    return mirror.hasRecentWrite();
  }

  /** Adds a step to the end of each batch. Its own records are part of that batch. */
  public void addBatchListener(Runnable listener) {
    batchListeners.add(listener);
  }

  /** Has the batch listeners run after the events that are queued now. */
  public void openBatch() {
    if (!isBatchOpen) {
      isBatchOpen = true;
      loop.execute(this::closeBatch);
    }
  }

  /** Like {@link #openBatch}, but the batch's end and its sync's result are urgent events. */
  public void openUrgentBatch() {
    isBatchOpen = true;
    if (!isBatchUrgent) {
      isBatchUrgent = true;
      loop.executeUrgently(this::closeBatch);
    }
  }

  /** Like {@link #submitOperation}, for a request that has its answer within one event. */
  public <T> CompletableFuture<T> submitRequest(Supplier<T> request) {
    return submitOperation(() -> CompletableFuture.completedFuture(request.get()));
  }

  /**
   * Starts {@code operation} on the event loop, and returns its outcome once the state behind that
   * is durable. The operation may throw a status exception; its future completes on the event loop.
   */
  public <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> call = loop.openCall();
    if (!call.isDone()) {
      loop.execute(() -> startOperation(operation, call));
    }
    return call;
  }

  /** Applies and appends {@code record} with the next index, and returns its log position. */
  static long writeRecord(Catalog catalog, LogWriter writer, CatalogRecord.Builder record) {
    CatalogRecord indexedRecord = record.setIndex(catalog.getIndex() + 1).build();
    catalog.applyRecord(indexedRecord);
    byte[] bytes = indexedRecord.toByteArray();
    return writer.append(bytes, 0, bytes.length);
  }

  private <T> void startOperation(
      Supplier<CompletableFuture<T>> operation, CompletableFuture<T> call) {
    try {
      operation
          .get()
          .whenComplete(
              (response, failure) ->
                  runWhenDurable(
                      failure == null
                          ? () -> call.complete(response)
                          : () -> call.completeExceptionally(Failures.unwrapFailure(failure))));
    } catch (StatusRuntimeException rejection) {
      appendBarrier();
      runWhenDurable(() -> call.completeExceptionally(rejection));
    }
  }

  private void closeBatch() {
    // An urgent event may have closed it.
    if (!isBatchOpen) {
      return;
    }
    batchListeners.forEach(Runnable::run);
    Executor executor = isBatchUrgent ? loop::executeUrgently : loop;
    isBatchOpen = false;
    isBatchUrgent = false;
    // Both are due in the first batch of a term.
    Supplier<CatalogSnapshot> snapshot = Suppliers.memoize(catalog::createSnapshot);
    snapshots.startSnapshotIfDue(this, snapshot);
    mirror.startWriteIfDue(this, snapshot);
    long index = catalog.getIndex();
    if (index > durableIndex) {
      // A failure means that the log is fenced, which ends the term.
      writer
          .awaitDurable(writer.getAppendPosition())
          .thenRunAsync(() -> markDurable(index), executor);
    }
  }

  private void markDurable(long index) {
    durableIndex = Math.max(durableIndex, index);
    runWaiters(waiters, durableIndex);
  }

  static void runWaiters(Queue<Waiter> waiters, long reachedIndex) {
    while (!waiters.isEmpty() && waiters.element().index <= reachedIndex) {
      waiters.remove().action.run();
    }
  }
}
