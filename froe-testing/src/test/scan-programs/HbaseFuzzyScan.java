import com.google.cloud.bigtable.hbase.BigtableConfiguration;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.filter.FuzzyRowFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;

/** Prints the keys of the table "scan" that match "device-0?000". The argument is HOST:PORT. */
public final class HbaseFuzzyScan {
  public static void main(String[] arguments) throws Exception {
    Configuration configuration = BigtableConfiguration.configure("froe", "examples");
    configuration.set("google.bigtable.emulator.endpoint.host", arguments[0]);
    String pattern = "device-0?000";
    byte[] mask = new byte[pattern.length()];
    mask[pattern.indexOf('?')] = 1;
    Scan scan =
        new Scan()
            .setFilter(new FuzzyRowFilter(List.of(new Pair<>(Bytes.toBytes(pattern), mask))));
    try (Connection connection = BigtableConfiguration.connect(configuration);
        Table table = connection.getTable(TableName.valueOf("scan"));
        ResultScanner rows = table.getScanner(scan)) {
      rows.forEach(row -> System.out.println(Bytes.toString(row.getRow())));
    }
  }
}
