package io.froe.coordinator.session;

import io.froe.coordinator.catalog.Catalog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.util.OptionalLong;

/**
 * Finds the time on which the clocks of most servers agree. Missing servers count too, so that the
 * first machine to boot does not decide alone. Confined to the event loop.
 */
final class ClockQuorum {
  private final Environment environment;
  private final Catalog catalog;
  private final SessionManager sessions;
  private final long maxSpreadMicros;
  private final long absenceTimeoutNanos;
  private long expectedCount;
  private long lastCompleteNanos;

  ClockQuorum(
      Environment environment, Settings settings, Catalog catalog, SessionManager sessions) {
    this.environment = environment;
    this.catalog = catalog;
    this.sessions = sessions;
    maxSpreadMicros = settings.get(ClockSettings.MAX_OFFSET).toNanos() / 1000;
    absenceTimeoutNanos = settings.get(ClockSettings.ABSENCE_TIMEOUT).toNanos();
    updateExpectedCount();
  }

  /**
   * Returns the latest time that such a majority has reached, minus the monotonic time; empty while
   * most servers are missing or disagree.
   */
  OptionalLong findOffsetMicros() {
    updateExpectedCount();
    long[] offsets =
        sessions.getSessions().stream()
            .filter(session -> session.getHeartbeat().getWallMicros() != 0)
            .mapToLong(session -> session.wallMinusMonotonicMicros)
            .sorted()
            .toArray();
    int majority = (int) (expectedCount / 2 + 1);
    for (int index = offsets.length - majority; index >= 0; index--) {
      if (offsets[index + majority - 1] - offsets[index] <= maxSpreadMicros) {
        return OptionalLong.of(offsets[index]);
      }
    }
    return OptionalLong.empty();
  }

  private void updateExpectedCount() {
    long count =
        catalog.getServers().stream()
            .filter(server -> !server.isRetired())
            .map(server -> server.getAddress().getEndpoint())
            .distinct()
            .count();
    long nowNanos = environment.getMonotonicNanos();
    if (count >= expectedCount || nowNanos - lastCompleteNanos > absenceTimeoutNanos) {
      expectedCount = count;
      lastCompleteNanos = nowNanos;
    }
  }
}
