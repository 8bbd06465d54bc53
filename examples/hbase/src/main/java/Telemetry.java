import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import com.google.cloud.bigtable.hbase.BigtableConfiguration;
import java.util.Scanner;
import java.util.stream.StreamSupport;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.UnsafeAvailChecker;

/**
 * Stores each input line "DEVICE VALUE", prints it as read back, and finally counts the rows. The
 * argument is HOST:PORT of Froe; BIGTABLE_EMULATOR_HOST must not be set.
 */
public final class Telemetry {
  public static void main(String[] arguments) throws Exception {
    if (!UnsafeAvailChecker.unaligned()) {
      throw new IllegalStateException(
          "FuzzyRowFilter would return wrong rows: start the JVM with @jvm.options");
    }
    Configuration configuration = BigtableConfiguration.configure("froe", "examples");
    configuration.set("google.bigtable.emulator.endpoint.host", arguments[0]);
    TableName name = TableName.valueOf("hbase");
    byte[] family = toBytes("samples");
    byte[] qualifier = toBytes("value");

    try (Connection connection = BigtableConfiguration.connect(configuration);
        Admin admin = connection.getAdmin();
        Table table = connection.getTable(name)) {
      if (!admin.tableExists(name)) {
        admin.createTable(
            TableDescriptorBuilder.newBuilder(name)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(family))
                .build(),
            Bytes.toByteArrays(new String[] {"2", "4", "6", "8"}));
      }
      for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
        String device = input.next();
        table.put(new Put(toBytes(device)).addColumn(family, qualifier, toBytes(input.next())));
        byte[] value = table.get(new Get(toBytes(device)).addColumn(family, qualifier)).value();
        System.out.println(device + " " + Bytes.toString(value));
      }
      try (ResultScanner rows = table.getScanner(new Scan())) {
        System.out.println("rows " + StreamSupport.stream(rows.spliterator(), false).count());
      }
    }
  }
}
