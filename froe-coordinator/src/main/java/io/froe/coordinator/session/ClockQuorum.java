package io.froe.coordinator.session;

import io.froe.coordinator.catalog.Catalog;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Finds the latest time that the clocks of most servers have reached. Missing servers count too, so
 * that the first machine to boot does not decide alone. Confined to the event loop.
 */
final class ClockQuorum {
  /** After this long, servers that have not returned count as removed. */
  private static final Duration ABSENCE_TIMEOUT = Duration.ofMinutes(10);

  private final Environment environment;
  private final Catalog catalog;
  private final SessionManager sessions;
  private long expectedCount;
  private long lastCompleteNanos;

  ClockQuorum(Environment environment, Catalog catalog, SessionManager sessions) {
    this.environment = environment;
    this.catalog = catalog;
    this.sessions = sessions;
    updateExpectedCount();
  }

  /** Returns that time minus the monotonic time; empty while most servers are missing. */
  OptionalLong findOffsetMicros() {
    updateExpectedCount();
    long[] offsets =
        sessions.getSessions().stream()
            .filter(session -> session.getHeartbeat().getWallMicros() != 0)
            .mapToLong(session -> session.wallMinusMonotonicMicros)
            .sorted()
            .toArray();
    int index = offsets.length - (int) (expectedCount / 2 + 1);
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(offsets[index]);
  }

  private void updateExpectedCount() {
    long count =
        catalog.getServers().stream()
            .filter(server -> !server.isRetired())
            .map(server -> server.getAddress().getEndpoint())
            .distinct()
            .count();
    long nowNanos = environment.getMonotonicNanos();
    if (count >= expectedCount || nowNanos - lastCompleteNanos > ABSENCE_TIMEOUT.toNanos()) {
      expectedCount = count;
      lastCompleteNanos = nowNanos;
    }
  }
}
