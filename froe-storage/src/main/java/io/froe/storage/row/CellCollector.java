package io.froe.storage.row;

import io.froe.storage.cell.Entry;
import java.util.ArrayList;
import java.util.List;

/** Turns the cells of one row into objects. Not thread-safe. */
final class CellCollector implements CellSink {
  private final List<Cell> cells = new ArrayList<>(1);

  @Override
  public void addCell(Family family, Entry cell, boolean startsColumn) {
    cells.add(new Cell(family.name(), cell.getQualifier(), cell.getTimestamp(), cell.getValue()));
  }

  List<Cell> getCells() {
    return cells;
  }
}
