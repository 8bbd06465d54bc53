package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.cli.admin.AdminClient;
import io.froe.cli.command.ConfirmationOptions;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.cli.command.TableName;
import io.froe.client.FroeClient;
import io.froe.client.status.FroeException;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableQuery;
import io.froe.protocol.version.VersionGate;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe table}. */
@Command(
    name = "table",
    description = "Create, list, protect, delete and undelete tables.",
    footer = "  froe table list")
public final class TableCommand {

  @Command(
      name = "create",
      description = "Create a table. A short name creates it in " + TableName.DEFAULT_PARENT + ".",
      footer = "  froe table create telemetry --family metrics --max-age 30d --split h --split p")
  void createTable(
      @Parameters(paramLabel = "TABLE", description = TableName.DESCRIPTION) String name,
      @Option(
              names = "--family",
              paramLabel = "NAME",
              split = ",",
              description = "A column family, to which the limits below apply. Repeatable.")
          @Nullable List<String> families,
      @Mixin FamilyOptions familyOptions,
      @Mixin KeyFieldOptions keyFields,
      @Option(names = "--split", paramLabel = "KEY", description = "Start of a range. Repeatable.")
          @Nullable List<ByteString> splitKeys,
      @Option(names = "--deletion-protection", description = "As `table protect` does.")
          boolean isProtected,
      @Mixin ConnectionOptions connection)
      throws IOException {
    TableName parsedName = TableName.parseName(name, TableName.DEFAULT_PARENT);
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder()
            .setParent(parsedName.parent())
            .setTableId(parsedName.tableId());
    request.getTableBuilder().setDeletionProtection(isProtected);
    keyFields.applySchema(request.getTableBuilder());
    for (String family : Objects.requireNonNullElse(families, List.<String>of())) {
      request.getTableBuilder().putColumnFamilies(family, familyOptions.buildFamily());
    }
    for (ByteString key : Objects.requireNonNullElse(splitKeys, List.<ByteString>of())) {
      request.addInitialSplitsBuilder().setKey(key);
    }
    try (FroeClient client = TableConnection.createClient(connection)) {
      List<TableDescriptor> existing =
          TableConnection.findTables(client, name, /* needsConfirmation= */ false);
      if (!existing.isEmpty()) {
        throw new FroeException(
            Code.ALREADY_EXISTS, "table " + existing.get(0).getName() + " exists");
      }
      if (request.getTable().hasRowKeySchema()) {
        // A server of the previous release would ignore the field.
        VersionGate.checkFinalized(client.getRoutingTable().getClusterVersion(), "--key-fields");
      }
      String createdName = Failures.joinFuture(client.createTable(request.build())).getName();
      System.out.println("Created " + createdName);
    }
  }

  @Command(name = "list", description = "List all tables.", footer = "  froe table list --json")
  void printTables(
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output,
      @Option(names = "--deleted", description = "List the tables that can be undeleted.")
          boolean listsDeleted)
      throws IOException {
    if (listsDeleted) {
      output.printList(
          "deleted_tables",
          AdminClient.callOnce(
                  connection, AdminClient.DEFAULT_TIMEOUT, TableCommand::listDeletedTables)
              .stream()
              .map(TableCommand::describeDeletedTable)
              .toList());
      return;
    }
    try (FroeClient client = TableConnection.createClient(connection)) {
      output.printList(
          "tables",
          TableConnection.listTables(client, /* needsConfirmation= */ false).stream()
              .map(this::describeTable)
              .toList());
    }
  }

  @Command(
      name = "protect",
      description = "Refuse the deletion of a table and of its families.",
      footer = {"  froe table protect telemetry", "  froe table protect telemetry --cancel"})
  void protectTable(
      @Mixin TableOptions table,
      @Option(names = "--cancel", description = "Allow deletion again.") boolean cancel)
      throws IOException {
    UpdateTableRequest.Builder request = UpdateTableRequest.newBuilder();
    request.getTableBuilder().setName(table.getName()).setDeletionProtection(!cancel);
    request.getUpdateMaskBuilder().addPaths("deletion_protection");
    String name = table.callAdmin(stub -> stub.updateTable(request.build())).getTable().getName();
    System.out.println(name + (cancel ? " can be deleted." : " is protected from deletion."));
  }

