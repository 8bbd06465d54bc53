package io.froe.cli.data;

import com.google.bigtable.v2.RowFilter;
import io.froe.cli.command.ExitCodes;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code froe count}. */
@Command(
    name = "count",
    description = "Count rows, by scanning their keys.",
    footer = "  froe count telemetry --prefix device-7")
public final class CountCommand implements Callable<Integer> {
  @Mixin private TableOptions table = new TableOptions();
  @Mixin private ScanOptions scan = new ScanOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (TableConnection connection = table.openTable()) {
      RowFilter firstCell = RowFilter.newBuilder().setCellsPerRowLimitFilter(1).build();
      long rowCount =
          connection.scanRows(
              scan.buildRequest(connection.getTable(), firstCell, ScanOptions.STRIP_VALUES).build(),
              row -> {});
      if (output.isJson()) {
        output.printReport(new Report().addField("row_count", rowCount));
      } else {
        System.out.println(rowCount);
      }
    }
    return ExitCodes.SUCCESS;
  }
}
