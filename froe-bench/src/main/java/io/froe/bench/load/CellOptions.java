package io.froe.bench.load;

import io.froe.bench.driver.CellLayout;
import picocli.CommandLine.Option;

/** The command-line option that sets the number of cells in a row. */
public final class CellOptions {
  private CellLayout layout = CellLayout.SINGLE_CELL;

  @Option(
      names = "--cells",
      paramLabel = "<cellCount>",
      defaultValue = "1",
      description =
          "Cells that share the value of a row. With --value-bytes 80, 10 gives cells of 8 bytes.")
  void setCellCount(int cellCount) {
    layout = new CellLayout(cellCount);
  }

  public CellLayout getLayout() {
    return layout;
  }
}
