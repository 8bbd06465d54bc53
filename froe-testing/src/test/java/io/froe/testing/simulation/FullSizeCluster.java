package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryEvent;
import io.froe.protocol.RecoveryStatus;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * 400 real servers in 20 racks, with a NameNode and a coordinator whose work takes time. The
 * servers of the active coordinator's rack, or of another, have ranges with files, ready standbys
 * and closed log files. A client writes to each of those ranges, and to one of each other server.
 */
final class FullSizeCluster implements AutoCloseable {
  static final int SERVER_COUNT = Integer.getInteger("froe.scale.servers", 400);
  private static final int RACK_COUNT = 20;
  private static final int RANGES_PER_SERVER = 4;
  private static final int BACKLOG_WRITES_PER_RANGE = 30;
  private static final int BACKLOG_VALUE_LENGTH = 4000;
  private static final Duration EVENT_DURATION = Duration.ofNanos(50_000);
  private static final Duration WRITE_DELAY = Duration.ofMillis(500);

  final SimulatedCluster cluster;
  final Simulation simulation;
  final List<String> victims;
  private final SimulatedTable table;
  private final int rackIndex;
  private final Map<String, String> ownersByKey = new TreeMap<>();
  private final Map<String, Long> startNanosByKey = new HashMap<>();
  private final Set<String> healedKeys = new HashSet<>();
  private final Map<String, Long> maxLatencyNanosByKey = new HashMap<>();
  private long faultNanos = Long.MAX_VALUE;
  private long faultMicros;
  private boolean isStopped;

  FullSizeCluster(long seed, boolean hasCoordinatorInRack) throws IOException {
    cluster =
        SimulatedCluster.createBuilder(seed)
            .setServerCount(SERVER_COUNT)
            .setDataNodeCount(SERVER_COUNT / 2)
            .setRackCount(RACK_COUNT)
            .setHasFailover(true)
            .setEventDuration(EVENT_DURATION)
            .putSetting("log.max-files", "100")
            .putSetting("split.task-size", "64KB")
            .startCluster();
    simulation = cluster.getSimulation();
    setResponseDelay(Duration.ZERO);
    rackIndex =
        hasCoordinatorInRack
            ? cluster.getRackIndex(cluster.awaitActiveCoordinator().getName())
            : RACK_COUNT - 1;
    victims = cluster.getServerNames().stream().filter(this::isInRack).toList();
    List<String> keys =
        IntStream.range(0, RANGES_PER_SERVER * SERVER_COUNT)
            .mapToObj("row-%05d"::formatted)
            .toList();
    table = cluster.createTable(keys.stream().skip(1).toArray(String[]::new));
    for (RangeStatus range : cluster.getAdmin().listRanges(table.getName())) {
      if (isInRack(range.getServer()) || !ownersByKey.containsValue(range.getServer())) {
        String key = range.getRoute().getStartKey().toStringUtf8();
        ownersByKey.put(key.isEmpty() ? keys.get(0) : key, range.getServer());
      }
    }
    writeBacklog("flushed", 1);
    table.flushRanges("");
    writeBacklog("unflushed", BACKLOG_WRITES_PER_RANGE);
    ownersByKey.keySet().forEach(this::startWrites);
  }

  /** Runs until the coordinator's grace periods have ended, and the standbys have caught up. */
  void awaitStandbys() {
    simulation.runFor(Duration.ofSeconds(7));
    assertThat(cluster.getAdmin().listRanges(table.getName()))
        .filteredOn(range -> isInRack(range.getServer()))
        .allMatch(range -> range.getStandby().getIsReady());
  }

  void setResponseDelay(Duration delay) {
    cluster.getHdfs().getNameNode().setCosts(Costs.TYPICAL.withResponseDelay(delay));
  }

  /** Kills the rack's processes and DataNodes. */
  void crashRack() {
    recordFault();
    cluster.getNodeNames().stream()
        .filter(this::isInRack)
        .forEach(name -> cluster.getProcess(name).crash());
    listRackDataNodes().forEach(StorageNode::kill);
  }

  /** Makes the rack's hosts lose all packets. */
  void isolateRack() {
    recordFault();
    cluster.getNodeNames().stream()
        .filter(this::isInRack)
        .forEach(name -> cluster.setNodeIsolated(name, true));
    listRackDataNodes().forEach(StorageNode::pause);
  }

  void restartAfterPowerLoss() {
    recordFault();
    cluster.restartAfterPowerLoss();
  }

