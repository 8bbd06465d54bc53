package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.addToSum;
import static io.froe.storage.range.RangeFixture.readCells;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.protocol.RangeState;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.storage.range.RangeFixture.Server;
import io.froe.storage.range.admission.WriteOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RangeFlushTest extends RangeTestBase {
  /** F16. */
  @ParameterizedTest
  @EnumSource(names = {"CREATE_FILE", "CLOSE"})
  void retriesFailedFlushWithItsOriginalInterval(FileOperation failingOperation) throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    fixture.hdfs.injectFault(failingOperation, "/data/", FileFault.FAIL_AFTER);
    assertThatThrownBy(range::flush).isInstanceOf(IOException.class);
    fixture.putRow(range, "b", "2");
    Breakpoint secondSnapshot = simulation.addBreakpoint("flush.snapshot-taken");
    CompletableFuture<Boolean> retry = fixture.getOwner(range).startTask(range::flush);
    runUntilReached(secondSnapshot);

    assertThat(retry).isNotDone();
    assertThat(fixture.catalog.getRange(1).getFlushedSequence().getCounter()).isEqualTo(1);
    fixture.getOwner(range).trimLog();
    assertThat(scanValues(fixture.crashAndRecover(range))).containsExactly("a=1", "b=2");
  }

  /** F17 and F28. */
  @ParameterizedTest
  @EnumSource(names = {"CREATE_FILE", "CLOSE"})
  void keepsLogUntilFlushIsCommitted(FileOperation pausedOperation) throws Exception {
    Range range = fixture.createRange();
    Server server = fixture.getOwner(range);
    fixture.putRow(range, "a", "1");
    server.trimLog();
    Breakpoint pause = fixture.hdfs.addBreakpoint(pausedOperation, "/data/");
    CompletableFuture<Boolean> flush = server.startTask(range::flush);
    runUntilReached(pause);
    fixture.putRow(range, "b", "2");
    server.trimLog();
    fixture.catalog.rejectionCount = 1;
    pause.resume();
    assertThatThrownBy(() -> simulation.await(flush)).hasMessageContaining("rejected");
    server.trimLog();

    assertThat(range.getStatistics().unflushedEdits()).isEqualTo(2);
    assertThat(scanValues(range)).containsExactly("a=1", "b=2");
    assertThat(scanValues(fixture.crashAndRecover(range))).containsExactly("a=1", "b=2");
  }

  /** F18. */
  @Test
  void flushesEditThatHasCounterButNoAcknowledgment() throws Exception {
    Range range = fixture.createRange();
    new MultiRangeWriter(fixture.getOwner(range).context)
        .add(range, toBytes("a"), List.of(setCell(0, "1"), addToSum(1)), null);
    range.flush();
    fixture.getOwner(range).trimLog();

    assertThat(readCells(range, "a")).hasSize(2);
    assertThat(readCells(fixture.crashAndRecover(range), "a")).hasSize(2);
  }

  /** F19. */
  @Test
  void closesOnlyAfterEveryEditIsFlushed() throws Exception {
    Range range = fixture.createRange();
    for (String key : List.of("a", "b", "c")) {
      fixture.putRow(range, key, "1");
      fixture.catalog.rejectionCount = 1;
      assertThatThrownBy(range::close).isInstanceOf(IOException.class);
    }
    Breakpoint lastSnapshot = simulation.addBreakpoint("flush.snapshot-taken");
    CompletableFuture<Boolean> close = fixture.getOwner(range).startTask(range::close);
    runUntilReached(lastSnapshot);
    fixture.putRow(range, "d", "1");
    lastSnapshot.resume();
    simulation.await(close);

    assertThat(fixture.getOwner(range).context.getMemoryBytes()).isZero();
    assertThat(scanValues(fixture.startServer().openRange(1)))
        .containsExactly("a=1", "b=1", "c=1", "d=1");
  }

  @Test
  void closeSuspendsWritesOnlyWhenFewEditsRemain() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    Breakpoint firstSnapshot = simulation.addBreakpoint("flush.snapshot-taken");
    CompletableFuture<Boolean> close = fixture.getOwner(range).startTask(range::close);
    runUntilReached(firstSnapshot);
    fixture.putRow(range, "b", "x".repeat(2 << 20));

    Breakpoint snapshot = firstSnapshot;
    for (WriteOutcome expected : List.of(WriteOutcome.ACCEPTED, WriteOutcome.NOT_READY)) {
      snapshot.resume();
      snapshot = simulation.addBreakpoint("flush.snapshot-taken");
      runUntilReached(snapshot);
      assertThat(fixture.writeRow(range, "c", null, setCell(0, "1"))).isEqualTo(expected);
    }
    snapshot.resume();
    simulation.await(close);
  }

  /** F20. */
  @Test
  void runsConcurrentFlushTriggersOneAtATime() throws Exception {
    Range range = fixture.createRange();
    Server server = fixture.getOwner(range);
    List<String> expected = new ArrayList<>();
    List<CompletableFuture<Boolean>> tasks = new ArrayList<>();
    for (int index = 10; index < 40; index++) {
      if (index % 4 == 0) {
        fixture.hdfs.injectFault(FileOperation.CLOSE, "/data/", FileFault.FAIL_AFTER);
      }
      fixture.putRow(range, "row" + index, "1");
      expected.add("row" + index + "=1");
      tasks.add(server.startTask(index % 3 == 0 ? () -> range.compact(true) : range::flush));
    }
    simulation.runUntil(
        () -> tasks.stream().allMatch(CompletableFuture::isDone), Duration.ofMinutes(1));
    for (CompletableFuture<Boolean> task : tasks) {
      if (task.isCompletedExceptionally()) {
        assertThatThrownBy(() -> simulation.await(task)).isInstanceOf(IOException.class);
      }
    }
    server.trimLog();

    assertThat(tasks).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(scanValues(fixture.crashAndRecover(range))).isEqualTo(expected);
  }

  /** F27. */
  @Test
  void keepsLogOfEditsThatArriveDuringFlush() throws Exception {
    Range range = fixture.createRange();
    Server server = fixture.getOwner(range);
    fixture.putRow(range, "a", "1");
    server.trimLog();
    Breakpoint pause = fixture.hdfs.addBreakpoint(FileOperation.CLOSE, "/data/");
    CompletableFuture<Boolean> flush = server.startTask(range::flush);
    runUntilReached(pause);
    fixture.putRow(range, "b", "2");
    pause.resume();
    simulation.await(flush);
    server.trimLog();

    assertThat(server.getFirstLogFileNumber()).isEqualTo(2);
    assertThat(scanValues(fixture.crashAndRecover(range))).containsExactly("a=1", "b=2");
  }

  @Test
  void retiresPendingLogsWithFirstFlush() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    range = fixture.crashAndRecover(range);
    fixture.putRow(range, "b", "2");
    range = fixture.crashOwner(range);
    range.flush();
    assertThat(fixture.catalog.getRange(1).getPendingLogsList()).hasSize(2);
    fixture.replayLogs(range);
    assertThat(range.getStatistics().hasRecoveredRun()).isTrue();
    range.flush();

    assertThat(fixture.catalog.getRange(1).getPendingLogsList()).isEmpty();
    assertThat(fixture.getOwner(range).context.getMemoryBytes()).isZero();
    assertThat(scanValues(fixture.moveRange(range))).containsExactly("a=1", "b=2");
  }

  @Test
  void retiresEmptyPendingLogWithoutFile() throws Exception {
    fixture.crashAndRecover(fixture.createRange()).flush();

    assertThat(fixture.catalog.getRange(1).getPendingLogsList()).isEmpty();
    assertThat(fixture.hdfs.listFiles("/data/")).isEmpty();
  }

  @Test
  void closesUnwrittenRecoveringRangeWithoutFlush() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    Range abandoned = fixture.crashOwner(range);
    CompletableFuture<Void> readiness = abandoned.awaitReady();
    Range successor = fixture.moveRange(abandoned);
    fixture.replayLogs(abandoned);
    fixture.replayLogs(successor);

    assertThat(readiness).isDone();
    assertThat(abandoned.getState()).isEqualTo(RangeState.UNASSIGNED);
    assertThat(scanValues(successor)).containsExactly("a=1");
  }
}
