package io.froe.storage.range.maintenance;

import io.froe.protocol.ChangeFile;
import io.froe.protocol.ChangeFilesReplaced;
import io.froe.protocol.ChangeHistory;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.storage.change.ChangeFailureTimer;
import io.froe.storage.change.ChangeFilePolicy;
import io.froe.storage.change.ChangeFileRewriter;
import io.froe.storage.change.ChangeFileWriter;
import io.froe.storage.change.ChangeLog;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.range.state.CommittedFiles;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowResolver;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires and merges the change files of a range, and expands their drops to row deletions.
 *
 * <p>Invariant: while a drop is unexpanded, the range's data files can be read at the sequence
 * before it. Its flush keeps deleted cells, and no compaction starts until its expansion.
 *
 * <p>Thread-safe: steps run one at a time, alongside flushes and compactions.
 */
public final class ChangeFileMaintainer {
  private static final Logger logger = LoggerFactory.getLogger(ChangeFileMaintainer.class);

  private final RangeCore core;
  private final RangeContext context;
  private final RangeFlusher flusher;
  private final TaskMutex mutex;
  private final int maxFileCount;

  /** Guarded by the mutex. */
  private final ChangeFailureTimer expansionTimer;

  /** The last history that needed no merge, which spares each later check the search. */
  private volatile @Nullable ChangeHistory mergedHistory;

  public ChangeFileMaintainer(RangeCore core, RangeFlusher flusher) {
    this.core = core;
    this.flusher = flusher;
    context = core.getContext();
    mutex = new TaskMutex(context.getEnvironment());
    expansionTimer = new ChangeFailureTimer(context);
    maxFileCount = context.getSettings().get(RangeSettings.CHANGE_MAX_FILES);
  }

  /** Returns whether readers cannot continue before {@link #maintainFiles}. */
  public boolean isBlockingReaders() {
    ChangeLog log = findServingLog();
    return log != null && (log.needsFlush() || hasUnexpandedDrop());
  }

  public boolean needsMaintenance() {
    ChangeLog log = findServingLog();
    return log != null
        && (isBlockingReaders()
            || !selectExpiredFiles(log).isEmpty()
            || !selectMergeInputs(log).isEmpty());
  }

  /** See {@link io.froe.storage.range.Range#maintainChanges}. */
  public void maintainFiles() throws IOException {
    ChangeLog log = findServingLog();
    if (log == null) {
      return;
    }
    // First, so that an unreadable file causes failures only until it expires.
    mutex.runExclusively(() -> expireFiles(log));
    if (isBlockingReaders()) {
      if (log.needsFlush()) {
        flusher.flush();
      }
      expandDrops();
    } else {
      long rateLimit = context.getSettings().get(RangeSettings.COMPACTION_MERGE_RATE);
      mutex.runExclusively(
          () -> {
            List<ChangeFile> inputs = selectMergeInputs(log);
            rewriteFiles(log, inputs, inputs.size() > maxFileCount + 1 ? 0 : rateLimit);
          });
    }
  }

  /** Returns whether a committed drop still needs the cells that it has deleted. */
  boolean hasUnexpandedDrop() {
    ChangeLog log = core.findChangeLog();
    return log != null
        && log.getFlushedHistory().getFilesList().stream()
            .anyMatch(ChangeFile::getHasUnexpandedDrop);
  }

  /** Blocks until no committed drop is unexpanded, or the range has stopped. */
  void expandDrops() throws IOException {
    for (ChangeLog log = findServingLog();
        log != null && hasUnexpandedDrop();
        log = findServingLog()) {
      ChangeLog currentLog = log;
      mutex.runExclusively(() -> expandOldestDrop(currentLog));
    }
  }

  private void expandOldestDrop(ChangeLog log) throws IOException {
    List<ChangeFile> inputs =
        ChangeFilePolicy.selectUnexpandedFile(log.getFlushedHistory().getFilesList());
    try {
      rewriteFiles(log, inputs, 0);
    } catch (IOException e) {
      if (!expansionTimer.recordFailure()) {
        throw e;
      }
      logger.error(
          "The changes of {} up to a dropped row range expire early, because its rows cannot be listed: {}",
          core,
          e.toString());
      context.getEnvironment().reachProbe("changes.expansion-abandoned");
      commitReplacement(log, inputs, ChangeFilesReplaced.newBuilder().setIsExpiry(true));
    }
    expansionTimer.recordSuccess();
  }

