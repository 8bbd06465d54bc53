package io.froe.daemon.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.coordinator.admin.TermCondition;
import io.froe.coordinator.session.ClusterTime;
import io.froe.hdfs.client.HdfsStatus;
import io.froe.protocol.ClusterProblem;
import io.froe.protocol.ClusterProblem.Cause;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.ClusterVerdict.Level;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.RollupCondition;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerCondition;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class VerdictBuilderTest {
  private ClusterTime.Condition time =
      new ClusterTime.Condition(Duration.ZERO, Duration.ZERO, Duration.ZERO);
  private static final ServerCondition WORKING =
      ServerCondition.newBuilder().setLogStallMillis(900).build();
  private static final ServerCondition STOPPED =
      ServerCondition.newBuilder().setLogStallMillis(10_000).build();

  private final VerdictBuilder builder = new VerdictBuilder("coordinator-0");
  private int connectedServerCount = 2;
  private boolean hasScannedAllFiles = true;

  @Test
  void ignoresMovingRangeAndShortStall() {
    addTerm(9, Duration.ofSeconds(1), List.of());
    builder.addServers(Map.of("a", WORKING, "b", WORKING), /* isComplete= */ true);
    assertVerdict(Level.HEALTHY);
  }

  @ParameterizedTest
  @CsvSource({
    "600000, 60000, ''",
    "601000, 0, 'Rollups lag or fail: hourly (601 s behind; no stream).'",
    "7000, 60001, 'Rollups lag or fail: hourly (7 s behind; no stream).'"
  })
  void reportsTheWorstShardsOfARollup(long lagMillis, long failureMillis, String expectedText) {
    RollupCondition hourly = RollupCondition.newBuilder().setTable("hourly").build();
    builder.addRollups(
        Stream.of(
                hourly.toBuilder().setLagMillis(lagMillis),
                hourly.toBuilder().setError("no stream").setFailureMillis(failureMillis),
                hourly.toBuilder().setLagMillis(1),
                hourly.toBuilder().setTable("daily").setLagMillis(2))
            .map(rollup -> WORKING.toBuilder().addRollups(rollup).build())
            .toList());

    ClusterVerdict verdict = builder.buildVerdict();
    assertThat(verdict.getRollupsList())
        .map(RollupCondition::getLagMillis)
        .containsExactly(2L, lagMillis);
    assertThat(verdict.getLevel())
        .isEqualTo(expectedText.isEmpty() ? Level.HEALTHY : Level.DEGRADED);
    assertThat(verdict.getProblemsList())
        .map(ClusterProblem::getDescription)
        .allMatch(expectedText::equals);
  }

  @Test
  void reportsRangeThatStaysUnavailable() {
    addTerm(9, Duration.ofSeconds(5), List.of());
    assertVerdict(Level.CRITICAL, Cause.RANGES_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsRangesOfAnEarlierTermAtOnce(int serverCount) {
    connectedServerCount = serverCount;
    addTerm(4, /* unavailableDuration= */ null, List.of());
    assertVerdict(Level.CRITICAL, Cause.RANGES_UNAVAILABLE);
  }

  @Test
  void ignoresMovingRangeBesideADisconnectedServer() {
    connectedServerCount = 1;
    addTerm(9, Duration.ofSeconds(1), List.of());
    assertVerdict(Level.HEALTHY);
  }

  @Test
  void countsRangesOfAServerThatCannotLogAsNotServing() {
    addTerm(10, Duration.ZERO, List.of());
    builder.addServers(Map.of("a", STOPPED, "b", WORKING), /* isComplete= */ true);

    assertThat(builder.buildVerdict().getCoordinator().getServingRangeCount()).isEqualTo(7);
    assertThat(builder.buildVerdict().getProblems(0).getDescription())
        .isEqualTo("Servers cannot sync their logs, so 3 ranges do not serve: a.");
  }

  @Test
  void reportsBlockedRecoveryAtOnceWithItsError() {
    addTerm(
        9,
        Duration.ZERO,
        List.of(
            RecoveryStatus.newBuilder()
                .setServer(ServerAddress.newBuilder().setName("server-3").setIncarnation(7))
                .setBlockingError("no replica of 100%")
                .build()));
    assertVerdict(Level.CRITICAL, Cause.RECOVERY_BLOCKED, Cause.RANGES_UNAVAILABLE);
    assertThat(builder.buildVerdict().getProblems(0).getDescription())
        .isEqualTo("Recoveries are blocked: server-3 (no replica of 100%).");
  }

  @ParameterizedTest
  @CsvSource({
    "6, 'stop after 630 s without one.'",
    "5, 'stop after 20 s without one if an upgrade is not finalized, otherwise after 630 s.'",
    "0, 'stop after 20 s without one if an upgrade is not finalized, otherwise after 630 s.'"
  })
  void statesDurationAfterWhichRequestsNeedNameNode(int knownVersion, String expectedText) {
    ClusterVersion version = new ClusterVersion();
    version.acceptNumber(knownVersion);
    builder.addNameNodeSilence(
        Duration.ofSeconds(6), VerdictBuilder.describeStopDelay(Settings.DEFAULTS, version));
    assertThat(builder.buildVerdict().getProblems(0).getDescription())
        .contains("for 6 s", expectedText);
  }

  @Test
  void isDownWithOpenRangesAndNamesRootCauseFirst() {
    addTerm(10, Duration.ZERO, List.of());
    builder.addServers(Map.of("a", STOPPED, "b", STOPPED), /* isComplete= */ true);
    builder.addHdfsStatus(new HdfsStatus(false, 100, 10, 90, 2, List.of(), List.of("c:1", "d:1")));
    assertVerdict(Level.DOWN, Cause.TOO_FEW_DATANODES, Cause.WRITES_STOPPED, Cause.DATANODE_DOWN);
  }

  @Test
  void isNotDownWhileConnectedServerHasNotReported() {
    addTerm(10, Duration.ZERO, List.of());
    builder.addServers(Map.of("a", STOPPED), /* isComplete= */ false);
    assertVerdict(Level.CRITICAL, Cause.LOG_STALLED);
  }

  @Test
  void missesServersOnlyAfterTheyHadTimeToReport() {
    builder.addMissingCoordinator("it is taking over");
    builder.addServers(Map.of(), /* isComplete= */ false);
    assertVerdict(Level.CRITICAL, Cause.NO_COORDINATOR);
    builder.addServers(Map.of(), /* isComplete= */ true);
    assertVerdict(Level.DOWN, Cause.NO_COORDINATOR, Cause.NO_SERVER);
  }

  @Test
  void isDegradedAfterTakeoverUntilAKnownStandbyReports() {
    addTerm(10, Duration.ZERO, List.of());
    builder.addMissingStandby(/* isComplete= */ false);
    assertVerdict(Level.DEGRADED, Cause.NO_STANDBY_COORDINATOR);
  }

  @Test
  void missesStandbyDuringTakeoverOnlyAfterItHadTimeToReport() {
    builder.addMissingCoordinator("it is taking over");
    builder.addMissingStandby(/* isComplete= */ false);
    assertVerdict(Level.CRITICAL, Cause.NO_COORDINATOR);
    builder.addMissingStandby(/* isComplete= */ true);
    assertVerdict(Level.CRITICAL, Cause.NO_COORDINATOR, Cause.NO_STANDBY_COORDINATOR);
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLICA_DEFICIT", "LAST_REPLICA"})
  void keepsDeficitOfAnEarlierTermUntilTheFirstScan(Cause cause) {
    ClusterProblem deficit = Problems.createProblem(cause, "deficit");
    ClusterVerdict earlierVerdict =
        ClusterVerdict.newBuilder()
            .addProblems(deficit)
            .addProblems(Problems.createProblem(Cause.DISK_FULL, "full"))
            .build();
    builder.addEarlierDeficits(addTerm(10, Duration.ZERO, List.of()), earlierVerdict);
    assertVerdict(Level.HEALTHY);

    hasScannedAllFiles = false;
    TermCondition term = addTerm(10, Duration.ZERO, List.of());
    builder.addEarlierDeficits(term, ClusterVerdict.getDefaultInstance());
    assertVerdict(Level.HEALTHY);
    builder.addEarlierDeficits(term, earlierVerdict);
    assertVerdict(deficit.getLevel(), cause);
  }

  @Test
  void judgesOnlySpaceOfHdfsThatHidesItsDataNodes() {
    builder.addHdfsStatus(new HdfsStatus(false, 100, 90, 10, 0, List.of(), List.of()));
    assertVerdict(Level.DEGRADED, Cause.LOW_SPACE);
  }

  @Test
  void namesTheFullDisksOfDataNodesAndOtherNodes() {
    builder.addHdfsStatus(new HdfsStatus(false, 100, 10, 90, 4, List.of("c:1"), List.of()));
    builder.addFullDisks(List.of("server-0"));

    assertVerdict(Level.DEGRADED, Cause.DISK_FULL);
    assertThat(builder.buildVerdict().getProblems(0).getDescription()).contains("c:1, server-0");
  }

  /** Open logs have reserved all but 300 MB of each disk: room for a data block, but no segment. */
  @Test
  void namesTheLackOfSpaceForALogFile() {
    addTerm(10, Duration.ZERO, List.of());
    builder.addServers(Map.of("a", STOPPED, "b", WORKING), /* isComplete= */ true);
    builder.addHdfsStatus(
        new HdfsStatus(false, 24L << 30, 30L << 20, 900L << 20, 3, List.of(), List.of()));

    assertThat(builder.buildVerdict().getProblemsList())
        .map(ClusterProblem::getCause)
        .containsAnyOf(Cause.LOW_SPACE, Cause.DISK_FULL, Cause.TOO_FEW_DATANODES);
  }

  @Test
  void boundsListOfNames() {
    builder.addNodes(Cause.SERVER_DOWN, "Failed", Collections.nCopies(400, "s"));
    assertThat(builder.buildVerdict().getProblems(0).getDescription())
        .isEqualTo("Failed: s, s, s, s, s and 395 more.");
  }

  @Test
  void omitsRemoteStackTrace() {
    builder.addMissingCoordinator("no replica\n\tat DataNode.read");
    assertThat(builder.buildVerdict().getProblems(0).getDescription()).endsWith("no replica");
  }

  @ParameterizedTest
  @CsvSource({
    "5,0,0,CRITICAL,NO_CLUSTER_TIME",
    "0,61,0,CRITICAL,NO_CLUSTER_TIME",
    "0,0,3601,DEGRADED,RETENTION_LAG"
  })
  void reportsAMissingOrLaggingTime(
      int unconfirmedSeconds, int regressionSeconds, int lagSeconds, Level level, Cause cause) {
    time =
        new ClusterTime.Condition(
            Duration.ofSeconds(unconfirmedSeconds),
            Duration.ofSeconds(regressionSeconds),
            Duration.ofSeconds(lagSeconds));
    addTerm(10, Duration.ZERO, List.of());
    assertVerdict(level, cause);
  }

  @CanIgnoreReturnValue
  private TermCondition addTerm(
      int servingRangeCount,
      @Nullable Duration unavailableDuration,
      List<RecoveryStatus> recoveries) {
    CoordinatorStatus status =
        CoordinatorStatus.newBuilder()
            .setLiveServerCount(2)
            .setConnectedServerCount(connectedServerCount)
            .setRangeCount(10)
            .setServingRangeCount(servingRangeCount)
            .build();
    TermCondition term =
        new TermCondition(
            status,
            DurabilityReport.getDefaultInstance(),
            hasScannedAllFiles,
            Duration.ZERO,
            Optional.ofNullable(unavailableDuration),
            Map.of("a", 3, "b", 7),
            recoveries,
            /* awaitedHosts= */ List.of(),
            List.of(),
            List.of(),
            List.of(),
            time);
    builder.addTerm(term, "host:1");
    return term;
  }

  private void assertVerdict(Level expectedLevel, Cause... expectedCauses) {
    ClusterVerdict verdict = builder.buildVerdict();
    assertThat(verdict.getLevel()).isEqualTo(expectedLevel);
    assertThat(verdict.getProblemsList())
        .extracting(ClusterProblem::getCause)
        .containsExactly(expectedCauses);
  }
}
