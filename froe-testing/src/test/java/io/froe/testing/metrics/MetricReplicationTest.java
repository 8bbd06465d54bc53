package io.froe.testing.metrics;

import static io.froe.testing.metrics.MetricsFixture.TABLE_NAME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.cli.replication.ReplicatedTable;
import io.froe.client.status.FroeException;
import io.froe.metrics.LabelMatcher;
import io.froe.metrics.Selector;
import io.froe.metrics.Series;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CreateReplicaRequest;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.metrics.MetricTables;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.SimulatedHdfs;
import io.froe.testing.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The index of a metrics table whose ranges hold the writes up to different times. */
@Tag("full")
class MetricReplicationTest {
  private static final int SERIES_COUNT = 50;

  @Test
  void findsEveryStoredSeriesAfterAForcedSwitch() throws IOException {
    try (MetricsFixture primary = new MetricsFixture(1)) {
      SimulatedCluster site = primary.cluster.createSecondSiteBuilder().startCluster();
      MetricsFixture replica = new MetricsFixture(site);
      primary.createTable(Duration.ofDays(10));
      ReplicatedTable table =
          new ReplicatedTable(site.getClientProcess(), site.getClient(), TABLE_NAME);
      table.createReplica(
          CreateReplicaRequest.newBuilder()
              .addAllSourceEndpoints(primary.cluster.getServerEndpoints()));
      primary.simulation.runFor(Duration.ofSeconds(10));
      // The ranges of one server lag behind the others.
      String laggingHost = site.getProcess(site.getServerNames().get(0)).getHost();
      for (String name : primary.cluster.getNodeNames()) {
        primary
            .cluster
            .getNetwork()
            .blockLink(laggingHost, primary.cluster.getProcess(name).getHost());
      }
      writeSeries(primary);
      primary.simulation.runFor(Duration.ofSeconds(2));
      primary.cluster.getNetwork().setSiteLinkOpen(false);
      table.promoteReplica(/* isForced= */ true);
      int storedCount = countSampleRows(replica);
      assertThat(countFoundSeries(replica)).isEqualTo(storedCount);

      primary.simulation.runFor(Duration.ofSeconds(30));

      assertThat(getTable(replica).getIndexRepairVersion()).isZero();
      assertThat(countFoundSeries(replica)).isEqualTo(storedCount);
    }
  }

  @Test
  void repairsTheIndexOfARestoredBackupThroughACrash() throws IOException {
    try (MetricsFixture fixture = new MetricsFixture(1)) {
      fixture.createTable(Duration.ofDays(10));
      writeSeries(fixture);
      List<Row> expectedRows = fixture.readAllRows();
      deletePostings(fixture);
      Breakpoint repair = fixture.simulation.addBreakpoint("metrics.index-repaired");
      replaceTableByItsBackup(fixture);
      assertThat(countFoundSeries(fixture)).isEqualTo(SERIES_COUNT);
      Selector all = new Selector(List.of(), 0, Long.MAX_VALUE);
      assertThat(fixture.<List<String>>runRead("server-0", reader -> reader.listLabelNames(all)))
          .containsExactly(Series.NAME_LABEL, "host");

      fixture.cluster.runUntil(repair::isReached);
      repair.getProcess().crash();
      fixture.cluster.startStoppedNodes();
      fixture.simulation.runFor(Duration.ofSeconds(30));

      assertThat(getTable(fixture).getIndexRepairVersion()).isZero();
      assertThat(fixture.readAllRows()).isEqualTo(expectedRows);
      assertThat(fixture.readSeries("host", "h#1")).hasSize(SERIES_COUNT / 2);
    }
  }

  @Test
  void repairsTheIndexOfAStoppedReplica() throws IOException {
    try (MetricsFixture primary = new MetricsFixture(1)) {
      SimulatedCluster site = primary.cluster.createSecondSiteBuilder().startCluster();
      primary.createTable(Duration.ofDays(10));
      ReplicatedTable table =
          new ReplicatedTable(site.getClientProcess(), site.getClient(), TABLE_NAME);
      table.createReplica(
          CreateReplicaRequest.newBuilder()
              .addAllSourceEndpoints(primary.cluster.getServerEndpoints()));
      writeSeries(primary);
      List<Row> expectedRows = primary.readAllRows();
      deletePostings(primary);
      primary.simulation.runFor(Duration.ofSeconds(15));

      table.detachTable();

      assertRepair(new MetricsFixture(site), expectedRows);
    }
  }

  @Test
  void repairsTheIndexOfAnUndeletedTable() throws IOException {
    try (MetricsFixture fixture = new MetricsFixture(1)) {
      fixture.createTable(Duration.ofDays(10));
      writeSeries(fixture);
      List<Row> expectedRows = fixture.readAllRows();
      deletePostings(fixture);
      fixture.simulation.await(fixture.cluster.getClient().deleteTable(TABLE_NAME));
      fixture.simulation.runFor(Duration.ofSeconds(10));

      fixture
          .cluster
          .getAdmin()
          .call(
              AdminServiceGrpc.getUndeleteTableMethod(),
              DeletedTableSelection.newBuilder().setTable(TABLE_NAME).build());

      assertRepair(fixture, expectedRows);
    }
  }

