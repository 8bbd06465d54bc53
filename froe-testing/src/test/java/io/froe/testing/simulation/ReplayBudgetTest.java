package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplayBudgetTest extends StandbyTestBase {
  @Test
  void serverWithoutARecoveryHoldsNoReplayedEdits() throws IOException {
    startCluster(
        createBuilder()
            .putSetting("server.memory", "1GB")
            .putSetting("log.file-size", "8MB")
            .putSetting("log.max-files", "30"));
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    ((CompositeMeterRegistry) cluster.getProcess(OWNER).getMeterRegistry()).add(meters);
    Gauge replayBytes = meters.get("froe.memory.used.bytes").tag("budget", "replays").gauge();
    // Interrupts any replay while it holds memory.
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.OPEN && replayBytes.value() > 0
                    ? FileFault.FAIL_BEFORE
                    : null);

    for (int index = 0; index < 70; index++) {
      table.putRow("row", "v".repeat(1 << 20));
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(replayBytes.value()).isZero();
    assertThat(countProbe("replay.blocks-added")).isZero();
  }

  @Test
  void filesThatAReplayHasSpilledDoNotStopWrites() throws IOException {
    startCluster(
        createBuilder()
            .putSetting("standby.group-size", "0")
            .putSetting("split.task-size", "1KB")
            .putSetting("split.replay-memory-fraction", "0.00001")
            .putSetting("compaction.throttle-files", "5"));
    table.putRows("row", 400);
    Breakpoint compaction = simulation.addBreakpoint("compaction.before-commit");

    cluster.getProcess(OWNER).crash();
    cluster.runUntil(compaction::isReached);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(countProbe("replay.spill-written")).isGreaterThan(5);
    table.putRow("new", "value");
    table.verifyRows();
  }
}
