package io.froe.server.query;

import com.google.rpc.Code;
import io.froe.client.ClientSettings;
import io.froe.protocol.RangeWork;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemorySettings;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.storage.range.context.WorkTracker;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory reservation, the processor share and the deadline of one call. Closing it stops the
 * call's work. Thread-safe.
 */
final class QueryLimits implements QueryMeter.Limits, AutoCloseable {
  // From either amount, the query is a suspect if this server dies.
  private static final long COSTLY_BYTES = 8 << 20;
  private static final long COSTLY_STEP_COUNT = 1 << 22;

  private final Environment environment;
  private final WorkTracker workTracker;
  private final QueryScheduler.CallExecutor executor;
  private final MemoryBudget budget;
  private final LongSupplier deadlineSupplier;
  private final long timeoutNanos;
  private volatile Runnable reclaimer = () -> {};
  private volatile long deadlineNanos;
  private volatile boolean isCallDeadline;
  private volatile boolean isClosed;

  // Confined to the call's current task. The text is null once the merge is tracked.
  private @Nullable String untrackedText;
  private long meteredBytes;
  private long totalStepCount;

  // Guarded by this.
  private WorkTracker.@Nullable Attempt merge;
  private long reservedBytes;
  private long peakBytes;

  QueryLimits(QueryContext context, MemoryBudget budget, LongSupplier deadlineSupplier) {
    environment = context.environment();
    workTracker = context.workTracker();
    executor = context.scheduler().createCallExecutor();
    timeoutNanos = context.settings().get(ClientSettings.TIMEOUT).toNanos();
    this.budget = budget;
    this.deadlineSupplier = deadlineSupplier;
  }

  /** Returns the executor for all parsing, planning and merging of the call. */
  Executor getExecutor() {
    return executor;
  }

  void setQueryText(String text) {
    untrackedText = text;
  }

  /** Sets what frees optional memory of the call, on its current task, before a refusal. */
  void setReclaimer(Runnable reclaimer) {
    this.reclaimer = reclaimer;
  }

  /** Starts the timeout of one page or one computation, and returns its monotonic deadline. */
  long renewDeadline() {
    checkOpen();
    long startNanos = environment.getMonotonicNanos();
    deadlineNanos = deadlineSupplier.getAsLong();
    isCallDeadline = deadlineNanos - startNanos < timeoutNanos;
    return deadlineNanos;
  }

  @Override
  public void consumeSteps(long stepCount) {
    checkOpen();
    if (environment.getMonotonicNanos() - deadlineNanos >= 0) {
      // Clients repeat a call after DEADLINE_EXCEEDED, and each would compute as long.
      throw isCallDeadline
          ? new QueryException(Code.DEADLINE_EXCEEDED, "the query has exceeded its call's deadline")
          : new QueryException(
              Code.RESOURCE_EXHAUSTED,
              "the query has computed for "
                  + ClientSettings.TIMEOUT.key()
                  + " without reading a page");
    }
    totalStepCount += stepCount;
    trackIfCostly();
    executor.consumeSteps(stepCount);
  }

  @Override
  public void reserveBytes(long byteCount) {
    if (!tryReserveBytes(byteCount)) {
      reclaimer.run();
      reserveOrThrow(byteCount);
    }
    meteredBytes += byteCount;
    trackIfCostly();
  }

  /** Tells the coordinator of a costly query before it goes on, and refuses an isolated one. */
  private void trackIfCostly() {
    if (untrackedText == null
        || (meteredBytes < Math.min(COSTLY_BYTES, budget.getMaxBytes() / 2)
            && totalStepCount < COSTLY_STEP_COUNT)) {
      return;
    }
    RangeWork work = WorkTracker.createQueryWork(untrackedText);
    untrackedText = null;
    synchronized (this) {
      checkOpen();
      merge = workTracker.startMerge(work);
    }
    if (!workTracker.admitMerge(work)) {
      throw new QueryException(
          Code.FAILED_PRECONDITION,
          "the request with "
              + work.getDetail()
              + " is isolated, because successive servers died while they merged it; see `froe admin release`");
    }
    environment.reachProbe("query.merge-tracked");
  }

  /** A success clears the query's failures. */
  synchronized void endMerge(boolean isSuccess) {
    if (merge != null) {
      merge.endAttempt(isSuccess);
      merge = null;
    }
  }

  synchronized boolean tryReserveBytes(long byteCount) {
    checkOpen();
    if (reservedBytes + byteCount > budget.getMaxBytes() || !budget.tryReserveBytes(byteCount)) {
      return false;
    }
    reservedBytes += byteCount;
    peakBytes = Math.max(peakBytes, reservedBytes);
    return true;
  }

  /** Like {@link #reserveBytes}, but for any thread, and without the reclaimer. */
  synchronized void reserveOrThrow(long byteCount) {
    if (tryReserveBytes(byteCount)) {
      return;
    }
    String settingKey = MemorySettings.QUERY_FRACTION.key();
    if (reservedBytes + byteCount > budget.getMaxBytes()) {
      throw new QueryException(
          Code.RESOURCE_EXHAUSTED,
          "the query needs more than the "
              + budget.getMaxBytes()
              + " bytes of "
              + settingKey
              + "; use fewer groups, smaller rows, or a LIMIT with ORDER BY");
    }
    throw new QueryException(
        Code.UNAVAILABLE,
        "the server lacks memory for the query now: " + budget + "; see " + settingKey);
  }

  synchronized void releaseBytes(long byteCount) {
    if (!isClosed) {
      budget.releaseBytes(byteCount);
      reservedBytes -= byteCount;
    }
  }

  long getAvailableBytes() {
    return budget.getLimitBytes() - budget.getUsedBytes();
  }

  synchronized long getPeakBytes() {
    return peakBytes;
  }

  @Override
  public synchronized void close() {
    endMerge(/* isSuccess= */ false);
    releaseBytes(reservedBytes);
    isClosed = true;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new QueryException(Code.CANCELLED, "the call has ended");
    }
  }
}
