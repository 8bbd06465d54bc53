package io.froe.storage.cell;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A sorted set of entries: a memtable, a recovered run or an SSTable. Thread-safe. */
public interface CellSource {
  /** Opens a cursor over all entries, range edits included. Does no I/O. */
  CellCursor openCursor(ReadMode readMode);

  /** Returns a cursor that builds no entries, or null if only {@link #openCursor} can serve. */
  default @Nullable RunCursor openRunCursor(RunRequest request) throws IOException {
    return null;
  }

  /** Returns false only if the source has no entry of {@code row}. */
  default boolean mayContainRow(byte[] row, ReadMode readMode) throws IOException {
    return true;
  }

  /**
   * Returns false only if the source has no entry of a row in {@code [startKey, endKey)}. An empty
   * {@code endKey} is unbounded.
   */
  default boolean mayContainRows(byte[] startKey, byte[] endKey, ReadMode readMode)
      throws IOException {
    return true;
  }

  /** Returns the entries of the empty row key. Every read calls this, so it must be cheap. */
  RangeEdits getRangeEdits(ReadMode readMode) throws IOException;
}
