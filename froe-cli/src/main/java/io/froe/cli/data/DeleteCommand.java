package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.primitives.Booleans;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.cli.command.ConfirmationOptions;
import io.froe.cli.command.ExitCodes;
import io.froe.storage.edit.ApiLimits;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe delete}. */
@Command(
    name = "delete",
    description = "Delete the given rows, the rows with a prefix, or all rows.",
    footer = {"  froe delete telemetry device-7", "  froe delete telemetry --prefix device-"})
public final class DeleteCommand implements Callable<Integer> {
  @Mixin private TableOptions table = new TableOptions();

  @Mixin private ConfirmationOptions confirmation = new ConfirmationOptions();

  @Parameters(index = "1..*", paramLabel = "ROW", description = "Row keys.")
  private List<ByteString> rowKeys = List.of();

  @Option(names = "--prefix", paramLabel = "KEY", description = "Delete the rows with this prefix.")
  private @Nullable ByteString prefix;

  @Option(names = "--all", description = "Delete every row.")
  private boolean deletesAll;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        Booleans.countTrue(!rowKeys.isEmpty(), prefix != null, deletesAll) == 1,
        "expected exactly one of row keys, --prefix and --all");
    checkArgument(
        prefix == null || !prefix.isEmpty(), "--prefix is empty; --all deletes every row");
    for (ByteString rowKey : rowKeys) {
      checkArgument(!rowKey.isEmpty(), "a row key is empty");
      CellWriter.checkSize("row key", rowKey, ApiLimits.MAX_ROW_KEY_BYTES);
    }
    try (TableConnection connection = table.openTable()) {
      if (rowKeys.isEmpty()) {
        dropRows(connection);
      }
      for (ByteString rowKey : rowKeys) {
        MutateRowRequest.Builder request =
            MutateRowRequest.newBuilder().setTableName(connection.getTableName()).setRowKey(rowKey);
        request.addMutationsBuilder().setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance());
        connection.callClient(client -> client.mutateRow(request.build()));
      }
    }
    return ExitCodes.SUCCESS;
  }

  private void dropRows(TableConnection connection) throws IOException {
    DropRowRangeRequest.Builder request =
        DropRowRangeRequest.newBuilder().setName(connection.getTableName());
    if (prefix == null) {
      request.setDeleteAllDataFromTable(true);
    } else {
      request.setRowKeyPrefix(prefix);
    }
    confirmation.confirmRemoval(
        "This deletes every row of "
            + connection.getTableName()
            + (prefix == null ? "" : " with the prefix " + ByteText.formatBytes(prefix))
            + ". Only a backup can restore them.");
    connection.callClient(client -> client.dropRowRange(request.build()));
  }
}
