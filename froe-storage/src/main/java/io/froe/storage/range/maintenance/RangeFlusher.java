package io.froe.storage.range.maintenance;

import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeFlushed;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.Sequence;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.state.EarlyWrites;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RecoveredRun;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Moves a range's edits from memory to committed files.
 *
 * <p>A snapshot fixes its sequence interval when it is taken, and stays in the range's layers, with
 * its claim on the log, until the catalog accepts its commit. After a failure the next flush writes
 * the same snapshot to a new file before it takes another. Thread-safe: flushes run one at a time.
 */
public final class RangeFlusher {

  public static final Comparator<SequenceNumber> SEQUENCE_ORDER =
      Comparator.comparingLong(SequenceNumber::getEpoch)
          .thenComparingLong(SequenceNumber::getCounter);

  /**
   * Keeps a caller that flushes until memory or log space is free from spinning during a replay.
   */
  private static final Duration NO_OP_FLUSH_DELAY = Duration.ofMillis(20);

  /**
   * The edits of one flush; {@code commit} lacks only the files. The run may be replaced between
   * attempts.
   */
  private record Snapshot(
      List<CellSource> memtables,
      TokenTable tokens,
      long lastCounter,
      long lastLogPosition,
      RangeFlushed commit) {}

  private final RangeCore core;
  private final RangeContext context;
  private final RangeStateMachine stateMachine;
  private final TaskMutex mutex;
  private final FilePreloader preloader;

  /** The calls of {@link #flush} that run or wait. While there is one, no flush has a limit. */
  private final AtomicInteger unlimitedFlushCount = new AtomicInteger();

  /** The limit of the paced flush that runs or waits, or 0. */
  private final AtomicLong bytesPerSecond = new AtomicLong();

  // Guarded by the mutex.
  private SequenceNumber flushedSequence;
  private @Nullable Snapshot uncommittedSnapshot;

  public RangeFlusher(RangeCore core, RangeStateMachine stateMachine) {
    this.core = core;
    this.stateMachine = stateMachine;
    context = core.getContext();
    mutex = new TaskMutex(context.getEnvironment());
    preloader = new FilePreloader(core);
    flushedSequence = core.getDescriptor().getFlushedSequence();
  }

  /** See {@link Range#flush}. */
  public void flush() throws IOException {
    unlimitedFlushCount.incrementAndGet();
    try {
      runFlush();
    } finally {
      unlimitedFlushCount.decrementAndGet();
    }
  }

  /** See {@link Range#changeFlushRate}. */
  public void changeRate(long maxBytesPerSecond) {
    bytesPerSecond.updateAndGet(rate -> rate == 0 ? 0 : maxBytesPerSecond);
  }

  /** See {@link Range#flushAtRate}. */
  public void flushAtRate(long maxBytesPerSecond) throws IOException {
    bytesPerSecond.set(maxBytesPerSecond);
    try {
      runFlush();
    } finally {
      bytesPerSecond.set(0);
    }
  }

  private long getRateLimit() {
    return unlimitedFlushCount.get() > 0 ? 0 : bytesPerSecond.get();
  }

  private void runFlush() throws IOException {
    mutex.runExclusively(
        () -> {
          if (core.getState() == RangeState.RECOVERING) {
            appendEarlyWritesAgain();
            return;
          }
          if (uncommittedSnapshot != null) {
            context.getEnvironment().reachProbe("flush.retry");
            flushSnapshot(uncommittedSnapshot);
          }
          uncommittedSnapshot = takeSnapshot();
          if (uncommittedSnapshot != null) {
            context.getEnvironment().reachProbe("flush.snapshot-taken");
            flushSnapshot(uncommittedSnapshot);
          }
        });
  }

  /** Replaces the run between two flushes; returns false if the range has none. Blocks. */
  public boolean replaceRun(RecoveredRun run) throws IOException {
    AtomicBoolean isReplaced = new AtomicBoolean();
    changeRate(0);
    mutex.runExclusively(() -> isReplaced.set(stateMachine.replaceRun(run)));
    return isReplaced.get();
  }

  /** Blocks until the recovering range needs no log file before the current one. */
  private void appendEarlyWritesAgain() throws IOException {
    EarlyWrites.Copy copy = stateMachine.copyEarlyWrites();
    if (copy == null) {
      context.getEnvironment().sleep(NO_OP_FLUSH_DELAY);
      return;
    }
    context.getEnvironment().reachProbe("range.early-writes-appended-again");
    context.getEnvironment().await(context.getLog().awaitDurable(copy.lastPosition()));
    stateMachine.confirmEarlyWrites(copy);
  }

