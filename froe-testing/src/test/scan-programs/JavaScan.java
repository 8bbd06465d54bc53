import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowCell;
import com.google.cloud.bigtable.data.v2.models.TableId;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;

/** Prints "KEY FAMILY QUALIFIER TIMESTAMP_MICROS VALUE_SHA256" for each cell of the table "scan". */
public final class JavaScan {
  public static void main(String[] arguments) throws Exception {
    Objects.requireNonNull(
        System.getenv("BIGTABLE_EMULATOR_HOST"), "set BIGTABLE_EMULATOR_HOST to HOST:PORT of Froe");
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (BigtableDataClient client = BigtableDataClient.create("froe", "examples")) {
      for (Row row : client.readRows(Query.create(TableId.of("scan")))) {
        for (RowCell cell : row.getCells()) {
          System.out.println(
              String.format(
                  "%s %s %s %d %s",
                  row.getKey().toStringUtf8(),
                  cell.getFamily(),
                  cell.getQualifier().toStringUtf8(),
                  cell.getTimestamp(),
                  HexFormat.of().formatHex(digest.digest(cell.getValue().toByteArray()))));
        }
      }
    }
  }
}
