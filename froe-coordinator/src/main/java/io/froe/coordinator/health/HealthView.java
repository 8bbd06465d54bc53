package io.froe.coordinator.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.coordinator.health.Verdict.Action;
import io.froe.protocol.HealthReport;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.protocol.NodeHealth.Role;
import io.froe.protocol.PeerEvidence;
import io.froe.protocol.PipelineProbe;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that turns evidence into verdicts. It has no clock, thread or I/O: each input
 * carries its monotonic time, and the caller executes the verdicts that it takes out.
 *
 * <p>Silence is judged at every {@link #advanceTime}, and slowness in rounds. A round in which more
 * nodes look bad than may be evicted counts only against a partitioned minority. Not thread-safe.
 */
final class HealthView {
  static final Duration ROUND_DURATION = Duration.ofSeconds(1);

  private static final long DRAIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

  /** Such a server may be healthy, and serves its own ranges at full speed. */
  private static final long BROKEN_LINK_DRAIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(30_000);

  private static final long BROKEN_LINK_SILENCE_MILLIS = 1000;

  /** A slow server does not flush more within the drain timeout, so it is fenced at once. */
  private static final long MAX_DRAINED_BYTES = 128 << 20;

  private static final int CRASH_LOOP_FAILURE_COUNT = 3;

  /** Faults of a host's kernel, link or processors, which its DataNode shares. */
  private static final ImmutableSet<Cause> HOST_CAUSES =
      Sets.immutableEnumSet(
          Cause.HOST_SILENT, Cause.PARTITIONED, Cause.PACKET_LOSS, Cause.SLOW_RESPONSES);

  private final Duration defaultSessionTimeout;
  private final Duration unresponsiveTimeout;
  private final LongPredicate ownsRanges;
  private final Map<Long, ObservedServer> serversByIncarnation = new TreeMap<>();
  private final Collection<ObservedServer> servers = serversByIncarnation.values();
  private final Map<NodeId, String> hostsByDataNode = new TreeMap<>();
  private final Map<NodeId, NodeHistory> historiesByNode = new TreeMap<>();
  private final SilenceRules silenceRules;
  private final BusyNodes busyNodes;
  private final StallRules stallRules = new StallRules(servers);
  private final EvictionBudget budget =
      new EvictionBudget(servers, hostsByDataNode.keySet(), historiesByNode);
  private final ProbePlanner probePlanner = new ProbePlanner();
  private final List<Verdict> verdicts = new ArrayList<>();

  // The evidence of the current round.
  private final Set<NodeId> reportingServers = new TreeSet<>();
  private LinkAnalysis links = new LinkAnalysis();
  private PipelineAnalysis pipelines = new PipelineAnalysis();
  private boolean hasTrialSucceeded;

  private long roundStartNanos;
  private boolean isRoundExtended;
  private boolean needsTrialFile;
  private boolean hasLastTrialFailed;

  /** {@code ownsRanges} tests an incarnation. */
  HealthView(Settings settings, LongPredicate ownsRanges, long now) {
    this.ownsRanges = ownsRanges;
    defaultSessionTimeout = settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT);
    unresponsiveTimeout = settings.get(LivenessSettings.UNRESPONSIVE_TIMEOUT);
    silenceRules = new SilenceRules(settings, servers, now);
    roundStartNanos = now;
    busyNodes = new BusyNodes(servers, hostsByDataNode, now);
  }

  /** Adds a live server; {@code isNew} unless it registered in an earlier term. */
  void addServer(ServerAddress address, boolean isNew) {
    ObservedServer server = new ObservedServer(address, defaultSessionTimeout, roundStartNanos);
    server.isTakingLock = isNew;
    for (ObservedServer other : isNew ? List.copyOf(servers) : List.<ObservedServer>of()) {
      if (other.address.getEndpoint().equals(address.getEndpoint())) {
        fenceServer(other, new Finding(Cause.PROCESS_EXITED, "it restarted"));
      }
    }
    serversByIncarnation.put(address.getIncarnation(), server);
  }

  void removeServer(long incarnation) {
    if (serversByIncarnation.remove(incarnation) != null) {
      busyNodes.recordRecovery(roundStartNanos);
      servers.forEach(server -> server.reportsByWitness.remove(incarnation));
    }
  }

  void setDataNodes(Map<String, String> hostsByName) {
    hostsByDataNode.clear();
    hostsByName.forEach((name, host) -> hostsByDataNode.put(NodeId.createDataNodeId(name), host));
  }

  void recordHeartbeat(
      long incarnation, Heartbeat heartbeat, double operationsPerSecond, long now) {
    ObservedServer server = serversByIncarnation.get(incarnation);
    if (server != null) {
      silenceRules.recordHeartbeat(server, now);
      server.heartbeat = heartbeat;
      server.operationsPerSecond = operationsPerSecond;
    }
  }

  void recordExit(long incarnation) {
    ObservedServer server = serversByIncarnation.get(incarnation);
    if (server != null) {
      fenceServer(server, new Finding(Cause.PROCESS_EXITED, "its process exited"));
    }
  }

  /** Records that a server receives no messages of the coordinator, although the others do. */
  void recordDeliveryStall(long incarnation, Duration duration) {
    ObservedServer server = serversByIncarnation.get(incarnation);
    if (server == null) {
      return;
    }
    Finding finding =
        new Finding(Cause.NO_HEARTBEATS, "it receives no messages of the coordinator");
    if (isEvicted(server.id) && !ownsRanges.test(incarnation)) {
      evictNode(server.id, finding);
    } else if (duration.compareTo(unresponsiveTimeout) >= 0) {
      fenceServer(server, finding);
    }
  }

  /** Records whether the coordinator could sync a new log file. If not, no writer is at fault. */
  void recordTrialFile(boolean isSynced) {
    hasTrialSucceeded |= isSynced;
    hasLastTrialFailed = !isSynced;
  }

  /** Records a sync of the catalog that has ended at {@code now}. */
  void recordCatalogSync(long startNanos, long now) {
    silenceRules.recordCatalogSync(startNanos, now);
  }

  /** Returns whether a verdict waits for {@link #recordCatalogSync}. */
  boolean needsCatalogSync() {
    return silenceRules.needsCatalogSync();
  }

  /** Sets the number of recently fenced servers whose logs are still needed. */
  void setOpenRecoveryCount(long count) {
    busyNodes.setOpenRecoveryCount(count);
  }

  /** Returns whether the report has restored a verdict of an earlier term. */
  @CanIgnoreReturnValue
  boolean recordReport(HealthReport report, long now) {
    ObservedServer witness = serversByIncarnation.get(report.getIncarnation());
    if (witness == null) {
      return false;
    }
    reportingServers.add(witness.id);
    witness.sessionTimeoutNanos = MILLISECONDS.toNanos(report.getSessionTimeoutMillis());
    witness.nameNodeSilenceMillis = report.getNameNodeSilenceMillis();
    witness.hasLogAdvanced |= report.getHasLogAdvanced();
    witness.hostCpuLoad = report.getHostCpuLoad();
    witness.processors = report.getProcessors();
    witness.cpuUsage = report.getCpuUsage();
    witness.logBytesPerSecond = report.getLogBytesPerSecond();
    witness.isStopping = report.getIsStopping();
    witness.hasCostlyWork = report.getHasCostlyWork();
    report.getPipelinesList().forEach(evidence -> pipelines.addEvidence(witness.id, evidence));
    witness.reportDelay = Duration.of(report.getReportDelayMicros(), ChronoUnit.MICROS);
    witness.isCutOffFromDrain = false;
    for (PeerEvidence evidence : report.getPeersList()) {
      ObservedServer peer = serversByIncarnation.get(evidence.getIncarnation());
      if (peer != null) {
        if (!peer.isStopping) {
          links.addEvidence(witness.id, peer.id, evidence);
        }
        witness.isCutOffFromDrain |=
            peer.drain != null && evidence.getHostSilenceMillis() >= BROKEN_LINK_SILENCE_MILLIS;
        if (evidence.hasPings()) {
          peer.reportsByWitness.put(
              witness.getIncarnation(), new ObservedServer.WitnessReport(witness, evidence, now));
        }
      }
    }
    boolean hasRestoredVerdict = false;
    for (NodeHealth verdict : report.getEarlierVerdictsList()) {
      hasRestoredVerdict |=
          getHistory(new NodeId(verdict.getRole(), verdict.getName())).tryRestoreVerdict(verdict);
    }
    return hasRestoredVerdict;
  }

  /** While set, the current round does not end. Silence is still judged. */
  void setRoundExtended(boolean isRoundExtended) {
    this.isRoundExtended = isRoundExtended;
  }

  /** Applies the timeouts, and returns whether a round has ended. */
  boolean advanceTime(LockView locks, boolean isElected, long now) {
    silenceRules.findSilentServers(locks, isElected, now).forEach(this::fenceServer);
    boolean isRoundOver = !isRoundExtended && now - roundStartNanos >= ROUND_DURATION.toNanos();
    if (isRoundOver) {
      evaluateRound(now);
      links = new LinkAnalysis();
      pipelines = new PipelineAnalysis();
      reportingServers.clear();
      hasTrialSucceeded = false;
      roundStartNanos = now;
    }
    finishDrains(now);
    return isRoundOver;
  }

  /** Returns the verdicts since the last call. */
  List<Verdict> takeVerdicts() {
    List<Verdict> result = List.copyOf(verdicts);
    verdicts.clear();
    return result;
  }

  /** Returns whether the current round needs {@link #recordTrialFile}. */
  boolean needsTrialFile() {
    return needsTrialFile;
  }

  int getServerCount() {
    return servers.size();
  }

  boolean isCoordinatorCutOff(LockView locks, long now) {
    return silenceRules.isCoordinatorCutOff(locks, now);
  }

  /** Returns the stall that most of the servers which have reached this term report, or 0. */
  long computeMedianStallMillis() {
    long[] stallMillis =
        serversByIncarnation.values().stream()
            .filter(server -> server.lastHeartbeatNanos != null)
            .mapToLong(ObservedServer::getStallMillis)
            .sorted()
            .toArray();
    return stallMillis.length == 0 ? 0 : stallMillis[(stallMillis.length - 1) / 2];
  }

  /** Returns none while the evicted servers outnumber the others, which could not do their work. */
  Set<Long> getEvictedIncarnations() {
    if (historiesByNode.values().stream().noneMatch(NodeHistory::isEvicted)) {
      return ImmutableSet.of();
    }
    Set<Long> incarnations =
        servers.stream()
            .filter(server -> isEvicted(server.id))
            .map(ObservedServer::getIncarnation)
            .collect(ImmutableSet.toImmutableSet());
    return 2 * incarnations.size() > servers.size() ? ImmutableSet.of() : incarnations;
  }

  /** Returns whether a server cannot forward to one that is being drained, while others can. */
  boolean isCutOffFromDrain(long incarnation) {
    ObservedServer server = serversByIncarnation.get(incarnation);
    return server != null
        && server.isCutOffFromDrain
        && servers.stream().anyMatch(other -> !other.isCutOffFromDrain && !isEvicted(other.id));
  }

  List<PipelineProbe> getProbes(long incarnation) {
    ObservedServer server = serversByIncarnation.get(incarnation);
    return server == null ? List.of() : probePlanner.getProbes(server.id);
  }

  /** Returns the nodes with recent bad rounds or evictions. */
  List<NodeHealth> createStatuses() {
    return historiesByNode.values().stream().map(NodeHistory::createStatus).toList();
  }

  /** Returns the most bad rounds in the window of a node that is not evicted. */
  int getMaxBadRoundCount() {
    return historiesByNode.values().stream()
        .filter(history -> !history.isEvicted())
        .mapToInt(NodeHistory::getBadRoundCount)
        .max()
        .orElse(0);
  }

  private void evaluateRound(long now) {
    if (servers.size() == 2) {
      for (ObservedServer server : servers) {
        links.addCoordinatorLink(
            server.id, reportingServers.contains(server.id) ? server.reportDelay : ROUND_DURATION);
      }
    }
    LoadRatios loads = new LoadRatios(servers);
    busyNodes.findBusyNodes(now);
    Map<NodeId, Finding> findings = links.findFaultyServers(loads, busyNodes, this::isEvicted);
    PipelineAnalysis.Result syncs =
        pipelines.findFaultyNodes(loads, node -> isEvicted(node) || findings.containsKey(node));
    Maps.filterKeys(syncs.findings(), node -> !hasLastTrialFailed || isEvicted(node))
        .forEach(
            (node, finding) ->
                findings.merge(
                    node,
                    finding,
                    (first, second) -> busyNodes.explainsFinding(node, first) ? second : first));
    // A server that was fenced during the round keeps the evidence for that.
    Set<NodeId> liveServers =
        servers.stream().map(server -> server.id).collect(ImmutableSet.toImmutableSet());
    findings.keySet().removeIf(node -> node.isServer() && !liveServers.contains(node));
    for (Role role : List.of(Role.SERVER, Role.DATANODE)) {
      Set<NodeId> newlyBad =
          Sets.filter(findings.keySet(), node -> node.role() == role && !isEvicted(node));
      if (newlyBad.size() > budget.computeLimit(role)) {
        // Overload breaks no connection, and a rack can be more than the budget.
        boolean isMinority = role == Role.SERVER && 2 * newlyBad.size() < servers.size();
        newlyBad.removeIf(
            node -> !isMinority || requireNonNull(findings.get(node)).cause() != Cause.PARTITIONED);
      }
    }
    // Only now, because busy nodes explain the delays of their peers, and count as an overload.
    busyNodes.removeExplainedFindings(findings);
    servers.stream()
        .filter(server -> silenceRules.isInAllowedPause(server, now))
        .forEach(server -> findings.remove(server.id));
    Map<ObservedServer, Finding> stalls = stallRules.finishRound(hasTrialSucceeded);
    needsTrialFile =
        hasLastTrialFailed
            || stallRules.hasStalledServer()
            || !syncs.findings().entrySet().stream()
                .allMatch(
                    entry ->
                        isEvicted(entry.getKey())
                            || busyNodes.explainsFinding(entry.getKey(), entry.getValue()));
    Maps.filterKeys(stalls, server -> isEvicted(server.id))
        .forEach((server, finding) -> findings.put(server.id, finding));

    findings.keySet().forEach(this::getHistory);
    for (NodeId node : List.copyOf(historiesByNode.keySet())) {
      evaluateNode(
          node,
          findings.get(node),
          node.isServer() ? reportingServers.contains(node) : syncs.isConclusive(node),
          now);
    }
    Maps.filterKeys(stalls, StallRules::shouldFence).forEach(this::fenceServer);
    historiesByNode.values().removeIf(NodeHistory::isExpired);
    probePlanner.planProbes(
        List.copyOf(reportingServers),
        List.copyOf(hostsByDataNode.keySet()),
        Sets.union(syncs.ambiguousNodes(), findings.keySet()),
        this::isEvicted);
  }

  private void evaluateNode(
      NodeId node, @Nullable Finding roundFinding, boolean isMeasured, long now) {
    NodeHistory history = getHistory(node);
    boolean wasSuspect = history.getBadRoundCount() >= NodeHistory.SUSPECT_ROUND_COUNT;
    history.addRound(roundFinding, isMeasured);
    Finding finding = history.getFinding();
    if (history.tryReadmit()) {
      verdicts.add(
          new Verdict(
              Action.READMIT, node, 0, new Finding(Cause.NONE, "it has passed its probation")));
    } else if (roundFinding == null) {
      return;
    } else if (history.isEvicted()) {
      if (finding.cause() == Cause.PARTITIONED) {
        // Its DataNodes would pass their probation on pipelines that do not cross the partition.
        servers.stream()
            .filter(server -> server.id.equals(node))
            .forEach(server -> evictDataNodesOfHost(server, finding));
      }
      // The deadline of a drain ends with its term, and an evicted server can get ranges again.
      if (history.isPersistentlyBad() && !reportingServers.stream().allMatch(this::isEvicted)) {
        servers.stream()
            .filter(server -> server.id.equals(node) && server.drain == null)
            .filter(server -> ownsRanges.test(server.getIncarnation()))
            .forEach(server -> startDrain(server, finding, now));
      }
    } else if (history.isPersistentlyBad()
        && (node.isServer()
            ? budget.canEvictServer(finding.cause(), reportingServers)
            : budget.canEvictDataNode(finding.cause()))) {
      evictNode(node, finding);
      servers.stream()
          .filter(server -> server.id.equals(node))
          .forEach(server -> startDrain(server, finding, now));
    } else if (history.isPersistentlyBad() && node.isServer()) {
      readmitRecoveredServer();
    } else if (!wasSuspect && history.getBadRoundCount() >= NodeHistory.SUSPECT_ROUND_COUNT) {
      verdicts.add(new Verdict(Action.SUSPECT, node, 0, finding));
    }
  }

  private void startDrain(ObservedServer server, Finding finding, long now) {
    long timeoutNanos =
        switch (finding.cause()) {
          case BROKEN_LINK -> BROKEN_LINK_DRAIN_TIMEOUT_NANOS;
          case PARTITIONED, PACKET_LOSS -> 0;
          default ->
              server.heartbeat.getUnflushedBytes() <= MAX_DRAINED_BYTES ? DRAIN_TIMEOUT_NANOS : 0;
        };
    server.drain = new ObservedServer.Drain(finding, now + timeoutNanos);
    evictDataNodesOfHost(server, finding);
  }

  private void finishDrains(long now) {
    for (ObservedServer server : List.copyOf(servers)) {
      ObservedServer.Drain drain = server.drain;
      boolean hasRanges = drain != null && ownsRanges.test(server.getIncarnation());
      if (drain != null && (!hasRanges || now - drain.deadlineNanos() >= 0)) {
        server.drain = null;
        // Requests on a broken link wait for their timeout unless their server leaves the routes.
        // That is no reason to give up the only spare server.
        boolean endsRequests = drain.finding().cause() == Cause.BROKEN_LINK && servers.size() > 2;
        if ((hasRanges || endsRequests)
            && getEvictedIncarnations().contains(server.getIncarnation())) {
          fenceServer(server, drain.finding());
        }
      }
    }
  }

  private void fenceServer(ObservedServer server, Finding finding) {
    removeServer(server.getIncarnation());
    verdicts.add(
        new Verdict(
            Action.FENCE, server.id, server.getIncarnation(), finding, isResponsive(server)));
    NodeHistory history = getHistory(server.id);
    history.clearRounds();
    // One failure of a process, or a restart by the operator, says nothing about its host.
    boolean isHostAtFault =
        switch (finding.cause()) {
          case PROCESS_EXITED, PROCESS_HUNG, LOCK_EXPIRED ->
              history.addProcessFailure() >= CRASH_LOOP_FAILURE_COUNT;
          default -> true;
        };
    if (isHostAtFault || history.isEvicted()) {
      evictNode(server.id, finding);
      evictDataNodesOfHost(server, finding);
    }
  }

  private boolean isResponsive(ObservedServer server) {
    return server.reportsByWitness.values().stream()
        .anyMatch(
            report ->
                roundStartNanos
                        - report.receivedNanos()
                        + MILLISECONDS.toNanos(report.evidence().getProcessSilenceMillis())
                    < ROUND_DURATION.toNanos());
  }

  /** A server that has recovered must not, by its long probation, keep a faulty one in service. */
  private void readmitRecoveredServer() {
    for (NodeId server : reportingServers) {
      if (isEvicted(server) && getHistory(server).tryReadmitEarly()) {
        verdicts.add(
            new Verdict(
                Action.READMIT,
                server,
                0,
                new Finding(Cause.NONE, "it has to replace a faulty server")));
        return;
      }
    }
  }

  private void evictNode(NodeId node, Finding finding) {
    if (!isEvicted(node)) {
      verdicts.add(new Verdict(Action.EVICT, node, 0, finding));
    }
    getHistory(node).evictNode(finding);
  }

  private void evictDataNodesOfHost(ObservedServer server, Finding finding) {
    String host = server.host;
    if (!HOST_CAUSES.contains(finding.cause())
        || servers.stream().anyMatch(other -> !isEvicted(other.id) && other.host.equals(host))) {
      return;
    }
    hostsByDataNode.forEach(
        (node, nodeHost) -> {
          if (nodeHost.equals(host)
              && (isEvicted(node) || budget.canEvictDataNode(finding.cause()))) {
            evictNode(node, finding);
          }
        });
  }

  private boolean isEvicted(NodeId node) {
    NodeHistory history = historiesByNode.get(node);
    return history != null && history.isEvicted();
  }

  @CanIgnoreReturnValue
  private NodeHistory getHistory(NodeId node) {
    return historiesByNode.computeIfAbsent(node, NodeHistory::new);
  }
}
