package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.addToSum;
import static io.froe.storage.range.RangeFixture.getCounterValue;
import static io.froe.storage.range.RangeFixture.readCells;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.startIncrement;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.froe.log.read.LogReader;
import io.froe.log.seal.LogSealer;
import io.froe.log.write.LogWriter;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedHdfs;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.EditReader;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.Cell;
import io.froe.storage.row.TableSchema;
import io.froe.storage.sstable.BlockCache;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs a range on real threads, for the races that the simulation's task switches cannot cause. */
class RangeConcurrencyTest {
  private static final int WRITER_COUNT = 4;
  private static final int ROUND_COUNT = 250;
  private static final int TOTAL_COUNT = WRITER_COUNT * ROUND_COUNT;

  private final Set<Long> counterValues = ConcurrentHashMap.newKeySet();

  /** F18 and F24. */
  @Test
  void logsEditsInTheOrderThatReadersSee() throws Exception {
    Settings settings = Settings.createFrom(Map.of("server.memory", "64MB"));
    FileStore fileStore = SimulatedHdfs.createInMemoryStore();
    fileStore.createDirectories("/logs/1");
    fileStore.createDirectories("/data/1");
    try (SystemEnvironment environment = SystemEnvironment.createEmbedded()) {
      LogWriter log = LogWriter.create(environment, fileStore, settings, "/logs/1", failure -> {});
      FakeCatalog catalog = new FakeCatalog();
      RangeContext context =
          new RangeContext(
              environment,
              settings,
              fileStore,
              log,
              new BlockCache(environment, settings),
              catalog.connect(1));
      long rangeId = catalog.createRange("", "");
      TableSchema schema = new TableSchema(RangeFixture.createTable());
      Range range = Range.open(context, catalog.assignRange(rangeId, 1), schema);
      runWritersAndMaintenance(context, range);
      List<Cell> observedCells = readCells(range, "shared");
      range.close();
      Range successor = Range.open(context, catalog.assignRange(rangeId, 1), schema);

      assertThat(counterValues).hasSize(TOTAL_COUNT);
      assertThat(readSum(successor)).isEqualTo(TOTAL_COUNT);
      assertThat(readCells(successor, "shared")).isEqualTo(observedCells);
      log.close();
      SealedLog sealedLog =
          new LogSealer(environment, fileStore, settings)
              .seal("/logs/1", "/logs/1-sealed", 1, extent -> {});
      Set<Long> counters = new LinkedHashSet<>();
      LogReader.readAll(
          fileStore,
          sealedLog,
          (bytes, offset, length) -> counters.add(EditReader.getCounter(bytes, offset)));
      assertThat(List.copyOf(counters))
          .isEqualTo(LongStream.rangeClosed(1, 2 * TOTAL_COUNT).boxed().toList());
    }
  }

  private void runWritersAndMaintenance(RangeContext context, Range range) throws Exception {
    Executor executor = context.getEnvironment().createExecutor("writer", WRITER_COUNT);
    List<CompletableFuture<?>> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      String name = "writer" + index;
      writers.add(Environment.submitTask(executor, () -> writeAndRead(context, range, name)));
    }
    CompletableFuture<?> end = CompletableFuture.allOf(writers.toArray(CompletableFuture[]::new));
    while (!end.isDone()) {
      range.flush();
      range.compact(false);
    }
    context.getEnvironment().await(end);
  }

  /** Returns true, or fails if a read omits a write that was acknowledged before it. */
  private boolean writeAndRead(RangeContext context, Range range, String name) throws Exception {
    long lastSum = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      MultiRangeWriter batch = new MultiRangeWriter(context);
      batch.add(range, toBytes("shared"), List.of(setCell(0, name + round), addToSum(1)), null);
      context.getEnvironment().await(batch.commit());
      long sum = readSum(range);
      if (sum <= lastSum) {
        throw new IllegalStateException("sum=" + sum + " omits a write after lastSum=" + lastSum);
      }
      lastSum = sum;
      counterValues.add(incrementCounter(context.getEnvironment(), range));
    }
    return true;
  }

  /** As in a server, optimistic attempts race with those that reserve the row. */
  private static long incrementCounter(Environment environment, Range range) throws Exception {
    for (ReadMode mode = ReadMode.CACHED_ONLY; ; mode = ReadMode.BLOCKING) {
      try {
        return getCounterValue(environment.await(startIncrement(range, "counter", null, mode)));
      } catch (WouldBlockException | RangeUnavailableException e) {
        environment.await(range.awaitReady());
      }
    }
  }

  private static long readSum(Range range) throws Exception {
    return Longs.fromByteArray(readCells(range, "shared").get(1).value().toByteArray());
  }
}
