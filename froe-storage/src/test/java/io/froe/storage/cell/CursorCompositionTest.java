package io.froe.storage.cell;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.storage.memtable.Memtable;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CursorCompositionTest {
  @Test
  void mergesOverlappingSourcesWithoutDuplicates() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      int prefixLength = random.nextInt(12);
      NavigableSet<Entry> entries = TestEntries.createRandomEntries(random, prefixLength, 400);
      List<Memtable> sources = Stream.generate(Memtable::new).limit(1 + seed % 7).toList();
      for (Entry entry : entries) {
        int requiredIndex = random.nextInt(sources.size());
        for (int i = 0; i < sources.size(); i++) {
          if (i == requiredIndex || random.nextInt(4) == 0) {
            sources.get(i).add(entry.getBuffer(), entry.getOffset());
          }
        }
      }

      TestEntries.assertCursorMatches(
          MergingCursor.open(sources, ReadMode.BLOCKING), entries, random, prefixLength);
    }
  }

  @Test
  void boundsRowsButKeepsRangeEdits() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      NavigableSet<Entry> entries = TestEntries.createRandomEntries(random, 0, 800);
      Memtable memtable = new Memtable();
      entries.forEach(entry -> memtable.add(entry.getBuffer(), entry.getOffset()));
      byte[] startKey = TestEntries.createRandomKey(random, 0, random.nextInt(3));
      byte[] endKey = TestEntries.createRandomKey(random, 0, random.nextInt(3));
      CellSource bounded = BoundedSource.of(memtable, startKey, endKey);
      NavigableSet<Entry> expected = TestEntries.createSortedSet();
      for (Entry entry : entries) {
        boolean isInside =
            entry.compareRow(startKey) >= 0 && (endKey.length == 0 || entry.compareRow(endKey) < 0);
        if (entry.isRangeEdit() || isInside) {
          expected.add(entry);
        }
        if (!entry.isRangeEdit()) {
          assertThat(bounded.mayContainRow(entry.copyRow(), ReadMode.BLOCKING)).isEqualTo(isInside);
        }
      }

      TestEntries.assertCursorMatches(bounded.openCursor(ReadMode.BLOCKING), expected, random, 0);
    }
  }
}
