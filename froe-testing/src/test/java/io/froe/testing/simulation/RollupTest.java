package io.froe.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.cli.replication.ReplicatedTable;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CreateReplicaRequest;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.Rollup;
import io.froe.protocol.RollupCondition;
import io.froe.protocol.SplitRangeRequest;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeySchema;
import io.froe.protocol.rollup.RollupConditions;
import io.froe.rollup.RollupAdmin;
import io.froe.rollup.RollupRequest;
import io.froe.rollup.RollupStatus;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The rules of rollups for expiry, bad samples and ownership. {@link RollupRun} adds the faults.
 */
final class RollupTest {
  private static final String INSTANCE = "projects/p/instances/i";
  private static final String SAMPLES = INSTANCE + "/tables/samples";
  private static final Duration HOUR = Duration.ofHours(1);
  private static final long MINUTE_MICROS = 60_000_000;
  private static final int MANY_GROUP_COUNT = 4000;

  /** The goal for the time until a summary is current. */
  private static final Duration DELAY = Duration.ofSeconds(10);

  private SimulatedCluster cluster;
  private Simulation simulation;
  private TableDescriptor rollup;

  /** The start of an hour that has ended, like the next one. */
  private long hourMicros;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsASummaryWhoseIntervalHasPartlyExpired() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    setMaxAge(Duration.ofHours(5));
    putSample("a#1#day", 10, 3);
    putSample("a#1#day", 50, 4);
    createRollup(HOUR, null);
    putSample("a#1#day", 50, 5);
    putSample("a#1#day", 70, 6);
    assertSummaries("a#1 2 8 3 5 5", "a#1 1 6 6 6 6");

    advanceClocks(hourMicros + (5 * 60 + 30) * MINUTE_MICROS);
    putSample("a#1#day", 55, 100);
    putSample("a#1#day", 71, 1);
    assertSummaries("a#1 2 8 3 5 5", "a#1 2 7 1 6 1");

