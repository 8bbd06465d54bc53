package io.froe.server.change;

import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.transport.Refusals;
import io.grpc.Status;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits ReadChangeStream calls within the memory budget of change readers. A call has no end, so
 * each refusal asks the oldest one to give up its memory, and the readers advance in turns. Free
 * memory goes to the readers in the order of their first refusals, as long as they keep calling.
 * Thread-safe.
 */
final class ChangeCallSlots {
  /** The time for which a call keeps its slot, however many others are refused. */
  private static final Duration MIN_TURN = Duration.ofSeconds(2);

  /** A refused reader has memory kept for it for this long. It may have gone to another server. */
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(2);

  /** A refused reader keeps its position for this long, which exceeds the clients' backoff. */
  private static final Duration WAITER_TIMEOUT = Duration.ofMinutes(2);

  /** At about 100 bytes each. Further readers have no position. */
  private static final int MAX_WAITER_COUNT = 4096;

  private record Waiter(long byteCount, long lastCallNanos) {}

  private final Environment environment;
  private final MemoryBudget budget;

  /** The slots that are not revoked, oldest first. */
  private final Set<Slot> slots = new LinkedHashSet<>();

  /** The refused readers, in the order of their first refusals. Guarded by {@link #slots}. */
  private final Map<Integer, Waiter> waitersByReader = new LinkedHashMap<>();

  /** The memory of one call. */
  final class Slot {
    private final long byteCount;
    private final long startNanos = environment.getMonotonicNanos();
    private volatile boolean isRevoked;

    private Slot(long byteCount) {
      this.byteCount = byteCount;
    }

    boolean isRevoked() {
      return isRevoked;
    }

    /** Must be called once. */
    void releaseSlot() {
      synchronized (slots) {
        slots.remove(this);
      }
      budget.releaseBytes(byteCount);
    }
  }

  ChangeCallSlots(Environment environment, MemoryBudget budget) {
    this.environment = environment;
    this.budget = budget;
  }

  /**
   * Returns null if the budget lacks {@code byteCount} beside the needs of earlier waiters.
   *
   * @param readerHash is the same for each call of one reader
   */
  @Nullable Slot tryAcquireSlot(int readerHash, long byteCount) {
    synchronized (slots) {
      long nowNanos = environment.getMonotonicNanos();
      if (hasTurn(readerHash, byteCount, nowNanos) && budget.tryReserveBytes(byteCount)) {
        waitersByReader.remove(readerHash);
        Slot slot = new Slot(byteCount);
        slots.add(slot);
        return slot;
      }
      if (waitersByReader.size() < MAX_WAITER_COUNT || waitersByReader.containsKey(readerHash)) {
        waitersByReader.put(readerHash, new Waiter(byteCount, nowNanos));
      }
      if (!slots.isEmpty()) {
        Slot oldest = slots.iterator().next();
        if (nowNanos - oldest.startNanos >= MIN_TURN.toNanos()) {
          oldest.isRevoked = true;
          slots.remove(oldest);
        }
      }
      return null;
    }
  }

  /** Also removes the expired waiters that it passes. */
  private boolean hasTurn(int readerHash, long byteCount, long nowNanos) {
    long freeBytes = budget.getMaxBytes() - budget.getUsedBytes() - byteCount;
    Iterator<Map.Entry<Integer, Waiter>> entries = waitersByReader.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Integer, Waiter> entry = entries.next();
      Waiter waiter = entry.getValue();
      long idleNanos = nowNanos - waiter.lastCallNanos();
      if (entry.getKey() == readerHash) {
        break;
      } else if (idleNanos > WAITER_TIMEOUT.toNanos()) {
        entries.remove();
      } else if (idleNanos <= RESERVATION_TIMEOUT.toNanos()
          && waiter.byteCount() <= budget.getMaxBytes()) {
        freeBytes -= waiter.byteCount();
        if (freeBytes < 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the status of a refused call. */
  Status createRefusal() {
    return Refusals.createOverloaded("change readers exceed " + budget);
  }
}
