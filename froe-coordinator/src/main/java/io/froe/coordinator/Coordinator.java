package io.froe.coordinator;

import io.froe.coordinator.admin.AdminService;
import io.froe.coordinator.admin.TermCondition;
import io.froe.coordinator.health.HealthMonitor;
import io.froe.coordinator.health.HealthViewService;
import io.froe.coordinator.health.LivenessSettings;
import io.froe.coordinator.health.LockView;
import io.froe.coordinator.session.CoordinatorService;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.CatalogSettings;
import io.froe.coordinator.store.CatalogStore;
import io.froe.coordinator.store.EventLoop;
import io.froe.coordinator.store.IncompleteFollowException;
import io.froe.coordinator.store.MirrorStallCheck;
import io.froe.coordinator.store.UnsupportedVersionException;
import io.froe.coordinator.version.MemberProber;
import io.froe.log.WriterTimeLimit;
import io.froe.log.seal.LogSealer;
import io.froe.rpc.server.ClusterTransport;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.lock.LockService;
import io.froe.transport.Transport;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator process: a standby, or the active coordinator of one term.
 *
 * <p>The election says only who should take over (I1). A term ends when a successor fences its log,
 * not when the election is lost, so an outage of the lock service leaves the coordinator active. A
 * fenced coordinator becomes a standby, and takes over again if no other takes the election.
 *
 * <p>Its state is confined to the event thread, except for the volatile fields.
 */
public final class Coordinator {
  private static final Logger logger = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration TAKEOVER_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int REACHABLE_STORE_LIMIT_FACTOR = 3;
  private static final Duration YIELD_DELAY = Duration.ofSeconds(5);
  private static final Duration EVENT_THREAD_TIMEOUT = Duration.ofSeconds(15);

  /** Longer than a NameNode failover. */
  private static final Duration STORE_SILENCE_TIMEOUT = Duration.ofSeconds(15);

  /** Added to the session timeout, after which a successor has noticed an outage too. */
  private static final Duration ELECTION_REFRESH_MARGIN = Duration.ofSeconds(30);

  private static final Duration CONNECTION_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIRROR_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIRROR_STALL_TIMEOUT = Duration.ofSeconds(18);
  private static final Duration MAX_FOLLOW_DELAY = Duration.ofSeconds(5);

  private final ProcessResources process;
  private final Environment environment;
  private final LockService lockService;
  private final ClusterTransport transport;
  private final CatalogStore store;
  private final CoordinatorGauges gauges = new CoordinatorGauges();
  private final Executor eventThread;
  private final Executor takeoverThread;
  private final Executor followThread;
  private final Executor connectionThread;
  private final ServerAnnouncer announcer;
  private final Executor storeCheckThread;
  // The only thread that uses `mirrorCheck`.
  private final Executor mirrorCheckThread;
  private final MirrorStallCheck mirrorCheck;
  private volatile boolean canStandbyWriteMirror;
  private volatile LockView lockView = LockView.UNREACHABLE;
  private final AtomicInteger unansweredEventCount = new AtomicInteger();
  private int failedCheckCount;
  // The unfinished takeovers that were yielded since any coordinator was last seen active.
  private int yieldCount;
  private long followedIndex;
  // The end of the last successful follow, or else of the last term, or the start of the process.
  private volatile long followNanos;
  private volatile boolean hasFollowed;
  private volatile boolean reachesLogServices;
  private int unansweredCheckCount;
  private CompletableFuture<Void> storeCheck = CompletableFuture.completedFuture(null);
  private volatile boolean isElected;
  // From the start of a takeover to the end of its term.
  private volatile boolean hasTerm;
  private volatile boolean hasMetRival;
  private volatile Optional<ActiveTerm> activeTerm = Optional.empty();
  private volatile Optional<IOException> takeoverFailure = Optional.empty();

