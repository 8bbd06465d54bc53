package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.client.FroeClient;
import io.froe.client.status.FroeException;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe table}. */
@Command(
    name = "table",
    description = "Create, list and delete tables.",
    footer = "  froe table list")
public final class TableCommand {
  private static final String DEFAULT_PARENT = "projects/froe/instances/froe";
  private static final Pattern TABLE_NAME =
      Pattern.compile("(?:(projects/[^/]+/instances/[^/]+)/tables/)?([^/]+)");

  @Command(
      name = "create",
      description = "Create a table. A short name creates it in " + DEFAULT_PARENT + ".",
      footer = "  froe table create telemetry --family metrics --max-age 30d --split h --split p")
  void createTable(
      @Parameters(paramLabel = "TABLE", description = TableConnection.TABLE_DESCRIPTION)
          String name,
      @Option(
              names = "--family",
              paramLabel = "NAME",
              split = ",",
              description = "A column family, to which the limits below apply. Repeatable.")
          @Nullable List<String> families,
      @Mixin FamilyOptions familyOptions,
      @Option(names = "--split", paramLabel = "KEY", description = "Start of a range. Repeatable.")
          @Nullable List<ByteString> splitKeys,
      @Mixin ConnectionOptions connection)
      throws IOException {
    Matcher matcher = TABLE_NAME.matcher(name);
    checkArgument(
        matcher.matches(),
        "invalid table %s: expected %s",
        name,
        TableConnection.TABLE_DESCRIPTION);
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder()
            .setParent(Objects.requireNonNullElse(matcher.group(1), DEFAULT_PARENT))
            .setTableId(matcher.group(2));
    for (String family : Objects.requireNonNullElse(families, List.<String>of())) {
      request.getTableBuilder().putColumnFamilies(family, familyOptions.buildFamily());
    }
    for (ByteString key : Objects.requireNonNullElse(splitKeys, List.<ByteString>of())) {
      request.addInitialSplitsBuilder().setKey(key);
    }
    try (FroeClient client = TableConnection.createClient(connection)) {
      List<TableDescriptor> existing = TableConnection.findTables(client, name);
      if (!existing.isEmpty()) {
        throw new FroeException(
            Code.ALREADY_EXISTS, "table " + existing.get(0).getName() + " exists");
      }
      String createdName = Failures.joinFuture(client.createTable(request.build())).getName();
      System.out.println("Created " + createdName);
    }
  }

  @Command(name = "list", description = "List all tables.", footer = "  froe table list --json")
  void printTables(@Mixin ConnectionOptions connection, @Mixin OutputOptions output)
      throws IOException {
    try (FroeClient client = TableConnection.createClient(connection)) {
      output.printList(
          "tables", TableConnection.listTables(client).stream().map(this::describeTable).toList());
    }
  }

  @Command(
      name = "delete",
      description = "Delete a table with all its rows.",
      footer = "  froe table delete telemetry")
  void deleteTable(@Mixin TableOptions options) throws IOException {
    try (TableConnection table = options.openTable()) {
      table.callClient(client -> client.deleteTable(table.getTableName()));
      System.out.println("Deleted " + table.getTableName());
    }
  }

  private Report describeTable(TableDescriptor table) {
    List<String> families =
        table.getFamiliesList().stream().map(FamilyDescriptor::getName).toList();
    return new Report()
        .addField("name", table.getName())
        .addField("table_id", table.getId())
        .addJsonField("families", families)
        .addTextField("families", String.join(",", families));
  }
}
