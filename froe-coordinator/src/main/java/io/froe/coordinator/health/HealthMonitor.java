package io.froe.coordinator.health;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.net.HostAndPort;
import io.froe.coordinator.assignment.Balancer;
import io.froe.coordinator.assignment.LoadTracker;
import io.froe.coordinator.assignment.ServerPool;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.recovery.RecoveryManager;
import io.froe.coordinator.session.DeliveryMonitor;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.log.write.TrialLogFile;
import io.froe.protocol.HealthReport;
import io.froe.protocol.HealthVerdicts;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.PeerEvidence;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.transport.Transport;
import io.grpc.Status;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the {@link HealthView} of one term, and executes its verdicts. Confined to the event loop.
 */
public final class HealthMonitor implements CatalogListener, SessionListener {
  private static final Logger logger = LoggerFactory.getLogger(HealthMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration FIRST_PORT_CHECK_DELAY = Duration.ofMillis(100);

  /** Two lost probes. Preparing for a recovery is harmless if none follows. */
  private static final long PREPARATION_SILENCE_MILLIS = 400;

  private static final long PREPARATION_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** An older recovery is blocked, and causes no load. */
  private static final long MAX_RECOVERY_AGE_MICROS = Duration.ofMinutes(5).toNanos() / 1000;

  private static final long MAX_FIRST_ROUND_NANOS = Duration.ofSeconds(3).toNanos();

  /** What the monitor needs from the coordinator process. */
  public record Context(
      Environment environment,
      Settings settings,
      Transport transport,
      FileStore fileStore,
      Executor storeExecutor,
      Supplier<LockView> lockView,
      BooleanSupplier isElected) {}

  private final Context context;
  private final Environment environment;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final DeliveryMonitor deliveries;
  private final Catalog catalog;
  private final RecoveryManager recoveries;
  private final ServerPool pool;
  private final Balancer balancer;
  private final LoadTracker loads;
  private final HealthView view;
  private final SharedStalls sharedStalls;
  private final ExitDetector exitDetector;
  private final long activationNanos;
  private final Timer hostSilences;
  private final Timer processSilences;
  private final DistributionSummary badRoundCounts;

  private final Map<String, Long> incarnationsByExitToken = new ConcurrentHashMap<>();

  private final List<LongConsumer> killListeners = new ArrayList<>();

  /** Belongs to the trial's task while {@link #isWritingTrialFile}. */
  private final Queue<Set<String>> failedTrialPipelines = TrialLogFile.createPipelineQueue();

  private List<NodeHealth> statuses = List.of();
  private List<NodeHealth> publishedStatuses = List.of();
  private Set<Long> evictedIncarnations = Set.of();
  private boolean isWritingTrialFile;
  private boolean isSyncingCatalog;
  private long nextPreparationNanos;

  public HealthMonitor(
      Context context,
      CatalogLog log,
      SessionManager sessions,
      DeliveryMonitor deliveries,
      RecoveryManager recoveries,
      ServerPool pool,
      Balancer balancer,
      LoadTracker loads) {
    this.context = context;
    this.log = log;
    this.sessions = sessions;
    this.deliveries = deliveries;
    this.recoveries = recoveries;
    this.pool = pool;
    this.balancer = balancer;
    this.loads = loads;
    environment = context.environment;
    catalog = log.getCatalog();
    activationNanos = environment.getMonotonicNanos();
    nextPreparationNanos = activationNanos;
    view =
        new HealthView(
            context.settings,
            incarnation -> !catalog.getServer(incarnation).getRangeIds().isEmpty(),
            environment.getMonotonicNanos());
    sharedStalls = new SharedStalls(context.settings.get(LivenessSettings.UNRESPONSIVE_TIMEOUT));
    MeterRegistry registry = environment.getMeterRegistry();
    hostSilences = registry.timer("froe.health.silence", "of", "host");
    processSilences = registry.timer("froe.health.silence", "of", "process");
    badRoundCounts = registry.summary("froe.health.bad.rounds");
    exitDetector =
        new ExitDetector(environment, context.transport, log.getLoop(), sessions, this::handleExit);
  }

  /** Adds a receiver of each incarnation that another process has killed, before its fence. */
  public void addKillListener(LongConsumer listener) {
    killListeners.add(listener);
  }

  public void startChecks() {
    for (CatalogServer server : catalog.getServers()) {
      if (server.isLive()) {
        view.addServer(server.getAddress(), /* isNew= */ false);
        // Most servers reconnect first, and need no check.
        log.getLoop().schedule(FIRST_PORT_CHECK_DELAY, () -> exitDetector.startChecks(server));
      }
    }
    log.getLoop().scheduleRepeatedly(CHECK_INTERVAL, this::checkServers);
    new StoreScanner(context.fileStore, context.storeExecutor, log, view::setDataNodes).startScan();
  }

  /**
   * Returns whether the fault is likely this coordinator's own: for the whole timeout, its log has
   * not synced or reached a NameNode while those of the servers have, most servers have held their
   * locks without reaching it, or most have reached it without receiving its messages.
   */
  public boolean isCutOff() {
    Duration timeout = context.settings.get(LivenessSettings.UNRESPONSIVE_TIMEOUT);
    Duration stall =
        Comparators.max(
            subtractSharedStall(log.getStallDuration()),
            sharedStalls.subtractSharedCall(log.getNameNodeSilence()));
    return stall.compareTo(timeout) >= 0
        || view.isCoordinatorCutOff(context.lockView.get(), environment.getMonotonicNanos())
        || deliveries.isMajorityStalled(view.getServerCount(), timeout);
  }

  /** Returns the part of this coordinator's {@code stall} that a successor would not have. */
  public Duration subtractSharedStall(Duration stall) {
    return sharedStalls.subtractSharedPart(stall);
  }

  /** Returns the suspect and the evicted nodes of {@code role}. */
  public List<NodeHealth> listUnhealthyNodes(NodeHealth.Role role) {
    return statuses.stream()
        .filter(node -> node.getRole() == role && node.getState() != NodeHealth.State.HEALTHY)
        .toList();
  }

  public Set<String> listEvictedNames(NodeHealth.Role role) {
    return listUnhealthyNodes(role).stream()
        .filter(node -> node.getState() == NodeHealth.State.EVICTED)
        .map(NodeHealth::getName)
        .collect(ImmutableSet.toImmutableSet());
  }

  /** Adds a server's evidence, and returns the verdicts for it. May be called on any thread. */
  public CompletableFuture<HealthVerdicts> submitReport(
      HealthReport report, BooleanSupplier hasEnded) {
    CompletableFuture<HealthVerdicts> call = log.getLoop().openCall();
    if (!call.isDone()) {
      log.getLoop()
          .execute(
              () -> {
                if (hasEnded.getAsBoolean()) {
                  call.completeExceptionally(Status.CANCELLED.asRuntimeException());
                } else {
                  call.complete(answerReport(report));
                }
              });
    }
    return call;
  }

  /** Fences the server that has reported {@code token}, if any. May be called on any thread. */
  public void submitExitNotice(String token, boolean isKilled) {
    Long incarnation = incarnationsByExitToken.remove(token);
    if (incarnation != null) {
      environment.reachProbe("health.exit-notice");
      log.getLoop()
          .execute(
              () -> {
                if (isKilled) {
                  logger.info("A signal has ended incarnation={}", incarnation);
                  killListeners.forEach(listener -> listener.accept(incarnation));
                }
                handleExit(incarnation);
              });
    }
  }

  @Override
  public void onSessionOpened(ServerSession session, boolean isFirst) {
    if (isFirst) {
      view.addServer(session.getServer().getAddress(), /* isNew= */ true);
    }
    onHeartbeat(session, session.getHeartbeat());
    // A reconnection changes no verdict, and after a takeover every server reconnects.
    if (isFirst) {
      executeVerdicts();
    }
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    long incarnation = session.getIncarnation();
    view.recordHeartbeat(
        incarnation,
        session.getHeartbeat(),
        loads.getServerRate(incarnation),
        session.getLastMessageNanos());
  }

  @Override
  public void onSessionLost(ServerSession session) {
    exitDetector.startChecks(session.getServer());
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    view.removeServer(server.getIncarnation());
    incarnationsByExitToken.values().remove(server.getIncarnation());
  }

  private HealthVerdicts answerReport(HealthReport report) {
    boolean hasRestoredVerdict = view.recordReport(report, environment.getMonotonicNanos());
    CatalogServer server = catalog.findServer(report.getIncarnation());
    if (server != null && server.isLive() && !report.getExitToken().isEmpty()) {
      incarnationsByExitToken.put(report.getExitToken(), report.getIncarnation());
    }
    for (PeerEvidence peer : report.getPeersList()) {
      if (peer.getHostSilenceMillis() == PREPARATION_SILENCE_MILLIS) {
        prepareRecovery();
      }
      hostSilences.record(Duration.ofMillis(peer.getHostSilenceMillis()));
      processSilences.record(Duration.ofMillis(peer.getProcessSilenceMillis()));
      recoveries.recordSilence(
          peer.getIncarnation(), Duration.ofMillis(peer.getProcessSilenceMillis()));
    }
    if (hasRestoredVerdict) {
      publishStatuses();
    }
    return HealthVerdicts.newBuilder()
        .setTerm(catalog.getVersion().getTerm())
        .addAllNodes(publishedStatuses)
        .setIsEvicted(
            evictedIncarnations.contains(report.getIncarnation())
                || view.isCutOffFromDrain(report.getIncarnation()))
        .addAllProbes(view.getProbes(report.getIncarnation()))
        .build();
  }

  /**
   * Finds the silent DataNodes while a host's timeout runs, so that its recovery waits for none.
   */
  private void prepareRecovery() {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - nextPreparationNanos >= 0) {
      nextPreparationNanos = nowNanos + PREPARATION_INTERVAL_NANOS;
      environment.reachProbe("health.recovery-prepared");
      log.startEmptySync();
      startCatalogSync();
      context.storeExecutor.execute(context.fileStore::probeStorageNodes);
    }
  }

