package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.Mutation;
import io.froe.protocol.AcceptTimeRequest;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.TimeReport;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.Simulation;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import io.grpc.Status.Code;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All clocks are a year ahead for a while, under a table with a max-age of 30 days. */
final class RetentionTimeTest {
  private static final Duration JUMP = Duration.ofDays(365);

  private enum Event {
    NONE,
    OWNER_CRASH,
    MOVE,
    TAKEOVER,
    POWER_LOSS,
    RULE_CHANGE,
    TIME_RANGE_DELETE
  }

  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final AgedTable table = new AgedTable(cluster);

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofDays(30));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "NONE,5",
    "OWNER_CRASH,0",
    "MOVE,0",
    "TAKEOVER,0",
    "POWER_LOSS,0",
    "RULE_CHANGE,0",
    "TIME_RANGE_DELETE,0"
  })
  @Tag("full")
  void keepsCellsThroughAJumpOfAllClocks(Event event, int staggerSeconds) throws IOException {
    setClocks(JUMP, Duration.ofSeconds(staggerSeconds));
    injectEvent(event);
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    table.compactRanges();
    setClocks(Duration.ZERO, Duration.ZERO);

    assertThat(table.readPresence("server-1", "a")).contains(true);
    assertThat(table.readPresence("server-1", "z")).contains(true);
  }

  @ParameterizedTest
  @CsvSource({"NONE,0", "NONE,5", "OWNER_CRASH,0", "TAKEOVER,0", "POWER_LOSS,0"})
  void hidesNoCellAfterAJumpOfRunningClocksUntilItIsAccepted(Event event, int staggerSeconds)
      throws IOException {
    setClocks(JUMP, Duration.ofSeconds(staggerSeconds));
    injectEvent(event);
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    assertThat(table.readPresence("server-1", "a")).contains(true);

    cluster.getAdmin().acceptTime();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(table.readPresence("server-1", "a")).contains(false);
  }

  @Test
  void hidesNoCellAfterSuccessiveStepsOfUnderAMinute() throws IOException {
    stepClocksPastTheMaxAge(/* pause= */ Duration.ZERO);

    assertThat(table.readPresence("server-1", "a")).contains(true);
  }

  @Test
  void hidesNoCellAfterStepsThatTheRetentionTimeHasFollowed() throws IOException {
    stepClocksPastTheMaxAge(/* pause= */ Duration.ofSeconds(45));

    assertThat(table.readPresence("server-1", "a")).contains(true);
  }

  @Test
  @Tag("full")
  void addsUpStepsAcrossTakeovers() throws IOException {
    assertThat(table.awaitCode(table.startRuleChange(Duration.ofSeconds(6 * 60 + 150))))
        .isEqualTo(Code.OK);
    for (int stepCount = 1; stepCount <= 6; stepCount++) {
      setClocks(Duration.ofSeconds(50L * stepCount), Duration.ZERO);
      cluster.awaitActiveCoordinator().crash();
      cluster.startStoppedNodes();
      simulation.runFor(Duration.ofSeconds(45));
    }
    assertThat(table.readPresence("server-1", "a")).contains(true);

    setClocks(Duration.ZERO, Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(table.awaitCode(table.startRuleChange(Duration.ofDays(60)))).isEqualTo(Code.OK);
  }

  @Test
  @Tag("full")
  void needsNoOperatorForStepsThatAreCorrected() throws IOException {
    for (int offsetSeconds : new int[] {40, 0, -40, 0, 45, 5, 50}) {
      setClocks(Duration.ofSeconds(offsetSeconds), Duration.ZERO);
      simulation.runFor(Duration.ofSeconds(40));
    }

    assertThat(table.awaitCode(table.startRuleChange(Duration.ofDays(60)))).isEqualTo(Code.OK);
  }

  /** The sum is 60.5 s without the decay, which takes 1 s of it in each 2,000 s. */
  @ParameterizedTest
  @CsvSource({"60,FAILED_PRECONDITION", "1400,OK"})
  @Tag("full")
  void subtractsTheDriftFromTheSumOfSteps(int pauseSeconds, Code expectedCode) throws IOException {
    setClocks(Duration.ofSeconds(31), Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(pauseSeconds));
    setClocks(Duration.ofMillis(60_500), Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(table.awaitCode(table.startRuleChange(Duration.ofDays(60)))).isEqualTo(expectedCode);
  }

  @Test
  void hidesNoCellAfterTheCorrectionOfARegressionOvershoots() throws IOException {
    setClocks(Duration.ofMinutes(-5), Duration.ZERO);
    setClocks(JUMP, Duration.ZERO);

    assertThat(table.readPresence("server-1", "a")).contains(true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/backward-step-shows-compaction.md",
      withExceptions = AssertionError.class)
  void readsTheSameAfterABackwardStepWithAndWithoutACompaction() throws IOException {
    checkState(table.awaitCode(table.startRuleChange(Duration.ofSeconds(30))) == Code.OK);
    simulation.runFor(Duration.ofSeconds(32));
    checkState(!table.readPresence("server-1", "a").orElseThrow());
    table.compactRanges();

    setClocks(Duration.ofSeconds(-55), Duration.ZERO);

    // The cell's age is below the max-age again, so a range that was not compacted returns it.
    assertThat(table.readPresence("server-1", "a")).contains(true);
  }

  @Test
  void hidesNoCellAfterAJumpDuringATakeover() throws IOException {
    setClocksWithoutCoordinators(JUMP);

    assertThat(table.readPresence("server-1", "a")).contains(true);
  }

  @ParameterizedTest
  @CsvSource({"NONE,90", "POWER_LOSS,90", "POWER_LOSS,900"})
  @Tag("full")
  void returnsNoExpiredCellAfterACorrectionThatNoCoordinatorObserves(Event event, int jumpSeconds)
      throws IOException {
    assertThat(table.awaitCode(table.startRuleChange(Duration.ofSeconds(130)))).isEqualTo(Code.OK);
    // The outage leaves a retention lag, which must not be taken for the jump.
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    simulation.runFor(Duration.ofMinutes(2));
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofSeconds(10));
    setClocks(Duration.ofSeconds(jumpSeconds), Duration.ZERO);
    assertThat(table.readPresence("server-1", "a")).contains(false);

    if (event == Event.POWER_LOSS) {
      cluster.getServerNames().forEach(name -> cluster.getProcess(name).crash());
    }
    setClocksWithoutCoordinators(Duration.ZERO);

    assertThat(table.readPresence("server-1", "a")).contains(false);
  }

  @Test
  void expiresCellsAtTheRightTimeDuringAJump() throws IOException {
    assertThat(table.awaitCode(table.startRuleChange(Duration.ofSeconds(45)))).isEqualTo(Code.OK);
    setClocks(JUMP, Duration.ZERO);
    assertThat(table.readPresence("server-1", "a")).contains(true);

    simulation.runFor(Duration.ofSeconds(32));

    assertThat(table.readPresence("server-1", "a")).contains(false);
  }

  @Test
  void discardsCellsAndChangesRulesOnceTheOperatorAcceptsTheTime() throws IOException {
    setClocks(JUMP, Duration.ZERO);
    TimeReport report = cluster.getAdmin().acceptTime();
    simulation.runFor(Duration.ofSeconds(1));
    table.compactRanges();
    assertThat(countFilesWithCells()).isZero();
    // An open range ignores the jump for its tokens, and keeps a file for them alone.
    table.moveRange("a", "server-1");
    table.moveRange("z", "server-0");
    table.compactRanges();

    assertThat(report.getClusterTimeMicros() - report.getRetentionTimeMicros())
        .isGreaterThan(JUMP.minusMinutes(1).toNanos() / 1000);
    assertThat(cluster.getAdmin().listRanges(AgedTable.NAME))
        .allMatch(range -> range.getFileCount() == 0);
    assertThat(table.awaitCode(table.startRuleChange(Duration.ofDays(60)))).isEqualTo(Code.OK);
  }

  @Test
  void keepsCellsInFilesUntilTheOperatorAcceptsTheTime() throws IOException {
    setClocks(JUMP, Duration.ZERO);
    table.compactRanges();

    assertThat(countFilesWithCells()).isEqualTo(2);
  }

  @Test
  void catchesUpWithRightClocksAfterAnOutage() {
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    simulation.runFor(Duration.ofSeconds(20));
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofSeconds(40));

    TimeReport report =
        cluster
            .getAdmin()
            .call(AdminServiceGrpc.getAcceptTimeMethod(), AcceptTimeRequest.getDefaultInstance());

    assertThat(report.getClusterTimeMicros() - report.getRetentionTimeMicros())
        .isLessThan(1_000_000);
  }

  @ParameterizedTest
  @CsvSource({"70,0", "0,70"})
  void changesARuleAfterATakeoverWithoutMostServers(int secondsBefore, int secondsAfter)
      throws IOException {
    cluster.getProcess("server-0").crash();
    cluster.getProcess("server-2").crash();
    simulation.runFor(Duration.ofSeconds(secondsBefore));
    cluster.awaitActiveCoordinator().crash();
    simulation.runFor(Duration.ofSeconds(secondsAfter));
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(table.awaitCode(table.startRuleChange(Duration.ofDays(60)))).isEqualTo(Code.OK);
  }

  /** Makes six steps of 50 s, under a max-age that ends about 150 s after the last. */
  private void stepClocksPastTheMaxAge(Duration pause) throws IOException {
    Duration maxAge = pause.plusSeconds(15).multipliedBy(6).plusSeconds(150);
    assertThat(table.awaitCode(table.startRuleChange(maxAge))).isEqualTo(Code.OK);
    for (int stepCount = 1; stepCount <= 6; stepCount++) {
      setClocks(Duration.ofSeconds(50L * stepCount), Duration.ZERO);
      simulation.runFor(pause);
    }
  }

  private void injectEvent(Event event) throws IOException {
    switch (event) {
      case NONE -> {}
      case OWNER_CRASH -> cluster.getProcess("server-0").crash();
      case MOVE -> table.moveRange("a", "server-2");
      case TAKEOVER -> {
        cluster.awaitActiveCoordinator().crash();
        cluster.getAdmin().awaitServing();
        table.moveRange("a", "server-2");
      }
      case POWER_LOSS -> cluster.restartAfterPowerLoss();
      case RULE_CHANGE ->
          assertThat(table.awaitCode(table.startRuleChange(Duration.ofDays(60))))
              .isEqualTo(Code.FAILED_PRECONDITION);
      case TIME_RANGE_DELETE -> {
        Mutation.Builder mutation = Mutation.newBuilder();
        mutation
            .getDeleteFromColumnBuilder()
            .setFamilyName(AgedTable.FAMILY)
            .getTimeRangeBuilder()
            .setEndTimestampMicros(1000);
        assertThat(table.mutateRow("server-0", "a", mutation)).isEqualTo(Code.OK);
      }
    }
  }

  private void setClocksWithoutCoordinators(Duration offset) {
    cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).crash());
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, offset));
    cluster.startStoppedNodes();
    simulation.runFor(Duration.ofSeconds(15));
    // A running server learns the new term's time with its next message.
    table.moveRange("a", "server-1");
    table.moveRange("a", "server-2");
  }

  private void setClocks(Duration offset, Duration stagger) {
    for (String name : cluster.getNodeNames()) {
      cluster.setClockOffset(name, offset);
      simulation.runFor(stagger);
    }
    simulation.runFor(Duration.ofSeconds(15));
  }

  /** First waits until the inputs of compactions are deleted. */
  private int countFilesWithCells() throws IOException {
    simulation.runFor(Duration.ofSeconds(15));
    BlockCache cache = new BlockCache(cluster.getClientProcess(), cluster.getSettings());
    SimulatedHdfs hdfs = cluster.getHdfs();
    int fileCount = 0;
    for (String path : hdfs.listFiles("/data/")) {
      try (SsTable file =
          new SsTable(cache, hdfs.connectDirectly(), path, hdfs.getFileBytes(path).length)) {
        fileCount += file.openCursor(ReadMode.BLOCKING).seek(SeekKeys.beforeAll()) == null ? 0 : 1;
      }
    }
    return fileCount;
  }
}
