package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.Table;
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
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.TableCreation;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableOptionsUpdate;
import io.froe.protocol.TableQuery;
import io.froe.protocol.metrics.MetricTables;
import io.froe.protocol.version.VersionGate;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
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
      @Option(
              names = "--metrics",
              description =
                  "Use the standard layout for collectors, by default with --max-future 1d.")
          boolean isMetricTable,
      @Mixin MaxFutureOptions maxFuture,
      @Option(
              names = "--change-stream",
              paramLabel = "RETENTION",
              description = "Keep each change for `froe changes`, for 1d to 7d.")
          @Nullable Duration changeRetention,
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
    applyChangeRetention(changeRetention, request.getTableBuilder());
    for (String family : Objects.requireNonNullElse(families, List.<String>of())) {
      request.getTableBuilder().putColumnFamilies(family, familyOptions.buildFamily());
    }
    for (ByteString key : Objects.requireNonNullElse(splitKeys, List.<ByteString>of())) {
      request.addInitialSplitsBuilder().setKey(key);
    }
    checkArgument(
        !isMetricTable || !request.getTable().hasRowKeySchema(),
        "--metrics defines the key fields, so it excludes --key-fields");
    TableCreation.Builder creation =
        isMetricTable
            ? MetricTables.describeCreation(request.build(), familyOptions.buildFamily())
            : TableCreation.newBuilder().setRequest(request);
    maxFuture.getMicros().ifPresent(creation::setMaxFutureMicros);
    try (FroeClient client = TableConnection.createClient(connection)) {
      List<TableDescriptor> existing =
          TableConnection.findTables(client, name, /* needsConfirmation= */ false);
      if (!existing.isEmpty()) {
        throw new FroeException(
            Code.ALREADY_EXISTS, "table " + existing.get(0).getName() + " exists");
      }
      System.out.println("Created " + sendCreation(client, creation.build()));
    }
  }

  /** Returns the table's name. Without Froe's own options, the previous release can answer too. */
  private static String sendCreation(FroeClient client, TableCreation creation) throws IOException {
    if (creation.getMetricsLayout() == 0 && creation.getMaxFutureMicros() == 0) {
      return Failures.joinFuture(client.createTable(creation.getRequest())).getName();
    }
    VersionGate.checkFinalized(
        client.getRoutingTable().getClusterVersion(), "--metrics or --max-future");
    return Failures.joinFuture(
            client.callServer(
                AdminServiceGrpc.getCreateTableWithOptionsMethod(),
                creation,
                /* isIdempotent= */ false))
        .getTable()
        .getName();
  }

  @Command(
      name = "describe",
      description = "Print the options of a table, and the rules of its families.",
      footer = "  froe table describe telemetry --json")
  void printTable(@Mixin TableOptions options, @Mixin OutputOptions output) throws IOException {
    try (TableConnection connection = options.openTable()) {
      TableDescriptor table = connection.getTable();
      Report report =
          describeTable(table)
              .addField("metrics", MetricTables.isMetricTable(table))
              .addField("unfinished_drop", table.getIndexDropVersion() != 0)
              .addField("repairing_index", table.getIndexRepairVersion() != 0)
              .addField(
                  "max_future",
                  table.getMaxFutureMicros() == 0
                      ? null
                      : FamilyOptions.formatDuration(
                          Duration.of(table.getMaxFutureMicros(), ChronoUnit.MICROS)))
              .addField(
                  "change_stream",
                  table.hasChangeStream()
                      ? FamilyOptions.formatDuration(
                          Duration.of(
                              table.getChangeStream().getRetentionMicros(), ChronoUnit.MICROS))
                      : null)
              .addJsonList(
                  "family_rules",
                  table.getFamiliesList().stream().map(FamilyOptions::describeFamily).toList());
      for (FamilyDescriptor family : table.getFamiliesList()) {
        report.addTextField(
            "gc_rule of " + family.getName(), FamilyOptions.formatGcRule(family.getGcRule()));
      }
      output.printReport(report);
    }
  }

  @Command(
      name = "set-max-future",
      description = "Change how far ahead of the servers' clocks a new cell may be.",
      footer = {
        "  froe table set-max-future samples --max-future 1h",
        "  froe table set-max-future samples --remove"
      })
  void setMaxFuture(
      @Mixin TableOptions table,
      @Mixin MaxFutureOptions maxFuture,
      @Option(names = "--remove", description = "Accept any timestamp.") boolean isRemoval)
      throws IOException {
    checkArgument(
        maxFuture.getMicros().isPresent() != isRemoval, "expected either --max-future or --remove");
    TableOptionsUpdate update =
        TableOptionsUpdate.newBuilder()
            .setTable(table.getName())
            .setMaxFutureMicros(maxFuture.getMicros().orElse(0))
            .build();
    System.out.println(
        "Updated " + table.callAdmin(stub -> stub.updateTableOptions(update)).getTable().getName());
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
      name = "set-change-stream",
      description = "Start a table's change stream, change its retention, or remove it.",
      footer = {
        "  froe table set-change-stream telemetry --change-stream 3d",
        "  froe table set-change-stream telemetry --remove"
      })
  void setChangeStream(
      @Mixin TableOptions table,
      @Option(names = "--change-stream", paramLabel = "RETENTION", description = "1d to 7d.")
          @Nullable Duration retention,
      @Option(names = "--remove", description = "Remove the stream, with all retained changes.")
          boolean isRemoval,
      @Mixin ConfirmationOptions confirmation)
      throws IOException {
    checkArgument((retention == null) == isRemoval, "expected either --change-stream or --remove");
    if (isRemoval) {
      confirmation.confirmRemoval(
          "This removes the retained changes of "
              + table.getName()
              + ", and its readers fail. The rows stay.");
    }
    UpdateTableRequest.Builder request = UpdateTableRequest.newBuilder();
    applyChangeRetention(retention, request.getTableBuilder().setName(table.getName()));
    request.getUpdateMaskBuilder().addPaths("change_stream_config");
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

  private static void applyChangeRetention(@Nullable Duration retention, Table.Builder table) {
    if (retention != null) {
      checkArgument(!retention.isZero(), "--change-stream is 0, expected 1d to 7d");
      table
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(retention.toSeconds())
          .setNanos(retention.toNanosPart());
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