  @Test
  void findsEveryStoredSeriesInAReadThatSpansAnAcceptedLoss() throws IOException {
    assertReadSpansAcceptedLoss(/* routeLag= */ Duration.ZERO);
  }

  @Test
  void findsEveryStoredSeriesOnAServerThatLearnsOfAnAcceptedLossLate() throws IOException {
    assertReadSpansAcceptedLoss(/* routeLag= */ Duration.ofMillis(2500));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/metric-read-spans-loss.md",
      withExceptions = AssertionError.class)
  void findsEveryStoredSeriesOnAServerThatLagsBeyondTheWaitOfAnAcceptedLoss() throws IOException {
    assertReadSpansAcceptedLoss(/* routeLag= */ Duration.ofSeconds(20));
  }

  private static void assertReadSpansAcceptedLoss(Duration routeLag) throws IOException {
    boolean hasLaggingRoutes = !routeLag.isZero();
    SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("server.memory", "64MB")
            .putSetting("standby.group-size", "0")
            .putSetting("log.file-size", "1KB")
            .putSetting("log.max-files", "1000")
            .startCluster();
    try (MetricsFixture fixture = new MetricsFixture(cluster)) {
      fixture.createTable(Duration.ofDays(10));
      for (int index = 0; index < SERIES_COUNT; index++) {
        writePoint(fixture, "m" + index);
      }
      String name = selectMetricWithRemotePosting(fixture);
      String term = "#__name__#" + name + "#";
      ByteString postingKey = findKey(fixture, row -> row.contains(term));
      String owner = findOwner(fixture, postingKey);
      long incarnation = cluster.getAdmin().findIncarnation(owner);
      SimulatedHdfs hdfs = cluster.getHdfs();
      for (String path : hdfs.listFiles(StorePaths.getLogDirectory(incarnation))) {
        int offset = new String(hdfs.getFileBytes(path), ISO_8859_1).indexOf(term);
        for (int index = 0; offset >= 0 && index < hdfs.getReplicaNodes(path).size(); index++) {
          hdfs.corruptReplica(path, index, offset, /* isSilent= */ true);
        }
      }
      cluster.getProcess(owner).crash();
      fixture.simulation.runFor(Duration.ofSeconds(15));
      cluster.startStoppedNodes();
      LabelMatcher matcher = new LabelMatcher(Series.NAME_LABEL, LabelMatcher.Operator.EQUAL, name);
      String newOwner = findOwner(fixture, postingKey);
      String serverName =
          hasLaggingRoutes
              ? cluster.getServerNames().stream()
                  .filter(server -> !server.equals(owner) && !server.equals(newOwner))
                  .findFirst()
                  .orElseThrow()
              : owner.equals("server-1") ? "server-0" : "server-1";
      CompletableFuture<List<Series>> read =
          fixture.startRead(
              serverName,
              reader -> reader.findSeries(new Selector(List.of(matcher), 0, Long.MAX_VALUE)));
      fixture.simulation.runFor(Duration.ofSeconds(1));
      if (hasLaggingRoutes) {
        for (String coordinator : cluster.getCoordinatorNames()) {
          cluster.getNetwork().blockLink(coordinator, serverName);
        }
        cluster
            .getClientProcess()
            .createDelay(routeLag)
            .thenRun(cluster.getNetwork()::healAllLinks);
      }

      assertThat(cluster.getAdmin().acceptLoss(incarnation).getIsAccepted()).isTrue();

      assertThat(fixture.simulation.await(read)).hasSize(1);
      fixture.simulation.runFor(Duration.ofSeconds(30));
      assertThat(getTable(fixture).getIndexRepairVersion()).isZero();
      assertThat(countFoundSeries(fixture)).isEqualTo(countSampleRows(fixture));
    }
  }

  @Test
  void refusesToDropAllRowsOfAReplica() throws IOException {
    try (MetricsFixture primary = new MetricsFixture(1)) {
      SimulatedCluster site = primary.cluster.createSecondSiteBuilder().startCluster();
      primary.createTable(Duration.ofDays(10));
      new ReplicatedTable(site.getClientProcess(), site.getClient(), TABLE_NAME)
          .createReplica(
              CreateReplicaRequest.newBuilder()
                  .addAllSourceEndpoints(primary.cluster.getServerEndpoints()));
      primary.simulation.runFor(Duration.ofSeconds(10));

      assertThatThrownBy(
              () -> primary.simulation.await(new MetricsFixture(site).startDropOfAllRows()))
          .isInstanceOfSatisfying(
              FroeException.class,
              e -> assertThat(e.getCode()).isEqualTo(Code.FAILED_PRECONDITION));
    }
  }