  private void startCatalogSync() {
    if (isSyncingCatalog) {
      return;
    }
    isSyncingCatalog = true;
    long startNanos = environment.getMonotonicNanos();
    log.appendBarrier();
    log.runWhenDurable(
        () -> {
          isSyncingCatalog = false;
          view.recordCatalogSync(startNanos, environment.getMonotonicNanos());
        });
  }

  private long countOpenRecoveries() {
    long minFenceMicros = environment.getWallMicros() - MAX_RECOVERY_AGE_MICROS;
    return catalog.getServers().stream()
        .filter(server -> !server.isLive() && !server.isRetired())
        .filter(server -> server.getFencing().getTimeMicros() >= minFenceMicros)
        .count();
  }

  private void handleExit(long incarnation) {
    view.recordExit(incarnation);
    executeVerdicts();
  }

  /**
   * Returns whether the term has just begun with ranges that lack a connected owner. The first
   * round runs cold code on all evidence of the takeover, and would delay their recovery.
   */
  private boolean isRecoveringAfterTakeover() {
    return environment.getMonotonicNanos() - activationNanos < MAX_FIRST_ROUND_NANOS
        && (!catalog.getUnassignedRangeIds().isEmpty()
            || catalog.getServers().stream()
                .anyMatch(
                    server ->
                        !server.getRangeIds().isEmpty()
                            && sessions.findSession(server.getIncarnation()) == null));
  }

