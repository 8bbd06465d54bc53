package io.froe.testing.chaos;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.ServerState;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/**
 * One fault while it is injected: the steps from which faults are composed, and the record of what
 * has to be repaired. Whether P4 applies follows from the nodes that it leaves working.
 */
final class Injection {
  /** A step of an injection or of a repair. */
  interface Step {
    void run() throws IOException;
  }

  /** Covers the timeout of a pipeline, and the writer's handling of the failed file. */
  static final Duration PIPELINE_FAILURE_WINDOW = Duration.ofSeconds(30);

  private static final Duration STALL_DURATION = Duration.ofMinutes(2);

  final LocalCluster cluster;
  final BlockInventory inventory;
  final Workload workload;
  final WorkloadOptions options;
  final Random random;

  /** The DataNodes whose replicas this fault has deleted, rolled back or corrupted. */
  final Set<Node> damagedDisks = new LinkedHashSet<>();

  private final List<String> steps = new ArrayList<>();
  private final Set<Node> failedNodes = new LinkedHashSet<>();
  private final Set<String> affectedServers = new TreeSet<>();
  private final List<Step> repairs = new ArrayList<>();
  private final Map<Node, Step> stallRepairsByNode = new HashMap<>();
  private OptionalLong injectedNanos = OptionalLong.empty();
  private boolean isTolerated = true;
  private boolean sparesOtherServers = true;

  Injection(
      LocalCluster cluster,
      BlockInventory inventory,
      Workload workload,
      WorkloadOptions options,
      long seed) {
    this.cluster = cluster;
    this.inventory = inventory;
    this.workload = workload;
    this.options = options;
    random = new Random(seed);
  }

  /** Returns the nodes of {@code role} that this fault has not hit, in random order. */
  List<Node> shuffleNodes(Role role) {
    List<Node> nodes = new ArrayList<>(cluster.getNodes(role));
    nodes.removeAll(failedNodes);
    Collections.shuffle(nodes, random);
    return nodes;
  }

  Node drawNode(Role role) {
    return shuffleNodes(role).get(0);
  }

  /** Draws a server in proportion to its ranges. */
  Node drawOwner() {
    List<RangeStatus> ranges = cluster.getAdminClient().listRanges(options.tableName());
    String name = ranges.get(random.nextInt(ranges.size())).getServer();
    return name.isEmpty() ? drawNode(Role.SERVER) : cluster.getNode(name);
  }

  Node findActiveCoordinator() {
    return cluster.findActiveCoordinator().orElseGet(() -> drawNode(Role.COORDINATOR));
  }

  Node findActiveNameNode() {
    return cluster.findActiveNameNode().orElseGet(() -> drawNode(Role.NAMENODE));
  }

  List<BlockInventory.Block> listOpenLogBlocks(Node server) throws IOException {
    long incarnation =
        cluster.getAdminClient().listServers().stream()
            .filter(status -> status.getState() == ServerState.LIVE)
            .filter(status -> status.getAddress().getName().equals(server.name()))
            .mapToLong(status -> status.getAddress().getIncarnation())
            .max()
            .orElse(0);
    return inventory.listOpenLogBlocks(incarnation);
  }

  Node drawLogReplica() throws IOException {
    return drawLogReplicas(drawOwner(), 1).get(0);
  }

  /** Returns {@code count} DataNodes, those of the server's current log file first. */
  List<Node> drawLogReplicas(Node server, int count) throws IOException {
    List<BlockInventory.Block> blocks = listOpenLogBlocks(server);
    List<Node> nodes = shuffleNodes(Role.DATANODE);
    if (!blocks.isEmpty()) {
      nodes.sort((a, b) -> Boolean.compare(holdsReplica(blocks, b), holdsReplica(blocks, a)));
    }
    return nodes.subList(0, count);
  }

  void killNodes(List<Node> nodes) throws IOException {
    List<String> names = nodes.stream().map(Node::name).toList();
    addStep("kill " + (nodes.equals(cluster.getNodes()) ? "all nodes" : String.join(" ", names)));
    nodes.forEach(this::markFailed);
    for (Node node : nodes) {
      Step endStall = stallRepairsByNode.remove(node);
      if (endStall != null) {
        // A killed process cannot exit while its tracer delays one of its calls.
        cluster.findProcess(node.name()).ifPresent(ProcessHandle::destroyForcibly);
        endStall.run();
      }
    }
    cluster.killNodes(names);
  }

  void killAllNodes() throws IOException {
    killNodes(cluster.getNodes());
  }

  void destroyDisk(Node node) throws IOException {
    addStep("delete the disk of " + node.name());
    cluster.destroyNode(node.name());
    if (node.role() == Role.DATANODE) {
      damagedDisks.add(node);
    }
  }

