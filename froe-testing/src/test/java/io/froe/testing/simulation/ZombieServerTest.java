package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.log.LogSettings;
import io.froe.log.seal.LogSealer;
import io.froe.runtime.Cancellable;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that was declared dead still runs, and no message tells it so. */
class ZombieServerTest {
  private static final String ZOMBIE = "server-0";
  private static final String SURVIVOR = "server-1";

  private SimulatedCluster cluster;
  private SimulatedTable table;
  private SimulatedTable viaZombie;
  private SimulatedTable viaSurvivor;
  private long incarnation;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The writer never checks its directory in time, so only the fence stops its appends. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void serverThatKeepsAppendingLosesNoAcknowledgedWrite(long seed) throws IOException {
    startCluster(SimulatedCluster.createBuilder(seed).putSetting("log.file-size", "10MB"));
    cluster.suspendDirectoryChecks(ZOMBIE, incarnation);
    cluster.setControlPlaneReachable(ZOMBIE, false);
    cluster.runUntilProbe("wal.seal-renamed");

    long fenceNanos = cluster.getSimulation().getNowNanos() + Duration.ofMillis(600).toNanos();
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.FENCE_REPLICA
                        && cluster.getSimulation().getNowNanos() < fenceNanos
                    ? FileFault.FAIL_BEFORE
                    : null);

    int acknowledgedCount = 0;
    while (cluster.getSimulation().getProbeCount("recovery.death-durable") == 0) {
      CompletableFuture<Void> put = viaZombie.startPut("late-" + acknowledgedCount, "value");
      cluster.runUntil(put::isDone);
      if (put.isCompletedExceptionally()) {
        break;
      }
      acknowledgedCount++;
    }

    assertThat(acknowledgedCount).as("writes acknowledged after the rename").isPositive();
    cluster.getAdmin().awaitDeath(incarnation);
    assertThatIOException().isThrownBy(() -> viaZombie.putRow("after-death", "value"));
    viaSurvivor.deleteRow("late-" + acknowledgedCount);
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void serverWhoseFenceIsDelayedStopsBeforeItsDeath() throws IOException {
    startCluster(SimulatedCluster.createBuilder(7).putSetting("log.file-size", "10MB"));
    Cancellable fenceFailures = startSealWithFailingFences();
    viaZombie.putRow("row", "acknowledged during the seal");
    fenceFailures.cancel();

    cluster.runUntilProbe("recovery.death-durable");

    assertThatIOException().isThrownBy(() -> viaZombie.putRow("after-death", "value"));
    viaSurvivor.verifyRows();
  }

  /** HDFS never stops the writer, so only the expiry of its directory check does. */
  @Test
  void serverThatCannotBeFencedStopsBeforeItsDeath() throws IOException {
    startCluster(SimulatedCluster.createBuilder(7).putSetting("log.file-size", "10MB"));
    Cancellable fenceFailures = startSealWithFailingFences();
    viaZombie.putRow("row", "acknowledged during the seal");

    Duration validity = cluster.getSettings().get(LogSettings.DIRECTORY_CHECK_VALIDITY);
    cluster.getSimulation().runFor(LogSealer.addClockMargin(validity));

    assertThatIOException().isThrownBy(() -> viaZombie.putRow("after-expiry", "value"));
    assertThat(cluster.getSimulation().getProbeCount("recovery.death-durable")).isZero();
    fenceFailures.cancel();
    cluster.getAdmin().awaitDeath(incarnation);
    viaSurvivor.verifyRows();
  }

  /** P5 also covers a write that the server only forwards. */
  @Test
  void serverThatWasDeclaredDeadForwardsNothing() throws IOException {
    startCluster(SimulatedCluster.createBuilder(8));
    table.moveAllRanges(SURVIVOR);
    viaZombie.putRow("row", "forwarded");
    cluster.getHdfs().setHostReachable(ZOMBIE, false);
    cluster.getCoordinatorNames().forEach(name -> cluster.setLinkOpen(ZOMBIE, name, false));

    cluster.getAdmin().fenceServer(ZOMBIE);

    assertThatIOException().isThrownBy(() -> viaZombie.putRow("after-death", "value"));
    viaSurvivor.verifyRows();
  }

  /** The server keeps its lock and its heartbeats, and has no write that could stall. */
  @Test
  void serverWithoutAFileStoreIsReplacedUnderReadsAlone() throws IOException {
    startCluster(SimulatedCluster.createBuilder(10));
    cluster.getHdfs().setHostReachable(ZOMBIE, false);
    cluster.getSimulation().runFor(Duration.ofSeconds(1));

    table.verifyRows();

    assertThat(table.findOwner("")).isNotEqualTo(ZOMBIE);
  }

