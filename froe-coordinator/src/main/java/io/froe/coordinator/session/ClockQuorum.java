package io.froe.coordinator.session;

import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.util.OptionalLong;

/**
 * Finds the time on which the clocks of most servers agree. Missing servers count too, so that the
 * first machine to boot does not decide alone. Their number is in the catalog, so that a takeover
 * keeps it. Confined to the event loop.
 */
final class ClockQuorum {
  private final Environment environment;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final long maxSpreadMicros;
  private final long absenceTimeoutNanos;
  private long lastCompleteNanos;
  private OptionalLong disagreementStartNanos = OptionalLong.empty();

  ClockQuorum(Environment environment, Settings settings, CatalogLog log, SessionManager sessions) {
    this.environment = environment;
    this.log = log;
    this.sessions = sessions;
    maxSpreadMicros = settings.get(ClockSettings.MAX_OFFSET).toNanos() / 1000;
    absenceTimeoutNanos = settings.get(ClockSettings.ABSENCE_TIMEOUT).toNanos();
    lastCompleteNanos = environment.getMonotonicNanos();
  }

  /**
   * Returns the latest time that such a majority has reached, minus the monotonic time; empty while
   * most servers are missing or disagree.
   */
  OptionalLong findOffsetMicros(OptionalLong previousMicros) {
    updateExpectedCount();
    int majority = log.getCatalog().getExpectedServerCount() / 2 + 1;
    // Each heartbeat of a new term asks, until a majority has reported.
    if (sessions.getReportedClockCount() < majority) {
      return OptionalLong.empty();
    }
    long[] offsets =
        sessions.getSessions().stream()
            .filter(ServerSession::hasReportedClock)
            .mapToLong(ServerSession::getClockOffsetMicros)
            .sorted()
            .toArray();
    for (int index = offsets.length - majority; index >= 0; index--) {
      if (offsets[index + majority - 1] - offsets[index] <= maxSpreadMicros) {
        return majority > 1 || isConfirmed(offsets[index], previousMicros)
            ? OptionalLong.of(offsets[index])
            : OptionalLong.empty();
      }
    }
    return OptionalLong.empty();
  }

  /**
   * One server alone needs this coordinator's clock or the previous time to agree. Without a
   * previous time, it decides after the absence timeout.
   */
  private boolean isConfirmed(long offsetMicros, OptionalLong previousMicros) {
    long nowNanos = environment.getMonotonicNanos();
    if (Math.abs(nowNanos / 1000 + offsetMicros - environment.getWallMicros()) <= maxSpreadMicros) {
      return true;
    }
    if (previousMicros.isPresent()) {
      return Math.abs(offsetMicros - previousMicros.getAsLong()) <= maxSpreadMicros;
    }
    disagreementStartNanos = OptionalLong.of(disagreementStartNanos.orElse(nowNanos));
    return nowNanos - disagreementStartNanos.getAsLong() > absenceTimeoutNanos;
  }

  /** Call it when a session opens, so that the count is durable with the registration. */
  void updateExpectedCount() {
    // A server that lost its power can have its old session beside its new one.
    int count = sessions.getEndpointCount();
    int expectedCount = log.getCatalog().getExpectedServerCount();
    long nowNanos = environment.getMonotonicNanos();
    // The absence counts only while a server runs, so that the first to boot also waits.
    if (count == 0) {
      lastCompleteNanos = nowNanos;
    } else if (count >= expectedCount || nowNanos - lastCompleteNanos > absenceTimeoutNanos) {
      lastCompleteNanos = nowNanos;
      if (count != expectedCount) {
        log.appendRecord(CatalogRecord.newBuilder().setExpectedServerCount(count));
      }
    }
  }
}
