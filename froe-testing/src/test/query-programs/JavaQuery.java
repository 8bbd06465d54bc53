import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.sql.PreparedStatement;
import com.google.cloud.bigtable.data.v2.models.sql.ResultSet;
import com.google.cloud.bigtable.data.v2.models.sql.SqlType;
import java.util.Map;
import java.util.Objects;

/** Prints the column n of each query in the arguments. After the first row, awaits the end of input. */
public final class JavaQuery {
  public static void main(String[] arguments) throws Exception {
    Objects.requireNonNull(
        System.getenv("BIGTABLE_EMULATOR_HOST"), "set BIGTABLE_EMULATOR_HOST to HOST:PORT of Froe");
    try (BigtableDataClient client = BigtableDataClient.create("froe", "examples")) {
      for (String sql : arguments) {
        PreparedStatement statement = client.prepareStatement(sql, Map.of("site", SqlType.string()));
        try (ResultSet rows =
            client.executeQuery(statement.bind().setStringParam("site", "s0").build())) {
          while (rows.next()) {
            System.out.println(rows.getLong("n"));
            System.in.readAllBytes();
          }
        }
      }
    }
  }
}