  /** F12. */
  @ParameterizedTest
  @ValueSource(strings = {"wal.roll", "wal.create-file", "wal.sync"})
  void serverPausedAtALogStepAcknowledgesNothingAfterItsDeath(String probe) throws IOException {
    startCluster(SimulatedCluster.createBuilder(4));
    SimulatedProcess zombie = cluster.getProcess(ZOMBIE);
    var trigger =
        cluster
            .getSimulation()
            .addProbeListener(
                (process, name) -> {
                  if (process == zombie && name.equals(probe)) {
                    zombie.pause();
                  }
                });
    for (int index = 0; !zombie.isPaused(); index++) {
      CompletableFuture<Void> put = viaZombie.startPut("row", "x".repeat(2000) + index);
      cluster.runUntil(() -> put.isDone() || zombie.isPaused());
    }
    trigger.cancel();
    cluster.suspendDirectoryChecks(ZOMBIE, incarnation);
    cluster.setControlPlaneReachable(ZOMBIE, false);
    cluster.getAdmin().awaitDeath(incarnation);
    CompletableFuture<Void> latePut = viaZombie.startPut("after-death", "value");

    zombie.resume();

    cluster.runUntil(latePut::isDone);
    assertThat(latePut).isCompletedExceptionally();
    viaSurvivor.deleteRow("row");
    table.verifyRowsAcrossPowerLoss();
  }

  /** F15 and H6: the old owner has the row in memory, and reaches only its client. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "200ms", "8s"})
  void isolatedOwnerNeverReturnsTheOldValue(String readLease) throws IOException {
    startCluster(SimulatedCluster.createBuilder(5).putSetting("log.read-lease", readLease));
    viaZombie.putRow("row", "old");
    cluster.setControlPlaneReachable(ZOMBIE, false);
    cluster.getHdfs().setHostReachable(ZOMBIE, false);

    viaSurvivor.putRow("row", "new");
    CompletableFuture<Optional<String>> read = viaZombie.startGet("row");

    cluster.runUntil(read::isDone);
    assertThat(read).isCompletedExceptionally();
    assertThat(viaSurvivor.getRow("row")).contains("new");
  }

  /** H6: the log is sealed long before the old owner's lease expires. */
  @Test
  void newOwnerWaitsForTheLeaseOfTheOldOne() throws IOException {
    startCluster(SimulatedCluster.createBuilder(9).putSetting("log.read-lease", "10s"));
    viaZombie.putRow("row", "old");
    cluster.setControlPlaneReachable(ZOMBIE, false);
    cluster.getHdfs().setHostReachable(ZOMBIE, false);
    assertThat(viaZombie.getRow("row")).contains("old");

    cluster.getAdmin().fenceServer(ZOMBIE);
    viaSurvivor.putRow("row", "new");

    assertThatIOException().isThrownBy(() -> viaZombie.getRow("row"));
  }

  /** H6: the lease was valid when the read began, and has expired when its data arrives. */
  @Test
  void leaseIsCheckedAfterTheRead() throws IOException {
    startCluster(SimulatedCluster.createBuilder(6));
    viaZombie.putRow("row", "old");
    table.flushRanges("");
    Breakpoint slowRead = cluster.getHdfs().addBreakpoint(FileOperation.READ, ".sst");
    viaZombie.putRow("other", "renews the lease");
    CompletableFuture<Optional<String>> read = viaZombie.startGet("row");
    cluster.runUntil(slowRead::isReached);
    cluster.suspendDirectoryChecks(ZOMBIE, incarnation);
    cluster.setControlPlaneReachable(ZOMBIE, false);
    viaSurvivor.putRow("row", "new");

    slowRead.resume();

    cluster.runUntil(read::isDone);
    assertThat(read).isCompletedExceptionally();
  }

  private Cancellable startSealWithFailingFences() throws IOException {
    Cancellable fenceFailures =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) ->
                    operation == FileOperation.FENCE_REPLICA ? FileFault.FAIL_BEFORE : null);
    cluster.getHdfs().setNameNodeReachable(ZOMBIE, false);
    cluster.setControlPlaneReachable(ZOMBIE, false);
    cluster.runUntilProbe("wal.fence-file");
    return fenceFailures;
  }

  private void startCluster(SimulatedCluster.Builder builder) throws IOException {
    cluster = builder.startCluster();
    table = cluster.createTable();
    table.moveAllRanges(ZOMBIE);
    table.putRows("backlog", 40);
    viaZombie = table.routeThrough(ZOMBIE);
    viaSurvivor = table.routeThrough(SURVIVOR);
    incarnation = cluster.getAdmin().findIncarnation(ZOMBIE);
  }
}
