package io.froe.coordinator.assignment;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.session.ClockSettings;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.EventLoop;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.StandbyReport;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which servers may get ranges, and whether so many are about to appear that assignment should
 * wait. Each query costs time in proportion to the servers. Confined to the event loop.
 */
public final class ServerPool implements CatalogListener, SessionListener {
  private static final Logger logger = LoggerFactory.getLogger(ServerPool.class);
  private static final int MISSED_HEARTBEAT_COUNT = 3;
  private static final int RECONNECTION_HEARTBEAT_COUNT = 5;
  private static final Duration MAX_LOG_STALL = Duration.ofSeconds(2);

  /** About the time that a cold recovery on another server takes. */
  private static final Duration MAX_SCRATCH_STALL = Duration.ofSeconds(5);

  /** For the same reason, a standby that is late or stalled for this much longer counts as lost. */
  static final Duration MAX_STANDBY_WAIT = MAX_SCRATCH_STALL;

  /** Assignment waits while fewer than one in this many expected servers are connected. */
  private static final int MIN_CONNECTED_DIVISOR = 3;

  /**
   * Among hundreds of servers some always arrive late or never, and each arrival prolongs the wait.
   * So it is shorter once at most one in this many is missing, and the balancer serves the rest.
   */
  private static final int FEW_MISSING_DIVISOR = 20;

  private static final int SHORT_WAIT_DIVISOR = 5;

  private final Environment environment;
  private final Catalog catalog;
  private final SessionManager sessions;
  private final long heartbeatNanos;
  private final long startupWaitNanos;
  private final long maxClockOffsetMicros;
  private Set<Long> wrongClockIncarnations = Set.of();
  private Set<Long> evictedIncarnations = Set.of();
  // From the last heartbeats, so that a recovery visits only the standbys of its own server.
  private final Map<Long, List<Long>> ownersByStandby = new HashMap<>();
  private final SetMultimap<Long, Long> standbysByOwner = HashMultimap.create();
  private long lastArrivalNanos;
  private boolean hasReconnectionTimedOut;
  // No server has stayed up since the cluster last had no session.
  private boolean isColdStart = true;

  public ServerPool(
      Environment environment, Settings settings, CatalogLog log, SessionManager sessions) {
    this.environment = environment;
    catalog = log.getCatalog();
    this.sessions = sessions;
    heartbeatNanos = settings.get(RuntimeSettings.HEARTBEAT_INTERVAL).toNanos();
    startupWaitNanos = settings.get(AssignmentSettings.STARTUP_WAIT).toNanos();
    maxClockOffsetMicros = settings.get(ClockSettings.MAX_OFFSET).toNanos() / 1000;
    lastArrivalNanos = environment.getMonotonicNanos();
    EventLoop loop = log.getLoop();
    loop.schedule(
        Duration.ofNanos(RECONNECTION_HEARTBEAT_COUNT * heartbeatNanos),
        () -> endReconnection(loop));
  }

  /**
   * This event follows the registrations that arrived in time, however long the queue is. A
   * session's first heartbeat is queued only after its registration, so a second event follows
   * those.
   */
  private void endReconnection(EventLoop loop) {
    if (sessions.getSessions().stream().allMatch(ServerSession::hasHeartbeat)) {
      hasReconnectionTimedOut = true;
    } else {
      loop.schedule(Duration.ofNanos(heartbeatNanos), () -> hasReconnectionTimedOut = true);
    }
  }

  /** Returns the connected servers that may keep ranges, report on time and can write. */
  public List<CatalogServer> getHealthyServers() {
    return selectServers(createHealthCheck(Duration.ZERO));
  }

