package io.froe.storage.memtable;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.TestEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemtableTest {
  private final Memtable memtable = new Memtable();

  private void addEntry(Entry entry) {
    memtable.add(entry.getBuffer(), entry.getOffset());
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "32, 0", "33, 3", "200, 0", "20000, 0", "20000, 40"})
  void showsSnapshotOfEntriesAddedBeforeOpening(int entryCount, int prefixLength)
      throws IOException {
    Random random = new Random(entryCount + prefixLength);
    NavigableSet<Entry> expected = TestEntries.createSortedSet();
    for (int counter = 1; counter <= entryCount; counter++) {
      Entry entry = TestEntries.createRandomEntry(random, prefixLength, counter);
      expected.add(entry);
      addEntry(entry);
    }
    assertThat(memtable.isEmpty()).isEqualTo(entryCount == 0);
    assertThat(memtable.getRangeEdits(ReadMode.CACHED_ONLY).toList())
        .hasSize((int) expected.stream().filter(Entry::isRangeEdit).count());
    assertThat(expected)
        .allMatch(entry -> memtable.mayContainRow(entry.copyRow(), ReadMode.CACHED_ONLY));
    CellCursor cursor = memtable.openCursor(ReadMode.CACHED_ONLY);
    for (int counter = entryCount + 1; counter <= entryCount + 3000; counter++) {
      addEntry(TestEntries.createRandomEntry(random, prefixLength, counter));
    }

    TestEntries.assertCursorMatches(cursor, expected, random, prefixLength);
  }

  @Test
  void sortsRowsOfManyCellsThatSpanLeavesAndBranches() throws IOException {
    Random random = new Random(5);
    NavigableSet<Entry> expected = TestEntries.createSortedSet();
    for (Entry entry : TestEntries.createRowWrites(random, 10, 8000)) {
      expected.add(entry);
      addEntry(entry);
    }

    TestEntries.assertCursorMatches(memtable.openCursor(ReadMode.BLOCKING), expected, random, 0);
    assertThat(expected)
        .allMatch(entry -> memtable.mayContainRow(entry.copyRow(), ReadMode.BLOCKING));
  }

  @Test
  void sortsAscendingAndDescendingInsertsOfThreeLevels() throws IOException {
    int rowCount = 200_000;
    for (int i = 0; i < rowCount; i++) {
      int rowNumber = i % 2 == 0 ? i : rowCount - i;
      addEntry(TestEntries.createPut("" + (1_000_000 + rowNumber), "", 0, rowNumber, new byte[0]));
    }

    CellCursor cursor = memtable.openCursor(ReadMode.BLOCKING);
    int count = 0;
    for (Entry entry = cursor.seek(SeekKeys.beforeAll()); entry != null; entry = cursor.next()) {
      assertThat(entry.getCounter()).isEqualTo(count++);
    }
    assertThat(count).isEqualTo(rowCount);
  }

  @Test
  void showsEveryCompletedAddToConcurrentReader() throws IOException {
    Random random = new Random(7);
    List<Entry> entries = new ArrayList<>(TestEntries.createRandomEntries(random, 4, 60_000));
    Collections.shuffle(entries, random);
    AtomicInteger addedCount = new AtomicInteger();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (Entry entry : entries) {
                addEntry(entry);
                addedCount.incrementAndGet();
              }
            });

    for (int round = 0; round < 1000 || !writer.isDone(); round++) {
      int count = addedCount.get();
      if (count > 0) {
        Entry entry =
            entries.get(count - 1 - random.nextInt(round % 2 == 0 ? count : Math.min(count, 40)));
        ByteString found = TestEntries.toBytes(memtable.openCursor(ReadMode.BLOCKING).seek(entry));
        assertThat(memtable.mayContainRow(entry.copyRow(), ReadMode.BLOCKING)).isTrue();
        assertThat(found).isEqualTo(TestEntries.toBytes(entry));
      }
    }
    writer.join();
  }

  @Test
  void rulesOutMostAbsentRows() {
    for (int i = 0; i < 20_000; i += 2) {
      addEntry(TestEntries.createPut("row" + i, "", 0, i + 1, new byte[0]));
    }

    assertThat(IntStream.range(0, 10_000).mapToObj(i -> ("row" + (2 * i + 1)).getBytes(UTF_8)))
        .filteredOn(row -> memtable.mayContainRow(row, ReadMode.BLOCKING))
        .hasSizeLessThan(150);
  }

  @Test
  void usesMemoryInProportionToEntries() {
    assertThat(memtable.getMemoryBytes()).isZero();
    long entryBytes = 0;
    for (int i = 0; i < 20_000; i++) {
      Entry entry = TestEntries.createPut("row" + i, "", 0, i, new byte[100]);
      addEntry(entry);
      entryBytes += entry.getLength();
      assertThat(memtable.getMemoryBytes()).isBetween(entryBytes, entryBytes * 15 / 10 + 512);
    }
  }
}