  private void checkServers() {
    view.setRoundExtended(isRecoveringAfterTakeover());
    boolean hasRoundEnded =
        view.advanceTime(
            context.lockView.get(),
            context.isElected.getAsBoolean(),
            environment.getMonotonicNanos());
    if (view.needsCatalogSync()) {
      startCatalogSync();
    }
    if (hasRoundEnded) {
      view.setOpenRecoveryCount(countOpenRecoveries());
      badRoundCounts.record(view.getMaxBadRoundCount());
      sharedStalls.addSample(view.computeMedianStallMillis(), environment.getMonotonicNanos());
      startTrialFile();
      deliveries.findServerFaults(view.getServerCount()).forEach(view::recordDeliveryStall);
    }
    executeVerdicts();
  }

  private void startTrialFile() {
    if (isWritingTrialFile) {
      return;
    }
    if (!view.needsTrialFile()) {
      failedTrialPipelines.clear();
      return;
    }
    isWritingTrialFile = true;
    // A partition that stalls a server also breaks the pipelines through its host's DataNode.
    Set<String> stalledHosts =
        sessions.getSessions().stream()
            .filter(
                session ->
                    session.getHeartbeat().getLogStallMillis() >= StallRules.MIN_STALL_MILLIS)
            .map(
                session ->
                    HostAndPort.fromString(session.getServer().getAddress().getEndpoint())
                        .getHost())
            .collect(Collectors.toSet());
    Environment.submitTask(
            context.storeExecutor,
            () ->
                TrialLogFile.tryWriteFile(
                    environment,
                    context.fileStore,
                    context.settings,
                    stalledHosts,
                    failedTrialPipelines))
        .thenAcceptAsync(
            isSynced -> {
              isWritingTrialFile = false;
              view.recordTrialFile(isSynced);
            },
            log.getLoop());
  }

