package io.froe.cli.cluster;

import com.google.common.net.HostAndPort;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.froe.cli.admin.AdminClient;
import io.froe.daemon.config.Role;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.ServerState;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Ports;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Asks running nodes about their state. A node that does not answer in time counts as not ready.
 */
public final class ClusterProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Supplier<AdminClient> adminClient;
  private final HadoopJmxClient jmxClient;

  private record ActiveCoordinator(Node node, CoordinatorStatus status) {}

  public ClusterProbe(Supplier<AdminClient> adminClient, Settings settings) {
    jmxClient = new HadoopJmxClient(settings, TIMEOUT);
    this.adminClient = adminClient;
  }

  /** Returns the coordinator with the highest term among those that claim to be active. */
  public Optional<Node> findActiveCoordinator(List<Node> nodes) {
    return queryCoordinators(nodes).map(ActiveCoordinator::node);
  }

  public Optional<Node> findActiveNameNode(List<Node> nodes) {
    return Node.selectRole(nodes, Role.NAMENODE).stream()
        .filter(
            node -> readNameNodeBean(node, "NameNodeStatus", "State").equals(Optional.of("active")))
        .findFirst();
  }

  /** Returns the DataNodes that the active NameNode has in service with {@code minFreeBytes}. */
  public List<Node> listWritableDataNodes(List<Node> nodes, long minFreeBytes) {
    List<JsonObject> reports =
        findActiveNameNode(nodes).map(this::fetchDataNodeReports).orElse(List.of()).stream()
            .filter(report -> report.get("adminState").getAsString().equals("In Service"))
            .filter(report -> report.get("remaining").getAsLong() >= minFreeBytes)
            .toList();
    return Node.selectRole(nodes, Role.DATANODE).stream()
        .filter(node -> reports.stream().anyMatch(report -> isReporting(report, node)))
        .toList();
  }

  /** Returns the first reason why the cluster of {@code nodes} does not serve yet. */
  public Optional<String> findUnreadyReason(List<Node> nodes) {
    for (Node node : nodes) {
      if (!Ports.isListening(HostAndPort.fromString(node.getEndpoint()))) {
        return Optional.of(node.name() + " does not listen at " + node.getEndpoint());
      }
    }
    return findUnreadyHdfsReason(nodes).or(() -> findUnreadyFroeReason(nodes));
  }

  private Optional<String> findUnreadyHdfsReason(List<Node> nodes) {
    Optional<Node> active = findActiveNameNode(nodes);
    for (Node nameNode : Node.selectRole(nodes, Role.NAMENODE)) {
      // A standby awaits the blocks of deleted files until it has loaded the open segment.
      if (readNameNodeBean(nameNode, "NameNodeInfo", "Safemode")
          .filter(safeMode -> safeMode.isEmpty() || !active.equals(Optional.of(nameNode)))
          .isEmpty()) {
        return Optional.of(nameNode.name() + " is starting or in safe mode");
      }
      List<JsonObject> reports = fetchDataNodeReports(nameNode);
      for (Node dataNode : Node.selectRole(nodes, Role.DATANODE)) {
        if (reports.stream().noneMatch(report -> isReporting(report, dataNode))) {
          return Optional.of(dataNode.name() + " has not reported to " + nameNode.name());
        }
      }
    }
    boolean usesExistingHdfs = Node.selectRole(nodes, Role.NAMENODE).isEmpty();
    return active.isPresent() || usesExistingHdfs
        ? Optional.empty()
        : Optional.of("no NameNode is active");
  }

  private List<JsonObject> fetchDataNodeReports(Node nameNode) {
    String liveNodes = readNameNodeBean(nameNode, "NameNodeInfo", "LiveNodes").orElse("{}");
    return JsonParser.parseString(liveNodes).getAsJsonObject().asMap().values().stream()
        .map(JsonElement::getAsJsonObject)
        .toList();
  }

  private static boolean isReporting(JsonObject report, Node dataNode) {
    return dataNode.hasAddress(report.get("xferaddr").getAsString())
        && report.get("capacity").getAsLong() > 0
        && report.get("lastContact").getAsLong() <= 1;
  }

  private Optional<String> findUnreadyFroeReason(List<Node> nodes) {
    if (Node.selectRole(nodes, Role.COORDINATOR).isEmpty()) {
      return Optional.empty();
    }
    Optional<ActiveCoordinator> active = queryCoordinators(nodes);
    if (active.isEmpty()) {
      return Optional.of("no coordinator is active");
    }
    ServerList servers;
    try {
      servers =
          adminClient
              .get()
              .createStub(active.get().node.getEndpoint(), TIMEOUT)
              .listServers(ServerQuery.getDefaultInstance());
    } catch (StatusRuntimeException e) {
      return Optional.of(active.get().node.name() + " answers " + e.getMessage());
    }
    for (Node node : Node.selectRole(nodes, Role.SERVER)) {
      if (servers.getServersList().stream()
          .filter(server -> server.getAddress().getName().equals(node.name()))
          .noneMatch(server -> server.getState() == ServerState.LIVE && server.getIsConnected())) {
        return Optional.of(node.name() + " has not registered");
      }
    }
    CoordinatorStatus status = active.get().status;
    if (status.getConnectedServerCount() < status.getLiveServerCount()
        || status.getServingRangeCount() < status.getRangeCount()) {
      return Optional.of(
          "%d of %d live servers are connected, and %d of %d ranges serve"
              .formatted(
                  status.getConnectedServerCount(),
                  status.getLiveServerCount(),
                  status.getServingRangeCount(),
                  status.getRangeCount()));
    }
    return Optional.empty();
  }

  private Optional<ActiveCoordinator> queryCoordinators(List<Node> nodes) {
    return Node.selectRole(nodes, Role.COORDINATOR).stream()
        .map(node -> new ActiveCoordinator(node, queryCoordinator(node)))
        .filter(coordinator -> coordinator.status.getIsActive())
        .max(Comparator.comparingLong(coordinator -> coordinator.status.getVersion().getTerm()));
  }

  /** Returns the default instance if {@code node} does not answer. */
  public CoordinatorStatus queryCoordinator(Node node) {
    try {
      return adminClient
          .get()
          .createStub(node.getEndpoint(), TIMEOUT)
          .getCoordinatorStatus(CoordinatorQuery.getDefaultInstance());
    } catch (StatusRuntimeException e) {
      return CoordinatorStatus.getDefaultInstance();
    }
  }

  private Optional<String> readNameNodeBean(Node node, String bean, String attribute) {
    return jmxClient.readAttribute(node, "Hadoop:service=NameNode,name=" + bean, attribute);
  }
}
