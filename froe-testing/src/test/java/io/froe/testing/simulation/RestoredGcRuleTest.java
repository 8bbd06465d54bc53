package io.froe.testing.simulation;

import static com.google.cloud.bigtable.admin.v2.models.GCRules.GCRULES;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Row;
import com.google.cloud.bigtable.admin.v2.models.GCRules.GCRule;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.transport.ApiTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The GC rules of a table that was restored from a backup. */
final class RestoredGcRuleTest {
  private static final String INSTANCE = "projects/p/instances/i";
  private static final String TABLE_PREFIX = INSTANCE + "/tables/";
  private static final ByteString ROW_KEY = copyFromUtf8("row");
  private static final GCRule MAX_AGE = GCRULES.maxAge(10, TimeUnit.SECONDS);
  private static final GCRule ONE_VERSION = GCRULES.maxVersions(1);
  private static final GCRule TWO_VERSIONS = GCRULES.maxVersions(2);
  private static final GCRule UNION = GCRULES.union().rule(MAX_AGE).rule(TWO_VERSIONS);
  private static final GCRule INTERSECTION = GCRULES.intersection().rule(MAX_AGE).rule(ONE_VERSION);

  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsThePartOfEachRuleThatIsIndependentOfTime() {
    GCRule versionsOnly = GCRULES.intersection().rule(ONE_VERSION).rule(TWO_VERSIONS);
    List<Map.Entry<GCRule, GCRule>> savedAndExpectedRules =
        List.of(
            Map.entry(ONE_VERSION, ONE_VERSION),
            Map.entry(versionsOnly, versionsOnly),
            Map.entry(MAX_AGE, GCRULES.defaultRule()),
            Map.entry(UNION, TWO_VERSIONS),
            Map.entry(INTERSECTION, GCRULES.defaultRule()),
            Map.entry(GCRULES.union().rule(INTERSECTION).rule(TWO_VERSIONS), TWO_VERSIONS),
            Map.entry(GCRULES.intersection().rule(UNION).rule(ONE_VERSION), TWO_VERSIONS));
    int tableCount = 0;
    for (Map.Entry<GCRule, GCRule> rules : savedAndExpectedRules) {
      String id = "source-" + tableCount++;
      createTable(id, rules.getKey());
      createBackup(id);

      assertThat(restoreTable(id, id + "-default", /* keepsMaxAge= */ false))
          .isEqualTo(rules.getValue().toProto());
      assertThat(restoreTable(id, id + "-expiring", /* keepsMaxAge= */ true))
          .isEqualTo(rules.getKey().toProto());
    }
  }

  @Test
  void limitsTheVersionsOfAUnionAndExpiresThemOnlyOnRequest() throws IOException {
    createTable("source", UNION);
    writeVersions("source", "1", "2", "3");
    createBackup("source");
    cluster.getSimulation().runFor(Duration.ofSeconds(11));

    restoreTable("source", "restored", /* keepsMaxAge= */ false);
    restoreTable("source", "expiring", /* keepsMaxAge= */ true);

    assertThat(readVersions("restored")).containsExactly("3", "2");
    writeVersions("restored", "4");
    writeVersions("expiring", "4");
    assertThat(readVersions("restored")).containsExactly("4", "3");
    assertThat(readVersions("expiring")).containsExactly("4");
  }

  @Test
  void keepsTheVersionsThatAnIntersectionRemovedAfterTheBackup() throws IOException {
    createTable("source", INTERSECTION);
    writeVersions("source", "1");
    cluster.getSimulation().runFor(Duration.ofSeconds(11));
    writeVersions("source", "2", "3");
    createBackup("source");
    cluster.getSimulation().runFor(Duration.ofSeconds(11));

    restoreTable("source", "restored", /* keepsMaxAge= */ false);

    assertThat(readVersions("source")).containsExactly("3");
    assertThat(readVersions("restored")).containsExactly("3", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsNoVersionThatAnEarlierRuleOrTheCurrentOneRemoved(boolean keepsMaxAge)
      throws IOException {
    createTable("source", ONE_VERSION);
    writeVersions("source", "1", "2");
    ModifyColumnFamiliesRequest.Builder change =
        ModifyColumnFamiliesRequest.newBuilder().setName(TABLE_PREFIX + "source");
    change
        .addModificationsBuilder()
        .setId("f")
        .getUpdateBuilder()
        .setGcRule(TWO_VERSIONS.toProto());
    cluster.getAdmin().call(AdminServiceGrpc.getModifyColumnFamiliesMethod(), change.build());
    createBackup("source");

    restoreTable("source", "restored", keepsMaxAge);

    assertThat(readVersions("restored")).containsExactly("2");
    writeVersions("restored", "3", "4");
    assertThat(readVersions("restored")).containsExactly("4", "3");
  }

  private void createTable(String tableId, GCRule rule) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(INSTANCE).setTableId(tableId);
    request
        .getTableBuilder()
        .putColumnFamilies("f", ColumnFamily.newBuilder().setGcRule(rule.toProto()).build());
    cluster.getAdmin().call(AdminServiceGrpc.getCreateTableMethod(), request.build());
  }

  /** Creates a backup whose ID is {@code tableId}. */
  private void createBackup(String tableId) {
    long expireMicros = cluster.getSimulation().getWallMicros() + TimeUnit.DAYS.toMicros(1);
    CreateBackupRequest.Builder request =
        CreateBackupRequest.newBuilder().setParent(INSTANCE + "/clusters/c").setBackupId(tableId);
    request
        .getBackupBuilder()
        .setSourceTable(TABLE_PREFIX + tableId)
        .setExpireTime(ApiTimes.convertToTimestamp(expireMicros));
    cluster.getAdmin().call(AdminServiceGrpc.getCreateBackupMethod(), request.build());
  }

  /** Returns the rule of the new table's family. */
  @CanIgnoreReturnValue
  private GcRule restoreTable(String backupId, String tableId, boolean keepsMaxAge) {
    return cluster
        .getAdmin()
        .call(
            keepsMaxAge
                ? AdminServiceGrpc.getRestoreTableWithMaxAgeMethod()
                : AdminServiceGrpc.getRestoreTableMethod(),
            RestoreTableRequest.newBuilder()
                .setParent(INSTANCE)
                .setTableId(tableId)
                .setBackup(backupId)
                .build())
        .getTable()
        .getFamilies(0)
        .getGcRule();
  }

  private void writeVersions(String tableId, String... values) throws IOException {
    for (String value : values) {
      cluster.getSimulation().runFor(Duration.ofMillis(10));
      MutateRowRequest.Builder request =
          MutateRowRequest.newBuilder().setTableName(TABLE_PREFIX + tableId).setRowKey(ROW_KEY);
      request
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName("f")
          .setTimestampMicros(-1)
          .setValue(copyFromUtf8(value));
      cluster.getSimulation().await(cluster.getClient().mutateRow(request.build()));
    }
  }

  private List<String> readVersions(String tableId) throws IOException {
    Row row =
        cluster
            .getSimulation()
            .await(cluster.getClient().readRow(TABLE_PREFIX + tableId, ROW_KEY))
            .orElseThrow();
    return row.getFamilies(0).getColumns(0).getCellsList().stream()
        .map(cell -> cell.getValue().toStringUtf8())
        .toList();
  }
}
