package io.froe.storage.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.froe.protocol.LogPosition;
import io.froe.storage.cell.CellSource;
import io.froe.storage.edit.UnpackingSource;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The unflushed edits of some ranges up to one position of their owner's log: in sorted runs, and
 * in unsorted chunks that the ranges share. Immutable; it keeps its files until {@link
 * #releaseFiles}.
 */
public final class StandbySnapshot {
  /** Each read holds a block of each run, and a slow range can have thousands of tiny ones. */
  private static final int MAX_UNCOPIED_RUN_COUNT = 256;

  private final LogPosition position;
  private final Map<Long, CoveredRange> rangesByEpoch;
  private final List<SpoolChunk> chunks;

  record CoveredRange(long lastCounter, List<StandbyRun> runs) {}

  /**
   * Reads the tokens of a range's runs and the rest of a partly flushed run into its assembler, and
   * the indexes of the other runs into the cache. Blocks.
   */
  @FunctionalInterface
  public interface SummaryLoader {
    void loadSummaries() throws IOException;
  }

  StandbySnapshot(
      LogPosition position, Map<Long, CoveredRange> rangesByEpoch, List<SpoolChunk> chunks) {
    this.position = position;
    this.rangesByEpoch = rangesByEpoch;
    this.chunks = chunks;
    visitFiles(SharedFile::retainFile);
  }

  public boolean coversEpoch(long epoch) {
    return rangesByEpoch.containsKey(epoch);
  }

  /** Returns where the edits of the covered epochs begin that only the log has. */
  public LogPosition getEndPosition() {
    return position;
  }

  /** Returns the highest counter of a covered epoch before the end position. */
  public long getLastCounter(long epoch) {
    return requireNonNull(rangesByEpoch.get(epoch)).lastCounter;
  }

  public List<SpoolChunk> getChunks() {
    return chunks;
  }

  /**
   * Adds the runs of a covered epoch to {@code assembler}, without I/O.
   *
   * @param onDamage called, also while the range serves, whenever a run cannot be read
   * @return the step that must succeed before the assembler finishes
   */
  public SummaryLoader addRuns(
      long epoch, RunAssembler assembler, BlockCache cache, Consumer<IOException> onDamage) {
    long flushedCounter = assembler.getFlushedCounter(epoch);
    List<StandbyRun> runs = requireNonNull(rangesByEpoch.get(epoch)).runs;
    for (StandbyRun run : runs) {
      CounterInterval interval = run.interval();
      assembler.addInterval(epoch, interval.firstCounter(), interval.lastCounter());
    }
    return () -> {
      // Newest first, so that its watermarks spare the merge most older tokens.
      for (int i = runs.size() - 1; i >= 0; i--) {
        StandbyRun run = runs.get(i);
        String path = "standby/" + run.file().id + "/" + run.offset();
        SsTable table = new SsTable(cache, () -> new RunFile(run, onDamage), path, run.length());
        TokenTable tokens =
            TokenTable.parseUnflushed(UnsafeByteOperations.unsafeWrap(table.readMetadata()));
        assembler.addSummary(tokens, run.maxServerTimestamp());
        CounterInterval interval = run.interval();
        CellSource source = new UnpackingSource(table);
        if (interval.firstCounter() > flushedCounter && i < MAX_UNCOPIED_RUN_COUNT) {
          assembler.addSortedSource(source);
          // The waiting reads would otherwise all load the same blocks.
          assembler.addSourceBytes(table.loadIndexes());
        } else {
          // A compaction may have summed or removed the flushed entries, so they must not return.
          assembler.copyUnflushedEntries(epoch, interval.lastCounter(), source);
        }
      }
    };
  }

  /** Call it once. Never blocks. */
  public void releaseFiles() {
    visitFiles(SharedFile::releaseFile);
  }

  private void visitFiles(Consumer<SharedFile> visitor) {
    chunks.forEach(chunk -> visitor.accept(chunk.file));
    rangesByEpoch.values().forEach(range -> range.runs.forEach(run -> visitor.accept(run.file())));
  }
}
