package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ExitCodes;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.StandardOutput;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe read}. */
@Command(
    name = "read",
    description = "Print the given rows, or scan the table. Exits with 4 if no given row exists.",
    footer = {
      "  froe read telemetry device-7",
      "  froe read telemetry --prefix device- --limit 10"
    })
public final class ReadCommand implements Callable<Integer> {
  @Mixin private TableOptions table = new TableOptions();
  @Mixin private ScanOptions scan = new ScanOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Parameters(index = "1..*", paramLabel = "ROW", description = "Row keys.")
  private List<ByteString> rowKeys = List.of();

  @Option(names = "--reverse", description = "Print rows in descending key order.")
  private boolean isReversed;

  private long rowCount;

  @Override
  public Integer call() throws IOException {
    try (TableConnection connection = table.openTable();
        Writer writer = StandardOutput.openWriter()) {
      ReadRowsRequest.Builder request =
          scan.buildRequest(connection.getTable()).setReversed(isReversed);
      if (!rowKeys.isEmpty()) {
        checkArgument(!request.hasRows(), "row keys exclude --prefix, --start and --end");
        request.getRowsBuilder().addAllRowKeys(rowKeys);
      }
      writer.write(output.isJson() ? "{\"rows\":[" : "");
      connection.scanRows(request.build(), row -> printRow(writer, row));
      writer.write(output.isJson() ? "]}\n" : "");
    }
    if (rowCount == 0 && !rowKeys.isEmpty()) {
      System.err.println("froe: no such row");
      return ExitCodes.NOT_FOUND;
    }
    return ExitCodes.SUCCESS;
  }

  private void printRow(Writer writer, Row row) throws IOException {
    if (output.isJson()) {
      writer.write(
          (rowCount == 0 ? "" : ",\n") + RowFormats.formatJson(row, (family, value) -> false));
    } else {
      writer.write(RowFormats.formatText(row));
    }
    rowCount++;
  }
}
