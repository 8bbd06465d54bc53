package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;

import io.froe.runtime.Cancellable;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.StoredFile.Replica;
import io.froe.simulation.StoredFile.ReplicaState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A model of an HDFS cluster, and the handle through which a test injects faults into it.
 *
 * <p>As on HDFS: a rename does not stop a writer; a writer syncs on after {@code recoverLease} has
 * returned false; each repeat of that call restarts the recovery; recovery keeps the shortest
 * replica, may keep unacknowledged bytes, and fsyncs nothing; the listed length of an open file is
 * stale. Confined to the simulation.
 */
public final class SimulatedHdfs {
  /** Chooses the fault of each call. It may also crash or pause the calling process. */
  public interface FaultInjector {
    @Nullable FileFault chooseFault(SimulatedProcess process, FileOperation operation, String path);
  }

  record FileBreakpoint(FileOperation operation, String pathPart, Breakpoint breakpoint) {}

  static final long SOCKET_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long WRITE_AVOIDANCE_NANOS = Duration.ofSeconds(7).toNanos();
  private static final Duration REPLICATION_DELAY = Duration.ofSeconds(3);

  final Simulation simulation;
  final Namespace namespace = new Namespace();
  final List<FileBreakpoint> breakpoints = new ArrayList<>();
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<FaultInjector> injectors = new CopyOnWriteArrayList<>();
  private final Set<String> unreachableHosts = new HashSet<>();
  private final Set<String> hostsWithoutNameNode = new HashSet<>();
  private final long[] operationCounts = new long[FileOperation.values().length];
  private boolean isNameNodeAvailable = true;
  private boolean hasStockDataNodes;
  private double faultProbability;
  private double stuckRecoveryProbability;
  private long leaseRecoveryDelayNanos;

  /** Creates six DataNodes in three racks. */
  public SimulatedHdfs(Simulation simulation) {
    this(simulation, 6, 3);
  }

