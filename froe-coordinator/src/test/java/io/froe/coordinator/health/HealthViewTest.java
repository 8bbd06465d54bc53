package io.froe.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.HealthReport;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.Latency;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds of scripted evidence from 400 servers and 400 DataNodes. */
final class HealthViewTest {
  private static final int HOST_COUNT = 400;
  private static final int RACK_COUNT = 20;

  private final HealthView view = new HealthView(Settings.DEFAULTS, incarnation -> false, 0);
  private final Random random = new Random(1);
  private long nowNanos;
  private double slowHostCpuUsage = 1;
  private boolean hasCostlyWork;
  private Consumer<HealthReport.Builder> reportEditor = report -> {};

  HealthViewTest() {
    Map<String, String> hostsByDataNode = new TreeMap<>();
    for (int host = 0; host < HOST_COUNT; host++) {
      view.addServer(
          ServerAddress.newBuilder()
              .setIncarnation(host + 1L)
              .setName("server-" + host)
              .setEndpoint("host-" + host + ":1")
              .setRack("rack-" + host % RACK_COUNT)
              .build(),
          /* isNew= */ false);
      hostsByDataNode.put("datanode-" + host, "host-" + host);
    }
    view.setDataNodes(hostsByDataNode);
  }

  @Test
  @Tag("full")
  void evictsEveryDataNodeOfAPartitionedMinority() {
    // Three hosts of eight have no connection with any of the others.
    IntPredicate isPartitioned = host -> host % 8 % 3 == 0;
    reportEditor =
        report ->
            report
                .getPeersBuilderList()
                .forEach(
                    peer ->
                        peer.setFailedConnectCount(
                            isPartitioned.test((int) report.getIncarnation() - 1)
                                    != isPartitioned.test((int) peer.getIncarnation() - 1)
                                ? 5
                                : 0));

    assertThat(runRounds(8, host -> false))
        .containsAll(
            IntStream.range(0, HOST_COUNT)
                .filter(isPartitioned)
                .mapToObj(host -> "datanode-" + host)
                .toList());
  }

  @Test
  @Tag("full")
  void evictsExactlyTheNodesOfSlowRack() {
    List<String> evictedNames = runRounds(8, host -> host % RACK_COUNT == 7);

    assertThat(evictedNames)
        .hasSize(40)
        .allMatch(name -> Integer.parseInt(name.replaceFirst(".*-", "")) % RACK_COUNT == 7);
  }

  @Test
  @Tag("full")
  void evictsNoNodeWhenHalfOfTheHostsAreSlow() {
    assertThat(runRounds(8, host -> host % RACK_COUNT < 10)).isEmpty();
  }

