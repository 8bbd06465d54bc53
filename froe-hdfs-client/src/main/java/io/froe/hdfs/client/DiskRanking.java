package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the DataNodes whose reported sync delay is an outlier. If most disks are slow, the cause is
 * the load, and none counts as slow. Thread-safe.
 */
final class DiskRanking {
  private static final int OUTLIER_FACTOR = 4;

  /** An older report does not count for the median. */
  private static final long PEER_REPORT_LIFETIME_NANOS = SECONDS.toNanos(10);

  private record Report(long delayNanos, long receivedNanos) {}

  private final long minSlowDelayNanos;
  private final Map<String, Report> reportsByAddress = new ConcurrentHashMap<>();

  DiskRanking(Duration minSlowDelay) {
    minSlowDelayNanos = minSlowDelay.toNanos();
  }

  /** Replaces the report of {@code address}. A null {@code syncDelay} removes it. */
  void recordDelay(String address, @Nullable Duration syncDelay, long nowNanos) {
    if (syncDelay == null) {
      reportsByAddress.remove(address);
    } else {
      reportsByAddress.put(address, new Report(syncDelay.toNanos(), nowNanos));
    }
  }

  long getAgeNanos(String address, long nowNanos) {
    Report report = reportsByAddress.get(address);
    return report == null ? Long.MAX_VALUE : nowNanos - report.receivedNanos();
  }

  boolean isSlow(String address, long nowNanos) {
    Report report = reportsByAddress.get(address);
    if (report == null || report.delayNanos() < minSlowDelayNanos) {
      return false;
    }
    long[] peerDelays =
        reportsByAddress.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(address))
            .map(Map.Entry::getValue)
            .filter(peer -> nowNanos - peer.receivedNanos() < PEER_REPORT_LIFETIME_NANOS)
            .mapToLong(Report::delayNanos)
            .sorted()
            .toArray();
    return peerDelays.length == 0
        || report.delayNanos() > OUTLIER_FACTOR * peerDelays[(peerDelays.length - 1) / 2];
  }
}
