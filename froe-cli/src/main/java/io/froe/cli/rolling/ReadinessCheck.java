package io.froe.cli.rolling;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.froe.cli.admin.AdminClient;
import io.froe.cli.admin.ReplicaWaiter;
import io.froe.cli.cluster.ClusterProbe;
import io.froe.cli.cluster.HadoopJmxClient;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.daemon.lock.ZooKeeperMode;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.protocol.ClusterProblem;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.ServerStatus;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.Ports;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;

/**
 * Decides whether every node has rejoined the cluster, so that the next ones may stop. The verdict
 * alone cannot tell, because it reports a node only after seconds of absence.
 *
 * <p>It uses only calls that the previous release answers too.
 */
final class ReadinessCheck {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
  private static final int FAILOVER_CONTROLLER_PORT_OFFSET = 2;

  private final List<Node> nodes;
  private final AdminClient admin;
  private final Duration timeout;
  private final long minFreeBytes;
  private final ClusterProbe probe;
  private final HadoopJmxClient jmxClient;
  private final Configuration hadoopConfiguration;

  /** {@code timeout} bounds each wait. A DataNode below {@code minFreeBytes} counts as full. */
  ReadinessCheck(
      List<Node> nodes, AdminClient admin, Settings settings, Duration timeout, long minFreeBytes)
      throws IOException {
    this.nodes = nodes;
    this.admin = admin;
    this.timeout = timeout;
    this.minFreeBytes = minFreeBytes;
    probe = new ClusterProbe(() -> admin, settings);
    jmxClient = new HadoopJmxClient(settings, CALL_TIMEOUT);
    hadoopConfiguration = HdfsDefaults.createConfiguration(settings);
    HdfsFileStore.logInToKerberos(hadoopConfiguration, settings);
  }

  /** Returns the node of {@code role} whose restart causes a failover. */
  Optional<Node> findLeader(Role role) {
    return switch (role) {
      case COORDINATOR -> probe.findActiveCoordinator(nodes);
      case NAMENODE -> probe.findActiveNameNode(nodes);
      case ZOOKEEPER ->
          streamNodes(role).filter(node -> fetchMode(node) == ZooKeeperMode.LEADER).findFirst();
      default -> Optional.empty();
    };
  }

  List<Node> listStoppedNodes() {
    return nodes.stream()
        .filter(node -> !Ports.isListening(HostAndPort.fromString(node.getEndpoint())))
        .toList();
  }

  /**
   * Blocks until every node has rejoined, every range serves, and each coordinator among {@code
   * restartedNodes} is active or can take over. The other standbys may be about to be repaired.
   */
  void awaitNodes(List<Node> restartedNodes) throws IOException {
    awaitCheck(() -> findUnreadyReason().or(() -> checkStandbys(restartedNodes)));
  }

  /** Blocks until the other nodes can do the work of {@code step}. */
  void awaitRedundancy(List<Node> step) throws IOException {
    awaitCheck(() -> checkRemainingDataNodes(step).or(() -> checkRemainingCoordinators(step)));
  }