  /**
   * Fails unless each written range acknowledges a new write and then a read within {@code
   * timeout}.
   */
  void awaitHeal(Duration timeout) {
    simulation.runUntil(() -> healedKeys.size() == ownersByKey.size(), timeout);
  }

  /** Returns the time from the fault until the last log had ended {@code phase}. */
  Duration getPhaseTime(RecoveryEvent.Phase phase) {
    long endMicros =
        cluster.getAdmin().listRecoveries().stream()
            .map(
                recovery ->
                    recovery.getEventsList().stream()
                        .filter(event -> event.getPhase() == phase)
                        .findFirst()
                        .orElseThrow())
            .mapToLong(RecoveryEvent::getTimeMicros)
            .max()
            .orElseThrow();
    return Duration.ofNanos(1000 * (endMicros - faultMicros));
  }

  /** Returns the slowest write to a server outside the rack, also if it is still waiting. */
  Duration getMaxHealthyLatency() {
    long nowNanos = simulation.getNowNanos();
    return Duration.ofNanos(
        listKeys(owner -> !isInRack(owner)).stream()
            .mapToLong(
                key ->
                    Math.max(
                        maxLatencyNanosByKey.getOrDefault(key, 0L),
                        nowNanos - startNanosByKey.getOrDefault(key, nowNanos)))
            .max()
            .orElseThrow());
  }

  List<String> listRecoveredServers() {
    return cluster.getAdmin().listRecoveries().stream()
        .map(recovery -> recovery.getServer().getName())
        .toList();
  }

  /** Returns the servers of whose log more than a quarter was split. */
  List<String> listColdRecoveries() {
    return cluster.getAdmin().listRecoveries().stream()
        .filter(recovery -> 4 * recovery.getSplitBytes() > recovery.getLogBytes())
        .map(RecoveryStatus::getServer)
        .map(server -> server.getName())
        .toList();
  }

  int getMaxEventQueueLength() {
    return cluster
        .awaitActiveCoordinator()
        .getExecutor(SimulatedCluster.EVENT_THREAD)
        .getMaxQueueLength();
  }

  /** Ends the writes, and verifies all rows. */
  @Override
  public void close() throws IOException {
    try (cluster) {
      isStopped = true;
      setResponseDelay(Duration.ZERO);
      cluster.runUntil(startNanosByKey::isEmpty);
      table.verifyRows();
    }
  }

  private boolean isInRack(String name) {
    return cluster.getRackIndex(name) == rackIndex;
  }

  private List<StorageNode> listRackDataNodes() {
    return cluster.getHdfs().getNodes().stream()
        .filter(node -> node.getRackIndex() == rackIndex)
        .toList();
  }

  private List<String> listKeys(Predicate<String> ownerFilter) {
    return ownersByKey.keySet().stream()
        .filter(key -> ownerFilter.test(ownersByKey.get(key)))
        .toList();
  }

  private void recordFault() {
    faultNanos = simulation.getNowNanos();
    faultMicros = simulation.getWallMicros();
    maxLatencyNanosByKey.clear();
  }

  private void writeBacklog(String suffix, int writeCount) throws IOException {
    for (int index = 0; index < writeCount; index++) {
      StringBuilder value = new StringBuilder();
      simulation.getRandom().ints(BACKLOG_VALUE_LENGTH, '!', '~').forEach(value::appendCodePoint);
      String keySuffix = "-" + suffix + "-" + index;
      simulation.await(
          CompletableFuture.allOf(
              listKeys(this::isInRack).stream()
                  .map(key -> table.startPut(key + keySuffix, value.toString()))
                  .toArray(CompletableFuture[]::new)));
      // A log rolls only when its next file is ready.
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private void startWrites(String key) {
    if (isStopped) {
      return;
    }
    startNanosByKey.put(key, simulation.getNowNanos());
    table
        .startPut(key, "value")
        .thenRun(
            () -> {
              long startNanos = startNanosByKey.remove(key);
              maxLatencyNanosByKey.merge(key, simulation.getNowNanos() - startNanos, Math::max);
              if (startNanos > faultNanos && !healedKeys.contains(key)) {
                // A range accepts writes before its replay has ended.
                table.startGet(key).thenRun(() -> healedKeys.add(key));
              }
              cluster.getClientProcess().schedule(WRITE_DELAY, () -> startWrites(key));
            });
  }
}
