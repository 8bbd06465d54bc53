package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.CommitResponse;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.RangeFlushed;
import io.froe.protocol.RangeRoute;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A split attempt or a flush finishes after it was given up. */
class LateAttemptTest {
  private static final String FIRST_OWNER = "server-0";
  private static final int BACKLOG_PUT_COUNT = 100;

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(11)
          .setServerCount(4)
          .putSetting("standby.group-size", "0")
          .putSetting("gc.scan-interval", "2s")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private SimulatedTable table;

  @BeforeEach
  void writeBacklog() throws IOException {
    table = cluster.createTable();
    table.moveAllRanges(FIRST_OWNER);
    table.putRows("row", BACKLOG_PUT_COUNT / 2);
    table.putRows("row", BACKLOG_PUT_COUNT / 2);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The second owner's flush is held, so a third owner replays with both outputs on offer. */
  @ParameterizedTest
  @ValueSource(strings = {"split.claim-expired", "range.replay-completed", "gc.sealed-log-deleted"})
  void piecesOfTwoWorkersApplyEachEditOnce(String resumeProbe) throws IOException {
    Breakpoint firstAttempt = simulation.addBreakpoint("split.attempt-started");
    Breakpoint recoveredFlush = cluster.getHdfs().addBreakpoint(FileOperation.CREATE_FILE, ".sst");
    var resumed = simulation.triggerOnProbe(resumeProbe, process -> firstAttempt.resume());
    cluster.getProcess(FIRST_OWNER).crash();
    cluster.runUntil(recoveredFlush::isReached);
    assertThat(simulation.getProbeCount("split.claim-expired")).isPositive();

    table.deleteRow("row-0");
    table.putRow("row-1", "after the recovery");
    table.verifyRows();
    recoveredFlush.getProcess().crash();
    table.verifyRows();
    cluster.runUntil(resumed::isDone);
    simulation.runFor(Duration.ofSeconds(2));

    table.verifyRowsAcrossPowerLoss();
  }

  /** The file of the failed attempt is complete, and a commit of it arrives after the abort. */
  @Test
  void commitOfAnAbortedFlushIsRejected() throws IOException {
    long incarnation = cluster.getAdmin().findIncarnation(FIRST_OWNER);
    RangeRoute route = table.findRange("").getRoute();
    cluster.getHdfs().injectFault(FileOperation.CLOSE, ".sst", FileFault.FAIL_AFTER);
    Breakpoint retry = simulation.addBreakpoint("flush.retry");
    startFlush();
    cluster.runUntilProbe("hdfs.fault.FAIL_AFTER");
    String path = StorePaths.getDataFile(incarnation, 1);
    RangeFlushed.Builder flush =
        RangeFlushed.newBuilder().setRangeId(route.getRangeId()).setEpoch(route.getEpoch());
    flush.getToBuilder().setEpoch(route.getEpoch()).setCounter(BACKLOG_PUT_COUNT);
    flush
        .addFilesBuilder()
        .setLength(cluster.getHdfs().getFileBytes(path).length)
        .setLastSequence(flush.getTo())
        .getIdBuilder()
        .setIncarnation(incarnation)
        .setNumber(1);
    cluster.runUntil(() -> cluster.getHdfs().listFiles(path).isEmpty());

    CommitResponse response =
        cluster
            .getAdmin()
            .call(
                CoordinatorServiceGrpc.getCommitMethod(),
                CommitRequest.newBuilder()
                    .setIncarnation(incarnation)
                    .setRangeFlushed(flush)
                    .build());

    assertThat(response.getIsAccepted()).isFalse();
    assertThat(response.getRejectionReason()).contains("fileWatermark=2");
    retry.resume();
    table.deleteRow("row-0");
    table.flushRanges("");
    table.verifyRowsAcrossPowerLoss();
  }

  /** The old owner hears nothing from the coordinator, and its commit still reaches it. */
  @Test
  void flushThatFinishesAfterItsServerDiedChangesNothing() throws IOException {
    long incarnation = cluster.getAdmin().findIncarnation(FIRST_OWNER);
    String coordinator = cluster.awaitActiveCoordinator().getName();
    Breakpoint commit = simulation.addBreakpoint("flush.snapshot-taken");
    startFlush();
    cluster.runUntil(commit::isReached);
    cluster.suspendDirectoryChecks(FIRST_OWNER, incarnation);
    cluster.getNetwork().blockLink(coordinator, FIRST_OWNER);
    cluster.getAdmin().fenceServer(FIRST_OWNER);
    table.deleteRow("row-0");
    table.putRow("row-1", "after the recovery");
    table.flushRanges("");
    table.compactRanges("");
    long fileCount = table.findRange("").getFileCount();

    commit.resume();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getProcess(FIRST_OWNER).isAlive()).isTrue();
    assertThat(table.findRange("").getFileCount()).isEqualTo(fileCount);
    assertThat(cluster.getAdmin().findCatalogProblems()).isEmpty();
    cluster.getNetwork().healAllLinks();
    table.verifyRowsAcrossPowerLoss();
  }

  private void startFlush() {
    var unused =
        cluster
            .getAdmin()
            .startCall(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection(""));
  }
}
