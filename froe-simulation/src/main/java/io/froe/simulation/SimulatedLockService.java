package io.froe.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Settings;
import io.froe.runtime.failover.FailoverPolicy;
import io.froe.runtime.failover.LeaderMonitor;
import io.froe.runtime.lock.LockService;
import io.froe.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A model of ZooKeeper: sessions that expire after silence, ephemeral locks and an election queue.
 *
 * <p>A crashed process keeps its lock until its session expires. A process that is cut off gets no
 * notification of the changes that it misses, so an isolated coordinator still believes that it is
 * elected. Confined to the simulation.
 */
public final class SimulatedLockService {
  private static final Duration TICK = Duration.ofMillis(100);

  private final Simulation simulation;
  private final long sessionTimeoutNanos;
  private final List<Session> sessions = new ArrayList<>();
  private final List<Session> electionQueue = new ArrayList<>();
  private final Set<String> unreachableHosts = new HashSet<>();
  private final Map<String, Duration> notificationDelaysByHost = new HashMap<>();
  private Set<Long> lockedIncarnations = Set.of();
  private boolean isAvailable = true;
  private long hangDetectionNanos = Long.MIN_VALUE;

  public SimulatedLockService(Simulation simulation, Duration sessionTimeout) {
    this.simulation = simulation;
    this.sessionTimeoutNanos = sessionTimeout.toNanos();
    simulation.schedule(TICK, this::runTick);
  }

  /** Opens the session of {@code process}. */
  public LockService connect(SimulatedProcess process) {
    Session session = new Session(process);
    sessions.add(session);
    return session;
  }

  /**
   * Opens the session of a candidate that, like a real one, replaces a leader in which the {@link
   * FailoverPolicy} finds a fault. The ZooKeeper endpoints of {@code settings} are its witnesses.
   */
  public LockService connectWithFailover(
      SimulatedProcess process, Transport transport, Settings settings) {
    Session session = new Session(process);
    session.monitorFactory =
        leader ->
            new LeaderMonitor(
                new SimulatedPortProber(process, transport),
                leader,
                settings,
                new FailoverPolicy(settings, leader),
                policy -> session.scheduleUpdate());
    sessions.add(session);
    return session;
  }

  /** While unavailable, no session expires and no change is reported. */
  public void setAvailable(boolean isServiceAvailable) {
    simulation.writeTrace(() -> "lock service available=" + isServiceAvailable);
    isAvailable = isServiceAvailable;
  }

  /** Becomes unavailable, which the clients notice only after {@code detectionDelay}. */
  public void startHang(Duration detectionDelay) {
    setAvailable(false);
    hangDetectionNanos = simulation.getNowNanos() + detectionDelay.toNanos();
  }

  public void setHostReachable(String host, boolean isReachable) {
    simulation.writeTrace(() -> "lock service reachable=" + isReachable + " from " + host);
    if (isReachable) {
      unreachableHosts.remove(host);
    } else {
      unreachableHosts.add(host);
    }
  }

  /** Delays all notifications to the host's processes, as a lagging follower does. */
  public void setNotificationDelay(String host, Duration delay) {
    notificationDelaysByHost.put(host, delay);
  }

  /** Expires the session of {@code process}, which opens a new one within a second. */
  public void expireSession(SimulatedProcess process) {
    sessions.stream().filter(session -> session.process == process).forEach(Session::expire);
  }

  /** Deletes all state, as a restart with an empty disk does. */
  public void wipe() {
    sessions.forEach(Session::expire);
  }

  /** Returns the process at the head of the election queue, which may have crashed. */
  public @Nullable SimulatedProcess getElectedProcess() {
    return electionQueue.isEmpty() ? null : electionQueue.get(0).process;
  }

  private void runTick() {
    updateSessions();
    simulation.schedule(TICK, this::runTick);
  }

  private void updateSessions() {
    sessions.forEach(Session::updateLiveness);
    sessions.forEach(Session::replaceFaultyLeader);
    sessions.removeIf(session -> session.isExpired && !session.process.isAlive());
    Set<Long> incarnations = new TreeSet<>();
    sessions.forEach(session -> incarnations.addAll(session.heldLocks));
    if (!incarnations.equals(lockedIncarnations)) {
      lockedIncarnations = ImmutableSortedSet.copyOf(incarnations);
    }
    for (Session session : sessions) {
      session.watches.forEach(Watch::notifyChange);
      session.completeRefreshes();
    }
  }

  private final class Session implements LockService {
    private final SimulatedProcess process;
    private final Set<Long> requestedLocks = new TreeSet<>();
    private final Set<Long> heldLocks = new TreeSet<>();
    private final List<Watch<?>> watches = new ArrayList<>();
    private final List<CompletableFuture<Void>> pendingRefreshes = new ArrayList<>();
    private @Nullable String candidateEndpoint;
    private @Nullable Function<String, LeaderMonitor> monitorFactory;
    private @Nullable LeaderMonitor monitor;
    private @Nullable Session monitoredLeader;
    private long lastContactNanos = simulation.getNowNanos();
    private long lastMonitorCheckNanos;
    private long reconnectTimeNanos;
    private long lastDeliveryNanos;
    private boolean isExpired;

