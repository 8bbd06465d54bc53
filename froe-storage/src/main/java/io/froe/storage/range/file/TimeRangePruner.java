package io.froe.storage.range.file;

import io.froe.protocol.FileStatistics;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.BoundedSource;
import io.froe.storage.cell.CellSelection;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Sequence;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.util.List;

/**
 * Leaves out of a read the files that cannot affect its time range, from their catalog records.
 *
 * <p>A tombstone affects only entries of earlier sequences.
 */
public final class TimeRangePruner {
  private static final byte[] LOWEST_ROW = {0};

  private final CellSelection selection;

  public TimeRangePruner(ReadHints hints, TableSchema schema) {
    selection = hints.toSelection(schema);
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
            && selection.overlapsTime(
                statistics.getMinTimestampMicros(), statistics.getMaxTimestampMicros()));
  }

  private static Sequence toSequence(SequenceNumber number) {
    return Sequence.afterEdit(number.getEpoch(), number.getCounter());
  }
}
