package io.froe.testing.cluster;

import static io.froe.runtime.Failures.joinFuture;
import static io.froe.testing.cluster.TestClusters.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.cli.cluster.LocalCluster;
import io.froe.client.FroeClient;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryEvent.Phase;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.process.Polling;
import io.froe.testing.history.CheckReport;
import io.froe.testing.history.ForwardedAccess;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The clients of one test: a {@link BacklogTable}, and a recorded foreground load on a second table
 * whose history must be linearizable.
 */
final class Scenario implements AutoCloseable {
  private static final String PARENT = "projects/test/instances/test";

  private final LocalCluster cluster;
  private final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS);
  private final FroeClient client;
  private final BacklogTable backlog;
  private final WorkloadOptions loadOptions;
  private final Workload load;

  /** Creates both tables, and starts the load. */
  Scenario(LocalCluster cluster, String name) throws IOException {
    this.cluster = cluster;
    List<String> endpoints = cluster.getServerEndpoints();
    String tableId = name.substring(0, Math.min(name.length(), 40));
    client =
        FroeClient.create(environment, Settings.DEFAULTS, transport, endpoints)
            .withTimeout(TIMEOUT);
    backlog = BacklogTable.createTable(client, PARENT, tableId);
    loadOptions =
        new WorkloadOptions(
            PARENT + "/tables/" + tableId + "-load",
            /* seed= */ name.hashCode(),
            /* slotCount= */ 200,
            /* rangeCount= */ 4,
            /* requestsPerSecond= */ 30,
            /* maxBatchRows= */ 10,
            /* maxPaddingBytes= */ 100,
            /* requestTimeout= */ Duration.ofSeconds(5),
            /* probeInterval= */ Duration.ofMillis(500),
            /* usesIdempotencyField= */ true,
            /* hasWideRows= */ false);
    load =
        new Workload(
            environment,
            transport,
            Settings.DEFAULTS,
            endpoints,
            loadOptions,
            environment.getMonotonicNanos());
    load.createTable();
    load.start();
    assertThat(load.awaitServing(TIMEOUT)).isTrue();
  }

  FroeClient getClient() {
    return client;
  }

  BacklogTable getBacklog() {
    return backlog;
  }

  /** Returns plain Bigtable calls to one server, without retries. */
  ForwardedAccess connectTo(ServerAddress server) {
    return new ForwardedAccess(transport, server.getEndpoint(), TIMEOUT);
  }

  List<RangeStatus> listRanges() {
    return cluster.getAdminClient().listRanges(backlog.getName());
  }

  List<ServerAddress> listLiveServers() {
    return cluster.getAdminClient().listServers().stream()
        .filter(server -> server.getState() == ServerState.LIVE)
        .map(ServerStatus::getAddress)
        .toList();
  }

  /** Returns the owner of the backlog table's first range. */
  ServerAddress findFirstOwner() {
    return findServer(listRanges().get(0).getServer());
  }

  ServerAddress findServer(String name) {
    return listLiveServers().stream()
        .filter(server -> server.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a key in a range of {@code server} that {@link BacklogTable} ignores. */
  ByteString findSpareKey(String server) {
    RangeStatus range =
        listRanges().stream()
            .filter(each -> each.getServer().equals(server))
            .findFirst()
            .orElseThrow();
    return range.getRoute().getStartKey().concat(ByteString.copyFromUtf8("/spare"));
  }

  Optional<RecoveryStatus> findRecovery(ServerAddress server) {
    RecoveryQuery query = RecoveryQuery.newBuilder().setAttemptsOf(server.getIncarnation()).build();
    return cluster
        .getAdminClient()
        .callAdmin(TIMEOUT, stub -> stub.listRecoveries(query))
        .getRecoveriesList()
        .stream()
        .filter(recovery -> recovery.getServer().getIncarnation() == server.getIncarnation())
        .findFirst();
  }

  void awaitRecovery(ServerAddress server, String description, Predicate<RecoveryStatus> condition)
      throws IOException {
    Polling.waitUntil(
        description + " in the recovery of " + server.getName(),
        TIMEOUT,
        () -> findRecovery(server).filter(condition).isPresent());
  }

  void awaitPhase(ServerAddress server, Phase phase) throws IOException {
    awaitRecovery(
        server,
        "phase " + phase + " ends",
        recovery -> recovery.getEventsList().stream().anyMatch(event -> event.getPhase() == phase));
  }

  /** Checks every acknowledged write, and that every range accepts new ones. */
  void verifyService() throws IOException {
    backlog.verifyContent();
    backlog.writeEdits(300);
    backlog.verifyContent();
    assertThat(load.awaitServing(TIMEOUT)).isTrue();
  }

  /** Stops the load, and checks both tables. */
  void verifyHistory() throws IOException {
    verifyService();
    load.stop(TIMEOUT);
    load.readAllRows(TIMEOUT);
    Duration noLimit = Duration.ofHours(1);
    CheckReport report = CheckReport.checkHistory(load.getHistory(), noLimit, noLimit);
    System.out.println(backlog.getName() + ": " + report.formatSummary());
    assertThat(report.violations()).isEmpty();
    assertThat(report.acknowledgedWriteCount()).isPositive();
  }

  void flushBacklog() {
    RangeSelection ranges = RangeSelection.newBuilder().setTable(backlog.getName()).build();
    cluster.getAdminClient().callAdmin(TIMEOUT, stub -> stub.flushRanges(ranges));
  }

  void deleteTables() throws IOException {
    joinFuture(client.deleteTable(backlog.getName()));
    joinFuture(client.deleteTable(loadOptions.tableName()));
  }

  @Override
  public void close() {
    load.close();
    client.close();
    transport.close();
    environment.close();
  }
}
