package io.froe.runtime.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Limits the rate at which costly requests use memory. Their collections and their log records
 * stall every other request of the server, which no thread priority prevents.
 *
 * <p>While one table uses the server, the limit only prevents full collections. While several do,
 * it is {@link MemorySettings#COSTLY_WORK_FRACTION}. Thread-safe.
 */
public final class WorkPacer {
  /** G1 frees most large arrays only in a concurrent cycle, which a higher rate outruns. */
  private static final double SINGLE_TABLE_FRACTION = 0.5;

  /** A request that waits for one other, on its forwarder and its owner, stays within 10 s. */
  private static final long MAX_CHARGE_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long SHARING_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long BUSY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MIN_SWITCH_NANOS = Duration.ofMillis(100).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();

  private record TableSwitch(long tableId, long previousTableId, long nanos) {}

  private final Environment environment;
  private final MemoryPlan plan;

  // A race between two switches only loses a sample.
  private volatile TableSwitch lastSwitch;
  private volatile long sharedUntilNanos;
  private volatile long busyUntilNanos;

  @GuardedBy("this")
  private long nextTurnNanos;

  WorkPacer(Environment environment, MemoryPlan plan) {
    this.environment = environment;
    this.plan = plan;
    nextTurnNanos = environment.getMonotonicNanos();
    sharedUntilNanos = nextTurnNanos;
    busyUntilNanos = nextTurnNanos;
    lastSwitch = new TableSwitch(0, 0, nextTurnNanos - MIN_SWITCH_NANOS);
  }

  /** Notes a request. Two changes of the table within 20 s make the server a shared one. */
  public void recordRequest(long tableId) {
    TableSwitch last = lastSwitch;
    if (tableId == last.tableId) {
      return;
    }
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - last.nanos >= MIN_SWITCH_NANOS) {
      lastSwitch = new TableSwitch(tableId, last.tableId, nowNanos);
      if (last.previousTableId != 0) {
        sharedUntilNanos = last.nanos + SHARING_NANOS;
      }
    }
  }

  /** Returns whether requests have recently alternated between tables. */
  public boolean isShared() {
    return sharedUntilNanos - environment.getMonotonicNanos() > 0;
  }

  /** Returns whether a request that reserves {@code byteCount} is costly by its size alone. */
  public boolean isCostly(long byteCount) {
    return byteCount > Math.min(16 << 20, plan.getHeapBytes() / 64);
  }

  /** Returns whether costly work was charged recently enough to still cause collections. */
  public boolean hasRecentWork() {
    return busyUntilNanos - environment.getMonotonicNanos() > 0;
  }

  /** Postpones the next turn by the time that {@code byteCount} takes at the current limit. */
  public synchronized void chargeBytes(long byteCount) {
    busyUntilNanos = environment.getMonotonicNanos() + BUSY_NANOS;
    double fraction =
        isShared()
            ? plan.getCostlyWorkFraction()
            : Math.max(SINGLE_TABLE_FRACTION, plan.getCostlyWorkFraction());
    nextTurnNanos =
        getTurnNanos()
            + Math.min(
                MAX_CHARGE_NANOS, (long) (1e9 * byteCount / (fraction * plan.getHeapBytes())));
  }

  /** Blocks for the time of the earlier charges, or returns false once {@code isAbandoned}. */
  public boolean awaitTurn(BooleanSupplier isAbandoned) {
    long turnNanos = getTurnNanos();
    for (long delayNanos; (delayNanos = turnNanos - environment.getMonotonicNanos()) > 0; ) {
      if (isAbandoned.getAsBoolean()) {
        return false;
      }
      environment.reachProbe("api.pace-costly-work");
      environment.sleep(Duration.ofNanos(Math.min(delayNanos, POLL_NANOS)));
    }
    return true;
  }

  private synchronized long getTurnNanos() {
    long nowNanos = environment.getMonotonicNanos();
    return nowNanos + Math.max(0, nextTurnNanos - nowNanos);
  }
}
