package io.froe.coordinator.session;

import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Waits until every server has applied the current state or can answer no request. Confined to the
 * event loop.
 */
public final class ServerBarrier implements CatalogListener, SessionListener {
  private record Waiter(long index, Set<Long> laggingServers, Consumer<Boolean> callback) {}

  private final CatalogLog log;
  private final SessionManager sessions;
  private final Publisher publisher;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Set<Long> expiredIncarnations = new TreeSet<>();

  public ServerBarrier(CatalogLog log, SessionManager sessions, Publisher publisher) {
    this.log = log;
    this.sessions = sessions;
    this.publisher = publisher;
  }

  /**
   * Calls {@code callback} with true in an event in which the condition holds, also for servers
   * that have registered since the call, or with false at {@code timeout} after the state became
   * durable.
   */
  public void awaitServers(Duration timeout, Consumer<Boolean> callback) {
    log.appendBarrier();
    publisher.requestHeartbeats();
    Waiter waiter = new Waiter(log.getCatalog().getIndex(), new TreeSet<>(), callback);
    waiters.add(waiter);
    log.getLoop().execute(() -> checkServers(waiter));
    log.runWhenDurable(() -> log.getLoop().schedule(timeout, () -> completeWaiter(waiter, false)));
  }

  /** Returns some of the incarnations that are being waited for. */
  public List<Long> listLaggingServers() {
    return waiters.stream()
        .flatMap(waiter -> waiter.laggingServers.stream())
        .distinct()
        .limit(10)
        .toList();
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    markApplied(session.getIncarnation(), heartbeat.getAppliedIndex());
  }

  @Override
  public void onServerDead(CatalogServer server) {
    expiredIncarnations.remove(server.getIncarnation());
    markApplied(server.getIncarnation(), Long.MAX_VALUE);
  }

  /** Stops waiting for a server that answers nothing, although its log is not sealed. */
  public void markLeaseExpired(CatalogServer server) {
    expiredIncarnations.add(server.getIncarnation());
    markApplied(server.getIncarnation(), Long.MAX_VALUE);
  }

  private void markApplied(long incarnation, long appliedIndex) {
    for (Waiter waiter : waiters) {
      if (waiter.index <= appliedIndex
          && waiter.laggingServers.remove(incarnation)
          && waiter.laggingServers.isEmpty()) {
        log.getLoop().execute(() -> checkServers(waiter));
      }
    }
  }

  private void checkServers(Waiter waiter) {
    for (CatalogServer server : log.getCatalog().getServers()) {
      ServerSession session = sessions.findSession(server.getIncarnation());
      if (!server.isDead()
          && !expiredIncarnations.contains(server.getIncarnation())
          && (session == null || session.getHeartbeat().getAppliedIndex() < waiter.index)) {
        waiter.laggingServers.add(server.getIncarnation());
      }
    }
    if (waiter.laggingServers.isEmpty()) {
      completeWaiter(waiter, true);
    }
  }

  private void completeWaiter(Waiter waiter, boolean isApplied) {
    if (waiters.remove(waiter)) {
      waiter.callback.accept(isApplied);
    }
  }
}
