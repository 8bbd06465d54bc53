package io.froe.transport;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The evidence that the client of one connection still waits for its open calls.
 *
 * <p>A client acknowledges a ping after all that it has sent before, including its cancellations.
 * So a call that is not cancelled had not ended when the last acknowledged ping was sent. Pings
 * repeat while a call that changes anything is open. Thread-safe; no callback runs under the lock.
 */
public final class CallerLease {
  /** Differs from the payloads of gRPC's own pings. */
  public static final long PING_PAYLOAD = 0x66726f65;

  /** Shorter than the time after which deploy/haproxy.cfg leaves a silent server. */
  private static final long DURATION_NANOS = Duration.ofMillis(750).toNanos();

  private static final Duration PING_INTERVAL = Duration.ofMillis(100);

  /** The server's end of a connection. */
  public interface Connection {
    long getMonotonicNanos();

    void scheduleTask(Duration delay, Runnable task);

    /** Sends a ping. {@code ackListener} runs on the thread that delivers the calls' events. */
    void sendPing(Runnable ackListener);

    /** Returns how much longer than one round trip the last acknowledged ping took. */
    default long getPingOverheadNanos() {
      return 0;
    }
  }

  private final Connection connection;

  private volatile long confirmedNanos;
  private volatile long ageOriginNanos;
  private volatile long expiryNanos;

  // Guarded by this.
  private final Map<Runnable, Long> minConfirmedNanosByWaiter = new LinkedHashMap<>();
  private int openCallCount;
  private long lastRoundTripNanos;
  private boolean isPingUnanswered;
  private boolean isTimerScheduled;

  public CallerLease(Connection connection) {
    this.connection = connection;
    confirmedNanos = connection.getMonotonicNanos() - DURATION_NANOS;
    ageOriginNanos = confirmedNanos;
    expiryNanos = confirmedNanos;
  }

  /** Returns a monotonic time at which no call had ended that is not cancelled now. */
  public long getConfirmedNanos() {
    return confirmedNanos;
  }

  /** Returns the age of the last acknowledged ping, as if it had taken one round trip. */
  public long getAgeNanos() {
    return connection.getMonotonicNanos() - ageOriginNanos;
  }

  /** Returns the monotonic time from which the client may have repeated its calls elsewhere. */
  public long getExpiryNanos() {
    return expiryNanos;
  }

  /** Returns whether half of the lease remains. Otherwise a new call waits for a ping. */
  public boolean isFresh() {
    return isConfirmedSince(confirmedNanos, connection.getMonotonicNanos());
  }

  /** Keeps the lease renewed until {@link #removeCall}. */
  public synchronized void addCall() {
    openCallCount++;
  }

  public synchronized void removeCall() {
    openCallCount--;
  }

  /**
   * Runs {@code waiter} once half of the lease remains, and it rests on a ping that was sent at
   * most {@code maxAgeNanos} before now. Waiters run in their order.
   */
  public void runWhenConfirmed(long maxAgeNanos, Runnable waiter) {
    boolean isConfirmed;
    synchronized (this) {
      long nowNanos = connection.getMonotonicNanos();
      isConfirmed = isConfirmedSince(nowNanos - maxAgeNanos, nowNanos);
      if (!isConfirmed) {
        minConfirmedNanosByWaiter.put(waiter, nowNanos - maxAgeNanos);
      }
      renewIfDue(nowNanos);
    }
    if (isConfirmed) {
      waiter.run();
    }
  }

  /** Returns a future that completes if the client acknowledges a ping that is sent from now on. */
  public CompletableFuture<Void> confirmCaller() {
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    runWhenConfirmed(0, () -> confirmation.complete(null));
    return confirmation;
  }

  public synchronized void removeWaiter(Runnable waiter) {
    minConfirmedNanosByWaiter.remove(waiter);
  }

  private boolean isConfirmedSince(long minConfirmedNanos, long nowNanos) {
    return confirmedNanos - minConfirmedNanos >= 0 && expiryNanos - nowNanos >= DURATION_NANOS / 2;
  }

  private void renewIfDue(long nowNanos) {
    if (isPingUnanswered || openCallCount == 0) {
      return;
    }
    if (!minConfirmedNanosByWaiter.isEmpty()
        || nowNanos - confirmedNanos >= PING_INTERVAL.toNanos()) {
      isPingUnanswered = true;
      connection.sendPing(() -> handleAck(nowNanos));
    } else if (!isTimerScheduled) {
      isTimerScheduled = true;
      connection.scheduleTask(PING_INTERVAL, this::handleTimer);
    }
  }

  private synchronized void handleTimer() {
    isTimerScheduled = false;
    renewIfDue(connection.getMonotonicNanos());
  }

  private void handleAck(long sendNanos) {
    List<Runnable> confirmedWaiters = new ArrayList<>();
    synchronized (this) {
      long nowNanos = connection.getMonotonicNanos();
      long roundTripNanos = nowNanos - sendNanos;
      isPingUnanswered = false;
      confirmedNanos = sendNanos;
      ageOriginNanos = sendNanos + connection.getPingOverheadNanos();
      // A connection that is slow twice in a row needs a longer lease. One outage does not.
      expiryNanos = sendNanos + DURATION_NANOS + 2 * Math.min(roundTripNanos, lastRoundTripNanos);
      lastRoundTripNanos = roundTripNanos;
      minConfirmedNanosByWaiter.forEach(
          (waiter, minConfirmedNanos) -> {
            if (isConfirmedSince(minConfirmedNanos, nowNanos)) {
              confirmedWaiters.add(waiter);
            }
          });
      confirmedWaiters.forEach(minConfirmedNanosByWaiter::remove);
      renewIfDue(nowNanos);
    }
    confirmedWaiters.forEach(Runnable::run);
  }
}
