package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.deleteRow;
import static io.froe.storage.range.RangeFixture.getCounterValue;
import static io.froe.storage.range.RangeFixture.readCells;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.startIncrement;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.protobuf.ByteString;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.write.RowPredicate;
import io.froe.storage.row.Cell;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConditionalWriteTest extends RangeTestBase {
  @Test
  void appliesBranchThatPredicateSelects() throws Exception {
    Range range = fixture.createRange();

    assertThat(simulation.await(compareAndSet(range, "1", "2"))).isFalse();
    fixture.putRow(range, "a", "1");
    assertThat(simulation.await(compareAndSet(range, "1", "2"))).isTrue();
    assertThat(simulation.await(compareAndSet(range, "1", "3"))).isFalse();
    assertThat(scanValues(range)).containsExactly("a=2");
  }

  @Test
  void repliesToFailedConditionOnlyAfterObservedWriteIsDurable() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    new MultiRangeWriter(fixture.getOwner(range).context)
        .add(range, toBytes("a"), List.of(setCell(1000, "2")), null);
    CompletableFuture<Boolean> reply = compareAndSet(range, "1", "3");

    assertThat(reply).isNotDone();
    assertThat(simulation.await(reply)).isFalse();
    assertThat(scanValues(range)).containsExactly("a=2");
    assertThat(scanValues(fixture.crashAndRecover(range))).containsExactly("a=2");
  }

  @Test
  void givesNoReplyToFailedConditionOnFencedServer() throws Exception {
    Range range = fixture.createRange();
    fixture.replayLogs(fixture.startServer().openRange(range.getDescriptor().getId()));
    simulation.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> simulation.await(compareAndSet(range, "1", "2")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void sharesLogSyncsAmongIncrementsOfOneRow() throws Exception {
    Range range = fixture.createRange();
    long syncCount = fixture.hdfs.getOperationCount(FileOperation.SYNC);
    List<CompletableFuture<ReadModifyWriteRowResponse>> replies = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      replies.add(startIncrement(range, "a", null));
    }
    for (int index = 0; index < 100; index++) {
      assertThat(getCounterValue(simulation.await(replies.get(index)))).isEqualTo(index + 1);
    }
    assertThat(fixture.hdfs.getOperationCount(FileOperation.SYNC) - syncCount).isLessThan(5);
  }

  @Test
  void appliesRulesInOrderAndKeepsFutureTimestamp() throws Exception {
    Range range = fixture.createRange();
    long futureMicros = simulation.getWallMicros() / 1000 * 1000 + 3_600_000_000L;
    fixture.mutateRow(range, "a", setCell(futureMicros, "x"));
    List<ReadModifyWriteRule> rules = List.of(createAppend("y"), createAppend("z"));
    simulation.await(
        range.readModifyWrite(
            toBytes("a"),
            rules,
            null,
            new ReadBudget(ReadMode.CACHED_ONLY),
            RangeFixture.createAttempt(range)));

    assertThat(readCells(range, "a"))
        .containsExactly(new Cell("data", ByteString.EMPTY, futureMicros, toBytes("xyz")));
  }

  @Test
  void refusesIncrementOfValueThatIsNotEightBytes() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "text");

    assertThatThrownBy(() -> fixture.incrementRow(range, "a", null))
        .hasCauseInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("size=4");
    assertThat(scanValues(range)).containsExactly("a=text");
  }

  @Test
  void reservesOnlyItsRowWhileItReadsFiles() throws Exception {
    Range range = createRangeWithUncachedCounter();
    assertThatThrownBy(
            () ->
                range.readModifyWrite(
                    toBytes("a"),
                    List.of(createAppend("x")),
                    null,
                    new ReadBudget(ReadMode.CACHED_ONLY),
                    RangeFixture.createAttempt(range)))
        .isInstanceOf(WouldBlockException.class);
    Breakpoint fileRead = fixture.hdfs.addBreakpoint(FileOperation.READ, "/data/");
    CompletableFuture<Long> first = startBlockingIncrement(range);
    runUntilReached(fileRead);
    CompletableFuture<Long> second = startBlockingIncrement(range);

    assertThat(fixture.writeRow(range, "a", null, deleteRow())).isEqualTo(WriteOutcome.NOT_READY);
    fixture.putRow(range, "b", "1");
    CompletableFuture<Void> readiness = range.awaitReady();
    assertThat(readiness).isNotDone();
    fileRead.resume();
    assertThat(simulation.await(first)).isEqualTo(2);
    assertThat(simulation.await(second)).isEqualTo(3);
    assertThat(readiness).isDone();
  }

  @Test
  void freesItsThreadIfItsRowStaysReserved() throws Exception {
    Range range = createRangeWithUncachedCounter();
    Breakpoint fileRead = fixture.hdfs.addBreakpoint(FileOperation.READ, "/data/");
    CompletableFuture<Long> first = startBlockingIncrement(range);
    runUntilReached(fileRead);

    assertThatThrownBy(() -> simulation.await(startBlockingIncrement(range)))
        .hasMessageContaining("outcome=NOT_READY");
    fileRead.resume();
    assertThat(simulation.await(first)).isEqualTo(2);
    assertThat(fixture.incrementRow(range, "a", null)).isEqualTo(3);
  }

  @Test
  void readsAgainIfRowsAreDroppedWhileItReadsFiles() throws Exception {
    Range range = createRangeWithUncachedCounter();
    Breakpoint fileRead = fixture.hdfs.addBreakpoint(FileOperation.READ, "/data/");
    CompletableFuture<Long> increment = startBlockingIncrement(range);
    runUntilReached(fileRead);
    simulation.await(
        range.dropRows(ByteString.EMPTY, ByteString.EMPTY, RangeFixture.createAttempt(range)));
    fileRead.resume();

    assertThat(simulation.await(increment)).isEqualTo(1);
  }

  @Test
  void evaluatesCachedPredicateWithoutTheRangeLock() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    RowPredicate canOtherThreadTakeLock =
        row ->
            CompletableFuture.supplyAsync(() -> range.awaitReady().isDone())
                .completeOnTimeout(false, 20, TimeUnit.SECONDS)
                .join();

    assertThat(simulation.await(deleteCachedRowIf(range, canOtherThreadTakeLock))).isTrue();
  }

  @Test
  void evaluatesCachedPredicateAgainOnlyIfItsRowChanges() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    List<String> observedValues = new ArrayList<>();
    RowPredicate isOne =
        row -> {
          String value = row.cells().get(0).value().toStringUtf8();
          observedValues.add(value);
          ByteString key = toBytes(observedValues.size() == 1 ? "a" : "b");
          assertThatCode(
                  () ->
                      new MultiRangeWriter(fixture.getOwner(range).context)
                          .add(range, key, List.of(setCell(1000, "2")), null))
              .doesNotThrowAnyException();
          return value.equals("1");
        };

    assertThat(simulation.await(deleteCachedRowIf(range, isOne))).isFalse();
    assertThat(observedValues).containsExactly("1", "2");
    assertThat(scanValues(range)).containsExactly("a=2", "b=2");
  }

  private static CompletableFuture<Boolean> deleteCachedRowIf(Range range, RowPredicate predicate)
      throws Exception {
    return range.checkAndMutate(
        toBytes("a"),
        ReadHints.ALL,
        predicate,
        List.of(deleteRow()),
        List.of(),
        null,
        new ReadBudget(ReadMode.CACHED_ONLY),
        RangeFixture.createAttempt(range));
  }

  private Range createRangeWithUncachedCounter() throws Exception {
    Range range = fixture.createRange();
    fixture.incrementRow(range, "a", null);
    return fixture.moveRange(range);
  }

  private CompletableFuture<Long> startBlockingIncrement(Range range) {
    return fixture
        .getOwner(range)
        .process
        .startTask(() -> startIncrement(range, "a", null))
        .thenCompose(reply -> reply.thenApply(RangeFixture::getCounterValue));
  }

  private static ReadModifyWriteRule createAppend(String suffix) {
    return ReadModifyWriteRule.newBuilder()
        .setFamilyName("data")
        .setAppendValue(toBytes(suffix))
        .build();
  }

  private static CompletableFuture<Boolean> compareAndSet(
      Range range, String expectedValue, String newValue) throws Exception {
    return range.checkAndMutate(
        toBytes("a"),
        ReadHints.ALL,
        row -> row.cells().get(0).value().equals(toBytes(expectedValue)),
        List.of(setCell(1000, newValue)),
        List.of(),
        null,
        new ReadBudget(ReadMode.BLOCKING),
        RangeFixture.createAttempt(range));
  }
}
