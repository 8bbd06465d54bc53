package io.froe.testing.cluster;

import static io.froe.runtime.Failures.joinFuture;
import static io.froe.testing.cluster.TestClusters.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.client.FroeClient;
import io.froe.client.RowScanner;
import io.froe.client.status.EntryListener;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.testing.history.ForwardedAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Offers real servers with small heaps three times the writes that they can take. A server exits if
 * it runs out of memory, and is replaced if its lock expires, so unchanged incarnations prove that
 * neither happened.
 */
@Tag("full")
@Tag("exclusive")
class OverloadIT {
  private static final String PARENT = "projects/test/instances/test";
  private static final int BATCH_ROW_COUNT = 200;
  private static final int VALUE_BYTES = 1000;
  private static final int CLOSED_LOOP_CONCURRENCY = 12;
  private static final int OVERLOAD_FACTOR = 3;
  private static final Duration CAPACITY_DURATION = Duration.ofSeconds(5);
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(10);

  /** Requests of twice a server's heap, so that a server cannot hold all that are in flight. */
  private static final int MAX_REQUESTS_IN_FLIGHT = 2600;

  private static LocalCluster cluster;

  private final AtomicInteger nextRowNumber = new AtomicInteger();

  // Guarded by this.
  private final BitSet acknowledgedRows = new BitSet();
  private final Set<String> unexpectedFailures = new TreeSet<>();

  private interface Sender
      extends BiFunction<MutateRowsRequest, EntryListener, CompletableFuture<Void>> {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startCluster(
            ClusterSpec.createBuilder(TestClusters.createDirectory(OverloadIT.class))
                .setServerCount(2)
                .setDataNodeCount(3)
                .setCoordinatorCount(1)
                .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
                .putSetting("log.file-size", "8MB")
                .putSetting("range.auto-split", "false")
                .build());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
      TestClusters.deleteDirectory(cluster.getSpec().directory().resolve("data"));
    }
  }

  @Test
  void refusesExcessWritesOfFroeClientAsRetryable() throws IOException {
    Settings settings = Settings.createFrom(Map.of("client.buffer-size", "64MB"));
    try (FroeClient client = FroeClient.create(cluster.getServerEndpoints(), settings)) {
      verifyOverload("direct", client.withTimeout(TIMEOUT)::mutateRows);
    }
  }

  @Test
  void refusesExcessBigtableWritesAsRetryable() throws IOException {
    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      String endpoint = cluster.getServerEndpoints().get(0);
      verifyOverload("forwarded", new ForwardedAccess(transport, endpoint, TIMEOUT)::mutateRows);
    }
  }

  private void verifyOverload(String tableId, Sender sender) throws IOException {
    List<ServerAddress> servers = listLiveServers();
    try (FroeClient client = FroeClient.create(cluster.getServerEndpoints())) {
      String table = BacklogTable.createTable(client, PARENT, tableId).getName();
      Plan closedLoop = new Plan(BATCH_ROW_COUNT, 0, CLOSED_LOOP_CONCURRENCY, 1, Long.MAX_VALUE);
      runLoad(table, sender, closedLoop, CAPACITY_DURATION);
      long offeredRate = runLoad(table, sender, closedLoop, CAPACITY_DURATION);
      // The capacity of a shared machine varies, so the rate grows until it is exceeded.
      do {
        offeredRate = OVERLOAD_FACTOR * Math.max(offeredRate, BATCH_ROW_COUNT);
        Plan openLoop =
            new Plan(BATCH_ROW_COUNT, offeredRate, MAX_REQUESTS_IN_FLIGHT, 2, Long.MAX_VALUE);
        runLoad(table, sender, openLoop, OVERLOAD_DURATION);
      } while (acknowledgedRows.cardinality() == nextRowNumber.get());

      assertThat(unexpectedFailures).isEmpty();
      assertThat(listLiveServers()).isEqualTo(servers);
      // UNAVAILABLE promises that the write was not applied.
      BitSet differingRows = readRowNumbers(client, table);
      differingRows.xor(acknowledgedRows);
      assertThat(differingRows.cardinality()).isZero();
      joinFuture(client.deleteTable(table));
    }
  }

  /** Returns the acknowledged rows per second. */
  private long runLoad(String table, Sender sender, Plan plan, Duration duration) {
    long startNanos = System.nanoTime();
    LoadRunner load = LoadRunner.start(plan, index -> sendBatch(table, sender));
    Uninterruptibles.sleepUninterruptibly(duration);
    long endNanos = System.nanoTime();
    load.stop();
    var summary = load.getLatencies().summarizeInterval(startNanos, endNanos);
    System.out.println(table + ": " + plan + ": " + summary);
    return summary.rowsPerSecond();
  }

  private CompletableFuture<Integer> sendBatch(String table, Sender sender) {
    int firstNumber = nextRowNumber.getAndAdd(BATCH_ROW_COUNT);
    Random random = new Random(firstNumber);
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    Mutation put = BacklogTable.createPut("q", ByteString.copyFrom(value));
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(table);
    for (int index = 0; index < BATCH_ROW_COUNT; index++) {
      ByteString prefix = BacklogTable.drawKey(random);
      request
          .addEntriesBuilder()
          .setRowKey(prefix.concat(ByteString.copyFrom(Ints.toByteArray(firstNumber + index))))
          .addMutations(put);
    }
    AtomicInteger successCount = new AtomicInteger();
    EntryListener listener =
        (index, status) -> {
          synchronized (this) {
            if (status.getCode() == Code.OK_VALUE) {
              acknowledgedRows.set(firstNumber + index);
              successCount.incrementAndGet();
            } else if (!isRetryableRefusal(status)) {
              unexpectedFailures.add(status.getCode() + " " + status.getMessage());
            }
          }
        };
    return sender.apply(request.build(), listener).thenApply(unused -> successCount.get());
  }

  /**
   * Accepts only a server's own UNAVAILABLE, for an entry or for a whole call. {@link
   * ForwardedAccess} turns the latter into UNKNOWN, since a broken connection has the same code,
   * and keeps the original code at the start of the message.
   */
  private static boolean isRetryableRefusal(Status status) {
    return status.getCode() == Code.UNAVAILABLE_VALUE
        || status.getMessage().matches("UNAVAILABLE the server is overloaded: .* was not executed");
  }

  private static BitSet readRowNumbers(FroeClient client, String table) throws IOException {
    BitSet numbers = new BitSet();
    RowScanner scanner = client.scanRows(ReadRowsRequest.newBuilder().setTableName(table).build());
    for (List<Row> rows = joinFuture(scanner.readNextRows());
        !rows.isEmpty();
        rows = joinFuture(scanner.readNextRows())) {
      for (Row row : rows) {
        ByteString number = row.getKey().substring(row.getKey().size() - Integer.BYTES);
        numbers.set(Ints.fromByteArray(number.toByteArray()));
      }
    }
    return numbers;
  }

  private static List<ServerAddress> listLiveServers() {
    return cluster.getAdminClient().listServers().stream()
        .filter(server -> server.getState() == ServerState.LIVE)
        .map(ServerStatus::getAddress)
        .toList();
  }
}
