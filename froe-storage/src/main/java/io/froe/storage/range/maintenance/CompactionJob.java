package io.froe.storage.range.maintenance;

import io.froe.protocol.DataFile;
import io.froe.protocol.FileStatistics;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.Sequence;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.maintenance.Selection.Reason;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.Retention;
import io.froe.storage.range.state.SavedTokens;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.UniformSequenceStream;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.List;

/** Writes the file that replaces contiguous files of a range. Not thread-safe. */
final class CompactionJob {
  private final RangeCore core;
  private final Retention retention;
  private final List<FileReference> files;
  private final Selection selection;
  private final List<FileReference> inputs;
  private final List<FileSummary> inputSummaries;
  private final SequenceNumber lastSequence;
  private final int bufferBytes;

  /** Whether the output holds only visible cells, and no older file remains. */
  private final boolean resolvesCells;

  private final boolean isFallback;
  private final ReadBudget budget;

  /**
   * Creates a job.
   *
   * @param isFallback whether an earlier job has exceeded the memory of a read, or has discarded
   *     cells of a pending backup. This one then only merges, which needs no memory for the deletes
   *     of a column, and cannot exceed a limit.
   */
  CompactionJob(
      RangeCore core,
      Retention retention,
      List<FileReference> files,
      Selection selection,
      boolean isFallback) {
    this.isFallback = isFallback;
    budget =
        new ReadBudget(
            ReadMode.SEQUENTIAL,
            () -> false,
            isFallback ? null : core.getContext().getMemoryPool());
    this.core = core;
    this.retention = retention;
    this.files = files;
    this.selection = selection;
    inputs = selection.getInputs(files);
    inputSummaries = FileSummary.summarizeFiles(inputs);
    lastSequence = Selection.getLastSequence(inputSummaries);
    bufferBytes = core.getContext().getMemoryPool().getPlan().getCompactionBufferBytes();
    resolvesCells =
        !isFallback && selection.startIndex() == 0 && selection.reason() != Reason.EXPIRED_FILES;
  }

  /** Returns the latest time at which {@link #writeOutput} has applied a max-age rule, or 0. */
  long getDiscardMicros() {
    return retention.schema().hasMaxAgeRule() && (resolvesCells || dropsInputs())
        ? Math.max(retention.timeMicros(), budget.getLatestDeleteMicros())
        : 0;
  }

  private boolean dropsInputs() {
    return !isFallback && selection.reason() == Reason.EXPIRED_FILES;
  }

  /** Blocks; returns no file if no entry and no token remains. A {@code rateLimit} of 0 is none. */
  List<DataFile> writeOutput(FileAttempt attempt, long rateLimit) throws IOException {
    try {
      List<DataFile> outputs = writeFile(attempt, rateLimit);
      return outputs.isEmpty() ? outputs : List.of(addStatistics(outputs.get(0)));
    } finally {
      budget.releaseMemory();
    }
  }

  private List<DataFile> writeFile(FileAttempt attempt, long rateLimit) throws IOException {
    try (EntryStream entries = unifySequences(openEntries())) {
      TokenTable tokens = SavedTokens.readTokens(core, inputs);
      List<DataFile> outputs =
          new DataFileWriter(core, retention.schema(), resolvesCells, "compaction", () -> rateLimit)
              .writeFile(attempt, entries, tokens, lastSequence);
      return outputs;
    }
  }

  /** Under a version limit, the order of a column's writes stays part of its history. */
  private EntryStream unifySequences(EntryStream entries) {
    return resolvesCells && !retention.schema().hasHadVersionLimit()
        ? new UniformSequenceStream(
            entries, Sequence.afterEdit(lastSequence.getEpoch(), lastSequence.getCounter()))
        : entries;
  }

  private EntryStream openEntries() throws IOException {
    if (dropsInputs()) {
      core.getContext().getEnvironment().reachProbe("compaction.expired-files");
      return () -> null;
    }
    if (resolvesCells && inputs.size() == files.size()) {
      core.getContext().getEnvironment().reachProbe("compaction.full");
      // The files hold every edit of earlier epochs, so the GC rule changes of those are in force.
      long counter = lastSequence.getEpoch() == core.getEpoch() ? lastSequence.getCounter() : 0;
      return createResolver(
              inputs, Sequence.afterEdit(core.getEpoch(), counter), retention.timeMicros())
          .openFullCompaction(bufferBytes);
    }
    RowResolver resolver =
        createResolver(
            inputs,
            Sequence.afterEdit(lastSequence.getEpoch(), lastSequence.getCounter()),
            retention.timeMicros());
    if (resolvesCells) {
      core.getContext().getEnvironment().reachProbe("compaction.oldest-files");
      return resolver.openPrefixCompaction(bufferBytes);
    }
    core.getContext().getEnvironment().reachProbe("compaction.partial");
    return resolver.openContiguousCompaction(bufferBytes);
  }

  private RowResolver createResolver(
      List<FileReference> sources, Sequence readPoint, long timeMicros) {
    return new RowResolver(
        sources.stream().map(FileReference::getSource).toList(),
        retention.schema(),
        readPoint,
        timeMicros,
        budget);
  }

  private DataFile addStatistics(DataFile output) throws IOException {
    FileStatistics.Builder statistics =
        output.getStatistics().toBuilder()
            .setFirstFlushMicros(
                inputSummaries.stream()
                    .mapToLong(FileSummary::getFirstFlushMicros)
                    .min()
                    .orElseThrow())
            .setLastFlushMicros(
                inputSummaries.stream()
                    .mapToLong(FileSummary::getLastFlushMicros)
                    .max()
                    .orElseThrow());
    if (resolvesCells) {
      // The cells of the first flushes may have expired.
      statistics.setFirstFlushMicros(
          Math.min(
              statistics.getLastFlushMicros(),
              Math.max(statistics.getFirstFlushMicros(), statistics.getMinTimestampMicros())));
      statistics.setRemovalRatio(
          CompactionPolicy.getRemovalRatio(
              inputSummaries,
              statistics.getCellCount(),
              retention.schema(),
              retention.timeMicros()));
    } else if (selection.reason() == Reason.TIME_WINDOW && !isFallback) {
      statistics.setReplacedFraction(
          GarbageSampler.measureReplacedFraction(
              files,
              createResolver(files, Sequence.MAX, RowResolver.BEFORE_ANY_EXPIRY),
              bufferBytes));
    }
    return output.toBuilder().setStatistics(statistics).build();
  }
}