  @Command(
      name = "set-key-fields",
      description =
          "Name the fields of a table's row keys for queries. To change them, remove them first.",
      footer = {
        "  froe table set-key-fields samples --key-fields site,device,day",
        "  froe table set-key-fields samples --remove"
      })
  void setKeyFields(
      @Mixin TableOptions table,
      @Mixin KeyFieldOptions keyFields,
      @Option(names = "--remove", description = "Remove the fields; queries that use them fail.")
          boolean isRemoval)
      throws IOException {
    UpdateTableRequest.Builder request =
        UpdateTableRequest.newBuilder().setIgnoreWarnings(isRemoval);
    keyFields.applySchema(request.getTableBuilder().setName(table.getName()));
    checkArgument(
        request.getTable().hasRowKeySchema() != isRemoval,
        "expected either --key-fields or --remove");
    request.getUpdateMaskBuilder().addPaths("row_key_schema");
    System.out.println(
        "Updated "
            + table.callAdmin(stub -> stub.updateTable(request.build())).getTable().getName());
  }

  @Command(
      name = "delete",
      description = "Delete a table with all its rows. By default it can be undeleted for a day.",
      footer = "  froe table delete telemetry")
  void deleteTable(@Mixin TableOptions options, @Mixin ConfirmationOptions confirmation)
      throws IOException {
    try (TableConnection table = options.openTable()) {
      confirmation.confirmRemoval(
          "This deletes "
              + table.getTableName()
              + " with all its rows. `froe table undelete` works for gc.deleted-table-retention, a day by default.");
      table.callClient(client -> client.deleteTable(table.getTableName()));
      System.out.println("Deleted " + table.getTableName());
    }
  }

  @Command(
      name = "undelete",
      description = "Restore a deleted table with all its rows.",
      footer = {
        "  froe table undelete telemetry",
        "  froe table undelete telemetry --id 7 --as telemetry-old"
      })
  void undeleteTable(
      @Mixin TableOptions table,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description = "From `table list --deleted` (default: the latest of that name).")
          long id,
      @Option(
              names = "--as",
              paramLabel = "T",
              defaultValue = "",
              description = "The last part of a new name.")
          String newTableId)
      throws IOException {
    DeletedTableSelection selection =
        DeletedTableSelection.newBuilder()
            .setTable(table.getName())
            .setTableId(id)
            .setNewTableId(newTableId)
            .build();
    System.out.println(
        "Restored " + table.callAdmin(stub -> stub.undeleteTable(selection)).getTable().getName());
  }

  @Command(
      name = "purge",
      description = "Free the space of a deleted table now, so that it cannot be undeleted.",
      footer = "  froe table purge telemetry")
  void purgeTables(
      @Mixin TableOptions table,
      @Mixin ConfirmationOptions confirmation,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description = "From `table list --deleted` (default: all of that name).")
          long id)
      throws IOException {
    confirmation.confirmRemoval(
        "This removes "
            + (id == 0 ? "every deleted table" : "deleted table " + id)
            + " named "
            + table.getName()
            + " permanently. Backups stay.");
    DeletedTableSelection selection =
        DeletedTableSelection.newBuilder().setTable(table.getName()).setTableId(id).build();
    for (SavedTable saved : table.callAdmin(stub -> stub.purgeTables(selection)).getTablesList()) {
      System.out.println(
          "Purged "
              + saved.getTable().getName()
              + " ("
              + Report.formatSize(saved.getSizeBytes())
              + ")");
    }
  }

  private static List<SavedTable> listDeletedTables(AdminServiceBlockingStub stub) {
    return stub.listSavedTables(TableQuery.getDefaultInstance()).getTablesList().stream()
        .filter(saved -> saved.getBackupName().isEmpty())
        .toList();
  }

  private static Report describeDeletedTable(SavedTable saved) {
    return new Report()
        .addField("name", saved.getTable().getName())
        .addField("table_id", saved.getTable().getId())
        .addTimeField("delete_time", saved.getStartMicros())
        .addTimeField("expire_time", saved.getExpireMicros())
        .addSizeField("size", saved.getSizeBytes());
  }

  private Report describeTable(TableDescriptor table) {
    List<String> keyFields =
        table.getRowKeySchema().getFieldsList().stream()
            .map(field -> field.getFieldName())
            .toList();
    List<String> families =
        table.getFamiliesList().stream().map(FamilyDescriptor::getName).toList();
    return new Report()
        .addField("name", table.getName())
        .addField("table_id", table.getId())
        .addJsonField("families", families)
        .addTextField("families", String.join(",", families))
        .addJsonField("key_fields", keyFields)
        .addTextField("key_fields", String.join(",", keyFields))
        .addField("deletion_protection", table.getDeletionProtection());
  }
}
