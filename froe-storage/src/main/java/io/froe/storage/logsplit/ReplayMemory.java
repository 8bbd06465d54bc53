package io.froe.storage.logsplit;

import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory of all replays on one server, until their ranges take it over.
 *
 * <p>A thread that adds blocks calls {@link #enforceBudget} after each. Over the budget it writes
 * the largest segment to an SSTable, so that no block is fetched twice and the backlog may be of
 * any size. Thread-safe.
 */
public final class ReplayMemory {
  /** The part of the heap that memtables, finished runs and replays share. */
  private static final double SHARED_FRACTION = 0.6;

  /** The part of the heap that replays may use even when memtables fill the shared budget. */
  private static final double MIN_FRACTION = 0.05;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Environment environment;
  private final LongSupplier rangeMemoryBytes;
  private final Duration retryDelay;
  private final long sharedBudget;
  private final long maxBudget;
  private final long minBudget;
  private final long maxSegmentBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Set<RunAssembler> assemblers = new LinkedHashSet<>();

  /** Creates a budget that shrinks as {@code rangeMemoryBytes}, the ranges' memory, grows. */
  public ReplayMemory(Environment environment, Settings settings, LongSupplier rangeMemoryBytes) {
    this.environment = environment;
    this.rangeMemoryBytes = rangeMemoryBytes;
    retryDelay = settings.get(SplitSettings.RETRY_DELAY);
    long heapBytes = settings.get(RuntimeSettings.SERVER_MEMORY);
    sharedBudget = (long) (SHARED_FRACTION * heapBytes);
    maxBudget = (long) (settings.get(SplitSettings.REPLAY_MEMORY_FRACTION) * heapBytes);
    minBudget = Math.min(maxBudget, (long) (MIN_FRACTION * heapBytes));
    // Small enough that several threads can write segments of a single range at once.
    maxSegmentBytes = maxBudget / 16;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Blocks until the replays are within their budget. */
  public void enforceBudget() {
    while (usedBytes.get() > getBudget()) {
      RunAssembler largest = null;
      long largestBytes = 0;
      long spillableBytes = 0;
      for (RunAssembler assembler : getAssemblers()) {
        long segmentBytes = assembler.getLargestSegmentBytes();
        spillableBytes += assembler.getSpillableBytes();
        if (segmentBytes > largestBytes) {
          largest = assembler;
          largestBytes = segmentBytes;
        }
      }
      // Otherwise other threads are about to free half, and what is left would make tiny files.
      if (largest == null || spillableBytes <= getBudget() / 2) {
        environment.sleep(POLL_INTERVAL);
      } else if (!largest.spillLargestSegment()) {
        environment.sleep(retryDelay);
      }
    }
  }

  private long getBudget() {
    return Math.max(minBudget, Math.min(maxBudget, sharedBudget - rangeMemoryBytes.getAsLong()));
  }

  Segment createSegment() {
    return new Segment(maxBudget / 4);
  }

  long getMaxSegmentBytes() {
    return maxSegmentBytes;
  }

  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  synchronized void addAssembler(RunAssembler assembler) {
    assemblers.add(assembler);
  }

  synchronized void removeAssembler(RunAssembler assembler) {
    assemblers.remove(assembler);
  }

  private synchronized List<RunAssembler> getAssemblers() {
    return List.copyOf(assemblers);
  }
}
