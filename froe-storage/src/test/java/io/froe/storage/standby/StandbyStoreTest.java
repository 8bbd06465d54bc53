package io.froe.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.froe.protocol.LogPosition;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.MergingCursor;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.logsplit.TestEdits;
import io.froe.storage.range.state.RecoveredRun;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.token.TokenTable;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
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

    assertThat(countEntries(recoverSortedRun(flushedCounter)))
        .isEqualTo((EDIT_COUNT - flushedCounter) * cellCount);
  }

  @Test
  void leavesNoFlushedEntryForReadsToSkip() throws Exception {
    List<byte[]> records = new ArrayList<>();
    for (int counter = 1; counter <= EDIT_COUNT; counter++) {
      records.add(
          TestEdits.createWideEdit(EPOCH, counter, /* keyLength= */ 8, /* cellCount= */ 300));
    }
    sendAndSortBlock(TestEdits.createBlock(records), /* flushedCounter= */ 0);

    // A visit to the flushed rows would need a block that is not cached.
    CellCursor cursor =
        MergingCursor.open(recoverSortedRun(EDIT_COUNT - 1).sources(), ReadMode.CACHED_ONLY);
    Entry first = cursor.seek(SeekKeys.beforeAll()).duplicate();

    assertThat(first.getCounter()).isEqualTo(EDIT_COUNT);
    assertThat(cursor.findLastBefore(first)).isNull();
  }

  @Test
  void replacesExpiredTokensByAHorizon() throws Exception {
    List<WriteToken> tokens = new ArrayList<>();
    for (int counter = 1; counter <= EDIT_COUNT; counter++) {
      long ageMicros = counter < EDIT_COUNT ? TimeUnit.HOURS.toMicros(1) : 0;
      tokens.add(new WriteToken(counter, 1, 0, process.getWallMicros() - ageMicros, 0));
    }

    TokenTable flushedTokens = replayTokens(tokens);

    assertThat(flushedTokens.getMemoryBytes()).isLessThan(200);
    assertThat(flushedTokens.getStatus(tokens.get(0))).isEqualTo(TokenTable.Status.EXPIRED);
    assertThat(flushedTokens.getStatus(tokens.get(EDIT_COUNT - 1)))
        .isEqualTo(TokenTable.Status.APPLIED);
    assertThat(memoryPool.getBudget(MemoryUse.TOKENS).getUsedBytes()).isZero();
  }

  @Test
  void evictsTheOlderTokensOfAReplayWhileTheirBudgetIsFull() throws Exception {
    MemoryBudget budget = memoryPool.getBudget(MemoryUse.TOKENS);
    budget.addUsedBytes(budget.getMaxBytes());
    List<WriteToken> tokens = new ArrayList<>();
    for (int counter = 1; counter <= EDIT_COUNT; counter++) {
      long ageMicros = TimeUnit.MINUTES.toMicros(10) * (EDIT_COUNT - counter) / EDIT_COUNT;
      tokens.add(
          new WriteToken(counter, 1, 0, process.getWallMicros() - ageMicros, 0).markAsEvictable());
    }

    TokenTable flushedTokens = replayTokens(tokens);

    assertThat(flushedTokens.getStatus(tokens.get(0))).isEqualTo(TokenTable.Status.EXPIRED);
    assertThat(flushedTokens.getStatus(tokens.get(EDIT_COUNT - 1)))
        .isEqualTo(TokenTable.Status.APPLIED);
    assertThat(tokens).map(flushedTokens::getStatus).doesNotContain(TokenTable.Status.NEW);
  }

  /** Returns what the first flush saves after the replay of one edit for each token. */
  private TokenTable replayTokens(List<WriteToken> tokens) throws Exception {
    List<byte[]> records = new ArrayList<>();
    for (WriteToken token : tokens) {
      records.add(
          TestEdits.createEdit(
              EPOCH, records.size() + 1, ByteString.copyFromUtf8("row"), EntryType.PUT, 0, token));
    }
    sendAndSortBlock(TestEdits.createBlock(records), /* flushedCounter= */ 0);
    return recoverSortedRun(0).tokens().takeChanges();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "10, 1", "40, 0"})
  void sortsAHalfFullSpoolOnlyIfThatMakesFewRuns(int rangeCount, int expectedSortCount)
      throws Exception {
    byte[] block =
        TestEdits.createBlock(
            List.of(TestEdits.createWideEdit(EPOCH, 1, /* keyLength= */ 500, /* cellCount= */ 1)));
    BlockBundle bundle = new BlockBundle();
    bundle.addBlock(block, block.length);
    StandbyUpdate.Builder update = createUpdate(0).setBundle(bundle.finishBundle());
    for (int index = 0; index < rangeCount; index++) {
      update.addRangesBuilder().setEpoch(EPOCH + index).setLastCounter(index == 0 ? 1 : 0);
    }

    simulation.await(store.appendEdits(List.of(update.build())));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(simulation.getProbeCount("standby.sort-finished")).isEqualTo(expectedSortCount);
  }

  @Test
  void limitsTheSourcesOfARangeWithManySmallRuns() throws Exception {
    int runCount = 400;
    for (int counter = 1; counter <= runCount; counter++) {
      byte[] record =
          TestEdits.createWideEdit(EPOCH, counter, /* keyLength= */ 1024, /* cellCount= */ 2);
      sendAndSortBlock(
          counter - 1, TestEdits.createBlock(List.of(record)), /* flushedCounter= */ 0, counter);
    }

    RecoveredRun run = recoverSortedRun(0);

    assertThat(run.sources().size()).isEqualTo(257);
    assertThat(countEntries(run)).isEqualTo(2 * runCount);
  }

  private static int countEntries(RecoveredRun run) throws IOException {
    CellCursor cursor = MergingCursor.open(run.sources(), ReadMode.BLOCKING);
    return TestEdits.readEntries(cursor.seek(SeekKeys.beforeAll()), cursor).size();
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
    sendAndSortBlock(/* updateIndex= */ 0, block, flushedCounter, EDIT_COUNT);
  }

  private void sendAndSortBlock(
      int updateIndex, byte[] block, long flushedCounter, long lastCounter) throws IOException {
    BlockBundle bundle = new BlockBundle();
    bundle.addBlock(block, block.length);
    StandbyUpdate.Builder update = createUpdate(updateIndex).setBundle(bundle.finishBundle());
    update
        .addRangesBuilder()
        .setEpoch(EPOCH)
        .setBaseCounter(flushedCounter)
        .setLastCounter(lastCounter);
    simulation.await(store.appendEdits(List.of(update.build())));
    simulation.runUntil(
        () -> simulation.getProbeCount("standby.sort-finished") > updateIndex,
        Duration.ofSeconds(10));
  }

  private RecoveredRun recoverSortedRun(long flushedCounter) throws IOException {
    RangeDescriptor.Builder range = RangeDescriptor.newBuilder();
    range.getFlushedSequenceBuilder().setEpoch(EPOCH).setCounter(flushedCounter);
    range.addPendingLogsBuilder().setEpoch(EPOCH);
    RunAssembler assembler =
        RunAssembler.create(
            process,
            range.build(),
            new ReplayMemory(process, Settings.DEFAULTS, memoryPool, process::getWallMicros),
            (entries, lastSequence) -> {
              throw new AssertionError("a sorted run needs no spill");
            });
    store
        .takeSnapshot(1, Map.of(EPOCH, flushedCounter))
        .addRuns(EPOCH, assembler, new BlockCache(process, Settings.DEFAULTS), damage -> {})
        .loadSummaries();
    return assembler.finishRun(List.of());
  }

  private static LogPosition createPosition(int updateIndex) {
    return LogPosition.newBuilder().setFileNumber(1 + updateIndex).build();
  }
}
