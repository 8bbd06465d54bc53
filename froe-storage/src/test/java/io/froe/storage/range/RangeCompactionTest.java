package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.deleteRow;
import static io.froe.storage.range.RangeFixture.openScan;
import static io.froe.storage.range.RangeFixture.readCells;
import static io.froe.storage.range.RangeFixture.readValues;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.bigtable.admin.v2.GcRule;
import com.google.protobuf.ByteString;
import io.froe.protocol.DataFile;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.simulation.Breakpoint;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.range.RangeFixture.Server;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.range.maintenance.CompactionPolicy;
import io.froe.storage.range.maintenance.FileSummary;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowCursor;
import io.froe.storage.row.TableSchema;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeCompactionTest extends RangeTestBase {
  @Test
  void releasesInputsOnlyAfterTheirLastReader() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    range.flush();
    try (RowCursor snapshot = openScan(range)) {
      fixture.mutateRow(range, "a", deleteRow());
      range.compact(true);

      // The output only records the time of the delete, for token.window.
      assertThat(fixture.catalog.getRange(1).getFilesList())
          .extracting(
              file -> file.getStatistics().getCellCount(),
              file -> file.getStatistics().getTombstoneCount())
          .containsExactly(tuple(0L, 0L));
      assertThat(fixture.catalog.releasedFiles).hasSize(1);
      assertThat(readValues(snapshot)).containsExactly("a=1");
    }
    assertThat(fixture.catalog.releasedFiles).hasSize(2);

    simulation.runFor(Settings.DEFAULTS.get(RangeSettings.TOKEN_WINDOW).multipliedBy(2));
    range.compact(true);
    assertThat(fixture.catalog.getRange(1).getFilesList()).isEmpty();
  }

  @Test
  void keepsInputsOfRejectedCompaction() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    range.flush();
    fixture.catalog.rejectionCount = 1;
    assertThatThrownBy(() -> range.compact(true)).hasMessageContaining("rejected");

    assertThat(scanValues(fixture.moveRange(range))).containsExactly("a=1");
    assertThat(fixture.catalog.releasedFiles).isEmpty();
  }

  @Test
  void keepsFileThatIsFlushedDuringCompaction() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    range.flush();
    Breakpoint pause = simulation.addBreakpoint("compaction.full");
    CompletableFuture<Boolean> compaction =
        fixture.getOwner(range).startTask(() -> range.compact(true));
    runUntilReached(pause);
    fixture.putRow(range, "a", "2");
    range.flush();
    pause.resume();
    simulation.await(compaction);

    assertThat(scanValues(range)).containsExactly("a=2");
    assertThat(scanValues(fixture.moveRange(range))).containsExactly("a=2");
  }

  @Test
  void raisesRateLimitAsMergesFallBehind() {
    CompactionPolicy policy = new CompactionPolicy(Settings.DEFAULTS, new ClusterVersion());
    FileSummary small = new FileSummary(1 << 20, DataFile.getDefaultInstance());
    FileSummary large = new FileSummary(300 << 20, DataFile.getDefaultInstance());

    assertThat(policy.getRateLimit(nCopies(8, small), 12)).isEqualTo(8 << 20);
    assertThat(policy.getRateLimit(nCopies(10, small), 12)).isEqualTo(32 << 20);
    assertThat(policy.getRateLimit(nCopies(8, large), 12)).isEqualTo(80 << 20);
    assertThat(policy.getRateLimit(nCopies(8, small), 17)).isZero();
    assertThat(policy.getRateLimit(nCopies(2, small), 2)).isZero();
  }

  @Test
  void boundsFileCountUnderSteadyFlushes() throws Exception {
    Range range = fixture.createRange();
    for (int index = 0; index < 100; index++) {
      putRows(range, "row" + index + "-", 5, 1000);
      range.flush();
      runCompactions(range);
      assertThat(range.getStatistics().fileCount()).isLessThanOrEqualTo(16);
    }
    assertThat(scanValues(range)).hasSize(500);
  }

  @Test
  void freesExpiredCellsOfIdleRange() throws Exception {
    GcRule.Builder rule = GcRule.newBuilder();
    rule.getMaxAgeBuilder().setSeconds(100);
    fixture.changeGcRule(rule.build());
    Range range = fixture.createRange();
    long nowMicros = simulation.getWallMicros() / 1000 * 1000;
    putRows(range, "old", 50, nowMicros);
    putRows(range, "new", 50, nowMicros + 50_000_000);
    range.flush();
    long initialBytes = range.getStatistics().fileBytes();

    simulation.runFor(Duration.ofSeconds(90));
    assertThat(range.needsCompaction()).isFalse();
    simulation.runFor(Duration.ofSeconds(20));
    runCompactions(range);
    assertThat(range.getStatistics().fileBytes()).isBetween(initialBytes / 3, initialBytes * 2 / 3);
    simulation.runFor(Duration.ofSeconds(50));
    runCompactions(range);
    assertThat(fixture.catalog.getRange(1).getFilesList()).isEmpty();
  }

  @Test
  void keepsCellsWhileClockIsBrieflyFarAhead() throws Exception {
    GcRule.Builder rule = GcRule.newBuilder();
    rule.getMaxAgeBuilder().setSeconds(3600);
    fixture.changeGcRule(rule.build());
    Range range = fixture.createRange();
    putRows(range, "row", 10, -1);
    range.flush();
    fixture.getOwner(range).process.setClockOffset(Duration.ofDays(365));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(range.needsCompaction()).isFalse();
    range.compact(true);

    assertThat(scanValues(fixture.moveRange(range))).hasSize(10);
  }

  @Test
  void freesOldVersionsOfIdleRange() throws Exception {
    fixture.setSetting(RangeSettings.COMPACTION_IDLE_DELAY, "1m");
    fixture.changeGcRule(GcRule.newBuilder().setMaxNumVersions(1).build());
    Range range = fixture.createRange();
    putRows(range, "row", 50, 1000);
    range.compact(true);
    long liveBytes = range.getStatistics().fileBytes();
    putRows(range, "row", 50, 2000);
    assertThat(range.needsCompaction()).isFalse();
    simulation.runFor(Duration.ofMinutes(2));
    runCompactions(range);

    assertThat(range.getStatistics().unflushedEdits()).isZero();
    assertThat(range.getStatistics().fileBytes()).isLessThan(liveBytes * 5 / 4);
    assertThat(scanValues(range)).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dropped rows", "dropped family", "stricter rule"})
  void freesSpaceAfterAdministrativeChange(String change) throws Exception {
    Range range = fixture.createRange();
    putRows(range, "row", 10, 1000);
    range.compact(true);
    GcRule.Builder rule = GcRule.newBuilder();
    rule.getMaxAgeBuilder().setSeconds(1);
    var table = fixture.getSchema().getDescriptor().toBuilder();
    simulation.await(
        switch (change) {
          case "dropped rows" ->
              range.dropRows(ByteString.EMPTY, ByteString.EMPTY, RangeFixture.createAttempt(range));
          case "stricter rule" -> range.setSchema(fixture.changeGcRule(rule.build()));
          default ->
              range.setSchema(new TableSchema(table.removeFamilies(0).setSchemaVersion(2).build()));
        });
    simulation.runFor(Duration.ofMinutes(1));
    runCompactions(range);

    assertThat(fixture.catalog.getRange(1).getFilesList())
        .allMatch(file -> file.getStatistics().getCellCount() == 0);
  }

  @Test
  void servesChildrenFromParentFilesAndReleasesThemLast() throws Exception {
    Range parent = fixture.createRange();
    putRows(parent, "row", 800, 1000);
    parent.flush();
    ByteString splitKey = Objects.requireNonNull(parent.findSplitKey());
    long parentBytes = parent.getStatistics().fileBytes();
    parent.close();
    List<Long> childIds = fixture.catalog.splitRange(1, splitKey);
    Server server = fixture.startServer();
    Range left = server.openRange(childIds.get(0));
    Range right = server.openRange(childIds.get(1));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(scanValues(left)).hasSizeBetween(300, 500);
    assertThat(scanValues(right)).hasSize(800 - scanValues(left).size());
    assertThat(left.getStatistics().fileBytes()).isBetween(parentBytes / 3, parentBytes * 2 / 3);
    left.compact(true);
    assertThat(fixture.catalog.releasedFiles).isEmpty();
    right.compact(true);
    assertThat(fixture.catalog.releasedFiles).hasSize(1);
  }

  @Test
  void keepsRowsDeletedInOneChildGoneAfterMerge() throws Exception {
    Range parent = fixture.createRange();
    fixture.putRow(parent, "a", "1");
    fixture.putRow(parent, "z", "1");
    parent.close();
    List<Long> childIds = fixture.catalog.splitRange(1, toBytes("m"));
    Range left = fixture.startServer().openRange(childIds.get(0));
    simulation.await(
        left.dropRows(ByteString.EMPTY, ByteString.EMPTY, RangeFixture.createAttempt(left)));
    left.compact(true);
    left.close();
    Range merged =
        fixture
            .startServer()
            .openRange(fixture.catalog.mergeRanges(childIds.get(0), childIds.get(1)));

    assertThat(scanValues(merged)).containsExactly("z=1");
    merged.compact(true);
    assertThat(scanValues(merged)).containsExactly("z=1");
  }

  @Test
  void findsKeyThatHalvesRecentRequests() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "m", "1");
    assertThat(range.findLoadSplitKey()).isNull();
    putRows(range, "a", 100, 1000);
    for (int index = 0; index < 20_000; index++) {
      readCells(range, "x" + index % 10);
    }

    assertThat(range.findLoadSplitKey()).isIn(toBytes("x4"), toBytes("x5"), toBytes("x6"));
  }

  private void putRows(Range range, String prefix, int rowCount, long timestampMicros)
      throws Exception {
    MultiRangeWriter batch = new MultiRangeWriter(fixture.getOwner(range).context);
    for (int index = 0; index < rowCount; index++) {
      String value =
          simulation
              .getRandom()
              .longs(20)
              .mapToObj(Long::toHexString)
              .collect(Collectors.joining());
      batch.add(range, toBytes(prefix + index), List.of(setCell(timestampMicros, value)), null);
    }
    simulation.await(batch.commit());
  }

  @Test
  void opensNewFilesOnlyIfTheRangeIsRead() throws Exception {
    Range range = fixture.createRange();
    ThrowingCallable cachedRead =
        () -> range.readRow(toBytes("absent"), ReadHints.ALL, new ReadBudget(ReadMode.CACHED_ONLY));
    fixture.putRow(range, "a", "1");
    range.flush();
    assertThatThrownBy(cachedRead).isInstanceOf(WouldBlockException.class);

    scanValues(range);
    fixture.putRow(range, "a", "2");
    range.flush();
    assertThatCode(cachedRead).doesNotThrowAnyException();
    range.compact(true);
    assertThatCode(cachedRead).doesNotThrowAnyException();
  }
}
