package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DrainServerRequest;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A close takes few flushes, at full speed, although its range keeps getting writes. */
class BusyRangeMoveTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(14)
          .putSetting("flush.recovered-bytes-per-second", "1KB")
          .putSetting("sstable.block-size", "64B")
          .startCluster();

  private final Simulation simulation = cluster.getSimulation();
  private SimulatedTable table;

  @BeforeEach
  void fillRange() throws IOException {
    table = cluster.createTable();
    table.putRows("row", 100);
  }

  @Test
  void drainNeedsThreeFlushesAlthoughEachExceedsTheSuspensionTimeout() throws IOException {
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.equals("flush.write-started")) {
            process.sleep(Duration.ofMillis(1200));
          }
        });
    long earlierFlushCount = simulation.getProbeCount("flush.committed");

    CompletableFuture<?> drain = startDrain();
    for (int index = 0; !drain.isDone(); index++) {
      table.putRow("busy", "value-" + index);
      simulation.runFor(Duration.ofMillis(100));
    }

    simulation.await(drain);
    assertThat(simulation.getProbeCount("flush.committed") - earlierFlushCount).isEqualTo(3);
    assertThat(simulation.getProbeCount("range.writes-resumed")).isOne();
    table.verifyRowsAcrossPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pacedFlushDoesNotLimitTheRequestedOneBeforeIt(boolean isDrain) throws IOException {
    cluster.getProcess(table.findOwner("row")).crash();
    cluster.runUntil(() -> simulation.getProbeCount("range.replay-completed") > 0);
    cluster.getAdmin().awaitServing();
    Breakpoint requestedFlush = simulation.addBreakpoint("flush.write-started");
    CompletableFuture<?> request =
        isDrain
            ? startDrain()
            : cluster
                .getAdmin()
                .startCall(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection("row"));
    cluster.runUntil(requestedFlush::isReached);

    // The paced flush of the recovered range becomes due meanwhile.
    simulation.runFor(Duration.ofSeconds(3));
    requestedFlush.resume();
    simulation.await(request);

    assertThat(simulation.getProbeCount("flush.paced")).isZero();
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void drainOntoEmptyServersStartsWithOneRange() throws IOException {
    String owner = table.findOwner("row");
    for (int index = 1; index <= 5; index++) {
      table.splitRange("row-" + index);
    }
    table.moveAllRanges(owner);
    long earlierCloseCount = simulation.getProbeCount("assignment.close-requested");
    Breakpoint firstClose = simulation.addBreakpoint("range.before-close-commit");

    CompletableFuture<?> drain = startDrain();
    cluster.runUntil(firstClose::isReached);

    assertThat(simulation.getProbeCount("assignment.close-requested") - earlierCloseCount).isOne();
    firstClose.resume();
    simulation.await(drain);
    table.verifyRows();
  }

  private CompletableFuture<?> startDrain() {
    return cluster
        .getAdmin()
        .startCall(
            AdminServiceGrpc.getDrainServerMethod(),
            DrainServerRequest.newBuilder().setServer(table.findOwner("row")).build());
  }
}
