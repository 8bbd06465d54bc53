import com.google.cloud.bigtable.hbase.BigtableConfiguration;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Prints "KEY FAMILY QUALIFIER TIMESTAMP_MICROS VALUE_SHA256" for each cell of the table "scan". The
 * argument is HOST:PORT of Froe.
 */
public final class HbaseScan {
  public static void main(String[] arguments) throws Exception {
    Configuration configuration = BigtableConfiguration.configure("froe", "examples");
    configuration.set("google.bigtable.emulator.endpoint.host", arguments[0]);
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (Connection connection = BigtableConfiguration.connect(configuration);
        Table table = connection.getTable(TableName.valueOf("scan"));
        ResultScanner rows = table.getScanner(new Scan().readAllVersions())) {
      for (Result row : rows) {
        for (Cell cell : row.rawCells()) {
          System.out.println(
              String.format(
                  "%s %s %s %d %s",
                  Bytes.toString(row.getRow()),
                  Bytes.toString(CellUtil.cloneFamily(cell)),
                  Bytes.toString(CellUtil.cloneQualifier(cell)),
                  cell.getTimestamp() * 1000,
                  HexFormat.of().formatHex(digest.digest(CellUtil.cloneValue(cell)))));
        }
      }
    }
  }
}
