package io.froe.storage.range.maintenance;

import static com.google.common.base.Verify.verify;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeCompacted;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.state.CommittedFiles;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeView;
import io.froe.storage.range.state.Retention;
import io.froe.storage.range.state.WriteBuffer;
import io.froe.storage.row.RowTooLargeException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges adjacent committed files of a range.
 *
 * <p>The inputs stay in use until the catalog accepts the commit, and on disk until their last
 * reader ends. Thread-safe: compactions run one at a time, alongside flushes.
 */
public final class RangeCompactor {
  private static final Logger logger = LoggerFactory.getLogger(RangeCompactor.class);

  /** Covers a time-range delete that has read the clock but does not hold the range lock yet. */
  private static final long CLOCK_MARGIN_MICROS = 1_000_000;

  private final RangeCore core;
  private final RangeContext context;
  private final RangeStateMachine stateMachine;
  private final RangeFlusher flusher;
  private final ChangeFileMaintainer changeFiles;
  private final CompactionPolicy policy;
  private final TaskMutex mutex;
  private final FilePreloader preloader;

  /** The discard time of the commit in flight, or 0. */
  private volatile long committingDiscardMicros;

  @GuardedBy("this")
  private long observedCounter;

  @GuardedBy("this")
  private long observedNanos;

  public RangeCompactor(
      RangeCore core,
      RangeStateMachine stateMachine,
      RangeFlusher flusher,
      ChangeFileMaintainer changeFiles) {
    this.changeFiles = changeFiles;
    this.core = core;
    this.stateMachine = stateMachine;
    this.flusher = flusher;
    context = core.getContext();
    policy =
        new CompactionPolicy(context.getSettings(), context.getEnvironment().getClusterVersion());
    preloader = new FilePreloader(core);
    mutex = new TaskMutex(context.getEnvironment());
    observedNanos = context.getEnvironment().getMonotonicNanos();
  }

  public boolean needsCompaction() {
    RangeView view = core.peekView();
    return core.getState() == RangeState.SERVING
        && view != null
        && !view.hasRecoveredRun()
        && (needsFlushFirst(view) || findPendingSelection(view) != null);
  }

  /** Returns the size of the files that the next compaction would read. */
  public long computeDebtBytes() {
    RangeView view = core.peekView();
    if (view == null || core.getState() != RangeState.SERVING) {
      return 0;
    }
    Selection selection = findPendingSelection(view);
    return selection == null || selection.reason() == Selection.Reason.EXPIRED_FILES
        ? 0
        : selection.getInputs(view.getCommittedFiles()).stream()
            .mapToLong(FileReference::getEstimatedBytes)
            .sum();
  }

  /** See {@link Range#compact}. */
  public void compact(boolean isFull) throws IOException {
    mutex.runExclusively(
        () -> {
          if (core.getState() == RangeState.SERVING
              && (isFull || needsFlushFirst(core.peekView()))) {
            flusher.flush();
          }
          if (core.getState() == RangeState.SERVING) {
            changeFiles.expandDrops();
            compactSelectedFiles(isFull);
          }
        });
  }

  /** Returns whether the memtable may hold back space that no later flush would free soon. */
  private boolean needsFlushFirst(@Nullable RangeView view) {
    return view != null
        && view.getUnflushedBuffers().stream()
            .anyMatch(
                buffer -> buffer.hasRangeEdit() || (buffer.getEditCount() > 0 && isIdle(view)));
  }

  private synchronized boolean isIdle(RangeView view) {
    long nowNanos = context.getEnvironment().getMonotonicNanos();
    long lastCounter = view.getUnflushedBuffers().get(0).getLastCounter();
    if (observedCounter < lastCounter) {
      observedCounter = lastCounter;
      observedNanos = nowNanos;
    }
    return nowNanos - observedNanos >= policy.getIdleDelayNanos();
  }

  private @Nullable Selection findPendingSelection(RangeView view) {
    Retention retention = core.findRetention(getCompactionTime(view, core.getDiscardMicros()));
    return retention == null ? null : selectFiles(view, retention);
  }

  private @Nullable Selection selectFiles(RangeView view, Retention retention) {
    return policy.selectFiles(
        FileSummary.summarizeFiles(view.getCommittedFiles()),
        retention.schema(),
        retention.timeMicros(),
        isIdle(view));
  }

  /**
   * Returns a time that precedes every time-range delete that is not in the committed files.
   *
   * @param clockMicros the retention time before {@code view} was acquired
   */
  private static long getCompactionTime(RangeView view, long clockMicros) {
    long timeMicros = clockMicros - CLOCK_MARGIN_MICROS;
    for (WriteBuffer buffer : view.getUnflushedBuffers()) {
      timeMicros = Math.min(timeMicros, buffer.getEarliestDeleteMicros());
    }
    return timeMicros;
  }

