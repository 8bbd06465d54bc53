package io.froe.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FairPoolTest {
  private static final int THREAD_COUNT = 4;
  private static final int MAX_QUEUED_COUNT = 20;

  private final Simulation simulation = new Simulation(3);
  private final SimulatedProcess process = simulation.createProcess("server");
  private final FairPool pool =
      new FairPool(process, "test", THREAD_COUNT, MAX_QUEUED_COUNT, /* maxQueuedBytes= */ 1000);
  private final Multiset<Long> runningTableIds = HashMultiset.create();
  private int finishedCount;

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void givesASecondTableItsShareAtOnce() {
    assertThat(submitUntilRefused(1)).isEqualTo(THREAD_COUNT + MAX_QUEUED_COUNT);
    assertThat(submitUntilRefused(2)).isEqualTo((THREAD_COUNT + MAX_QUEUED_COUNT) / 2);

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(runningTableIds).containsExactlyInAnyOrder(1L, 1L, 1L, 1L, 2L, 2L);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(runningTableIds).containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
  }

  @Test
  void boundsTheThreadsAndQueueOfManyTablesAndRunsEveryAcceptedTask() {
    int acceptedCount = 0;
    for (long tableId = 1; tableId <= 100; tableId++) {
      acceptedCount += submitUntilRefused(tableId);
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(acceptedCount).isEqualTo(2 * (THREAD_COUNT + MAX_QUEUED_COUNT));
    assertThat(runningTableIds).hasSize(2 * THREAD_COUNT);
    simulation.runFor(Duration.ofMinutes(3));
    assertThat(finishedCount).isEqualTo(acceptedCount);
  }

  /** Submits tasks of 10 s, and returns how many the pool accepted. */
  private int submitUntilRefused(long tableId) {
    FairPool.Task task =
        backlogCount -> {
          runningTableIds.add(tableId);
          process.sleep(Duration.ofSeconds(10));
          runningTableIds.remove(tableId);
          return () -> finishedCount++;
        };
    int acceptedCount = 0;
    while (pool.trySubmit(tableId, task)) {
      acceptedCount++;
    }
    return acceptedCount;
  }
}
