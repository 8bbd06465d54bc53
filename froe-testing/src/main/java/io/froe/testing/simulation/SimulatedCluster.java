package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.client.FroeClient;
import io.froe.coordinator.Coordinator;
import io.froe.coordinator.store.CatalogSettings;
import io.froe.daemon.config.SettingsCatalog;
import io.froe.daemon.verdict.VerdictTracker;
import io.froe.protocol.MemberVersion;
import io.froe.runtime.Cancellable;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.lock.LockService;
import io.froe.server.TableServer;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedLockService;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import io.froe.testing.history.CheckReport;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import io.froe.transport.Transport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Real coordinators, servers and a client on simulated machines.
 *
 * <p>Nodes are named {@code server-N} and {@code coordinator-N}; each has a host of its name, and
 * {@code client} is the client's host. The test thread calls all methods, and the simulation runs
 * while one of them blocks. A node that halts because of a runtime exception fails the test.
 *
 * <pre>{@code
 * try (SimulatedCluster cluster = SimulatedCluster.createBuilder(17).startCluster()) {
 *   SimulatedTable table = cluster.createTable("g", "p");
 *   table.putRow("a", "1");
 *   cluster.getProcess(table.findOwner("a")).crash();
 *   table.verifyRows();
 * }
 * }</pre>
 */
public final class SimulatedCluster implements AutoCloseable {
  public static final String CLIENT_HOST = "client";

  /** The name of the executor that runs a coordinator's events. */
  public static final String EVENT_THREAD = "coordinator";

  /** The link between two sites, whose round trip is 80 ms. */
  public static final LinkQuality SITE_LINK = LinkQuality.createDelayed(Duration.ofMillis(40));

  /** The shipped timeouts, with small sizes. Nothing moves, splits or merges by itself. */
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.ofEntries(
          Map.entry("flush.reserved-memory", "0"),
          Map.entry("server.memory", "8MB"),
          Map.entry("log.file-size", "16KB"),
          Map.entry("log.directory-check-validity", "20s"),
          Map.entry("split.task-size", "4KB"),
          Map.entry("assignment.recovery-size-per-owner", "8KB"),
          Map.entry("sstable.block-size", "512B"),
          // Eviction from the block cache is random, so the cache is empty or never full.
          Map.entry("sstable.cache-fraction", "0"),
          Map.entry("balancer.enabled", "false"),
          Map.entry("range.auto-split", "false"),
          Map.entry("range.auto-merge", "false"));

  private record Node(
      SimulatedProcess process,
      SimulatedScratchStore scratch,
      @Nullable Coordinator coordinator,
      @Nullable TableServer server) {}

  private final Simulation simulation;
  private final String hostPrefix;
  private final Settings settings;
  private final SimulatedHdfs hdfs;
  private final SimulatedNetwork network;
  private final SimulatedLockService lockService;
  private final List<String> serverNames;
  private final List<String> coordinatorNames;
  private final Map<String, Node> nodesByName = new LinkedHashMap<>();
  private final Map<String, Duration> clockOffsetsByName = new HashMap<>();
  private final Map<String, Map<String, String>> settingValuesByName = new HashMap<>();
  private final SimulatedProcess clientProcess;
  private final Transport clientTransport;
  private final SimulatedAdmin admin;
  private final int rackCount;
  private final double maxClockDrift;
  private final boolean hasFailover;
  private final Duration eventDuration;
  private @Nullable FroeClient client;
  private int tableCount;
  private List<MemberVersion> probedMembers = List.of();

