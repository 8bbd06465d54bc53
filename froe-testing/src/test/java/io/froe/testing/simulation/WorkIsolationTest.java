package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.RangeState;
import io.froe.runtime.Cancellable;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.testing.history.CheckReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that kills its server at a probe. A supervisor restarts the servers. */
class WorkIsolationTest {
  enum Death {
    /** The work throws, and the server reports that before it halts. */
    ERROR,
    /** The process vanishes, as when its heap is exhausted. */
    CRASH,
    /** The process gets a signal, and its exit notice says so. */
    KILL
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(5)
          .putSetting("compaction.min-files", "3")
          .putSetting("server.memory", "2GB")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private SimulatedTable table;
  private int deathCount;
  private long lastDeathNanos;

  @BeforeEach
  void createTable() throws IOException {
    table = cluster.createTable();
    table.putRows("row", 10);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "OPEN, range.opened, ERROR, 2",
    "REPLAY, range.replay-step, ERROR, 2",
    "REPLAY, range.replay-step, CRASH, 5",
    "FLUSH, flush.write-started, ERROR, 2",
    "FLUSH, flush.write-started, CRASH, 5"
  })
  @Tag("full")
  void closesOnlyTheRangeWhoseRecoveryKillsItsOwners(
      String kind, String probe, Death death, int expectedDeathCount) throws IOException {
    Cancellable defect = injectDefect(probe, death, Integer.MAX_VALUE);
    cluster.getProcess(table.findOwner("row")).crash();
    runWithSupervisor(Duration.ofMinutes(2));

    assertThat(deathCount).isEqualTo(expectedDeathCount);
    assertThat(table.findRange("row").getReport().getBlockingError())
        .contains("work=" + kind, "deathCount=" + expectedDeathCount);
    assertThat(cluster.getAdmin().findCatalogProblems())
        .singleElement()
        .asString()
        .contains("admin release");
    assertThatThrownBy(() -> table.getRow("row-0")).hasMessageContaining("is isolated");

    defect.cancel();
    cluster.awaitActiveCoordinator().crash();
    runWithSupervisor(Duration.ofSeconds(40));
    assertThat(table.findRange("row").getState()).isEqualTo(RangeState.UNASSIGNED);
    SimulatedTable otherTable = SimulatedTable.createTable(cluster, "other", List.of());
    otherTable.putRows("row", 10);
    otherTable.verifyRows();

    releaseRange();
    cluster.getAdmin().awaitRecoveriesRetired();
    assertThat(cluster.getAdmin().findCatalogProblems()).isEmpty();
    table.verifyRowsAcrossPowerLoss();
  }

  @ParameterizedTest
  @CsvSource({"ERROR, admin release", "CRASH, temporarily"})
  @Tag("full")
  void servesARangeWhoseCompactionKilledTwoOwners(Death death, String expectedEnd)
      throws IOException {
    Cancellable defect = injectDefect("compaction.full", death, Integer.MAX_VALUE);
    for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
      table.putRows("file-" + fileIndex, 30);
      table.flushRanges("row");
    }
    runWithSupervisor(Duration.ofMinutes(2));

    assertThat(deathCount).isEqualTo(2);
    assertThat(table.findRange("row").getIsolatedWork()).contains("work=COMPACTION", expectedEnd);
    table.putRows("later", 10);
    table.verifyRows();

