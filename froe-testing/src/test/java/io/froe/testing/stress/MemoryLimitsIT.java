package io.froe.testing.stress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.client.FroeClient;
import io.froe.client.status.FroeException;
import io.froe.daemon.config.Role;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.process.DaemonThreads;
import io.froe.testing.cluster.TestClusters;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Sends each kind of request and query at its limits to servers with heaps of 256 MB, which exit if
 * a peak exceeds the heap. After each kind, the live heap must be within what the budgets count.
 */
@Tag("full")
@Tag("exclusive")
class MemoryLimitsIT {
  private static final long SEED = Long.getLong("froe.seed", 1);
  private static final int CLIENT_COUNT = Integer.getInteger("froe.client-count", 4);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** For what classes, connections and open files add to the heap of an idle server. */
  private static final long TOLERANCE_BYTES = 24 << 20;

  /** A flush or a compaction can free memory between the two measurements. */
  private static final int MAX_MEASUREMENT_COUNT = 20;

  private static final Pattern QUERY_REFUSAL =
      Pattern.compile(
          "RESOURCE_EXHAUSTED.*query.memory-fraction|FAILED_PRECONDITION.*budget=large-rows");
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");
  private static final Pattern BUDGET_METRIC =
      Pattern.compile("^froe_(?:memory_used|block_cache)_bytes\\S* (\\S+)$", Pattern.MULTILINE);

  private final List<ManagedChannel> openChannels = new ArrayList<>();
  private final Map<Node, Long> idleBytesByServer = new HashMap<>();

  private interface Request {
    void sendRequest(int clientIndex) throws IOException;
  }

  @Test
  void liveHeapStaysWithinTheBudgets() throws IOException {
    ClusterSpec spec =
        ClusterSpec.createBuilder(TestClusters.createDirectory(MemoryLimitsIT.class))
            .setBasePort(0)
            .setServerCount(2)
            .setDataNodeCount(3)
            .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
            .build();
    try (LocalCluster cluster = LocalCluster.startCluster(spec);
        FroeClient client = FroeClient.create(cluster.getServerEndpoints())) {
      String tableName = StressTable.createTable(client, "extreme").name();
      for (Node server : cluster.getNodes(Role.SERVER)) {
        idleBytesByServer.put(server, measureLiveBytes(cluster, server));
      }
      List<Channel> channels = openChannels(cluster, /* windowBytes= */ 8 << 20);
      List<Channel> smallWindowChannels = openChannels(cluster, /* windowBytes= */ 16 << 10);
      StressTable table = new StressTable(client.withTimeout(ExtremeClient.TIMEOUT), tableName);
      MemoryPlan plan =
          MemoryPlan.createFrom(
              Settings.DEFAULTS.withValue(RuntimeSettings.SERVER_MEMORY, "256MB"));
      List<ExtremeClient> clients =
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(
                  index ->
                      new ExtremeClient(
                          table, channels, smallWindowChannels, plan, 1000 * SEED + index))
              .toList();

      for (ExtremeClient.Kind kind : ExtremeClient.Kind.values()) {
        runClients(cluster, kind.name(), index -> clients.get(index).sendRequest(kind));
      }
      int separatorIndex = tableName.indexOf("/tables/");
      for (var query :
          ExtremeQueries.createQueries(tableName.substring(tableName.lastIndexOf('/') + 1))
              .entrySet()) {
        ExecuteQueryRequest request =
            createRequest(tableName.substring(0, separatorIndex), query.getValue());
        Request completeQuery =
            index ->
                BigtableGrpc.newBlockingStub(channels.get(index % 2))
                    .withDeadlineAfter(QUERY_TIMEOUT.toMillis(), MILLISECONDS)
                    .executeQuery(request)
                    .forEachRemaining(response -> {});
        // Only a query that runs alone can reach the whole budget.
        assertThat(describeOutcome(completeQuery, 0)).as(query.getKey()).doesNotStartWith("WRONG");
        runClients(
            cluster,
            query.getKey(),
            index -> {
              startUnreadQuery(smallWindowChannels.get(index % 2), request);
              completeQuery.sendRequest(index);
            });
      }
    } finally {
      openChannels.forEach(ManagedChannel::shutdownNow);
    }
  }