  private Coordinator(
      ProcessResources process, LockService lockService, ClusterTransport transport) {
    this.transport = transport;
    this.process = process;
    this.lockService = lockService;
    environment = process.environment();
    store =
        new CatalogStore(
            environment, process.settings(), process.fileStore(), () -> lockView.holders());
    eventThread = environment.createExecutor("coordinator", 1);
    storeCheckThread = environment.createExecutor("store-check", 1);
    takeoverThread = environment.createExecutor("catalog-load", 1);
    followThread = environment.createExecutor("catalog-follow", 1);
    connectionThread = environment.createExecutor("standby-connect", 1);
    announcer =
        new ServerAnnouncer(
            environment.createExecutor("announce", 1),
            RuntimeSettings.getEndpoint(process.settings()));
    mirrorCheckThread = environment.createExecutor("mirror-check", 1);
    mirrorCheck = new MirrorStallCheck(process.fileStore());
    followNanos = environment.getMonotonicNanos();
  }

  /**
   * Starts a standby that joins the election, and returns at once.
   *
   * @throws IOException if the port is taken
   */
  public static Coordinator start(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      LockService lockService,
      Transport transport,
      MemberProber memberProber)
      throws IOException {
    ClusterTransport clusterTransport = new ClusterTransport(transport);
    Coordinator coordinator =
        new Coordinator(
            ProcessResources.createResources(
                environment, settings, fileStore, clusterTransport, memberProber),
            lockService,
            clusterTransport);
    coordinator.startServices(settings);
    // A standby has no cluster ID yet, and must not adopt that of a process at a reused endpoint.
    coordinator.scheduleConnections(transport);
    return coordinator;
  }

  /** Returns whether this process has taken over, and has not yet noticed a successor. */
  public boolean isActive() {
    return activeTerm.isPresent();
  }

  /** See {@link HealthMonitor#submitExitNotice}. */
  public void submitExitNotice(String token, boolean isKilled) {
    activeTerm.ifPresent(term -> term.health().submitExitNotice(token, isKilled));
  }

  /** Returns whether this process has a session with the lock service. */
  public boolean reachesLockService() {
    return lockView.holders().isPresent();
  }

  /** Returns by how much this standby's next successful read of the catalog is overdue. */
  public Duration getFollowDelay() {
    Duration delay =
        Duration.ofNanos(environment.getMonotonicNanos() - followNanos)
            .minus(process.settings().get(CatalogSettings.FOLLOW_INTERVAL));
    return delay.isNegative() ? Duration.ZERO : delay;
  }

  private boolean followsCatalog() {
    // A follow needs one replica, but a takeover writes three.
    return hasFollowed
        && getFollowDelay().compareTo(MAX_FOLLOW_DELAY) < 0
        && (reachesLogServices || !environment.getClusterVersion().isFinalized());
  }

  /** Returns why this process is elected and not active, once a takeover has failed. */
  public Optional<IOException> getTakeoverFailure() {
    return takeoverFailure.filter(unused -> isElected);
  }

  /** Waits for no sync. The result is empty unless this process is active. */
  public CompletableFuture<Optional<TermCondition>> collectCondition() {
    return Environment.submitTask(
        eventThread,
        () ->
            activeTerm.map(
                term -> TermCondition.collectCondition(term.admin(), environment.getWallMicros())));
  }

  private void startServices(Settings settings) throws IOException {
    String endpoint = RuntimeSettings.getEndpoint(settings);
    transport.listen(
        endpoint,
        List.of(
            new CoordinatorService(environment, () -> activeTerm.map(ActiveTerm::serverRequests))
                .bindService(),
            new AdminService(
                    environment,
                    eventThread,
                    RuntimeSettings.getNodeName(settings),
                    () -> activeTerm.map(ActiveTerm::admin),
                    () -> getTakeoverFailure().map(Coordinator::describeTakeoverFailure),
                    this::followsCatalog)
                .bindService(),
            new HealthViewService(() -> activeTerm.map(ActiveTerm::health)).bindService(),
            process.splitQueue().getService()));
    gauges.registerGauges(environment.getMeterRegistry());
    lockService.watchServerLocks(holders -> eventThread.execute(() -> updateLocks(holders)));
    lockService.joinElection(
        endpoint,
        hasLeadership ->
            eventThread.execute(
                () -> {
                  isElected = hasLeadership;
                  startTakeoverIfElected(/* isRetry= */ false);
                }));
    scheduleMirrorCheck();
    scheduleFollow();

    environment
        .withOwnTimer("event-thread-check")
        .scheduleRepeatedly(HEALTH_CHECK_INTERVAL, this::checkEventThread);
  }

