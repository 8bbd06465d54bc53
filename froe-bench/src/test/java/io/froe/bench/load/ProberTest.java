package io.froe.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ProberTest {
  private static final Duration DELAY = Duration.ofMillis(50);

  private final List<Duration> delays = new ArrayList<>();
  private final Queue<Runnable> scheduledTasks = new ArrayDeque<>();
  private final List<CompletableFuture<Boolean>> requests = new ArrayList<>();
  private final Prober prober =
      new Prober(
          (delay, task) -> {
            delays.add(delay);
            scheduledTasks.add(task);
          });

  @Test
  void sequentialProbeRetriesOnlyAfterAFailure() {
    CompletableFuture<Void> success = prober.probeSequentially(DELAY, this::sendRequest);
    assertThat(scheduledTasks).isEmpty();

    requests.get(0).complete(false);
    scheduledTasks.remove().run();
    requests.get(1).completeExceptionally(new IOException("injected failure"));
    scheduledTasks.remove().run();
    assertThat(success).isNotDone();

    requests.get(2).complete(true);
    assertThat(success).isCompleted();
    assertThat(delays).containsExactly(DELAY, DELAY);
  }

  @Test
  void periodicProbeOverlapsRequestsUntilAnySucceeds() {
    CompletableFuture<Void> success = prober.probePeriodically(DELAY::plus, this::sendRequest);
    for (int index = 0; index < 3; index++) {
      scheduledTasks.remove().run();
    }
    requests.get(2).complete(false);
    requests.get(3).completeExceptionally(new IOException("injected failure"));
    assertThat(success).isNotDone();

    requests.get(1).complete(true);
    assertThat(success).isCompleted();
    scheduledTasks.remove().run();
    assertThat(requests).hasSize(4);
    assertThat(delays).map(Duration::toMillis).containsExactly(50L, 100L, 200L, 400L);
  }

  private CompletableFuture<Boolean> sendRequest() {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    requests.add(request);
    return request;
  }
}
