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
 * <p>A call that is not cancelled had not ended at the time of the last confirmation. Confirmations
 * repeat while a call that changes anything is open, and overlap on a slow connection. Thread-safe;
 * no callback runs under the lock.
 */
public final class CallerLease {
  /** Shorter than the time after which deploy/haproxy.cfg leaves a silent server. */
  public static final int DURATION_MILLIS = 750;

  private static final long DURATION_NANOS = Duration.ofMillis(DURATION_MILLIS).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Older evidence would leave little more than half of the lease. */
  private static final long MAX_EVIDENCE_AGE_NANOS = Duration.ofMillis(300).toNanos();

  private static final int MAX_PENDING_CONFIRMATIONS = 16;

  // A distant client stays confirmed between its calls, so that they wait for no ping.
  private static final long MIN_DISTANT_ROUND_TRIP_NANOS = Duration.ofMillis(5).toNanos();
  private static final long IDLE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();

  /** The server's end of a connection. */
  public interface Connection {
    long getMonotonicNanos();

    boolean isOpen();

    void scheduleTask(Duration delay, Runnable task);

    /**
     * Finds a time from {@code minConfirmedNanos} on at which the client still waited. Listeners
     * run on the thread that delivers the calls' events.
     */
    void confirmCaller(long minConfirmedNanos, ConfirmationListener listener);
  }

  /** Receives the result of {@link Connection#confirmCaller}. */
  public interface ConfirmationListener {
    void onConfirmed(long confirmedNanos, long roundTripNanos);
  }

  /**
   * A connection on which a confirmation is two pings in succession. A client can acknowledge the
   * first before it sends a cancellation that it has queued, but sends that before it reads the
   * second.
   */
  public interface PingConnection extends Connection {
    /** Sends a ping. The listeners run in order, on the thread that delivers the calls' events. */
    void sendPing(Runnable ackListener);

    @Override
    default void confirmCaller(long minConfirmedNanos, ConfirmationListener listener) {
      long startNanos = getMonotonicNanos();
      sendPing(
          () -> {
            long secondSendNanos = getMonotonicNanos();
            // The shorter round trip counts, since one outage delays only one.
            sendPing(
                () ->
                    listener.onConfirmed(
                        startNanos,
                        Math.min(
                            secondSendNanos - startNanos, getMonotonicNanos() - secondSendNanos)));
          });
    }
  }

  private final Connection connection;

  private volatile long confirmedNanos;
  private volatile long expiryNanos;

  private volatile long roundTripNanos;

  /** The shortest round trip so far. It is the network's part, without any stall of a process. */
  private volatile long minRoundTripNanos = IDLE_TIMEOUT_NANOS;

  // Guarded by this.
  private final Map<Runnable, Long> minConfirmedNanosByWaiter = new LinkedHashMap<>();
  private int openCallCount;
  private int pendingConfirmationCount;
  private long lastStartNanos;
  private long lastUseNanos;
  private boolean isTimerScheduled;

  public CallerLease(Connection connection) {
    this.connection = connection;
    confirmedNanos = connection.getMonotonicNanos() - DURATION_NANOS;
    expiryNanos = confirmedNanos;
    lastStartNanos = confirmedNanos;
  }

  /** Returns a monotonic time at which no call had ended that is not cancelled now. */
  public long getConfirmedNanos() {
    return confirmedNanos;
  }

  /** Returns how long a confirmation takes without an outage. */
  public long getConfirmationDurationNanos() {
    return 2 * roundTripNanos;
  }

  /** Returns the age of the last confirmation, as if it had taken one round trip. */
  public long getAgeNanos() {
    return connection.getMonotonicNanos() - confirmedNanos - roundTripNanos;
  }

  /**
   * Returns how much of {@code timeoutNanos} a write that starts now may have spent in transit.
   * Stalled pings count only in part, or they would fail the write long before its deadline.
   */
  public long estimateTransitNanos(long timeoutNanos) {
    return Math.min(
        getAgeNanos(), minRoundTripNanos + Math.min(timeoutNanos / 4, DURATION_NANOS / 2));
  }

