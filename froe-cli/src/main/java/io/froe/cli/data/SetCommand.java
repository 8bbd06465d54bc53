package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.cli.command.ExitCodes;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe set}. */
@Command(
    name = "set",
    description = "Write cells of one row, atomically. In keys and values, \\xNN is one byte.",
    footer = "  froe set telemetry device-7 metrics:temperature=21.5 metrics:state=on")
public final class SetCommand implements Callable<Integer> {
  private static final Pattern CELL = Pattern.compile("([^:=]+):([^=]*)=(.*)", Pattern.DOTALL);

  @Mixin private TableOptions table = new TableOptions();

  @Parameters(index = "1", paramLabel = "ROW", description = "Row key.")
  private ByteString rowKey = ByteString.EMPTY;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "FAMILY:QUALIFIER=VALUE",
      description = "The cells.")
  private List<String> cells = List.of();

  @Option(
      names = "--timestamp",
      paramLabel = "MICROS",
      description = "Microseconds since 1970 (default: now).")
  private @Nullable Long timestamp;

  @Override
  public Integer call() throws IOException {
    try (TableConnection connection = table.openTable()) {
      CellWriter writer = new CellWriter(connection.getTable());
      MutateRowRequest.Builder request =
          MutateRowRequest.newBuilder().setTableName(connection.getTableName()).setRowKey(rowKey);
      for (String cell : cells) {
        Matcher matcher = CELL.matcher(cell);
        checkArgument(
            matcher.matches(), "invalid cell '%s': expected FAMILY:QUALIFIER=VALUE", cell);
        CellWriter.checkFamilyArgument(writer.getFamilyNames(), matcher.group(1));
        ByteString value = ByteText.parseBytes(matcher.group(3));
        request.addAllMutations(
            writer.buildMutations(
                matcher.group(1),
                ByteText.parseBytes(matcher.group(2)),
                Objects.requireNonNullElse(timestamp, writer.getDefaultTimestamp()),
                matcher.group(3).contains("\\")
                    ? value
                    : writer.parseValue(matcher.group(1), value)));
      }
      connection.callClient(client -> client.mutateRow(request.build()));
    }
    return ExitCodes.SUCCESS;
  }
}
