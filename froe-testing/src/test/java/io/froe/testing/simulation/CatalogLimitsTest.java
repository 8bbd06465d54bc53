package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.SnapshotChunk;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Requests that would make the catalog too large or too deep for its readers. */
final class CatalogLimitsTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("catalog.max-routing-size", "10KB")
          .putSetting("catalog.snapshot-log-size", "1KB")
          .startCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void refusesOrDiscardsTheNestedUnknownFieldsOfAGcRule() throws IOException {
    SimulatedTable table = cluster.createTable();
    table.putRows("row", 5);
    ModifyColumnFamiliesRequest.Builder request =
        ModifyColumnFamiliesRequest.newBuilder().setName(table.getName());
    ColumnFamily.Builder family = request.addModificationsBuilder().setId("new").getCreateBuilder();

    family.setGcRule(createNestedRule(97));
    assertThatThrownBy(
            () ->
                cluster
                    .getSimulation()
                    .await(cluster.getClient().modifyColumnFamilies(request.build())))
        .hasMessageContaining("INVALID_ARGUMENT");
    family.setGcRule(createNestedRule(80));

    Table changed =
        cluster.getSimulation().await(cluster.getClient().modifyColumnFamilies(request.build()));

    assertThat(changed.getColumnFamiliesOrThrow("new").getGcRule())
        .isEqualTo(GcRule.newBuilder().setMaxNumVersions(1).build());
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void readsTheNestedUnknownFieldsThatAnEarlierReleaseStored() throws IOException {
    SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder();
    GcRuleChange.Builder change =
        chunk
            .addRecordsBuilder()
            .getSaveStartedBuilder()
            .getTableBuilder()
            .addFamiliesBuilder()
            .addGcRuleChangesBuilder();
    change.setPreviousRule(createNestedRule(97));
    ByteString storedBytes = chunk.build().toByteString();
    change.setPreviousRule(GcRule.newBuilder().setMaxNumVersions(1));

    assertThat(CatalogMessages.parseStored(SnapshotChunk.parser(), storedBytes))
        .isEqualTo(chunk.build());
  }

  @Test
  void refusesTablesAndSplitsWhoseRoutesTogetherExceedTheLimit() throws IOException {
    SimulatedTable table = cluster.createTable("a".repeat(4000));

    assertThatThrownBy(() -> cluster.createTable("a".repeat(4000)))
        .hasMessageContaining("catalog.max-routing-size=10240");
    assertThatThrownBy(() -> table.splitRange("b".repeat(4000)))
        .hasMessageContaining("catalog.max-routing-size=10240");

    table.splitRange("b");
    cluster.getSimulation().await(cluster.getClient().deleteTable(table.getName()));
    assertThat(cluster.getAdmin().listRanges(cluster.createTable("a".repeat(4000)).getName()))
        .hasSize(2);
  }

  private static GcRule createNestedRule(int groupCount) {
    UnknownFieldSet fields = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < groupCount; depth++) {
      fields =
          UnknownFieldSet.newBuilder()
              .addField(15, UnknownFieldSet.Field.newBuilder().addGroup(fields).build())
              .build();
    }
    return GcRule.newBuilder().setMaxNumVersions(1).setUnknownFields(fields).build();
  }
}
