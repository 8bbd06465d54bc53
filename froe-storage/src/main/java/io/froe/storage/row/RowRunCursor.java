package io.froe.storage.row;

import io.froe.storage.cell.CellRun;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The cells that a {@link RowCursor} would return, as arrays. After an exception, only closing is
 * allowed. Not thread-safe.
 */
public interface RowRunCursor extends AutoCloseable {
  /**
   * Moves to the next row, and returns a view of which only the row key is set, or null at the end.
   * It returns some rows without a visible cell, so that the caller can end its page there.
   */
  @Nullable CellRun nextRow() throws IOException;

  /**
   * Returns the next visible cells of the current row, at least one, or null at the row's end. A
   * column can come as several consecutive runs.
   */
  @Nullable CellRun nextRun() throws IOException;

  @Override
  void close();
}
