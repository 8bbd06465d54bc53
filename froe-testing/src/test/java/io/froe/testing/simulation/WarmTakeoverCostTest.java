package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Cancellable;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Counts the calls that servers make between the seal of a log and the first reads and writes. */
class WarmTakeoverCostTest extends StandbyTestBase {
  private static final Set<FileOperation> DATANODE_OPERATIONS =
      Set.of(FileOperation.READ, FileOperation.SEGMENT_REQUEST);

  private final List<String> nameNodeCalls = new ArrayList<>();
  private Cancellable nameNodeFault = () -> {};

  @Test
  void standbysNeedNeitherTheNameNodeNorTheSplitQueue() throws IOException {
    startWithFilesAndTail("32MB");

    crashAndUseRanges();

    assertThat(countProbe("replay.tail-read")).isEqualTo(2);
    assertThat(nameNodeCalls).isEmpty();
    assertThat(cluster.getNetwork().getCallCount("WatchOutputs")).isZero();
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void coldSplitNeedsNoNameNode() throws IOException {
    startCluster(createBuilder().putSetting("standby.group-size", "0"));
    table.putRows("row", 100);
    recordNameNodeCalls();

    crashAndUseRanges();

    assertThat(countProbe("split.attempt-written")).isPositive();
    assertThat(nameNodeCalls).isEmpty();
  }

  @Test
  void longTailIsSplitOnceForAllStandbys() throws IOException {
    startWithFilesAndTail("1KB");

    crashAndUseRanges();

    assertThat(countProbe("replay.tail-read")).isZero();
    assertThat(nameNodeCalls).isEmpty();
  }

  @Test
  void stalledReadOfTheTailIsHedgedByTheSplitQueue() throws IOException {
    startWithFilesAndTail("32MB");
    Breakpoint read = simulation.addBreakpoint("split.private-started");

    crashAndUseRanges();

    assertThat(read.isReached()).isTrue();
    assertThat(countProbe("replay.tail-read-hedged")).isOne();
    read.resume();
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void failedReadByLocatorOpensThePath() throws IOException {
    startWithFilesAndTail("32MB");
    var unused =
        simulation.triggerOnProbe(
            "split.private-started",
            standby ->
                cluster
                    .getHdfs()
                    .injectFault(FileOperation.READ, "-sealed/", FileFault.FAIL_BEFORE));

    crashAndUseRanges();

    assertThat(nameNodeCalls).isNotEmpty();
    assertThat(countProbe("replay.tail-read-hedged") + countProbe("split.attempt-failed")).isZero();
  }

  /** Each range gets a data file, runs on its standby, and an edit that only the log has. */
  private void startWithFilesAndTail(String taskSize) throws IOException {
    startCluster(createBuilder().putSetting("split.task-size", taskSize), "row-5");
    table.putRows("row", 100);
    table.flushRanges("row-1");
    table.flushRanges("row-6");
    writeBacklog();
    cluster.getNetwork().blockLink(OWNER, findStandby("row-1"));
    cluster.getNetwork().blockLink(OWNER, findStandby("row-6"));
    table.putRow("row-1", "only in the log");
    table.putRow("row-6", "only in the log");
    recordNameNodeCalls();
  }

  /** Records the calls for the sealed log, and fails those that open a data file. */
  private void recordNameNodeCalls() {
    nameNodeFault =
        cluster
            .getHdfs()
            .addFaultInjector(
                (process, operation, path) -> {
                  if (cluster.getServerNames().contains(process.getName())
                      && !DATANODE_OPERATIONS.contains(operation)
                      && path.contains("-sealed/")) {
                    nameNodeCalls.add(operation + " " + path);
                  }
                  // The next standbys open the data files too, but no request waits for them.
                  return operation == FileOperation.OPEN && path.endsWith(".sst")
                      ? FileFault.FAIL_BEFORE
                      : null;
                });
  }

  private void crashAndUseRanges() throws IOException {
    long startNanos = simulation.getNowNanos();
    cluster.getProcess(OWNER).crash();
    for (String key : List.of("row-1", "row-6")) {
      assertThat(table.getRow(key)).isPresent();
    }
    table.verifyRows();
    table.putRow("row-2", "after the crash");
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(3));
    nameNodeFault.cancel();
  }
}
