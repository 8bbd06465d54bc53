package io.froe.coordinator.session;

import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.Heartbeat;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the servers that reach this coordinator but do not receive its messages, as when its host
 * drops large packets. A server's state outlasts its streams. Confined to the event loop.
 */
public final class DeliveryMonitor implements CatalogListener, SessionListener {
  private static final class DeliveryState {
    final long firstSentIndex;
    long sentIndex;
    long receivedIndex;
    long lastContactNanos;
    long stallNanos;

    DeliveryState(long firstSentIndex) {
      this.firstSentIndex = firstSentIndex;
    }
  }

  private final CatalogLog log;
  private final long maxContactIntervalNanos;
  private final Map<Long, DeliveryState> statesByIncarnation = new HashMap<>();

  public DeliveryMonitor(CatalogLog log, Duration heartbeatInterval) {
    this.log = log;
    maxContactIntervalNanos = 2 * heartbeatInterval.toNanos();
  }

  /**
   * Counts the live servers that have received none of their outstanding messages for {@code
   * timeout}. One that has received nothing in this term does not count, so that a fault that
   * affects every coordinator causes no cycle of takeovers.
   */
  public long countStalledServers(Duration timeout) {
    return statesByIncarnation.values().stream()
        .filter(state -> state.receivedIndex >= state.firstSentIndex)
        .filter(state -> state.stallNanos >= timeout.toNanos())
        .count();
  }

  void recordSentMessage(ServerSession session, long catalogIndex) {
    CatalogServer server = log.getCatalog().findServer(session.getIncarnation());
    if (server != null && server.isLive()) {
      DeliveryState state =
          statesByIncarnation.computeIfAbsent(
              session.getIncarnation(), unused -> new DeliveryState(catalogIndex));
      state.sentIndex = catalogIndex;
    }
  }

  @Override
  public void onSessionOpened(ServerSession session, boolean isFirst) {
    // Until the first message, routingIndex is the index of the registration.
    recordContact(session, session.routingIndex);
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    recordContact(session, heartbeat.getReceivedIndex());
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    statesByIncarnation.remove(server.getIncarnation());
  }

  private void recordContact(ServerSession session, long receivedIndex) {
    DeliveryState state = statesByIncarnation.get(session.getIncarnation());
    if (state == null) {
      return;
    }
    long nowNanos = session.getLastMessageNanos();
    if (receivedIndex > state.receivedIndex || receivedIndex >= state.sentIndex) {
      state.receivedIndex = receivedIndex;
      state.stallNanos = 0;
    } else if (!log.isMirrorStalled()) {
      // Excludes a server's silence, and the time for which a new stream waits for the mirror.
      state.stallNanos += Math.min(nowNanos - state.lastContactNanos, maxContactIntervalNanos);
    }
    state.lastContactNanos = nowNanos;
  }
}
