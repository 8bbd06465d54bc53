package io.froe.coordinator.session;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.CoordinatorMessageOrBuilder;
import io.froe.protocol.Heartbeat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the servers that reach this coordinator but do not receive its messages, as when its host
 * drops large packets. A server's state outlasts its streams. Confined to the event loop.
 */
public final class DeliveryMonitor implements CatalogListener, SessionListener {
  /** Needs full packets at every usual MTU. */
  private static final CoordinatorMessage PROBE =
      CoordinatorMessage.newBuilder().setPadding(ByteString.copyFrom(new byte[16 << 10])).build();

  private static final Duration PROBE_DELAY = Duration.ofSeconds(3);

  /** Limits the rate of takeovers under a fault that affects every coordinator. */
  private static final int INHERITED_STALL_TIMEOUT_FACTOR = 12;

  private static final class DeliveryState {
    // Whether it has received nothing in this term, and had missed messages of the previous one.
    boolean isStallInherited;
    long sentIndex;
    long receivedIndex;
    long probeIndex = Long.MAX_VALUE;
    long lastContactNanos;
    long stallNanos;
  }

  private final CatalogLog log;
  private final long maxContactIntervalNanos;
  private final long inheritedRoutingIndex;
  private final Map<Long, DeliveryState> statesByIncarnation = new TreeMap<>();
  private Set<Long> previousSuspects = Set.of();

  public DeliveryMonitor(CatalogLog log, Duration heartbeatInterval) {
    this.log = log;
    maxContactIntervalNanos = 2 * heartbeatInterval.toNanos();
    inheritedRoutingIndex = log.getCatalog().getRoutingHistory().getLastChangeIndex();
  }

  /**
   * Returns whether most servers have received none of their outstanding messages for {@code
   * timeout}, or for much longer if they missed those of the previous coordinator too.
   */
  public boolean isMajorityStalled(int serverCount, Duration timeout) {
    long stalledCount =
        statesByIncarnation.values().stream()
            .filter(
                state ->
                    state.stallNanos
                        >= timeout.toNanos()
                            * (state.isStallInherited ? INHERITED_STALL_TIMEOUT_FACTOR : 1))
            .count();
    return 2 * stalledCount > serverCount;
  }

  /**
   * Returns the duration of each server's stall, by incarnation. It is empty until half of the
   * servers have received a probe, because the fault may be this coordinator's.
   */
  public Map<Long, Duration> findServerFaults(int serverCount) {
    long probedCount =
        statesByIncarnation.values().stream()
            .filter(state -> state.receivedIndex >= state.probeIndex && !isSuspect(state))
            .count();
    return 2 * probedCount < serverCount
        ? ImmutableMap.of()
        : ImmutableMap.copyOf(
            Maps.transformValues(
                Maps.filterValues(statesByIncarnation, DeliveryMonitor::isSuspect),
                state -> Duration.ofNanos(state.stallNanos)));
  }

  /** After a server has stalled, sends each other server one large message. Call it repeatedly. */
  public void sendProbes(Publisher publisher) {
    Set<Long> suspects =
        ImmutableSet.copyOf(
            Maps.filterValues(statesByIncarnation, DeliveryMonitor::isSuspect).keySet());
    if (!previousSuspects.containsAll(suspects)) {
      statesByIncarnation.values().forEach(state -> state.probeIndex = Long.MAX_VALUE);
    }
    previousSuspects = suspects;
    if (suspects.isEmpty()) {
      return;
    }
    List<Long> incarnations =
        List.copyOf(
            Maps.filterValues(
                    statesByIncarnation,
                    state -> state.probeIndex == Long.MAX_VALUE && !isSuspect(state))
                .keySet());
    if (!incarnations.isEmpty()) {
      // Heartbeats confirm an index, so the probe needs a new one. This record changes nothing.
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setExpectedServerCount(log.getCatalog().getExpectedServerCount()));
      incarnations.forEach(incarnation -> publisher.sendHint(incarnation, PROBE));
    }
  }

  void recordSentMessage(ServerSession session, CoordinatorMessageOrBuilder message) {
    DeliveryState state = statesByIncarnation.get(session.getIncarnation());
    if (state != null) {
      state.sentIndex = message.getVersion().getIndex();
      if (!message.getPadding().isEmpty()) {
        state.probeIndex = state.sentIndex;
      }
    }
  }

  @Override
  public void onSessionOpened(ServerSession session, boolean isFirst) {
    CatalogVersion version = session.registeredVersion;
    DeliveryState state = statesByIncarnation.get(session.getIncarnation());
    if (state == null) {
      state = new DeliveryState();
      state.receivedIndex = version.getIndex();
      state.isStallInherited =
          !isFirst
              && (version.getIndex() < inheritedRoutingIndex
                  || version.getTerm() + 1 < log.getCatalog().getVersion().getTerm());
      statesByIncarnation.put(session.getIncarnation(), state);
    }
    if (version.getIndex() < state.probeIndex) {
      // The new stream does not repeat the probe.
      state.probeIndex = Long.MAX_VALUE;
    }
    recordContact(session, version.getIndex());
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    recordContact(session, heartbeat.getReceivedIndex());
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    statesByIncarnation.remove(server.getIncarnation());
  }

  private static boolean isSuspect(DeliveryState state) {
    return state.stallNanos >= PROBE_DELAY.toNanos();
  }

  private void recordContact(ServerSession session, long receivedIndex) {
    DeliveryState state = statesByIncarnation.get(session.getIncarnation());
    if (state == null) {
      return;
    }
    long nowNanos = session.getLastMessageNanos();
    if (receivedIndex > state.receivedIndex || receivedIndex >= state.sentIndex) {
      state.isStallInherited &= receivedIndex == state.receivedIndex;
      state.receivedIndex = receivedIndex;
      state.stallNanos = 0;
    } else if (!log.isMirrorStalled() && !session.stream.isAwaitingBudget()) {
      // Excludes a server's silence, and the time for which this coordinator holds a message back.
      state.stallNanos += Math.min(nowNanos - state.lastContactNanos, maxContactIntervalNanos);
    }
    state.lastContactNanos = nowNanos;
  }
}
