package io.froe.daemon.verdict;

import com.google.common.net.HostAndPort;
import io.froe.coordinator.Coordinator;
import io.froe.coordinator.admin.TermCondition;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.log.seal.AwaitedHostsException;
import io.froe.protocol.ClusterProblem.Cause;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.NodeReport;
import io.froe.protocol.ServerCondition;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.lock.LockService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The evidence of a coordinator: its term, its probes and the reports of the other processes. */
public final class CoordinatorVerdictSource implements VerdictSource {
  static final Duration REPORT_LIFETIME = Duration.ofSeconds(5);
  private static final Duration MAX_CATALOG_DELAY = Duration.ofSeconds(20);

  private record ReceivedReport(NodeReport report, long timeNanos) {}

  private final Environment environment;
  private final String name;
  private final Supplier<String> stopDelayDescription;
  private final String endpoint;
  private final Coordinator coordinator;
  // Builds and sends the verdicts, which would otherwise occupy the event thread.
  private final Executor verdictThread;
  private final Consumer<NodeReport> standbyListener;
  private final HdfsWatcher hdfs;
  private final ReplicationWatcher replication;
  private final DiskWatcher disk;
  private final List<MemberProbe> nameNodes;
  private final List<MemberProbe> journalNodes;
  private final List<MemberProbe> journalProcesses;
  private final List<MemberProbe> zooKeepers;
  private final long startNanos;
  private final Map<String, ReceivedReport> reportsByName = new ConcurrentHashMap<>();
  private volatile ClusterVerdict lastActiveVerdict = ClusterVerdict.getDefaultInstance();
  private volatile long electionNanos;
  private volatile boolean isOtherElected;
  private volatile boolean knowsOtherCoordinator;

