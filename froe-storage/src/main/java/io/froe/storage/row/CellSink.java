package io.froe.storage.row;

import io.froe.storage.cell.Entry;

/** Receives the visible cells of one row in order, as views of their stored bytes. */
public interface CellSink {
  /**
   * Accepts a cell. The view {@code cell} moves after the call, but its bytes never change.
   *
   * @param startsColumn whether this is the first cell of its column that the sink receives
   */
  void addCell(Family family, Entry cell, boolean startsColumn);
}
