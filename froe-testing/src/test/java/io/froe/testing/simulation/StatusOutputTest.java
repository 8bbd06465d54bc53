package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerState;
import io.froe.protocol.TableQuery;
import io.froe.protocol.TableUsage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The figures that the status page and the admin commands show. */
final class StatusOutputTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(5).putSetting("standby.group-size", "0").startCluster();
  private final SimulatedAdmin admin = cluster.getAdmin();
  private final SimulatedTable table = cluster.createTable("g", "m");

  StatusOutputTest() throws IOException {
    table.putRows("row", 100);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsFiguresOfFinishedRecoveryAcrossTakeover() {
    cluster.getProcess(table.findOwner("row-0")).crash();
    cluster.runUntilProbe("recovery.log-retired");
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    RecoveryStatus expected = admin.listRecoveries().get(0);
    assertThat(expected.getTaskCount()).isPositive();
    assertThat(expected.getSplitBytes()).isPositive().isEqualTo(expected.getLogBytes());

    cluster.awaitActiveCoordinator().crash();
    admin.awaitServing();

    assertThat(admin.listRecoveries()).containsExactly(expected);
  }

  @Test
  void datesFailureOfHungServerBeforeItsDetection() {
    long failureMicros = cluster.getSimulation().getWallMicros();
    cluster.getProcess(table.findOwner("row-0")).pause();
    cluster.runUntilProbe("recovery.log-retired");

    RecoveryStatus recovery = admin.listRecoveries().get(0);
    assertThat(recovery.getFailedAtMicros()).isCloseTo(failureMicros, within(600_000L));
    assertThat(recovery.getEvents(0).getTimeMicros()).isGreaterThan(failureMicros + 2_000_000);
  }

  @Test
  void datesFailureThatNoCoordinatorSaw() {
    String owner = table.findOwner("row-0");
    cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).crash());
    long failureMicros = cluster.getSimulation().getWallMicros();
    cluster.getProcess(owner).crash();
    cluster.getSimulation().runFor(Duration.ofSeconds(50));
    cluster.startNode(cluster.getCoordinatorNames().get(0));
    cluster.runUntilProbe("recovery.log-retired");

    assertThat(admin.listRecoveries().get(0).getFailedAtMicros())
        .isCloseTo(failureMicros, within(600_000L));
  }

  @Test
  void leavesFailureWithoutWitnessUndated() {
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    cluster.getSimulation().runFor(Duration.ofSeconds(50));
    cluster.startStoppedNodes();
    admin.awaitServing();

    assertThat(admin.listRecoveries())
        .extracting(RecoveryStatus::getFailedAtMicros)
        .containsOnly(0L);
  }

  @Test
  void listsUnavailableRangesUntilTheyServe() {
    RangeQuery.Builder query = RangeQuery.newBuilder().setIsUnavailable(true);
    table.splitRange("t");
    admin.awaitServing();
    assertThat(listRangeIds(query)).isEmpty();
    String owner = table.findOwner("row-0");
    List<Long> expectedIds = listRangeIds(RangeQuery.newBuilder().setServer(owner));

    cluster.getProcess(owner).crash();
    cluster.runUntilProbe("recovery.fencing-durable");

    assertThat(table.findRange("row-0").getReport().getBlockingError())
        .isEqualTo("its owner, " + owner + ", is being fenced");
    assertThat(listRangeIds(query)).isNotEmpty().isEqualTo(expectedIds);
    admin.awaitServing();
    assertThat(listRangeIds(query)).isEmpty();
  }

  @Test
  void findsOwnerSizeAndHottestRange() throws IOException {
    table.flushRanges("row-0");
    for (int second = 0; second < 30; second++) {
      table.putRows("row", 10);
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
    }
    RangeStatus expected = table.findRange("row-0");

    TableUsage usage =
        admin
            .call(AdminServiceGrpc.getListTableUsageMethod(), TableQuery.getDefaultInstance())
            .getTables(0);

    assertThat(usage.getServingRangeCount()).isEqualTo(3);
    assertThat(usage.getFileBytes()).isPositive().isEqualTo(expected.getReport().getFileBytes());
    assertThat(usage.getHottestRangesList())
        .extracting(RangeStatus::getRoute)
        .containsExactly(expected.getRoute());
    assertThat(listRangeIds(RangeQuery.newBuilder().setRowKey(ByteString.copyFromUtf8("m"))))
        .containsExactly(expected.getRoute().getRangeId());
    assertThat(listRangeIds(RangeQuery.newBuilder().setLimit(2))).hasSize(2);
  }

  @Test
  void givesServersWithARepeatedNameDistinctAndStableNames() {
    for (List<String> hosts : List.of(List.of("server-1"), List.of("server-1", "server-0"))) {
      hosts.forEach(host -> cluster.getProcess(host).crash());
      for (String host : hosts) {
        cluster.startNode(host, /* configuredName= */ "server-0");
        // Until its connection is reset, the crashed process counts as a connected server.
        cluster.getSimulation().runFor(Duration.ofMillis(10));
        cluster.getAdmin().awaitServing();
      }

      assertThat(cluster.getAdmin().listServers())
          .filteredOn(server -> server.getState() == ServerState.LIVE)
          .map(server -> server.getAddress().getName())
          .containsOnlyOnce("server-0", "server-0@" + SimulatedCluster.getEndpoint("server-1"));
    }
  }

  @Test
  void givesTheNameOfADrainedServerToItsReplacement() {
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getDrainServerMethod(),
            DrainServerRequest.newBuilder().setServer("server-0").build());
    cluster.getProcess("server-1").crash();

    cluster.startNode("server-1", /* configuredName= */ "server-0");
    cluster.getSimulation().runFor(Duration.ofSeconds(3));

    assertThat(cluster.getAdmin().listServers())
        .filteredOn(server -> server.getAddress().getName().equals("server-0"))
        .hasSize(2);
  }

  private List<Long> listRangeIds(RangeQuery.Builder query) {
    return admin
        .call(AdminServiceGrpc.getListRangesMethod(), query.build())
        .getRangesList()
        .stream()
        .map(range -> range.getRoute().getRangeId())
        .toList();
  }
}
