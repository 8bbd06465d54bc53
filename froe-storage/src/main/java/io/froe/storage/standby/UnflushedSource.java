package io.froe.storage.standby;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ForwardingSource;
import io.froe.storage.cell.RangeEdits;
import io.froe.storage.cell.ReadMode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one epoch's run whose counters exceed {@code flushedCounter}. A compaction may
 * have summed or removed the others, so they must not appear again. Thread-safe.
 */
record UnflushedSource(CellSource source, long flushedCounter) implements ForwardingSource {
  @Override
  public CellCursor openCursor(ReadMode readMode) {
    return new Cursor(source.openCursor(readMode));
  }

  @Override
  public RangeEdits getRangeEdits(ReadMode readMode) throws IOException {
    RangeEdits edits = source.getRangeEdits(readMode);
    return edits.getBatches().isEmpty()
        ? edits
        : RangeEdits.copyOf(
            edits.toList().stream()
                .filter(edit -> edit.getSequence().counter() > flushedCounter)
                .toList());
  }

  private final class Cursor implements CellCursor {
    private final CellCursor cursor;
    private byte[] endHint = {};

    Cursor(CellCursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public @Nullable Entry seek(Entry target) throws IOException {
      return skipFlushedEntries(cursor.seek(target));
    }

    @Override
    public @Nullable Entry seekForward(Entry target) throws IOException {
      return skipFlushedEntries(cursor.seekForward(target));
    }

    @Override
    public @Nullable Entry next() throws IOException {
      return skipFlushedEntries(cursor.next());
    }

    @Override
    public @Nullable Entry findLastBefore(@Nullable Entry target) throws IOException {
      Entry entry = cursor.findLastBefore(target);
      while (entry != null && entry.getCounter() <= flushedCounter) {
        entry = cursor.findLastBefore(entry.duplicate());
      }
      return entry;
    }

    @Override
    public void setEndHint(byte[] endKey) {
      endHint = endKey;
      cursor.setEndHint(endKey);
    }

    @Override
    public void close() {
      cursor.close();
    }

    private @Nullable Entry skipFlushedEntries(@Nullable Entry first) throws IOException {
      Entry entry = first;
      while (entry != null && entry.getCounter() <= flushedCounter) {
        entry = endHint.length > 0 && entry.compareRow(endHint) >= 0 ? null : cursor.next();
      }
      return entry;
    }
  }
}
