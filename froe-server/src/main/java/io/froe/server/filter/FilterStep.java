package io.froe.server.filter;

import io.froe.storage.row.Cell;
import io.froe.storage.row.Row;
import java.util.List;

/** One node of a compiled filter. */
interface FilterStep {
  /** Returns the output for {@code cells}, in row order, and adds sunk cells to {@code sink}. */
  List<Cell> applyStep(Row row, List<Cell> cells, List<Cell> sink);
}
