package io.froe.storage.logsplit;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.RangeEdits;
import io.froe.storage.cell.ReadMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replayed entries in memory, read through a sorted array of pointers. Immutable. */
final class SortedSegment implements CellSource {
  private final byte[][] slabs;
  private final long[] pointers;
  private final RangeEdits rangeEdits;

  SortedSegment(byte[][] slabs, long[] pointers) {
    this.slabs = slabs;
    this.pointers = pointers;
    List<RangeEdit> edits = new ArrayList<>();
    Cursor cursor = new Cursor();
    for (Entry entry = cursor.next(); entry != null && entry.isRangeEdit(); entry = cursor.next()) {
      edits.add(new RangeEdit(entry));
    }
    rangeEdits = RangeEdits.copyOf(edits);
  }

  @Override
  public CellCursor openCursor(ReadMode readMode) {
    return new Cursor();
  }

  @Override
  public RangeEdits getRangeEdits(ReadMode readMode) {
    return rangeEdits;
  }

  private boolean isBelow(int index, Entry target) {
    long pointer = pointers[index];
    return Entries.compare(
            slabs[EntrySorter.getSlabIndex(pointer)],
            EntrySorter.getOffset(pointer),
            target.getBuffer(),
            target.getOffset())
        < 0;
  }

  /** Returns the first index in {@code [start, end)} not below {@code target}, or {@code end}. */
  private int findIndex(Entry target, int start, int end) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBelow(middle, target)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private final class Cursor implements CellCursor {
    private final Entry view = new Entry();
    private int index = -1;

    @Override
    public @Nullable Entry next() {
      return moveTo(index + 1);
    }

    @Override
    public @Nullable Entry seek(Entry target) {
      return moveTo(findIndex(target, 0, pointers.length));
    }

    @Override
    public @Nullable Entry seekForward(Entry target) {
      int start = index + 1;
      int end = start;
      for (int step = 1; end < pointers.length && isBelow(end, target); step *= 2) {
        start = end + 1;
        end += step;
      }
      return moveTo(findIndex(target, start, Math.min(end, pointers.length)));
    }

    @Override
    public @Nullable Entry findLastBefore(@Nullable Entry target) {
      return moveTo((target == null ? pointers.length : findIndex(target, 0, pointers.length)) - 1);
    }

    private @Nullable Entry moveTo(int newIndex) {
      index = newIndex;
      if (index < 0 || index >= pointers.length) {
        return null;
      }
      long pointer = pointers[index];
      return view.wrap(slabs[EntrySorter.getSlabIndex(pointer)], EntrySorter.getOffset(pointer));
    }
  }
}
