package io.froe.storage.row;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.DeferredValue;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.WouldBlockException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Assembles the visible cells of a key interval into rows, in either order. Not thread-safe. */
final class RowScanner implements RowCursor {
  /** The Bigtable API's limit on a readable row. */
  private static final long MAX_ROW_BYTES = 256 << 20;

  /** Counted per cell besides its qualifier and value, so that tiny cells are bounded too. */
  private static final int CELL_OVERHEAD_BYTES = 64;

  /** The objects of a {@link Cell}. */
  private static final int CELL_OBJECT_BYTES = 128;

  /** A larger row takes too long to encode on a network thread. */
  private static final long MAX_CACHED_ONLY_ROW_BYTES = 1 << 20;

  private static final long MAX_SMALL_ROW_BYTES = 8 << 20;

  /** After this much work on rows without a visible cell, the caller is told of the progress. */
  private static final long MAX_SKIP_STEPS = 2048;

  private final EntryWalker walker;
  private final CellResolver resolver;
  private final byte[] startKey;
  private final byte[] endKey;
  private final boolean isReversed;
  private final int maxCells;
  private final ReadBudget budget;
  private boolean hasStarted;
  private boolean hasEnded;

  /** Creates a scanner of {@code [startKey, endKey)}, where only the end key may be empty. */
  RowScanner(
      EntryWalker walker,
      CellResolver resolver,
      byte[] startKey,
      byte[] endKey,
      boolean isReversed,
      int maxCells,
      ReadBudget budget) {
    this.walker = walker;
    this.resolver = resolver;
    this.startKey = startKey;
    this.endKey = endKey;
    this.isReversed = isReversed;
    this.maxCells = maxCells;
    this.budget = budget;
  }

  @Override
  public @Nullable ByteString visitNextRow(CellSink sink) throws IOException {
    long startStepCount = budget.getStepCount();
    while (!hasEnded) {
      Entry first = isReversed ? moveToPreviousRow() : moveToNextRow();
      hasStarted = true;
      if (first == null) {
        hasEnded = true;
      } else {
        resolver.startRow(first);
        if (visitCells(sink) || budget.getStepCount() - startStepCount > MAX_SKIP_STEPS) {
          return resolver.getRow().getRow();
        }
      }
    }
    return null;
  }

  private @Nullable Entry moveToNextRow() throws IOException {
    if (hasStarted) {
      resolver.skipRow();
    } else {
      walker.seek(SeekKeys.beforeRow(startKey));
    }
    Entry first = walker.getCurrent();
    return first == null || (endKey.length > 0 && first.compareRow(endKey) >= 0) ? null : first;
  }

  private @Nullable Entry moveToPreviousRow() throws IOException {
    byte[] bound = hasStarted ? resolver.getRow().copyRow() : endKey;
    Entry last = walker.findLastBefore(bound.length == 0 ? null : SeekKeys.beforeRow(bound));
    if (last == null || last.compareRow(startKey) < 0) {
      return null;
    }
    walker.seek(SeekKeys.beforeRow(last.copyRow()));
    return walker.getCurrent();
  }

  /** Returns whether the row has a visible cell. */
  private boolean visitCells(CellSink sink) throws IOException {
    int cellCount = 0;
    long rowBytes = 0;
    int maxValueLength = 0;
    budget.setRow(resolver.getRow());
    for (Entry cell; cellCount < maxCells && (cell = resolver.nextCell()) != null; cellCount++) {
      int valueLength = cell.getOffset() + cell.getLength() - cell.getValueOffset();
      rowBytes += CELL_OVERHEAD_BYTES + cell.getQualifierLength() + valueLength;
      if (rowBytes > MAX_CACHED_ONLY_ROW_BYTES && exceedsModeLimit(rowBytes)) {
        throw new WouldBlockException();
      }
      if (rowBytes > MAX_ROW_BYTES) {
        throw new RowTooLargeException(cell.copyRow(), MAX_ROW_BYTES);
      }
      budget.consumeBytes(valueLength);
      // One value at a time exists twice: as it is decoded, or as the text of a regular expression.
      budget.holdBytes(
          (long) CELL_OBJECT_BYTES
              + cell.getQualifierLength()
              + valueLength
              + Math.max(0, valueLength - maxValueLength));
      maxValueLength = Math.max(maxValueLength, valueLength);
      DeferredValue deferredValue = cell.getDeferredValue();
      sink.addCell(
          resolver.getFamily(),
          deferredValue == null ? cell : deferredValue.loadEntry(),
          resolver.isFirstOfColumn());
    }
    return cellCount > 0;
  }

  private boolean exceedsModeLimit(long rowBytes) {
    return budget.getMode() == ReadMode.CACHED_ONLY
        || (budget.getMode() == ReadMode.BLOCKING_SMALL_ROWS && rowBytes > MAX_SMALL_ROW_BYTES);
  }

  @Override
  public void close() {
    walker.close();
  }
}
