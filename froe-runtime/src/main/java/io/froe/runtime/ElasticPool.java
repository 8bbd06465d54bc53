package io.froe.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Gives a task to an idle thread, else to a new thread, and queues it only while {@code
 * maxThreadCount} threads are busy. Discards the tasks that follow its shutdown. Thread-safe.
 */
final class ElasticPool extends ThreadPoolExecutor {
  ElasticPool(int maxThreadCount, Duration idleTimeout, ThreadFactory threadFactory) {
    super(
        1,
        maxThreadCount,
        idleTimeout.toNanos(),
        NANOSECONDS,
        new HandoffQueue(),
        threadFactory,
        ElasticPool::enqueueTask);
    allowCoreThreadTimeOut(true);
  }

  /** Starts {@code threadCount} threads, below which the pool then never shrinks. */
  void reserveThreads(int threadCount) {
    allowCoreThreadTimeOut(false);
    setCorePoolSize(threadCount);
    prestartAllCoreThreads();
  }

  /** Returns whether an idle thread has taken {@code task}. Starts no thread. */
  boolean tryRunOnIdleThread(Runnable task) {
    return !isShutdown() && getQueue().offer(task);
  }

  private static void enqueueTask(Runnable task, ThreadPoolExecutor pool) {
    if (!pool.isShutdown()) {
      pool.getQueue().add(task);
      // All threads may have expired since the rejection.
      pool.prestartCoreThread();
    }
  }

  /** Refuses an offer unless a thread is waiting, so that the pool starts one. */
  @SuppressWarnings("serial")
  private static final class HandoffQueue extends LinkedTransferQueue<Runnable> {
    @Override
    public boolean offer(Runnable task) {
      return tryTransfer(task);
    }
  }
}
