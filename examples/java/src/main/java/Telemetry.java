import static com.google.cloud.bigtable.admin.v2.models.GCRules.GCRULES;
import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;

import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;

/** Stores each input line "DEVICE VALUE", prints it as read back, and finally counts the rows. */
public final class Telemetry {
  public static void main(String[] arguments) throws Exception {
    Objects.requireNonNull(
        System.getenv("BIGTABLE_EMULATOR_HOST"), "set BIGTABLE_EMULATOR_HOST to HOST:PORT of Froe");
    try (BigtableTableAdminClient admin = BigtableTableAdminClient.create("froe", "examples")) {
      if (!admin.exists("java")) {
        CreateTableRequest request =
            CreateTableRequest.of("java").addFamily("samples", GCRULES.maxVersions(10));
        List.of("2", "4", "6", "8").forEach(key -> request.addSplit(ByteString.copyFromUtf8(key)));
        admin.createTable(request);
      }
    }

    TableId table = TableId.of("java");
    try (BigtableDataClient client = BigtableDataClient.create("froe", "examples")) {
      for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
        String device = input.next();
        client.mutateRow(
            RowMutation.create(table, device).setCell("samples", "value", input.next()));
        Row row = client.readRow(table, device, FILTERS.limit().cellsPerColumn(1));
        System.out.println(device + " " + row.getCells().get(0).getValue().toStringUtf8());
      }
      System.out.println("rows " + client.readRows(Query.create(table)).stream().count());
    }
  }
}
