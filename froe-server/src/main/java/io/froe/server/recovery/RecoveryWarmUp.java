package io.froe.server.recovery;

import static java.util.Objects.requireNonNull;

import io.froe.protocol.LogExtent;
import io.froe.protocol.LogSpan;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.storage.edit.EditReader;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.logsplit.SpillWriter;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.wal.LogSettings;
import io.froe.storage.wal.read.LogReader;
import io.froe.storage.wal.write.LogWriter;
import io.froe.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits, fetches and replays a part of this server's own log once, and discards the result.
 *
 * <p>Recoveries are rare, so without this a server would run each one in the interpreter, while the
 * JIT compiler takes the processors. Large messages also invalidate the compiled network code,
 * which slows healthy ranges. It starts once the server has written {@code split.warm-up-size}, so
 * an idle server spends nothing on it. See {@code journal/heal-time.md}.
 */
public final class RecoveryWarmUp {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryWarmUp.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int TASK_COUNT = 8;

  /** Enough for the methods that run once per block to reach the optimizing compiler. */
  private static final int ROUND_COUNT = 10;

  private static final int EPOCH_SAMPLE_DIVISOR = 16;

  /** With outputs and entries, the warm-up then fits the smallest budgets of a real recovery. */
  private static final double MAX_MEMORY_FRACTION = 0.03;

  private final Environment environment;
  private final Settings settings;
  private final RangeContext context;
  private final FileStore fileStore;
  private final SplitWorker worker;
  private final Transport transport;
  private final long fileBytes;
  private final long recordBytes;

  public RecoveryWarmUp(
      RangeContext context, FileStore fileStore, Transport transport, SplitWorker worker) {
    environment = context.getEnvironment();
    settings = context.getSettings();
    this.context = context;
    this.fileStore = fileStore;
    this.worker = worker;
    this.transport = transport;
    fileBytes = settings.get(LogSettings.FILE_SIZE);
    recordBytes =
        Math.min(
            settings.get(SplitSettings.WARM_UP_SIZE),
            (long) (MAX_MEMORY_FRACTION * settings.get(RuntimeSettings.SERVER_MEMORY)));
  }

  /** Call it after the worker has started. Never blocks. */
  public void start() {
    if (recordBytes > 0) {
      environment.schedule(CHECK_INTERVAL, this::checkLog);
    }
  }

  private void checkLog() {
    LogWriter log = context.getLog();
    if (log.getDurablePosition() <= settings.get(SplitSettings.WARM_UP_SIZE)) {
      start();
      return;
    }
    long writtenBytes = log.getDurablePosition();
    if (writtenBytes < fileBytes) {
      log.roll();
    }
    double usedFraction = Math.min(1, (double) recordBytes / Math.min(writtenBytes, fileBytes));
    // The delay lets the file close.
    environment.schedule(
        CHECK_INTERVAL,
        () -> environment.createExecutor("warm-up", 1).execute(() -> runWarmUp(usedFraction)));
  }

  private void runWarmUp(double usedFraction) {
    long startNanos = environment.getMonotonicNanos();
    try {
      LogExtent extent = findLargestClosedFile();
      for (int round = 0; round < ROUND_COUNT; round++) {
        replayExtent(extent, usedFraction);
        worker.deleteOutputs(SplitWorker.PRIVATE_LOG);
      }

      environment.reachProbe("replay.warm-up-finished");
      logger.info(
          "Warmed up recovery in {} ms",
          (environment.getMonotonicNanos() - startNanos) / 1_000_000);
    } catch (IOException e) {
      // The file may have been trimmed meanwhile.
      logger.info("Abandoned the warm-up, which only makes a recovery faster: {}", e.toString());
    } finally {
      worker.deleteOutputs(SplitWorker.PRIVATE_LOG);
    }
  }

  private LogExtent findLargestClosedFile() throws IOException {
    String directory = StorePaths.getLogDirectory(worker.getAddress().getIncarnation());
    LogExtent largest = LogExtent.getDefaultInstance();
    for (FileEntry file : fileStore.listDirectory(directory)) {
      String path = directory + "/" + file.name();
      if (file.length() > largest.getLength() && fileStore.isFileClosed(path)) {
        largest = LogExtent.newBuilder().setPath(path).setLength(file.length()).build();
      }
    }
    if (largest.getLength() == 0) {
      throw new IOException("logDirectory=" + directory + " has no closed file");
    }
    return largest;
  }

  private void replayExtent(LogExtent extent, double usedFraction) throws IOException {
    long spanLength = Math.max(1, (long) (usedFraction * extent.getLength()) / TASK_COUNT);
    ReplayMemory memory = new ReplayMemory(environment, settings, context.getMemoryPool());
    Map<Long, RunAssembler> runsByEpoch = new TreeMap<>();
    LogReader.read(
        fileStore,
        extent,
        0,
        spanLength * TASK_COUNT / EPOCH_SAMPLE_DIVISOR,
        (record, offset, length) ->
            runsByEpoch.computeIfAbsent(
                EditReader.getEpoch(record, offset), epoch -> createRun(epoch, memory)));
    PieceFetcher fetcher = new PieceFetcher(settings, transport, worker);
    for (int i = 0; i < TASK_COUNT; i++) {
      // Out of order, as in a recovery.
      long start = spanLength * (3L * i % TASK_COUNT);
      SplitTask.Builder task =
          SplitTask.newBuilder()
              .setSpan(
                  LogSpan.newBuilder()
                      .setIncarnation(SplitWorker.PRIVATE_LOG)
                      .setPath(extent.getPath())
                      .setFileLength(extent.getLength())
                      .setStart(start)
                      .setEnd(start + spanLength));
      runsByEpoch.keySet().forEach(epoch -> task.putFlushedCounters(epoch, 1));
      TaskOutput.Builder output = worker.runTask(task.build()).toBuilder();
      // Without its incarnation the worker counts as remote.
      output.getWorkerBuilder().clearIncarnation();
      fetcher.fetchPieces(
          output.build(),
          task.build(),
          new CompletableFuture<>(),
          block -> requireNonNull(runsByEpoch.get(block.getEpoch())).addBlock(block));
    }
    for (Map.Entry<Long, RunAssembler> entry : runsByEpoch.entrySet()) {
      entry.getValue().finishRun(/* logsWithGaps= */ List.of(createPendingLog(entry.getKey())));
    }
  }

  private RunAssembler createRun(long epoch, ReplayMemory memory) {
    return RunAssembler.create(
        environment,
        RangeDescriptor.newBuilder().addPendingLogs(createPendingLog(epoch)).build(),
        memory,
        (entries, lastSequence) -> new SpillWriter.Spill(List.of(), () -> {}));
  }

  private static PendingLog createPendingLog(long epoch) {
    return PendingLog.newBuilder().setEpoch(epoch).build();
  }
}
