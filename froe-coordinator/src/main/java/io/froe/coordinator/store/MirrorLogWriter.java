package io.froe.coordinator.store;

import com.google.common.collect.ImmutableSet;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.coordinator.catalog.RecentRecords;
import io.froe.coordinator.store.MirrorLogs.LogId;
import io.froe.protocol.CatalogRecord;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link MirrorLog} open, and copies to it the durable records that the mirror lacks when a
 * publication waits for them. That takes one sync and no NameNode call, so neither the mirror's
 * latency nor its faults delay a recovery. The protocol is that of model/mirror_log.pml.
 *
 * <p>Confined to the event loop.
 */
final class MirrorLogWriter {
  private static final Logger logger = LoggerFactory.getLogger(MirrorLogWriter.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** During a stall of the mirror, a state replaces the log's content after this many records. */
  private static final int MAX_RECORD_COUNT = 100_000;

  /** The takeover of an old copy of the catalog repeats a term, and must spare that term's logs. */
  private static final long RANDOM_NUMBER_COUNT = 1_000_000_000;

  /** The progress of one log. A restore reaches each index once the log is synced up to it. */
  private static final class OpenLog {
    final MirrorLog log;
    final MirrorLogMaintainer maintainer;
    long appendedIndex;
    long syncedIndex;
    long stateIndex;
    // The first file of the last synced state, or 0.
    long stateFileNumber;
    boolean isWritingState;

    OpenLog(MirrorLog log, MirrorLogMaintainer maintainer) {
      this.log = log;
      this.maintainer = maintainer;
    }
  }

  private final Environment environment;
  private final Settings settings;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogDirectory directory;
  private final MirrorLease lease;
  private final Runnable onProgress;
  private Set<String> unhealthyNodes = ImmutableSet.of();
  private @Nullable OpenLog current;
  private boolean isStarted;
  private long logCount;
  // Whether a restore by any release that accepts the mirror also reads the logs.
  private boolean isMirrorFinalized;
  // The end of the mirror's files: in this term or an earlier one, and in this term.
  private long baseIndex;
  private long mirroredIndex;
  private long copiedIndex;

  /**
   * {@code settings} are those of the catalog's log. {@code onProgress} runs when {@link
   * #getCopiedIndex} grows, or a copy becomes possible.
   */
  MirrorLogWriter(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      Executor executor,
      CatalogDirectory directory,
      Runnable onProgress) {
    this.environment = environment;
    this.settings = settings;
    this.fileStore = fileStore;
    this.executor = executor;
    this.directory = directory;
    this.onProgress = onProgress;
    lease = new MirrorLease(environment, fileStore, executor, directory);
  }

  /** Returns the index that a restore reaches by the logs, or 0. */
  long getCopiedIndex() {
    return copiedIndex;
  }

  /** Opens a log in the background, unless that has begun or the version is not finalized. */
  void openLog(EventLoop loop) {
    if (isStarted || !environment.getClusterVersion().isFinalized()) {
      return;
    }
    isStarted = true;
    createLog(loop);
    inspectMirror(loop);
    lease.startRenewals(loop, this::confirmSyncs);
  }

  /**
   * Starts to copy the durable records, unless a restore will reach {@code requiredIndex} without
   * that. If they are no longer in memory, it copies the state, but only if {@code
   * isMirrorStalled}: the mirror is writing the same.
   */
  void copyRecords(CatalogLog log, long requiredIndex, boolean isMirrorStalled) {
    OpenLog target = current;
    if (target == null || target.isWritingState || !isMirrorFinalized) {
      return;
    }
    long startIndex = Math.max(baseIndex, target.appendedIndex);
    if (startIndex >= requiredIndex) {
      return;
    }
    long endIndex = log.getDurableIndex();
    boolean isFull = endIndex - Math.max(baseIndex, target.stateIndex) > MAX_RECORD_COUNT;
    Optional<List<CatalogRecord>> records =
        startIndex == 0 || (isFull && isMirrorStalled)
            ? Optional.empty()
            : log.getCatalog().getRecentRecords().listRecords(startIndex, endIndex);
    if (records.isPresent()) {
      target.appendedIndex = endIndex;
      awaitWrite(log.getLoop(), target, endIndex, target.log.appendRecords(records.get()));
    } else if (isMirrorStalled) {
      copyState(log, target);
    }
  }

  /** Copies the records of a stalled mirror before they leave the memory. Call it repeatedly. */
  void copyOldRecords(CatalogLog log) {
    copyRecords(
        log,
        log.getDurableIndex() - RecentRecords.MAX_RECORD_COUNT / 2,
        /* isMirrorStalled= */ true);
  }

  /** Reports that a write of this term has brought the mirror to {@code index}. */
  void setMirroredIndex(long index) {
    isMirrorFinalized |= environment.getClusterVersion().isFinalized();
    mirroredIndex = index;
    baseIndex = Math.max(baseIndex, index);
    updateFiles();
  }

  void setUnhealthyNodes(Set<String> nodes) {
    unhealthyNodes = nodes;
    if (current != null) {
      current.log.setUnhealthyNodes(nodes);
    }
  }

  void startEmptySync() {
    if (current != null) {
      current.log.startEmptySync();
    }
  }

  private void createLog(EventLoop loop) {
    LogId id =
        new LogId(
            directory.term(),
            logCount++ * RANDOM_NUMBER_COUNT
                + Math.floorMod(environment.nextRandomLong(), RANDOM_NUMBER_COUNT));
    CompletableFuture<Void> fence = new CompletableFuture<>();
    CompletableFuture<MirrorLog> creation =
        Environment.submitTask(
            executor,
            () -> new MirrorLog(environment, settings, fileStore, id, () -> fence.complete(null)));
    creation.thenAccept(log -> loop.addStopListener(log::close));
    creation.whenCompleteAsync(
        (log, failure) -> {
          if (failure != null) {
            logger.warn("Cannot create logDirectory={}: {}", id.getPath(), failure.toString());
            loop.schedule(RETRY_DELAY, () -> createLog(loop));
            return;
          }
          OpenLog target =
              new OpenLog(
                  log, new MirrorLogMaintainer(new MirrorLogs(fileStore), id, executor, loop));
          current = target;
          fence.thenRunAsync(() -> replaceLog(loop, target), loop);
          if (!unhealthyNodes.isEmpty()) {
            log.setUnhealthyNodes(unhealthyNodes);
          }
          updateFiles();
          onProgress.run();
        },
        loop);
  }

  private void replaceLog(EventLoop loop, OpenLog target) {
    if (target == current) {
      logger.warn("Replacing logDirectory={}, which has failed", target.log.getId().getPath());
      target.log.close();
      current = null;
      loop.schedule(RETRY_DELAY, () -> createLog(loop));
    }
  }

  /** Finds where the files of earlier terms end, so that no copy waits for this term's state. */
  private void inspectMirror(EventLoop loop) {
    if (isMirrorFinalized) {
      return;
    }
    Environment.submitTask(executor, new MirrorDirectory(fileStore)::confirmFinalizedIndex)
        .whenCompleteAsync(
            (index, failure) -> {
              if (failure != null) {
                loop.schedule(RETRY_DELAY, () -> inspectMirror(loop));
                return;
              }
              isMirrorFinalized = true;
              baseIndex = Math.max(baseIndex, index);
              confirmSyncs();
              onProgress.run();
            },
            loop);
  }

  private void copyState(CatalogLog log, OpenLog target) {
    environment.reachProbe("catalog.mirror-log-state");
    CatalogSnapshot snapshot = log.getCatalog().createSnapshot();
    long index = log.getCatalog().getIndex();
    long fileNumber = target.log.getCurrentFileNumber();
    target.isWritingState = true;
    target.appendedIndex = index;
    log.runWhenDurable(
        () ->
            awaitWrite(
                log.getLoop(),
                target,
                index,
                Environment.submitTask(
                        executor,
                        () -> {
                          target.log.writeState(snapshot);
                          return fileNumber;
                        })
                    .thenAcceptAsync(
                        firstFileNumber -> {
                          target.isWritingState = false;
                          target.stateIndex = index;
                          target.stateFileNumber = firstFileNumber;
                        },
                        log.getLoop())));
  }

  private void awaitWrite(
      EventLoop loop, OpenLog target, long index, CompletableFuture<Void> write) {
    write.whenCompleteAsync(
        (unused, failure) -> {
          if (failure != null) {
            replaceLog(loop, target);
            return;
          }
          environment.reachProbe("catalog.mirror-log-written");
          target.syncedIndex = Math.max(target.syncedIndex, index);
          confirmSyncs();
        },
        loop::executeUrgently);
  }

  /** While the lease is valid, a restore has yet to read the mirror and the logs. */
  private void confirmSyncs() {
    if (lease.isValid()) {
      copiedIndex = Math.max(copiedIndex, baseIndex);
      if (current != null) {
        copiedIndex = Math.max(copiedIndex, current.syncedIndex);
        current.maintainer.trimFiles(current.stateFileNumber);
      }
      updateFiles();
      onProgress.run();
    }
  }

  private void updateFiles() {
    OpenLog target = current;
    if (target == null) {
      return;
    }
    target.maintainer.setEndIndex(target.syncedIndex > baseIndex ? target.syncedIndex : 0);
    if (mirroredIndex > 0
        && mirroredIndex >= Math.max(copiedIndex, target.appendedIndex)
        && !target.isWritingState) {
      target.maintainer.trimFiles(target.log.getCurrentFileNumber());
    }
  }
}
