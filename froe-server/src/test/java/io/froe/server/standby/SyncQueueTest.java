package io.froe.server.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogPositions;
import io.froe.log.write.AcknowledgedSync;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.simulation.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SyncQueueTest {
  private final Simulation simulation = new Simulation(1);

  /** The limit is 330 bytes. */
  private final MemoryBudget budget =
      new MemoryPool(
              simulation.createProcess("server"),
              MemoryPlan.createFrom(Settings.createFrom(Map.of("server.memory", "22000B"))),
              capacity -> {})
          .getBudget(MemoryUse.STANDBY);

  private final SyncQueue queue =
      new SyncQueue(budget, /* roundBytes= */ 150, /* maxRecordBytes= */ 100);

  @AfterEach
  void checkBudget() {
    simulation.close();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void limitsTheSizeOfARound() {
    addSyncs(3);
    assertThat(queue.takeRound().syncs())
        .extracting(AcknowledgedSync::endOffset)
        .containsExactly(100L, 200L);
    assertThat(queue.hasFullRound()).isFalse();
    assertThat(queue.takeRound().lacksRecords(1)).isFalse();
  }

  @Test
  void reportsAnOverflowOnceAndKeepsItsPosition() {
    addSyncs(5);
    SyncQueue.Round round = queue.takeRound();
    assertThat(round.lacksRecords(1)).isTrue();
    assertThat(round.syncs()).extracting(AcknowledgedSync::endOffset).containsExactly(400L, 500L);
    assertThat(queue.takeRound().lacksRecords(1)).isFalse();
  }

  private void addSyncs(int count) {
    for (int i = 1; i <= count; i++) {
      queue.addSync(new AcknowledgedSync(List.of(new byte[100]), 100L * i, LogPositions.START));
    }
  }
}