  /** {@code tolerance} extends the limits on the age of a heartbeat and of a log's stall. */
  private Predicate<ServerSession> createHealthCheck(Duration tolerance) {
    long now = environment.getMonotonicNanos();
    // A backlog on the event loop makes every session look late, so lateness is relative.
    long[] ages =
        sessions.getSessions().stream()
            .mapToLong(session -> now - session.getLastMessageNanos())
            .sorted()
            .toArray();
    long medianAge = ages.length == 0 ? 0 : ages[(ages.length - 1) / 2];
    long maxAge =
        Math.max(MISSED_HEARTBEAT_COUNT * heartbeatNanos, 2 * medianAge + heartbeatNanos)
            + tolerance.toNanos();
    long maxLogStallMillis = MAX_LOG_STALL.plus(tolerance).toMillis();
    return session ->
        !shouldDrain(session.getServer())
            && now - session.getLastMessageNanos() <= maxAge
            && session.getHeartbeat().getScratchStallMillis() <= MAX_SCRATCH_STALL.toMillis()
            && session.getHeartbeat().getLogStallMillis() <= maxLogStallMillis;
  }

  /** Such a server rejects tokens, and may expire cells early. */
  public boolean hasWrongClock(CatalogServer server) {
    return wrongClockIncarnations.contains(server.getIncarnation());
  }

  /** Sets the servers that the view of health keeps out of service. */
  public void setEvictedServers(Set<Long> incarnations) {
    evictedIncarnations = incarnations;
  }

  boolean isConnectedFor(CatalogServer server, Duration duration) {
    return getConnectedNanos(server) >= duration.toNanos();
  }

  /** Returns the age of the server's session, or -1 if it has none. */
  long getConnectedNanos(CatalogServer server) {
    ServerSession session = sessions.findSession(server.getIncarnation());
    return session == null ? -1 : environment.getMonotonicNanos() - session.getOpenedNanos();
  }

  /** Counts the endpoints of the live servers, and of the others whose logs are still needed. */
  int countExpectedServers() {
    return catalog.getServers().stream()
        .filter(server -> !server.isRetired())
        .map(server -> server.getAddress().getEndpoint())
        .collect(Collectors.toSet())
        .size();
  }

  boolean shouldDrain(CatalogServer server) {
    return server.isDraining()
        || hasWrongClock(server)
        || evictedIncarnations.contains(server.getIncarnation());
  }

  /**
   * Compares each clock with the median of all, including this coordinator's, which breaks a tie.
   */
  void checkClocks() {
    long median = sessions.computeMedianClockOffset();
    Set<Long> incarnations = new HashSet<>();
    for (ServerSession session : sessions.getSessions()) {
      long offsetMicros = session.hasReportedClock() ? session.getClockOffsetMicros() - median : 0;
      boolean isWrong = offsetMicros > maxClockOffsetMicros || offsetMicros < -maxClockOffsetMicros;
      if (isWrong) {
        incarnations.add(session.getIncarnation());
      }
      if (isWrong != hasWrongClock(session.getServer())) {
        environment.reachProbe(isWrong ? "assignment.wrong-clock" : "assignment.clock-corrected");
        logger.warn(
            "The clock of {} is offsetSeconds={} from the median, so it gets {}",
            session.getServer(),
            offsetMicros / 1_000_000,
            isWrong ? "no ranges" : "ranges again");
      }
    }
    wrongClockIncarnations = incarnations;
  }

  /** Returns the best non-empty class of connected servers: any owner is better than none. */
  List<CatalogServer> getCandidates() {
    return selectServers(createCandidateCheck());
  }

  private Predicate<ServerSession> createCandidateCheck() {
    return Stream.<Predicate<ServerSession>>of(
            createHealthCheck(Duration.ZERO),
            session -> !shouldDrain(session.getServer()),
            session -> !session.getServer().isDraining() && !hasWrongClock(session.getServer()))
        .filter(check -> sessions.getSessions().stream().anyMatch(check))
        .findFirst()
        .orElse(session -> true);
  }

  /** Returns the standbys of the ranges of {@code owner}. */
  public StandbyChoice indexStandbys(long owner) {
    return new StandbyChoice(
        indexStandbys(owner, this::createCandidateCheck),
        Suppliers.memoize(() -> indexStandbys(owner, () -> createHealthCheck(MAX_STANDBY_WAIT))));
  }