    Session(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public void holdServerLock(long incarnation) {
      requestedLocks.add(incarnation);
      scheduleUpdate();
    }

    @Override
    public Cancellable watchServerLocks(Consumer<Optional<Set<Long>>> listener) {
      return addWatch(null, this::findLockHolders, listener);
    }

    @Override
    public void joinElection(String endpoint, Consumer<Boolean> leadershipListener) {
      candidateEndpoint = endpoint;
      addWatch(false, this::findLeadership, leadershipListener);
    }

    @Override
    public CompletableFuture<Void> refreshElection() {
      CompletableFuture<Void> refresh = new CompletableFuture<>();
      pendingRefreshes.add(refresh);
      completeRefreshes();
      return refresh;
    }

    @Override
    public void yieldLeadership() {
      if (isConnected() && electionQueue.remove(this)) {
        electionQueue.add(this);
        scheduleUpdate();
      }
    }

    @Override
    public Cancellable watchCoordinator(Consumer<String> endpointListener) {
      return addWatch(
          null,
          () ->
              isConnected() && !electionQueue.isEmpty()
                  ? electionQueue.get(0).candidateEndpoint
                  : null,
          endpointListener);
    }

    private void completeRefreshes() {
      if (isConnected()) {
        pendingRefreshes.forEach(refresh -> refresh.complete(null));
        pendingRefreshes.clear();
      }
    }

    private Optional<Set<Long>> findLockHolders() {
      return isConnected() || simulation.getNowNanos() < hangDetectionNanos
          ? Optional.of(lockedIncarnations)
          : Optional.empty();
    }

    private @Nullable Boolean findLeadership() {
      if (isReachable()) {
        return electionQueue.indexOf(this) == 0;
      }
      // The only standby replaces a silent leader without the lock service.
      boolean replacesLeader =
          monitor != null
              && monitor.hasLostHost()
              && electionQueue.size() == 2
              && simulation.getNowNanos() - lastMonitorCheckNanos < sessionTimeoutNanos;
      return replacesLeader ? Boolean.TRUE : null;
    }

    private <T> Cancellable addWatch(
        @Nullable T initialValue, Supplier<@Nullable T> source, Consumer<T> listener) {
      Watch<T> watch = new Watch<>(this, initialValue, source, listener);
      watches.add(watch);
      scheduleUpdate();
      return () -> watch.isCancelled = watches.remove(watch) || watch.isCancelled;
    }

    private void scheduleUpdate() {
      simulation.schedule(Duration.ofMillis(2), SimulatedLockService.this::updateSessions);
    }

    private boolean isReachable() {
      return isAvailable && !unreachableHosts.contains(process.getHost());
    }

    private boolean isConnected() {
      return isReachable() && !isExpired;
    }

    private void updateLiveness() {
      long now = simulation.getNowNanos();
      if (isReachable() && process.isAlive() && !process.isPaused() && now >= reconnectTimeNanos) {
        lastContactNanos = now;
        isExpired = false;
        heldLocks.addAll(requestedLocks);
        if (candidateEndpoint != null && !electionQueue.contains(this)) {
          electionQueue.add(this);
        }
      } else if (!isAvailable) {
        lastContactNanos = now;
      } else if (!isExpired && now - lastContactNanos > sessionTimeoutNanos) {
        expire();
      }
    }

    private void replaceFaultyLeader() {
      if (monitorFactory == null
          || !isConnected()
          || !process.isAlive()
          || process.isPaused()
          || !electionQueue.contains(this)) {
        return;
      }
      lastMonitorCheckNanos = simulation.getNowNanos();
      Session leader = electionQueue.get(0);
      if (leader != monitoredLeader) {
        if (monitor != null) {
          monitor.close();
        }
        monitoredLeader = leader;
        monitor =
            leader == this ? null : monitorFactory.apply(requireNonNull(leader.candidateEndpoint));
      }
      if (monitor != null && monitor.findFault().isPresent()) {
        simulation.countProbe("election.leader-replaced");
        electionQueue.removeAll(List.of(leader, this));
        electionQueue.add(0, this);
        electionQueue.add(leader);
      }
    }

    private void expire() {
      simulation.writeTrace(() -> "lock session of " + process + " expired");
      isExpired = true;
      heldLocks.clear();
      electionQueue.remove(this);
      reconnectTimeNanos =
          simulation.getNowNanos() + simulation.drawLogUniform(10_000_000, 1_000_000_000);
    }

    /** Delivers in order, whatever the delays are. */
    private void deliver(Runnable notification) {
      long now = simulation.getNowNanos();
      Duration delay = notificationDelaysByHost.getOrDefault(process.getHost(), Duration.ZERO);
      long latency = delay.toNanos() + simulation.drawLogUniform(200_000, 5_000_000);
      lastDeliveryNanos = Math.max(lastDeliveryNanos, now + latency);
      // On the virtual clock: the timers of a process whose clock drifts would change the order.
      simulation.scheduler.scheduleCallback(process, lastDeliveryNanos - now, notification);
    }
  }

  /** Reports each change of a value. A null value is unknown, and is not reported. */
  private static final class Watch<T> {
    private final Session session;
    private final Supplier<@Nullable T> source;
    private final Consumer<T> listener;
    private @Nullable T lastValue;
    private boolean isCancelled;

    Watch(
        Session session,
        @Nullable T initialValue,
        Supplier<@Nullable T> source,
        Consumer<T> listener) {
      this.session = session;
      this.lastValue = initialValue;
      this.source = source;
      this.listener = listener;
    }

    void notifyChange() {
      T value = source.get();
      if (value != null && !value.equals(lastValue)) {
        lastValue = value;
        session.deliver(
            () -> {
              if (!isCancelled) {
                listener.accept(value);
              }
            });
      }
    }
  }
}
