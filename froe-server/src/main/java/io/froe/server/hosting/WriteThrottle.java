package io.froe.server.hosting;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.RangeSettings;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Says when syncs, flushes or compactions are too far behind for new writes. Thread-safe. */
final class WriteThrottle {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_BYPASSING_WRITE_BYTES = 32 << 10;

  private final Environment environment;
  private final RangeContext context;
  private final LogBacklog backlog;
  private final MaintenanceScheduler scheduler;
  private final MemoryBudget memtableBudget;
  private final long maxBufferedBytes;
  private final int maxFileCount;
  private @Nullable CompletableFuture<Void> capacity;
  private long bypassedBytes;

  WriteThrottle(
      Environment environment,
      Settings settings,
      RangeContext context,
      LogBacklog backlog,
      MaintenanceScheduler scheduler) {
    this.environment = environment;
    this.context = context;
    this.backlog = backlog;
    this.scheduler = scheduler;
    memtableBudget = context.getMemoryPool().getBudget(MemoryUse.MEMTABLES);
    maxBufferedBytes = context.getMemoryPool().getPlan().getMaxBytes(MemoryUse.LOG_BUFFER);
    maxFileCount = settings.get(RangeSettings.COMPACTION_THROTTLE_FILES);
    Gauge.builder(
            "froe.compaction.throttle.ratio",
            () -> (double) scheduler.getLargestFileCount() / maxFileCount)
        .register(environment.getMeterRegistry());
  }

  boolean isOverloaded() {
    return memtableBudget.isExceeded()
        || context.getLog().getBufferedBytes() > maxBufferedBytes
        || hasTooManyFiles();
  }

  /**
   * Returns whether a write of {@code heapBytes} may pass although the server is overloaded. One
   * large write can fill the memory alone, so small ones have an allowance for each overload.
   */
  synchronized boolean tryBypass(long heapBytes) {
    if (heapBytes > MAX_BYPASSING_WRITE_BYTES
        || bypassedBytes + heapBytes > maxBufferedBytes / 8
        || hasTooManyFiles()) {
      return false;
    }
    bypassedBytes += awaitCapacity().isDone() ? 0 : heapBytes;
    return true;
  }

  private boolean hasTooManyFiles() {
    return backlog.getBacklogBytes() > backlog.getThrottleBytes()
        || scheduler.getLargestFileCount() >= maxFileCount;
  }

  String describeOverload() {
    if (memtableBudget.isExceeded()) {
      return "its flushes are behind, and " + memtableBudget;
    }
    if (backlog.getBacklogBytes() > backlog.getThrottleBytes()) {
      return "its flushes are behind, and backlogBytes=%d exceed limitBytes=%d"
          .formatted(backlog.getBacklogBytes(), backlog.getThrottleBytes());
    }
    if (scheduler.getLargestFileCount() >= maxFileCount) {
      return "its compactions are behind, and a range has fileCount=%d of maxFileCount=%d"
          .formatted(scheduler.getLargestFileCount(), maxFileCount);
    }
    return "its log is behind, with unsyncedBytes=%d of limitBytes=%d"
        .formatted(context.getLog().getBufferedBytes(), maxBufferedBytes);
  }

  synchronized CompletableFuture<Void> awaitCapacity() {
    if (!isOverloaded()) {
      return CompletableFuture.completedFuture(null);
    }
    if (capacity == null) {
      environment.reachProbe("hosting.throttled");
      capacity = new CompletableFuture<>();
      pollCapacity(capacity);
    }
    return capacity;
  }

  private void pollCapacity(CompletableFuture<Void> future) {
    environment.schedule(
        POLL_INTERVAL,
        () -> {
          if (isOverloaded()) {
            pollCapacity(future);
            return;
          }
          synchronized (this) {
            capacity = null;
            bypassedBytes = 0;
          }
          future.complete(null);
        });
  }
}
