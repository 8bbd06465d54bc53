package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.KEY_SPACE;
import static io.froe.testing.controlplane.ControlPlane.createKey;
import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.froe.protocol.AdminResponse;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeClosed;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.ServerStatus;
import io.froe.protocol.SplitRangeRequest;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Assignment, moves, range splits, merges and balancing. All times are simulated. */
final class AssignmentTest {
  private ControlPlane cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spreadsRangesAfterColdRestart(boolean restartsCoordinators) {
    startCluster(6, 60, Map.of("balancer.enabled", "false"));
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());
    if (restartsCoordinators) {
      cluster.awaitActiveCoordinator().crash();
    }

    for (int i = 0; i < 6; i++) {
      cluster.startServers(i, 1);
      cluster.runSeconds(i < 5 ? 3 : 0);
    }

    assertThat(cluster.awaitServing()).isLessThan(1.5);
    cluster.assertConverged();
    assertThat(listRangeCounts()).containsOnly(10);
  }

  @Test
  void assignsRangesWhenOnlyOneServerReturns() {
    startCluster(4, 8, Map.of());
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());

    cluster.startServers(0, 1);

    assertThat(cluster.awaitServing()).isBetween(4.0, 7.0);
  }

  @Test
  void recoversToBoundedGroupInRunsOfEpochs() {
    startCluster(12, 192, Map.of("balancer.enabled", "false"));

    getProcess(cluster.getServer(0)).crash();

    cluster.assertConverged();
    assertThat(listRangeCounts()).filteredOn(count -> count > 16).hasSize(8).containsOnly(18);
  }

  @Test
  void givesEachSurvivorTwoSharesOfSeveralLogs() {
    startCluster(
        36,
        36 * 30,
        Map.of("balancer.enabled", "false", "assignment.recovery-size-per-owner", "1"));
    List<StubServer> rack = cluster.getRunningServers().subList(0, 6);
    rack.forEach(server -> cluster.writeLog(server, 2));
    long indexBefore = cluster.getStatus().getVersion().getIndex();
    cluster.behavior.flushesAfterReplay = false;

    rack.forEach(server -> getProcess(server).crash());

    cluster.awaitStatus(
        status ->
            status.getLiveServerCount() == 30
                && status.getServingRangeCount() == status.getRangeCount());
    assertThat(listRangeCounts()).hasSize(30).containsOnly(36);
    assertThat(cluster.getStatus().getVersion().getIndex() - indexBefore)
        .as("a fence, a death and the figures for each log, and two assignments for each survivor")
        .isEqualTo(3 * 6 + 2 * 30);
  }

  @Test
  void givesNewServerItsShareAndStops() {
    startCluster(4, 100, Map.of());

    cluster.startServers(4, 1);
    cluster.runSeconds(15);
    long moveCount = cluster.simulation.getProbeCount("assignment.range-moved");
    cluster.runSeconds(30);

    assertThat(listRangeCounts()).allMatch(count -> count >= 19 && count <= 21);
    assertThat(moveCount).isBetween(19L, 21L);
    assertThat(cluster.simulation.getProbeCount("assignment.range-moved")).isEqualTo(moveCount);
    cluster.assertConverged();
  }

  @Test
  void delaysMovesToServerThatJoinsDuringAnOlderImbalance() {
    startCluster(4, 100, Map.of());
    cluster.startServers(4, 1);
    cluster.runSeconds(4);

    cluster.startServers(5, 1);
    cluster.runSeconds(4);

    assertThat(cluster.getServer(5).getRanges()).isEmpty();
    cluster.waitUntil(() -> cluster.getServer(5).getRanges().size() >= 15);
  }

  @Test
  void evensOutSkewedLoad() {
    startCluster(6, 120, Map.of());
    // Half of all writes go to the first range, and a quarter to the ranges of the first server.
    cluster.behavior.writeRate =
        range ->
            25_000 * measureOverlap(range, 0, KEY_SPACE)
                + 50_000 * measureOverlap(range, 0, KEY_SPACE / 120)
                + (range.getId() <= 120 && range.getId() % 6 == 1 ? 1250 : 0);

    cluster.runSeconds(60);

    assertEvenLoad();
    long closeCount = cluster.simulation.getProbeCount("assignment.close-requested");
    cluster.runSeconds(30);
    assertThat(cluster.simulation.getProbeCount("assignment.close-requested"))
        .isEqualTo(closeCount);
  }

  @Test
  void spreadsUnsplitTableUnderLoad() {
    startCluster(6, 1, Map.of());
    cluster.behavior.writeRate = range -> 600_000 * measureOverlap(range, 0, KEY_SPACE);

    cluster.runSeconds(40);

    assertEvenLoad();
    assertThat(cluster.listRanges()).hasSizeBetween(24, 64);
  }

  @Test
  void backsOffFromSplitsThatDoNotDivideTheLoad() {
    startCluster(3, 1, Map.of());
    cluster.behavior.writeRate = range -> range.getEndKey().isEmpty() ? 100_000 : 0;

    cluster.runSeconds(120);

    assertThat(cluster.listRanges()).hasSizeBetween(2, 6);
  }

  @Test
  void splitsLargeRangesAndMergesEmptiedOnes() {
    startCluster(3, 2, Map.of("range.merge-delay", "5s"));
    cluster.runSeconds(10);
    assertThat(cluster.listRanges()).as("initial splits without writes").hasSize(2);
    cluster.getRunningServers().forEach(this::flushAllRanges);

    cluster.behavior.fileBytes = range -> (long) (measureOverlap(range, 0, KEY_SPACE) * 40e9);
    cluster.runSeconds(20);
    assertThat(cluster.listRanges()).hasSize(8);

    cluster.behavior.fileBytes = range -> 0;
    cluster.waitUntil(() -> cluster.listRanges().size() == 1);
    cluster.assertConverged();
  }

  @Test
  void changesNothingWithTheSwitchesOff() {
    startCluster(
        2,
        4,
        Map.of(
            "balancer.enabled", "false",
            "range.auto-split", "false",
            "range.auto-merge", "false",
            "range.merge-delay", "1s"));
    cluster.getRunningServers().forEach(this::flushAllRanges);
    cluster.behavior.writeRate = range -> range.getId() == 1 ? 100_000 : 0;

    cluster.startServers(2, 1);
    cluster.runSeconds(30);

    assertThat(cluster.simulation.getProbeCount("assignment.close-requested")).isZero();
  }

  @Test
  void drainsServerAcrossTakeover() {
    startCluster(3, 30, Map.of());
    DrainServerRequest request = DrainServerRequest.newBuilder().setServer("server-0").build();
    cluster.simulation.triggerOnProbe(
        "assignment.range-moved",
        process -> cluster.simulation.schedule(Duration.ofMillis(5), process::crash));

    cluster.startCall(AdminServiceGrpc.getDrainServerMethod(), request);
    cluster.runSeconds(20);

    assertThat(cluster.getStatus().getVersion().getTerm()).isEqualTo(2);
    assertThat(cluster.getServer(0).getRanges()).isEmpty();
    assertThat(cluster.listRecoveries()).isEmpty();
    cluster.callAdmin(
        AdminServiceGrpc.getDrainServerMethod(), request.toBuilder().setCancel(true).build());
    cluster.waitUntil(() -> cluster.getServer(0).getRanges().size() >= 9);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void keepsRangesOffServerWhileItsClockIsWrong(long offsetHours) {
    startCluster(3, 30, Map.of());
    cluster.awaitActiveCoordinator().setClockOffset(Duration.ofDays(1));
    cluster.runSeconds(3);
    assertThat(listRangeCounts()).containsOnly(10);
    cluster.awaitActiveCoordinator().setClockOffset(Duration.ZERO);
    StubServer server = cluster.getServer(0);

    getProcess(server).setClockOffset(Duration.ofHours(offsetHours));
    cluster.runSeconds(3);
    assertThat(server.getRanges()).isEmpty();
    cluster.runSeconds(20);
    assertThat(server.getRanges()).isEmpty();
    assertThat(cluster.listServers()).filteredOn(ServerStatus::getHasWrongClock).hasSize(1);

    getProcess(server).setClockOffset(Duration.ZERO);
    cluster.waitUntil(() -> server.getRanges().size() >= 9);
    assertThat(cluster.listRecoveries()).isEmpty();
  }

  /** F33. */
  @Test
  void reassignsUnclosedRangeOnlyThroughRecovery() {
    startCluster(2, 2, Map.of());
    cluster.behavior.closesRanges = false;
    cluster.behavior.flushesAfterReplay = false;
    RangeStatus before = cluster.listRanges().get(0);
    CompletableFuture<AdminResponse> move = moveFirstRange();
    cluster.network.resetConnections(before.getServer());
    cluster.runSeconds(30);
    assertThat(cluster.listRanges().get(0).getRoute()).isEqualTo(before.getRoute());

    getProcess(findOwner(before)).crash();

    assertThatThrownBy(() -> cluster.await(move)).hasMessageContaining("ABORTED");
    cluster.assertConverged();
    assertThat(cluster.listRanges().get(0).getPendingLogsCount()).isOne();
  }

  /** F32. */
  @Test
  void splitsOnlyAfterPendingLogIsFlushed() {
    startCluster(2, 1, Map.of());
    cluster.behavior.closesRanges = false;
    cluster.behavior.flushesAfterReplay = false;
    StubServer owner = findOwner(cluster.listRanges().get(0));
    CompletableFuture<AdminResponse> interruptedSplit = splitFirstRange();
    cluster.runSeconds(1);

    getProcess(owner).crash();
    assertThatThrownBy(() -> cluster.await(interruptedSplit)).hasMessageContaining("ABORTED");
    cluster.behavior.closesRanges = true;
    CompletableFuture<AdminResponse> split = splitFirstRange();
    cluster.runSeconds(10);

    assertThat(cluster.listRanges()).hasSize(1);
    cluster.getRunningServers().forEach(this::flushAllRanges);
    cluster.await(split);
    assertThat(cluster.listRanges()).hasSize(2);
  }

  /** F34. */
  @ParameterizedTest
  @ValueSource(strings = {"assignment.close-requested", "assignment.range-split", "lost reply"})
  void coversEveryKeyAfterSplitWithUnknownOutcome(String step) {
    startCluster(2, 1, Map.of());
    if (step.equals("lost reply")) {
      cluster.network.injectFault("Commit", NetworkFault.DROP_RESPONSE);
    } else {
      cluster.simulation.triggerOnProbe(step, SimulatedProcess::crash);
    }

    splitFirstRange();
    cluster.runSeconds(1);

    cluster.assertConverged();
    assertThat(cluster.listRanges()).hasSize(step.equals("lost reply") ? 2 : 1);
  }

  /** F37. */
  @Test
  void ignoresRepeatedCloseAfterRangeHasReturned() {
    startCluster(2, 1, Map.of());
    RangeStatus first = cluster.listRanges().get(0);
    cluster.await(moveFirstRange());
    cluster.awaitActiveCoordinator().crash();
    cluster.awaitServing();
    cluster.await(moveFirstRange());
    RangeStatus returned = cluster.listRanges().get(0);
    assertThat(returned.getServer()).isEqualTo(first.getServer());

    RangeClosed.Builder oldClose =
        RangeClosed.newBuilder()
            .setRangeId(first.getRoute().getRangeId())
            .setEpoch(first.getRoute().getEpoch());
    cluster.await(
        findOwner(first).commitChange(CommitRequest.newBuilder().setRangeClosed(oldClose)));

    cluster.assertConverged();
    assertThat(cluster.listRanges().get(0).getRoute()).isEqualTo(returned.getRoute());
  }

  @Test
  void answersTableChangeOnlyAfterEveryServerHasIt() {
    startCluster(3, 1, Map.of());
    var request = ControlPlane.createTableRequest(1).toBuilder().setTableId("second").build();
    getProcess(cluster.getServer(2)).pause();

    var creation = cluster.startCall(AdminServiceGrpc.getCreateTableMethod(), request);
    cluster.runSeconds(0.5);
    var repetition = cluster.startCall(AdminServiceGrpc.getCreateTableMethod(), request);
    cluster.runSeconds(1);

    assertThat(creation).isNotDone();
    assertThat(repetition).isNotDone();
    getProcess(cluster.getServer(2)).resume();
    String name = cluster.await(creation).getTable().getName();
    assertThat(cluster.getServer(2).session.routing.findTable(name)).isNotNull();
    assertThatThrownBy(() -> cluster.await(repetition)).hasMessageContaining("ALREADY_EXISTS");
  }

  private void startCluster(int serverCount, int rangeCount, Map<String, String> settings) {
    cluster = ControlPlane.startCluster(4, serverCount, rangeCount, settings);
    cluster.behavior.splitKey = range -> createKey((getStart(range) + getEnd(range)) / 2);
  }

  private CompletableFuture<AdminResponse> moveFirstRange() {
    return cluster.startCall(
        AdminServiceGrpc.getMoveRangeMethod(), MoveRangeRequest.newBuilder().setTable("t").build());
  }

  private CompletableFuture<AdminResponse> splitFirstRange() {
    return cluster.startCall(
        AdminServiceGrpc.getSplitRangeMethod(),
        SplitRangeRequest.newBuilder().setTable("t").setSplitKey(createKey(7)).build());
  }

  private StubServer findOwner(RangeStatus range) {
    return cluster.getRunningServers().stream()
        .filter(server -> server.getIncarnation() == range.getRoute().getOwner())
        .findFirst()
        .orElseThrow();
  }

  private void flushAllRanges(StubServer server) {
    List.copyOf(server.getRanges())
        .forEach(range -> cluster.await(server.flushRange(range, List.of())));
  }

  private List<Integer> listRangeCounts() {
    return cluster.listLiveServers().stream().map(ServerStatus::getRangeCount).toList();
  }

  private void assertEvenLoad() {
    cluster.assertConverged();
    DoubleSummaryStatistics rates =
        cluster.getRunningServers().stream()
            .mapToDouble(
                server ->
                    server.getRanges().stream()
                        .mapToDouble(
                            range -> cluster.behavior.writeRate.applyAsDouble(range.descriptor))
                        .sum())
            .summaryStatistics();
    assertThat(rates.getMax()).isLessThan(1.5 * rates.getAverage());
  }

  /** Returns the fraction of the keys from {@code start} to {@code end} that are in the range. */
  private static double measureOverlap(RangeDescriptor range, long start, long end) {
    return Math.max(0, Math.min(getEnd(range), end) - Math.max(getStart(range), start))
        / (double) (end - start);
  }

  private static long getStart(RangeDescriptor range) {
    return parseKey(range.getStartKey(), 0);
  }

  private static long getEnd(RangeDescriptor range) {
    return parseKey(range.getEndKey(), KEY_SPACE);
  }

  private static long parseKey(ByteString key, long emptyValue) {
    return key.isEmpty()
        ? emptyValue
        : Integer.toUnsignedLong(Ints.fromByteArray(key.toByteArray()));
  }
}
