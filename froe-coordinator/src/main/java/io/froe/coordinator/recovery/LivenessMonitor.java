package io.froe.coordinator.recovery;

import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.EventLoop;
import io.froe.protocol.Heartbeat;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to fence a server (recovery step 1). A wrong decision costs one recovery (I1).
 *
 * <p>A server is fenced when its process has exited: it has no stream and its port refuses
 * connections, or a later incarnation has that port. It is fenced when it is silent and has lost
 * its lock, unless the lock service has just recovered. It is fenced when it stays silent, or
 * cannot sync its log, while most servers and this coordinator work. A takeover by itself (F40), or
 * a lost lock by itself, fences nobody.
 *
 * <p>Confined to the event loop.
 */
public final class LivenessMonitor implements CatalogListener, SessionListener {
  private static final Duration PORT_CHECK_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MIN_PORT_CHECK_DELAY = Duration.ofMillis(2);

  private static final class Health {
    final CatalogServer server;
    // Null until the server's first message in this term.
    @Nullable Long lastMessageNanos;
    // Set from a first registration until the lock is seen: a lock not yet taken has not expired.
    boolean isTakingLock;
    boolean isCheckingPort;
    boolean isStalled;
    // When the catalog log synced during the server's current stall.
    @Nullable Long storeWorkedNanos;

    Health(CatalogServer server) {
      this.server = server;
    }
  }

  private final Environment environment;
  private final Transport transport;
  private final CatalogLog log;
  private final EventLoop loop;
  private final SessionManager sessions;
  private final RecoveryManager recoveries;
  private final Supplier<LockView> lockView;
  private final BooleanSupplier isElected;
  private final Duration heartbeatInterval;
  private final Duration unresponsiveTimeout;
  private final long silenceNanos;
  private final long graceNanos;
  private final Map<Long, Health> healthByIncarnation = new TreeMap<>();
  // Silence counts only while this coordinator has been running and elected.
  private long observingSinceNanos;
  private long lastCheckNanos;
  private long majoritySilentNanos;
  private long majorityStalledNanos;