  /** Logs nothing, because a hung disk under the message log is one cause of a hung thread. */
  private void checkEventThread() {
    int unansweredCount = unansweredEventCount.getAndIncrement();
    if (unansweredCount == 0) {
      eventThread.execute(
          () -> {
            unansweredEventCount.set(0);
            yieldIfUnable();
          });
    } else if (HEALTH_CHECK_INTERVAL.multipliedBy(unansweredCount).compareTo(EVENT_THREAD_TIMEOUT)
        >= 0) {
      lockService.yieldLeadership();
    }
  }

  /**
   * The lock service cannot tell that the elected coordinator reaches neither files nor servers.
   */
  private void yieldIfUnable() {
    boolean isUnable =
        isElected
            && activeTerm
                .map(
                    term ->
                        term.health().isCutOff()
                            || (canStandbyWriteMirror && isMirrorOverdue(term)))
                .orElse(true);
    failedCheckCount = isUnable ? failedCheckCount + 1 : 0;
    if (isUnable && !isActive()) {
      checkFileStore();
    } else {
      unansweredCheckCount = 0;
    }
    Duration limit = isActive() ? YIELD_DELAY : getTakeoverLimit();
    if (HEALTH_CHECK_INTERVAL.multipliedBy(failedCheckCount).compareTo(limit) >= 0) {
      failedCheckCount = 0;
      yieldCount += !isActive() && isStoreAnswering() ? 1 : 0;
      environment.reachProbe("coordinator.yielded");
      logger.warn("Cannot use the file store or reach most servers; letting a standby take over");
      lockService.yieldLeadership();
    }
  }

  /**
   * A takeover may have to wait for a log that the file store cannot close, and a successor would
   * wait again, so one that reaches the file store gets much longer. The limit also grows, so that
   * coordinators that all need longer do not abort each other's takeovers forever.
   */
  private Duration getTakeoverLimit() {
    if (!isStoreAnswering()) {
      return STORE_SILENCE_TIMEOUT;
    }
    Settings settings = process.settings();
    return LogSealer.addClockMargin(WriterTimeLimit.getInitialValidity(settings))
        .plus(settings.get(LivenessSettings.UNRESPONSIVE_TIMEOUT))
        .multipliedBy((1L + yieldCount) * REACHABLE_STORE_LIMIT_FACTOR);
  }

  private boolean isStoreAnswering() {
    return HEALTH_CHECK_INTERVAL.multipliedBy(unansweredCheckCount).compareTo(STORE_SILENCE_TIMEOUT)
        < 0;
  }

  /** Starts a call to the file store, unless the last one is unanswered. */
  private void checkFileStore() {
    unansweredCheckCount++;
    if (storeCheck.isDone()) {
      storeCheck =
          Environment.submitTask(storeCheckThread, () -> process.fileStore().exists("/"))
              .thenRunAsync(() -> unansweredCheckCount = 0, eventThread);
    }
  }

  private static boolean isMirrorOverdue(ActiveTerm term) {
    Duration stall = term.health().subtractSharedStall(term.admin().log().getMirrorStallDuration());
    return stall.compareTo(MIRROR_STALL_TIMEOUT) >= 0;
  }

  private void scheduleMirrorCheck() {
    environment.schedule(
        MIRROR_CHECK_INTERVAL,
        () ->
            eventThread.execute(
                () -> {
                  boolean isStalled =
                      activeTerm.map(term -> term.admin().log().isMirrorStalled()).orElse(false);
                  long index = followedIndex;
                  mirrorCheckThread.execute(() -> checkMirror(isStalled, index));
                }));
  }