  private void awaitCheck(Supplier<Optional<String>> check) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Duration interval = timeout.compareTo(REPORT_INTERVAL) < 0 ? timeout : REPORT_INTERVAL;
    while (!Polling.pollUntil(interval, () -> runCheck(check).isEmpty())) {
      Optional<String> reason = runCheck(check);
      if (reason.isEmpty()) {
        return;
      }
      if (stopwatch.elapsed().compareTo(timeout) >= 0) {
        throw Status.DEADLINE_EXCEEDED
            .withDescription("timeout after " + timeout.toSeconds() + " s: " + reason.get())
            .asRuntimeException();
      }
      System.err.println("Waiting: " + reason.get());
    }
  }

  /** Blocks until every file has three replicas. It scans all files at least once. */
  void awaitReplicas() throws IOException {
    ReplicaWaiter.awaitReplicas(admin, timeout, System.err::println);
  }

  private static Optional<String> runCheck(Supplier<Optional<String>> check) {
    try {
      return check.get();
    } catch (StatusRuntimeException e) {
      return Optional.of("a coordinator answers " + e.getMessage());
    }
  }

  private Optional<String> findUnreadyReason() {
    return checkNodes(Role.ZOOKEEPER, ReadinessCheck::checkZooKeeper)
        .or(() -> checkNodes(Role.JOURNALNODE, this::checkJournalNode))
        .or(() -> probe.findUnreadyReason(nodes))
        .or(() -> checkNodes(Role.NAMENODE, this::checkNameNode))
        .or(() -> checkNodes(Role.DATANODE, this::checkBlockReportCount))
        .or(this::checkBlockPlacement)
        .or(() -> checkNodes(Role.COORDINATOR, this::checkCoordinator))
        .or(this::checkServerEvictions);
  }

  private Optional<String> checkRemainingDataNodes(List<Node> step) {
    if (Node.selectRole(step, Role.DATANODE).isEmpty()) {
      return Optional.empty();
    }
    List<Node> writableNodes = new ArrayList<>(probe.listWritableDataNodes(nodes, minFreeBytes));
    writableNodes.removeAll(step);
    return writableNodes.size() >= FileStore.REPLICA_COUNT
        ? Optional.empty()
        : Optional.of(
            ("without %s, only the DataNodes %s are known to be in service with freeBytes>=%d, and"
                    + " writes need %d")
                .formatted(
                    NodeSelection.listNames(step),
                    NodeSelection.listNames(writableNodes),
                    minFreeBytes,
                    FileStore.REPLICA_COUNT));
  }

  /** Any of the others may win the election, so each must be able to take over. */
  private Optional<String> checkRemainingCoordinators(List<Node> step) {
    if (Node.selectRole(step, Role.COORDINATOR).isEmpty()) {
      return Optional.empty();
    }
    List<Node> others = streamNodes(Role.COORDINATOR).filter(node -> !step.contains(node)).toList();
    if (others.isEmpty()) {
      return Optional.of("no other coordinator exists");
    }
    return probe.findActiveCoordinator(nodes).filter(others::contains).isPresent()
        ? Optional.empty()
        : checkStandbys(others);
  }

  private Optional<String> checkStandbys(List<Node> selectedNodes) {
    return Node.selectRole(selectedNodes, Role.COORDINATOR).stream()
        .flatMap(node -> checkStandby(node).stream())
        .findFirst();
  }

  /** Asks the process itself, because the verdict may rest on a report of its predecessor. */
  private Optional<String> checkStandby(Node node) {
    CoordinatorStatus status = probe.queryCoordinator(node);
    if (status.getIsActive()) {
      return Optional.empty();
    }
    if (status.getName().isEmpty()) {
      return Optional.of(node.name() + " does not return its status");
    }
    if (status.hasFollowsCatalog() && !status.getFollowsCatalog()) {
      return Optional.of(
          node.name()
              + " does not read the catalog or reaches too few DataNodes, so it cannot take over");
    }
    // The previous release does not report its follows, only its polls of the NameNode.
    if (!status.hasFollowsCatalog() && jmxClient.isGaugeUnknown(node, "froe_hdfs_datanodes_live")) {
      return Optional.of(node.name() + " reaches no active NameNode, so it cannot take over");
    }
    ClusterVerdict verdict = admin.fetchVerdictFrom(node.getEndpoint(), CALL_TIMEOUT);
    return requireCondition(verdict.hasCoordinator(), node, "knows no active coordinator")
        .or(
            () ->
                ProtocolVersion.findMismatch(
                    node.name(),
                    ProtocolVersion.resolveInterval(status.getSupportedVersions()),
                    verdict.getCoordinator().getClusterVersion()))
        .or(
            () ->
                verdict.getProblemsList().stream()
                    .filter(
                        problem ->
                            problem.getCause() == ClusterProblem.Cause.NO_STANDBY_COORDINATOR)
                    .findFirst()
                    .map(ClusterProblem::getDescription));
  }

  private Optional<String> checkNodes(Role role, Function<Node, Optional<String>> check) {
    return streamNodes(role).flatMap(node -> check.apply(node).stream()).findFirst();
  }

  private static Optional<String> checkZooKeeper(Node node) {
    return requireCondition(
        fetchMode(node) != ZooKeeperMode.UNAVAILABLE, node, "is outside the quorum");
  }

  /** One that merely votes is not in the NameNode's quorum before the next segment of edits. */
  private Optional<String> checkJournalNode(Node node) {
    JournalNodeClient client =
        new JournalNodeClient(HostAndPort.fromString(node.getEndpoint()), hadoopConfiguration);
    try {
      return requireCondition(
          client.isVoting() && client.readState().getHasWriter(), node, "has received no edit");
    } catch (IOException e) {
      return Optional.of(node.name() + " does not return its state: " + e.getMessage());
    }
  }

  private Optional<String> checkNameNode(Node nameNode) {
    HostAndPort controller =
        HostAndPort.fromParts(nameNode.host(), nameNode.port() + FAILOVER_CONTROLLER_PORT_OFFSET);
    if (streamNodes(Role.NAMENODE).count() > 1 && !Ports.isListening(controller)) {
      return Optional.of(nameNode.name() + " has not started its failover controller");
    }
    Duration uptime =
        Duration.ofMillis(
            jmxClient
                .readAttribute(nameNode, "java.lang:type=Runtime", "Uptime")
                .map(Long::parseLong)
                .orElse(0L));
    Stopwatch sinceQuery = Stopwatch.createStarted();
    return checkNodes(
        Role.DATANODE,
        dataNode ->
            requireCondition(
                hasReportedBlocks(dataNode, nameNode, uptime.plus(sinceQuery.elapsed())),
                dataNode,
                "has not reported its blocks to " + nameNode.name()));
  }

  /**
   * A standby's safe mode does not tell: it ends with one replica of each block, and lasts for
   * minutes if files were deleted in the open segment of edits.
   */
  private boolean hasReportedBlocks(Node dataNode, Node nameNode, Duration nameNodeUptime) {
    String actors =
        jmxClient
            .readAttribute(
                dataNode, "Hadoop:service=DataNode,name=DataNodeInfo", "BPServiceActorInfo")
            .orElse("[]");
    for (JsonElement element : JsonParser.parseString(actors).getAsJsonArray()) {
      JsonObject actor = element.getAsJsonObject();
      if (nameNode.hasAddress(actor.get("NamenodeAddress").getAsString())) {
        return actor.get("ActorState").getAsString().equals("RUNNING")
            && actor.get("LastBlockReport").getAsLong() < nameNodeUptime.toSeconds();
      }
    }
    return false;
  }

  /** Until a DataNode's first report, its {@code LastBlockReport} counts from its start. */
  private Optional<String> checkBlockReportCount(Node dataNode) {
    long reportCount =
        jmxClient
            .readAttribute(
                dataNode, "Hadoop:service=DataNode,name=DataNodeActivity-*", "BlockReportsNumOps")
            .map(Long::parseLong)
            .orElse(0L);
    return requireCondition(
        reportCount >= streamNodes(Role.NAMENODE).count(),
        dataNode,
        "has not reported its blocks to each NameNode since its start");
  }

  /** A block with all replicas in one rack would be unreadable while that rack restarts. */
  private Optional<String> checkBlockPlacement() {
    if (streamNodes(Role.NAMENODE).findAny().isEmpty()) {
      return Optional.empty();
    }
    Optional<String> blockCount =
        probe
            .findActiveNameNode(nodes)
            .flatMap(
                nameNode ->
                    jmxClient.readAttribute(
                        nameNode,
                        "Hadoop:service=NameNode,name=ReplicatedBlocksState",
                        "BadlyDistributedBlocks"));
    if (blockCount.isEmpty()) {
      return Optional.of("no active NameNode returns its BadlyDistributedBlocks");
    }
    return blockCount
        .filter(count -> !count.equals("0"))
        .map(count -> "blockCount=" + count + " have all their replicas in one rack");
  }

  /** A standby has the active coordinator's verdict only once it follows the election. */
  private Optional<String> checkCoordinator(Node node) {
    ClusterVerdict verdict = admin.fetchVerdictFrom(node.getEndpoint(), CALL_TIMEOUT);
    return verdict.getProblemsList().stream()
        .filter(problem -> problem.getLevel() != ClusterVerdict.Level.DEGRADED)
        .findFirst()
        .map(ClusterProblem::getDescription)
        .or(() -> requireCondition(verdict.hasCoordinator(), node, "knows no active coordinator"));
  }

  /** An evicted DataNode needs no such check, because it is used while others are down. */
  private Optional<String> checkServerEvictions() {
    List<String> names = NodeSelection.listNames(nodes);
    return admin.listServers().stream()
        .map(ServerStatus::getHealth)
        .filter(health -> health.getState() == NodeHealth.State.EVICTED)
        .filter(health -> names.contains(health.getName()))
        .map(health -> health.getName() + " is evicted: " + health.getEvidence())
        .findFirst();
  }

  private Stream<Node> streamNodes(Role role) {
    return Node.selectRole(nodes, role).stream();
  }

  private static ZooKeeperMode fetchMode(Node node) {
    return ZooKeeperMode.fetchMode(HostAndPort.fromString(node.getEndpoint()), CALL_TIMEOUT);
  }

  private static Optional<String> requireCondition(boolean isSatisfied, Node node, String problem) {
    return isSatisfied ? Optional.empty() : Optional.of(node.name() + " " + problem);
  }
}
