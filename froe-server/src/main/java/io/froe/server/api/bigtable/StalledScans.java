package io.froe.server.api.bigtable;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory of ReadRows streams that wait for their clients. When it is exhausted, the
 * streams that have waited longest are evicted, so slow clients cannot block fast ones.
 * Thread-safe.
 */
final class StalledScans {
  private final long limitBytes;

  // Guarded by this.
  private final Map<ReadRowsStream, Long> bytesByStream = new LinkedHashMap<>();
  private long totalBytes;

  StalledScans(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addStream(ReadRowsStream stream, long bytes) {
    List<ReadRowsStream> evictedStreams = new ArrayList<>(0);
    synchronized (this) {
      if (bytesByStream.putIfAbsent(stream, bytes) != null) {
        return;
      }
      totalBytes += bytes;
      Iterator<Map.Entry<ReadRowsStream, Long>> oldestFirst = bytesByStream.entrySet().iterator();
      while (totalBytes > limitBytes && bytesByStream.size() > 1) {
        Map.Entry<ReadRowsStream, Long> oldest = oldestFirst.next();
        evictedStreams.add(oldest.getKey());
        totalBytes -= oldest.getValue();
        oldestFirst.remove();
      }
    }
    evictedStreams.forEach(evicted -> evicted.evictStream(limitBytes));
  }

  synchronized void removeStream(ReadRowsStream stream) {
    Long bytes = bytesByStream.remove(stream);
    totalBytes -= bytes == null ? 0 : bytes;
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }
}
