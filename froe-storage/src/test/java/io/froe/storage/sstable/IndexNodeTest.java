package io.froe.storage.sstable;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Settings;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.TestEntries;
import io.froe.storage.sstable.SsTable.RowSample;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files whose long keys need several levels of index nodes. */
final class IndexNodeTest {
  private static final int PREFIX_LENGTH = 4000;

  @AutoClose private final TestTables tables = new TestTables();
  private final Random random = new Random(1);

  IndexNodeTest() {
    tables.applySettings(
        Settings.DEFAULTS
            .withValue(SsTableSettings.BLOCK_SIZE, "4KB")
            .withValue(SsTableSettings.BLOCKS_PER_PARTITION, "1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 17, 18, 25, 130, 137, 2500})
  void findsEachEntryBelowABoundedRoot(int entryCount) throws IOException {
    NavigableSet<Entry> entries =
        TestEntries.createRandomEntries(random, PREFIX_LENGTH, entryCount);

    SsTable table = tables.writeTable(entries);

    assertThat(table.getRootIndex(ReadMode.BLOCKING).getMemoryBytes()).isLessThan(80 << 10);
    for (ReadMode readMode : List.of(ReadMode.BLOCKING, ReadMode.SEQUENTIAL)) {
      TestEntries.assertCursorMatches(table.openCursor(readMode), entries, random, PREFIX_LENGTH);
    }
    assertContainsRows(table, entries);
    table.loadIndexes();
    assertContainsRows(table, entries);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/root-index-exhausts-heap.md",
      withExceptions = AssertionError.class)
  void boundsTheRootBeforeFinalization() throws IOException {
    tables.setFormatVersion(SsTableWriter.COLUMNAR_VERSION);

    findsEachEntryBelowABoundedRoot(2500);
  }

  @Test
  void samplesRowsAtTheirOffsets() throws IOException {
    SsTable table = tables.writeTable(TestEntries.createRandomEntries(random, PREFIX_LENGTH, 2500));

    List<Long> offsets = table.sampleRowKeys().stream().map(RowSample::offset).toList();

    assertThat(offsets).hasSizeBetween(32, 256).isSorted();
    assertThat(offsets.get(0)).isLessThan(table.getFileLength() / 16);
    assertThat(offsets.get(offsets.size() - 1)).isGreaterThan(table.getFileLength() * 9 / 10);
  }

  private static void assertContainsRows(SsTable table, Iterable<Entry> entries)
      throws IOException {
    for (Entry entry : entries) {
      assertThat(entry.isRangeEdit() || table.mayContainRow(entry.copyRow(), ReadMode.BLOCKING))
          .isTrue();
    }
  }
}
