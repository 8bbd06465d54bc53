package io.froe.storage.sstable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Settings;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.MergingCursor;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.TestEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LargeBlockTest {
  private final TestTables tables = new TestTables();
  private final Random random = new Random(1);

  @AfterEach
  void closeTables() {
    tables.close();
  }

  /** Values of 100 KB are compressed in one call, as 0.1.0 compressed those of any size. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4", "zstd"})
  void mergesFilesWithoutHoldingTheirLargeValues(String codec) throws IOException {
    tables.applySettings(Settings.createFrom(Map.of("sstable.codec", codec)));
    List<Entry> expected = new ArrayList<>();
    List<SsTable> inputs = new ArrayList<>();
    for (int valueBytes : new int[] {100_000, 1_500_000}) {
      for (int randomBytes : new int[] {0, valueBytes / 2, valueBytes}) {
        List<Entry> entries =
            List.of(
                createEntry(expected.size(), 10, 10),
                createEntry(expected.size() + 1, valueBytes, randomBytes),
                createEntry(expected.size() + 2, 0, 0));
        expected.addAll(entries);
        inputs.add(tables.writeTable(entries));
      }
    }

    List<Entry> merged = readWithinLimit(inputs);

    assertThat(merged).allMatch(entry -> entry.getBuffer().length < 100);
    assertHasContent(merged, expected);
    assertHasContent(readWithinLimit(List.of(tables.writeTable(merged))), expected);
  }

  @Test
  void readsOversizedBlockOfSeveralEntriesWhole() throws IOException {
    tables.applySettings(Settings.createFrom(Map.of("sstable.block-size", "1MB")));
    List<Entry> entries = List.of(createEntry(0, 200_000, 100_000), createEntry(1, 200_000, 0));

    assertHasContent(readWithinLimit(List.of(tables.writeTable(entries))), entries);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "zstd"})
  void copiesLargeValueFromItsOnlyIntactReplica(String codec) throws IOException {
    tables.applySettings(Settings.createFrom(Map.of("sstable.codec", codec)));
    List<Entry> entries = List.of(createEntry(0, 600_000, 600_000));
    SsTable probe = tables.writeTable(entries);
    int end =
        (int)
            probe
                .getRootIndex(ReadMode.BLOCKING)
                .getSegment(0, ReadMode.BLOCKING)
                .entries()
                .getFilterHandle(0)
                .offset();
    for (int offset : new int[] {1, 400_000, end - 9, end - 7, end - 5, end - 1}) {
      for (int intactIndex = 0; intactIndex < 3; intactIndex++) {
        SsTable table = tables.writeTable(entries);
        String path = tables.getLastPath();
        tables.hdfs.corruptReplica(path, (intactIndex + 1) % 3, offset, true);
        tables.hdfs.corruptReplica(path, (intactIndex + 2) % 3, offset, true);

        SsTable copy = tables.writeTable(readWithinLimit(List.of(table)));

        assertHasContent(readWithinLimit(List.of(copy)), entries);
        tables.hdfs.corruptReplica(path, intactIndex, offset, true);
        assertThatThrownBy(() -> tables.writeTable(readWithinLimit(List.of(table))))
            .hasMessageContaining(path);
      }
    }
  }

  private Entry createEntry(int index, int valueBytes, int randomBytes) {
    byte[] prefix = new byte[randomBytes];
    random.nextBytes(prefix);
    return TestEntries.createPut(
        "row" + (100 + index), "q", 0, 1, Arrays.copyOf(prefix, valueBytes));
  }

  private static List<Entry> readWithinLimit(List<SsTable> inputs) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (CellCursor cursor = MergingCursor.open(inputs, ReadMode.SEQUENTIAL)) {
      cursor.setBufferLimit(64 << 10);
      for (Entry entry = cursor.seek(SeekKeys.beforeAll()); entry != null; entry = cursor.next()) {
        entries.add(entry.duplicate());
      }
    }
    return entries;
  }

  private static void assertHasContent(List<Entry> actual, List<Entry> expected)
      throws IOException {
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < actual.size(); index++) {
      Entry entry = actual.get(index);
      Entry loaded =
          entry.getDeferredValue() == null ? entry : entry.getDeferredValue().loadEntry();
      assertThat(TestEntries.toBytes(loaded).equals(TestEntries.toBytes(expected.get(index))))
          .as("content of %s", entry)
          .isTrue();
    }
  }
}
