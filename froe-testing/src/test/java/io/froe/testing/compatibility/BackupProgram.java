package io.froe.testing.compatibility;

import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.models.Backup;
import com.google.cloud.bigtable.admin.v2.models.CreateBackupRequest;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.RestoreTableRequest;
import com.google.cloud.bigtable.admin.v2.models.UpdateBackupRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import org.threeten.bp.Instant;

/** Backs up, restores and undeletes a table with Google's Java clients, and prints what it sees. */
@SuppressWarnings("deprecation")
final class BackupProgram {
  private static final int SECONDS_PER_DAY = 86_400;

  private BackupProgram() {}

  public static void main(String[] arguments) throws Exception {
    try (BigtableTableAdminClient admin = BigtableTableAdminClient.create("p", "i");
        BigtableDataClient data = BigtableDataClient.create("p", "i")) {
      admin.createTable(CreateTableRequest.of("source").addFamily("f"));
      data.mutateRow(
          RowMutation.create(TableId.of("source"), "row").setCell("f", "q", 1000, "before"));
      Instant expiry = Instant.ofEpochSecond(Instant.now().getEpochSecond() + SECONDS_PER_DAY);
      Backup backup =
          admin.createBackup(
              CreateBackupRequest.of("c", "b").setSourceTableId("source").setExpireTime(expiry));
      System.out.println("created " + backup.getSourceTableId() + " " + backup.getState());
      data.mutateRow(
          RowMutation.create(TableId.of("source"), "row").setCell("f", "q", 1000, "after"));

      admin.updateBackup(UpdateBackupRequest.of("c", "b").setExpireTime(expiry.plusSeconds(60)));
      System.out.println(
          "extended "
              + (admin.getBackup("c", "b").getExpireTime().getEpochSecond()
                  - expiry.getEpochSecond()));
      System.out.println("backups " + admin.listBackups("c"));
      String restored =
          admin
              .restoreTable(RestoreTableRequest.of("c", "b").setTableId("restored"))
              .getTable()
              .getId();
      System.out.println("restored " + readValue(data, restored));
      admin.deleteBackup("c", "b");
      System.out.println("backups " + admin.listBackups("c"));

      admin.deleteTable("source");
      System.out.println("tables " + admin.listTables());
      admin.getBaseClient().undeleteTableAsync("projects/p/instances/i/tables/source").get();
      System.out.println("undeleted " + readValue(data, "source"));
    }
  }

  private static String readValue(BigtableDataClient data, String tableId) {
    return data.readRow(TableId.of(tableId), "row").getCells().get(0).getValue().toStringUtf8();
  }
}