  private SimulatedCluster(Builder builder) {
    simulation = builder.simulation;
    settings = Settings.createFrom(builder.values);
    hostPrefix = builder.firstSite == null ? "" : SimulatedNetwork.SECOND_SITE_PREFIX;
    hdfs = new SimulatedHdfs(simulation, hostPrefix, builder.dataNodeCount, builder.rackCount);
    rackCount = builder.rackCount;
    network =
        builder.firstSite == null ? new SimulatedNetwork(simulation) : builder.firstSite.network;
    lockService =
        new SimulatedLockService(simulation, settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT));
    serverNames = new ArrayList<>(createNames(hostPrefix + "server", builder.serverCount));
    coordinatorNames = createNames(hostPrefix + "coordinator", builder.coordinatorCount);
    clientProcess = simulation.createProcess(hostPrefix + CLIENT_HOST);
    clientTransport = network.connect(clientProcess);
    admin = new SimulatedAdmin(this);
    maxClockDrift = builder.maxClockDrift;
    hasFailover = builder.hasFailover;
    eventDuration = builder.eventDuration;
  }

  /** Starts from three servers, two coordinators and six DataNodes. */
  public static Builder createBuilder(long seed) {
    return new Builder(new Simulation(seed), /* firstSite= */ null);
  }

  /**
   * Starts another cluster in this one's simulation and network, behind {@link #SITE_LINK}. Its
   * hosts are named {@code b.server-N} and so on. Closing either cluster closes both.
   */
  public Builder createSecondSiteBuilder() {
    network.setSiteLinkQuality(SITE_LINK);
    return new Builder(simulation, this);
  }

  public static String getEndpoint(String name) {
    return name + ":" + RuntimeSettings.NODE_PORT.defaultValue();
  }

  public int getRackIndex(String name) {
    return Integer.parseInt(name.substring(name.indexOf('-') + 1)) % rackCount;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public Settings getSettings() {
    return settings;
  }

  public SimulatedHdfs getHdfs() {
    return hdfs;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedLockService getLockService() {
    return lockService;
  }

  public SimulatedAdmin getAdmin() {
    return admin;
  }

  public List<String> getServerNames() {
    return List.copyOf(serverNames);
  }

  public List<String> getCoordinatorNames() {
    return coordinatorNames;
  }

  public List<String> getNodeNames() {
    List<String> names = new ArrayList<>(coordinatorNames);
    names.addAll(serverNames);
    return names;
  }

  public List<String> getServerEndpoints() {
    return serverNames.stream().map(SimulatedCluster::getEndpoint).toList();
  }

  /** Returns whether {@code process} is a node or a DataNode of this cluster. */
  boolean hasProcess(SimulatedProcess process) {
    return nodesByName.containsKey(process.getName())
        || hdfs.getNodes().stream().anyMatch(node -> node.getHost().equals(process.getName()));
  }

  /** Returns the node's latest process, through which it is crashed, paused and resumed. */
  public SimulatedProcess getProcess(String name) {
    return getNode(name).process;
  }

  /** Returns the table server of the node's latest process. */
  public TableServer getServer(String name) {
    return requireNonNull(getNode(name).server);
  }

  public SimulatedScratchStore getScratchStore(String name) {
    return getNode(name).scratch;
  }

  public SimulatedProcess getClientProcess() {
    return clientProcess;
  }

  public Transport getClientTransport() {
    return clientTransport;
  }

  /** Returns a workload on the client's process, whose history starts now. */
  Workload createWorkload(WorkloadOptions options) {
    return new Workload(
        getClientProcess(),
        getClientTransport(),
        getSettings(),
        getServerEndpoints(),
        options,
        getClientProcess().getMonotonicNanos());
  }

  /** Returns a client whose futures the test thread waits for with {@link Simulation#await}. */
  public FroeClient getClient() {
    if (client == null) {
      client = FroeClient.create(clientProcess, settings, clientTransport, getServerEndpoints());
    }
    return client;
  }

  /** Returns a running coordinator that believes it is active; the elected one if there are two. */
  public Optional<SimulatedProcess> findActiveCoordinator() {
    return nodesByName.values().stream()
        .filter(node -> node.coordinator != null && node.coordinator.isActive())
        .map(Node::process)
        .filter(process -> process.isAlive() && !process.isPaused())
        .reduce((first, second) -> second == lockService.getElectedProcess() ? second : first);
  }

  /** Runs until a coordinator is active, and returns it. */
  public SimulatedProcess awaitActiveCoordinator() {
    runUntil(() -> findActiveCoordinator().isPresent());
    return findActiveCoordinator().orElseThrow();
  }

  /** Runs until {@code condition}, which must not block, holds; for the heal limit at most. */
  public void runUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, CheckReport.HEAL_LIMIT);
  }

  /** Runs until {@code probe} has been reached once more. */
  public void runUntilProbe(String probe) {
    long count = simulation.getProbeCount(probe);
    runUntil(() -> simulation.getProbeCount(probe) > count);
  }

  /** Starts a new process for a node whose last one has ended, and returns at once. */
  @CanIgnoreReturnValue
  public SimulatedProcess startNode(String name) {
    return startNode(name, name);
  }

  /** Like {@link #startNode(String)}, with {@code configuredName} as its {@code node.name}. */
  @CanIgnoreReturnValue
  SimulatedProcess startNode(String name, String configuredName) {
    checkState(!nodesByName.containsKey(name) || !getProcess(name).isAlive(), "%s runs", name);
    SimulatedProcess process = simulation.createProcess(name);
    process.resetClusterVersion();
    process.setClockOffset(clockOffsetsByName.getOrDefault(name, Duration.ZERO));
    if (maxClockDrift > 0) {
      process.setClockRate(1 + simulation.getRandom().nextDouble(-maxClockDrift, maxClockDrift));
    }
    process.addCrashListener(() -> checkHaltCause(process));
    Settings nodeSettings =
        settings
            .withValues(settingValuesByName.getOrDefault(name, Map.of()))
            .withValues(
                Map.of(
                    RuntimeSettings.NODE_NAME.key(), configuredName,
                    RuntimeSettings.NODE_HOST.key(), name,
                    RuntimeSettings.NODE_RACK.key(), "rack-" + getRackIndex(name)));
    SimulatedScratchStore scratch = new SimulatedScratchStore(process);
    Coordinator coordinator = null;
    TableServer server = null;
    boolean isServer = serverNames.contains(name);
    if (!isServer) {
      process.setMeterRegistry(new SimpleMeterRegistry());
    }
    FileStore fileStore = hdfs.connect(process);
    LockService locks =
        isServer ? lockService.connect(process) : connectCoordinator(process, nodeSettings);
    Transport transport = network.connect(process);
    VerdictTracker tracker =
        eventDuration.isZero() ? null : new VerdictTracker(nodeSettings, transport);
    if (tracker != null) {
      network.addService(transport, tracker.bindService());
    }
    if (isServer) {
      server = TableServer.start(process, nodeSettings, fileStore, scratch, locks, transport);
      server.setExitToken(name);
    } else {
      coordinator = startCoordinator(process, nodeSettings, fileStore, locks, transport);
      process.getExecutor(EVENT_THREAD).setTaskDuration(eventDuration);
    }
    if (tracker != null) {
      tracker.startPolls(process, locks, new SimulatedVerdictSource(process, coordinator, server));
    }
    nodesByName.put(name, new Node(process, scratch, coordinator, server));
    return process;
  }

  /** Starts every node that has crashed or halted, and returns whether there was one. */
  @CanIgnoreReturnValue
  public boolean startStoppedNodes() {
    List<String> stoppedNames =
        getNodeNames().stream()
            .filter(name -> !nodesByName.containsKey(name) || !getProcess(name).isAlive())
            .toList();
    stoppedNames.forEach(this::startNode);
    return !stoppedNames.isEmpty();
  }

  /** Tells the active coordinator that {@code server} exits because of a signal. */
  void sendKillNotice(SimulatedProcess server) {
    String coordinatorName = findActiveCoordinator().orElseThrow().getName();
    requireNonNull(getNode(coordinatorName).coordinator)
        .submitExitNotice(server.getName(), /* isKilled= */ true);
  }

  /** Adds and starts a server, and returns its name. */
  public String addServer() {
    String name = hostPrefix + "server-" + serverNames.size();
    serverNames.add(name);
    startNode(name);
    return name;
  }

  /** Cuts the node off from the other nodes, the client, HDFS and ZooKeeper, or reconnects it. */
  public void setNodeIsolated(String name, boolean isIsolated) {
    network.setHostIsolated(name, isIsolated);
    hdfs.setHostReachable(name, !isIsolated);
    lockService.setHostReachable(name, !isIsolated);
  }

  /** Cuts a server off from ZooKeeper and the other nodes. It still reaches HDFS and the client. */
  public void setControlPlaneReachable(String name, boolean isReachable) {
    lockService.setHostReachable(name, isReachable);
    getNodeNames().forEach(other -> setLinkOpen(name, other, isReachable));
  }

  /** Opens or blocks both directions between two hosts. */
  public void setLinkOpen(String firstHost, String secondHost, boolean isOpen) {
    if (isOpen) {
      network.unblockLink(firstHost, secondHost);
      network.unblockLink(secondHost, firstHost);
    } else {
      network.blockLink(firstHost, secondHost);
      network.blockLink(secondHost, firstHost);
    }
  }

  /** Sets what coordinators find out about the control nodes and the DataNodes. */
  public void setProbedMembers(List<MemberVersion> members) {
    probedMembers = members;
  }

  /** Overrides settings for the later processes of one node. */
  public void setNodeSettings(String name, Map<String, String> values) {
    settingValuesByName.put(name, values);
  }

  /** Sets the wall clock of the node's machine, for its later processes too. */
  public void setClockOffset(String name, Duration offset) {
    clockOffsetsByName.put(name, offset);
    getProcess(name).setClockOffset(offset);
  }

  /** Returns whether no node's clock has drifted or had an offset so far. */
  public boolean hasEqualClocks() {
    return maxClockDrift == 0 && clockOffsetsByName.isEmpty();
  }

  /** Crashes all nodes and DataNodes, drops their unsynced data, and starts them again. */
  public void restartAfterPowerLoss() {
    getNodeNames().forEach(name -> getProcess(name).crash());
    hdfs.getNodes()
        .forEach(
            node -> {
              node.cutPower();
              node.restart();
            });
    startStoppedNodes();
  }

  /** Fails each write of the catalog's mirror, until the result is cancelled. */
  public Cancellable stallMirror() {
    return hdfs.addFaultInjector(
        (process, operation, path) ->
            operation == FileOperation.CREATE_FILE && path.startsWith("/mirror/")
                ? FileFault.FAIL_BEFORE
                : null);
  }

  /** Creates a table with one range more than {@code splitKeys}, and waits until it serves. */
  public SimulatedTable createTable(String... splitKeys) throws IOException {
    SimulatedTable table = SimulatedTable.createTable(this, "t" + tableCount++, List.of(splitKeys));
    admin.awaitServing();
    return table;
  }

  @Override
  public void close() {
    simulation.close();
  }

  private LockService connectCoordinator(SimulatedProcess process, Settings nodeSettings) {
    return hasFailover
        ? lockService.connectWithFailover(
            process,
            network.connect(process),
            nodeSettings.withValue(
                RuntimeSettings.ZOOKEEPER_ENDPOINTS, getEndpoint(clientProcess.getHost())))
        : lockService.connect(process);
  }

  private Coordinator startCoordinator(
      SimulatedProcess process,
      Settings nodeSettings,
      FileStore fileStore,
      LockService locks,
      Transport transport) {
    try {
      return Coordinator.start(
          process,
          nodeSettings,
          fileStore,
          locks,
          transport,
          () -> CompletableFuture.completedFuture(probedMembers));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps both the log writer and the watchdog of a server from noticing its fence. */
  void suspendDirectoryChecks(String name, long incarnation) {
    hdfs.addBreakpoint(FileOperation.EXISTS, "/logs/" + incarnation);
    SimulatedProcess server = getProcess(name);
    simulation.addProbeListener(
        (process, probe) -> {
          if (process.equals(server) && probe.equals("hosting.fence-check")) {
            process.sleep(Duration.ofDays(1));
          }
        });
  }

  private void checkHaltCause(SimulatedProcess process) {
    Throwable cause = process.getHaltCause();
    if (cause != null && !(cause instanceof IOException || cause instanceof InjectedError)) {
      simulation.reportFailure(
          new AssertionError(process + " halted: " + process.getHaltReason(), cause));
    }
  }

  private Node getNode(String name) {
    Node node = nodesByName.get(name);
    checkArgument(node != null, "unknown node %s; expected %s", name, nodesByName.keySet());
    return node;
  }

  private static List<String> createNames(String role, int count) {
    return IntStream.range(0, count).mapToObj(index -> role + "-" + index).toList();
  }

  /** The shape and the settings of a cluster. */
  public static final class Builder {
    private final Simulation simulation;
    private final @Nullable SimulatedCluster firstSite;
    private final Map<String, String> values = new HashMap<>(DEFAULT_SETTINGS);
    private int serverCount = 3;
    private int coordinatorCount = 2;
    private int dataNodeCount = 6;
    private int rackCount = 3;
    private double maxClockDrift;
    private boolean hasFailover;
    private Duration eventDuration = Duration.ZERO;

    private Builder(Simulation simulation, @Nullable SimulatedCluster firstSite) {
      this.firstSite = firstSite;
      this.simulation = simulation;
    }

    @CanIgnoreReturnValue
    public Builder setServerCount(int count) {
      serverCount = count;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setCoordinatorCount(int count) {
      coordinatorCount = count;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setDataNodeCount(int count) {
      dataNodeCount = count;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRackCount(int count) {
      rackCount = count;
      return this;
    }

    /**
     * If true, a standby coordinator need not wait until the session of a failed leader expires.
     */
    @CanIgnoreReturnValue
    public Builder setHasFailover(boolean isEnabled) {
      hasFailover = isEnabled;
      return this;
    }

    /**
     * Makes each event of a coordinator take {@code duration}. Unless that is zero, all nodes also
     * send the reports of a daemon, which cause status queries.
     */
    @CanIgnoreReturnValue
    public Builder setEventDuration(Duration duration) {
      eventDuration = duration;
      return this;
    }

    /** Gives each node a monotonic clock whose rate is off by up to {@code fraction}. */
    @CanIgnoreReturnValue
    public Builder setMaxClockDrift(double fraction) {
      maxClockDrift = fraction;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder putSetting(String key, String value) {
      values.put(key, value);
      return this;
    }

    /** Formats the cluster at the previous version. See {@link SimulatedAdmin#finalizeVersion}. */
    @CanIgnoreReturnValue
    public Builder usePreviousVersion() {
      return putSetting(
          CatalogSettings.INITIAL_VERSION.key(), Integer.toString(ClusterVersion.PREVIOUS));
    }

    /** Without segments, the cluster is at the previous version, whose logs are HDFS files. */
    public Builder setUsesSegments(boolean usesSegments) {
      return usesSegments ? this : usePreviousVersion();
    }

    /** Prints every probe, call, file operation and log message with its virtual time. */
    @CanIgnoreReturnValue
    public Builder enableTrace() {
      simulation.enableTrace(System.out::println);
      SimulationLogging.redirectToTrace(simulation);
      return this;
    }

    /** Returns a cluster without processes. {@link #startStoppedNodes} starts them. */
    public SimulatedCluster build() {
      SettingsCatalog.validateSettings(Settings.createFrom(values));
      SimulatedCluster cluster = new SimulatedCluster(this);
      if (cluster.settings.get(CatalogSettings.INITIAL_VERSION) < ClusterVersion.NEWEST) {
        VersionChecker.startChecks(cluster);
      }
      return cluster;
    }

    /** Starts all nodes, and waits until every server has registered. */
    public SimulatedCluster startCluster() {
      SimulatedCluster cluster = build();
      cluster.startStoppedNodes();
      cluster.admin.awaitServing();
      return cluster;
    }
  }
}