  /** Leaves the table as if the ranges of its index were older than the samples. */
  private static void deletePostings(MetricsFixture fixture) throws IOException {
    for (Row row : fixture.readAllRows()) {
      if (row.getKey().startsWith(MetricTables.INDEX_KEY_PREFIX)) {
        MutateRowRequest.Builder delete =
            MutateRowRequest.newBuilder().setTableName(TABLE_NAME).setRowKey(row.getKey());
        delete.addMutationsBuilder().getDeleteFromRowBuilder();
        fixture.simulation.await(fixture.cluster.getClient().mutateRow(delete.build()));
      }
    }
  }

  private static void assertRepair(MetricsFixture fixture, List<Row> expectedRows)
      throws IOException {
    assertThat(countFoundSeries(fixture)).isEqualTo(SERIES_COUNT);
    fixture.simulation.runFor(Duration.ofSeconds(30));
    assertThat(getTable(fixture).getIndexRepairVersion()).isZero();
    assertThat(fixture.readAllRows()).isEqualTo(expectedRows);
  }

  /** Returns an early metric whose posting and sample have different owners. */
  private static String selectMetricWithRemotePosting(MetricsFixture fixture) throws IOException {
    for (int index = 10; ; index++) {
      String field = "#m" + index + "#";
      if (!findOwner(fixture, row -> row.contains("#__name__" + field))
          .equals(findOwner(fixture, row -> row.startsWith(field, 1)))) {
        return "m" + index;
      }
    }
  }

  private static String findOwner(MetricsFixture fixture, Predicate<String> keyTest)
      throws IOException {
    return findOwner(fixture, findKey(fixture, keyTest));
  }

  private static ByteString findKey(MetricsFixture fixture, Predicate<String> keyTest)
      throws IOException {
    return fixture.readAllRows().stream()
        .map(Row::getKey)
        .filter(rowKey -> keyTest.test(rowKey.toStringUtf8()))
        .findFirst()
        .orElseThrow();
  }

  private static String findOwner(MetricsFixture fixture, ByteString key) {
    return fixture.cluster.getAdmin().listRanges(TABLE_NAME).stream()
        .filter(range -> RowKeys.isBeforeEnd(key, range.getRoute().getEndKey()))
        .findFirst()
        .orElseThrow()
        .getServer();
  }

  private static void writePoint(MetricsFixture fixture, String name) throws IOException {
    fixture.writePoints(
        List.of(new Point(Map.of(Series.NAME_LABEL, name), fixture.simulation.getWallMicros(), 0)));
  }

  private static void replaceTableByItsBackup(MetricsFixture fixture) throws IOException {
    String parent = MetricsFixture.INSTANCE_NAME + "/clusters/c";
    CreateBackupRequest.Builder backup =
        CreateBackupRequest.newBuilder().setParent(parent).setBackupId("daily");
    backup
        .getBackupBuilder()
        .setSourceTable(TABLE_NAME)
        .getExpireTimeBuilder()
        .setSeconds(fixture.simulation.getWallMicros() / 1_000_000 + 86_400);
    fixture.cluster.getAdmin().call(AdminServiceGrpc.getCreateBackupMethod(), backup.build());
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture.simulation.await(fixture.cluster.getClient().deleteTable(TABLE_NAME));
    fixture
        .cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getRestoreTableMethod(),
            RestoreTableRequest.newBuilder()
                .setParent(MetricsFixture.INSTANCE_NAME)
                .setTableId(MetricsFixture.TABLE_ID)
                .setBackup(parent + "/backups/daily")
                .build());
  }

  private static void writeSeries(MetricsFixture fixture) throws IOException {
    long nowMicros = fixture.simulation.getWallMicros();
    fixture.writePoints(
        IntStream.range(0, SERIES_COUNT)
            .mapToObj(index -> Map.of(Series.NAME_LABEL, "m" + index, "host", "h#" + index % 2))
            .map(labels -> new Point(labels, nowMicros, 0))
            .toList());
  }

  private static int countFoundSeries(MetricsFixture fixture) throws IOException {
    int foundCount = 0;
    for (int index = 0; index < SERIES_COUNT; index++) {
      foundCount += fixture.readSeries(Series.NAME_LABEL, "m" + index).size();
    }
    return foundCount;
  }

  private static int countSampleRows(MetricsFixture fixture) throws IOException {
    return (int)
        fixture.readAllRows().stream()
            .filter(row -> !row.getKey().startsWith(MetricTables.INDEX_KEY_PREFIX))
            .count();
  }

  private static TableDescriptor getTable(MetricsFixture fixture) {
    return requireNonNull(fixture.cluster.getClient().getRoutingTable().findTable(TABLE_NAME))
        .getTable();
  }
}
