package io.froe.server.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ChangeCallSlotsTest {
  private static final int SLOT_COUNT = 4;

  @Test
  void admitsEachReaderWithinTheBudget() {
    assertThat(countAdmittedReaders(SLOT_COUNT, reader -> reader)).isEqualTo(SLOT_COUNT);
  }

  @Test
  void admitsEachReaderOfTwentyTimesTheBudgetWithinAMinute() {
    assertThat(countAdmittedReaders(20 * SLOT_COUNT, reader -> reader)).isEqualTo(20 * SLOT_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/change-call-turns-are-unordered.md",
      withExceptions = AssertionError.class)
  void admitsEachOfManyReadersOfOnePartitionWithinAMinute() {
    assertThat(countAdmittedReaders(20 * SLOT_COUNT, reader -> 0)).isEqualTo(20 * SLOT_COUNT);
  }

  /** Each reader without a slot calls every 300 ms in random order, for one minute. */
  private static int countAdmittedReaders(int readerCount, IntUnaryOperator hashFunction) {
    try (Simulation simulation = new Simulation(1)) {
      Environment server = simulation.createProcess("server");
      MemoryBudget budget =
          new MemoryPool(server, MemoryPlan.createFrom(Settings.DEFAULTS), cacheBytes -> {})
              .getBudget(MemoryUse.CHANGE_READERS);
      ChangeCallSlots slots = new ChangeCallSlots(server, budget);
      Map<Integer, ChangeCallSlots.Slot> slotsByReader = new HashMap<>();
      Set<Integer> admittedReaders = new HashSet<>();
      List<Integer> readers = new ArrayList<>(IntStream.range(0, readerCount).boxed().toList());
      Random random = new Random(1);
      for (int round = 0; round < 200; round++) {
        Collections.shuffle(readers, random);
        for (int reader : readers) {
          ChangeCallSlots.Slot slot =
              slotsByReader.computeIfAbsent(
                  reader,
                  unused ->
                      slots.tryAcquireSlot(
                          hashFunction.applyAsInt(reader), budget.getMaxBytes() / SLOT_COUNT));
          if (slot != null) {
            admittedReaders.add(reader);
            if (slot.isRevoked()) {
              slotsByReader.remove(reader);
              slot.releaseSlot();
            }
          }
        }
        simulation.runFor(Duration.ofMillis(300));
      }
      return admittedReaders.size();
    }
  }
}
