package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RecoveryStatus;
import io.froe.runtime.Cancellable;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An owner crashes while its ready standby cannot sync its own log, or servers are late. */
class StalledStandbyTest extends StandbyTestBase {
  @Test
  void splitsOnlyTheEndOfTheLogAfterAStallOfOneSecond() throws IOException {
    RecoveryStatus recovery = crashOwnerAfterStall(Duration.ofSeconds(1));

    assertThat(recovery.getSplitBytes()).isLessThan(recovery.getLogBytes() / 2);
  }

  @Test
  void splitsOnlyTheEndOfTheLogAfterAStallOfThreeSeconds() throws IOException {
    RecoveryStatus recovery = crashOwnerAfterStall(Duration.ofSeconds(3));

    assertThat(recovery.getSplitBytes())
        .as("splitBytes of logBytes=%d", recovery.getLogBytes())
        .isLessThan(recovery.getLogBytes() / 2);
  }

  @Test
  void awaitsAStandbyWhoseHeartbeatIsLate() throws IOException {
    startCluster(createBuilder());
    writeBacklog();
    SimulatedProcess standby = cluster.getProcess(findStandby(""));

    standby.pause();
    simulation.runFor(Duration.ofMillis(1600));
    cluster.getProcess(OWNER).crash();
    simulation.runFor(Duration.ofMillis(500));
    standby.resume();

    table.verifyRows();
    assertThat(table.findOwner("")).isEqualTo(standby.getName());
  }

  @Test
  void recoversASmallLogWithoutAStandbyThatStaysLate() throws IOException {
    startCluster(createBuilder());
    writeBacklog();
    String standby = findStandby("");
    cluster.getNetwork().blockLink(standby, cluster.awaitActiveCoordinator().getName());
    simulation.runFor(Duration.ofSeconds(2));
    long startNanos = simulation.getNowNanos();

    cluster.getProcess(OWNER).crash();
    cluster.runUntilProbe("assignment.standby-awaited");
    cluster.runUntilProbe("catalog.mirror-log-written");

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(2600));
    assertThat(table.findOwner("")).isNotIn(OWNER, standby);
    table.verifyRows();
  }

  @Test
  void newCoordinatorAssignsToAStandbyBeforeAllServersHaveReconnected() throws IOException {
    startCluster(createBuilder());
    writeBacklog();
    String standby = findStandby("");
    cluster.createTable().moveAllRanges(standby);
    String lateServer =
        cluster.getServerNames().stream()
            .filter(name -> !name.equals(OWNER) && !name.equals(standby))
            .findFirst()
            .orElseThrow();
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    cluster.getCoordinatorNames().forEach(name -> cluster.getNetwork().blockLink(lateServer, name));
    cluster.getProcess(OWNER).crash();
    cluster.runUntilProbe("recovery.fencing-durable");
    coordinator.crash();
    cluster.awaitActiveCoordinator();

    simulation.runFor(Duration.ofSeconds(1));
    cluster.getNetwork().healAllLinks();

    assertThat(table.findOwner("")).isEqualTo(standby);
    table.verifyRows();
  }

  /** The stall ends 500 ms after the crash. */
  private RecoveryStatus crashOwnerAfterStall(Duration stall) throws IOException {
    startCluster(createBuilder());
    SimulatedTable otherTable = cluster.createTable();
    writeBacklog();
    SimulatedProcess standby = cluster.getProcess(findStandby(""));
    otherTable.moveAllRanges(standby.getName());
    writeBacklog();
    checkState(findStandby("").equals(standby.getName()), "the move has changed the standby");

    Cancellable syncFault =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) ->
                    process.equals(standby) && operation == FileOperation.SYNC
                        ? FileFault.FAIL_BEFORE
                        : null);
    var stalledWrite = otherTable.startPut("row", "value");
    simulation.runFor(stall);
    cluster.getProcess(OWNER).crash();
    simulation.runFor(Duration.ofMillis(500));
    syncFault.cancel();

    simulation.await(stalledWrite);
    cluster.getAdmin().awaitRecoveriesRetired();
    checkState(standby.isAlive(), "standby=%s was fenced", standby);
    return cluster.getAdmin().listRecoveries().get(0);
  }
}
