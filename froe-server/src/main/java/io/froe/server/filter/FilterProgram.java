package io.froe.server.filter;

import io.froe.storage.row.Cell;
import io.froe.storage.row.CellSelector;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the steps of a filter on the batches of one row at a time. Not thread-safe. */
final class FilterProgram implements CellSelector {
  private final FilterStep root;
  private final Comparator<Cell> cellOrder;
  private final RowPass pass;
  private final FilterMeter meter;
  private boolean stopsAtFirstOutput;
  private long inputCount;
  private long outputCount;

  FilterProgram(FilterStep root, Comparator<Cell> cellOrder, RowPass pass, FilterMeter meter) {
    this.root = root;
    this.cellOrder = cellOrder;
    this.pass = pass;
    this.meter = meter;
  }

  void stopAtFirstOutput() {
    stopsAtFirstOutput = true;
  }

  @Override
  public void startRow(ReadBudget budget) {
    meter.startRow(budget);
    pass.startRow();
    inputCount = 0;
    outputCount = 0;
  }

  @Override
  public @Nullable List<Cell> selectCells(Row batch, boolean isLastBatch) throws IOException {
    pass.startBatch(isLastBatch);
    meter.startBatch(Cell.sumBytes(batch.cells()));
    List<Cell> output = FilterMeter.runMetered(() -> applySteps(batch));
    if (pass.needsRestart()) {
      pass.startPass();
      meter.restartRow();
      return null;
    }
    if (pass.isOutputInvalid()) {
      return List.of();
    }
    inputCount += batch.cells().size();
    outputCount += output.size();
    FilterCompiler.checkCellCount(outputCount, inputCount);
    return output;
  }

  @Override
  public boolean isRowComplete() {
    return pass.isRowComplete() || (stopsAtFirstOutput && outputCount > 0);
  }

  private List<Cell> applySteps(Row batch) {
    List<Cell> sink = new ArrayList<>(0);
    List<Cell> output = root.applyStep(batch, batch.cells(), sink);
    if (sink.isEmpty()) {
      return output;
    }
    sink.addAll(output);
    sink.sort(cellOrder);
    return sink;
  }
}
