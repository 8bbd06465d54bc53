package io.froe.storage.logsplit;

import io.froe.runtime.Environment;
import io.froe.runtime.RetentionClock;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.range.context.TokenMemory;
import io.froe.storage.token.TokenTable;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * The memory of all replays on one server, until their ranges take it over.
 *
 * <p>A thread that adds blocks calls {@link #enforceBudget} after each. Over the budget it writes
 * the largest segment to an SSTable, so that no block is fetched twice and the backlog may be of
 * any size. Thread-safe.
 */
public final class ReplayMemory {

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private static final int MAX_UNLIMITED_DIGEST_BYTES = 16 << 10;

  private final Environment environment;
  private final MemoryBudget budget;
  private final Duration retryDelay;
  private final MemoryBudget tokenBudget;
  private final Duration tokenWindow;
  private final RetentionClock tokenClock;
  private final LongSupplier clockMicros;

  private final long maxSegmentBytes;

  private final Set<RunAssembler> assemblers = new LinkedHashSet<>();

  public ReplayMemory(
      Environment environment, Settings settings, MemoryPool memory, LongSupplier clockMicros) {
    this.environment = environment;
    this.clockMicros = clockMicros;
    tokenClock = new RetentionClock(environment, environment.getWallMicros());
    tokenWindow = settings.get(RangeSettings.TOKEN_WINDOW);
    tokenBudget = memory.getBudget(MemoryUse.TOKENS);
    budget = memory.getBudget(MemoryUse.REPLAYS);
    retryDelay = settings.get(SplitSettings.RETRY_DELAY);

    // Small enough that several threads can write segments of a single range at once.
    maxSegmentBytes = budget.getMaxBytes() / 16;
  }

  /** From now on, spills segments for a reservation that flushes cannot make room for. */
  public void yieldToDemand(MemoryPool memory) {
    Executor executor = environment.createExecutor("replay-spill", 1);
    AtomicBoolean isQueued = new AtomicBoolean();
    memory.addDemandListener(
        () -> {
          if (budget.getUsedBytes() > 0
              && memory.isDemandBeyondFlushes()
              && !isQueued.getAndSet(true)) {
            executor.execute(
                () -> {
                  Optional<RunAssembler> largest =
                      getAssemblers().stream()
                          .max(Comparator.comparingLong(RunAssembler::getLargestSegmentBytes));
                  if (largest.isPresent() && !largest.get().spillLargestSegment()) {
                    awaitSpillRetry();
                  }
                  isQueued.set(false);
                });
          }
        });
  }

  public long getUsedBytes() {
    return budget.getUsedBytes();
  }

  /** Blocks until the replays are within their budget. */
  public void enforceBudget() {
    while (budget.isExceeded()) {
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
      if (largest == null || spillableBytes <= budget.getLimitBytes() / 2) {
        environment.sleep(POLL_INTERVAL);
      } else if (!largest.spillLargestSegment()) {
        awaitSpillRetry();
      }
    }
  }

  /** Finished runs would otherwise pass the replays' guarantee on to the ranges again and again. */
  boolean canKeepFinishedRun() {
    return budget.canBorrow();
  }

  void awaitSpillRetry() {
    environment.sleep(retryDelay);
  }

  Segment createSegment() {
    return new Segment(budget.getMaxBytes() / 4);
  }

  long getMaxSegmentBytes() {
    return maxSegmentBytes;
  }

  void addUsedBytes(long byteCount) {
    budget.addUsedBytes(byteCount);
  }

  /** Tokens cannot be spilled, so they count in the budget that their range will use. */
  void addTokenBytes(long byteCount) {
    tokenBudget.addUsedBytes(byteCount);
  }

  /** Adds the unexpired part of {@code source} to the tokens of a replay, within their budget. */
  void mergeTokens(TokenTable source, TokenTable target) {
    long nowSeconds =
        TimeUnit.MICROSECONDS.toSeconds(
            Math.min(tokenClock.followTime(environment.getWallMicros()), clockMicros.getAsLong()));
    source.expireTokens(nowSeconds - tokenWindow.toSeconds());
    long previousBytes = target.getMemoryBytes();
    long headroomBytes = TokenMemory.computeHeadroomBytes(tokenBudget);
    target.mergeSaved(source, previousBytes + headroomBytes, nowSeconds);
    if (headroomBytes < 0) {
      target.getRecentWrites().limitMemory(MAX_UNLIMITED_DIGEST_BYTES);
    }
    addTokenBytes(target.getMemoryBytes() - previousBytes);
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
