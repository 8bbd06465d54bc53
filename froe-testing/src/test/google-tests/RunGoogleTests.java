import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminSettings;
import java.util.List;
import org.junit.runner.JUnitCore;
import org.junit.runner.Result;

/**
 * Runs the integration tests of Google's Java client, and prints one line for each class. Each
 * class expects an empty emulator, so the tables are deleted through the port in the argument.
 */
public final class RunGoogleTests {
  private static final List<String> TEST_CLASSES =
      List.of(
          "data.v2.it.ReadIT",
          "data.v2.it.MutateRowIT",
          "data.v2.it.BulkMutateIT",
          "data.v2.it.BulkReadIT",
          "data.v2.it.CheckAndMutateIT",
          "data.v2.it.ReadModifyWriteIT",
          "data.v2.it.SampleRowsIT",
          "data.v2.it.RowMutationEntryBatcherIT",
          "data.v2.it.LargeRowIT",
          "admin.v2.it.BigtableTableAdminClientIT");

  public static void main(String[] arguments) throws Exception {
    int passCount = 0;
    int failureCount = 0;
    try (BigtableTableAdminClient admin =
        BigtableTableAdminClient.create(
            BigtableTableAdminSettings.newBuilderForEmulator(
                    "127.0.0.1", Integer.parseInt(arguments[0]))
                .setProjectId("fake-project")
                .setInstanceId("fake-instance")
                .build())) {
      for (String name : TEST_CLASSES) {
        admin.listTables().forEach(admin::deleteTable);
        Result result = JUnitCore.runClasses(Class.forName("com.google.cloud.bigtable." + name));
        result.getFailures().forEach(failure -> System.err.println(failure + failure.getTrace()));
        int skipCount = result.getAssumptionFailureCount();
        System.err.printf("%s: run=%d skipped=%d%n", name, result.getRunCount(), skipCount);
        passCount += Math.max(0, result.getRunCount() - skipCount - result.getFailureCount());
        failureCount += result.getFailureCount();
      }
    }
    System.out.printf("passed=%d failed=%d%n", passCount, failureCount);
    System.exit(0);
  }
}
