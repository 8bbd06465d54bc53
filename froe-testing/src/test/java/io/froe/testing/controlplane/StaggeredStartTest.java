package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.DeleteTableRequest;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.FenceServerRequest;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.ServerStatus;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All servers fail, and return at different times. All times are simulated. */
final class StaggeredStartTest {
  private ControlPlane cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void waitsForAllServersAfterFencesThatPrecedeTheEndOfTheirStreams() {
    startCluster(6, 60);
    List<StubServer> servers = cluster.getRunningServers();
    servers.forEach(server -> getProcess(server).pause());
    servers.forEach(
        server ->
            cluster.startCall(
                AdminServiceGrpc.getFenceServerMethod(),
                FenceServerRequest.newBuilder().setServer(server.getAddress().getName()).build()));
    cluster.runSeconds(0.1);
    servers.forEach(server -> getProcess(server).crash());

    cluster.startServers(0, 2);
    cluster.runSeconds(3);
    cluster.startServers(2, 4);

    cluster.assertConverged();
    assertThat(listRangeCounts()).containsOnly(10);
  }

  @Test
  void waitsOneSecondForTheLastOfManyServers() {
    startCluster(40, 400);
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());

    cluster.startServers(0, 38);

    assertThat(cluster.awaitServing()).isBetween(0.9, 2.0);
    assertThat(listRangeCounts()).hasSize(38).allMatch(count -> count >= 8 && count <= 13);
  }

  @Test
  @Tag("full")
  void assignsTheRangesOfAColdStartInSeveralEvents() {
    startCluster(20, 30_000);
    cluster.behavior.flushesAfterReplay = false;
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());
    cluster.runSeconds(2);

    cluster.startServers(0, 20);

    assertThat(cluster.awaitServing()).isLessThan(1);
    assertThat(cluster.simulation.getProbeCount("assignment.retry-interrupted")).isOne();
    assertThat(listRangeCounts()).allMatch(count -> count >= 1200 && count <= 1800);
  }

  @Test
  @Tag("full")
  void spreadsRangesOverServersThatReturnDuringAMinute() {
    verifySpreadAfterRestart(
        Integer.getInteger("froe.scale.servers", 6),
        Integer.getInteger("froe.scale.ranges", 9000),
        /* maxSeconds= */ 90);
  }

  /** 80,000 ranges in 90 s, at about a third of the size. The moves of a round are the limit. */
  @Test
  @Tag("full")
  @ExpectedToFail(
      value = "journal/bugs/late-servers-stay-empty.md",
      withExceptions = AssertionError.class)
  void spreadsTensOfThousandsOfRangesOverServersThatReturnLate() {
    verifySpreadAfterRestart(/* serverCount= */ 20, /* rangeCount= */ 30_000, /* maxSeconds= */ 30);
  }

  private void verifySpreadAfterRestart(int serverCount, int rangeCount, int maxSeconds) {
    cluster = ControlPlane.startCluster(4, serverCount, rangeCount, Map.of());
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());
    int[] startSeconds = new Random(serverCount).ints(serverCount, 0, 60).toArray();

    for (int second = 0; second < 60; second++) {
      for (int index = 0; index < serverCount; index++) {
        if (startSeconds[index] == second) {
          cluster.startServers(index, 1);
        }
      }
      cluster.runSeconds(1);
    }

    assertThat(listUnavailableRanges(1000)).hasSizeLessThan(1000);
    cluster.runSeconds(maxSeconds);
    assertThat(listRangeCounts())
        .hasSize(serverCount)
        .allMatch(count -> count < 1.25 * rangeCount / serverCount);
    assertThat(cluster.simulation.getProbeCount("recovery.fencing-durable")).isEqualTo(serverCount);
  }

  @Test
  void leavesRangesForServersThatMissTheStartupWait() {
    restartFirstServer(6, 3000);
    cluster.runSeconds(12);
    assertThat(listRangeCounts()).containsExactly(1000);

    cluster.startServers(1, 5);

    assertThat(cluster.awaitServing()).isLessThan(2);
    assertThat(listRangeCounts()).filteredOn(count -> count > 500).containsExactly(1000);
    cluster.assertConverged();
  }

  @Test
  void assignsAllRangesIfNoOtherServerReturns() {
    restartFirstServer(4, 1200);

    assertThat(cluster.awaitServing()).isBetween(10.0, 20.0);
    cluster.assertConverged();
  }

  @ParameterizedTest
  @CsvSource({"8, 10", "0, 45"})
  void healsSoonOnTheLastServer(int drainedCount, double maxSeconds) {
    startCluster(10, 3000);
    cluster.behavior.flushesAfterReplay = false;
    List<StubServer> servers = cluster.getRunningServers();
    for (StubServer server : servers.subList(0, drainedCount)) {
      cluster.startCall(
          AdminServiceGrpc.getDrainServerMethod(),
          DrainServerRequest.newBuilder().setServer(server.getAddress().getName()).build());
    }
    cluster.waitUntil(
        () ->
            servers.subList(0, drainedCount).stream()
                .allMatch(server -> server.getRanges().isEmpty()));
    cluster.runSeconds(10);

    servers.subList(drainedCount, 9).forEach(server -> getProcess(server).crash());

    assertThat(cluster.awaitServing()).isLessThan(maxSeconds);
  }

  @Test
  void limitsUnfinishedReplaysAndKeepsCountsEven() {
    startCluster(2, 12_000);
    cluster.behavior.flushesAfterReplay = false;
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());
    StubServer pausedServer = cluster.startServers(0, 1).get(0);
    cluster.runSeconds(2);
    cluster.simulation.triggerOnProbe(
        "assignment.limited", unused -> getProcess(pausedServer).pause());

    cluster.startServers(1, 1);
    cluster.runSeconds(1);

    assertThat(listRangeCounts()).containsExactly(4000, 6000);
    assertThat(listUnavailableRanges(10)).isEqualTo(listUnavailableRanges(0).subList(0, 10));
    getProcess(pausedServer).resume();
    cluster.awaitServing();
    assertThat(listRangeCounts()).containsExactly(6000, 6000);
  }

  @Test
  void assignsNewTableAfterTheDeletionOfWaitingRanges() {
    restartFirstServer(6, 3000);
    cluster.runSeconds(7);

    cluster.callAdmin(
        AdminServiceGrpc.getDeleteTableMethod(),
        DeleteTableRequest.newBuilder().setName(ControlPlane.TABLE).build());
    cluster.callAdmin(
        AdminServiceGrpc.getPurgeTablesMethod(),
        DeletedTableSelection.newBuilder().setTable(ControlPlane.TABLE).build());
    cluster.createTable(2000);

    assertThat(cluster.awaitServing()).isLessThan(2);
    cluster.runSeconds(30);
    cluster.assertConverged();
  }

  private void startCluster(int serverCount, int rangeCount) {
    cluster =
        ControlPlane.startCluster(4, serverCount, rangeCount, Map.of("balancer.enabled", "false"));
  }

  private void restartFirstServer(int serverCount, int rangeCount) {
    startCluster(serverCount, rangeCount);
    cluster.behavior.flushesAfterReplay = false;
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());
    cluster.startServers(0, 1);
  }

  private List<RangeStatus> listUnavailableRanges(int limit) {
    return cluster
        .callAdmin(
            AdminServiceGrpc.getListRangesMethod(),
            RangeQuery.newBuilder().setIsUnavailable(true).setLimit(limit).build())
        .getRangesList();
  }

  private List<Integer> listRangeCounts() {
    return cluster.listLiveServers().stream().map(ServerStatus::getRangeCount).toList();
  }
}
