package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WrongClockAtBootTest {
  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,0", "1,10", "2,10", "1,30"})
  void keepsCellsWhenOneServerBootsWithAWrongClock(long seed, int delaySeconds) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(seed).setServerCount(3).startCluster()) {
      SimulatedTable table = cluster.createTable();
      GcRule.Builder rule = GcRule.newBuilder();
      rule.getMaxAgeBuilder().setSeconds(Duration.ofDays(30).toSeconds());
      ModifyColumnFamiliesRequest.Builder change =
          ModifyColumnFamiliesRequest.newBuilder().setName(table.getName());
      change
          .addModificationsBuilder()
          .setId("aged")
          .setCreate(ColumnFamily.newBuilder().setGcRule(rule));
      cluster.getSimulation().await(cluster.getClient().modifyColumnFamilies(change.build()));
      ByteString key = ByteString.copyFromUtf8("row");
      MutateRowRequest.Builder request =
          MutateRowRequest.newBuilder().setTableName(table.getName()).setRowKey(key);
      request
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName("aged")
          .setTimestampMicros(-1)
          .setValue(key);
      cluster.getSimulation().await(cluster.getClient().mutateRow(request.build()));
      table.flushRanges("row");

      cluster.getServerNames().forEach(name -> cluster.getProcess(name).crash());
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
      cluster.setClockOffset("server-0", Duration.ofDays(365));
      cluster.startNode("server-0");
      cluster.setClockOffset("server-0", Duration.ofDays(365));
      cluster.getSimulation().runFor(Duration.ofSeconds(delaySeconds));
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(20));
      cluster.setClockOffset("server-0", Duration.ZERO);
      cluster.getSimulation().runFor(Duration.ofSeconds(20));

      assertThat(cluster.getSimulation().await(cluster.getClient().readRow(table.getName(), key)))
          .isPresent();
    }
  }
}