  private void checkMirror(boolean isOwnWriteStalled, long catalogIndex) {
    try {
      canStandbyWriteMirror = isOwnWriteStalled && mirrorCheck.hasMarker();
      if (!hasTerm) {
        mirrorCheck.writeMarkerIfStalled(catalogIndex);
      }
    } catch (IOException e) {
      logger.debug("Cannot check the catalog's mirror: {}", e.toString());
    }
    scheduleMirrorCheck();
  }

  private void updateLocks(Optional<Set<Long>> holders) {
    lockView = lockView.withHolders(holders, environment.getMonotonicNanos());
  }

  private void startTakeoverIfElected(boolean isRetry) {
    if (isElected && !hasTerm) {
      hasTerm = true;
      hasMetRival = false;
      if (!isRetry) {
        takeoverFailure = Optional.empty();
      }
      EventLoop loop = new EventLoop(environment, eventThread);
      loop.addStopListener(this::endTerm);
      // The predecessor's rack may be silent. Finding that overlaps the NameNode's failover.
      storeCheckThread.execute(process.fileStore()::probeStorageNodes);
      takeoverThread.execute(() -> takeOver(loop, isRetry));
    }
  }

  private void takeOver(EventLoop loop, boolean isRetry) {
    long startNanos = environment.getMonotonicNanos();
    try {
      CatalogLog log =
          store.takeOver(
              loop, () -> isElected, isRetry, transport::setClusterId, this::reportTakeoverFailure);
      loop.execute(() -> activateTerm(log, startNanos));
    } catch (UnsupportedVersionException e) {
      environment.halt(String.valueOf(e.getMessage()), null);
    } catch (IOException e) {
      environment.reachProbe("coordinator.takeover-failed");
      reportTakeoverFailure(e);
      hasMetRival = e instanceof CatalogStore.RivalTakeoverException;
      if (e instanceof CatalogStore.ForeignClusterException) {
        lockService.yieldLeadership();
      }
      loop.stopTerm();
    }
  }

  private void reportTakeoverFailure(IOException cause) {
    logger.warn(describeTakeoverFailure(cause));
    takeoverFailure = Optional.of(cause);
  }

  private static String describeTakeoverFailure(IOException cause) {
    return "No coordinator is active, so nothing recovers or flushes. The takeover of the catalog is"
        + " retried; if it names a file, bring back its DataNodes, or see \"A lost catalog"
        + " file\" in docs/runbook.md. It failed with "
        + cause;
  }

  private void activateTerm(CatalogLog log, long startNanos) {
    ActiveTerm term = ActiveTerm.startTerm(process, log, () -> lockView, () -> isElected);
    activeTerm = Optional.of(term);
    // Only now are the servers' sessions and reports accepted.
    announcer.announceTerm(transport, log);
    takeoverFailure = Optional.empty();
    failedCheckCount = 0;
    gauges.followTerm(term.admin());
    yieldCount = 0;
    environment.reachProbe("coordinator.activated");
    logger.info(
        "Active in term={} at index={} with rangeCount={}, takeoverMillis={}",
        log.getCatalog().getVersion().getTerm(),
        log.getCatalog().getIndex(),
        log.getCatalog().getRangeCount(),
        Duration.ofNanos(environment.getMonotonicNanos() - startNanos).toMillis());
  }

  private void endTerm() {
    boolean wasActive = activeTerm.isPresent();
    if (wasActive) {
      activeTerm = Optional.empty();
      process.splitQueue().deactivate();
      environment.reachProbe("coordinator.superseded");
      logger.warn("Another coordinator has taken over; continuing as a standby");
    }
    scheduleTakeover(/* hasRival= */ wasActive || hasMetRival);
  }

  /**
   * Waits for a session with the lock service and then a moment, so that the notice of a lost
   * election arrives before a takeover that it would undo. If {@code hasRival}, it also waits for
   * an answer of the lock service: while that hangs, the rival may be elected too.
   */
  private void scheduleTakeover(boolean hasRival) {
    if (!reachesLockService()) {
      environment.schedule(
          TAKEOVER_RETRY_DELAY, () -> eventThread.execute(() -> scheduleTakeover(hasRival)));
    } else if (hasRival) {
      CompletableFuture<Void> refresh = lockService.refreshElection();
      waitWhileElected(
          refresh,
          getSessionTimeout().plus(ELECTION_REFRESH_MARGIN),
          () -> offerElection(refresh.isDone()));
    } else {
      waitWhileElected(
          CompletableFuture.completedFuture(null),
          Duration.ZERO,
          () -> resumeTakeovers(/* isRetry= */ isElected));
    }
  }