  /**
   * Returns the network's part of {@link #estimateTransitNanos}, up to a quarter of the timeout.
   */
  public long estimateNetworkTransitNanos(long timeoutNanos) {
    return Math.min(getAgeNanos(), Math.min(minRoundTripNanos, timeoutNanos / 4));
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
    addWaiter(connection.getMonotonicNanos() - maxAgeNanos, waiter);
  }

  /** Returns a future that completes once {@link #getConfirmedNanos} has reached {@code nanos}. */
  public CompletableFuture<Void> awaitConfirmation(long nanos) {
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    addWaiter(nanos, () -> confirmation.complete(null));
    return confirmation;
  }

  public synchronized void removeWaiter(Runnable waiter) {
    minConfirmedNanosByWaiter.remove(waiter);
  }

  private void addWaiter(long minConfirmedNanos, Runnable waiter) {
    boolean isConfirmed;
    synchronized (this) {
      long nowNanos = connection.getMonotonicNanos();
      lastUseNanos = nowNanos;
      isConfirmed = isConfirmedSince(minConfirmedNanos, nowNanos);
      if (!isConfirmed) {
        minConfirmedNanosByWaiter.put(waiter, minConfirmedNanos);
      }
      renewIfDue(nowNanos);
    }
    if (isConfirmed) {
      waiter.run();
    }
  }

  private boolean isConfirmedSince(long minConfirmedNanos, long nowNanos) {
    return confirmedNanos - minConfirmedNanos >= 0 && expiryNanos - nowNanos >= DURATION_NANOS / 2;
  }

  private void renewIfDue(long nowNanos) {
    boolean isIdle = openCallCount == 0;
    if (pendingConfirmationCount == MAX_PENDING_CONFIRMATIONS
        || (isIdle && !isRenewedWhileIdle(nowNanos))) {
      return;
    }
    long intervalNanos = isIdle ? IDLE_INTERVAL_NANOS : INTERVAL_NANOS;
    if (nowNanos - lastStartNanos >= intervalNanos
        || (!isIdle && pendingConfirmationCount == 0 && !minConfirmedNanosByWaiter.isEmpty())) {
      pendingConfirmationCount++;
      lastStartNanos = nowNanos;
      long minConfirmedNanos = nowNanos - MAX_EVIDENCE_AGE_NANOS;
      for (long waiterNanos : minConfirmedNanosByWaiter.values()) {
        minConfirmedNanos += Math.max(0, waiterNanos - minConfirmedNanos);
      }
      connection.confirmCaller(
          minConfirmedNanos, (nanos, roundTrip) -> completeConfirmation(nanos, roundTrip, isIdle));
    }
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      connection.scheduleTask(
          Duration.ofNanos(lastStartNanos + intervalNanos - nowNanos), this::handleTimer);
    }
  }

  private boolean isRenewedWhileIdle(long nowNanos) {
    return roundTripNanos >= MIN_DISTANT_ROUND_TRIP_NANOS
        && nowNanos - lastUseNanos < IDLE_TIMEOUT_NANOS
        && connection.isOpen();
  }

  private synchronized void handleTimer() {
    isTimerScheduled = false;
    renewIfDue(connection.getMonotonicNanos());
  }

  private void completeConfirmation(long startNanos, long measuredNanos, boolean wasIdle) {
    List<Runnable> confirmedWaiters = new ArrayList<>();
    synchronized (this) {
      long nowNanos = connection.getMonotonicNanos();
      // A client without calls may read its connection only at long intervals.
      roundTripNanos = wasIdle ? Math.min(measuredNanos, roundTripNanos) : measuredNanos;
      minRoundTripNanos = Math.min(measuredNanos, minRoundTripNanos);
      pendingConfirmationCount--;
      confirmedNanos = startNanos;
      long newExpiryNanos = startNanos + DURATION_NANOS + 2 * getConfirmationDurationNanos();
      expiryNanos += Math.max(0, newExpiryNanos - expiryNanos);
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
