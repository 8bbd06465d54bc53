package io.froe.storage.range.file;

import io.froe.protocol.FileStatistics;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.BoundedSource;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Sequence;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.util.List;

/**
 * Leaves out of a read the files that cannot affect its time range, from their catalog records.
 *
 * <p>A cell affects cells of its own timestamp, and under a version limit those of lower ones. A
 * tombstone affects only entries of earlier sequences.
 */
public final class TimeRangePruner {
  private static final byte[] LOWEST_ROW = {0};

  private final long startMicros;
  private final long lastMicros;

  public TimeRangePruner(ReadHints hints, TableSchema schema) {
    startMicros = hints.startMicros();
    lastMicros =
        hints.endMicros() == Long.MAX_VALUE || schema.hasHadVersionLimit()
            ? Long.MAX_VALUE
            : hints.endMicros() - 1;
  }

  /** Adds what the read needs of {@code files} to {@code sources}, which hold all later edits. */
  public void addSources(List<FileReference> files, List<CellSource> sources) {
    Sequence firstSequence = Sequence.MAX;
    for (FileReference file : files) {
      FileStatistics statistics = file.getDescriptor().getStatistics();
      if (mayHaveRelevantCell(statistics)) {
        firstSequence = Sequence.min(firstSequence, toSequence(statistics.getFirstSequence()));
      }
    }
    for (FileReference file : files) {
      FileStatistics statistics = file.getDescriptor().getStatistics();
      if (mayHaveRelevantCell(statistics)
          || (statistics.getTombstoneCount() > 0
              && toSequence(file.getDescriptor().getLastSequence()).compareTo(firstSequence)
                  >= 0)) {
        sources.add(file.getSource());
      } else if (statistics.getRangeEditCount() > 0) {
        // A source without rows still has its range edits.
        sources.add(BoundedSource.of(file.getSource(), LOWEST_ROW, LOWEST_ROW));
      }
    }
  }

  private boolean mayHaveRelevantCell(FileStatistics statistics) {
    return !statistics.hasFirstSequence()
        || (statistics.getCellCount() > 0
            && statistics.getMaxTimestampMicros() >= startMicros
            && statistics.getMinTimestampMicros() <= lastMicros);
  }

  private static Sequence toSequence(SequenceNumber number) {
    return Sequence.afterEdit(number.getEpoch(), number.getCounter());
  }
}