  private @Nullable ChangeLog findServingLog() {
    return core.getState() == RangeState.SERVING ? core.findChangeLog() : null;
  }

  private List<ChangeFile> selectExpiredFiles(ChangeLog log) {
    // A former primary still has to save its unreplicated writes.
    if (core.getSchema().getDescriptor().getReplication().getRejoin().hasStartPosition()) {
      return List.of();
    }
    return ChangeFilePolicy.selectExpiredFiles(
        log.getFlushedHistory().getFilesList(),
        log.getStream().getRetentionMicros(),
        context.getClock().getPassedMicros());
  }

  private List<ChangeFile> selectMergeInputs(ChangeLog log) {
    ChangeHistory history = log.getFlushedHistory();
    List<ChangeFile> fileWithoutTime =
        ChangeFilePolicy.selectFileWithoutTime(history.getFilesList());
    if (!fileWithoutTime.isEmpty() && !context.getClock().isUnconfirmed()) {
      return fileWithoutTime;
    }
    List<ChangeFile> inputs =
        history.equals(mergedHistory)
            ? List.of()
            : ChangeFilePolicy.selectMergeInputs(
                history.getFilesList(), log.getStream().getRetentionMicros(), maxFileCount);
    if (inputs.isEmpty()) {
      mergedHistory = history;
    }
    return inputs;
  }

  private void expireFiles(ChangeLog log) throws IOException {
    List<ChangeFile> inputs = selectExpiredFiles(log);
    if (!inputs.isEmpty()) {
      commitReplacement(log, inputs, ChangeFilesReplaced.newBuilder().setIsExpiry(true));
    }
  }

  private void rewriteFiles(ChangeLog log, List<ChangeFile> inputs, long rateLimit)
      throws IOException {
    if (inputs.isEmpty()) {
      return;
    }
    boolean needsRows = inputs.get(0).getHasUnexpandedDrop();
    try (CommittedFiles files = needsRows ? retainCommittedFiles() : CommittedFiles.NONE;
        ChangeFileWriter writer =
            new ChangeFileWriter(context, () -> isBlockingReaders() ? 0 : rateLimit)) {
      ChangeFileRewriter rewriter =
          new ChangeFileRewriter(
              context,
              log.getStream().getId(),
              (drop, commitMicros, interval, budget) ->
                  new RowResolver(
                          files.getSources(),
                          core.getSchema(),
                          drop.getPredecessor(),
                          Math.min(commitMicros, context.getClock().getPassedMicros()))
                      .scanRows(
                          interval.getStartKey(),
                          interval.getEndKey(),
                          /* reversed= */ false,
                          ReadHints.ALL.withMaxCells(1),
                          budget),
              () -> !log.equals(findServingLog()));
      List<ChangeFile> outputs =
          core.runWork(
              needsRows ? RangeWork.Kind.DROP_EXPANSION : RangeWork.Kind.COMPACTION,
              "",
              () -> rewriter.rewriteFiles(inputs, core.getBounds(), writer));
      commitReplacement(log, inputs, ChangeFilesReplaced.newBuilder().addAllOutputs(outputs));
    }
  }

  private void commitReplacement(
      ChangeLog log, List<ChangeFile> inputs, ChangeFilesReplaced.Builder replacement)
      throws IOException {
    replacement
        .setRangeId(core.getDescriptor().getId())
        .setEpoch(core.getEpoch())
        .addAllInputs(inputs.stream().map(file -> file.getFile().getId()).distinct().toList());
    context.getEnvironment().reachProbe("changes.before-commit");
    if (!context
        .getCatalog()
        .commit(CommitRequest.newBuilder().setChangeFilesReplaced(replacement).build())) {
      throw new IOException(
          "the catalog rejected a replacement of change files of " + core + "; they are unchanged");
    }
    context.getEnvironment().reachProbe("changes.committed");
    log.replaceFiles(replacement.build());
  }

  private CommittedFiles retainCommittedFiles() throws IOException {
    // A flush publishes its change file before its data files.
    flusher.awaitRunningFlushes();
    CommittedFiles files = core.tryRetainFiles();
    if (files == null) {
      throw new IOException(core + " was closed, so its drop stays unexpanded");
    }
    return files;
  }
}
