package io.froe.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import io.froe.daemon.config.Role;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.process.Polling;
import io.froe.testing.compatibility.ChildProcess;
import io.froe.testing.compatibility.ClientTools;
import io.froe.testing.compatibility.LoadBalancer;
import io.froe.testing.history.CheckReport;
import io.froe.testing.history.ForwardedAccess;
import io.froe.testing.history.History;
import io.froe.testing.history.Operation;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A recorded load on a {@link MixedCluster}, in which three kinds of callers race on the same rows:
 * the current {@code froe-client}, that of the previous release, and plain Bigtable calls through
 * HAProxy that are never repeated.
 */
final class MixedLoad implements AutoCloseable {
  static final String TABLE_ID = "load";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PROXY_CONNECTION_COUNT = 3;
  private static final String GATEWAY_SOURCE =
      "src/test/java/" + ClientGateway.class.getName().replace('.', '/') + ".java";
  private static final WorkloadOptions OPTIONS =
      new WorkloadOptions(
          "projects/froe/instances/froe/tables/" + TABLE_ID,
          /* seed= */ 1,
          /* slotCount= */ 2000,
          /* rangeCount= */ 10,
          /* requestsPerSecond= */ 60,
          /* maxBatchRows= */ 20,
          /* maxPaddingBytes= */ 400,
          /* requestTimeout= */ Duration.ofSeconds(30),
          /* probeInterval= */ Duration.ofMillis(500),
          /* usesIdempotencyField= */ true,
          /* hasWideRows= */ false);

  private final Closer resources = Closer.create();
  private final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS);
  private final List<ForwardedAccess> bigtablePaths = new ArrayList<>();
  private final Instant originTime;
  private final Workload workload;

  /** Creates the table, and returns when every caller has written to it. */
  MixedLoad(MixedCluster cluster) throws IOException {
    resources.register(environment::close);
    resources.register(transport::close);
    try {
      connectCallers(cluster);
      originTime = Instant.now();
      workload =
          new Workload(
              environment,
              transport,
              Settings.DEFAULTS,
              cluster.getLauncher().getServerEndpoints(),
              bigtablePaths,
              OPTIONS,
              environment.getMonotonicNanos());
      resources.register(workload::close);
      workload.createTable();
      workload.start();
      awaitProgress();
    } catch (IOException | RuntimeException | AssertionError e) {
      resources.close();
      throw e;
    }
  }

  /** Returns the first key of one of the table's initial ranges. */
  static String getRangeKey(int rangeIndex) {
    return OPTIONS.getSplitKeys().get(rangeIndex);
  }

  String getProxyEndpoint() {
    return bigtablePaths.get(0).getEndpoint();
  }

  /** Returns the time on the history's clock. */
  long getNowNanos() {
    return workload.getNowNanos();
  }

  /** Returns a line with the wall clock time, by which the nodes' logs can be searched. */
  String describeOperation(Operation operation) {
    return originTime.plusNanos(operation.startNanos()) + " " + operation.formatLine();
  }

  /** Waits until every range has served, and every caller has written, from now on. */
  void awaitProgress() throws IOException {
    long startNanos = workload.getNowNanos();
    assertThat(workload.awaitServing(TIMEOUT)).as("every range serves").isTrue();
    Polling.waitUntil(
        "every caller has an acknowledged write",
        TIMEOUT,
        () ->
            workload.getHistory().getOperations().stream()
                .filter(write -> write.startNanos() >= startNanos && write.isAcknowledgedWrite())
                .map(Operation::endpoint)
                .collect(Collectors.toSet())
                .containsAll(bigtablePaths.stream().map(ForwardedAccess::getEndpoint).toList()));
  }

  /** Stops the load, reads every row, and returns the history if it is linearizable. */
  History verifyHistory() throws IOException {
    awaitProgress();
    workload.stop(TIMEOUT);
    workload.readAllRows(TIMEOUT);
    Duration noLimit = Duration.ofHours(1);
    CheckReport report = CheckReport.checkHistory(workload.getHistory(), noLimit, noLimit);
    System.out.println("originTime=" + originTime + " " + report.formatSummary());
    assertThat(report.violations()).isEmpty();
    return workload.getHistory();
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void connectCallers(MixedCluster cluster) throws IOException {
    LoadBalancer proxy =
        new LoadBalancer(cluster.getDirectory(), cluster.getLauncher().getNodes(Role.SERVER));
    resources.register(proxy::close);
    List<String> arguments = new ArrayList<>(List.of(GATEWAY_SOURCE));
    arguments.addAll(cluster.getLauncher().getServerEndpoints());
    ChildProcess gateway =
        new ChildProcess(
            cluster.getDirectory(),
            "previous-client",
            ClientTools.createJavaCommand(
                System.getProperty("froe.client-release", cluster.getPreviousRelease().toString())
                    + "/lib/*",
                arguments.toArray(String[]::new)),
            Map.of());
    resources.register(gateway::close);
    gateway.waitForOutput(lines -> Iterables.getLast(lines, "").startsWith("port="));
    String gatewayEndpoint = Iterables.getLast(gateway.readLines()).replace("port=", "127.0.0.1:");
    for (int index = 0; index < PROXY_CONNECTION_COUNT; index++) {
      connectTo(proxy.getEndpoint());
      connectTo(gatewayEndpoint);
    }
  }

  private void connectTo(String endpoint) {
    ManagedChannel channel =
        ManagedChannelBuilder.forTarget(endpoint)
            .proxyDetector(target -> null)
            .usePlaintext()
            .build();
    resources.register(channel::shutdownNow);
    bigtablePaths.add(
        new ForwardedAccess(
            endpoint, () -> channel, () -> transport.createDeadline(OPTIONS.requestTimeout())));
  }
}
