package io.froe.cli.rolling;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import com.google.gson.Gson;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.froe.cli.admin.AdminClient;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.protocol.AdminResponse;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.ServerState;
import io.froe.protocol.VerdictQuery;
import io.froe.protocol.VerdictServiceGrpc;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.process.PortRange;
import io.grpc.stub.StreamObserver;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Answers the probes of {@link ReadinessCheck} for two coordinators, two servers, a NameNode and
 * four DataNodes. The first coordinator is active.
 */
final class FakeCluster implements Closeable {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long CAPACITY_BYTES = 1L << 40;

  final List<String> restartedNames = new CopyOnWriteArrayList<>();
  final Set<String> drainedNames = ConcurrentHashMap.newKeySet();
  final Set<String> fullNames = new HashSet<>();
  final Set<String> retiredNames = new HashSet<>();
  final Set<String> missingAttributes = new HashSet<>();
  final ClusterVerdict.Builder verdict = ClusterVerdict.newBuilder();
  final CoordinatorStatus.Builder standbyStatus =
      CoordinatorStatus.newBuilder()
          .setName("coordinator-1")
          .setSupportedVersions(ProtocolVersion.SUPPORTED)
          .setFollowsCatalog(true);
  int blockReportCount = 1;
  String metricsText = "froe_hdfs_datanodes_live 4.0\n";
  Runnable restartListener = () -> {};
  Duration waitTimeout = TIMEOUT;

  private final Closer closer = Closer.create();
  private final List<Node> nodes = new ArrayList<>();
  private final int firstPort;

  FakeCluster() throws IOException {
    firstPort = closer.register(PortRange.reservePorts(18)).getFirstPort();
    verdict.getCoordinatorBuilder().setClusterVersion(ClusterVersion.NEWEST);
    addNodes(Role.COORDINATOR, "coordinator", 2);
    addNodes(Role.SERVER, "server", 2);
    addNodes(Role.NAMENODE, "namenode", 1);
    addNodes(Role.DATANODE, "datanode", 4);
  }

  /** Starts to listen with the current state, and runs a rolling restart of {@code selector}. */
  void restartNodes(String selector) throws IOException {
    GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS);
    closer.register(transport::close);
    Map<String, String> attributes =
        Maps.filterKeys(createJmxAttributes(), name -> !missingAttributes.contains(name));
    for (Node node : nodes) {
      transport.listen(
          node.getEndpoint(),
          List.of(
              new FakeAdminService(node.equals(nodes.get(0))).bindService(),
              new FakeVerdictService(verdict.build()).bindService()));
      HttpServer jmxServer =
          HttpServer.create(
              new InetSocketAddress(
                  InetAddresses.forString(HOST), node.port() + RuntimeSettings.HTTP_PORT_OFFSET),
              0);
      jmxServer.createContext("/jmx", exchange -> sendAttributes(exchange, attributes));
      byte[] metrics = metricsText.getBytes(UTF_8);
      jmxServer.createContext("/metrics", exchange -> sendBody(exchange, metrics));
      jmxServer.start();
      closer.register(() -> jmxServer.stop(0));
    }
    try (AdminClient admin =
        AdminClient.create(List.of(nodes.get(0).getEndpoint()), Settings.DEFAULTS)) {
      NodeRestarter restarter =
          node -> {
            restartedNames.add(node.name());
            drainedNames.remove(node.name());
            restartListener.run();
          };
      new RollingRestart(
              admin,
              new ReadinessCheck(
                  nodes, admin, Settings.DEFAULTS, waitTimeout, /* minFreeBytes= */ 1),
              restarter,
              TIMEOUT,
              /* allowsOutage= */ false)
          .runPlan(new RestartPlan(nodes, NodeSelection.selectNodes(nodes, List.of(selector))));
    }
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private void addNodes(Role role, String prefix, int nodeCount) {
    for (int index = 0; index < nodeCount; index++) {
      String name = prefix + "-" + index;
      nodes.add(
          new Node(name, role, "rack-" + index, HOST, firstPort + 2 * nodes.size(), Path.of(name)));
    }
  }

  private Map<String, String> createJmxAttributes() {
    Map<String, Object> liveNodes = new HashMap<>();
    for (Node node : Node.selectRole(nodes, Role.DATANODE)) {
      liveNodes.put(
          node.name(),
          Map.of(
              "xferaddr",
              node.getEndpoint(),
              "adminState",
              retiredNames.contains(node.name()) ? "Decommissioned" : "In Service",
              "capacity",
              CAPACITY_BYTES,
              "remaining",
              fullNames.contains(node.name()) ? 0 : CAPACITY_BYTES,
              "lastContact",
              0));
    }
    Map<String, Object> actor =
        Map.of(
            "NamenodeAddress",
            Node.selectRole(nodes, Role.NAMENODE).get(0).getEndpoint(),
            "ActorState",
            "RUNNING",
            "LastBlockReport",
            0);
    return Map.of(
        "State", "active",
        "Safemode", "",
        "Uptime", "60000",
        "BlockReportsNumOps", Integer.toString(blockReportCount),
        "BadlyDistributedBlocks", "0",
        "LiveNodes", new Gson().toJson(liveNodes),
        "BPServiceActorInfo", new Gson().toJson(List.of(actor)));
  }

  private static void sendAttributes(HttpExchange exchange, Map<String, String> attributes)
      throws IOException {
    sendBody(exchange, new Gson().toJson(Map.of("beans", List.of(attributes))).getBytes(UTF_8));
  }

  private static void sendBody(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static <T> void sendResponse(T response, StreamObserver<T> observer) {
    observer.onNext(response);
    observer.onCompleted();
  }

  private static final class FakeVerdictService extends VerdictServiceGrpc.VerdictServiceImplBase {
    private final ClusterVerdict verdict;

    FakeVerdictService(ClusterVerdict verdict) {
      this.verdict = verdict;
    }

    @Override
    public void getVerdict(VerdictQuery request, StreamObserver<ClusterVerdict> observer) {
      sendResponse(verdict, observer);
    }
  }

  private final class FakeAdminService extends AdminServiceGrpc.AdminServiceImplBase {
    private final boolean isActive;

    FakeAdminService(boolean isActive) {
      this.isActive = isActive;
    }

    @Override
    public void getCoordinatorStatus(
        CoordinatorQuery request, StreamObserver<CoordinatorStatus> observer) {
      sendResponse(
          isActive
              ? CoordinatorStatus.newBuilder().setIsActive(true).build()
              : standbyStatus.build(),
          observer);
    }

    @Override
    public void listServers(ServerQuery request, StreamObserver<ServerList> observer) {
      ServerList.Builder servers = ServerList.newBuilder();
      for (Node node : Node.selectRole(nodes, Role.SERVER)) {
        servers
            .addServersBuilder()
            .setState(ServerState.LIVE)
            .setIsConnected(true)
            .setIsDraining(drainedNames.contains(node.name()))
            .getAddressBuilder()
            .setName(node.name());
      }
      sendResponse(servers.build(), observer);
    }

    @Override
    public void drainServer(DrainServerRequest request, StreamObserver<AdminResponse> observer) {
      drainedNames.add(request.getServer());
      sendResponse(AdminResponse.getDefaultInstance(), observer);
    }

    @Override
    public void checkReplicas(CheckRequest request, StreamObserver<DurabilityReport> observer) {
      sendResponse(DurabilityReport.getDefaultInstance(), observer);
    }
  }
}
