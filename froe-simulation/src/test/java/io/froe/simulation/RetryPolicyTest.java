package io.froe.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Environment;
import io.froe.runtime.RetryPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RetryPolicyTest {
  private static final Duration MIN_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_DELAY = Duration.ofSeconds(8);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("process");
  private final List<Long> attemptNanos = new ArrayList<>();

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void doublesTheDelayUpToItsMaximum() throws IOException {
    assertThat(runOperation(new RetryPolicy(MIN_DELAY, MAX_DELAY, 7), 6)).isEqualTo("result");

    List<Long> expectedMaxSeconds = List.of(2L, 4L, 8L, 8L, 8L, 8L);
    for (int index = 0; index < expectedMaxSeconds.size(); index++) {
      Duration delay = Duration.ofNanos(attemptNanos.get(index + 1) - attemptNanos.get(index));
      long maxSeconds = expectedMaxSeconds.get(index);
      assertThat(delay.toSeconds()).isBetween(maxSeconds / 2, maxSeconds);
    }
  }

  @Test
  void throwsTheFailureOfTheLastAttempt() {
    assertThatThrownBy(() -> runOperation(new RetryPolicy(MIN_DELAY, MAX_DELAY, 3), 3))
        .hasMessage("attempt=3");
  }

  @Test
  void throwsANonRetryableFailureAtOnce() {
    RetryPolicy policy = new RetryPolicy(MIN_DELAY, MAX_DELAY, 3, failure -> false);

    assertThatThrownBy(() -> runOperation(policy, 1)).hasMessage("attempt=1");
  }

  private String runOperation(RetryPolicy policy, int failureCount) throws IOException {
    RetryPolicy.Operation<String> operation =
        () -> {
          attemptNanos.add(process.getMonotonicNanos());
          if (attemptNanos.size() <= failureCount) {
            throw new IOException("attempt=" + attemptNanos.size());
          }
          return "result";
        };
    return simulation.await(
        Environment.submitTask(
            process.createExecutor("retry", 1),
            () -> policy.runOperation(process, "run the operation", operation)));
  }
}
