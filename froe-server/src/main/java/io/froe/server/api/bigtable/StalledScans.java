package io.froe.server.api.bigtable;

import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory of ReadRows streams that wait for their clients, by evicting those that have
 * waited longest, so that slow clients cannot block fast ones.
 *
 * <p>Even a fast client makes its stream wait for a moment after each response. Such a stream is
 * evicted only at a multiple of the limit. Thread-safe.
 */
final class StalledScans {
  private static final Duration MIN_STALL = Duration.ofSeconds(1);
  private static final int HARD_LIMIT_FACTOR = 3;

  private final Environment environment;
  private final long limitBytes;

  // Guarded by this.
  private final Map<ReadRowsStream, Stall> stallsByStream = new LinkedHashMap<>();
  private long totalBytes;
  private boolean isCheckScheduled;

  private record Stall(long bytes, long startNanos) {}

  StalledScans(Environment environment, long limitBytes) {
    this.environment = environment;
    this.limitBytes = limitBytes;
  }

  void addStream(ReadRowsStream stream, long bytes) {
    synchronized (this) {
      stallsByStream.put(stream, new Stall(bytes, environment.getMonotonicNanos()));
      totalBytes += bytes;
    }
    evictStreams();
  }

  synchronized void removeStream(ReadRowsStream stream) {
    Stall stall = stallsByStream.remove(stream);
    totalBytes -= stall == null ? 0 : stall.bytes;
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }

  private void evictStreams() {
    takeEvictedStreams().forEach(stream -> stream.evictStream(limitBytes));
  }

  private synchronized List<ReadRowsStream> takeEvictedStreams() {
    List<ReadRowsStream> streams = new ArrayList<>(0);
    Iterator<Map.Entry<ReadRowsStream, Stall>> oldestFirst = stallsByStream.entrySet().iterator();
    while (totalBytes > limitBytes && stallsByStream.size() > 1) {
      Map.Entry<ReadRowsStream, Stall> oldest = oldestFirst.next();
      long stallNanos = environment.getMonotonicNanos() - oldest.getValue().startNanos;
      if (stallNanos < MIN_STALL.toNanos() && totalBytes <= HARD_LIMIT_FACTOR * limitBytes) {
        scheduleCheck();
        break;
      }
      streams.add(oldest.getKey());
      totalBytes -= oldest.getValue().bytes;
      oldestFirst.remove();
    }
    return streams;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      environment.schedule(
          MIN_STALL,
          () -> {
            synchronized (this) {
              isCheckScheduled = false;
            }
            evictStreams();
          });
    }
  }
}
