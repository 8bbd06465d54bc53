package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryEvent;
import io.froe.protocol.RecoveryEvent.Phase;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** When a server is fenced, and when it is spared. All times are simulated. */
final class LivenessTest {
  private final ControlPlane cluster = ControlPlane.startCluster(1, 5, 20, Map.of());
  private final StubServer victim = cluster.getServer(0);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void recoversCrashedServerBeforeItsLockExpires() {
    cluster.writeLog(victim, 3);

    getProcess(victim).crash();

    assertThat(cluster.awaitServing()).isLessThan(2);
    cluster.assertConverged();
    RecoveryStatus recovery = cluster.listRecoveries().get(0);
    assertThat(recovery.getEventsList().stream().map(RecoveryEvent::getPhase))
        .containsExactly(
            Phase.SUSPECTED,
            Phase.SEALED,
            Phase.DECLARED_DEAD,
            Phase.REASSIGNED,
            Phase.SPLIT,
            Phase.REPLAYED,
            Phase.RETIRED);
    assertThat(recovery.getEvents(2).getTimeMicros() - recovery.getEvents(1).getTimeMicros())
        .as("the wait for the read lease")
        .isGreaterThan(200_000);
    assertThat(recovery.getServingRangeCount()).isEqualTo(4);
    assertThat(cluster.listLiveServers()).extracting(ServerStatus::getRangeCount).containsOnly(5);
    // The deletion waits for the next write of the mirror.
    cluster.runSeconds(1);
    assertThat(cluster.hdfs.listFiles("/logs")).isEmpty();
  }

  @Test
  void keepsRangesThroughShortPause() {
    cluster.runSeconds(11);
    List<Long> epochs = listEpochs();

    getProcess(victim).pause();
    cluster.runSeconds(1.5);
    getProcess(victim).resume();
    cluster.runSeconds(20);

    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @Test
  void sparesNewServerThatPausesBeforeItHasItsLock() {
    cluster.runSeconds(11);
    cluster.locks.setNotificationDelay(
        cluster.awaitActiveCoordinator().getHost(), Duration.ofSeconds(5));
    SimulatedProcess newServer = getProcess(cluster.startServers(5, 1).get(0));

    newServer.pause();
    cluster.runSeconds(3);
    newServer.resume();

    assertNoServerFenced();
  }

  @Test
  void fencesSilentServerWhenItsLockExpires() {
    cluster.runSeconds(11);

    getProcess(victim).pause();

    assertThat(cluster.waitUntil(() -> cluster.getState(victim) == ServerState.DEAD))
        .isBetween(3.5, 5.5);
    getProcess(victim).resume();
    cluster.waitUntil(() -> victim.session.isFenced);
    cluster.assertConverged();
  }

  @Test
  void fencesServerThatHoldsItsLockAndSendsNoHeartbeats() {
    victim.session.isMuted = true;

    assertThat(cluster.waitUntil(() -> victim.session.isFenced)).isBetween(14.0, 17.0);
    cluster.assertConverged();
  }

  @Test
  void fencesServerThatCannotSyncItsLog() {
    victim.logStallMillis = 8000;

    assertThat(cluster.waitUntil(() -> victim.session.isFenced)).isBetween(6.0, 8.0);
    cluster.assertConverged();
  }

  @Test
  void sparesServersWhenMostCannotSync() {
    cluster.getRunningServers().subList(0, 3).forEach(server -> server.logStallMillis = 60_000);
    cluster.runSeconds(30);
    cluster.getServer(1).logStallMillis = 0;
    cluster.runSeconds(3);
    cluster.getRunningServers().forEach(server -> server.logStallMillis = 0);
    cluster.runSeconds(20);

    assertNoServerFenced();
  }

  @Test
  void sparesOnlyWriterDuringFileStoreOutage() {
    cluster.hdfs.getNodes().forEach(node -> node.kill());
    victim.logStallMillis = 60_000;
    cluster.runSeconds(30);
    cluster.hdfs.getNodes().forEach(node -> node.restart());
    cluster.runSeconds(3);
    victim.logStallMillis = 0;
    cluster.runSeconds(20);

    assertNoServerFenced();
  }

  @Test
  void sparesServersWhenTheCoordinatorReachesFewOfThem() {
    String host = cluster.awaitActiveCoordinator().getHost();
    for (StubServer server : cluster.getRunningServers().subList(0, 4)) {
      cluster.network.blockLink(getProcess(server).getHost(), host);
    }
    cluster.runSeconds(40);
    cluster.network.healAllLinks();
    cluster.runSeconds(20);

    assertNoServerFenced();
  }

  @Test
  void sparesServersAfterPauseOfTheCoordinator() {
    cluster.runSeconds(11);
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    cluster.locks.setHostReachable(getProcess(victim).getHost(), false);
    cluster.runSeconds(6);

    coordinator.pause();
    cluster.runSeconds(3);
    coordinator.resume();
    cluster.runSeconds(5);

    assertNoServerFenced();
  }

  @Test
  void sparesServersAfterOutageAndWipeOfTheLockService() {
    cluster.runSeconds(11);

    cluster.locks.setAvailable(false);
    cluster.runSeconds(30);
    cluster.locks.wipe();
    cluster.locks.setAvailable(true);
    cluster.runSeconds(20);
    cluster.locks.wipe();
    cluster.awaitActiveCoordinator().crash();
    cluster.runSeconds(20);

    assertNoServerFenced();
  }

  @Test
  void recoversCrashDuringOutageOfTheLockService() {
    cluster.locks.setAvailable(false);
    cluster.runSeconds(10);

    getProcess(victim).crash();

    cluster.assertConverged();
  }

  @Test
  void fencesMostServersAfterTheGracePeriod() {
    cluster.runSeconds(11);

    cluster.getRunningServers().subList(0, 3).forEach(server -> getProcess(server).pause());

    assertThat(cluster.awaitStatus(status -> status.getLiveServerCount() == 2))
        .isBetween(9.0, 12.0);
  }

  /** F40. */
  @Test
  void sparesServerThatRegistersLateWithNewCoordinator() {
    SimulatedProcess active = cluster.awaitActiveCoordinator();
    String standbyHost = active.getName().endsWith("0") ? "coordinator-1" : "coordinator-0";
    cluster.network.blockLink(getProcess(victim).getHost(), standbyHost);
    List<Long> epochs = listEpochs();

    active.crash();
    cluster.awaitActiveCoordinator();
    cluster.runSeconds(10);
    cluster.network.healAllLinks();

    assertNoServerFenced();
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  private List<Long> listEpochs() {
    return cluster.listRanges().stream()
        .map(RangeStatus::getRoute)
        .map(route -> route.getEpoch())
        .toList();
  }

  private void assertNoServerFenced() {
    cluster.assertConverged();
    assertThat(cluster.listRecoveries()).isEmpty();
  }
}
