package io.froe.testing.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.metrics.LabelMatcher;
import io.froe.metrics.MetricReader;
import io.froe.metrics.MetricStore;
import io.froe.metrics.SampleBatch;
import io.froe.metrics.Selector;
import io.froe.metrics.Series;
import io.froe.metrics.WriteResult;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.metrics.MetricTables;
import io.froe.server.TableServer;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.testing.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A metrics table in a simulated cluster, and the store of each server's current process. */
final class MetricsFixture implements AutoCloseable {
  static final String INSTANCE_NAME = "projects/p/instances/i";
  static final String TABLE_ID = "collected";
  static final String TABLE_NAME = INSTANCE_NAME + "/tables/" + TABLE_ID;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  interface Read<T> {
    T runRead(MetricReader reader) throws IOException;
  }

  final SimulatedCluster cluster;
  final Simulation simulation;
  private final Map<SimulatedProcess, MetricStore> storesByProcess = new HashMap<>();

  MetricsFixture(long seed) {
    this(SimulatedCluster.createBuilder(seed).putSetting("server.memory", "64MB").startCluster());
  }

  MetricsFixture(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
  }

  static CreateTableRequest describeTable() {
    return CreateTableRequest.newBuilder().setParent(INSTANCE_NAME).setTableId(TABLE_ID).build();
  }

  static ColumnFamily describeFamily(Duration maxAge) {
    ColumnFamily.Builder family = ColumnFamily.newBuilder();
    family.getGcRuleBuilder().getMaxAgeBuilder().setSeconds(maxAge.toSeconds());
    return family.build();
  }

  void createTable(Duration maxAge) {
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getCreateTableWithOptionsMethod(),
            MetricTables.describeCreation(describeTable(), describeFamily(maxAge)).build());
    cluster.getAdmin().awaitServing();
  }

  CompletableFuture<WriteResult> startWrite(String server, Consumer<SampleBatch> filler) {
    SimulatedProcess process = cluster.getProcess(server);
    MetricStore store = getStore(server);
    return startTask(
        process,
        () -> {
          long deadlineNanos = process.getMonotonicNanos() + TIMEOUT_NANOS;
          SampleBatch batch = process.await(store.createBatch(TABLE_NAME, deadlineNanos));
          filler.accept(batch);
          return process.await(
              store.writeBatch(batch, /* heldBytes= */ 0, deadlineNanos, /* caller= */ null));
        });
  }

  CompletableFuture<WriteResult> startWrite(String server, List<Point> points) {
    return startWrite(
        server,
        batch ->
            IntStream.range(0, points.size())
                .forEach(index -> points.get(index).addTo(batch, index)));
  }

  /** Writes through the first server, and expects no rejection. */
  void writePoints(List<Point> points) throws IOException {
    assertThat(simulation.await(startWrite("server-0", points)))
        .isEqualTo(new WriteResult(points.size(), 0, List.of()));
  }

  <T> T runRead(String server, Read<T> read) throws IOException {
    return simulation.await(startRead(server, read));
  }

  <T> CompletableFuture<T> startRead(String server, Read<T> read) {
    SimulatedProcess process = cluster.getProcess(server);
    MetricStore store = getStore(server);
    return startTask(
        process,
        () -> {
          try (MetricReader reader =
              store.openReader(
                  TABLE_NAME,
                  /* heldBytes= */ () -> 0,
                  process.getMonotonicNanos() + TIMEOUT_NANOS)) {
            return read.runRead(reader);
          }
        });
  }

  List<Series> readSeries(String label, String value) throws IOException {
    LabelMatcher matcher = new LabelMatcher(label, LabelMatcher.Operator.EQUAL, value);
    return runRead(
        cluster.getServerNames().get(1),
        reader ->
            reader.readSamples(new Selector(List.of(matcher), Long.MIN_VALUE, Long.MAX_VALUE)));
  }

  List<Point> readPoints(String label, String value) throws IOException {
    return Point.listPoints(readSeries(label, value));
  }

  CompletableFuture<Void> startDropOfAllRows() {
    return cluster
        .getClient()
        .dropRowRange(
            DropRowRangeRequest.newBuilder()
                .setName(TABLE_NAME)
                .setDeleteAllDataFromTable(true)
                .build());
  }

  List<Row> readAllRows() throws IOException {
    return simulation.await(
        cluster
            .getClient()
            .readRows(ReadRowsRequest.newBuilder().setTableName(TABLE_NAME).build()));
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static <T> CompletableFuture<T> startTask(SimulatedProcess process, Callable<T> task) {
    CompletableFuture<T> result = process.startTask(task);
    process.addCrashListener(
        () ->
            result.completeExceptionally(
                new FroeException(Code.UNAVAILABLE, "the server crashed")));
    return result;
  }

  TableServer.DataAccess getDataAccess(String server) {
    CompletableFuture<TableServer.DataAccess> access = cluster.getServer(server).getDataAccess();
    cluster.runUntil(access::isDone);
    return access.join();
  }

  private MetricStore getStore(String server) {
    TableServer.DataAccess access = getDataAccess(server);
    return storesByProcess.computeIfAbsent(
        cluster.getProcess(server),
        process ->
            new MetricStore(
                process,
                access.dispatcher(),
                access.memory(),
                access.clock(),
                access.isTableSuspended()));
  }
}
