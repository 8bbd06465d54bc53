package io.froe.testing.history;

import java.time.Duration;
import java.util.Set;

/**
 * The time that one probe needed to write and then read its row, with retries.
 *
 * @param owners the names of the servers that the row was routed to meanwhile, earliest first
 */
public record Outage(String row, long startNanos, long endNanos, Set<String> owners) {
  public Duration getDuration() {
    return Duration.ofNanos(endNanos - startNanos);
  }

  @Override
  public String toString() {
    return String.format(
        "row=%s did not serve from %.3f s for %.3f s, owners=%s",
        row, startNanos / 1e9, (endNanos - startNanos) / 1e9, owners);
  }
}
