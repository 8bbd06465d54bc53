package io.froe.storage.range.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The earliest monotonic time at which the caller of an edit that is not yet visible can have got a
 * timeout. Guarded by the range lock, except {@link #mayHaveExpired}.
 */
public final class EditExpiries {
  /** An edit that expires at most this long after its predecessor shares that one's time. */
  private static final long RESOLUTION_NANOS = Duration.ofMillis(10).toNanos();

  private static final class Expiry {
    final long nanos;
    long lastCounter;

    Expiry(long nanos) {
      this.nanos = nanos;
    }
  }

  /** Ascending in both time and counter. */
  private final Deque<Expiry> expiries = new ArrayDeque<>(2);

  private volatile @Nullable Expiry firstExpiry;

  /** {@code counter} is at least that of every earlier call. */
  public void addEdit(long counter, long expiryNanos, long visibleCounter) {
    while (!expiries.isEmpty() && expiries.getLast().nanos - expiryNanos > 0) {
      expiries.removeLast();
    }
    if (expiries.isEmpty() || expiryNanos - expiries.getLast().nanos > RESOLUTION_NANOS) {
      expiries.add(new Expiry(expiryNanos));
    }
    expiries.getLast().lastCounter = counter;
    removeVisibleEdits(visibleCounter);
  }

  public void removeVisibleEdits(long visibleCounter) {
    while (!expiries.isEmpty() && expiries.getFirst().lastCounter <= visibleCounter) {
      expiries.removeFirst();
    }
    if (firstExpiry != expiries.peekFirst()) {
      firstExpiry = expiries.peekFirst();
    }
  }

  /** Returns false only if each edit that has expired at {@code nowNanos} is visible. */
  public boolean mayHaveExpired(long nowNanos) {
    Expiry first = firstExpiry;
    return first != null && nowNanos - first.nanos >= 0;
  }
}
