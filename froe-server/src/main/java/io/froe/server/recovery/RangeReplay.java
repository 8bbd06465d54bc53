package io.froe.server.recovery;

import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.range.RecoveredRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replay of one range in one epoch, from all its pending logs. Thread-safe. */
final class RangeReplay {
  private static final Logger logger = LoggerFactory.getLogger(RangeReplay.class);

  private final RangeDescriptor descriptor;
  private final Map<Long, SealedLog> logsByIncarnation;
  private final RunAssembler run;
  private final Consumer<RecoveredRun> runConsumer;
  private final Consumer<RangeReplay> onFetched;
  private final AtomicInteger unfinishedLogCount;
  private volatile String error = "";

  /** Creates a replay that calls {@code onFetched} when it has the pieces of all its logs. */
  RangeReplay(
      RangeDescriptor descriptor,
      Map<Long, SealedLog> logsByIncarnation,
      RunAssembler run,
      Consumer<RecoveredRun> runConsumer,
      Consumer<RangeReplay> onFetched) {
    this.descriptor = descriptor;
    this.logsByIncarnation = logsByIncarnation;
    this.run = run;
    this.runConsumer = runConsumer;
    this.onFetched = onFetched;
    // One more than the logs, which the creator finishes once it has subscribed to them all.
    unfinishedLogCount = new AtomicInteger(descriptor.getPendingLogsCount() + 1);
  }

  RangeDescriptor getDescriptor() {
    return descriptor;
  }

  RunAssembler getRun() {
    return run;
  }

  SealedLog getSealedLog(PendingLog log) {
    SealedLog sealedLog = logsByIncarnation.get(log.getIncarnation());
    if (sealedLog == null) {
      throw new IllegalArgumentException(
          "rangeId="
              + descriptor.getId()
              + " has no sealed log for incarnation="
              + log.getIncarnation());
    }
    return sealedLog;
  }

  /** Returns the reason that the replay has failed or cannot proceed, or an empty string. */
  String getError() {
    return error.isEmpty() ? run.getSpillError() : error;
  }

  /** Records that the run has blocks that cover every byte of one more log. */
  void finishLog() {
    if (unfinishedLogCount.decrementAndGet() == 0) {
      onFetched.accept(this);
    }
  }

  /** Sorts the run and opens the range. Blocks. Returns false if the range must stay closed. */
  boolean openRange() {
    List<PendingLog> logsWithGaps =
        descriptor.getPendingLogsList().stream()
            .filter(log -> getSealedLog(log).getHasGaps())
            .toList();
    try {
      RecoveredRun recoveredRun = run.finishRun(logsWithGaps);
      if (recoveredRun != null) {
        runConsumer.accept(recoveredRun);
      }
      return true;
    } catch (IOException e) {
      // All checksums have passed, so other replicas or attempts would give the same edits.
      error =
          String.format(
              "rangeId=%d stays closed because %s; its logs are %s",
              descriptor.getId(),
              e.getMessage(),
              descriptor.getPendingLogsList().stream().map(this::describeLog).toList());
      logger.error("{}", error);
      run.discardRun();
      return false;
    }
  }

  private String describeLog(PendingLog log) {
    SealedLog sealedLog = getSealedLog(log);
    int count = sealedLog.getExtentsCount();
    return count == 0
        ? "epoch=" + log.getEpoch() + " in no file"
        : String.format(
            "epoch=%d in %s to %s",
            log.getEpoch(),
            sealedLog.getExtents(0).getPath(),
            sealedLog.getExtents(count - 1).getPath());
  }
}
