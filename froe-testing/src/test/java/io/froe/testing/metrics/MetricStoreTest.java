package io.froe.testing.metrics;

import static io.froe.testing.metrics.MetricsFixture.INSTANCE_NAME;
import static io.froe.testing.metrics.MetricsFixture.TABLE_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Row;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.metrics.LabelMatcher;
import io.froe.metrics.LabelMatcher.Operator;
import io.froe.metrics.SampleBatch;
import io.froe.metrics.Selector;
import io.froe.metrics.Series;
import io.froe.metrics.WriteResult;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.TableOptionsUpdate;
import io.froe.protocol.metrics.MetricTables;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class MetricStoreTest {
  private static final ImmutableMap<String, String> LABELS =
      ImmutableMap.of(Series.NAME_LABEL, "cpu_usage", "host", "a");

  private final MetricsFixture fixture = new MetricsFixture(39);
  private final Simulation simulation = fixture.simulation;
  private final long nowMicros = simulation.getWallMicros();

  @BeforeEach
  void createTable() {
    fixture.createTable(Duration.ofDays(10));
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void rejectsNoSampleByAnUnconfirmedClock() throws IOException {
    long dayMicros = Duration.ofDays(1).toMillis() * 1000;
    ClusterClock clock = fixture.getDataAccess("server-0").clock();
    for (long timestampMicros : List.of(nowMicros + 3 * dayMicros, nowMicros - 11 * dayMicros)) {
      List<Point> points = List.of(new Point(LABELS, timestampMicros, 0));
      clock.revokeConfirmation();

      assertThatThrownBy(() -> simulation.await(fixture.startWrite("server-0", points)))
          .hasMessageContainingAll("UNAVAILABLE", "too few servers confirm");
      fixture.cluster.runUntil(() -> !clock.isUnconfirmed());
      assertThat(simulation.await(fixture.startWrite("server-0", points)).rejectedCount()).isOne();
    }
  }

  @Test
  @Tag("full")
  void readsSeriesOfARowThatExceedsTheLimitOfARead() throws IOException {
    long dayMicros = TimeUnit.DAYS.toMicros(1);
    long startMicros = (nowMicros / dayMicros - 2) * dayMicros;
    List<Point> expected = new ArrayList<>();
    for (int cpu = 100; cpu < 600; cpu++) {
      // The long label makes each cell count for more of the limit.
      Map<String, String> labels =
          Map.of(Series.NAME_LABEL, "m", "instance", "a", "cpu", "" + cpu, "mode", "x".repeat(500));
      List<Point> points = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        points.add(createPoint(labels, startMicros + index, index));
      }
      points.add(createPoint(labels, startMicros + dayMicros, cpu));
      fixture.writePoints(points);
      if (cpu < 120) {
        expected.addAll(points);
      }
    }
    Selector selector =
        new Selector(List.of(new LabelMatcher("cpu", Operator.REGEX, "1[01].")), 0, nowMicros);

    assertThat(
            Point.listPoints(fixture.runRead("server-1", reader -> reader.readSamples(selector))))
        .isEqualTo(expected);
  }

  @Test
  void rejectsANameLabelBesideAMetricName() throws IOException {
    WriteResult result =
        simulation.await(
            fixture.startWrite(
                "server-0",
                batch -> {
                  Point.startSeries(batch, /* origin= */ 1, LABELS);
                  batch.setMetricName(new byte[] {'a'}, 0, 1);
                  batch.addInteger(nowMicros, 1);
                }));

    assertThat(result.rejections()).singleElement().asString().contains("__name__ is reserved");
  }

  @Test
  void returnsLargeIntegersExactlyUntilADoubleReplacesThem() throws IOException {
    long largeInteger = (1L << 53) + 1;
    writeBatch(
        batch -> {
          Point.startSeries(batch, 0, LABELS);
          batch.addInteger(nowMicros, Long.MIN_VALUE + 1);
          batch.addUnsigned(nowMicros + 1, -1);
          batch.addInteger(nowMicros + 2, -7);
          batch.addInteger(nowMicros + 3, largeInteger);
          batch.addInteger(nowMicros + 4, largeInteger);
        });
    fixture.writePoints(List.of(createPoint(LABELS, nowMicros + 4, 0x1p53)));

    Series series = fixture.readSeries("host", "a").get(0);
    assertThat(
            IntStream.range(0, 5).mapToObj(index -> String.valueOf(series.findLargeInteger(index))))
        .containsExactly(
            "-9223372036854775807", "18446744073709551615", "null", "9007199254740993", "null");
    assertThat(
            IntStream.range(0, 5)
                .mapToObj(index -> Double.longBitsToDouble(series.getValueBits(index))))
        .containsExactly(-0x1p63, 0x1p64, -7.0, 0x1p53, 0x1p53);
  }

  @Test
  void reportsEachInvalidSampleAndWritesTheOthers() throws IOException {
    Point valid = createPoint(LABELS, nowMicros + TimeUnit.HOURS.toMicros(23), 1);
    WriteResult result =
        writeBatch(
            batch -> {
              createPoint(LABELS, nowMicros + TimeUnit.HOURS.toMicros(25), 1).addTo(batch, 1);
              createPoint(LABELS, nowMicros - TimeUnit.DAYS.toMicros(11), 1).addTo(batch, 2);
              createPoint(LABELS, Long.MIN_VALUE, 1).addTo(batch, 3);
              createPoint(Map.of("host", "a"), nowMicros, 1).addTo(batch, 4);
              addSampleWithLabel(batch, 5, "host", new byte[] {'b'});
              addSampleWithLabel(batch, 6, Series.NAME_LABEL, new byte[] {'b'});
              addSampleWithLabel(batch, 7, "rack", new byte[] {(byte) 0xff});
              addSampleWithLabel(batch, 8, "", new byte[] {'b'});
              addSampleWithLabel(batch, 9, "rack", new byte[1000]);
              valid.addTo(batch, 10);
            });

    assertThat(result.writtenCount()).isEqualTo(1);
    assertThat(result.rejectedCount()).isEqualTo(9);
    assertThat(result.rejections())
        .map(WriteResult.Rejection::origin)
        .containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
    assertThat(result.rejections())
        .zipSatisfy(
            List.of(
                "max-future",
                "max-age",
                "1970",
                "no metric name",
                "host occurs twice",
                "__name__ occurs twice",
                "UTF-8",
                "empty name",
                "4000 bytes"),
            (rejection, cause) -> assertThat(rejection.cause()).contains(cause));
    assertThat(fixture.readPoints("host", "a")).containsExactly(valid);
  }

  @Test
  void findsAWideRowByItsLongestLabel() throws IOException {
    String value = "v".repeat(4000 - "m_000{\"a\":\"\"}".length());
    List<Point> points =
        IntStream.range(100, 400)
            .mapToObj(
                index ->
                    createPoint(
                        Map.of(Series.NAME_LABEL, "m_" + index, "a", value), nowMicros, index))
            .toList();
    fixture.writePoints(points);

    assertThat(fixture.readPoints("a", value)).isEqualTo(points);
    assertThat(fixture.readPoints("a", value + value)).isEmpty();
  }

  @Test
  void readsNoRowOfAnotherDevice() throws IOException {
    List<Point> points =
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    Map.of(
                        Series.NAME_LABEL,
                        "up",
                        "job",
                        "j",
                        "rack",
                        "r" + index % 3,
                        "slot",
                        "s" + index % 4,
                        "host",
                        "h" + index))
            .map(labels -> createPoint(labels, nowMicros, 1))
            .toList();
    fixture.writePoints(points);

    assertThat(countVisitedRows("job", "j", "host", "h7")).isEqualTo(1);
    assertThat(countVisitedRows("rack", "r1", "slot", "s2")).isEqualTo(25);
  }

  @Test
  void refusesAResultBeyondTheMemoryForQueriesAndReleasesIt() throws IOException {
    fixture.writePoints(List.of(createPoint(LABELS, nowMicros, 1)));
    MemoryBudget budget = fixture.getDataAccess("server-1").memory().getBudget(MemoryUse.QUERIES);

    assertThatThrownBy(
            () ->
                fixture.runRead(
                    "server-1",
                    reader -> {
                      reader.reserveBytes(budget.getMaxBytes() - (64 << 10));
                      while (true) {
                        reader.readSamples(new Selector(List.of(), 0, Long.MAX_VALUE));
                      }
                    }))
        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "query.memory-fraction");
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void reservesMemoryForNewPostingsOnly() throws IOException {
    List<Point> known = List.of(createHostPoint("a"));
    fixture.writePoints(known);
    MemoryBudget budget =
        fixture.getDataAccess("server-0").memory().getBudget(MemoryUse.COLLECTOR_REQUESTS);
    assertThat(budget.getUsedBytes()).isZero();

    budget.addUsedBytes(budget.getMaxBytes());
    assertThatThrownBy(() -> fixture.writePoints(List.of(createHostPoint("b"))))
        .hasMessageContainingAll("UNAVAILABLE", "collector-requests");
    fixture.writePoints(known);
    budget.releaseBytes(budget.getMaxBytes());

    assertThat(budget.getUsedBytes()).isZero();
    assertThat(fixture.readPoints(Series.NAME_LABEL, "up")).isEqualTo(known);
  }

  @Test
  void expiresTheIndexWithItsSamplesAndIndexesAgainUnderALongerRetention() throws IOException {
    List<Point> points = List.of(createPoint(LABELS, nowMicros - TimeUnit.DAYS.toMicros(5), 1));
    fixture.writePoints(points);
    setMaxAge(MetricTables.FAMILIES, Duration.ofDays(5).plusMinutes(1));
    assertThat(fixture.readPoints("host", "a")).isEqualTo(points);

    setMaxAge(MetricTables.FAMILIES, Duration.ofDays(2));
    setMaxAge(MetricTables.FAMILIES, Duration.ofDays(10));
    assertThat(fixture.readAllRows()).isEmpty();

    fixture.writePoints(points);
    assertThat(fixture.readPoints("host", "a")).isEqualTo(points);
  }

  @Test
  void refusesChangesThatWouldRemoveOnlyPostings() {
    assertThatThrownBy(() -> setMaxAge(List.of(MetricTables.INDEX_FAMILY), Duration.ofDays(1)))
        .hasMessageContaining("with one max-age");
    DropRowRangeRequest drop =
        DropRowRangeRequest.newBuilder()
            .setName(TABLE_NAME)
            .setRowKeyPrefix(ByteString.copyFromUtf8("i3"))
            .build();
    assertThatThrownBy(() -> simulation.await(fixture.cluster.getClient().dropRowRange(drop)))
        .hasMessageContainingAll("FAILED_PRECONDITION", "in the index");
  }

  @Test
  void findsEachAcknowledgedSampleThatSurvivesAConcurrentDrop() throws IOException {
    Map<String, CompletableFuture<WriteResult>> writesByHost = new LinkedHashMap<>();
    CompletableFuture<Void> drop = fixture.startDropOfAllRows();
    while (!drop.isDone()) {
      String host = "h" + writesByHost.size();
      writesByHost.put(host, fixture.startWrite("server-0", List.of(createHostPoint(host))));
      simulation.runFor(Duration.ofNanos(500_000));
    }
    simulation.await(drop);
    fixture.cluster.runUntil(
        () -> writesByHost.values().stream().allMatch(CompletableFuture::isDone));

    String keys =
        fixture.readAllRows().stream()
            .map(row -> row.getKey().toStringUtf8())
            .collect(Collectors.joining());
    List<String> survivors =
        Maps.filterEntries(
                writesByHost,
                write ->
                    !write.getValue().isCompletedExceptionally()
                        && keys.contains('"' + write.getKey() + '"'))
            .keySet()
            .stream()
            .toList();
    assertThat(survivors).isNotEmpty().doesNotContain("h0");
    assertThat(fixture.readPoints(Series.NAME_LABEL, "up"))
        .containsAll(Lists.transform(survivors, this::createHostPoint));

    List<Point> points = writesByHost.keySet().stream().map(this::createHostPoint).toList();
    fixture.writePoints(points);
    assertThat(fixture.readPoints(Series.NAME_LABEL, "up"))
        .containsExactlyInAnyOrderElementsOf(points);
  }

  @Test
  void findsTheSamplesThatFollowADropWhichStoppedAfterTheIndex() throws IOException {
    List<Point> points = List.of(createHostPoint("a"));
    fixture
        .cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getUpdateTableOptionsMethod(),
            TableOptionsUpdate.newBuilder().setTable(TABLE_NAME).setStartsIndexDrop(true).build());
    fixture.writePoints(points);
    for (Row row : fixture.readAllRows()) {
      if (row.getKey().startsWith(MetricTables.INDEX_KEY_PREFIX)) {
        MutateRowRequest.Builder delete =
            MutateRowRequest.newBuilder().setTableName(TABLE_NAME).setRowKey(row.getKey());
        delete.addMutationsBuilder().getDeleteFromRowBuilder();
        simulation.await(fixture.cluster.getClient().mutateRow(delete.build()));
      }
    }
    assertThat(fixture.readPoints("host", "a")).isEmpty();

    fixture.writePoints(points);
    assertThat(fixture.readPoints("host", "a")).isEqualTo(points);
  }

  @Test
  void answersTheDocumentedQueries() throws IOException {
    long minuteMicros = nowMicros - nowMicros % TimeUnit.MINUTES.toMicros(5);
    Map<String, String> north =
        Map.of(Series.NAME_LABEL, "cpu_usage", "host", "a#\"", "region", "north");
    Function<String, Map<String, String>> createScrapedLabels =
        mode ->
            Map.of(
                Series.NAME_LABEL,
                "node_cpu_seconds_total",
                "instance",
                "a:9100",
                "cpu",
                "0",
                "mode",
                mode);
    fixture.writePoints(
        List.of(
            createPoint(north, minuteMicros - TimeUnit.DAYS.toMicros(1), 100),
            createPoint(north, minuteMicros, 1),
            createPoint(north, minuteMicros + 1, 2),
            createPoint(
                Map.of(Series.NAME_LABEL, "cpu_usage", "host", "b", "region", "south"),
                minuteMicros,
                8),
            createPoint(createScrapedLabels.apply("idle"), minuteMicros, 30),
            createPoint(createScrapedLabels.apply("user"), minuteMicros, 40)));

    List<List<List<Object>>> results = new ArrayList<>();
    Matcher query =
        Pattern.compile("(?s)```sql\n(.*?)```")
            .matcher(Files.readString(Path.of("../docs/metrics.md")));
    while (query.find()) {
      results.add(
          simulation
              .await(
                  fixture.cluster.getClient().executeQuery(INSTANCE_NAME, query.group(1), Map.of()))
              .rows());
    }
    assertThat(results)
        .containsExactly(
            List.of(List.of("a#\"", 2.0), List.of("b", 8.0)),
            List.of(List.of(Instant.EPOCH.plus(minuteMicros, ChronoUnit.MICROS), 1.5)),
            List.of(List.of("a:9100", "0", 30.0)),
            List.of(List.of("cpu_usage"), List.of("node_cpu_seconds_total")));
  }

  @Test
  void omitsTheIndexFromSqlResults() throws IOException {
    fixture.writePoints(
        List.of(createPoint(Map.of(Series.NAME_LABEL, "cpu_usage", "host", "a"), nowMicros, 1)));

    String sql = "SELECT labels FROM collected";
    assertThat(
            simulation
                .await(fixture.cluster.getClient().executeQuery(INSTANCE_NAME, sql, Map.of()))
                .rows())
        .containsExactly(List.of("{\"host\":\"a\"}"));
  }

  private long countVisitedRows(
      String firstName, String firstValue, String secondName, String secondValue)
      throws IOException {
    List<LabelMatcher> matchers =
        List.of(
            new LabelMatcher(firstName, Operator.EQUAL, firstValue),
            new LabelMatcher(secondName, Operator.EQUAL, secondValue));
    long previousCount = simulation.getProbeCount("metrics.sample-row-read");
    List<Series> series =
        fixture.runRead(
            "server-1", reader -> reader.readSamples(new Selector(matchers, 0, Long.MAX_VALUE)));
    assertThat(simulation.getProbeCount("metrics.sample-row-read") - previousCount)
        .isEqualTo(series.size());
    return series.size();
  }

  private void setMaxAge(List<String> families, Duration maxAge) throws IOException {
    ModifyColumnFamiliesRequest.Builder request =
        ModifyColumnFamiliesRequest.newBuilder().setName(TABLE_NAME);
    families.forEach(
        name ->
            request
                .addModificationsBuilder()
                .setId(name)
                .setUpdate(MetricsFixture.describeFamily(maxAge)));
    simulation.await(fixture.cluster.getClient().modifyColumnFamilies(request.build()));
  }

  private void addSampleWithLabel(SampleBatch batch, int origin, String name, byte[] value) {
    Point.startSeries(batch, origin, LABELS);
    Point.addLabel(batch, name, value);
    batch.addDouble(nowMicros, 0);
  }

  @CanIgnoreReturnValue
  private WriteResult writeBatch(Consumer<SampleBatch> filler) throws IOException {
    return simulation.await(fixture.startWrite("server-0", filler));
  }

  private Point createHostPoint(String host) {
    return createPoint(Map.of(Series.NAME_LABEL, "up", "host", host), nowMicros, 1);
  }

  private static Point createPoint(Map<String, String> labels, long timestampMicros, double value) {
    return new Point(labels, timestampMicros, Double.doubleToRawLongBits(value));
  }
}