  @SuppressWarnings("deprecation") // The query field needs no PrepareQuery.
  private static ExecuteQueryRequest createRequest(String instanceName, String text) {
    return ExecuteQueryRequest.newBuilder().setInstanceName(instanceName).setQuery(text).build();
  }

  /** The call accepts no message, so its server holds its state during the next measurement. */
  private static void startUnreadQuery(Channel channel, ExecuteQueryRequest request) {
    var call =
        channel.newCall(
            BigtableGrpc.getExecuteQueryMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(2 * QUERY_TIMEOUT.toMillis(), MILLISECONDS));
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(request);
    call.halfClose();
  }

  private void runClients(LocalCluster cluster, String name, Request request) throws IOException {
    Set<String> outcomes = new ConcurrentSkipListSet<>();
    IntStream.range(0, CLIENT_COUNT)
        .mapToObj(
            index ->
                DaemonThreads.startThread(
                    "extreme", () -> outcomes.add(describeOutcome(request, index))))
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
    assertThat(outcomes).as(name).isNotEmpty().noneMatch(outcome -> outcome.startsWith("WRONG"));
    for (Node server : cluster.getNodes(Role.SERVER)) {
      assertThat(cluster.isRunning(server.name())).as("%s after %s", server.name(), name).isTrue();
      long excessBytes = Long.MAX_VALUE;
      for (int count = 0; count < MAX_MEASUREMENT_COUNT && excessBytes > TOLERANCE_BYTES; count++) {
        excessBytes =
            measureLiveBytes(cluster, server)
                - idleBytesByServer.get(server)
                - sumBudgetBytes(server);
      }
      System.out.printf("%s: %s, %s excessBytes=%d%n", name, outcomes, server.name(), excessBytes);
      assertThat(excessBytes)
          .as("the uncounted heap of %s after %s", server.name(), name)
          .isLessThanOrEqualTo(TOLERANCE_BYTES);
    }
  }

  private static String describeOutcome(Request request, int clientIndex) {
    try {
      request.sendRequest(clientIndex);
      return "OK";
    } catch (StatusRuntimeException e) {
      return QUERY_REFUSAL.matcher(String.valueOf(e.getMessage())).lookingAt()
          ? e.getStatus().getCode().name()
          : ExtremeLoad.describeFailure(e.getStatus().getCode(), e);
    } catch (FroeException e) {
      return ExtremeLoad.describeFailure(
          Status.fromCodeValue(e.getStatus().getCode()).getCode(), e);
    } catch (IOException | RuntimeException e) {
      return "WRONG " + e;
    }
  }

  /** The histogram follows a full collection. */
  private static long measureLiveBytes(LocalCluster cluster, Node server) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(cluster.findProcess(server.name()).orElseThrow().pid()),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    var total = HISTOGRAM_TOTAL.matcher(output);
    assertThat(total.find()).as(output).isTrue();
    return Long.parseLong(total.group(1));
  }

  private static long sumBudgetBytes(Node server) throws IOException {
    try (var input =
        URI.create("http://" + server.getHttpEndpoint() + "/metrics").toURL().openStream()) {
      return (long)
          BUDGET_METRIC
              .matcher(new String(input.readAllBytes(), UTF_8))
              .results()
              .mapToDouble(metric -> Double.parseDouble(metric.group(1)))
              .sum();
    }
  }

  private List<Channel> openChannels(LocalCluster cluster, int windowBytes) {
    List<ManagedChannel> channels =
        ExtremeLoad.openChannels(cluster.getServerEndpoints(), windowBytes);
    openChannels.addAll(channels);
    return List.copyOf(channels);
  }
}