  void killNode(Node node) throws IOException {
    killNodes(List.of(node));
  }

  void pauseNodes(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      markFailed("pause", node);
      if (cluster.isRunning(node.name())) {
        cluster.pauseNode(node.name());
        repairs.add(() -> resumeNode(node));
      }
    }
  }

  void pauseNode(Node node) throws IOException {
    pauseNodes(List.of(node));
  }

  void resumeNode(Node node) throws IOException {
    if (cluster.isRunning(node.name())) {
      cluster.resumeNode(node.name());
    }
  }

  /** Kills the node or pauses it, at random. */
  void failNode(Node node) throws IOException {
    if (random.nextBoolean()) {
      killNode(node);
    } else {
      pauseNode(node);
    }
  }

  void fillDisk(Node node) throws IOException {
    addStep("fill the disk of " + node.name());
    long pid = getPid(node);
    Disks.setDiskFull(pid, true);
    repairs.add(() -> Disks.setDiskFull(pid, false));
  }

  void stallDisk(Node node) throws IOException {
    delayFsyncs(node, STALL_DURATION);
  }

  void delayFsyncs(Node node, Duration delay) throws IOException {
    Step endStall = Disks.delayFsyncs(getPid(node), delay);
    markFailed("add " + delay.toMillis() + " ms to the fsyncs of", node);
    stallRepairsByNode.put(node, endStall);
    repairs.add(endStall);
  }

  void startNodes(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      addStep("start " + node.name());
      cluster.startNode(node.name());
    }
  }

  /** Waits for a random time below {@code maximum}. */
  void waitUpTo(Duration maximum) {
    waitFor(Duration.ofMillis(random.nextLong(maximum.toMillis())));
  }

  void waitFor(Duration duration) {
    addStep("wait " + duration.toMillis() + " ms");
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  /** Declares that ranges of any server may stop serving for a while. */
  void markDisruptive() {
    sparesOtherServers = false;
  }

  /** Starts the heal time, unless it runs already. Later steps only sustain the fault. */
  long markInjected() {
    injectedNanos = OptionalLong.of(injectedNanos.orElseGet(workload::getNowNanos));
    return injectedNanos.getAsLong();
  }

  void markAffected(Node server) {
    affectedServers.add(server.name());
  }

  void addStep(String description) {
    steps.add(description);
  }

  void addRepair(Step repair) {
    repairs.add(repair);
  }

  /** Undoes pauses, and disk and network faults. The caller starts the nodes that do not run. */
  void repair() throws IOException {
    for (Step repair : repairs) {
      repair.run();
    }
    repairs.clear();
  }

  boolean hasFailed(Node node) {
    return failedNodes.contains(node) || affectedServers.contains(node.name());
  }

  boolean isTolerated() {
    return isTolerated;
  }

  boolean sparesOtherServers() {
    return sparesOtherServers;
  }

  Set<String> getAffectedServers() {
    return affectedServers;
  }

  /** Returns the distinct steps since the last call. */
  String drainSteps() {
    String description = String.join(", ", new LinkedHashSet<>(steps));
    steps.clear();
    return description;
  }

  void markFailed(String action, Node node) {
    markFailed(action, List.of(node));
  }

  void markFailed(String action, List<Node> nodes) {
    addStep(action + " " + String.join(" ", nodes.stream().map(Node::name).toList()));
    nodes.forEach(this::markFailed);
  }

  private void markFailed(Node node) {
    failedNodes.add(node);
    if (node.role() == Role.SERVER) {
      markAffected(node);
    }
    boolean canWrite =
        countWorking(Role.NAMENODE) > 0
            && countWorking(Role.DATANODE) >= 3
            && countFailed(Role.DATANODE) < 3
            && hasQuorum(Role.JOURNALNODE);
    isTolerated &=
        canWrite
            && countWorking(Role.SERVER) > 0
            && countWorking(Role.COORDINATOR) > 0
            && hasQuorum(Role.ZOOKEEPER);
    sparesOtherServers &= canWrite && countFailed(Role.NAMENODE) == 0;
  }

  private long getPid(Node node) throws IOException {
    return cluster
        .findProcess(node.name())
        .orElseThrow(() -> new IOException(node.name() + " is not running"))
        .pid();
  }

  private boolean hasQuorum(Role role) {
    return countFailed(role) == 0 || countWorking(role) > countFailed(role);
  }

  private long countFailed(Role role) {
    return failedNodes.stream().filter(node -> node.role() == role).count();
  }

  private long countWorking(Role role) {
    return cluster.getNodes(role).size() - countFailed(role);
  }

  private static boolean holdsReplica(List<BlockInventory.Block> blocks, Node node) {
    return blocks.get(0).replicaNodes().contains(node);
  }
}
