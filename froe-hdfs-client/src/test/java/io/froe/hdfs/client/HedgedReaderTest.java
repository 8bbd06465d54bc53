package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HedgedReaderTest {
  private static final List<Integer> REPLICAS = List.of(1, 2, 3);

  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final List<Integer> overdueReplicas = new CopyOnWriteArrayList<>();
  private final List<Integer> failedReplicas = new CopyOnWriteArrayList<>();
  private final HedgedReader<Integer> reader =
      new HedgedReader<>(Duration.ofMillis(5), pool, overdueReplicas::add);
  private final ByteBuffer output = ByteBuffer.allocate(2);

  @AfterEach
  void stopThreads() {
    timer.shutdownNow();
    pool.shutdownNow();
  }

  @Test
  void triesTheNextReplicaOnTheCallingThreadAfterAFailure() throws IOException {
    Thread caller = Thread.currentThread();

    boolean isRead =
        readReplicas(
            (replica, buffer) -> {
              assertThat(Thread.currentThread()).isSameAs(caller);
              buffer.put(replica.byteValue());
              if (replica < 3) {
                throw new IOException("connection reset");
              }
              buffer.put(replica.byteValue());
            });

    assertThat(isRead).isTrue();
    assertThat(output.array()).containsExactly(3, 3);
    assertThat(failedReplicas).containsExactly(1, 2);
  }

  @Test
  void takesTheHedgeWhileTwoReplicasStallHalfway() throws IOException {
    reader.startChecks(timer);

    boolean isRead =
        readReplicas(
            (replica, buffer) -> {
              buffer.put(replica.byteValue());
              if (replica < 3) {
                blockUntilInterrupted();
              }
              buffer.put(replica.byteValue());
            });

    assertThat(isRead).isTrue();
    assertThat(output.array()).containsExactly(3, 3);
    assertThat(Thread.currentThread().isInterrupted()).isFalse();
    assertThat(overdueReplicas).containsExactly(1, 2);
    assertThat(failedReplicas).isEmpty();
  }

  @Test
  void keepsTheSlowFirstAttemptWhenTheHedgesAreSlower() throws IOException {
    reader.startChecks(timer);
    CountDownLatch hedgeStarts = new CountDownLatch(2);

    boolean isRead =
        readReplicas(
            (replica, buffer) -> {
              if (replica > 1) {
                hedgeStarts.countDown();
                blockUntilInterrupted();
              }
              Uninterruptibles.awaitUninterruptibly(hedgeStarts);
              buffer.put(new byte[] {1, 1});
            });

    assertThat(isRead).isTrue();
    assertThat(output.array()).containsExactly(1, 1);
  }

  @Test
  void failsOnlyAfterEveryAttemptHasFailed() throws IOException {
    reader.startChecks(timer);
    CountDownLatch starts = new CountDownLatch(3);

    boolean isRead =
        readReplicas(
            (replica, buffer) -> {
              starts.countDown();
              Uninterruptibles.awaitUninterruptibly(starts);
              throw new IOException("socket timeout");
            });

    assertThat(isRead).isFalse();
    assertThat(failedReplicas).containsExactlyInAnyOrder(1, 2, 3);
  }

  private boolean readReplicas(HedgedReader.ReplicaRead<Integer> source) throws IOException {
    return reader.readAnyReplica(
        REPLICAS, output, source, (replica, failure) -> failedReplicas.add(replica));
  }

  /** Leaves the thread's interrupt status set, as a socket channel does. */
  private static void blockUntilInterrupted() throws IOException {
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
