package io.froe.storage.sstable;

import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.ColumnName;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The runs of a block of entries, whose values stay in place. Not thread-safe. */
final class EntryBlockRunCursor implements RunCursor {
  private static final int MAX_RUN_LENGTH = 64;

  private final EntryBlock block;
  private final RunRequest request;
  private final int endIndex;
  private final Entry first = new Entry();
  private final Entry entry = new Entry();
  private final long[] timestamps = new long[MAX_RUN_LENGTH];
  private final int[] valueBounds = new int[2 * MAX_RUN_LENGTH];
  private final CellRun run = new CellRun();
  private int nextIndex;

  EntryBlockRunCursor(EntryBlock block, RunRequest request) {
    this.block = block;
    this.request = request;
    nextIndex = block.findRowLowerBound(request.startKey());
    endIndex =
        request.endKey().length == 0
            ? block.getEntryCount()
            : block.findRowLowerBound(request.endKey());
  }

  @Override
  public @Nullable CellRun nextRun(boolean skipsColumn) throws IOException {
    for (; nextIndex < endIndex; nextIndex++) {
      block.wrapEntry(nextIndex, first);
      if (request
          .selection()
          .containsColumn(first.getType(), first.getFamilyId(), first.getQualifier())) {
        run.setRow(first.getBuffer(), first.getRowOffset(), first.getRowLength());
        if (first.getType() == EntryType.PUT && first.getDeferredValue() == null) {
          run.setCells(ColumnName.copyFrom(first), timestamps, 0, consumeCells());
        } else {
          run.setPosition(ColumnName.copyFrom(first), /* hasOtherEntries= */ true);
          nextIndex++;
        }
        return run;
      }
    }
    return null;
  }

  private int consumeCells() {
    int count = 0;
    for (; count < MAX_RUN_LENGTH && nextIndex < endIndex; count++, nextIndex++) {
      if (block.wrapEntry(nextIndex, entry).getType() != EntryType.PUT
          || !entry.hasSameColumn(first)) {
        break;
      }
      timestamps[count] = entry.getTimestamp();
      valueBounds[2 * count] = entry.getValueOffset();
      valueBounds[2 * count + 1] = entry.getOffset() + entry.getLength();
    }
    return count;
  }

  @Override
  public void loadValues() {
    run.setValues(first.getBuffer(), valueBounds, 0);
  }

  @Override
  public Sequence getSequence(int index) {
    return block.wrapEntry(nextIndex - run.getCount() + index, entry).getSequence();
  }
}
