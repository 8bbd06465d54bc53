package io.froe.storage.row;

import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.ColumnName;
import io.froe.storage.cell.DeferredValue;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.SeekKeys;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The visible cells of one row after a given cell, each as a run. Not thread-safe. */
final class RowRemainder {
  private final EntryWalker walker;
  private final CellResolver resolver;
  private final long[] timestamps = new long[1];
  private final int[] valueBounds = new int[2];
  private @Nullable ColumnName column;
  private @Nullable ColumnName skippedColumn;
  private long skippedTimestamp;
  private long heldBytes;

  RowRemainder(EntryWalker walker, CellResolver resolver) {
    this.walker = walker;
    this.resolver = resolver;
  }

  /** Starts after the cell of {@code lastColumn} and {@code lastTimestamp}, or null for none. */
  void startRow(byte[] row, @Nullable ColumnName lastColumn, long lastTimestamp)
      throws IOException {
    Entry rowStart = SeekKeys.beforeRow(row);
    Entry current = walker.getCurrent();
    // After the previous row's last cell, the walker is at the first entry of the next row.
    if (current == null || !current.hasSameRow(rowStart)) {
      walker.seek(rowStart);
    }
    resolver.startRow(rowStart);
    walker.getBudget().setRow(rowStart);
    skippedColumn = lastColumn;
    skippedTimestamp = lastTimestamp;
  }

  /** Makes {@code output} the next cell, or returns false at the row's end. */
  boolean readNextCell(CellRun output) throws IOException {
    walker.getBudget().releaseCursorBytes(heldBytes);
    heldBytes = 0;
    for (Entry cell = resolver.nextCell(); cell != null; cell = resolver.nextCell()) {
      if (column == null || resolver.isFirstOfColumn()) {
        column = ColumnName.copyFrom(cell);
      }
      int order = skippedColumn == null ? 1 : column.compareName(skippedColumn);
      if (order > 0 || (order == 0 && cell.getTimestamp() < skippedTimestamp)) {
        Entry loaded = loadValue(cell);
        timestamps[0] = loaded.getTimestamp();
        valueBounds[0] = loaded.getValueOffset();
        valueBounds[1] = loaded.getOffset() + loaded.getLength();
        output.setCells(column, timestamps, 0, 1);
        output.setValues(loaded.getBuffer(), valueBounds, 0);
        return true;
      }
    }
    return false;
  }

  private Entry loadValue(Entry cell) throws IOException {
    DeferredValue deferredValue = cell.getDeferredValue();
    if (deferredValue == null) {
      return cell;
    }
    walker.getBudget().consumeBytes(cell.getLength());
    heldBytes = 2L * cell.getLength();
    walker.getBudget().holdCursorBytes(heldBytes);
    return deferredValue.loadEntry();
  }

  void close() {
    walker.close();
  }
}
