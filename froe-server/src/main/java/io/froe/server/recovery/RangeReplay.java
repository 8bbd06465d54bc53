package io.froe.server.recovery;

import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.range.Range;
import io.froe.storage.range.state.RecoveredRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replay of one range in one epoch, from all its pending logs. Thread-safe. */
final class RangeReplay {
  private static final Logger logger = LoggerFactory.getLogger(RangeReplay.class);

  private final Range range;
  private final RangeDescriptor descriptor;
  private final boolean isRepair;
  private volatile Map<Long, SealedLog> logsByIncarnation;
  private final RunAssembler run;

  private volatile String error = "";

  /** With {@code isRepair}, the replay uses only the logs, and replaces a damaged run. */
  RangeReplay(
      Range range,
      RangeDescriptor descriptor,
      Map<Long, SealedLog> logsByIncarnation,
      RunAssembler run,
      boolean isRepair) {
    this.isRepair = isRepair;
    this.range = range;
    this.descriptor = descriptor;
    this.logsByIncarnation = logsByIncarnation;
    this.run = run;
  }

  RangeDescriptor getDescriptor() {
    return descriptor;
  }

  RunAssembler getRun() {
    return run;
  }

  Range getRange() {
    return range;
  }

  boolean isRepair() {
    return isRepair;
  }

  Map<Long, SealedLog> getSealedLogs() {
    return logsByIncarnation;
  }

  /** Replaces the logs of a finished replay, for a later repair. */
  void setSealedLogs(Map<Long, SealedLog> sealedLogs) {
    logsByIncarnation = sealedLogs;
  }

  /** After an accepted loss, a standby could show edits that the next recovery would lose. */
  boolean mayUseStandby(PendingLog log) {
    return !isRepair && !getSealedLog(log).getHasGaps();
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

  /** Sorts the run and opens the range. Blocks. Returns false if the range must stay closed. */
  boolean openRange() {
    List<PendingLog> logsWithGaps =
        descriptor.getPendingLogsList().stream()
            .filter(log -> getSealedLog(log).getHasGaps())
            .toList();
    try {
      RecoveredRun recoveredRun =
          range.runReplayStep(() -> Optional.ofNullable(run.finishRun(logsWithGaps))).orElse(null);
      if (recoveredRun != null && isRepair) {
        range.repairRun(recoveredRun);
      } else if (recoveredRun != null) {
        range.completeReplay(recoveredRun);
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