  private void executeVerdicts() {
    for (Verdict verdict : view.takeVerdicts()) {
      reportVerdict(verdict);
      if (verdict.action() == Verdict.Action.FENCE) {
        recoveries.fenceServer(
            catalog.getServer(verdict.incarnation()),
            verdict.finding().evidence(),
            switch (verdict.finding().cause()) {
              case HOST_SILENT, PARTITIONED, BROKEN_LINK, PACKET_LOSS, LOG_STALLED, SLOW_SYNCS ->
                  true;
              case LOCK_EXPIRED, NO_HEARTBEATS -> verdict.isProcessResponsive();
              default -> false;
            });
      }
    }
    publishStatuses();
  }

  private void reportVerdict(Verdict verdict) {
    String action = formatLabel(verdict.action());
    String cause = formatLabel(verdict.finding().cause());
    logger.warn(
        "Health verdict={} on {} for cause={}: {}",
        action,
        verdict.node(),
        cause,
        verdict.finding().evidence());
    environment
        .getMeterRegistry()
        .counter(
            "froe.health.verdicts",
            "verdict",
            action,
            "role",
            formatLabel(verdict.node().role()),
            "cause",
            cause)
        .increment();
    environment.reachProbe("health." + action + "." + cause);
  }

  private static String formatLabel(Enum<?> value) {
    return Ascii.toLowerCase(value.name()).replace('_', '-');
  }

  private void publishStatuses() {
    statuses = view.createStatuses();
    publishedStatuses =
        statuses.stream()
            .filter(node -> node.getEvictionCount() > 0)
            .map(node -> node.toBuilder().clearEvidence().build())
            .toList();
    log.setUnhealthyNodes(listEvictedNames(NodeHealth.Role.DATANODE));
    Set<Long> incarnations = view.getEvictedIncarnations();
    if (!incarnations.equals(evictedIncarnations)) {
      evictedIncarnations = incarnations;
      pool.setEvictedServers(incarnations);
      incarnations.forEach(incarnation -> balancer.drainServer(catalog.getServer(incarnation)));
    }
  }
}
