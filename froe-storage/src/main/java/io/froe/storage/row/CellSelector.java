package io.froe.storage.row;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A filter that receives a row in batches, so that only its output must fit in memory. */
public interface CellSelector {
  void startRow(ReadBudget budget);

  /**
   * Returns the output for the row's next cells. Null asks for the row again from its first cell,
   * and is possible only before any output.
   */
  @Nullable List<Cell> selectCells(Row batch, boolean isLastBatch) throws IOException;

  /** Returns whether no later cell of the row can change the output. */
  boolean isRowComplete();
}