    setMaxAge(Duration.ofDays(30)); // The expired sample does not return.
    putSample("a#1#day", 56, 100);
    assertSummaries("a#1 2 8 3 5 5", "a#1 2 7 1 6 1");
    deleteRow("a#1#day");
    assertSummaries("a#1 2 8 3 5 5");
    assertThat(simulation.getProbeCount("rollup.guarded-query")).isZero();
  }

  /** The first sample expires before the fine rollup's creation, or could during its backfill. */
  @ParameterizedTest
  @ValueSource(ints = {1500, -70})
  void omitsACoarseIntervalWhoseSamplesHadPartlyExpired(int expiredSeconds) throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    long ageSeconds = (simulation.getWallMicros() - hourMicros) / 1_000_000;
    setMaxAge(Duration.ofSeconds(ageSeconds - expiredSeconds));
    putSample("a#1#day", 1, 3);
    putSample("a#1#day", 50, 4);
    putSample("a#1#day", 70, 6);
    createRollup(Duration.ofMinutes(10), null);
    simulation.runFor(DELAY);
    assertThat(readSummaries()).endsWith("a#1 1 4 4 4 4", "a#1 1 6 6 6 6");

    createCoarseRollup();

    assertSummaries("a 1 6 6 6 6");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void truncatesAPeriodThatExceedsTheKeyLimit(int periodLength) throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    String group = "a#" + "x".repeat(4093 - periodLength) + "#";
    putSample(group, 10, 3);
    createRollup(Duration.ofMinutes(10), null);
    putSample(group, 11, 4);
    assertSummaries(group + "20".substring(0, periodLength) + " 2 7 3 4 4");

    createCoarseRollup();
    assertSummaries("a 2 7 3 4 4");
    deleteRow(group);
    simulation.runFor(DELAY);
    assertSummaries();
  }

  @Test
  void omitsACoarseIntervalThatItsSourceHasPartlySkipped() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    setMaxAge(Duration.ofHours(5));
    createRollup(Duration.ofMinutes(10), Rollup.ValueType.INT64);
    createCoarseRollup();
    setStreamEnabled(false);
    putSample("a#1#day", 10, 3);
    putSample("a#1#day", 50, 4);
    putSample("a#1#day", 70, 6);

    advanceClocks(hourMicros + (5 * 60 + 30) * MINUTE_MICROS);
    setStreamEnabled(true);
    simulation.runFor(DELAY);

    assertSummaries("a 1 6 6 6 6");
  }

  @Test
  void omitsOnlyTheCoarseIntervalsThatAStalledSourceHasSkipped() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    setMaxAge(Duration.ofHours(5));
    for (int minute : new int[] {10, 245, 265, 290, 310}) {
      putSample("a#1#day", minute, minute);
    }
    createRollup(Duration.ofMinutes(10), null);
    createCoarseRollup();
    advanceClocks(hourMicros + 255 * MINUTE_MICROS);
    assertSummaries("a 1 10 10 10 10");
    setStreamEnabled(false);

    // The source has one summary of the fifth hour, and will skip the second.
    advanceClocks(hourMicros + (5 * 60 + 275) * MINUTE_MICROS);
    assertSummaries("a 1 10 10 10 10");
    setStreamEnabled(true);

    assertSummaries("a 1 10 10 10 10", "a 1 310 310 310 310");
    rollup =
        createAdmin()
            .createRollup(
                rollup,
                new RollupRequest(
                    "pairs", HOUR.multipliedBy(2), null, null, List.of(), null, null));
    simulation.runFor(DELAY);
    assertThat(readSummaries()).isSubsetOf("a 1 10 10 10 10", "a 1 310 310 310 310");
  }

  @Test
  void computesTheIntervalsThatWrongClocksMadeLookExpired() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    setMaxAge(Duration.ofHours(5));
    createRollup(Duration.ofMinutes(1), Rollup.ValueType.INT64);
    assertSummaries();
    putSample("a#1#day", (int) getSampleAge(0).toMinutes() + 1, 3);
    for (Duration offset : List.of(Duration.ofDays(2), Duration.ZERO)) {
      cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
      cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, offset));
      cluster.startStoppedNodes();
      simulation.runFor(Duration.ofSeconds(60));
    }

    assertSummaries("a#1 1 3 3 3 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void omitsAnIntervalThatACompositeRuleHadPartlyExpired(boolean isUnion) throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 10, 3);
    putSample("a#1#day", 50, 4);
    putSample("a#1#day", 70, 6);
    GcRule.Builder maxAge = GcRule.newBuilder();
    maxAge.getMaxAgeBuilder().setSeconds(getSampleAge(30).toSeconds());
    GcRule.Builder versionLimit = GcRule.newBuilder().setMaxNumVersions(isUnion ? 100 : 1);
    GcRule.Builder rule = GcRule.newBuilder();
    if (isUnion) {
      rule.getUnionBuilder().addRules(versionLimit).addRules(maxAge);
    } else {
      rule.getIntersectionBuilder().addRules(versionLimit).addRules(maxAge);
    }
    setGcRule(rule);
    setMaxAge(Duration.ofDays(30));

    createRollup(HOUR, null);

    assertSummaries("a#1 1 6 6 6 6");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/oldest-summaries-are-partial.md",
      withExceptions = AssertionError.class)
  void omitsAnIntervalThatHadPartlyExpiredBeforeAProgramCopiedIt() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 10, 3);
    putSample("a#1#day", 50, 4);
    putSample("a#1#day", 70, 6);
    setMaxAge(getSampleAge(30));
    Row row =
        simulation
            .await(cluster.getClient().readRow(SAMPLES, ByteString.copyFromUtf8("a#1#day")))
            .orElseThrow();
    cluster = cluster.createSecondSiteBuilder().startCluster();
    createSampleTable();
    for (Cell cell : row.getFamilies(0).getColumns(0).getCellsList()) {
      int minute = (int) ((cell.getTimestampMicros() - hourMicros) / MINUTE_MICROS);
      putCell("a#1#day", minute, cell.getValue());
    }

    createRollup(HOUR, null);

    assertSummaries("a#1 1 6 6 6 6");
  }

  @Test
  void omitsAnIntervalThatHadPartlyExpiredBeforeItsReplication() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 10, 3);
    putSample("a#1#day", 50, 4);
    putSample("a#1#day", 70, 6);
    setMaxAge(getSampleAge(30));
    setMaxAge(Duration.ofDays(30));
    SimulatedCluster second = cluster.createSecondSiteBuilder().startCluster();
    createReplica(second, SAMPLES);

    cluster = second;
    createRollup(HOUR, null);

    assertSummaries("a#1 1 6 6 6 6");
  }

  @Test
  void computesTheSummariesAgainThatARejoinHasRemoved() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 1, 1);
    createRollup(HOUR, null);
    assertSummaries("a#1 1 1 1 1 1");
    ReplicatedTable replica =
        createReplica(cluster.createSecondSiteBuilder().startCluster(), rollup.getName());
    cluster.getNetwork().setSiteLinkOpen(false);
    putSample("a#2#day", 1, 2);
    assertSummaries("a#1 1 1 1 1 1", "a#2 1 2 2 2 2");
    replica.promoteReplica(/* isForced= */ true);
    cluster.getNetwork().setSiteLinkOpen(true);
    simulation.runFor(DELAY);
    assertSummaries("a#1 1 1 1 1 1");

    new ReplicatedTable(cluster.getClientProcess(), cluster.getClient(), rollup.getName())
        .promoteReplica(/* isForced= */ false);

    assertThat(createAdmin().awaitCurrent(rollup, DELAY.multipliedBy(2))).isTrue();
    assertThat(readSummaries()).containsExactly("a#1 1 1 1 1 1", "a#2 1 2 2 2 2");
  }

  @Test
  void computesTheSummariesAgainAfterTheirAcceptedLoss() throws IOException {
    String owner = summarizeDevicesInSmallLogFiles(/* maxAge= */ null);
    List<String> expectedLines = readSummaries();
    assertThat(expectedLines).hasSize(20);

    acceptLossOfSummaries(owner);

    assertSummaries(expectedLines.toArray(String[]::new));
    assertThat(createAdmin().awaitCurrent(rollup, DELAY)).isTrue();
  }

  @Test
  void keepsACoarseSummaryAfterItsSourceHasLostExpiredOnes() throws IOException {
    String owner = summarizeDevicesInSmallLogFiles(Duration.ofHours(5));
    TableDescriptor fineRollup = rollup;
    createCoarseRollup();
    moveTable(rollup.getName(), cluster.getServerNames().get(1));
    simulation.runFor(DELAY);
    List<String> expectedLines = readSummaries();
    assertThat(expectedLines).singleElement().asString().startsWith("a 20 190 ");
    advanceClocks(hourMicros + (5 * 60 + 30) * MINUTE_MICROS);

    acceptLossOfSummaries(owner);

    simulation.runFor(Duration.ofSeconds(45));
    assertSummaries(expectedLines.toArray(String[]::new));
    assertThat(createAdmin().awaitCurrent(rollup, DELAY)).isTrue();
    rollup = fineRollup;
    assertThat(readSummaries()).hasSizeLessThan(20);
  }

  /** Returns the server that has only the rollup. */
  private String summarizeDevicesInSmallLogFiles(@Nullable Duration maxAge) throws IOException {
    startCluster(
        SimulatedCluster.createBuilder(41)
            .putSetting("standby.group-size", "0")
            .putSetting("log.file-size", "1KB")
            .putSetting("log.max-files", "1000"));
    if (maxAge != null) {
      setMaxAge(maxAge);
    }
    createRollup(HOUR, Rollup.ValueType.INT64);
    String owner = cluster.getServerNames().get(0);
    moveTable(SAMPLES, cluster.getServerNames().get(1));
    moveTable(INSTANCE + "/tables/froe-rollup-progress", cluster.getServerNames().get(1));
    moveTable(rollup.getName(), owner);
    for (int device = 0; device < 20; device++) {
      putSample("a#device-" + device + "#day", 1, device);
      simulation.runFor(Duration.ofSeconds(4));
    }
    simulation.runFor(DELAY);
    return owner;
  }

  private void acceptLossOfSummaries(String owner) throws IOException {
    long incarnation = cluster.getAdmin().findIncarnation(owner);
    SimulatedHdfs hdfs = cluster.getHdfs();
    for (String path : hdfs.listFiles(StorePaths.getLogDirectory(incarnation))) {
      int offset = new String(hdfs.getFileBytes(path), ISO_8859_1).indexOf("device-5#");
      for (int replica = 0; offset >= 0 && replica < hdfs.getReplicaNodes(path).size(); replica++) {
        hdfs.corruptReplica(path, replica, offset, /* isSilent= */ true);
      }
    }
    cluster.getProcess(owner).crash();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getAdmin().acceptLoss(incarnation).getIsAccepted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-120, 120})
  void waitsForAnEarlierWriteWhateverTheCallersClock(int offsetSeconds) throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    createRollup(HOUR, Rollup.ValueType.INT64);
    assertSummaries();
    cluster.getClientProcess().setClockOffset(Duration.ofSeconds(offsetSeconds));
    putSample("a#1#day", 1, 1);

    assertThat(createAdmin().awaitCurrent(rollup, DELAY)).isTrue();

    assertThat(readSummaries()).containsExactly("a#1 1 1 1 1 1");
    assertThat(createAdmin().fetchClusterMicros(rollup))
        .isCloseTo(simulation.getWallMicros(), within(1_000_000L));
    setStreamEnabled(false);
    assertThat(createAdmin().awaitCurrent(rollup, Duration.ofSeconds(2))).isFalse();
  }

  @Test
  @Tag("full")
  void summarizesManyGroupsWithoutACommonKeyPrefix() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41).putSetting("server.memory", "16MB"));
    Map<String, String> expectedLines = new TreeMap<>();
    for (int device = 10_000; device < 10_000 + MANY_GROUP_COUNT; device++) {
      putSample("a#" + device + "#day", 1, device);
      putSample("b#" + device + "#day", 3, 7);
      putSample("c#" + device + "#day", 2, -1);
      expectedLines.put("" + device, "%d 3 %d -1 %d 7".formatted(device, device + 6, device));
    }
    rollup =
        createAdmin()
            .createRollup(
                findSamples(),
                new RollupRequest("devices", HOUR, null, null, List.of(), List.of("device"), null));
    assertThat(createAdmin().awaitCurrent(rollup, Duration.ofMinutes(1))).isTrue();
    assertThat(readSummaries()).containsExactlyElementsOf(expectedLines.values());
    assertThat(simulation.getProbeCount("rollup.groups-divided")).isGreaterThan(1);

    for (String site : List.of("a", "b", "c")) {
      deleteRow(site + "#12000#day");
    }
    expectedLines.remove("12000");
    putSample("c#13000#day", 2, Long.MAX_VALUE);
    expectedLines.put("13000", "13000 3 none 7 %d 7".formatted(Long.MAX_VALUE));
    assertThat(createAdmin().awaitCurrent(rollup, Duration.ofMinutes(1))).isTrue();
    assertThat(readSummaries()).containsExactlyElementsOf(expectedLines.values());
  }

  @Test
  @Tag("full")
  @ExpectedToFail("journal/bugs/large-rollups-starve-each-other.md")
  void finishesSeveralRollupsOfManyGroupsOnOneServer() throws IOException {
    assertLargeRollupsFinish(SimulatedCluster.createBuilder(41));
  }

  @Test
  @Tag("full")
  void finishesSeveralRollupsOfManyGroupsWithoutPacing() throws IOException {
    assertLargeRollupsFinish(
        SimulatedCluster.createBuilder(41).putSetting("api.costly-work-fraction", "1"));
  }

  private void assertLargeRollupsFinish(SimulatedCluster.Builder builder) throws IOException {
    startCluster(builder.setServerCount(1).putSetting("server.memory", "16MB"));
    for (int device = 10_000; device < 10_000 + MANY_GROUP_COUNT; device++) {
      putSample("a#" + device + "#day", 1, device);
    }
    for (int index = 0; index < 6; index++) {
      rollup =
          createAdmin()
              .createRollup(
                  findSamples(),
                  new RollupRequest(
                      "devices-" + index, HOUR, null, null, List.of(), List.of("device"), null));
    }

    assertThat(createAdmin().awaitCurrent(rollup, Duration.ofMinutes(2))).isTrue();
  }

  @Test
  void waitsForTheSourceOfACoarseRollup() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    createRollup(HOUR, Rollup.ValueType.INT64);
    createCoarseRollup();
    assertSummaries();
    Breakpoint write = simulation.addBreakpoint("rollup.before-write");
    putSample("a#1#day", 1, 1);
    cluster.runUntil(write::isReached);

    assertThat(createAdmin().awaitCurrent(rollup, DELAY)).isFalse();
    assertThat(findCondition("summaries").getLagMillis()).isGreaterThan(DELAY.toMillis());
    write.resume();
    assertThat(createAdmin().awaitCurrent(rollup, DELAY.multipliedBy(2))).isTrue();
    assertThat(readSummaries()).containsExactly("a 1 1 1 1 1");
    assertThat(findCondition("summaries").getLagMillis()).isLessThan(DELAY.toMillis());
  }

  @Test
  void skipsWhatIsNoSampleAndOmitsASumThatOverflows() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 1, -7);
    putCell("a#1#day", 2, ByteString.copyFromUtf8("broken"));
    putSample("no-fields", 1, 1);
    putSample("a#1#day#more", 1, 1);
    putSample("b#1#day", 1, Long.MAX_VALUE);
    createRollup(HOUR, null);
    assertSummaries("a#1 1 -7 -7 -7 -7", "b#1 1 %1$d %1$d %1$d %1$d".formatted(Long.MAX_VALUE));

    putSample("b#1#day", 2, 1);
    assertSummaries("a#1 1 -7 -7 -7 -7", "b#1 2 none 1 %d 1".formatted(Long.MAX_VALUE));
    createCoarseRollup();
    assertSummaries("a 1 -7 -7 -7 -7", "b 2 none 1 %d 1".formatted(Long.MAX_VALUE));
  }

  /** The summaries show each double as its bits. */
  @Test
  void omitsOnlyTheSumOfDoublesThatOverflows() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    long max = Double.doubleToLongBits(Double.MAX_VALUE);
    long half = Double.doubleToLongBits(0.5);
    long infinity = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
    putSample("a#1#day", 1, max);
    putSample("a#1#day", 2, max);
    putSample("b#1#day", 1, half);
    putSample("c#1#day", 1, max);
    putSample("c#2#day", 2, max);
    putSample("d#1#day", 1, infinity);
    String single = " 1 %1$d %1$d %1$d %1$d";
    String overflow = " 2 none %1$d %1$d %1$d".formatted(max);

    createRollup(HOUR, Rollup.ValueType.FLOAT64);
    assertSummaries(
        "a#1" + overflow,
        "b#1" + single.formatted(half),
        "c#1" + single.formatted(max),
        "c#2" + single.formatted(max),
        "d#1" + single.formatted(infinity));

    createCoarseRollup();
    assertSummaries(
        "a" + overflow,
        "b" + single.formatted(half),
        "c" + overflow,
        "d" + single.formatted(infinity));
  }

  @Test
  void keepsACoarseSumThatFitsAlthoughAFinerOneOverflows() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 1, Long.MAX_VALUE);
    putSample("a#1#day", 2, 1);
    putSample("a#2#day", 3, -1);
    createRollup(HOUR, Rollup.ValueType.INT64);

    createCoarseRollup();

    assertSummaries("a 3 %1$d -1 %1$d -1".formatted(Long.MAX_VALUE));
  }

  @Test
  void addsWideSumsOfBothSignsAndDeletesThoseThatFitAgain() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    for (int minute = 1; minute <= 5; minute++) {
      putSample("a#1#day", minute, Long.MAX_VALUE);
      putSample("a#2#day", minute + 5, Long.MIN_VALUE);
    }
    createRollup(HOUR, Rollup.ValueType.INT64);
    createCoarseRollup();
    assertSummaries("a 10 -5 %1$d %2$d %1$d".formatted(Long.MIN_VALUE, Long.MAX_VALUE));
    assertThat(readWideSums())
        .containsExactly("00000000000000027ffffffffffffffb", "fffffffffffffffd8000000000000000");

    for (int minute = 1; minute <= 5; minute++) {
      putSample("a#1#day", minute, 1);
    }
    deleteRow("a#2#day");

    assertSummaries("a 5 5 1 1 1");
    assertThat(readWideSums()).isEmpty();
  }

  private List<Object> readWideSums() throws IOException {
    String sql =
        "SELECT TO_HEX(wide_sum['heat']) FROM summaries WHERE wide_sum['heat'] IS NOT NULL";
    return Lists.transform(
        simulation.await(cluster.getClient().executeQuery(INSTANCE, sql, Map.of())).rows(),
        row -> row.get(0));
  }

  @Test
  void continuesACoarseRollupAfterTheProgressTableIsDeleted() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    createRollup(HOUR, Rollup.ValueType.INT64);
    createCoarseRollup();
    assertSummaries();
    simulation.await(cluster.getClient().deleteTable(INSTANCE + "/tables/froe-rollup-progress"));

    putSample("a#1#day", 180, 1);
    advanceClocks(hourMicros + 241 * MINUTE_MICROS);

    assertSummaries("a 1 1 1 1 1");
    assertThat(findCondition("sites").getError()).isEmpty();
  }

  @Test
  void ignoresTheComputationOfAFormerOwner() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    createRollup(HOUR, Rollup.ValueType.INT64);
    assertSummaries();
    Breakpoint write = simulation.addBreakpoint("rollup.before-write");
    putSample("a#1#day", 1, 1);
    cluster.runUntil(write::isReached);

    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getMoveRangeMethod(),
            MoveRangeRequest.newBuilder().setTable(rollup.getName()).build());
    deleteRow("a#1#day");
    assertSummaries();
    write.resume();

    assertSummaries();
    assertThat(createAdmin().fetchStatus(rollup).error()).isEmpty();
  }

  @Test
  void computesEverythingAgainAfterALostPositionAndStopsWithoutItsSource() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 1, 1);
    createRollup(HOUR, null);
    assertSummaries("a#1 1 1 1 1 1");

    setStreamEnabled(false);
    deleteRow("a#1#day");
    putSample("a#2#day", 1, 2);
    assertSummaries("a#1 1 1 1 1 1");
    assertThat(createAdmin().fetchStatus(rollup).error()).contains("no change stream");
    setStreamEnabled(true);
    assertSummaries("a#2 1 2 2 2 2");

    simulation.await(cluster.getClient().deleteTable(SAMPLES));
    createSampleTable();
    assertSummaries("a#2 1 2 2 2 2");
    assertThat(createAdmin().fetchStatus(rollup).error()).contains("was deleted");
    assertThat(findCondition("summaries").getError()).contains("was deleted");
    assertThat(findCondition("summaries").getFailureMillis()).isGreaterThan(DELAY.toMillis() / 2);
  }

  @Test
  void dividesAShardWhosePassIsSlow() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41).putSetting("sstable.cache-fraction", "0"));
    createRollup(Duration.ofSeconds(20), Rollup.ValueType.INT64);
    putSample("b#1#any", 1, 2);
    assertSummaries("b#1 1 2 2 2 2");
    int openMinute = (int) ((simulation.getWallMicros() - hourMicros) / MINUTE_MICROS) + 1;
    putSample("a#1#day", openMinute, 1);
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getSplitRangeMethod(),
            SplitRangeRequest.newBuilder()
                .setTable(SAMPLES)
                .setSplitKey(ByteString.copyFromUtf8("b#1#d"))
                .build());
    simulation.runFor(
        Duration.of(
                hourMicros + openMinute * MINUTE_MICROS - simulation.getWallMicros(),
                ChronoUnit.MICROS)
            .plusSeconds(20));
    Breakpoint read = cluster.getHdfs().addBreakpoint(FileOperation.READ, "/data/");
    cluster.runUntil(read::isReached);

    simulation.runFor(Duration.ofSeconds(2));
    read.resume();
    cluster.runUntilProbe("rollup.shard-divided");
    putSample("a#1#day", openMinute, 3);
    putSample("b#1#day", 1, 2);

    assertSummaries("a#1 1 3 3 3 3", "b#1 2 4 2 2 2");
    RollupStatus status = createAdmin().fetchStatus(rollup);
    assertThat(status.shardCount()).isEqualTo(2);
    assertThat(status.currentMicros())
        .isGreaterThan(simulation.getWallMicros() - 1000 * DELAY.toMillis());
  }

  @Test
  void startsAgainFromADamagedCheckpoint() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    putSample("a#1#day", 1, 1);
    createRollup(HOUR, null);
    assertSummaries("a#1 1 1 1 1 1");
    String progressTable = INSTANCE + "/tables/froe-rollup-progress";
    Row row =
        Iterables.getOnlyElement(
            simulation.await(
                cluster
                    .getClient()
                    .readRows(ReadRowsRequest.newBuilder().setTableName(progressTable).build())));
    Breakpoint checkpoint = simulation.addBreakpoint("rollup.before-checkpoint");
    cluster.runUntil(checkpoint::isReached);
    // The task stops only after it has sent its checkpoint, which must not replace the damage.
    simulation.runFor(Duration.ofMillis(100));
    MutateRowRequest.Builder damage =
        MutateRowRequest.newBuilder().setTableName(progressTable).setRowKey(row.getKey());
    damage
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName("checkpoint")
        .setTimestampMicros(-1)
        .setValue(row.getFamilies(0).getColumns(0).getCells(0).getValue().substring(1));
    simulation.await(cluster.getClient().mutateRow(damage.build()));
    putSample("a#1#day", 2, 2);

    checkpoint.getProcess().crash();

    assertSummaries("a#1 2 3 1 2 2");
    assertThat(simulation.getProbeCount("rollup.backfill-finished")).isEqualTo(2);
  }

  @Test
  @Tag("full")
  void dividesABackfillThatExceedsItsMemory() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41).putSetting("server.memory", "16MB"));
    for (int day = 0; day < 8; day++) {
      MutateRowRequest.Builder request = createWrite("a#1#" + day);
      for (int minute = 0; minute < 500; minute++) {
        addCell(request, -500 * day - minute, ByteString.copyFrom(Longs.toByteArray(minute)));
      }
      simulation.await(cluster.getClient().mutateRow(request.build()));
    }
    createRollup(Duration.ofMinutes(1), null);
    cluster.runUntilProbe("rollup.backfill-finished");

    assertThat(simulation.getProbeCount("rollup.span-divided")).isPositive();
    String sql =
        """
        SELECT COUNT(*), SUM(TO_INT64(s))
        FROM UNPACK((SELECT sum['heat'] AS s FROM summaries(with_history => TRUE)))
        """;
    assertThat(simulation.await(cluster.getClient().executeQuery(INSTANCE, sql, Map.of())).rows())
        .containsExactly(List.of(4000L, 8L * 499 * 500 / 2));
  }

  @Test
  @Tag("full")
  void deletesARowOfSummariesThatExceedsTheLimitOfARead() throws IOException {
    startCluster(
        SimulatedCluster.createBuilder(41)
            .putSetting("server.memory", "16MB")
            .putSetting("api.costly-work-fraction", "1"));
    createRollup(Duration.ofMinutes(1), Rollup.ValueType.INT64);
    assertSummaries();
    // Writing the stored summaries directly spares their computation.
    ByteString key = ByteString.copyFromUtf8("a#1#day");
    for (int column = 0; column < 100; column++) {
      MutateRowRequest.Builder request = MutateRowRequest.newBuilder();
      for (int minute = 0; minute < 60; minute++) {
        request
            .addMutationsBuilder()
            .getSetCellBuilder()
            .setFamilyName("count")
            .setColumnQualifier(ByteString.copyFromUtf8(column + "c".repeat(1000)))
            .setTimestampMicros(hourMicros + minute * MINUTE_MICROS);
      }
      simulation.await(
          cluster
              .getClient()
              .mutateRow(request.setTableName(rollup.getName()).setRowKey(key).build()));
    }

    deleteRow("a#1#day");

    assertThat(createAdmin().awaitCurrent(rollup, Duration.ofMinutes(2))).isTrue();
    assertThat(simulation.await(cluster.getClient().readRow(rollup.getName(), key))).isEmpty();
  }

  @Test
  @Tag("full")
  void followsAReplicaThroughAPlannedAndAForcedSwitch() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    SimulatedCluster primary = cluster;
    SimulatedCluster second = primary.createSecondSiteBuilder().startCluster();
    putSample("a#1#day", 1, 1);
    ReplicatedTable replica = createReplica(second, SAMPLES);
    createRollup(HOUR, null);
    cluster = second;
    createRollup(HOUR, null);

    cluster = primary;
    putSample("a#1#day", 2, 2);
    cluster = second;
    assertSummaries("a#1 2 3 1 2 2");
    replica.promoteReplica(/* isForced= */ false);
    putSample("a#1#day", 1, 5);
    assertSummaries("a#1 2 7 2 5 2");
    cluster = primary;
    assertSummaries("a#1 2 7 2 5 2");

    cluster.getNetwork().setSiteLinkOpen(false);
    cluster = second;
    putSample("a#1#day", 3, 100);
    putSample("a#2#day", 3, 100);
    assertSummaries("a#1 3 107 2 100 100", "a#2 1 100 100 100 100");
    new ReplicatedTable(primary.getClientProcess(), primary.getClient(), SAMPLES)
        .promoteReplica(/* isForced= */ true);
    cluster.getNetwork().setSiteLinkOpen(true);
    simulation.runFor(DELAY);
    assertSummaries("a#1 2 7 2 5 2"); // The unreplicated samples have left the former primary.
  }

  @Test
  void refusesWhatCouldNotBeSummarized() throws IOException {
    startCluster(SimulatedCluster.createBuilder(41));
    assertThatThrownBy(() -> createRollup(HOUR, null)).hasMessageContaining("--type");
    assertThatThrownBy(() -> createRollup(Duration.ofMillis(1500), Rollup.ValueType.INT64))
        .hasMessageContaining("whole seconds");
    putSample("a#1#day", 1, 1);
    putSample("a#2#day", 1, Double.doubleToLongBits(21.5));
    assertThatThrownBy(() -> createRollup(HOUR, null)).hasMessageContaining("[INT64, FLOAT64]");
    assertThat(findSamples().hasChangeStream()).isFalse();

    createRollup(HOUR, Rollup.ValueType.FLOAT64);
    assertThatThrownBy(() -> setMaxAge(HOUR))
        .hasMessageContainingAll("would stop rollup", "at least 3720s");
    assertThatThrownBy(() -> setGcRule(GcRule.newBuilder().setMaxNumVersions(1)))
        .hasMessageContaining("version limit");
    assertThatThrownBy(
            () ->
                createAdmin()
                    .createRollup(
                        rollup,
                        new RollupRequest(
                            "coarse", Duration.ofMinutes(90), null, null, List.of(), null, null)))
        .hasMessageContaining("divides");
    simulation.runFor(Duration.ofSeconds(1));
    TableRoutes routes = cluster.getClient().getRoutingTable().findTable(rollup.getName());
    assertThat(requireNonNull(routes).getTable().hasChangeStream()).isFalse();
  }

  private void startCluster(SimulatedCluster.Builder builder) throws IOException {
    cluster = builder.startCluster();
    simulation = cluster.getSimulation();
    hourMicros = (simulation.getWallMicros() / (60 * MINUTE_MICROS) - 3) * 60 * MINUTE_MICROS;
    createSampleTable();
  }

  private void createSampleTable() throws IOException {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(INSTANCE).setTableId("samples");
    request
        .getTableBuilder()
        .putColumnFamilies("metrics", ColumnFamily.getDefaultInstance())
        .setRowKeySchema(
            RowKeySchema.describeDelimitedKey(
                List.of("site", "device", "day"), ByteString.copyFromUtf8("#")));
    simulation.await(cluster.getClient().createTable(request.build()));
  }

  private ReplicatedTable createReplica(SimulatedCluster site, String tableName)
      throws IOException {
    ReplicatedTable replica =
        new ReplicatedTable(site.getClientProcess(), site.getClient(), tableName);
    replica.createReplica(
        CreateReplicaRequest.newBuilder().addAllSourceEndpoints(cluster.getServerEndpoints()));
    simulation.runFor(DELAY);
    return replica;
  }

  private void moveTable(String tableName, String serverName) {
    cluster.getAdmin().awaitServing();
    if (!cluster.getAdmin().listRanges(tableName).get(0).getServer().equals(serverName)) {
      cluster
          .getAdmin()
          .call(
              AdminServiceGrpc.getMoveRangeMethod(),
              MoveRangeRequest.newBuilder().setTable(tableName).setServer(serverName).build());
    }
  }

  private void advanceClocks(long timeMicros) {
    Duration jump = Duration.of(timeMicros - simulation.getWallMicros(), ChronoUnit.MICROS);
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, jump));
    cluster.getClientProcess().setClockOffset(jump);
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getAdmin().acceptTime();
    simulation.runFor(Duration.ofSeconds(5));
  }

  private Duration getSampleAge(int minute) {
    return Duration.of(
        simulation.getWallMicros() - hourMicros - minute * MINUTE_MICROS, ChronoUnit.MICROS);
  }

  private void setStreamEnabled(boolean isEnabled) {
    UpdateTableRequest.Builder update = UpdateTableRequest.newBuilder();
    update.getUpdateMaskBuilder().addPaths("change_stream_config");
    update.getTableBuilder().setName(SAMPLES);
    if (isEnabled) {
      update
          .getTableBuilder()
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(86_400);
    }
    cluster.getAdmin().call(AdminServiceGrpc.getUpdateTableMethod(), update.build());
  }

  private RollupAdmin createAdmin() {
    return new RollupAdmin(cluster.getClientProcess(), cluster.getClient());
  }

  private TableDescriptor findSamples() {
    simulation.runFor(Duration.ofSeconds(1));
    return requireNonNull(cluster.getClient().getRoutingTable().findTable(SAMPLES)).getTable();
  }

  private void createRollup(Duration interval, Rollup.@Nullable ValueType type) throws IOException {
    rollup =
        createAdmin()
            .createRollup(
                findSamples(),
                new RollupRequest("summaries", interval, null, null, List.of(), null, type));
  }

  /** Replaces {@link #rollup} by an hourly one of it, for each site. */
  private void createCoarseRollup() throws IOException {
    rollup =
        createAdmin()
            .createRollup(
                rollup,
                new RollupRequest("sites", HOUR, null, null, List.of(), List.of("site"), null));
  }

  private RollupCondition findCondition(String tableId) {
    return Iterables.getOnlyElement(
        RollupConditions.combineByTable(
            cluster.getServerNames().stream()
                .flatMap(name -> cluster.getServer(name).getCondition().getRollupsList().stream())
                .filter(condition -> condition.getTable().endsWith("/" + tableId))));
  }

  private void setMaxAge(Duration maxAge) throws IOException {
    GcRule.Builder rule = GcRule.newBuilder();
    rule.getMaxAgeBuilder().setSeconds(maxAge.toSeconds());
    setGcRule(rule);
  }

  private void setGcRule(GcRule.Builder rule) throws IOException {
    ModifyColumnFamiliesRequest.Builder request =
        ModifyColumnFamiliesRequest.newBuilder().setName(SAMPLES);
    request.addModificationsBuilder().setId("metrics").getUpdateBuilder().setGcRule(rule);
    simulation.await(cluster.getClient().modifyColumnFamilies(request.build()));
  }

  private void putSample(String key, int minute, long value) throws IOException {
    putCell(key, minute, ByteString.copyFrom(Longs.toByteArray(value)));
  }

  private void putCell(String key, int minute, ByteString value) throws IOException {
    MutateRowRequest.Builder request = createWrite(key);
    addCell(request, minute, value);
    simulation.await(cluster.getClient().mutateRow(request.build()));
  }

  private void addCell(MutateRowRequest.Builder request, int minute, ByteString value) {
    request
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName("metrics")
        .setColumnQualifier(ByteString.copyFromUtf8("heat"))
        .setTimestampMicros(hourMicros + minute * MINUTE_MICROS)
        .setValue(value);
  }

  private void deleteRow(String key) throws IOException {
    MutateRowRequest.Builder request = createWrite(key);
    request.addMutationsBuilder().getDeleteFromRowBuilder();
    simulation.await(cluster.getClient().mutateRow(request.build()));
  }

  private static MutateRowRequest.Builder createWrite(String key) {
    return MutateRowRequest.newBuilder()
        .setTableName(SAMPLES)
        .setRowKey(ByteString.copyFromUtf8(key));
  }

  private void assertSummaries(String... expectedLines) throws IOException {
    simulation.runFor(DELAY);
    assertThat(readSummaries()).containsExactly(expectedLines);
  }

  /** Each line is a group, its count, sum, minimum, maximum and last value; the oldest first. */
  private List<String> readSummaries() throws IOException {
    String sql =
        """
        SELECT CAST(_key AS STRING), TO_INT64(n), TO_INT64(s), TO_INT64(low), TO_INT64(high), TO_INT64(v)
        FROM UNPACK((SELECT _key, count['heat'] AS n, sum['heat'] AS s, min['heat'] AS low,
                       max['heat'] AS high, last['heat'] AS v FROM %s(with_history => TRUE)))
        ORDER BY _key, _timestamp
        """
            .formatted(rollup.getName().replaceFirst(".*/", ""));
    return simulation
        .await(cluster.getClient().executeQuery(INSTANCE, sql, Map.of()))
        .rows()
        .stream()
        .map(row -> Joiner.on(' ').useForNull("none").join(row).replaceFirst("#\\d{4}\\S* ", " "))
        .toList();
  }
}
