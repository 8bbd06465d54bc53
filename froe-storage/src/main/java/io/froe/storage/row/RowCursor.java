package io.froe.storage.row;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan, each with at least one cell. After an exception, only closing is allowed. Not
 * thread-safe.
 */
public interface RowCursor extends AutoCloseable {
  /**
   * Passes the cells of the next row to {@code sink}, and returns its key, or null at the end. An
   * exception can follow some of the cells.
   */
  @Nullable ByteString visitNextRow(CellSink sink) throws IOException;

  /** Returns the next row, or null at the end. */
  default @Nullable Row nextRow() throws IOException {
    CellCollector collector = new CellCollector();
    ByteString key = visitNextRow(collector);
    return key == null ? null : new Row(key, collector.getCells());
  }

  @Override
  void close();
}
