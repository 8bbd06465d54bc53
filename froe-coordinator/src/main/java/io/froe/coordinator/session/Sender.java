package io.froe.coordinator.session;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * One thread that serializes the messages of several streams, with a budget for the large messages
 * that the network has not yet taken. Without it, the routes of a new table would be buffered once
 * for every server. Confined to that thread, except for {@link #execute}.
 */
final class Sender implements Executor {
  private static final long BUDGET_BYTES = 32 << 20;

  /** Smaller messages, such as those of a recovery, never wait for other streams. */
  private static final long MIN_COUNTED_BYTES = 512 << 10;

  private final Executor thread;
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private long usedBytes;

  Sender(Executor thread) {
    this.thread = thread;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  /** Reserves the bytes of one message, or returns false and later runs {@code retry}. */
  boolean tryReserve(long byteCount, Runnable retry) {
    if (byteCount < MIN_COUNTED_BYTES) {
      return true;
    }
    if (usedBytes >= BUDGET_BYTES) {
      waiters.add(retry);
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  void releaseBytes(long byteCount) {
    if (byteCount >= MIN_COUNTED_BYTES) {
      usedBytes -= byteCount;
      execute(this::runWaiters);
    }
  }

  private void runWaiters() {
    while (usedBytes < BUDGET_BYTES && !waiters.isEmpty()) {
      waiters.remove().run();
    }
  }
}
