package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.Mutation;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.memory.MemoryUse;
import io.froe.simulation.Breakpoint;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.sstable.SsTableSettings;
import io.froe.storage.token.WriteToken;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the heap that a range retains after a full collection with what its server counts. */
@Tag("full")
class LiveHeapTest extends RangeTestBase {
  private static final long TOLERANCE_BYTES = 4 << 20;

  @Test
  void countsMaximalKeys() throws Exception {
    Range range = fixture.createRange();
    for (int index = 0; index < 1500; index++) {
      fixture.mutateRow(range, index + "k".repeat(4090), createCell("q".repeat(16 << 10)));
    }

    assertHeapIsCounted(range);
  }

  @Test
  void countsMinimalCells() throws Exception {
    Range range = fixture.createRange();
    writeRows(range, 200, List.of(createCell("")), /* hasTokens= */ false);
    writeRows(
        range,
        30,
        IntStream.range(0, 20).mapToObj(index -> createCell("" + index)).toList(),
        /* hasTokens= */ false);

    assertHeapIsCounted(range);
  }

  @ParameterizedTest
  @CsvSource({"20, 2, 110", "1, 100, 20"})
  void countsRowsOfManySamples(int batchCount, int sampleCount, int maxBytesPerValue)
      throws Exception {
    Range range = fixture.createRange();
    for (int sampleIndex = 1; sampleIndex <= sampleCount; sampleIndex++) {
      List<Mutation> cells = new ArrayList<>();
      for (int metric = 0; metric < 10; metric++) {
        Mutation.Builder cell = setCell(1000L * sampleIndex, "12345678").toBuilder();
        cell.getSetCellBuilder().setColumnQualifier(toBytes("metric" + metric));
        cells.add(cell.build());
      }
      writeRows(range, batchCount, cells, /* hasTokens= */ false);
    }

    assertThat(sumBudgets(fixture.getOwner(range).context))
        .isLessThan(10_000L * batchCount * sampleCount * maxBytesPerValue);
    assertHeapIsCounted(range);
  }

  @Test
  void countsManyTokens() throws Exception {
    fixture.setSetting(RuntimeSettings.SERVER_MEMORY, "2GB");
    Range range = fixture.createRange();
    writeRows(range, 400, List.of(createCell("")), /* hasTokens= */ true);
    range.flush();

    assertHeapIsCounted(range);
  }

  @Test
  void boundsTheRootIndexesOfFilesWithMaximalKeys() throws Exception {
    long heapBytes = 16 << 20;
    fixture.setSetting(RuntimeSettings.SERVER_MEMORY, heapBytes + "B");
    // Gives each file the root index of one that is 128 times as large.
    fixture.setSetting(SsTableSettings.BLOCKS_PER_PARTITION, "1");
    Range range = fixture.createRange();
    for (int fileIndex = 0; fileIndex < 80; fileIndex++) {
      for (int index = 0; index < 15; index++) {
        fixture.mutateRow(range, "row" + fileIndex, createCell(index + "q".repeat(16_380)));
      }
      range.flush();
      assertThat(RangeFixture.readCells(range, "row" + fileIndex)).hasSize(15);
    }

    assertThat(measureRetainedBytes(range)).isLessThan(heapBytes / 16 + TOLERANCE_BYTES);
  }

  @Test
  void compactionKeepsNoFlushedMemtable() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "row", "1");
    range.flush();
    Breakpoint pause = simulation.addBreakpoint("compaction.full");
    var compaction = fixture.getOwner(range).startTask(() -> range.compact(true));
    runUntilReached(pause);
    for (int index = 0; index < 1000; index++) {
      fixture.mutateRow(range, "row" + index, createCell("q".repeat(16 << 10)));
    }
    range.flush();

    long liveBytes = measureLiveBytes();
    pause.resume();
    simulation.await(compaction);

    assertThat(liveBytes - measureLiveBytes()).isLessThan(TOLERANCE_BYTES);
  }

  private void writeRows(Range range, int batchCount, List<Mutation> cells, boolean hasTokens)
      throws Exception {
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      MultiRangeWriter batch = new MultiRangeWriter(fixture.getOwner(range).context);
      for (int index = 0; index < 1000; index++) {
        var key = toBytes("" + (1000 * batchIndex + index));
        WriteToken token =
            hasTokens ? WriteToken.fromExternal(key, key, simulation.getWallMicros()) : null;
        assertThat(batch.add(range, key, cells, token)).isEqualTo(WriteOutcome.ACCEPTED);
      }
      simulation.await(batch.commit());
    }
  }

  private void assertHeapIsCounted(Range range) {
    RangeContext context = fixture.getOwner(range).context;
    long countedBytes = sumBudgets(context);

    long retainedBytes = measureRetainedBytes(range);

    assertThat(retainedBytes).isBetween(countedBytes / 4, countedBytes + TOLERANCE_BYTES);
    assertThat(sumBudgets(context)).isZero();
  }

  /** Drops {@code range}, and returns the heap that this frees. */
  private long measureRetainedBytes(Range range) {
    simulation.runFor(Duration.ofSeconds(1));
    long liveBytes = measureLiveBytes();
    range.drop();
    return liveBytes - measureLiveBytes();
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  private static long sumBudgets(RangeContext context) {
    return Stream.of(MemoryUse.values())
        .mapToLong(use -> context.getMemoryPool().getBudget(use).getUsedBytes())
        .sum();
  }

  private static Mutation createCell(String qualifier) {
    Mutation.Builder cell = setCell(1000, "").toBuilder();
    cell.getSetCellBuilder().setColumnQualifier(toBytes(qualifier));
    return cell.build();
  }
}
