package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.bigtable.v2.Mutation;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.sstable.SsTableSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A memtable holds the key of a row's samples once, but files and replays hold it for each cell.
 */
class SampleExpansionTest extends RangeTestBase {
  private static final int COLUMN_COUNT = 256;

  @Test
  void sizeThatStartsAFlushBoundsTheReplay() throws Exception {
    Range range = createRangeWithSamples(40);
    long countedBytes = range.getStatistics().memoryBytes();

    Range recovered = fixture.crashAndRecover(range);

    assertThat(recovered.getStatistics().memoryBytes()).isLessThan(10 * countedBytes);
  }

  /** One block for each partition gives a large root index with few samples. */
  @Test
  @Tag("full")
  void flushKeepsAnotherRowReadable() throws Exception {
    fixture.setSetting(SsTableSettings.BLOCK_SIZE, "4KB");
    fixture.setSetting(SsTableSettings.BLOCKS_PER_PARTITION, "1");
    Range range = createRangeWithSamples(40);
    fixture.putRow(range, "neighbor", "1");

    range.flush();

    ReadBudget budget =
        new ReadBudget(
            ReadMode.BLOCKING, () -> false, fixture.getOwner(range).context.getMemoryPool());
    assertThatCode(() -> range.readRow(toBytes("neighbor"), ReadHints.ALL, budget))
        .doesNotThrowAnyException();
  }

  private Range createRangeWithSamples(int sampleCount) throws Exception {
    Range range = fixture.createRange();
    for (int number = 1; number <= sampleCount; number++) {
      Mutation[] cells = new Mutation[COLUMN_COUNT];
      for (int column = 0; column < COLUMN_COUNT; column++) {
        Mutation.Builder put = setCell(1000L * number, "1").toBuilder();
        put.getSetCellBuilder().setColumnQualifier(toBytes("c" + column));
        cells[column] = put.build();
      }
      fixture.mutateRow(range, "k".repeat(ApiLimits.MAX_ROW_KEY_BYTES), cells);
    }
    return range;
  }
}