    defect.cancel();
    releaseRange();
    cluster.runUntilProbe("compaction.committed");
    table.verifyRows();
  }

  @ParameterizedTest
  @CsvSource({"ERROR, true", "CRASH, false"})
  @Tag("full")
  void refusesARequestThatKilledTwoOwners(Death death, boolean needsRelease) throws IOException {
    table.putRow("large", "x".repeat(9 << 20));
    table.flushRanges("large");
    Cancellable defect = injectDefect("api.large-row-attempt", death, Integer.MAX_VALUE);

    assertThatThrownBy(() -> table.getRow("large"))
        .hasMessageContainingAll("FAILED_PRECONDITION", "is isolated");
    assertThat(deathCount).isEqualTo(2);
    assertThat(table.findRange("row").getIsolatedWork())
        .contains("work=REQUEST type=SCAN rowKeyHex=6c61726765");
    assertThat(table.getRow("row-0")).isPresent();

    defect.cancel();
    runWithSupervisor(Duration.ofSeconds(35));
    assertThat(table.findRange("row").getIsolatedWork().isEmpty()).isNotEqualTo(needsRelease);
    if (needsRelease) {
      releaseRange();
      simulation.runFor(Duration.ofSeconds(1));
    }
    table.verifyRows();
  }

  @ParameterizedTest
  @CsvSource({"range.replay-step", "flush.write-started"})
  @Tag("full")
  void healsRangesAfterRepeatedSeriesOfUnrelatedKills(String probe) throws IOException {
    table.splitRange("row-5");
    for (int round = 1; round <= 3; round++) {
      int maxDeathCount = 4 * round;
      table.moveAllRanges(table.findOwner("row"));
      table.putRows("row", 10);
      Cancellable kills = injectDefect(probe, Death.CRASH, maxDeathCount);
      cluster.getProcess(table.findOwner("row")).crash();
      for (int second = 0; second < 120 && deathCount < maxDeathCount; second++) {
        runWithSupervisor(Duration.ofSeconds(1));
      }
      assertThat(deathCount).isEqualTo(maxDeathCount);
      kills.cancel();

      table.verifyRows();
      assertThat(Duration.ofNanos(simulation.getNowNanos() - lastDeathNanos))
          .isLessThan(Duration.ofSeconds(40));
      cluster.getAdmin().awaitRecoveriesRetired();
    }
  }

  @Test
  void undeletesATableAfterTheReleaseOfItsIsolatedRange() throws IOException {
    Cancellable defect = injectDefect("range.replay-step", Death.ERROR, Integer.MAX_VALUE);
    cluster.getProcess(table.findOwner("row")).crash();
    runWithSupervisor(Duration.ofSeconds(20));
    defect.cancel();
    simulation.await(cluster.getClient().deleteTable(table.getName()));
    DeletedTableSelection selection =
        DeletedTableSelection.newBuilder().setTable(table.getName()).build();

    assertThatThrownBy(
            () -> cluster.getAdmin().call(AdminServiceGrpc.getUndeleteTableMethod(), selection))
        .hasMessageContaining("admin release");
    releaseRange();
    cluster.getAdmin().call(AdminServiceGrpc.getUndeleteTableMethod(), selection);

    table.verifyRows();
  }

  @Test
  void fencedServerExitsWhileItsEventThreadAndLogAreStuck() {
    String name = table.findOwner("row");
    SimulatedProcess server = cluster.getProcess(name);
    simulation.addProbeListener(
        (process, probe) -> {
          if (process.equals(server)
              && (probe.equals("range.opened") || probe.equals("wal.fenced"))) {
            process.sleep(Duration.ofDays(1));
          }
        });
    long openCount = simulation.getProbeCount("range.opened");
    cluster.getAdmin().startCall(AdminServiceGrpc.getSplitRangeMethod(), table.createSplit("m"));
    cluster.runUntil(() -> simulation.getProbeCount("range.opened") > openCount);
    cluster.getAdmin().fenceServer(name);
    simulation.runFor(Duration.ofSeconds(6));

    assertThat(server.getHaltReason()).contains("the server is fenced");
  }

  @ParameterizedTest
  @ValueSource(strings = {"range.replay-step", "flush.write-started"})
  void healsAfterFiveOwnersLostTheirNetwork(String probe) throws IOException {
    disconnectAtProbe(probe, 5);
    cluster.getProcess(table.findOwner("row")).crash();
    for (int second = 0; second < 300 && deathCount < 5; second++) {
      runWithSupervisor(Duration.ofSeconds(1));
    }
    runWithSupervisor(Duration.ofSeconds(20));

    assertThat(deathCount).isEqualTo(5);
    table.verifyRows();
    assertThat(simulation.getProbeCount("isolation.work-isolated")).isZero();
  }

  @Test
  void countsNoOwnerThatIsPartitionedOnlyFromTheControlRoles() throws IOException {
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.equals("flush.write-started") && deathCount < 5) {
            process.sleep(Duration.ofMillis(100));
            deathCount++;
            setControlRolesReachable(process.getHost(), false);
            process.addCrashListener(() -> setControlRolesReachable(process.getHost(), true));
            process.sleep(Duration.ofSeconds(50));
          }
        });

    cluster.getProcess(table.findOwner("row")).crash();
    runWithSupervisor(Duration.ofSeconds(90));

    assertThat(deathCount).isEqualTo(5);
    assertThat(simulation.getProbeCount("isolation.work-isolated")).isZero();
    table.verifyRows();
  }

  @Test
  @Tag("full")
  void reopensARangeWithoutTheOperatorAfterFiveUnrelatedKills() throws IOException {
    injectDefect("range.replay-step", Death.CRASH, 5);

    cluster.getProcess(table.findOwner("row")).crash();
    runWithSupervisor(Duration.ofMinutes(7));

    assertThat(deathCount).isEqualTo(5);
    table.verifyRows();
  }

  @Test
  @Tag("full")
  void refusesALargeWriteThatKilledTwoOwners() throws IOException {
    String value = "x".repeat(1 << 20);
    Cancellable defect = injectDefect("api.large-write-attempt", Death.CRASH, Integer.MAX_VALUE);

    assertThatThrownBy(() -> table.putRow("large", value)).hasMessageContaining("is isolated");
    assertThat(deathCount).isEqualTo(2);
    assertThat(table.findRange("row").getIsolatedWork()).contains("type=WRITE");
    table.putRow("small", "value");

    defect.cancel();
    runWithSupervisor(Duration.ofSeconds(35));
    table.putRow("large", value);
    table.verifyRows();
  }

  /** The probe stands for a defect that each retry of the write reaches. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/fatal-write-reaches-every-owner.md",
      withExceptions = AssertionError.class)
  void refusesASmallWriteThatKilledTwoOwners() {
    // The probe is under the range's lock, so the delay of injectDefect would block the simulation.
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.equals("token.duplicate") && deathCount < 3) {
            deathCount++;
            process.crash();
          }
        });
    cluster.getNetwork().injectFault("/WriteRows", NetworkFault.DROP_RESPONSE);

    CompletableFuture<Void> put = table.startPut("small", "x".repeat(512 << 10));
    while (!put.isDone()) {
      runWithSupervisor(Duration.ofSeconds(1));
    }

    checkState(deathCount >= 2, "deathCount=%s", deathCount);
    assertThat(deathCount).isEqualTo(2);
  }

  @Test
  void healsWithinTheLimitAfterFiveUnrelatedKills() {
    assertHealAfterFiveDeaths(Death.KILL);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/five-kills-isolate-range.md",
      withExceptions = AssertionError.class)
  void healsWithinTheLimitAfterFiveUnrelatedKillsWithoutExitNotices() {
    assertHealAfterFiveDeaths(Death.CRASH);
  }

  private void assertHealAfterFiveDeaths(Death death) {
    injectDefect("range.replay-step", death, 5);
    cluster.getProcess(table.findOwner("row")).crash();
    for (int second = 0; second < 300 && deathCount < 5; second++) {
      runWithSupervisor(Duration.ofSeconds(1));
    }
    checkState(deathCount == 5, "deathCount=%s", deathCount);

    runWithSupervisor(CheckReport.HEAL_LIMIT);

    assertThat(table.findRange("row").getState()).isEqualTo(RangeState.SERVING);
  }

  @Test
  @Tag("full")
  void isolatesARangeWhoseOwnersAreAlwaysKilled() {
    injectDefect("range.replay-step", Death.KILL, Integer.MAX_VALUE);
    cluster.getProcess(table.findOwner("row")).crash();

    runWithSupervisor(Duration.ofMinutes(4));

    assertThat(deathCount).isEqualTo(25);
    assertThat(table.findRange("row").getReport().getBlockingError()).contains("work=REPLAY");
  }

  private void setControlRolesReachable(String name, boolean isReachable) {
    cluster.getLockService().setHostReachable(name, isReachable);
    cluster.getCoordinatorNames().forEach(other -> cluster.setLinkOpen(name, other, isReachable));
  }

  private void disconnectAtProbe(String faultProbe, int maxDeathCount) {
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.equals(faultProbe) && deathCount < maxDeathCount) {
            process.sleep(Duration.ofMillis(100));
            String name = process.getHost();
            deathCount++;
            cluster.setNodeIsolated(name, true);
            simulation.schedule(Duration.ofSeconds(8), () -> cluster.setNodeIsolated(name, false));
            process.sleep(Duration.ofSeconds(10));
          }
        });
  }

  private Cancellable injectDefect(String defectProbe, Death death, int maxDeathCount) {
    return simulation.addProbeListener(
        (process, probe) -> {
          if (!probe.equals(defectProbe)) {
            return;
          }
          if (death != Death.ERROR) {
            process.sleep(Duration.ofMillis(100));
          }
          if (deathCount < maxDeathCount) {
            deathCount++;
            lastDeathNanos = simulation.getNowNanos();
            if (death == Death.ERROR) {
              throw new InjectedError(probe);
            }
            if (death == Death.KILL) {
              cluster.sendKillNotice(process);
            }
            process.crash();
          }
        });
  }

  private void runWithSupervisor(Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      simulation.runFor(Duration.ofSeconds(1));
      cluster.startStoppedNodes();
    }
  }

  private void releaseRange() {
    assertThat(
            cluster
                .getAdmin()
                .call(AdminServiceGrpc.getReleaseRangesMethod(), table.createSelection("row"))
                .getIsolationsList())
        .hasSize(1);
  }
}
