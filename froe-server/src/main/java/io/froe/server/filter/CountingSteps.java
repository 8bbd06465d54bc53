package io.froe.server.filter;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.storage.row.Cell;
import io.froe.storage.row.Row;
import java.util.ArrayList;
import java.util.List;

/** The steps that count cells across the batches of a {@link RowPass}. */
final class CountingSteps {
  private CountingSteps() {}

  /** Selects the cells whose index in the row is in {@code [startIndex, endIndex)}. */
  static final class CellInterval implements FilterStep {
    private final long startIndex;
    private final long endIndex;
    private final Runnable endAction;
    private long cellCount;

    CellInterval(RowPass pass, long startIndex, long endIndex, Runnable endAction) {
      this.startIndex = startIndex;
      this.endIndex = endIndex;
      this.endAction = endAction;
      pass.addResetAction(() -> cellCount = 0);
    }

    @Override
    public List<Cell> applyStep(Row row, List<Cell> cells, List<Cell> sink) {
      int start = (int) Longs.constrainToRange(startIndex - cellCount, 0, cells.size());
      int end = (int) Longs.constrainToRange(endIndex - cellCount, 0, cells.size());
      cellCount += cells.size();
      if (cellCount >= endIndex) {
        endAction.run();
      }
      return cells.subList(start, end);
    }
  }

  /** Selects the first {@code limit} cells of each column. */
  static final class VersionLimit implements FilterStep {
    private final int limit;
    private String family = "";
    private ByteString qualifier = ByteString.EMPTY;
    private long versionCount;

    VersionLimit(RowPass pass, int limit) {
      this.limit = limit;
      pass.addResetAction(() -> versionCount = 0);
    }

    @Override
    public List<Cell> applyStep(Row row, List<Cell> cells, List<Cell> sink) {
      List<Cell> output = new ArrayList<>();
      for (Cell cell : cells) {
        boolean isSameColumn = family.equals(cell.family()) && qualifier.equals(cell.qualifier());
        versionCount = isSameColumn ? versionCount + 1 : 1;
        if (versionCount <= limit) {
          output.add(cell);
        }
        family = cell.family();
        qualifier = cell.qualifier();
      }
      return output;
    }
  }
}