  /**
   * A rival that has led without the lock service stays active when its evidence ends, so it gets
   * the election instead of another takeover. One that does not take it may have failed.
   */
  private void offerElection(boolean isRefreshed) {
    if (isElected && isRefreshed) {
      environment.reachProbe("coordinator.election-offered");
      lockService.yieldLeadership();
      waitWhileElected(
          new CompletableFuture<>(),
          getSessionTimeout(),
          () -> resumeTakeovers(/* isRetry= */ false));
    } else {
      resumeTakeovers(/* isRetry= */ false);
    }
  }

  private void resumeTakeovers(boolean isRetry) {
    hasTerm = false;
    startTakeoverIfElected(isRetry);
  }

  private Duration getSessionTimeout() {
    return process.settings().get(RuntimeSettings.LOCK_SESSION_TIMEOUT);
  }

  /** Runs {@code action} after {@code end}, the loss of the election, or {@code timeout}. */
  private void waitWhileElected(CompletableFuture<Void> end, Duration timeout, Runnable action) {
    environment.schedule(
        TAKEOVER_RETRY_DELAY,
        () -> {
          // Read here, so that a refresh's update of `isElected` precedes the task below.
          boolean hasEnded = end.isDone();
          eventThread.execute(
              () -> {
                if (hasEnded || !isElected || timeout.isNegative()) {
                  action.run();
                } else {
                  waitWhileElected(end, timeout.minus(TAKEOVER_RETRY_DELAY), action);
                }
              });
        });
  }

  private void scheduleConnections(Transport serverTransport) {
    environment.schedule(
        CONNECTION_INTERVAL,
        () -> connectionThread.execute(() -> openConnections(serverTransport)));
  }

  /** Otherwise a takeover would begin with hundreds of handshakes, in code that has never run. */
  private void openConnections(Transport serverTransport) {
    if (!hasTerm) {
      announcer.announceStandby(serverTransport, store.listServerEndpoints());
      try {
        reachesLogServices = process.fileStore().reachesEnoughLogServices();
      } catch (IOException e) {
        reachesLogServices = false;
        logger.debug("Cannot connect to the DataNodes: {}", e.toString());
      }
    }
    scheduleConnections(serverTransport);
  }

  private void scheduleFollow() {
    environment.schedule(
        process.settings().get(CatalogSettings.FOLLOW_INTERVAL),
        () -> followThread.execute(this::followCatalog));
  }

  private void followCatalog() {
    try {
      if (hasTerm) {
        hasFollowed = false;
        followNanos = environment.getMonotonicNanos();
      } else {
        long index = store.followCatalog(() -> hasTerm);
        followNanos = environment.getMonotonicNanos();
        // Without a snapshot, the first follow reads no file.
        hasFollowed = index > 0;
        eventThread.execute(() -> recordFollowedIndex(index));
      }
    } catch (IncompleteFollowException e) {
      logger.warn("Cannot follow the catalog: {}", e.getMessage());
      eventThread.execute(() -> recordFollowedIndex(e.getIndex()));
    } catch (UnsupportedVersionException e) {
      environment.halt(String.valueOf(e.getMessage()), null);
    } catch (FileNotFoundException e) {
      logger.debug("The catalog is being formatted, taken over or trimmed: {}", e.toString());
    } catch (IOException e) {
      logger.warn("Cannot follow the catalog: {}", e.toString());
    }
    scheduleFollow();
  }

  /** A new durable record proves that a takeover has finished. */
  private void recordFollowedIndex(long index) {
    if (index > followedIndex) {
      followedIndex = index;
      yieldCount = 0;
    }
  }
}
