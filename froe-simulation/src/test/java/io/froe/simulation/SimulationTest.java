package io.froe.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("process");
  private final Executor executor = process.createExecutor("pool", 2);
  private final List<String> steps = new ArrayList<>();

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void interleavingIsAFunctionOfTheSeed() {
    assertThat(recordInterleaving(5)).isEqualTo(recordInterleaving(5));
    assertThat(recordInterleaving(5)).isNotEqualTo(recordInterleaving(6));
  }

  @Test
  void poolRunsAtMostItsThreadCountInSubmissionOrder() {
    for (String name : List.of("a", "b", "c")) {
      executor.execute(
          () -> {
            steps.add(name);
            process.sleep(SECOND);
          });
    }
    simulation.runFor(SECOND.dividedBy(2));
    assertThat(steps).containsExactly("a", "b");
    simulation.runFor(SECOND);
    assertThat(steps).containsExactly("a", "b", "c");
  }

  @Test
  void crashAtAProbeUnwindsAllTasksAndDropsTimers() {
    var crashed = simulation.triggerOnProbe("step", SimulatedProcess::crash);
    process.schedule(SECOND, () -> steps.add("timer"));
    executor.execute(
        () -> {
          try {
            process.sleep(SECOND);
            steps.add("woke");
          } finally {
            steps.add("unwound");
          }
        });
    executor.execute(this::reachProbeBetweenSteps);
    simulation.runFor(SECOND.multipliedBy(2));
    assertThat(crashed).isCompletedWithValue(process);
    assertThat(steps).containsExactly("before", "unwound");
  }

  @Test
  void pauseAtAProbeResumesThatTaskFirst() {
    var unused = simulation.triggerOnProbe("step", SimulatedProcess::pause);
    process.schedule(Duration.ofMillis(1), () -> steps.add("timer"));
    executor.execute(this::reachProbeBetweenSteps);
    simulation.runFor(SECOND);
    assertThat(steps).containsExactly("before");
    process.resume();
    simulation.runFor(SECOND);
    assertThat(steps).containsExactly("before", "after", "timer");
  }

  @Test
  void breakpointSuspendsOneTaskAtItsNextBlockingCall() {
    Breakpoint breakpoint = simulation.addBreakpoint("step");
    executor.execute(
        () -> {
          process.reachProbe("step");
          process.sleep(Duration.ZERO);
          steps.add("task");
        });
    process.schedule(Duration.ofMillis(1), () -> steps.add("timer"));
    simulation.runFor(SECOND);
    assertThat(steps).containsExactly("timer");
    breakpoint.resume();
    simulation.runFor(SECOND);
    assertThat(steps).containsExactly("timer", "task");
  }

  @Test
  void rejectsBlockingInATimer() {
    process.schedule(Duration.ZERO, () -> process.sleep(SECOND));
    assertThatThrownBy(() -> simulation.runFor(SECOND)).hasMessageContaining("blocks in a timer");
  }

  @Test
  void reportsAnUncaughtException() {
    executor.execute(() -> steps.remove(0));
    assertThatThrownBy(() -> simulation.runFor(SECOND))
        .hasRootCauseInstanceOf(IndexOutOfBoundsException.class);
  }

  private void reachProbeBetweenSteps() {
    steps.add("before");
    process.reachProbe("step");
    steps.add("after");
  }

  private static List<Integer> recordInterleaving(long seed) {
    try (Simulation run = new Simulation(seed)) {
      SimulatedProcess owner = run.createProcess("process");
      Executor pool = owner.createExecutor("pool", 8);
      List<Integer> order = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        int taskIndex = index;
        pool.execute(
            () -> {
              for (int step = 0; step < 20; step++) {
                owner.sleep(Duration.ZERO);
                order.add(taskIndex);
              }
            });
      }
      run.runFor(SECOND);
      return order;
    }
  }
}
