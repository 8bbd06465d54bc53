package io.froe.storage.row;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a scan, each with at least one cell. Not thread-safe. */
public interface RowCursor extends AutoCloseable {
  /** Returns the next row, or null at the end. After an exception, only closing is allowed. */
  @Nullable Row nextRow() throws IOException;

  @Override
  void close();
}
