package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flushes and compactions that fail, finish late or outlive their server's ownership. */
class FlushAndCompactionFailureTest {
  private static final String OWNER = "server-0";
  private static final Duration CLEANUP_TIME = Duration.ofSeconds(8);

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("gc.delete-delay", "100ms")
          .putSetting("gc.scan-interval", "2s")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedTable table;

  FlushAndCompactionFailureTest() throws IOException {
    table = cluster.createTable("m");
    table.moveAllRanges(OWNER);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** F13 and F14. */
  @ParameterizedTest
  @ValueSource(strings = {"compaction.full", "compaction.before-commit", "flush.before-commit"})
  void ignoresWorkThatFormerOwnerFinishes(String probe) throws IOException {
    table.putRows("a", 20);
    table.flushRanges("a");
    table.putRows("b", 20);
    Breakpoint breakpoint = simulation.addBreakpoint(probe);
    startCompaction();
    cluster.runUntil(breakpoint::isReached);
    SimulatedProcess formerOwner = cluster.getProcess(OWNER);
    formerOwner.pause();
    cluster.getAdmin().fenceServer(OWNER);
    table.deleteRow("a-1");
    table.putRow("b-1", "new");
    table.flushRanges("a");

    breakpoint.resume();
    formerOwner.resume();
    simulation.runFor(CLEANUP_TIME);

    assertThat(formerOwner.isAlive()).isFalse();
    assertThat(cluster.getAdmin().findCatalogProblems()).isEmpty();
    table.verifyRowsAcrossPowerLoss();
  }

  /** F16. */
  @Test
  void ignoresFlushFileThatIsFinishedAfterItsAbort() throws IOException {
    table.putRows("a", 20);
    cluster.getHdfs().injectFault(FileOperation.CLOSE, "/data/", FileFault.FAIL_THEN_APPLY);
    startFlush();
    cluster.runUntil(() -> simulation.getProbeCount("flush.snapshot-taken") > 0);
    table.deleteRow("a-1");
    table.putRow("a-2", "new");
    simulation.runFor(CLEANUP_TIME);
    table.flushRanges("a");
    table.putRow("a-3", "new");

    assertThat(simulation.getProbeCount("flush.retry")).isPositive();
    table.verifyRowsAcrossPowerLoss();
  }

  /** F17. */
  @Test
  void replaysSnapshotOfFlushThatNeverCommits() throws IOException {
    table.putRows("a", 20);
    Breakpoint commit = simulation.addBreakpoint("flush.before-commit");
    startFlush();
    cluster.runUntil(commit::isReached);
    table.putRows("b", 200);
    simulation.runFor(CLEANUP_TIME);
    cluster.getProcess(OWNER).crash();

    table.verifyRowsAcrossPowerLoss();
  }

  /** F21. */
  @Test
  void keepsFlushedSequenceOfRangeWithoutRows() throws IOException {
    table.putRow("z", "keeps the first log file");
    table.putRow("a", "deleted");
    table.moveRange("a", "server-1");
    table.deleteRow("a");
    table.compactRanges("a");
    table.moveRange("a", OWNER);
    cluster.getAdmin().awaitServing();
    cluster.getProcess(OWNER).crash();

    table.verifyRowsAcrossPowerLoss();
  }

  /** F28. */
  @ParameterizedTest
  @ValueSource(strings = {"flush.snapshot-taken", "flush.before-commit", "flush.committed"})
  void keepsLogThroughCleanupAndCrashAtFlushStep(String probe) throws IOException {
    table.putRows("a", 300);
    Breakpoint breakpoint = simulation.addBreakpoint(probe);
    startFlush();
    cluster.runUntil(breakpoint::isReached);
    table.putRows("z", 200);
    simulation.runFor(CLEANUP_TIME);
    cluster.getProcess(OWNER).crash();

    assertThat(simulation.getProbeCount("gc.scan-finished")).isPositive();
    table.verifyRowsAcrossPowerLoss();
  }

  /** F29. */
  @Test
  void replaysNoFlushedPutFromLogThatIdleRangeKeeps() throws IOException {
    table.putRow("z", "keeps the first log file");
    table.putRows("a", 300);
    table.deleteRow("a-0");
    table.compactRanges("a");
    table.putRows("b", 200);
    table.flushRanges("a");
    simulation.runFor(CLEANUP_TIME);
    cluster.getProcess(OWNER).crash();

    table.verifyRowsAcrossPowerLoss();
  }

  @ParameterizedTest
  @ValueSource(strings = {"compaction.full", "compaction.before-commit", "compaction.committed"})
  void keepsRowsThroughCrashAtCompactionStep(String probe) throws IOException {
    table.putRows("a", 20);
    table.flushRanges("a");
    table.deleteRow("a-1");
    CompletableFuture<?> crash = simulation.triggerOnProbe(probe, SimulatedProcess::crash);
    startCompaction();
    simulation.await(crash);
    simulation.runFor(CLEANUP_TIME);

    table.verifyRowsAcrossPowerLoss();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tests fail the call in different ways.
  private void startFlush() {
    cluster
        .getAdmin()
        .startCall(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection("a"));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The tests fail the call in different ways.
  private void startCompaction() {
    cluster
        .getAdmin()
        .startCall(AdminServiceGrpc.getCompactRangesMethod(), table.createSelection("a"));
  }
}