  private @Nullable PlannedCompaction planCompaction(boolean isFull) throws IOException {
    long clockMicros = core.getDiscardMicros();
    try (RangeView view = core.tryAcquireView()) {
      if (view == null || view.hasRecoveredRun() || view.getCommittedFiles().isEmpty()) {
        return null;
      }
      if (changeFiles.hasUnexpandedDrop()) {
        throw new IOException(
            core + " has just flushed a dropped row range; repeat the compaction");
      }
      List<FileReference> files = view.getCommittedFiles();
      Retention retention = core.findRetention(getCompactionTime(view, clockMicros));
      if (retention == null) {
        if (isFull) {
          throw new IOException(
              "the table of " + core + " is being changed; repeat the compaction");
        }
        return null;
      }
      Selection selection =
          isFull
              ? new Selection(0, files.size(), Selection.Reason.GARBAGE)
              : selectFiles(view, retention);
      return selection == null
          ? null
          : new PlannedCompaction(view.retainCommittedFiles(), retention, selection);
    }
  }

  private void compactSelectedFiles(boolean isFull) throws IOException {
    PlannedCompaction plan = planCompaction(isFull);
    if (plan == null) {
      return;
    }
    try (CommittedFiles committed = plan.committed()) {
      List<FileReference> files = committed.files();
      Retention retention = plan.retention();
      Selection selection = plan.selection();
      long rateLimit =
          isFull ? 0 : policy.getRateLimit(FileSummary.summarizeFiles(files), selection);
      List<FileReference> inputs = selection.getInputs(files);
      String cause = "a pending backup needs them";
      try {
        if (runJob(
            new CompactionJob(core, retention, files, selection, /* isFallback= */ false),
            inputs,
            rateLimit)) {
          return;
        }
      } catch (RowTooLargeException e) {
        if (isFull) {
          throw e;
        }
        cause = e.getMessage();
      }
      // Without a merge the files would accumulate, until they stop the server's writes.
      verify(
          runJob(
              new CompactionJob(core, retention, files, selection, /* isFallback= */ true),
              inputs,
              rateLimit));
      logger.warn("The files of {} are merged, but keep their removed cells: {}", core, cause);
    }
  }

  private record PlannedCompaction(
      CommittedFiles committed, Retention retention, Selection selection) {}

  /** Returns false, and commits nothing, if the job has discarded cells of a pending backup. */
  private boolean runJob(CompactionJob job, List<FileReference> inputs, long rateLimit)
      throws IOException {
    try (FileAttempt attempt = context.getCatalog().allocateFile()) {
      List<DataFile> outputs =
          core.runWork(RangeWork.Kind.COMPACTION, "", () -> job.writeOutput(attempt, rateLimit));
      long discardMicros = job.getDiscardMicros();
      if (isAfterBackupStart(discardMicros)) {
        return false;
      }
      committingDiscardMicros = discardMicros;
      preloader.runWithOpenFiles(
          outputs, preloader.pollReads(), () -> commitCompaction(inputs, outputs, discardMicros));
      return true;
    } finally {
      committingDiscardMicros = 0;
    }
  }

  /** See {@link Range#isCompactionAwaitingBackup}. */
  public boolean isAwaitingBackup() {
    return isAfterBackupStart(committingDiscardMicros);
  }

  private boolean isAfterBackupStart(long timeMicros) {
    return timeMicros > context.getBackupStartMicros(core.getDescriptor().getTableId());
  }

  private void commitCompaction(
      List<FileReference> inputs, List<DataFile> outputs, long discardMicros) throws IOException {
    RangeCompacted.Builder commit =
        RangeCompacted.newBuilder()
            .setRangeId(core.getDescriptor().getId())
            .setEpoch(core.getEpoch())
            .setRetentionTimeMicros(discardMicros)
            .addAllOutputs(outputs);
    inputs.forEach(file -> commit.addInputs(file.getDescriptor().getId()));
    context.getEnvironment().reachProbe("compaction.before-commit");
    if (!context
        .getCatalog()
        .commit(CommitRequest.newBuilder().setRangeCompacted(commit).build())) {
      context.getEnvironment().reachProbe("compaction.rejected");
      throw new IOException(
          "the catalog rejected a compaction of " + core + "; its files are unchanged");
    }
    context.getEnvironment().reachProbe("compaction.committed");
    commit.getInputsList().forEach(context.getOpenFiles()::markReplaced);
    stateMachine.completeCompaction(inputs, outputs);
  }
}