  private @Nullable Snapshot takeSnapshot() {
    RangeStateMachine.FrozenEdits edits = stateMachine.freezeEdits();
    if (edits == null) {
      return null;
    }
    RangeFlushed.Builder commit =
        RangeFlushed.newBuilder()
            .setRangeId(core.getDescriptor().getId())
            .setEpoch(core.getEpoch())
            .setFrom(flushedSequence)
            .setMaxServerTimestamp(edits.maxServerTimestamp());

    RecoveredRun run = edits.run();
    if (run != null) {
      commit
          .addAllCoveredLogs(run.coveredLogs())
          .setTo(Collections.max(List.of(flushedSequence, run.lastSequence()), SEQUENCE_ORDER));
    }
    if (edits.lastCounter() > 0) {
      commit.setTo(
          SequenceNumber.newBuilder().setEpoch(core.getEpoch()).setCounter(edits.lastCounter()));
    }
    return new Snapshot(
        edits.buffer().getSources(),
        edits.tokens(),
        edits.lastCounter(),
        edits.lastLogPosition(),
        commit.build());
  }

  private void flushSnapshot(Snapshot snapshot) throws IOException {
    if (!core.isReleased()) {
      // A file omits deleted cells, so no read may see it at an earlier read point.
      core.awaitVisible(snapshot.lastCounter(), snapshot.lastLogPosition());
      List<CellSource> sources = new ArrayList<>(snapshot.memtables());
      RangeFlushed.Builder commit = snapshot.commit().toBuilder();
      RecoveredRun run = stateMachine.findRun();
      if (run != null) {
        sources.addAll(run.sources());
        commit.addAllFiles(run.files());
      }
      try (FileAttempt attempt = context.getCatalog().allocateFile()) {
        List<DataFile> files =
            core.runWork(
                RangeWork.Kind.FLUSH,
                "",
                () -> {
                  context.getEnvironment().reachProbe("flush.write-started");
                  return writeSources(
                      attempt,
                      sources,
                      snapshot.tokens(),
                      snapshot.commit().getTo(),
                      /* isContiguous= */ run == null || run.files().isEmpty());
                });
        // All recovered ranges get a new file within seconds. A suspended range is about to close.
        boolean expectsReads =
            commit.getCoveredLogsCount() > 0
                || (preloader.pollReads() && !stateMachine.areWritesSuspended());
        preloader.runWithOpenFiles(
            files, expectsReads, () -> commitFlush(commit.addAllFiles(files).build()));
      }
    }
    uncommittedSnapshot = null;
  }

  /**
   * Writes the entries of {@code sources}, none of which is after {@code lastSequence}. See {@link
   * RowResolver#openContiguousCompaction} for {@code isContiguous}. Blocks.
   */
  public List<DataFile> writeSources(
      FileAttempt attempt,
      List<CellSource> sources,
      TokenTable savedTokens,
      SequenceNumber lastSequence,
      boolean isContiguous)
      throws IOException {
    TableSchema schema = core.getSchema();
    RowResolver resolver =
        new RowResolver(
            sources,
            schema,
            Sequence.afterEdit(lastSequence.getEpoch(), lastSequence.getCounter()),
            context.getEnvironment().getWallMicros());
    int bufferBytes = context.getMemoryPool().getPlan().getCompactionBufferBytes();
    try (EntryStream entries =
        isContiguous
            ? resolver.openContiguousCompaction(bufferBytes)
            : resolver.openPartialCompaction(bufferBytes)) {
      return new DataFileWriter(
              core, schema, /* isFullCompaction= */ false, "flush", this::getRateLimit)
          .writeFile(attempt, entries, savedTokens, lastSequence);
    }
  }

  private void commitFlush(RangeFlushed commit) throws IOException {
    context.getEnvironment().reachProbe("flush.before-commit");
    if (!context.getCatalog().commit(CommitRequest.newBuilder().setRangeFlushed(commit).build())) {
      context.getEnvironment().reachProbe("flush.rejected");
      throw new IOException(
          String.format(
              "the catalog rejected the flush of %s up to counter=%d; its edits stay in the log",
              core, commit.getTo().getCounter()));
    }
    context.getEnvironment().reachProbe("flush.committed");
    flushedSequence = commit.getTo();
    stateMachine.completeFlush(commit.getFilesList());
  }
}
