package io.froe.storage.row;

import static java.util.Objects.requireNonNull;

import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.ColumnName;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Resolves puts directly on the arrays of the sources' runs: the newest write of each timestamp
 * counts, up to the GC rule and the hints. At anything else, such as a delete, a {@link
 * RowRemainder} resolves the rest of that row. Not thread-safe.
 */
final class RunScanner implements RowRunCursor {
  private final RunMerger merger;
  private final RowRemainder remainder;
  private final RangeEditIndex rangeEdits;
  private final TableSchema schema;
  private final ReadHints hints;
  private final long nowMicros;
  private final ReadBudget budget;
  private final CellRun output = new CellRun();
  private boolean hasRow;
  private boolean usesRemainder;

  // Of the current family, which is null if it was dropped.
  private int familyId = -1;
  private @Nullable Family family;
  private boolean dependsOnRank;

  /** Cells below this are expired or not selected. */
  private long minMicros;

  /** An earlier GC rule may decide about cells below this. */
  private long minUnaffectedMicros;

  // Of the current column.
  private @Nullable ColumnName column;
  private long lastTimestamp;
  private int aliveCount;
  private int returnedCount;
  private boolean isColumnEnded;

  // The last cell that was returned of the current row.
  private @Nullable ColumnName returnedColumn;
  private long returnedTimestamp;

  RunScanner(
      RunMerger merger,
      RowRemainder remainder,
      RangeEditIndex rangeEdits,
      TableSchema schema,
      ReadHints hints,
      long nowMicros,
      ReadBudget budget) {
    this.merger = merger;
    this.remainder = remainder;
    this.rangeEdits = rangeEdits;
    this.schema = schema;
    this.hints = hints;
    this.nowMicros = nowMicros;
    this.budget = budget;
  }

  @Override
  public @Nullable CellRun nextRow() throws IOException {
    CellRun run = merger.getRun();
    while (hasRow && run != null && run.compareRow(output) == 0) {
      merger.skipColumn();
      run = merger.getRun();
    }
    if (run == null) {
      return null;
    }
    output.setRow(run.getRowBuffer(), run.getRowOffset(), run.getRowLength());
    hasRow = true;
    usesRemainder = false;
    column = null;
    returnedColumn = null;
    if (!rangeEdits.isEmpty() && isRowDropped()) {
      startRemainder();
    }
    return output;
  }

  private boolean isRowDropped() throws IOException {
    budget.consumeSteps(rangeEdits.moveToRow(SeekKeys.beforeRow(output.getRow().toByteArray())));
    return !rangeEdits.getDropSequence().equals(Sequence.MIN);
  }

  private void startRemainder() throws IOException {
    usesRemainder = true;
    remainder.startRow(output.getRow().toByteArray(), returnedColumn, returnedTimestamp);
  }

  @Override
  public @Nullable CellRun nextRun() throws IOException {
    while (!usesRemainder) {
      CellRun run = merger.getRun();
      if (run == null || run.compareRow(output) != 0) {
        return null;
      }
      if (run.needsEntries()) {
        startRemainder();
      } else if (run.getCount() == 0) {
        merger.consumeCells(0);
      } else if (resolveCells(run)) {
        return output;
      }
    }
    return remainder.readNextCell(output) ? output : null;
  }

  /** Consumes the next cells, and returns whether it has set the output to some of them. */
  private boolean resolveCells(CellRun run) throws IOException {
    if (column == null || !column.equals(run.getColumn())) {
      startColumn(run.getColumn());
    }
    if (isColumnEnded) {
      merger.skipColumn();
      return false;
    }
    int start = merger.getStartIndex();
    if (aliveCount > 0 && run.getTimestamp(start) == lastTimestamp) {
      merger.consumeCells(start + 1);
      return false;
    }
    int end = merger.findEndIndex();
    long oldestMicros = run.getTimestamp(end - 1);
    if (ColumnHistory.isBelow(Math.max(oldestMicros, hints.startMicros()), minUnaffectedMicros)) {
      startRemainder();
      return false;
    }
    int aliveEnd = dependsOnRank || oldestMicros < minMicros ? findAliveEnd(run, start, end) : end;
    aliveCount += end - start;
    lastTimestamp = oldestMicros;
    while (start < aliveEnd && !ColumnHistory.isBelow(run.getTimestamp(start), hints.endMicros())) {
      start++;
    }
    int count = Math.min(aliveEnd - start, hints.maxVersions() - returnedCount);
    returnedCount += count;
    isColumnEnded = aliveEnd < end || returnedCount == hints.maxVersions();
    if (count > 0) {
      merger.loadValues();
      output.wrapPart(run, start, start + count);
      returnedColumn = column;
      returnedTimestamp = output.getTimestamp(count - 1);
    }
    if (isColumnEnded) {
      merger.skipColumn();
    } else {
      merger.consumeCells(end);
    }
    return count > 0;
  }

  /** Returns the index of the first cell that is collected, or older than the hints select. */
  private int findAliveEnd(CellRun run, int start, int end) {
    GcPolicy policy = requireNonNull(family).gcPolicy();
    for (int index = start; index < end; index++) {
      long timestamp = run.getTimestamp(index);
      if (timestamp < minMicros
          || (dependsOnRank
              && ColumnHistory.isBelow(
                  timestamp, policy.getCutoffMicros(aliveCount + index - start, nowMicros)))) {
        return index;
      }
    }
    return end;
  }

  private void startColumn(ColumnName name) {
    if (name.getFamilyId() != familyId) {
      startFamily(name.getFamilyId());
    }
    column = name;
    aliveCount = 0;
    returnedCount = 0;
    isColumnEnded = family == null;
  }

  private void startFamily(int id) {
    familyId = id;
    family = schema.findFamily(id);
    if (family == null) {
      return;
    }
    long cutoffMicros = family.gcPolicy().getCutoffMicros(0, nowMicros);
    dependsOnRank = family.gcPolicy().dependsOnRank();
    minMicros = Math.max(hints.startMicros(), cutoffMicros);
    minUnaffectedMicros = family.policyChanges().isEmpty() ? Long.MIN_VALUE : cutoffMicros;
    for (Family.PolicyChange change : family.policyChanges()) {
      minUnaffectedMicros =
          dependsOnRank || change.previousPolicy().dependsOnRank()
              ? Long.MAX_VALUE
              : Math.max(
                  minUnaffectedMicros,
                  change.previousPolicy().getCutoffMicros(0, change.timeMicros()));
    }
  }

  @Override
  public void close() {
    remainder.close();
    merger.close();
    budget.releaseAllCursorBytes();
  }
}
