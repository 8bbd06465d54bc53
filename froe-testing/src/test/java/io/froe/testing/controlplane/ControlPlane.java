package io.froe.testing.controlplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.froe.coordinator.Coordinator;
import io.froe.coordinator.version.MemberProber;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedLockService;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Real coordinators and {@link StubServer}s in one simulation. Used from the test thread. */
final class ControlPlane implements AutoCloseable {
  static final String PARENT = "projects/p/instances/i";
  static final String TABLE = PARENT + "/tables/t";
  static final long KEY_SPACE = 1L << 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulation simulation;
  final SimulatedHdfs hdfs;
  final SimulatedNetwork network;
  final SimulatedLockService locks;
  final StubServer.Behavior behavior = new StubServer.Behavior();
  private final Settings settings;
  private final Transport clientTransport;
  private final Map<SimulatedProcess, Coordinator> coordinatorsByProcess = new LinkedHashMap<>();
  private final List<StubServer> servers = new ArrayList<>();

  ControlPlane(long seed, Map<String, String> overrides) {
    settings = Settings.createFrom(overrides);
    simulation = new Simulation(seed);
    hdfs = new SimulatedHdfs(simulation);
    network = new SimulatedNetwork(simulation);
    locks =
        new SimulatedLockService(simulation, settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT));
    clientTransport = network.connect(simulation.createProcess("client"));
  }

  /** Starts two coordinators and the servers, and waits until the table serves. */
  static ControlPlane startCluster(
      long seed, int serverCount, int rangeCount, Map<String, String> overrides) {
    ControlPlane cluster = new ControlPlane(seed, overrides);
    cluster.startCoordinator("coordinator-0");
    cluster.startCoordinator("coordinator-1");
    cluster.startServers(0, serverCount);
    cluster.createTable(rangeCount);
    cluster.awaitServing();
    return cluster;
  }

  /** Returns the four-byte key at {@code position} of {@link #KEY_SPACE}. */
  static ByteString createKey(long position) {
    return ByteString.copyFrom(Ints.toByteArray((int) position));
  }

  static CreateTableRequest createTableRequest(int rangeCount) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder()
            .setParent(PARENT)
            .setTableId("t")
            .setTable(Table.newBuilder().putColumnFamilies("f", ColumnFamily.getDefaultInstance()));
    for (int i = 1; i < rangeCount; i++) {
      request.addInitialSplitsBuilder().setKey(createKey(KEY_SPACE * i / rangeCount));
    }
    return request.build();
  }

  SimulatedProcess startCoordinator(String name) {
    SimulatedProcess process = simulation.createProcess(name);
    try {
      coordinatorsByProcess.put(
          process,
          Coordinator.start(
              process,
              createNodeSettings(process),
              hdfs.connect(process),
              locks.connect(process),
              network.connect(process),
              MemberProber.NONE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return process;
  }

  /** Starts server-{@code firstIndex} and its successors, and waits until they are registered. */
  List<StubServer> startServers(int firstIndex, int count) {
    List<CompletableFuture<StubServer>> starts =
        IntStream.range(firstIndex, firstIndex + count).mapToObj(this::launchServer).toList();
    List<StubServer> started = starts.stream().map(this::await).toList();
    servers.addAll(started);
    waitUntil(() -> started.stream().allMatch(server -> server.session.version.getIndex() > 0));
    return started;
  }

  void createTable(int rangeCount) {
    callAdmin(AdminServiceGrpc.getCreateTableMethod(), createTableRequest(rangeCount));
  }

  /** Returns a server by the order of the starts. */
  StubServer getServer(int index) {
    return servers.get(index);
  }

  List<StubServer> getRunningServers() {
    return servers.stream()
        .filter(server -> getProcess(server).isAlive() && !server.session.isFenced)
        .toList();
  }

  static SimulatedProcess getProcess(StubServer server) {
    return (SimulatedProcess) server.environment;
  }

  void writeLog(StubServer server, int fileCount) {
    await(startLog(server, fileCount));
  }

  CompletableFuture<Boolean> startLog(StubServer server, int fileCount) {
    return getProcess(server)
        .startTask(
            () -> {
              server.writeLog(fileCount, 100);
              return true;
            });
  }

  Coordinator getCoordinator(SimulatedProcess process) {
    return requireNonNull(coordinatorsByProcess.get(process));
  }

  List<SimulatedProcess> findActiveCoordinators() {
    return coordinatorsByProcess.keySet().stream()
        .filter(process -> process.isAlive() && !process.isPaused())
        .filter(process -> coordinatorsByProcess.get(process).isActive())
        .toList();
  }

  /** Waits until exactly one running coordinator is active, and returns it. */
  SimulatedProcess awaitActiveCoordinator() {
    simulation.runUntil(() -> findActiveCoordinators().size() == 1, TIMEOUT);
    return findActiveCoordinators().get(0);
  }

  <Q, R> CompletableFuture<R> startCall(
      SimulatedProcess coordinator, MethodDescriptor<Q, R> method, Q request) {
    return UnaryCalls.startCall(
        clientTransport.getChannel(RuntimeSettings.getEndpoint(createNodeSettings(coordinator))),
        method,
        request,
        clientTransport.createDeadline(Duration.ofMinutes(5)));
  }

  <Q, R> CompletableFuture<R> startCall(MethodDescriptor<Q, R> method, Q request) {
    return startCall(awaitActiveCoordinator(), method, request);
  }

  <Q, R> R callAdmin(MethodDescriptor<Q, R> method, Q request) {
    return await(startCall(method, request));
  }

  <T> T await(CompletableFuture<T> future) {
    try {
      return simulation.await(future);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CoordinatorStatus getStatus() {
    return callAdmin(
        AdminServiceGrpc.getGetCoordinatorStatusMethod(), CoordinatorQuery.getDefaultInstance());
  }

  List<RangeStatus> listRanges() {
    return callAdmin(AdminServiceGrpc.getListRangesMethod(), RangeQuery.getDefaultInstance())
        .getRangesList();
  }

  List<ServerStatus> listServers() {
    return callAdmin(AdminServiceGrpc.getListServersMethod(), ServerQuery.getDefaultInstance())
        .getServersList();
  }

  List<ServerStatus> listLiveServers() {
    return listServers().stream().filter(each -> each.getState() == ServerState.LIVE).toList();
  }

  List<RecoveryStatus> listRecoveries() {
    return callAdmin(AdminServiceGrpc.getListRecoveriesMethod(), RecoveryQuery.getDefaultInstance())
        .getRecoveriesList();
  }

  ServerState getState(StubServer server) {
    return listServers().stream()
        .filter(status -> status.getAddress().equals(server.getAddress()))
        .findFirst()
        .orElseThrow()
        .getState();
  }

  void runSeconds(double seconds) {
    simulation.runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  double getNowSeconds() {
    return simulation.getNowNanos() / 1e9;
  }

  /** Polls a condition, which may make calls, and returns the simulated seconds that it took. */
  double waitUntil(BooleanSupplier condition) {
    double start = getNowSeconds();
    while (!condition.getAsBoolean()) {
      assertThat(getNowSeconds() - start)
          .as("seconds waited")
          .isLessThan((double) TIMEOUT.toSeconds());
      runSeconds(Math.max(0.02, (getNowSeconds() - start) / 50));
    }
    return getNowSeconds() - start;
  }

  double awaitStatus(Predicate<CoordinatorStatus> condition) {
    return waitUntil(() -> condition.test(getStatus()));
  }

  /** Waits until exactly the running servers are live, and every range serves. */
  double awaitServing() {
    return awaitStatus(
        status ->
            status.getServingRangeCount() == status.getRangeCount()
                && status.getLiveServerCount() == getRunningServers().size()
                && status.getConnectedServerCount() == status.getLiveServerCount()
                && status.getActiveRecoveryCount() == 0);
  }

  /** Checks that the catalog, the files, and each server's ranges and routes all agree. */
  void assertConverged() {
    awaitServing();
    runSeconds(0.2);
    waitUntil(
        () -> getRunningServers().stream().allMatch(server -> server.session.routing.isComplete()));
    List<RangeRoute> routes = listRanges().stream().map(RangeStatus::getRoute).toList();
    for (StubServer server : getRunningServers()) {
      assertThat(server.getRanges().stream().map(range -> range.descriptor.getEpoch()))
          .containsExactlyInAnyOrderElementsOf(
              routes.stream()
                  .filter(route -> route.getOwner() == server.getIncarnation())
                  .map(RangeRoute::getEpoch)
                  .toList());
      assertThat(server.session.routing.findTable(TABLE).getRoutes()).isEqualTo(routes);
    }
    assertThat(
            callAdmin(AdminServiceGrpc.getCheckCatalogMethod(), CheckRequest.getDefaultInstance())
                .getProblemsList())
        .isEmpty();
    coordinatorsByProcess.keySet().forEach(process -> assertThat(process.getHaltReason()).isNull());
  }

  @Override
  public void close() {
    simulation.close();
  }

  private CompletableFuture<StubServer> launchServer(int index) {
    SimulatedProcess process = simulation.createProcess("server-" + index);
    return process.startTask(
        () ->
            StubServer.startServer(
                process,
                createNodeSettings(process),
                hdfs.connect(process),
                locks.connect(process),
                network.connect(process),
                behavior));
  }

  private Settings createNodeSettings(SimulatedProcess process) {
    return settings
        .withValue(RuntimeSettings.NODE_NAME, process.getName())
        .withValue(RuntimeSettings.NODE_HOST, process.getHost());
  }
}
