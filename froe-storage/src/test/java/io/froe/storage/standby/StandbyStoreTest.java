package io.froe.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Iterables;
import io.froe.protocol.LogPosition;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.logsplit.TestEdits;
import io.froe.storage.sstable.BlockCache;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery splits the log from the reported position, so that must cover every update once. */
class StandbyStoreTest {
  private static final long EPOCH = 5;
  private static final int EDIT_COUNT = 100;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("standby");
  private final MemoryPool memoryPool =
      new MemoryPool(process, MemoryPlan.createFrom(Settings.DEFAULTS), cacheBytes -> {});
  private final StandbyStore store =
      new StandbyStore(
          process,
          Settings.DEFAULTS.withValue(StandbySettings.SORT_SIZE, "1KB"),
          memoryPool,
          new SimulatedScratchStore(process));

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void refusesAnUpdateAfterAGap() throws IOException {
    sendUpdate(0);

    assertThatIOException().isThrownBy(() -> sendUpdate(2)).withMessageContaining("updateIndex=2");
    assertThat(store.createReports().get(0).getPosition()).isEqualTo(createPosition(0));
  }

  @Test
  void ignoresARepeatedUpdate() throws IOException {
    sendUpdate(0);
    sendUpdate(1);
    sendUpdate(0);

    assertThat(store.createReports().get(0).getPosition()).isEqualTo(createPosition(1));
  }

  @ParameterizedTest
  @CsvSource({"8, 20, 1", "100, 20, 0", "100, 20, 1", "100, 20, 30", "400, 30, 1", "4096, 30, 1"})
  void sortsEveryCellAfterTheFlushedCounter(int keyLength, int cellCount, int flushedCounter)
      throws Exception {
    List<byte[]> records = new ArrayList<>();
    for (int counter = 1; counter <= EDIT_COUNT; counter++) {
      records.add(TestEdits.createWideEdit(EPOCH, counter, keyLength, cellCount));
    }
    sendAndSortBlock(TestEdits.createBlock(records), flushedCounter);

    CellCursor cursor = recoverSortedRun(flushedCounter).openCursor(ReadMode.BLOCKING);
    int entryCount = 0;
    for (Entry entry = cursor.seek(SeekKeys.beforeAll()); entry != null; entry = cursor.next()) {
      entryCount++;
    }
    assertThat(entryCount).isEqualTo((EDIT_COUNT - flushedCounter) * cellCount);
  }

  private void sendUpdate(int index) throws IOException {
    simulation.await(store.appendEdits(List.of(createUpdate(index).build())));
  }

  private static StandbyUpdate.Builder createUpdate(int index) {
    return StandbyUpdate.newBuilder()
        .setOwner(1)
        .setStreamId(1)
        .setUpdateIndex(index)
        .setPosition(createPosition(index));
  }

  private void sendAndSortBlock(byte[] block, long flushedCounter) throws IOException {
    BlockBundle bundle = new BlockBundle();
    bundle.addBlock(block, block.length);
    StandbyUpdate.Builder update = createUpdate(0).setBundle(bundle.finishBundle());
    update
        .addRangesBuilder()
        .setEpoch(EPOCH)
        .setBaseCounter(flushedCounter)
        .setLastCounter(EDIT_COUNT);
    simulation.await(store.appendEdits(List.of(update.build())));
    simulation.runUntil(
        () -> simulation.getProbeCount("standby.sort-finished") == 1, Duration.ofSeconds(10));
  }

  private CellSource recoverSortedRun(long flushedCounter) throws IOException {
    RangeDescriptor.Builder range = RangeDescriptor.newBuilder();
    range.getFlushedSequenceBuilder().setEpoch(EPOCH).setCounter(flushedCounter);
    range.addPendingLogsBuilder().setEpoch(EPOCH);
    RunAssembler assembler =
        RunAssembler.create(
            process,
            range.build(),
            new ReplayMemory(process, Settings.DEFAULTS, memoryPool),
            (entries, lastSequence) -> {
              throw new AssertionError("a sorted run needs no spill");
            });
    store
        .takeSnapshot(1, Map.of(EPOCH, flushedCounter))
        .addRuns(EPOCH, assembler, new BlockCache(process, Settings.DEFAULTS), damage -> {})
        .loadSummaries();
    return Iterables.getOnlyElement(assembler.finishRun(List.of()).sources());
  }

  private static LogPosition createPosition(int updateIndex) {
    return LogPosition.newBuilder().setFileNumber(1 + updateIndex).build();
  }
}
