package io.froe.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.HealthReport;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.Latency;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.protocol.PeerEvidence;
import io.froe.protocol.ProcessorEvidence;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Rounds of scripted evidence from 40 hosts, each with two servers and a DataNode. The values are
 * those of runs on virtual machines of four cores. The defaults describe one saturated host.
 */
final class BusyNodesTest {
  private static final int HOST_COUNT = 40;
  private static final int SERVER_COUNT = 2 * HOST_COUNT;
  private static final int PEER_LATENCY_MILLIS = 6;
  private static final String[] SLOW_NODES = {"server-3", "server-43", "datanode-3"};

  private final HealthView view =
      new HealthView(
          Settings.DEFAULTS.withValue(RuntimeSettings.HEARTBEAT_INTERVAL, "1s"),
          incarnation -> false,
          0);
  private long nowNanos = Duration.ofHours(1).toNanos();

  private IntPredicate isSlowHost = host -> host == 3;
  private final ProcessorEvidence.Builder slowProcessors = createProcessors(0.97, 0.18);
  private final ProcessorEvidence.Builder peerProcessors = createProcessors(0.55, 0.12);
  private int latencyMillis = 300;
  private int connectMillis = 2;
  private int failedConnectCount;
  private int lateConnectCount;
  private boolean isReplaying;
  private boolean isHung;

