package io.froe.storage.logsplit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.TestEntries;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntrySorterTest {
  @Test
  void sortsRowsOfManyCellsThatRepeatAndSpanSlabs() {
    for (int seed = 0; seed < 60; seed++) {
      List<Entry> entries = TestEntries.createRowWrites(new Random(seed), 3 * seed, 10 * seed);
      byte[][] slabs =
          Lists.partition(entries, 1 + seed).stream()
              .map(
                  part ->
                      ByteString.copyFrom(Lists.transform(part, TestEntries::toBytes))
                          .toByteArray())
              .toArray(byte[][]::new);
      EntrySorter sorter = new EntrySorter(slabs, entries.size());
      for (int i = 0; i < slabs.length; i++) {
        sorter.addEntries(i, 0, slabs[i].length);
      }

      assertThat(
              Arrays.stream(sorter.sortPointers())
                  .mapToObj(
                      pointer ->
                          Entry.of(
                              slabs[EntrySorter.getSlabIndex(pointer)],
                              EntrySorter.getOffset(pointer)))
                  .map(TestEntries::toBytes))
          .as("seed=%d", seed)
          .isEqualTo(entries.stream().sorted(Entry::compareKey).map(TestEntries::toBytes).toList());
    }
  }
}
