package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multimap;
import io.froe.runtime.Cancellable;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A model of an HDFS cluster, and the handle through which a test injects faults into it.
 *
 * <p>As on HDFS: a rename does not stop a writer; the listed length of an open file is stale; each
 * replica has its own lengths and state; a lost replica is restored only if its file is closed, and
 * after a delay. Confined to the simulation.
 */
public final class SimulatedHdfs {
  /** Chooses the fault of each call. It may also crash or pause the calling process. */
  public interface FaultInjector {
    @Nullable FileFault chooseFault(SimulatedProcess process, FileOperation operation, String path);
  }

  record FileBreakpoint(FileOperation operation, String pathPart, Breakpoint breakpoint) {}

  static final long SOCKET_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  static final long HEARTBEAT_NANOS = Duration.ofMillis(200).toNanos();
  private static final long WRITE_AVOIDANCE_NANOS = Duration.ofSeconds(7).toNanos();

  final Simulation simulation;
  final Namespace namespace = new Namespace();
  final List<FileBreakpoint> breakpoints = new ArrayList<>();
  final SimulatedSegments segments = new SimulatedSegments(this);
  private final SimulatedNameNode nameNode;
  private final SimulatedProcess directClient;
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<FaultInjector> injectors = new CopyOnWriteArrayList<>();
  private final Set<String> unreachableHosts = new HashSet<>();
  private final Set<String> hostsWithoutNameNode = new HashSet<>();
  private final Multimap<String, SimulatedLogService> unreachableServicesByHost =
      HashMultimap.create();
  private final long[] operationCounts = new long[FileOperation.values().length];
  long restoreId;
  private boolean isNameNodeAvailable = true;
  private long failoverEndNanos;
  private boolean reportsSlowDisks = true;
  private double faultProbability;
  private Duration maxReplicationDelay = Duration.ofSeconds(3);

  /** Creates six DataNodes in three racks. */
  public SimulatedHdfs(Simulation simulation) {
    this(simulation, 6, 3);
  }

  /** Creates DataNodes on the hosts {@code datanode-0} upwards, in racks by index modulo. */
  public SimulatedHdfs(Simulation simulation, int nodeCount, int rackCount) {
    this(simulation, /* hostPrefix= */ "", nodeCount, rackCount);
  }