  public LivenessMonitor(
      Environment environment,
      Settings settings,
      Transport transport,
      CatalogLog log,
      SessionManager sessions,
      RecoveryManager recoveries,
      Supplier<LockView> lockView,
      BooleanSupplier isElected) {
    this.environment = environment;
    this.transport = transport;
    this.log = log;
    this.sessions = sessions;
    this.recoveries = recoveries;
    this.lockView = lockView;
    this.isElected = isElected;
    loop = log.getLoop();
    heartbeatInterval = settings.get(RuntimeSettings.HEARTBEAT_INTERVAL);
    unresponsiveTimeout = settings.get(LivenessSettings.UNRESPONSIVE_TIMEOUT);
    graceNanos = settings.get(LivenessSettings.GRACE_PERIOD).toNanos();
    // A lock expires after at least two thirds of the session timeout, so this adds no delay.
    silenceNanos =
        Math.max(
            settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT).toNanos() / 2,
            3 * heartbeatInterval.toNanos());
    observingSinceNanos = environment.getMonotonicNanos();
    lastCheckNanos = observingSinceNanos;
    majoritySilentNanos = observingSinceNanos;
    majorityStalledNanos = observingSinceNanos;
  }

  public void startChecks() {
    Catalog catalog = log.getCatalog();
    for (CatalogServer server : catalog.getServers()) {
      if (server.isLive()) {
        Health health = new Health(server);
        healthByIncarnation.put(server.getIncarnation(), health);
        // Most servers reconnect first, and need no check.
        loop.schedule(heartbeatInterval.dividedBy(5), () -> startPortChecks(health));
      }
    }
    loop.scheduleRepeatedly(heartbeatInterval.dividedBy(2), this::checkServers);
  }

  /**
   * Returns whether the fault is likely this coordinator's own: for the whole timeout, its log has
   * not synced, or most servers have held their locks without reaching it.
   */
  public boolean isCutOff() {
    long now = environment.getMonotonicNanos();
    LockView locks = lockView.get();
    return log.getStallDuration().compareTo(unresponsiveTimeout) >= 0
        || isMajority(
            selectServers(
                health ->
                    measureSilence(health, now) >= unresponsiveTimeout.toNanos()
                        && locks.holdsLock(health.server.getIncarnation())));
  }

  /** Returns the live servers that have sent nothing for {@code duration}. */
  List<CatalogServer> findSilentServers(Duration duration) {
    long now = environment.getMonotonicNanos();
    return selectServers(
            health ->
                health.lastMessageNanos != null
                    && measureSilence(health, now) >= duration.toNanos())
        .stream()
        .map(health -> health.server)
        .toList();
  }

  int getLiveServerCount() {
    return healthByIncarnation.size();
  }

  /** Runs at intervals, and after each change of the locks. */
  public void checkServers() {
    long now = environment.getMonotonicNanos();
    if (now - lastCheckNanos > silenceNanos / 2 || !isElected.getAsBoolean()) {
      observingSinceNanos = now;
    }
    lastCheckNanos = now;
    List<Health> silent = selectServers(health -> measureSilence(health, now) >= silenceNanos);
    List<Health> stalled = selectServers(health -> health.isStalled);
    // After a common cause has ended, each server gets the whole timeout again.
    boolean isMajoritySilent = isMajority(silent);
    majoritySilentNanos = isMajoritySilent ? now : majoritySilentNanos;
    majorityStalledNanos = isMajority(stalled) ? now : majorityStalledNanos;
    long timeoutNanos = unresponsiveTimeout.toNanos();
    LockView locks = lockView.get();
    for (Health health : healthByIncarnation.values()) {
      health.isTakingLock = health.isTakingLock && !locks.holdsLock(health.server.getIncarnation());
    }
    for (Health health : silent) {
      long silence = measureSilence(health, now);
      // A server may have used up its grace period during a slow takeover.
      boolean hasGraceEnded =
          silence >= graceNanos
              || (health.lastMessageNanos == null && now - locks.lastLossNanos() >= graceNanos);
      if (locks.holders().isPresent()
          && !locks.holdsLock(health.server.getIncarnation())
          && now - locks.reachableSinceNanos() >= graceNanos
          && (hasGraceEnded || !(isMajoritySilent || health.isTakingLock))) {
        fenceServer(health, "liveness.lock-expired", "its lock expired");
      } else if (Math.min(silence, now - majoritySilentNanos) >= timeoutNanos) {
        fenceServer(health, "liveness.unresponsive", "it sends no heartbeats");
      }
    }
    for (Health health : stalled) {
      if (health.storeWorkedNanos != null
          && Math.min(now - health.storeWorkedNanos, now - majorityStalledNanos) >= timeoutNanos / 2
          && now - observingSinceNanos >= silenceNanos) {
        fenceServer(health, "liveness.log-stalled", "it cannot sync its log");
      }
    }
  }

  @Override
  public void onSessionOpened(ServerSession session, boolean isFirst) {
    CatalogServer server = session.getServer();
    Health health =
        healthByIncarnation.computeIfAbsent(server.getIncarnation(), unused -> new Health(server));
    health.lastMessageNanos = session.getLastMessageNanos();
    if (isFirst) {
      health.isTakingLock = true;
      String endpoint = server.getAddress().getEndpoint();
      List<Health> rivals =
          selectServers(other -> other.server.getAddress().getEndpoint().equals(endpoint));
      for (Health rival : rivals.subList(0, rivals.size() - 1)) {
        environment.reachProbe("liveness.restarted");
        recoveries.fenceServer(rival.server, "it restarted");
      }
    }
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    Health health = healthByIncarnation.get(session.getIncarnation());
    if (health == null) {
      return;
    }
    health.lastMessageNanos = session.getLastMessageNanos();
    if (heartbeat.getLogStallMillis() < unresponsiveTimeout.toMillis() / 2) {
      health.isStalled = false;
      health.storeWorkedNanos = null;
    } else if (!health.isStalled) {
      // Only a sync that succeeds tells a fault of this server from an outage of the file store.
      health.isStalled = true;
      log.appendBarrier();
      log.runWhenDurable(
          () ->
              health.storeWorkedNanos = health.isStalled ? environment.getMonotonicNanos() : null);
    }
  }

  @Override
  public void onSessionLost(ServerSession session) {
    Health health = healthByIncarnation.get(session.getIncarnation());
    if (health != null) {
      startPortChecks(health);
    }
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    healthByIncarnation.remove(server.getIncarnation());
  }

  /** A server that this term has not heard from may have been silent during the takeover too. */
  private long measureSilence(Health health, long now) {
    long observedNanos = now - observingSinceNanos;
    return health.lastMessageNanos == null
        ? observedNanos + silenceNanos / 2
        : Math.min(observedNanos, now - health.lastMessageNanos);
  }

  /** A single server is never a majority: there is no mass failure to guard against. */
  private boolean isMajority(List<Health> servers) {
    return servers.size() > 1 && 2 * servers.size() > healthByIncarnation.size();
  }

  private List<Health> selectServers(Predicate<Health> condition) {
    return healthByIncarnation.values().stream().filter(condition).toList();
  }

  private void fenceServer(Health health, String probe, String reason) {
    environment.reachProbe(probe);
    recoveries.fenceServer(health.server, reason);
  }

  private void startPortChecks(Health health) {
    if (!health.isCheckingPort) {
      checkPort(health, MIN_PORT_CHECK_DELAY);
    }
  }

  /** Repeats, because a dying process may close its streams before its listening socket. */
  private void checkPort(Health health, Duration retryDelay) {
    health.isCheckingPort = isDisconnected(health);
    if (!health.isCheckingPort) {
      return;
    }
    transport
        .checkConnectionRefused(health.server.getAddress().getEndpoint(), PORT_CHECK_TIMEOUT)
        .exceptionally(failure -> false)
        .thenAccept(
            isRefused -> loop.execute(() -> handlePortCheck(health, isRefused, retryDelay)));
  }

  private void handlePortCheck(Health health, boolean isRefused, Duration retryDelay) {
    if (isRefused && isDisconnected(health)) {
      environment.reachProbe("liveness.port-refused");
      recoveries.fenceServer(health.server, "its process exited");
    } else {
      Duration nextDelay =
          retryDelay.compareTo(heartbeatInterval) < 0 ? retryDelay.multipliedBy(2) : retryDelay;
      loop.schedule(retryDelay, () -> checkPort(health, nextDelay));
    }
  }

  private boolean isDisconnected(Health health) {
    return health.server.isLive() && sessions.findSession(health.server.getIncarnation()) == null;
  }
}
