package io.froe.server.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.froe.log.LogPositions;
import io.froe.protocol.LogPosition;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.BlockReceiver;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.standby.SpoolChunk;
import io.froe.storage.standby.StandbySnapshot;
import io.froe.storage.standby.StandbyStore;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives new replays what this server holds of one log as a standby: the sorted runs as they are,
 * and the unsorted rest like fetched pieces. Thread-safe.
 */
final class StandbyLoader {
  private static final Logger logger = LoggerFactory.getLogger(StandbyLoader.class);

  static final Load NO_LOAD = new Load(LogPositions.START, CompletableFuture.completedFuture(null));

  private final Environment environment;
  private final StandbyStore store;
  private final BlockCache blockCache;
  private final ReplayMemory memory;
  private final MemoryBudget largeRecordBudget;
  private final Executor executor;

  /**
   * The standby's part of one range's edits.
   *
   * @param endPosition where the edits begin that must come from the log
   * @param completion never completes after damage
   */
  record Load(LogPosition endPosition, CompletableFuture<Void> completion) {}

  private interface Step {
    void runStep() throws IOException;
  }

  StandbyLoader(RangeContext context, StandbyStore store, ReplayMemory memory, Executor executor) {
    environment = context.getEnvironment();
    blockCache = context.getBlockCache();
    largeRecordBudget = context.getMemoryPool().getBudget(MemoryUse.LARGE_ROWS);
    this.store = store;
    this.memory = memory;
    this.executor = executor;
  }

  /**
   * Returns the loads of the covered epochs among {@code runsByEpoch}. Never blocks.
   *
   * @param damageListener called, on any thread and perhaps repeatedly, if the local disk fails a
   *     run before it is released
   */
  Map<Long, Load> startLoads(
      long incarnation, Map<Long, RunAssembler> runsByEpoch, Consumer<IOException> damageListener) {
    long startNanos = environment.getMonotonicNanos();
    StandbySnapshot snapshot =
        store.takeSnapshot(
            incarnation,
            Maps.toMap(
                runsByEpoch.keySet(),
                epoch -> requireNonNull(runsByEpoch.get(epoch)).getFlushedCounter(epoch)));
    Map<Long, RunAssembler> coveredRuns =
        ImmutableMap.copyOf(Maps.filterKeys(runsByEpoch, snapshot::coversEpoch));

    // The runs precede the blocks, which may repeat some of their edits.
    Map<Long, StandbySnapshot.SummaryLoader> summaryLoaders = new TreeMap<>();
    coveredRuns.forEach(
        (epoch, run) ->
            summaryLoaders.put(epoch, snapshot.addRuns(epoch, run, blockCache, damageListener)));
    CompletableFuture<Void> chunkLoads =
        awaitAll(
            snapshot.getChunks().stream()
                .map(chunk -> startStep(() -> loadChunk(chunk, coveredRuns), damageListener)));
    Map<Long, Load> loads = new TreeMap<>();
    coveredRuns.forEach(
        (epoch, run) -> {
          environment.reachProbe("replay.standby-used");
          CompletableFuture<Void> summaryLoad =
              startStep(requireNonNull(summaryLoaders.get(epoch))::loadSummaries, damageListener);
          Step sort =
              () -> {
                checkEnd(run, epoch, snapshot.getLastCounter(epoch));
                run.sortOpenSegments();
              };
          loads.put(
              epoch,
              new Load(
                  snapshot.getEndPosition(),
                  CompletableFuture.allOf(chunkLoads, summaryLoad)
                      .thenCompose(unused -> startStep(sort, damageListener))));
        });
    awaitAll(coveredRuns.values().stream().map(RunAssembler::awaitRelease))
        .thenRun(snapshot::releaseFiles);
    if (loads.isEmpty()) {
      return loads;
    }
    awaitAll(loads.values().stream().map(Load::completion))
        .thenRun(
            () ->
                logger.info(
                    "Loaded the standby state of {} of {} ranges of incarnation={}, with unsortedChunkCount={}, in {} ms",
                    loads.size(),
                    runsByEpoch.size(),
                    incarnation,
                    snapshot.getChunks().size(),
                    (environment.getMonotonicNanos() - startNanos) / 1_000_000));
    return loads;
  }

  private void loadChunk(SpoolChunk chunk, Map<Long, RunAssembler> runsByEpoch) throws IOException {
    BlockReceiver.BlockConsumer consumer =
        decoder -> {
          RunAssembler run = runsByEpoch.get(decoder.getEpoch());
          if (run != null) {
            run.addBlock(decoder);
            memory.enforceBudget();
          }
        };
    try (BlockReceiver receiver =
        new BlockReceiver(largeRecordBudget, new BlockDecoder(), consumer)) {
      chunk.readBlocks(new SpoolChunk.Buffers(), receiver::addBlock);
    }
  }

  /** Dense counters alone would not reveal that the last edits are missing. */
  private static void checkEnd(RunAssembler run, long epoch, long lastCounter) throws IOException {
    if (!run.hasEditsThrough(epoch, lastCounter)) {
      throw new IOException(
          "the standby lacks edits of epoch=" + epoch + " up to counter=" + lastCounter);
    }
  }

  private CompletableFuture<Void> startStep(Step step, Consumer<IOException> damageListener) {
    CompletableFuture<Void> success = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            step.runStep();
            success.complete(null);
          } catch (IOException e) {
            damageListener.accept(e);
          }
        });
    return success;
  }

  private static CompletableFuture<Void> awaitAll(Stream<CompletableFuture<Void>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
