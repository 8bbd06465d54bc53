package io.froe.storage.range;

import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeCompacted;
import io.froe.protocol.RangeState;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.Sequence;
import io.froe.storage.range.CompactionPolicy.Candidate;
import io.froe.storage.range.CompactionPolicy.Selection;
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
final class RangeCompactor {
  /** Covers a time-range delete that has read the clock but does not hold the range lock yet. */
  private static final long CLOCK_MARGIN_MICROS = 1_000_000;

  private final RangeCore core;
  private final RangeContext context;
  private final RangeFlusher flusher;
  private final TaskMutex mutex;

  // Guarded by the range lock.
  private long observedCounter;
  private long observedNanos;

  RangeCompactor(RangeCore core, RangeFlusher flusher) {
    this.core = core;
    this.flusher = flusher;
    context = core.context;
    mutex = new TaskMutex(context.environment);
    observedNanos = context.environment.getMonotonicNanos();
  }

  boolean needsCompaction() {
    synchronized (core) {
      return canCompact() && (needsFlushFirst() || selectFiles() != null);
    }
  }

  /** See {@link Range#compact}. */
  void compact(boolean isFull) throws IOException {
    mutex.runExclusively(
        () -> {
          boolean needsFlush;
          synchronized (core) {
            needsFlush = core.state == RangeState.SERVING && (isFull || needsFlushFirst());
          }
          if (needsFlush) {
            flusher.flush();
          }
          compactSelectedFiles(isFull);
        });
  }

  private boolean canCompact() {
    return core.state == RangeState.SERVING && core.layers.getRun() == null;
  }

  /** Returns whether the memtable may hold back space that no later flush would free soon. */
  private boolean needsFlushFirst() {
    return core.layers.getUnflushedBuffers().stream()
        .anyMatch(buffer -> buffer.hasRangeEdit || (buffer.editCount > 0 && isIdle()));
  }

  private boolean isIdle() {
    long nowNanos = context.environment.getMonotonicNanos();
    if (observedCounter != core.lastCounter) {
      observedCounter = core.lastCounter;
      observedNanos = nowNanos;
    }
    return nowNanos - observedNanos >= context.compactionPolicy.getIdleDelayNanos();
  }

  private @Nullable Selection selectFiles() {
    return context.compactionPolicy.selectFiles(
        toCandidates(core.layers.getFiles()), core.getSchema(), getCompactionTime(), isIdle());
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

  /** Returns a time that precedes every time-range delete that is not in the committed files. */
  private long getCompactionTime() {
    long timeMicros = core.retentionClock.getCellMicros() - CLOCK_MARGIN_MICROS;
    for (WriteBuffer buffer : core.layers.getUnflushedBuffers()) {
      timeMicros = Math.min(timeMicros, buffer.earliestDeleteMicros);
    }
    return timeMicros;
  }

  private void compactSelectedFiles(boolean isFull) throws IOException {
    Selection selection;
    long timeMicros;
    RangeView view;
    synchronized (core) {
      int fileCount = core.layers.getFiles().size();
      if (!canCompact() || fileCount == 0) {
        return;
      }
      selection = isFull ? new Selection(0, fileCount) : selectFiles();
      timeMicros = getCompactionTime();
      view = core.layers.acquireView();
    }
    try (view) {
      if (view != null && selection != null) {
        List<FileReference> files = view.getCommittedFiles();
        List<FileReference> inputs = files.subList(selection.startIndex(), selection.endIndex());
        long rateLimit =
            isFull ? 0 : context.compactionPolicy.getRateLimit(toCandidates(inputs), files.size());
        try (FileAttempt attempt = context.catalog.allocateFile()) {
          commitCompaction(
              inputs,
              mergeFiles(inputs, inputs.size() == files.size(), timeMicros, rateLimit, attempt));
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
    context.environment.reachProbe(isFull ? "compaction.full" : "compaction.partial");
    SequenceNumber lastSequence =
        inputs.stream()
            .map(file -> file.getDescriptor().getLastSequence())
            .max(RangeFlusher.SEQUENCE_ORDER)
            .orElseThrow();
    TokenTable tokens = RangeTokens.readTokens(core, inputs);
    TableSchema schema = core.getSchema();
    // The files hold every edit of earlier epochs, so the GC rule changes of those are in force.
    Sequence readPoint =
        Sequence.afterEdit(
            core.epoch, lastSequence.getEpoch() == core.epoch ? lastSequence.getCounter() : 0);
    RowResolver resolver =
        new RowResolver(
            inputs.stream().map(FileReference::getSource).toList(), schema, readPoint, timeMicros);
    try (EntryStream entries =
        isFull ? resolver.openFullCompaction() : resolver.openPartialCompaction()) {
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
            .setRangeId(core.descriptor.getId())
            .setEpoch(core.epoch)
            .addAllOutputs(outputs);
    inputs.forEach(file -> commit.addInputs(file.getDescriptor().getId()));
    context.environment.reachProbe("compaction.before-commit");
    if (!context.catalog.commit(CommitRequest.newBuilder().setRangeCompacted(commit).build())) {
      context.environment.reachProbe("compaction.rejected");
      throw new IOException(
          "the catalog rejected a compaction of " + core + "; its files are unchanged");
    }
    context.environment.reachProbe("compaction.committed");
    commit.getInputsList().forEach(context.openFiles::markReplaced);
    synchronized (core) {
      if (!core.isReleased()) {
        core.layers.completeCompaction(inputs, outputs);
      }
    }
  }
}