  /** Creates DataNodes on the hosts {@code datanode-0} upwards, in racks by index modulo. */
  public SimulatedHdfs(Simulation simulation, int nodeCount, int rackCount) {
    this.simulation = simulation;
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new StorageNode(this, "datanode-" + index, index % rackCount));
    }
  }

  /** Returns a new, thread-safe store without latency or faults, which needs no simulation. */
  public static FileStore createInMemoryStore() {
    return new SimulatedHdfs(new Simulation(0)).connectDirectly();
  }

  /** Returns the client of {@code process}. */
  public FileStore connect(SimulatedProcess process) {
    return new SimulatedFileStore(this, new FileCalls(this, process));
  }

  /** Returns a client whose calls complete at once and are exempt from injected faults. */
  public FileStore connectDirectly() {
    return new SimulatedFileStore(this, new FileCalls(this, null));
  }

  public List<StorageNode> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the paths of all files that start with {@code prefix}, in order. */
  public List<String> listFiles(String prefix) {
    return namespace.filesByPath.entrySet().stream()
        .filter(entry -> !entry.getValue().isDirectory && entry.getKey().startsWith(prefix))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the nodes that hold a replica of the file, whether or not they run. */
  public List<StorageNode> getReplicaNodes(String path) throws IOException {
    return namespace.getFile(path).replicas.stream().map(replica -> replica.node).toList();
  }

  /** Returns whether HDFS gave the file's block fewer than three replicas from the start. */
  public boolean hasShortPipeline(String path) throws IOException {
    return namespace.getFile(path).hasShortPipeline;
  }

  /** Returns the bytes of a closed file, or all bytes written to an open one. */
  public byte[] getFileBytes(String path) throws IOException {
    StoredFile file = namespace.getFile(path);
    return Arrays.copyOf(file.bytes, file.isClosed ? file.reportedLength : file.writtenLength);
  }

  /**
   * Flips a bit in one replica.
   *
   * @param isSilent the HDFS checksum still matches, so that reads return the wrong byte
   */
  public void corruptReplica(String path, int replicaIndex, int offset, boolean isSilent)
      throws IOException {
    Replica replica = namespace.getFile(path).replicas.get(replicaIndex);
    replica.corruptOffset = offset;
    replica.isCorruptionSilent = isSilent;
  }

  /** Counts the replicas outside {@code excludedNodes} that hold all fsynced bytes intact. */
  public int countIntactReplicas(String path, Set<StorageNode> excludedNodes) throws IOException {
    List<Replica> replicas = namespace.getFile(path).replicas;
    int syncedLength = replicas.stream().mapToInt(replica -> replica.syncedLength).max().orElse(0);
    return syncedLength == 0
        ? REPLICA_COUNT
        : (int)
            replicas.stream()
                .filter(replica -> !excludedNodes.contains(replica.node))
                .filter(replica -> replica.corruptOffset < 0)
                .filter(replica -> replica.syncedLength == syncedLength)
                .count();
  }

  /** While unavailable, only syncs of established pipelines and reads of open files succeed. */
  public void setNameNodeAvailable(boolean isAvailable) {
    simulation.writeTrace(() -> "NameNode available=" + isAvailable);
    isNameNodeAvailable = isAvailable;
    scheduleReplication();
  }

  /** Starts a NameNode that knows no replica of a DataNode until that node's block report. */
  public void restartNameNode() {
    nodes.forEach(StorageNode::forgetBlockReport);
    setNameNodeAvailable(true);
  }

  /** Stock DataNodes fence nothing, note no length, and serve no restarted replica. */
  public void setStockDataNodes(boolean isStock) {
    hasStockDataNodes = isStock;
  }

  /** While unreachable, each call of the host's processes waits for a timeout and fails. */
  public void setHostReachable(String host, boolean isReachable) {
    simulation.writeTrace(() -> "file store reachable=" + isReachable + " from " + host);
    if (isReachable) {
      unreachableHosts.remove(host);
    } else {
      unreachableHosts.add(host);
    }
  }

  /** While unreachable, the host's processes see an outage of the NameNode. */
  public void setNameNodeReachable(String host, boolean isReachable) {
    simulation.writeTrace(() -> "NameNode reachable=" + isReachable + " from " + host);
    if (isReachable) {
      hostsWithoutNameNode.remove(host);
    } else {
      hostsWithoutNameNode.add(host);
    }
  }

  /** Gives this fraction of all calls a random {@link FileFault}. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Adds {@code delay} to each lease recovery attempt. */
  public void setLeaseRecoveryDelay(Duration delay) {
    leaseRecoveryDelayNanos = delay.toNanos();
  }

  /** Makes this fraction of files unclosable by lease recovery, until a replica's node restarts. */
  public void setStuckRecoveryProbability(double probability) {
    stuckRecoveryProbability = probability;
  }

  public Cancellable addFaultInjector(FaultInjector injector) {
    injectors.add(injector);
    return () -> injectors.remove(injector);
  }

  /** Injects {@code fault} into the next {@code operation} whose path contains {@code pathPart}. */
  public void injectFault(FileOperation operation, String pathPart, FileFault fault) {
    injectors.add(
        new FaultInjector() {
          @Override
          public @Nullable FileFault chooseFault(
              SimulatedProcess process, FileOperation actual, String path) {
            return actual == operation && path.contains(pathPart) && injectors.remove(this)
                ? fault
                : null;
          }
        });
  }

  /** Holds the next {@code operation} whose path contains {@code pathPart}, before its effect. */
  public Breakpoint addBreakpoint(FileOperation operation, String pathPart) {
    Breakpoint breakpoint = new Breakpoint();
    breakpoints.add(new FileBreakpoint(operation, pathPart, breakpoint));
    return breakpoint;
  }

  public long getOperationCount(FileOperation operation) {
    return operationCounts[indexOf(operation)];
  }

  boolean canReachNameNode(@Nullable SimulatedProcess process) {
    return isNameNodeAvailable
        && (process == null || !hostsWithoutNameNode.contains(process.getHost()));
  }

  boolean hasStockDataNodes() {
    return hasStockDataNodes;
  }

  boolean isHostReachable(String host) {
    return !unreachableHosts.contains(host);
  }

  void countOperation(FileOperation operation) {
    operationCounts[indexOf(operation)]++;
  }

  @Nullable FileFault chooseFault(SimulatedProcess process, FileOperation operation, String path) {
    for (FaultInjector injector : injectors) {
      FileFault fault = injector.chooseFault(process, operation, path);
      if (fault != null) {
        return fault;
      }
    }
    FileFault[] faults = FileFault.values();
    return simulation.drawBoolean(faultProbability)
        ? faults[simulation.getRandom().nextInt(faults.length)]
        : null;
  }

  void forEachFile(Consumer<StoredFile> action) {
    namespace.filesByPath.values().forEach(action);
  }

  /** Adds replicas in distinct racks where possible, and on avoided nodes only if it must. */
  void placeReplicas(StoredFile file, Set<String> avoidedNodes, boolean includesPausedNodes) {
    List<StorageNode> candidates = new ArrayList<>();
    for (StorageNode node : nodes) {
      boolean looksAlive = includesPausedNodes && node.isPaused() && isMistakenForAlive(node);
      if ((node.isResponsive() || looksAlive)
          && file.replicas.stream().noneMatch(replica -> replica.node == node)) {
        candidates.add(simulation.getRandom().nextInt(candidates.size() + 1), node);
      }
    }
    Comparator<StorageNode> preference =
        Comparator.<StorageNode, Boolean>comparing(node -> avoidedNodes.contains(node.getHost()))
            .thenComparing(node -> hasReplicaInRack(file, node.getRackIndex()));
    while (file.replicas.size() < REPLICA_COUNT && !candidates.isEmpty()) {
      candidates.sort(preference);
      file.replicas.add(new Replica(candidates.remove(0)));
    }
  }

  /** Starts an attempt, which invalidates the running one. */
  void startLeaseRecovery(StoredFile file, boolean isImmediate) {
    if (!file.isLeaseRevoked && file.hasBlock) {
      file.isRecoveryStuck =
          simulation.drawBoolean(stuckRecoveryProbability)
              && file.replicas.stream().allMatch(replica -> replica.state == ReplicaState.WRITING);
      file.isRecoveryLost = file.isRecoveryStuck && simulation.drawBoolean(0.5);
    }
    file.isLeaseRevoked = true;
    long attempt = ++file.recoveryAttempt;
    if (isImmediate || !file.hasBlock) {
      file.completeRecovery();
      return;
    }
    long startDelay = simulation.getRandom().nextLong(HEARTBEAT_NANOS);
    long silentCount = file.replicas.stream().filter(replica -> replica.node.isPaused()).count();
    long duration =
        simulation.drawLogUniform(5_000_000, 300_000_000)
            + leaseRecoveryDelayNanos
            + silentCount * SOCKET_TIMEOUT_NANOS;
    simulation.schedule(
        Duration.ofNanos(startDelay + leaseRecoveryDelayNanos / 2), () -> fenceWriter(file));
    simulation.schedule(
        Duration.ofNanos(startDelay + duration), () -> finishLeaseRecovery(file, attempt));
  }

  void scheduleReplication() {
    simulation.schedule(REPLICATION_DELAY, () -> forEachFile(this::replicateFile));
  }

  /** Copies an intact replica of a closed file until there are three. The copies are fsynced. */
  void replicateFile(StoredFile file) {
    Replica source =
        file.getResponsiveReplicas().stream()
            .filter(replica -> replica.corruptOffset < 0 && replica.length == file.reportedLength)
            .findFirst()
            .orElse(null);
    if (!file.isClosed || source == null || !isNameNodeAvailable) {
      return;
    }
    file.replicas.removeIf(replica -> replica.length < file.reportedLength);
    int oldCount = file.replicas.size();
    if (oldCount < REPLICA_COUNT) {
      placeReplicas(file, Set.of(), false);
      for (Replica replica : file.replicas.subList(oldCount, file.replicas.size())) {
        replica.state = ReplicaState.FINALIZED;
        replica.length = file.reportedLength;
        replica.syncedLength = file.reportedLength;
        replica.notedLength = OptionalLong.empty();
      }
    }
  }

  /** The client pings the nodes that it chooses. Among random faults, one may pause after that. */
  private boolean isMistakenForAlive(StorageNode node) {
    long ageNanos = node.getFailureAgeNanos();
    return ageNanos < HEARTBEAT_NANOS
        || (ageNanos < WRITE_AVOIDANCE_NANOS
            && faultProbability > 0
            && simulation.drawBoolean(0.5));
  }

  /** A recovery that interrupts a sync usually loses the replica whose fsync it interrupted. */
  private void fenceWriter(StoredFile file) {
    if (file.isRecoveryStuck && file.isRecoveryLost) {
      return;
    }
    if (!file.isPipelineBroken
        && file.isSyncInProgress
        && !file.isRecoveryStuck
        && file.getResponsiveReplicas().size() == REPLICA_COUNT
        && simulation.drawBoolean(0.7)) {
      simulation.countProbe("hdfs.recovery-dropped-replica");
      file.replicas.remove(simulation.getRandom().nextInt(REPLICA_COUNT));
    }
    file.isPipelineBroken = true;
  }

  private void finishLeaseRecovery(StoredFile file, long attempt) {
    if (file.isClosed || !isNameNodeAvailable) {
      return;
    }
    if (attempt != file.recoveryAttempt) {
      simulation.countProbe("hdfs.recovery-preempted");
    } else if (file.isRecoveryStuck) {
      simulation.countProbe("hdfs.recovery-stuck");
    } else if (file.completeRecovery() && file.replicas.size() < REPLICA_COUNT) {
      scheduleReplication();
    }
  }

  private static boolean hasReplicaInRack(StoredFile file, int rackIndex) {
    return file.replicas.stream().anyMatch(replica -> replica.node.getRackIndex() == rackIndex);
  }

  @SuppressWarnings("EnumOrdinal") // The index is not stored.
  private static int indexOf(FileOperation operation) {
    return operation.ordinal();
  }
}