  /** Starts the name of each DataNode's host with {@code hostPrefix}. */
  public SimulatedHdfs(Simulation simulation, String hostPrefix, int nodeCount, int rackCount) {
    this.simulation = simulation;
    nameNode = new SimulatedNameNode(simulation);
    directClient =
        simulation.createProcess("direct-client", "direct-client", new SplittableRandom(0));
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new StorageNode(this, hostPrefix + "datanode-" + index, index % rackCount));
    }
  }

  /** Returns a new, thread-safe store without latency or faults, which needs no simulation. */
  public static FileStore createInMemoryStore() {
    return new SimulatedHdfs(new Simulation(0)).connectDirectly();
  }

  /** Returns the client of {@code process}. */
  public FileStore connect(SimulatedProcess process) {
    return createStore(process, new FileCalls(this, process));
  }

  /**
   * Returns a client whose calls complete at once and are exempt from injected faults. Only those
   * to the replicas of segments run the simulation.
   */
  public FileStore connectDirectly() {
    return createStore(directClient, new FileCalls(this, null));
  }

  /** Returns a task that restores the current paths. Files keep any bytes appended meanwhile. */
  public Runnable copyNameNodeDisk(long restoreTimeMillis) {
    ImmutableMap<String, StoredFile> savedFiles = ImmutableMap.copyOf(namespace.filesByPath);
    return () -> {
      namespace.filesByPath.clear();
      namespace.filesByPath.putAll(savedFiles);
      restoreId = restoreTimeMillis;
    };
  }

  public SimulatedNameNode getNameNode() {
    return nameNode;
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

  /** Returns false also if the file is missing. */
  public boolean isSegment(String path) {
    try {
      return findSegment(path) != null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the nodes that hold a replica of the file, whether or not they run. */
  public List<StorageNode> getReplicaNodes(String path) throws IOException {
    SimulatedSegment segment = findSegment(path);
    return segment != null
        ? segment.listReplicaNodes()
        : namespace.getFile(path).replicas.stream().map(replica -> replica.node).toList();
  }

  /** Returns the bytes of a closed file, or all bytes written to an open one. */
  public byte[] getFileBytes(String path) throws IOException {
    SimulatedSegment segment = findSegment(path);
    StoredFile file = segment != null ? segment.content : namespace.getFile(path);
    return Arrays.copyOf(file.bytes, file.isClosed ? file.reportedLength : file.writtenLength);
  }

  /**
   * Flips a bit in one replica.
   *
   * @param isSilent the HDFS checksum still matches, so that reads return the wrong byte
   */
  public void corruptReplica(String path, int replicaIndex, int offset, boolean isSilent)
      throws IOException {
    StorageNode node = getReplicaNodes(path).get(replicaIndex);
    simulation.writeTrace(() -> "corrupt " + path + " at " + offset + " on " + node);
    SimulatedSegment segment = findSegment(path);
    if (segment != null) {
      segment.corruptReplica(node, offset);
      return;
    }
    Replica replica = namespace.getFile(path).replicas.get(replicaIndex);
    replica.corruptOffset = offset;
    replica.isCorruptionSilent = isSilent;
  }

  /**
   * Restarts the DataNode of one replica of an open file with only {@code length} bytes of it, as
   * after a rollback of its disk that the disk counter misses. The noted length stays.
   */
  public void truncateReplica(String path, int replicaIndex, int length) throws IOException {
    StorageNode node = getReplicaNodes(path).get(replicaIndex);
    simulation.writeTrace(() -> "truncate " + path + " to " + length + " on " + node);
    node.kill();
    SimulatedSegment segment = findSegment(path);
    Replica replica = namespace.getFile(path).findReplica(node);
    if (segment != null) {
      segment.rollBackReplica(node, length);
    } else if (replica != null && replica.state != Replica.State.FINALIZED) {
      replica.truncateTo(length);
      replica.recordedLength = replica.syncedLength;
    }
    node.restart();
  }

  /**
   * Restarts the DataNode of one replica, finalized or not, with only {@code length} bytes in its
   * block file. The noted and the recorded length stay.
   */
  public void truncateBlockFile(String path, int replicaIndex, int length) throws IOException {
    StorageNode node = getReplicaNodes(path).get(replicaIndex);
    simulation.writeTrace(() -> "truncate the block of " + path + " to " + length + " on " + node);
    node.kill();
    SimulatedSegment segment = findSegment(path);
    if (segment != null) {
      segment.truncateReplica(node, length);
    } else {
      namespace.getFile(path).replicas.get(replicaIndex).truncateTo(length);
    }
    node.restart();
  }

  /**
   * Finalizes the replicas of an open file, as does a close that does not reach the NameNode. Has
   * no effect unless all three are unfenced and have synced every written byte.
   */
  public void finalizeReplicas(String path) throws IOException {
    StoredFile file = namespace.getFile(path);
    SimulatedSegment segment = findSegment(path);
    if (segment != null) {
      segment.finalizeReplicas();
    } else if (file.replicas.stream()
            .filter(replica -> !replica.isFenced && replica.syncedLength == file.writtenLength)
            .count()
        == REPLICA_COUNT) {
      simulation.writeTrace(() -> "finalize the replicas of " + path);
      file.replicas.forEach(replica -> replica.finalizeAt(file.writtenLength));
      file.isPipelineBroken = true;
    }
  }

  /** Counts the usable replicas outside {@code excludedNodes} that hold all acknowledged bytes. */
  public int countIntactReplicas(String path, Set<StorageNode> excludedNodes) throws IOException {
    StoredFile file = namespace.getFile(path);
    SimulatedSegment segment = findSegment(path);
    if (segment != null) {
      return segment.countIntactReplicas(excludedNodes);
    }
    return file.reportedLength == 0
        ? REPLICA_COUNT
        : (int)
            file.replicas.stream()
                .filter(replica -> !excludedNodes.contains(replica.node) && file.isIntact(replica))
                .count();
  }

  /** While unavailable, only syncs of established pipelines and reads of open files succeed. */
  public void setNameNodeAvailable(boolean isAvailable) {
    simulation.writeTrace(() -> "NameNode available=" + isAvailable);
    isNameNodeAvailable = isAvailable;
    scheduleReplication();
  }

  /**
   * Holds all calls to the NameNode for {@code duration}, as the client's retries do in a failover.
   */
  public void startNameNodeFailover(Duration duration) {
    simulation.writeTrace(() -> "NameNode failover of duration=" + duration);
    failoverEndNanos = simulation.getNowNanos() + duration.toNanos();
  }

  long getRemainingFailoverNanos() {
    return failoverEndNanos - simulation.getNowNanos();
  }

  /** Starts a NameNode that knows no replica of a DataNode until that node's block report. */
  public void restartNameNode() {
    nodes.forEach(StorageNode::forgetBlockReport);
    setNameNodeAvailable(true);
  }

  /** If false, only the syncs of a pipeline reveal that one of its disks is slow. */
  public void setReportsSlowDisks(boolean isReported) {
    reportsSlowDisks = isReported;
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

  /**
   * While unreachable, the frames between {@code host} and the log service of {@code node} wait.
   */
  public void setLogServiceReachable(String host, StorageNode node, boolean isReachable) {
    simulation.writeTrace(() -> node + " reachable=" + isReachable + " from " + host);
    if (isReachable) {
      unreachableServicesByHost.remove(host, node.logService);
    } else {
      unreachableServicesByHost.put(host, node.logService);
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

  /** A lost replica of a closed file is restored after a random time below {@code delay}. */
  public void setMaxReplicationDelay(Duration delay) {
    maxReplicationDelay = delay;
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

  boolean reportsSlowDisks() {
    return reportsSlowDisks;
  }

  boolean isHostReachable(String host) {
    return !unreachableHosts.contains(host);
  }

  boolean canReachLogService(String host, SimulatedLogService service) {
    return isHostReachable(host) && !unreachableServicesByHost.containsEntry(host, service);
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

  StorageNode getNode(String host) {
    return nodes.stream().filter(node -> node.getHost().equals(host)).findFirst().orElseThrow();
  }

  /** Returns null unless the file is the marker of a published segment. */
  @Nullable SimulatedSegment findSegment(String path) throws IOException {
    StoredFile file = namespace.getFile(path);
    return file.reportedLength == 0 ? null : file.segment;
  }

  void allocatePipeline(StoredFile file, Set<String> avoidedNodes) {
    placeReplicas(file, avoidedNodes, this::isChosenByClients, REPLICA_COUNT);
    file.pipeline = file.replicas.stream().map(replica -> replica.node).toList();
  }

  /** Returns all nodes that a new file could use, in random order. */
  List<StorageNode> shuffleCandidates() {
    return shuffleNodes(this::isChosenByClients);
  }

  private List<StorageNode> shuffleNodes(Predicate<StorageNode> isEligible) {
    List<StorageNode> candidates = new ArrayList<>();
    for (StorageNode node : nodes) {
      if (isEligible.test(node)) {
        candidates.add(simulation.getRandom().nextInt(candidates.size() + 1), node);
      }
    }
    return candidates;
  }

  private FileStore createStore(SimulatedProcess process, FileCalls calls) {
    return new SimulatedSegmentStore(this, process, calls, new SimulatedFileStore(this, calls));
  }

  private boolean isChosenByClients(StorageNode node) {
    return node.isResponsive() || (node.isPaused() && isPauseUndetected(node));
  }

  /** Adds replicas in distinct racks where possible, and on avoided nodes only if it must. */
  private void placeReplicas(
      StoredFile file,
      Set<String> avoidedNodes,
      Predicate<StorageNode> isEligible,
      int replicaCount) {
    List<StorageNode> candidates =
        shuffleNodes(node -> isEligible.test(node) && file.findReplica(node) == null);
    Comparator<StorageNode> preference =
        Comparator.<StorageNode, Boolean>comparing(node -> avoidedNodes.contains(node.getHost()))
            .thenComparing(node -> hasReplicaInRack(file, node.getRackIndex()));
    while (file.replicas.size() < replicaCount && !candidates.isEmpty()) {
      candidates.sort(preference);
      file.replicas.add(new Replica(candidates.remove(0)));
    }
  }

  void scheduleReplication() {
    forEachFile(
        file -> {
          if (file.isClosed && file.hasBlock && file.replicas.size() < REPLICA_COUNT) {
            long delayNanos =
                simulation.getRandom().nextLong(HEARTBEAT_NANOS, maxReplicationDelay.toNanos());
            simulation.schedule(Duration.ofNanos(delayNanos), () -> replicateFile(file));
          }
        });
  }

  /** Copies an intact replica of a closed file until there are three. The copies are fsynced. */
  private void replicateFile(StoredFile file) {
    boolean hasSource =
        file.getResponsiveReplicas().stream()
            .anyMatch(
                replica -> replica.corruptOffset < 0 && replica.length == file.reportedLength);
    if (!hasSource || !isNameNodeAvailable) {
      return;
    }
    file.replicas.removeIf(replica -> replica.length < file.reportedLength);
    int oldCount = file.replicas.size();
    placeReplicas(file, Set.of(), StorageNode::canSync, REPLICA_COUNT);
    for (Replica replica : file.replicas.subList(oldCount, file.replicas.size())) {
      replica.syncBytes(file.reportedLength);
      replica.finalizeAt(file.reportedLength);
    }
  }

  /** The client pings the nodes that it chooses. Among random faults, one may pause after that. */
  private boolean isPauseUndetected(StorageNode node) {
    long ageNanos = node.getFailureAgeNanos();
    return !node.missesPings()
        || (ageNanos < WRITE_AVOIDANCE_NANOS
            && faultProbability > 0
            && simulation.drawBoolean(0.5));
  }

  private static boolean hasReplicaInRack(StoredFile file, int rackIndex) {
    return file.replicas.stream().anyMatch(replica -> replica.node.getRackIndex() == rackIndex);
  }

  @SuppressWarnings("EnumOrdinal") // The index is not stored.
  private static int indexOf(FileOperation operation) {
    return operation.ordinal();
  }
}