  private StandbyIndex indexStandbys(long owner, Supplier<Predicate<ServerSession>> check) {
    Map<Long, Heartbeat> heartbeats = new TreeMap<>();
    if (standbysByOwner.containsKey(owner)) {
      standbysByOwner.get(owner).stream()
          .map(sessions::findSession)
          .filter(Objects::nonNull)
          .filter(check.get())
          .forEach(session -> heartbeats.put(session.getIncarnation(), session.getHeartbeat()));
    }
    return new StandbyIndex(heartbeats, other -> other == owner);
  }

  /** Returns the incarnations of the live servers that must hand over their ranges. */
  public List<Long> getDrainingServers() {
    return catalog.getServers().stream()
        .filter(server -> server.isLive() && shouldDrain(server))
        .map(CatalogServer::getIncarnation)
        .toList();
  }

  /** Returns whether a new coordinator still expects first heartbeats, which name the standbys. */
  public boolean isReconnecting() {
    return !hasReconnectionTimedOut
        && selectServers(ServerSession::hasHeartbeat).size()
            < catalog.getServers().stream().filter(CatalogServer::isLive).count();
  }

  /** Returns whether ranges that have been unassigned since {@code sinceNanos} should wait. */
  boolean shouldDelayAssignment(long sinceNanos) {
    if (isAwaitingArrivals(sinceNanos) || isReconnecting()) {
      return true;
    }
    isColdStart = false;
    return false;
  }

  /** Returns whether they should wait even for a standby that has reported. */
  boolean isAwaitingArrivals(long sinceNanos) {
    int connectedCount = sessions.getSessions().size();
    if (connectedCount == 0) {
      return true;
    }
    int maxExpectedCount = connectedCount * (isColdStart ? 1 : MIN_CONNECTED_DIVISOR);
    if (catalog.getServers().size() <= maxExpectedCount) {
      return false;
    }
    int expectedCount = countExpectedServers();
    if (expectedCount <= maxExpectedCount) {
      return false;
    }
    long lastFenceMicros =
        catalog.getServers().stream()
            .filter(server -> !server.isLive() && !server.isRetired())
            .mapToLong(server -> server.getFencing().getTimeMicros())
            .reduce(0, Math::max);
    long now = environment.getMonotonicNanos();
    // A slow seal has already given the missing servers time to restart.
    long fencedNanos =
        lastFenceMicros == 0
            ? 0
            : TimeUnit.MICROSECONDS.toNanos(environment.getWallMicros() - lastFenceMicros);
    long waitedNanos = Math.max(now - sinceNanos, fencedNanos);
    boolean areFewMissing = (expectedCount - connectedCount) * FEW_MISSING_DIVISOR <= expectedCount;
    return Math.min(now - lastArrivalNanos, waitedNanos)
        < startupWaitNanos / (areFewMissing ? SHORT_WAIT_DIVISOR : 1);
  }

  @Override
  public void onSessionOpened(ServerSession session, boolean isFirst) {
    if (isFirst) {
      lastArrivalNanos = environment.getMonotonicNanos();
    } else if (!session.getServer().getRangeIds().isEmpty()) {
      isColdStart = false;
    }
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    long standby = session.getIncarnation();
    List<Long> owners =
        heartbeat.getStandbyReportsList().stream().map(StandbyReport::getOwner).toList();
    // A standby has stayed up, even if it owns no range.
    isColdStart &= owners.isEmpty();
    if (!owners.equals(ownersByStandby.get(standby))) {
      removeStandby(standby);
      ownersByStandby.put(standby, owners);
      owners.forEach(owner -> standbysByOwner.put(owner, standby));
    }
  }

  @Override
  public void onSessionLost(ServerSession session) {
    isColdStart |= sessions.getSessions().isEmpty();
  }

  /** Follows the {@link SessionManager}, which has removed the server's session. */
  @Override
  public void onServerFencing(CatalogServer server) {
    isColdStart |= sessions.getSessions().isEmpty();
    removeStandby(server.getIncarnation());
  }

  private void removeStandby(long standby) {
    List<Long> owners = ownersByStandby.remove(standby);
    if (owners != null) {
      owners.forEach(owner -> standbysByOwner.remove(owner, standby));
    }
  }

  private List<CatalogServer> selectServers(Predicate<ServerSession> condition) {
    return sessions.getSessions().stream().filter(condition).map(ServerSession::getServer).toList();
  }
}
