package io.froe.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.TestEntries;
import io.froe.storage.memtable.Memtable;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnflushedSourceTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 150, 299, 300})
  void hidesFlushedEntriesFromEveryKindOfSeek(long flushedCounter) throws IOException {
    Random random = new Random(flushedCounter);
    NavigableSet<Entry> entries =
        TestEntries.createRandomEntries(random, /* prefixLength= */ 3, /* count= */ 300);
    Memtable run = new Memtable();
    entries.forEach(entry -> run.add(entry.getBuffer(), entry.getOffset()));
    entries.removeIf(entry -> entry.getCounter() <= flushedCounter);

    UnflushedSource source = new UnflushedSource(run, flushedCounter);

    TestEntries.assertCursorMatches(
        source.openCursor(ReadMode.BLOCKING), entries, random, /* prefixLength= */ 3);
    assertThat(
            source.getRangeEdits(ReadMode.BLOCKING).toList().stream()
                .map(edit -> TestEntries.toBytes(edit.getEntry())))
        .containsExactlyInAnyOrderElementsOf(
            entries.stream().filter(Entry::isRangeEdit).map(TestEntries::toBytes).toList());
  }
}
