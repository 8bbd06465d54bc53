package io.froe.sql.execution;

import com.google.protobuf.ByteString;
import io.froe.sql.value.CellHistory;
import org.jspecify.annotations.Nullable;

/** Receives the cells of the current row of a scan. It copies all bytes that it keeps. */
public interface CellReceiver {
  /**
   * Returns false if the operators would remove the row whatever its cells, which the caller may
   * then skip.
   */
  boolean acceptsKey(ByteString key);

  /**
   * Starts a column that has a cell, in the order of its family's qualifiers. The cells of null are
   * ignored.
   */
  void startColumn(RowBuilder.@Nullable UsedColumn column);

  /**
   * Returns the history of the current column, to which the caller may append instead of calling
   * {@link #addCell}.
   */
  @Nullable CellHistory getHistory();

  /** Adds the next older cell of the column. Without history, a column has one cell. */
  void addCell(long timestampMicros, byte[] buffer, int valueOffset, int valueLength);
}
