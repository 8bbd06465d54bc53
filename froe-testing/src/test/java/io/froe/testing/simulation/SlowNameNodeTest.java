package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Cancellable;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Recoveries while the NameNode is equally slow for all its clients. Times are virtual. */
final class SlowNameNodeTest {
  /** The simulation would count a delay of CLOSE as the latency of a segment's replicas. */
  private static final Set<FileOperation> UNDELAYED_OPERATIONS =
      EnumSet.of(
          FileOperation.SYNC,
          FileOperation.CLOSE,
          FileOperation.READ,
          FileOperation.FENCE_REPLICA,
          FileOperation.SEGMENT_REQUEST);

  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();
  private final Simulation simulation = cluster.getSimulation();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void takesOverWithinTenRoundTrips() throws IOException {
    Duration roundTrip = Duration.ofMillis(400);
    cluster.createTable().putRows("row", 20);
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedProcess leader = cluster.awaitActiveCoordinator();
    delayNameNodeCalls(roundTrip);

    leader.crash();
    cluster.runUntil(() -> cluster.getLockService().getElectedProcess() != leader);
    long electionNanos = simulation.getNowNanos();
    cluster.awaitActiveCoordinator();

    assertThat((simulation.getNowNanos() - electionNanos) / roundTrip.toNanos())
        .as("NameNode round trips between the election and the activation")
        .isLessThanOrEqualTo(10);
  }

  @Test
  void keepsAServerThatReplacesBothLogFiles() throws IOException {
    CompletableFuture<Void> write = failBothLogFiles();

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(simulation.getProbeCounts().keySet())
        .filteredOn(probe -> probe.startsWith("health.fence."))
        .isEmpty();
    assertThat(write).isCompleted();
  }

  @Test
  void abandonsNoLogFileOfHealthyDataNodes() throws IOException {
    CompletableFuture<Void> write = failBothLogFiles();
    long earlierCount = simulation.getProbeCount("wal.abandon-unused-file");

    simulation.await(write);

    assertThat(simulation.getProbeCount("wal.abandon-unused-file") - earlierCount)
        .as("files abandoned after the end of the fault")
        .isZero();
  }

  /** Slows the NameNode, fails one server's syncs for 400 ms, and returns a write that waits. */
  private CompletableFuture<Void> failBothLogFiles() throws IOException {
    SimulatedTable table = cluster.createTable();
    table.putRows("row", 20);
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedProcess owner = cluster.getProcess(table.findOwner(""));
    delayNameNodeCalls(Duration.ofMillis(650));

    Cancellable syncFault =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) ->
                    process.equals(owner) && operation == FileOperation.SYNC
                        ? FileFault.FAIL_BEFORE
                        : null);
    CompletableFuture<Void> write = table.startPut("row-0", "value");
    simulation.runFor(Duration.ofMillis(400));
    syncFault.cancel();
    checkState(!write.isDone(), "the write has not waited for a new log file");
    return write;
  }

  private void delayNameNodeCalls(Duration delay) {
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) -> {
              if (!UNDELAYED_OPERATIONS.contains(operation)) {
                process.sleep(delay);
              }
              return null;
            });
  }
}
