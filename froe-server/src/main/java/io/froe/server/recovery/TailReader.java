package io.froe.server.recovery;

import io.froe.log.LogPositions;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogPosition;
import io.froe.protocol.LogSpan;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.storage.logsplit.SplitSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Splits the short end of a log on the server that needs it. That takes one read of a replica,
 * instead of a claim, a read, a report, a watch and a fetch in turn. Thread-safe; never blocks.
 */
final class TailReader {
  /** Each standby reads the whole tail, so it may have only this fraction of a task's size. */
  private static final int TASK_SIZE_DIVISOR = 4;

  private final Environment environment;
  private final SplitWorker worker;
  private final long maxRecordBytes;
  private final Duration hedgeDelay;

  TailReader(Environment environment, Settings settings, SplitWorker worker) {
    this.environment = environment;
    this.worker = worker;
    maxRecordBytes = settings.get(SplitSettings.TASK_SIZE) / TASK_SIZE_DIVISOR;
    hedgeDelay = settings.get(SplitSettings.CLAIM_TIMEOUT);
  }

  /** Returns the time after which the outputs of other workers should be used too. */
  Duration getHedgeDelay() {
    return hedgeDelay;
  }

  /**
   * Returns an output for each extent with bytes after {@code start}; none if those are too many or
   * the whole log.
   */
  List<CompletableFuture<TaskOutput>> startReads(
      long incarnation, SealedLog log, LogPosition start, Map<Long, Long> flushedCountersByEpoch) {
    List<SplitTask.Builder> tasks = new ArrayList<>();
    double recordBytes = 0;
    for (LogExtent extent : log.getExtentsList()) {
      long length = extent.getLength();
      long coveredLength = LogPositions.getCoveredLength(extent, start);
      if (coveredLength < length) {
        recordBytes +=
            Math.max(length, extent.getUncompressedLength())
                * (1 - (double) coveredLength / length);
        tasks.add(
            SplitTask.newBuilder()
                .setSpan(
                    LogSpan.newBuilder()
                        .setIncarnation(incarnation)
                        .setPath(extent.getPath())
                        .setFileLength(length)
                        .setStart(coveredLength)
                        .setEnd(length))
                .setLocator(extent.getLocator()));
      }
    }
    if (start.equals(LogPositions.START) || recordBytes > maxRecordBytes) {
      return List.of();
    }
    environment.reachProbe("replay.tail-read");
    return tasks.stream()
        .map(task -> task.putAllFlushedCounters(flushedCountersByEpoch).build())
        .map(worker::startPrivateTask)
        .toList();
  }
}
