package io.froe.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.SystemEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EventLoopTest {
  private final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final EventLoop loop = new EventLoop(environment, tasks::add);
  private final List<String> order = new ArrayList<>();

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void runsUrgentEventsInOrderBeforeQueuedOnes() {
    loop.execute(
        () -> {
          order.add("fence");
          loop.executeUrgently(() -> order.add("batch"));
          loop.executeUrgently(() -> order.add("sync"));
        });
    loop.execute(() -> order.add("heartbeat"));
    loop.execute(() -> order.add("report"));

    runTasks();

    assertThat(order).containsExactly("fence", "batch", "sync", "heartbeat", "report");
  }

  @Test
  void dropsAllEventsAfterTheTerm() {
    loop.execute(() -> order.add("heartbeat"));
    loop.executeUrgently(loop::stopTerm);
    loop.executeUrgently(() -> order.add("sync"));

    runTasks();

    assertThat(order).isEmpty();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
