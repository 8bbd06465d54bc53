package io.froe.server.api.stream;

import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the memory of responses that wait for their clients, by evicting those that have waited
 * longest, so that slow clients cannot block fast ones.
 *
 * <p>Even a fast client makes its stream wait for a moment after each response. Such a stream is
 * evicted only at a multiple of the limit. One large batch does not count towards that, because a
 * client cannot resume within a row. Thread-safe.
 */
public final class StalledScans {
  private static final Duration MIN_STALL = Duration.ofSeconds(1);
  private static final Duration CAPACITY_POLL_INTERVAL = Duration.ofMillis(5);
  private static final int HARD_LIMIT_FACTOR = 3;

  private final Environment environment;
  private final MemoryBudget budget;
  private final long limitBytes;

  /** What the requests of stalled streams may keep reserved, so that others are admitted. */
  private final long maxRequestBytes;

  // Guarded by this.
  private final Map<PacedStream<?>, Stall> stallsByStream = new LinkedHashMap<>();

  private long totalRequestBytes;
  private boolean isCheckScheduled;
  private long batchCount;

  private record Stall(long bytes, long requestBytes, long startNanos, long batchIndex) {}

  public StalledScans(Environment environment, MemoryPool memory) {
    this.environment = environment;
    budget = memory.getBudget(MemoryUse.UNSENT_PAGES);
    limitBytes = budget.getMaxBytes();
    maxRequestBytes = memory.getBudget(MemoryUse.REQUESTS).getMaxBytes() / 4;
  }

  /**
   * Blocks while the limit is exceeded, so that large rows are read no faster than they are sent.
   * The wait ends after a time in which a stalled stream becomes evictable.
   */
  public void awaitCapacity() {
    long deadlineNanos = environment.getMonotonicNanos() + MIN_STALL.toNanos();
    while (getTotalBytes() > limitBytes && environment.getMonotonicNanos() - deadlineNanos < 0) {
      environment.reachProbe("api.await-scan-memory");
      environment.sleep(CAPACITY_POLL_INTERVAL);
    }
  }

  /** Starts a stall of {@code stream}, which replaces its previous one. */
  void recordStall(PacedStream<?> stream, long bytes, long requestBytes) {
    synchronized (this) {
      Stall previous = stallsByStream.get(stream);
      long batchIndex = previous == null ? batchCount++ : previous.batchIndex;
      removeStream(stream);
      stallsByStream.put(
          stream, new Stall(bytes, requestBytes, environment.getMonotonicNanos(), batchIndex));
      budget.addUsedBytes(bytes);
      totalRequestBytes += requestBytes;
    }
    evictStreams();
  }

  synchronized void removeStream(PacedStream<?> stream) {
    Stall stall = stallsByStream.remove(stream);
    if (stall != null) {
      releaseStall(stall);
    }
  }

  public long getTotalBytes() {
    return budget.getUsedBytes();
  }

  private void evictStreams() {
    for (PacedStream<?> stream : takeEvictedStreams()) {
      environment.reachProbe("api.evict-stalled-scan");
      stream.failStream(
          Status.UNAVAILABLE.withDescription(
              "this scan waited longest for its client when unsent rows exceeded limitBytes="
                  + limitBytes
                  + ", or their requests maxRequestBytes="
                  + maxRequestBytes
                  + "; resume after the last complete row"));
    }
  }

  private synchronized List<PacedStream<?>> takeEvictedStreams() {
    List<PacedStream<?>> streams = new ArrayList<>(0);
    Iterator<Map.Entry<PacedStream<?>, Stall>> oldestFirst = stallsByStream.entrySet().iterator();
    while (getTotalBytes() > limitBytes && stallsByStream.size() > 1 && oldestFirst.hasNext()) {
      Map.Entry<PacedStream<?>, Stall> oldest = oldestFirst.next();
      long stallNanos = environment.getMonotonicNanos() - oldest.getValue().startNanos;
      if (stallNanos < MIN_STALL.toNanos()) {
        Stall exempt = findExemptStall();
        if (getTotalBytes() - exempt.bytes <= HARD_LIMIT_FACTOR * limitBytes) {
          scheduleCheck();
          break;
        }
        if (oldest.getValue().equals(exempt)) {
          continue;
        }
      }
      streams.add(oldest.getKey());
      releaseStall(oldest.getValue());
      oldestFirst.remove();
    }
    takeStreamsWithLargeRequests(streams);
    return streams;
  }

  private void takeStreamsWithLargeRequests(List<PacedStream<?>> streams) {
    Iterator<Map.Entry<PacedStream<?>, Stall>> oldestFirst = stallsByStream.entrySet().iterator();
    while (totalRequestBytes > maxRequestBytes) {
      Map.Entry<PacedStream<?>, Stall> oldest = oldestFirst.next();
      if (environment.getMonotonicNanos() - oldest.getValue().startNanos < MIN_STALL.toNanos()) {
        scheduleCheck();
        return;
      }
      if (oldest.getValue().requestBytes > 0) {
        streams.add(oldest.getKey());
        releaseStall(oldest.getValue());
        oldestFirst.remove();
      }
    }
  }

  private void releaseStall(Stall stall) {
    budget.releaseBytes(stall.bytes);
    totalRequestBytes -= stall.requestBytes;
  }

  /** Returns the earliest batch of at least the mean size, so that one large row always ends. */
  private Stall findExemptStall() {
    long meanBytes = getTotalBytes() / stallsByStream.size();
    return Collections.min(
        stallsByStream.values(),
        Comparator.comparing((Stall stall) -> stall.bytes < meanBytes)
            .thenComparingLong(Stall::batchIndex));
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
