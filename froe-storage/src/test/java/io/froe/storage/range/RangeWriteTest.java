package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.addToSum;
import static io.froe.storage.range.RangeFixture.deleteRow;
import static io.froe.storage.range.RangeFixture.readCells;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.GcRule;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.log.LogFileNames;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.RangeFixture.Server;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.Cell;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowCursor;
import io.froe.storage.token.WriteToken;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeWriteTest extends RangeTestBase {
  @Test
  void answersTheHeartbeatThreadWhileAWriteHoldsTheLock() throws Exception {
    Range range = fixture.createRange();
    WriteToken token = fixture.createToken(1, 1);
    fixture.writeRow(range, "a", token, setCell(1000, "1"));
    AtomicBoolean isAnswered = new AtomicBoolean();
    // The probe is reached under the lock.
    simulation.triggerOnProbe(
        "token.duplicate",
        process ->
            isAnswered.set(
                CompletableFuture.supplyAsync(
                        () -> range.getStatistics().writeCount() == 1 && !range.needsCompaction())
                    .completeOnTimeout(false, 20, TimeUnit.SECONDS)
                    .join()));
    fixture.writeRow(range, "a", token, setCell(1000, "1"));

    assertThat(isAnswered).isTrue();
  }

  @Test
  void showsWriteOnlyAfterItIsDurable() throws Exception {
    Range range = fixture.createRange();
    Breakpoint sync =
        fixture.hdfs.addBreakpoint(FileOperation.SYNC, LogFileNames.getPath("/logs/1", 1));
    MultiRangeWriter batch = new MultiRangeWriter(fixture.getOwner(range).context);
    batch.add(range, toBytes("a"), List.of(setCell(0, "1")), null);
    CompletableFuture<Void> acknowledgment = batch.commit();
    runUntilReached(sync);

    assertThat(acknowledgment).isNotDone();
    assertThat(scanValues(range)).isEmpty();
    sync.resume();
    simulation.await(acknowledgment);
    assertThat(scanValues(range)).containsExactly("a=1");
  }

  @Test
  void writesToSeveralRangesInOneBatch() throws Exception {
    Server server = fixture.startServer();
    Range left = server.openRange(fixture.catalog.createRange("", "m"));
    Range right = server.openRange(fixture.catalog.createRange("m", ""));
    MultiRangeWriter batch = new MultiRangeWriter(server.context);
    for (String key : List.of("a", "m", "b", "c", "z", "d", "y")) {
      Range range = key.compareTo("m") < 0 ? left : right;
      assertThat(batch.add(range, toBytes(key), List.of(setCell(0, "1")), null))
          .isEqualTo(WriteOutcome.ACCEPTED);
    }
    assertThat(batch.add(left, toBytes("m"), List.of(setCell(0, "2")), null))
        .isEqualTo(WriteOutcome.NOT_OWNED);
    simulation.await(batch.commit());

    assertThat(scanValues(left)).containsExactly("a=1", "b=1", "c=1", "d=1");
    assertThat(scanValues(right)).containsExactly("m=1", "y=1", "z=1");
    assertThatThrownBy(() -> readCells(left, "m")).isInstanceOf(RangeUnavailableException.class);
    try (RowCursor rows =
        left.scanRows(
            toBytes("x"),
            ByteString.EMPTY,
            true,
            ReadHints.ALL,
            new ReadBudget(ReadMode.BLOCKING))) {
      assertThat(rows.nextRow()).isNull();
    }
  }

  @Test
  void appliesNothingOfInvalidWrite() throws Exception {
    Range range = fixture.createRange();
    assertThatThrownBy(() -> fixture.mutateRow(range, "a", setCell(0, "1"), setCell(1, "2")))
        .isInstanceOf(InvalidRequestException.class);
    fixture.putRow(range, "b", "3");

    assertThat(scanValues(fixture.crashAndRecover(range))).containsExactly("b=3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsServerTimestampsWhenNextOwnerHasEarlierClock(boolean isCrash) throws Exception {
    Range range = fixture.createRange();
    fixture.mutateRow(range, "a", setCell(-1, "old"));
    long firstTimestamp = readCells(range, "a").get(0).timestampMicros();
    Range successor = isCrash ? fixture.crashAndRecover(range) : fixture.moveRange(range);
    fixture.getOwner(successor).process.setClockOffset(Duration.ofHours(-1));
    fixture.mutateRow(successor, "a", setCell(-1, "new"));

    assertThat(firstTimestamp % 1000).isZero();
    assertThat(readCells(successor, "a"))
        .containsExactly(
            new Cell("data", ByteString.EMPTY, firstTimestamp + 1000, toBytes("new")),
            new Cell("data", ByteString.EMPTY, firstTimestamp, toBytes("old")));
  }

  @Test
  void sumsAggregateInputsAcrossFilesAndRecovery() throws Exception {
    Range range = fixture.createRange();
    fixture.mutateRow(range, "a", addToSum(1), addToSum(2));
    range.flush();
    fixture.mutateRow(range, "a", addToSum(4));
    range = fixture.crashAndRecover(range);
    fixture.mutateRow(range, "a", addToSum(8));
    range.compact(true);

    assertThat(readCells(range, "a").get(0).value().toByteArray()).isEqualTo(Longs.toByteArray(15));
  }

  @Test
  void dropsRowsOnceAndKeepsLaterWrites() throws Exception {
    Range range = fixture.createRange();
    for (String key : List.of("a", "b", "c", "d")) {
      fixture.putRow(range, key, "old");
    }
    range.flush();
    simulation.await(range.dropRows(toBytes("b"), toBytes("d"), RangeFixture.createAttempt(range)));
    fixture.putRow(range, "c", "new");
    List<String> expected = List.of("a=old", "c=new", "d=old");

    assertThat(scanValues(range)).isEqualTo(expected);
    range = fixture.crashAndRecover(range);
    assertThat(scanValues(range)).isEqualTo(expected);
    range.compact(true);
    assertThat(scanValues(range)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCollectedVersionGoneAfterRuleIsRelaxed(boolean isChangeLogged) throws Exception {
    fixture.changeGcRule(GcRule.newBuilder().setMaxNumVersions(1).build());
    Range range = fixture.createRange();
    fixture.mutateRow(range, "a", setCell(1000, "1"), setCell(2000, "2"));
    fixture.changeGcRule(GcRule.getDefaultInstance());
    if (isChangeLogged) {
      simulation.await(range.setSchema(fixture.getSchema()));
    } else {
      range = fixture.crashAndRecover(range);
    }
    fixture.mutateRow(range, "a", setCell(3000, "3"));

    assertThat(scanValues(range)).containsExactly("a=3", "a=2");
    range = fixture.crashAndRecover(range);
    assertThat(scanValues(range)).containsExactly("a=3", "a=2");
    range.compact(true);
    assertThat(scanValues(range)).containsExactly("a=3", "a=2");
  }

  @Test
  void refusesRequestsAfterClose() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    Range successor = fixture.moveRange(range);

    assertThat(fixture.writeRow(range, "a", null, deleteRow())).isEqualTo(WriteOutcome.NOT_OWNED);
    assertThatThrownBy(() -> scanValues(range)).isInstanceOf(RangeUnavailableException.class);
    assertThatThrownBy(() -> fixture.incrementRow(range, "b", null))
        .isInstanceOf(RangeUnavailableException.class);
    assertThat(fixture.getOwner(range).context.getMemoryBytes()).isZero();
    assertThat(scanValues(successor)).containsExactly("a=1");
  }
}
