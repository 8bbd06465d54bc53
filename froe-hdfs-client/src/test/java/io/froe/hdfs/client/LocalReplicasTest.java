package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalReplicasTest {
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AfterEach
  void stopExecutor() {
    executor.shutdownNow();
  }

  @Test
  void abandonsAReadOfAHungDiskAndIgnoresItsLateBytes() throws Exception {
    CompletableFuture<Void> repair = new CompletableFuture<>();
    byte[] output = new byte[1];
    LocalReplicas.BlockFile file =
        (buffer, position) -> {
          repair.join();
          buffer.put((byte) 7);
          return 1;
        };

    assertThat(createReplicas(Duration.ofMillis(10)).tryRead(file, 0, ByteBuffer.wrap(output)))
        .isFalse();

    repair.complete(null);
    assertThat(MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofSeconds(20)))
        .isTrue();
    assertThat(output).containsExactly(0);
  }

  @Test
  void assemblesALongReadFromShortOnes() throws IOException {
    byte[] bytes = new byte[600_000];
    new Random(1).nextBytes(bytes);
    byte[] output = new byte[bytes.length - 5];
    LocalReplicas.BlockFile file =
        (buffer, position) -> {
          int count = Math.min(buffer.remaining(), 100_000);
          buffer.put(bytes, (int) position, count);
          return count;
        };

    assertThat(createReplicas(Duration.ofSeconds(10)).tryRead(file, 5, ByteBuffer.wrap(output)))
        .isTrue();
    assertThat(output).isEqualTo(Arrays.copyOfRange(bytes, 5, bytes.length));
  }

  private LocalReplicas createReplicas(Duration responseTimeout) {
    return new LocalReplicas(/* prober= */ null, responseTimeout, executor, executor);
  }
}