  @Test
  void sparesSlowServerOnlyWhileItRunsCostlyRequests() {
    hasCostlyWork = true;
    assertThat(runRounds(8, host -> host == 3)).doesNotContain("server-3");

    hasCostlyWork = false;
    assertThat(runRounds(8, host -> host == 3)).contains("server-3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evictsServerWithAClosedPortUnlessItIsStopping(boolean isStopping) {
    reportEditor =
        report ->
            report
                .setIsStopping(isStopping && report.getIncarnation() == 4)
                .getPeersBuilderList()
                .stream()
                .filter(peer -> peer.getIncarnation() == 4)
                .forEach(peer -> peer.setFailedConnectCount(peer.getConnectCount()));

    assertThat(runRounds(8, host -> false).contains("server-3")).isEqualTo(!isStopping);
  }

  @Test
  void sparesSlowServerThatUsesMuchMoreProcessorTime() {
    slowHostCpuUsage = 8;

    assertThat(runRounds(8, host -> host == 3)).doesNotContain("server-3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fencesServerWithOldLogRecordsOnlyIfItsLogDoesNotAdvance(boolean isAdvancing) {
    for (int round = 0; round < 10; round++) {
      view.recordHeartbeat(
          1, Heartbeat.newBuilder().setLogStallMillis(8000).build(), 1000, nowNanos);
      view.recordReport(
          createReport(0, host -> false).toBuilder().setHasLogAdvanced(isAdvancing).build(),
          nowNanos);
      view.recordTrialFile(/* isSynced= */ true);
      nowNanos += HealthView.ROUND_DURATION.toNanos();
      view.advanceTime(LockView.UNREACHABLE, /* isElected= */ true, nowNanos);
    }

    assertThat(view.takeVerdicts().isEmpty()).isEqualTo(isAdvancing);
  }

  @ParameterizedTest
  @CsvSource({
    "1, EVICTED, 1, HEALTHY, false",
    "1, HEALTHY, 1, EVICTED, false",
    "1, HEALTHY, 2, EVICTED, true",
    "2, EVICTED, 1, HEALTHY, true"
  })
  void continuesTheLatestVerdictOfAnEarlierTerm(
      int firstCount,
      NodeHealth.State firstState,
      int secondCount,
      NodeHealth.State secondState,
      boolean isEvictionExpected) {
    reportEarlierVerdict(firstCount, firstState);
    reportEarlierVerdict(secondCount, secondState);

    assertThat(view.getEvictedIncarnations().contains(4L)).isEqualTo(isEvictionExpected);
  }

  @Test
  void keepsItsOwnEvictionAgainstVerdictsOfAnEarlierTerm() {
    assertThat(runRounds(8, host -> host == 3)).contains("server-3");

    reportEarlierVerdict(2, NodeHealth.State.HEALTHY);

    assertThat(view.getEvictedIncarnations()).contains(4L);
  }

  private void reportEarlierVerdict(int evictionCount, NodeHealth.State state) {
    HealthReport.Builder report = HealthReport.newBuilder().setIncarnation(1);
    report
        .addEarlierVerdictsBuilder()
        .setRole(NodeHealth.Role.SERVER)
        .setName("server-3")
        .setState(state)
        .setEvictionCount(evictionCount);
    view.recordReport(report.build(), nowNanos);
  }

  /** Returns the names of the nodes that were evicted. */
  private List<String> runRounds(int roundCount, IntPredicate isSlow) {
    for (int round = 0; round < roundCount; round++) {
      for (int host = 0; host < HOST_COUNT; host++) {
        view.recordHeartbeat(host + 1L, Heartbeat.getDefaultInstance(), 1000, nowNanos);
        view.recordReport(createReport(host, isSlow), nowNanos);
      }
      nowNanos += HealthView.ROUND_DURATION.toNanos();
      view.advanceTime(LockView.UNREACHABLE, /* isElected= */ true, nowNanos);
    }
    return view.takeVerdicts().stream()
        .filter(verdict -> verdict.action() == Verdict.Action.EVICT)
        .map(verdict -> verdict.node().name())
        .toList();
  }

  private HealthReport createReport(int host, IntPredicate isSlow) {
    HealthReport.Builder report =
        HealthReport.newBuilder()
            .setIncarnation(host + 1L)
            .setSessionTimeoutMillis(4000)
            .setHasCostlyWork(hasCostlyWork)
            .setCpuUsage(isSlow.test(host) ? slowHostCpuUsage : 1);
    List<Integer> peers =
        IntStream.rangeClosed(1, 4).mapToObj(distance -> (host + distance) % HOST_COUNT).toList();
    for (int peer : peers) {
      report
          .addPeersBuilder()
          .setIncarnation(peer + 1L)
          .setConnectCount(5)
          .setPings(drawLatency(isSlow.test(host) || isSlow.test(peer)));
    }
    List<Integer> pipeline = peers.subList(0, 3);
    report
        .addPipelinesBuilder()
        .addAllDataNodes(pipeline.stream().map(peer -> "datanode-" + peer).toList())
        .setSyncs(drawLatency(isSlow.test(host) || pipeline.stream().anyMatch(isSlow::test)));
    reportEditor.accept(report);
    return report.build();
  }

  private Latency drawLatency(boolean isSlow) {
    long micros = 1000 + random.nextInt(8000) + (isSlow ? 100_000L : 0);
    return Latency.newBuilder().setCompletedCount(5).setTotalMicros(5 * micros).build();
  }
}
