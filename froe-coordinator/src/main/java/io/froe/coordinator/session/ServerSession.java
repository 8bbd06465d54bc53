package io.froe.coordinator.session;

import io.froe.coordinator.catalog.CatalogServer;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.SuspensionStart;
import io.froe.protocol.VersionInterval;
import io.froe.runtime.ClockDrift;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The soft state of one server's current stream. Confined to the event loop. */
public final class ServerSession {
  private final CatalogServer server;
  private final VersionInterval supportedVersions;
  private final long openedNanos;
  final SessionStream stream;
  // That of the last message that the server received before this stream.
  final CatalogVersion registeredVersion;
  // What the next message has to carry.
  final Set<Long> changedRangeIds = new LinkedHashSet<>();
  final List<Long> revokedEpochs = new ArrayList<>();
  final CoordinatorMessage.Builder hints = CoordinatorMessage.newBuilder();
  boolean needsSnapshot = true;
  // The epochs of the registration, until the snapshot is built.
  Set<Long> registeredEpochs = Set.of();
  // The server has, or will receive, the routing at this catalog index.
  long routingIndex;
  Heartbeat heartbeat = Heartbeat.getDefaultInstance();
  long lastMessageNanos;
  long clockOffsetMicros;

  ServerSession(
      CatalogServer server,
      VersionInterval supportedVersions,
      SessionStream stream,
      CatalogVersion registeredVersion,
      long nowNanos) {
    this.server = server;
    this.supportedVersions = supportedVersions;
    this.stream = stream;
    this.registeredVersion = registeredVersion;
    routingIndex = registeredVersion.getIndex();
    openedNanos = nowNanos;
    lastMessageNanos = nowNanos;
  }

  public CatalogServer getServer() {
    return server;
  }

  public VersionInterval getSupportedVersions() {
    return supportedVersions;
  }

  public long getIncarnation() {
    return server.getIncarnation();
  }

  /** Returns the last heartbeat, without its range reports. */
  public Heartbeat getHeartbeat() {
    return heartbeat;
  }

  public boolean hasHeartbeat() {
    return !heartbeat.equals(Heartbeat.getDefaultInstance());
  }

  public boolean hasReportedClock() {
    return heartbeat.getWallMicros() != 0;
  }

  /** Returns the server's reported wall time minus this process's monotonic time. */
  public long getClockOffsetMicros() {
    return clockOffsetMicros;
  }

  /**
   * Returns readings that the server's clocks reach before this process's monotonic clock reaches
   * {@code nanos}, or null if the server has reported none.
   */
  @Nullable SuspensionStart convertToServerTime(long nanos) {
    long delayNanos = ClockDrift.subtractDrift(nanos - lastMessageNanos);
    return !heartbeat.hasMonotonicNanos()
        ? null
        : SuspensionStart.newBuilder()
            .setMonotonicNanos(heartbeat.getMonotonicNanos() + delayNanos)
            .setWallMicros(heartbeat.getWallMicros() + delayNanos / 1000)
            .build();
  }

  public long getOpenedNanos() {
    return openedNanos;
  }

  public long getLastMessageNanos() {
    return lastMessageNanos;
  }
}
