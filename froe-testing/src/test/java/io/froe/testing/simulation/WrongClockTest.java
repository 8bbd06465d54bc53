package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.froe.transport.UnaryCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest {
  /** An offset of 0 is the control. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsEachVersionAfterOneWriteUnderAWrongClock(int offsetHours) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setServerCount(3).startCluster()) {
      SimulatedTable table = createAgedTable(cluster);
      String owner = table.findOwner("row");
      cluster.setClockOffset(owner, Duration.ofHours(offsetHours));
      // A write that the owner receives itself has no token, so its clock refuses nothing.
      cluster
          .getSimulation()
          .await(
              UnaryCalls.startCall(
                  cluster.getClientTransport().getChannel(SimulatedCluster.getEndpoint(owner)),
                  BigtableGrpc.getMutateRowMethod(),
                  createWrite(table, "other-row"),
                  cluster.getClientTransport().createDeadline(Duration.ofSeconds(30))));
      cluster.setClockOffset(owner, Duration.ZERO);

      for (int minute = 0; minute < 5; minute++) {
        cluster.getSimulation().runFor(Duration.ofMinutes(1));
        cluster.getSimulation().await(cluster.getClient().mutateRow(createWrite(table, "row")));
      }

      assertThat(countVersions(cluster, table)).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,6,0", "2,6,0", "3,6,0", "4,6,0", "1,3,0", "1,6,15"})
  void keepsCellsWhenTheCoordinatorsMachineBootsWithAWrongClock(
      long seed, int serverCount, int delaySeconds) throws IOException {
    checkBootWithWrongClock(
        seed,
        serverCount,
        delaySeconds,
        List.of("coordinator-0", "server-0"),
        SimulatedCluster::getNodeNames);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,0", "1,10", "2,10", "1,30"})
  void keepsCellsWhenOneServerBootsWithAWrongClock(long seed, int delaySeconds) throws IOException {
    checkBootWithWrongClock(
        seed, 3, delaySeconds, List.of("server-0"), SimulatedCluster::getServerNames);
  }

  private static void checkBootWithWrongClock(
      long seed,
      int serverCount,
      int delaySeconds,
      List<String> wrongNodes,
      Function<SimulatedCluster, List<String>> listCrashedNodes)
      throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(seed).setServerCount(serverCount).startCluster()) {
      SimulatedTable table = createAgedTable(cluster);
      cluster.getSimulation().await(cluster.getClient().mutateRow(createWrite(table, "row")));
      table.flushRanges("row");

      listCrashedNodes.apply(cluster).forEach(name -> cluster.getProcess(name).crash());
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
      for (String name : wrongNodes) {
        cluster.startNode(name);
        cluster.setClockOffset(name, Duration.ofDays(365));
      }
      cluster.getSimulation().runFor(Duration.ofSeconds(delaySeconds));
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(30));
      wrongNodes.forEach(name -> cluster.setClockOffset(name, Duration.ZERO));
      cluster.getSimulation().runFor(Duration.ofSeconds(20));

      assertThat(countVersions(cluster, table)).isOne();
    }
  }

  private static SimulatedTable createAgedTable(SimulatedCluster cluster) throws IOException {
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
    return table;
  }

  private static MutateRowRequest createWrite(SimulatedTable table, String key) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName(table.getName())
            .setRowKey(ByteString.copyFromUtf8(key));
    request.addMutationsBuilder().getSetCellBuilder().setFamilyName("aged").setTimestampMicros(-1);
    return request.build();
  }

  private static int countVersions(SimulatedCluster cluster, SimulatedTable table)
      throws IOException {
    return cluster
        .getSimulation()
        .await(cluster.getClient().readRow(table.getName(), ByteString.copyFromUtf8("row")))
        .map(row -> row.getFamilies(0).getColumns(0).getCellsCount())
        .orElse(0);
  }
}
