package io.froe.storage.row;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a scan. After an exception, only closing is allowed. Not thread-safe. */
public interface RowCursor extends AutoCloseable {
  /**
   * Passes the cells of the next row to {@code sink}, and returns its key, or null at the end. An
   * exception can follow some of the cells. The hints must have no selector.
   *
   * <p>In a long run of rows without a visible cell, it returns some of those, so that the caller
   * can end its page there.
   */
  @Nullable ByteString visitNextRow(CellSink sink) throws IOException;

  /** Returns the next row that has a cell, or null at the end. */
  default @Nullable Row nextRow() throws IOException {
    Row row;
    do {
      row = nextRowOrEmpty();
    } while (row != null && row.cells().isEmpty());
    return row;
  }

  /** Like {@link #visitNextRow}, but applies the hints' selector and returns the row. */
  @Nullable Row nextRowOrEmpty() throws IOException;

  @Override
  void close();
}
