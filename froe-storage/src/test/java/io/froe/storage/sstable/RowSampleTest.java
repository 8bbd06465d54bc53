package io.froe.storage.sstable;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.froe.storage.cell.TestEntries;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSampleTest {
  @Test
  void limitsTheSamplesOfLongKeysAndKeepsThemEven() throws IOException {
    try (TestTables tables = new TestTables()) {
      List<SsTable.RowSample> samples =
          tables
              .writeTable(
                  IntStream.range(1000, 5000)
                      .mapToObj(
                          index ->
                              TestEntries.createPut(
                                  index + "k".repeat(4000), "", 0, index, new byte[0]))
                      .toList())
              .sampleRowKeys();

      assertThat(samples.size()).isBetween(32, 128);
      assertThat(samples.get(samples.size() / 2).row().toStringUtf8()).isBetween("2800", "3200");
      assertThat(Iterables.getLast(samples).row().toStringUtf8()).startsWith("4999");
    }
  }
}
