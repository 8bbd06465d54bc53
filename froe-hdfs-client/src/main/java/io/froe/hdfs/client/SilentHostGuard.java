package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.froe.runtime.network.PortMonitor;
import io.froe.runtime.network.PortState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts the calls to an HDFS daemon whose host has fallen silent, and refuses new ones until
 * it answers, so that they move to another daemon before their own timeouts. The host is probed
 * only while calls get no response.
 *
 * <p>It also interrupts a call after {@code callTimeout}, unless that is zero. Hadoop's own timeout
 * restarts with each response to another call. The timeout of later calls is twice the duration of
 * the last one, up to {@code maxCallTimeout}, so that a slow daemon's responses are used.
 * Thread-safe.
 */
final class SilentHostGuard implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 200;
  private static final int MAX_IDLE_CHECK_COUNT = 25;
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(800);

  /** Times are counted in checks, which a pause of this process does not raise. */
  private static final class Call {
    final long timeoutCheckCount;
    long checkCount;

    Call(long timeoutCheckCount) {
      this.timeoutCheckCount = timeoutCheckCount;
    }
  }

  private final String endpoint;
  private final long minCheckCount;
  private final long maxCheckCount;
  private final Map<Thread, Call> callers = new HashMap<>();
  private long lastCallCheckCount;

  private @Nullable PortMonitor monitor;
  private boolean isCheckScheduled;
  private boolean hasResponded;
  private int checksSinceCall;
  private boolean isClosed;

  SilentHostGuard(String endpoint, Duration callTimeout, Duration maxCallTimeout) {
    this.endpoint = endpoint;
    minCheckCount = countChecks(callTimeout);
    maxCheckCount = countChecks(maxCallTimeout);
  }

  private static long countChecks(Duration timeout) {
    return timeout.isZero() ? Long.MAX_VALUE : timeout.toMillis() / CHECK_INTERVAL_MILLIS + 1;
  }

  /** Registers a call of this thread, or returns false if the host is silent. */
  synchronized boolean tryStartCall() {
    checksSinceCall = 0;
    if (isSilent()) {
      return false;
    }
    callers.put(
        Thread.currentThread(),
        new Call(Longs.constrainToRange(2 * lastCallCheckCount, minCheckCount, maxCheckCount)));
    scheduleCheck();
    return true;
  }

  /** Ends the call of this thread, and returns whether this guard has interrupted it. */
  synchronized boolean finishCall(boolean hasResponse) {
    hasResponded |= hasResponse;
    Call call = callers.remove(Thread.currentThread());
    if (call == null) {
      Thread.interrupted();
      return true;
    }
    lastCallCheckCount = call.checkCount;
    return false;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
  }

  private boolean isSilent() {
    return monitor != null && monitor.isSilent();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      hasResponded = false;
      CompletableFuture.delayedExecutor(CHECK_INTERVAL_MILLIS, MILLISECONDS, Runnable::run)
          .execute(this::checkCalls);
    }
  }

  private synchronized void checkCalls() {
    isCheckScheduled = false;
    checksSinceCall++;
    Map.copyOf(callers)
        .forEach(
            (caller, call) -> {
              if (++call.checkCount > call.timeoutCheckCount) {
                lastCallCheckCount = call.checkCount;
                callers.remove(caller);
                caller.interrupt();
              }
            });
    boolean needsMonitor =
        !isClosed
            && ((isSilent() && checksSinceCall < MAX_IDLE_CHECK_COUNT)
                || (!callers.isEmpty() && !hasResponded));
    if (needsMonitor && monitor == null) {
      monitor = PortMonitor.startMonitor(endpoint, List.of(), SILENCE_TIMEOUT, this::handleState);
    } else if (!needsMonitor && monitor != null) {
      monitor.close();
      monitor = null;
    }
    if (needsMonitor || !callers.isEmpty()) {
      scheduleCheck();
    }
  }

  private synchronized void handleState(PortState state) {
    if (state == PortState.SILENT) {
      callers.keySet().forEach(Thread::interrupt);
      callers.clear();
    }
  }
}