  BusyNodesTest() {
    Map<String, String> hostsByDataNode = new TreeMap<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      int host = index % HOST_COUNT;
      view.addServer(
          ServerAddress.newBuilder()
              .setIncarnation(index + 1L)
              .setName("server-" + index)
              .setEndpoint("host-" + host + ":" + (index + 1))
              .setRack("rack-" + host % 20)
              .build(),
          /* isNew= */ false);
      hostsByDataNode.put("datanode-" + host, "host-" + host);
    }
    view.setDataNodes(hostsByDataNode);
  }

  @Test
  void sparesASaturatedHostForAMinute() {
    assertThat(runRounds(60)).isEmpty();
    assertThat(runRounds(6)).contains(SLOW_NODES);
  }

  /** A server between two such hosts has several slow links, and is not at fault either. */
  @Test
  void sparesSaturatedHostsAndTheirNeighborsWhileTheyReplay() {
    isSlowHost = host -> host == 3 || host == 5 || host == 7;
    isReplaying = true;
    peerProcessors.setSaturation(0.8);

    assertThat(runRounds(100)).isEmpty();
  }

  @Test
  void sparesAServerThatRunsColdCodeOnAnUnsaturatedHost() {
    nowNanos = 0;
    slowProcessors.setSaturation(0.6).setProcessShare(0.25);

    assertThat(runRounds(110)).noneMatch(name -> name.startsWith("server-"));
    assertThat(runRounds(15)).contains("server-3");
  }

  @Test
  void sparesAServerThatWorksForTheRecoveryOfAnother() {
    slowProcessors.setProcessShare(0.07);
    runRounds(1);
    view.removeServer(21);

    assertThat(runRounds(25)).isEmpty();
    assertThat(runRounds(10)).contains(SLOW_NODES);
  }

  @ParameterizedTest
  @CsvSource({"950, 2, 0, 0", "400, 2, 0.7, 0", "400, 150, 0, 0", "400, 2, 0, 5"})
  void sparesASaturatedServerUntilAMassRecoveryEnds(
      int latencyMillis, int connectMillis, double pauseShare, int failedCount) {
    this.latencyMillis = latencyMillis;
    this.connectMillis = connectMillis;
    slowProcessors.setPauseShare(pauseShare);
    failedConnectCount = failedCount;
    lateConnectCount = failedCount / 5;
    view.setOpenRecoveryCount(SERVER_COUNT / 10 + 1);

    assertThat(runRounds(20)).noneMatch(name -> name.startsWith("server-"));
    view.setOpenRecoveryCount(SERVER_COUNT / 10);
    assertThat(runRounds(5)).contains("server-3");
  }

  @ParameterizedTest
  @CsvSource({"0.97, 0.18, 2500, 0", "0.97, 0.18, 6, 5", "0.97, 0.04, 300, 0", "0.6, 0.1, 300, 0"})
  void evictsAFaultyServerDuringAMassRecovery(
      double saturation, double share, int latencyMillis, int failedCount) {
    slowProcessors.setSaturation(saturation).setProcessShare(share);
    this.latencyMillis = latencyMillis;
    failedConnectCount = failedCount;
    view.setOpenRecoveryCount(SERVER_COUNT);

    assertThat(runRounds(5)).contains("server-3");
  }

  @Test
  void evictsAHostWhoseProcessorsOtherProgramsFill() {
    slowProcessors.setProcessShare(0.04);
    isReplaying = true;

    assertThat(runRounds(5)).containsExactlyInAnyOrder(SLOW_NODES);
  }

  @Test
  void evictsAPausedServerOfASaturatedHost() {
    slowProcessors.setPauseShare(0.7);

    assertThat(runRounds(5)).contains("server-3");
  }

  @Test
  void evictsASaturatedHostWithADelayedLink() {
    latencyMillis = 100;
    connectMillis = 100;

    assertThat(runRounds(5)).containsExactlyInAnyOrder(SLOW_NODES);
  }

  @Test
  void evictsASaturatedHostThatIsSlowerThanARecovery() {
    latencyMillis = 700;

    assertThat(runRounds(5)).containsExactlyInAnyOrder(SLOW_NODES);
  }

  @Test
  void evictsASlowHostAmongEquallySaturatedOnes() {
    peerProcessors.setSaturation(0.95);

    assertThat(runRounds(5)).containsExactlyInAnyOrder(SLOW_NODES);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, true", "2, 1, false", "5, 0, true", "5, 4, false"})
  void evictsASaturatedHostForLostConnectionAttemptsButNotForLateOnes(
      int failedCount, int lateCount, boolean isEvicted) {
    failedConnectCount = failedCount;
    lateConnectCount = lateCount;

    assertThat(runRounds(5).isEmpty()).isEqualTo(!isEvicted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsForASilentProcessOnlyIfAReplaySaturatedIt(boolean isReplaying) {
    this.isReplaying = isReplaying;
    slowProcessors.setProcessShare(0.3);
    runRounds(2);
    isHung = true;

    for (int second = 1; second <= (isReplaying ? 10 : 3); second++) {
      assertThat(view.takeVerdicts()).noneMatch(each -> each.action() == Verdict.Action.FENCE);
      runRound(Duration.ofSeconds(second));
    }

    assertThat(view.takeVerdicts()).anyMatch(each -> each.finding().cause() == Cause.PROCESS_HUNG);
  }

  private static ProcessorEvidence.Builder createProcessors(double saturation, double share) {
    return ProcessorEvidence.newBuilder().setSaturation(saturation).setProcessShare(share);
  }

  /** Returns the names of the nodes that were evicted. */
  private List<String> runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      runRound(Duration.ZERO);
    }
    return view.takeVerdicts().stream()
        .filter(verdict -> verdict.action() == Verdict.Action.EVICT)
        .map(verdict -> verdict.node().name())
        .toList();
  }

  private void runRound(Duration hangDuration) {
    nowNanos += HealthView.ROUND_DURATION.toNanos();
    for (int index = 0; index < SERVER_COUNT; index++) {
      if (!(isHung && isSlow(index))) {
        view.recordHeartbeat(
            index + 1L,
            Heartbeat.newBuilder().setNeedsScratchDisk(isReplaying).build(),
            1000,
            nowNanos);
        view.recordReport(createReport(index, hangDuration), nowNanos);
      }
    }
    view.advanceTime(LockView.UNREACHABLE, /* isElected= */ true, nowNanos);
  }

  private HealthReport createReport(int index, Duration hangDuration) {
    HealthReport.Builder report =
        HealthReport.newBuilder()
            .setIncarnation(index + 1L)
            .setSessionTimeoutMillis(4000)
            .setHostCpuLoad(0.45)
            .setCpuUsage(0.5)
            .setProcessors(isSlow(index) ? slowProcessors : peerProcessors);
    for (int distance = 1; distance <= 4; distance++) {
      int peer = (index + distance) % SERVER_COUNT;
      boolean isSlowLink = isSlow(index) || isSlow(peer);
      report.addPeers(
          PeerEvidence.newBuilder()
              .setIncarnation(peer + 1L)
              .setConnectCount(5)
              .setFailedConnectCount(isSlowLink ? failedConnectCount : 0)
              .setLateConnectCount(isSlowLink ? lateConnectCount : 0)
              .setMinConnectMicros(1000L * (isSlowLink ? connectMillis : 2))
              .setProcessSilenceMillis(isSlow(peer) ? hangDuration.toMillis() : 0)
              .setPings(createLatency(isSlowLink)));
      report
          .addPipelinesBuilder()
          .addDataNodes("datanode-" + peer % HOST_COUNT)
          .setSyncs(createLatency(isSlowLink));
    }
    return report.build();
  }

  private boolean isSlow(int serverIndex) {
    return isSlowHost.test(serverIndex % HOST_COUNT);
  }

  private Latency createLatency(boolean isSlow) {
    long millis = isSlow ? latencyMillis : PEER_LATENCY_MILLIS;
    return Latency.newBuilder().setCompletedCount(5).setTotalMicros(5000 * millis).build();
  }
}
