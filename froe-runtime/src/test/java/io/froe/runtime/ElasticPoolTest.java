package io.froe.runtime;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 2, unit = MINUTES)
final class ElasticPoolTest {
  @Test
  void reusesIdleThread() throws Exception {
    try (SystemEnvironment environment = SystemEnvironment.createEmbedded()) {
      Executor pool = environment.createExecutor("test", 64);
      Thread firstThread = CompletableFuture.supplyAsync(Thread::currentThread, pool).get();
      while (firstThread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }

      assertThat(CompletableFuture.supplyAsync(Thread::currentThread, pool).get())
          .isSameAs(firstThread);
    }
  }

  @Test
  void queuesInOrderOnlyAtThreadLimit() throws Exception {
    ElasticPool pool = new ElasticPool(4, Duration.ofMinutes(1), Thread::new);
    CountDownLatch startedTasks = new CountDownLatch(4);
    Semaphore endPermits = new Semaphore(0);
    for (int i = 0; i < 4; i++) {
      pool.execute(
          () -> {
            startedTasks.countDown();
            endPermits.acquireUninterruptibly();
          });
    }
    startedTasks.await();
    List<Integer> order = new CopyOnWriteArrayList<>();
    pool.execute(() -> order.add(1));
    CompletableFuture<Void> lastTask = CompletableFuture.runAsync(() -> order.add(2), pool);
    assertThat(pool.getQueue()).hasSize(2);

    endPermits.release();
    lastTask.get();

    assertThat(order).containsExactly(1, 2);
    assertThat(pool.getLargestPoolSize()).isEqualTo(4);
    endPermits.release(3);
    pool.shutdown();
  }

  @Test
  void runsEveryTaskWhileThreadsExpire() throws Exception {
    ElasticPool pool = new ElasticPool(2, Duration.ofNanos(1), Thread::new);
    for (int round = 0; round < 300; round++) {
      CountDownLatch endedTasks = new CountDownLatch(3);
      for (int i = 0; i < 3; i++) {
        pool.execute(endedTasks::countDown);
      }
      endedTasks.await();
    }
    pool.shutdown();

    assertThat(Uninterruptibles.awaitTerminationUninterruptibly(pool, 1, MINUTES)).isTrue();
    assertThat(pool.getCompletedTaskCount()).isEqualTo(900);
  }

  @Test
  void keepsReservedThreads() throws Exception {
    ElasticPool pool = new ElasticPool(8, Duration.ofNanos(1), Thread::new);

    pool.reserveThreads(3);

    Thread.sleep(50);
    assertThat(pool.getPoolSize()).isEqualTo(3);
    pool.shutdown();
  }

  @Test
  void discardsTasksAfterShutdown() {
    ElasticPool pool = new ElasticPool(2, Duration.ofMinutes(1), Thread::new);
    pool.shutdown();

    pool.execute(() -> {});

    assertThat(pool.getTaskCount()).isZero();
  }
}
