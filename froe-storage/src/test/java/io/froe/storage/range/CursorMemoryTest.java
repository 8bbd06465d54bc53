package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.deleteRow;
import static io.froe.storage.range.RangeFixture.deleteVersion;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.Mutation;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.froe.protocol.DataFile;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowCursor;
import io.froe.storage.sstable.SsTableSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory that reads and compactions hold besides the cells that they return. */
class CursorMemoryTest extends RangeTestBase {
  private static final int DELETES_PER_EDIT = 5_000;

  @Test
  void reservesTheTimeRangeDeletesOfOneColumnAtATime() throws Exception {
    Range range = fixture.createRange();
    for (String key : List.of("a", "b", "c", "d")) {
      deleteVersions(range, key);
      fixture.putRow(range, key, "1");
    }

    assertThat(measureScanBytes(range)).isBetween(80L * DELETES_PER_EDIT, 160L * DELETES_PER_EDIT);
  }

  /** Of the 20 keys of each file, a cursor holds 8, or all if they are in one partition. */
  @ParameterizedTest
  @CsvSource({"1, false, 24", "128, false, 60", "1, true, 24", "128, true, 24"})
  void reservesTheIndexesOfLongKeys(
      String blocksPerPartition, boolean isFinalized, int heldKeyCount) throws Exception {
    fixture.setSetting(SsTableSettings.BLOCK_SIZE, "4KB");
    fixture.setSetting(SsTableSettings.BLOCKS_PER_PARTITION, blocksPerPartition);
    Range range = fixture.createRange();
    if (!isFinalized) {
      fixture.getOwner(range).process.resetClusterVersion();
    }
    int cellCount = 60;
    for (int index = 1; index <= cellCount; index++) {
      Mutation.Builder put = setCell(1000, "1").toBuilder();
      put.getSetCellBuilder().setColumnQualifier(toBytes(index + "q".repeat(16_000)));
      fixture.mutateRow(range, "a", put.build());
      if (index % 20 == 0) {
        range.flush();
      }
    }

    assertThat(measureScanBytes(range)).isGreaterThan(12_000L * heldKeyCount);
  }

  @Test
  @Tag("full")
  void onlyMergesFilesWhileTheDeletesOfAColumnExceedTheMemoryOfARead() throws Exception {
    fixture.setSetting(RangeSettings.COMPACTION_MIN_INTERVAL, "1s");
    Range range = fixture.createRange();
    MemoryBudget budget = getMemoryPool(range).getBudget(MemoryUse.LARGE_ROWS);
    long deleteCount = 0;
    for (; 100 * deleteCount < budget.getMaxBytes(); deleteCount += DELETES_PER_EDIT) {
      deleteVersions(range, "a");
    }
    range.flush();
    fixture.putRow(range, "a", "1");

    simulation.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(() -> range.compact(/* isFull= */ true))
        .hasMessageContaining("rowKeyHex=61");
    range.compact(/* isFull= */ false);

    assertThat(getOnlyFile().getStatistics().getTombstoneCount()).isEqualTo(deleteCount);
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(scanValues(range)).containsExactly("a=1");
    assertThatThrownBy(() -> measureScanBytes(range))
        .hasMessageContainingAll("rowKeyHex=61", "maxReadBytes");

    fixture.mutateRow(range, "a", deleteRow(), setCell(1000, "2"));
    assertThat(measureScanBytes(range)).isZero();
    range.compact(/* isFull= */ true);
    assertThat(getOnlyFile().getStatistics().getTombstoneCount()).isZero();
  }

  private void deleteVersions(Range range, String key) throws Exception {
    fixture.mutateRow(
        range,
        key,
        LongStream.rangeClosed(1, DELETES_PER_EDIT)
            .mapToObj(index -> deleteVersion(1000 * index))
            .toArray(Mutation[]::new));
  }

  /** Returns what a scan of each row's first cell reserves. */
  private long measureScanBytes(Range range) throws Exception {
    ReadBudget budget = new ReadBudget(ReadMode.BLOCKING, () -> false, getMemoryPool(range));
    try (RowCursor rows =
        range.scanRows(
            ByteString.EMPTY, ByteString.EMPTY, false, ReadHints.ALL.withMaxCells(1), budget)) {
      assertThat(RangeFixture.readValues(rows)).isNotEmpty();
      return budget.getReservedBytes();
    } finally {
      budget.releaseMemory();
    }
  }

  private MemoryPool getMemoryPool(Range range) {
    return fixture.getOwner(range).context.getMemoryPool();
  }

  private DataFile getOnlyFile() {
    return Iterables.getOnlyElement(fixture.catalog.getRange(1).getFilesList());
  }
}