  private CoordinatorVerdictSource(
      Environment environment,
      Settings settings,
      HdfsFileStore fileStore,
      Coordinator coordinator,
      ReplicationWatcher replication,
      Consumer<NodeReport> standbyListener) {
    this.environment = environment;
    this.replication = replication;
    this.coordinator = coordinator;
    this.standbyListener = standbyListener;
    verdictThread = environment.createExecutor("verdict", 1);
    name = RuntimeSettings.getNodeName(settings);
    stopDelayDescription =
        () -> VerdictBuilder.describeStopDelay(settings, environment.getClusterVersion());
    endpoint = RuntimeSettings.getEndpoint(settings);
    disk = DiskWatcher.startPolls(settings);
    hdfs = new HdfsWatcher(environment, settings, fileStore);
    nameNodes =
        MemberProbe.startProbes(
            HdfsDefaults.getNameNodeAddresses(settings).stream()
                .map(HostAndPort::fromString)
                .toList(),
            MemberProbe.HADOOP_REQUEST);
    List<JournalNodeClient> journalClients =
        JournalNodeClient.createClients(
            settings.get(HdfsDaemonSettings.JOURNAL_ENDPOINTS),
            HdfsDefaults.createConfiguration(settings));
    journalNodes = MemberProbe.startProbes(journalClients, JournalNodeClient::isVoting);
    journalProcesses = MemberProbe.startProbes(journalClients, JournalNodeClient::isAnswering);
    zooKeepers =
        MemberProbe.startProbes(
            settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS), MemberProbe::isZooKeeperServing);
    startNanos = environment.getMonotonicNanos();
    electionNanos = startNanos;
  }

  /** Starts the probes of HDFS and ZooKeeper. A standby runs them too. */
  public static CoordinatorVerdictSource startProbes(
      Environment environment,
      Settings settings,
      HdfsFileStore fileStore,
      LockService lockService,
      Coordinator coordinator,
      ReplicationWatcher replication,
      Consumer<NodeReport> standbyListener) {
    CoordinatorVerdictSource source =
        new CoordinatorVerdictSource(
            environment, settings, fileStore, coordinator, replication, standbyListener);
    source.hdfs.startPolls();
    lockService.watchCoordinator(source::recordElection);
    return source;
  }

  @Override
  public NodeReport createReport() {
    return NodeReport.newBuilder()
        .setName(name)
        .setIsCoordinator(true)
        .setIsDiskFull(disk.isFull())
        .setEndpoint(endpoint)
        .setCatalogDelayMillis(coordinator.getFollowDelay().toMillis())
        .setSupportedVersions(ProtocolVersion.SUPPORTED)
        .build();
  }

  @Override
  public void acceptReport(NodeReport report) {
    reportsByName.put(
        report.getName(), new ReceivedReport(report, environment.getMonotonicNanos()));
    if (report.getIsCoordinator()) {
      standbyListener.accept(report);
      knowsOtherCoordinator = true;
    }
  }

  @Override
  public void acceptVerdict(ClusterVerdict verdict) {
    if (verdict.hasCoordinator()) {
      lastActiveVerdict = verdict;
    }
  }

  @Override
  public CompletableFuture<ClusterVerdict> deriveVerdict(Optional<String> coordinatorFailure) {
    // A coordinator that has yielded keeps its term, but no server uses it.
    return coordinatorFailure.isPresent()
        ? CompletableFuture.completedFuture(buildVerdict(Optional.empty(), coordinatorFailure))
        : coordinator
            .collectCondition()
            .thenApplyAsync(term -> buildVerdict(term, coordinatorFailure), verdictThread);
  }

  @Override
  public Optional<String> findUnreadyReason(ClusterVerdict verdict) {
    if (!coordinator.isActive() || isOtherElected) {
      return Optional.of("this coordinator is not the active one");
    }
    return verdict.getProblemsList().stream()
            .anyMatch(problem -> problem.getCause() == Cause.WRITES_STOPPED)
        ? Optional.of("no log can be synced")
        : Optional.empty();
  }

  private ClusterVerdict buildVerdict(
      Optional<TermCondition> term, Optional<String> coordinatorFailure) {
    VerdictBuilder builder = new VerdictBuilder(name);
    addProbes(builder);
    if (term.isPresent()) {
      builder.addTerm(term.get(), endpoint);
      builder.addEarlierDeficits(term.get(), lastActiveVerdict);
      replication.addEvidence(builder);
    } else {
      builder.addMissingCoordinator(coordinatorFailure.orElseGet(this::describeTakeover));
      coordinator
          .getTakeoverFailure()
          .map(AwaitedHostsException::getHostsOf)
          .ifPresent(hosts -> builder.addAwaitedHosts("The catalog", hosts));
    }
    addReports(builder, coordinatorFailure.isEmpty() && hasExpired(electionNanos));
    return builder.buildVerdict();
  }

  private void recordElection(String electedEndpoint) {
    electionNanos = environment.getMonotonicNanos();
    isOtherElected = !electedEndpoint.equals(endpoint);
    if (isOtherElected) {
      knowsOtherCoordinator = true;
    }
  }

  private String describeTakeover() {
    return coordinator
        .getTakeoverFailure()
        .map(failure -> "the takeover by " + name + " fails: " + failure)
        .orElse(name + " is taking over");
  }

  private void addProbes(VerdictBuilder builder) {
    hdfs.addEvidence(builder, stopDelayDescription.get());
    builder.addAwaitedHosts("The NameNodes' edit log", listAwaitedJournalHosts());
    builder.addNodes(
        Cause.NAMENODE_DOWN, "NameNodes do not answer", MemberProbe.listDownMembers(nameNodes));
    builder.addNodes(
        Cause.JOURNALNODE_DOWN,
        "JournalNodes do not answer, or have not caught up",
        MemberProbe.listDownMembers(journalNodes));
    builder.addNodes(
        Cause.ZOOKEEPER_DOWN,
        "ZooKeeper servers do not answer, or are outside the quorum",
        MemberProbe.listDownMembers(zooKeepers));
    if (!coordinator.reachesLockService() && hasExpired(startNanos)) {
      builder.addProblem(
          Cause.NO_ZOOKEEPER_QUORUM,
          "%s reaches no ZooKeeper quorum, so no coordinator or NameNode can fail over.",
          name);
    }
  }

  /** Returns the hosts of the silent JournalNodes, if a majority runs and does not vote. */
  private List<String> listAwaitedJournalHosts() {
    int maxDownCount = (journalNodes.size() - 1) / 2;
    List<String> silentNodes = MemberProbe.listDownMembers(journalProcesses);
    return MemberProbe.listDownMembers(journalNodes).size() > maxDownCount
            && silentNodes.size() <= maxDownCount
        ? silentNodes.stream()
            .map(node -> HostAndPort.fromString(node).getHost())
            .distinct()
            .toList()
        : List.of();
  }

  private void addReports(VerdictBuilder builder, boolean isComplete) {
    reportsByName.values().removeIf(received -> hasExpired(received.timeNanos));
    List<NodeReport> reports = reportsByName.values().stream().map(ReceivedReport::report).toList();
    builder.addFullDisks(
        Stream.concat(Stream.of(createReport()), reports.stream())
            .filter(NodeReport::getIsDiskFull)
            .map(NodeReport::getName)
            .toList());
    Map<String, ServerCondition> serversByName = new TreeMap<>();
    reports.stream()
        .filter(NodeReport::hasServer)
        .forEach(report -> serversByName.put(report.getName(), report.getServer()));
    builder.addServers(serversByName, isComplete);
    builder.addRollups(serversByName.values());
    if (knowsOtherCoordinator && reports.stream().noneMatch(this::canTakeOver)) {
      builder.addMissingStandby(isComplete);
    }
  }

  private boolean canTakeOver(NodeReport report) {
    // A fault of HDFS delays every standby, and is a problem of its own.
    long catalogDelayMillis =
        Math.min(report.getCatalogDelayMillis(), hdfs.getFaultlessDuration().toMillis());
    return report.getIsCoordinator()
        && catalogDelayMillis < MAX_CATALOG_DELAY.toMillis()
        && ProtocolVersion.containsVersion(
            ProtocolVersion.resolveInterval(report.getSupportedVersions()),
            environment.getClusterVersion().getNumber());
  }

  private boolean hasExpired(long timeNanos) {
    return environment.getMonotonicNanos() - timeNanos > REPORT_LIFETIME.toNanos();
  }
}
