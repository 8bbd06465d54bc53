package io.froe.storage.range.maintenance;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeCompacted;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.Sequence;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.maintenance.CompactionPolicy.Candidate;
import io.froe.storage.range.maintenance.CompactionPolicy.Selection;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeView;
import io.froe.storage.range.state.SavedTokens;
import io.froe.storage.range.state.WriteBuffer;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent committed files of a range.
 *
 * <p>The inputs stay in use until the catalog accepts the commit, and on disk until their last
 * reader ends. Thread-safe: compactions run one at a time, alongside flushes.
 */
public final class RangeCompactor {
  /** Covers a time-range delete that has read the clock but does not hold the range lock yet. */
  private static final long CLOCK_MARGIN_MICROS = 1_000_000;

  private final RangeCore core;
  private final RangeContext context;
  private final RangeStateMachine stateMachine;
  private final RangeFlusher flusher;
  private final CompactionPolicy policy;
  private final TaskMutex mutex;

  @GuardedBy("this")
  private long observedCounter;

  @GuardedBy("this")
  private long observedNanos;

  public RangeCompactor(RangeCore core, RangeStateMachine stateMachine, RangeFlusher flusher) {
    this.core = core;
    this.stateMachine = stateMachine;
    this.flusher = flusher;
    context = core.getContext();
    policy = new CompactionPolicy(context.getSettings());
    mutex = new TaskMutex(context.getEnvironment());
    observedNanos = context.getEnvironment().getMonotonicNanos();
  }

  public boolean needsCompaction() {
    RangeView view = core.peekView();
    return core.getState() == RangeState.SERVING
        && view != null
        && !view.hasRecoveredRun()
        && core.isTableAvailable()
        && (needsFlushFirst(view)
            || selectFiles(view, getCompactionTime(view, context.getClock().getPassedMicros()))
                != null);
  }

  /** Returns the size of the files that the next compaction would read. */
  public long computeDebtBytes() {
    RangeView view = core.peekView();
    if (view == null || core.getState() != RangeState.SERVING) {
      return 0;
    }
    Selection selection =
        selectFiles(view, getCompactionTime(view, context.getClock().getPassedMicros()));
    return selection == null
        ? 0
        : view.getCommittedFiles().subList(selection.startIndex(), selection.endIndex()).stream()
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

  private @Nullable Selection selectFiles(RangeView view, long timeMicros) {
    return policy.selectFiles(
        toCandidates(view.getCommittedFiles()), core.getSchema(), timeMicros, isIdle(view));
  }

  private static List<Candidate> toCandidates(List<FileReference> files) {
    return files.stream()
        .map(
            file ->
                new Candidate(
                    file.getEstimatedBytes(),
                    file.hasBounds(),
                    file.getDescriptor().getStatistics()))
        .toList();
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

  private void compactSelectedFiles(boolean isFull) throws IOException {
    long clockMicros = context.getClock().getPassedMicros();
    // In this order, a GC rule is never applied at a time after the suspension that ends it.
    if (!core.isTableAvailable()) {
      if (isFull) {
        throw new IOException("the table of " + core + " is being changed; repeat the compaction");
      }
      return;
    }
    try (RangeView view = core.tryAcquireView()) {
      if (view == null || view.hasRecoveredRun() || view.getCommittedFiles().isEmpty()) {
        return;
      }
      List<FileReference> files = view.getCommittedFiles();
      long timeMicros = getCompactionTime(view, clockMicros);
      Selection selection = isFull ? new Selection(0, files.size()) : selectFiles(view, timeMicros);
      if (selection != null) {
        List<FileReference> inputs = files.subList(selection.startIndex(), selection.endIndex());
        long rateLimit = isFull ? 0 : policy.getRateLimit(toCandidates(inputs), files.size());
        try (FileAttempt attempt = context.getCatalog().allocateFile()) {
          commitCompaction(
              inputs,
              core.runWork(
                  RangeWork.Kind.COMPACTION,
                  "",
                  () ->
                      mergeFiles(
                          inputs, inputs.size() == files.size(), timeMicros, rateLimit, attempt)));
        }
      }
    }
  }

  private List<DataFile> mergeFiles(
      List<FileReference> inputs,
      boolean isFull,
      long timeMicros,
      long rateLimit,
      FileAttempt attempt)
      throws IOException {
    context.getEnvironment().reachProbe(isFull ? "compaction.full" : "compaction.partial");
    SequenceNumber lastSequence =
        inputs.stream()
            .map(file -> file.getDescriptor().getLastSequence())
            .max(RangeFlusher.SEQUENCE_ORDER)
            .orElseThrow();
    TokenTable tokens = SavedTokens.readTokens(core, inputs);
    TableSchema schema = core.getSchema();
    // The files hold every edit of earlier epochs, so the GC rule changes of those are in force.
    Sequence readPoint =
        Sequence.afterEdit(
            core.getEpoch(),
            lastSequence.getEpoch() == core.getEpoch() ? lastSequence.getCounter() : 0);
    RowResolver resolver =
        new RowResolver(
            inputs.stream().map(FileReference::getSource).toList(), schema, readPoint, timeMicros);
    try (EntryStream entries =
        isFull
            ? resolver.openFullCompaction(
                context.getMemoryPool().getPlan().getCompactionBufferBytes())
            : resolver.openPartialCompaction(
                context.getMemoryPool().getPlan().getCompactionBufferBytes())) {
      List<DataFile> outputs =
          new DataFileWriter(core, schema, isFull, "compaction", () -> rateLimit)
              .writeFile(attempt, entries, tokens, lastSequence);
      return isFull
          ? outputs.stream().map(file -> addRemovalRatio(file, inputs)).toList()
          : outputs;
    }
  }

  private static DataFile addRemovalRatio(DataFile output, List<FileReference> inputs) {
    DataFile.Builder builder = output.toBuilder();
    builder
        .getStatisticsBuilder()
        .setRemovalRatio(
            CompactionPolicy.getRemovalRatio(toCandidates(inputs), output.getLength()));
    return builder.build();
  }

  private void commitCompaction(List<FileReference> inputs, List<DataFile> outputs)
      throws IOException {
    RangeCompacted.Builder commit =
        RangeCompacted.newBuilder()
            .setRangeId(core.getDescriptor().getId())
            .setEpoch(core.getEpoch())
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
