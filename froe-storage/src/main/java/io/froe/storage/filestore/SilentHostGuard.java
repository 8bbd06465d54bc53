package io.froe.storage.filestore;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.froe.runtime.network.PortMonitor;
import io.froe.runtime.network.PortState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts the calls to an HDFS daemon whose host has fallen silent, and refuses new ones until
 * it answers, so that they move to another daemon before their own timeouts. The host is probed
 * only while calls get no response. Thread-safe.
 */
final class SilentHostGuard implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 200;
  private static final int MAX_IDLE_CHECK_COUNT = 25;
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(800);

  private final String endpoint;
  private final Set<Thread> callers = new HashSet<>();
  private @Nullable PortMonitor monitor;
  private boolean isCheckScheduled;
  private boolean hasResponded;
  private int checksSinceCall;
  private boolean isClosed;

  SilentHostGuard(String endpoint) {
    this.endpoint = endpoint;
  }

  /** Registers a call of this thread, or returns false if the host is silent. */
  synchronized boolean tryStartCall() {
    checksSinceCall = 0;
    if (isSilent()) {
      return false;
    }
    callers.add(Thread.currentThread());
    scheduleCheck();
    return true;
  }

  /** Ends the call of this thread, and returns whether this guard has interrupted it. */
  synchronized boolean finishCall(boolean hasResponse) {
    hasResponded |= hasResponse;
    boolean isInterrupted = !callers.remove(Thread.currentThread());
    if (isInterrupted) {
      Thread.interrupted();
    }
    return isInterrupted;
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
      callers.forEach(Thread::interrupt);
      callers.clear();
    }
  }
}
