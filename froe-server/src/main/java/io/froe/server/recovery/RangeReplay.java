package io.froe.server.recovery;

import static java.util.Objects.requireNonNull;

import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SequenceNumber;
import io.froe.runtime.Cancellable;
import io.froe.storage.cell.CellSource;
import io.froe.storage.logsplit.ReplayMemory;
import io.froe.storage.logsplit.RunAssembler;
import io.froe.storage.logsplit.SpillWriter;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.state.RecoveredRun;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replay of one range from all its pending logs. Its inputs may arrive one after the other: the
 * descriptor, the sealed logs, and the assigned range. Thread-safe, except for the fields that
 * {@link RangeReplayer} guards.
 */
final class RangeReplay {
  private static final Logger logger = LoggerFactory.getLogger(RangeReplay.class);

  final RangeDescriptor descriptor;
  final RunAssembler run;

  // Guarded by the lock of RangeReplayer.
  final Map<Long, StandbyLoader.Load> loadsByEpoch = new HashMap<>();
  Cancellable cleanup = () -> {};
  boolean isAwaited;
  boolean isFinished;

  private final RangeContext context;
  private final boolean isRepair;
  private final CompletableFuture<Range> assignment = new CompletableFuture<>();
  private volatile @Nullable Range assignedRange;
  private volatile Map<Long, SealedLog> logsByIncarnation = Map.of();
  private volatile String error = "";

  /** With {@code isRepair}, the replay uses only the logs, and replaces any earlier run. */
  RangeReplay(
      RangeContext context, ReplayMemory memory, RangeDescriptor descriptor, boolean isRepair) {
    this.context = context;
    this.descriptor = descriptor;
    this.isRepair = isRepair;
    run = RunAssembler.create(context.getEnvironment(), descriptor, memory, this::writeSpill);
  }

  @Nullable Range findRange() {
    return assignedRange;
  }

  CompletableFuture<Range> awaitAssignment() {
    return assignment;
  }

  void setRange(Range range) {
    assignedRange = range;
    assignment.complete(range);
  }

  /** Returns an empty map until the logs are sealed. */
  Map<Long, SealedLog> getSealedLogs() {
    return logsByIncarnation;
  }

  void setSealedLogs(Map<Long, SealedLog> sealedLogs) {
    logsByIncarnation = sealedLogs;
  }

  /** Returns whether this replay yields exactly the edits that a range with these inputs needs. */
  boolean matchesInputs(RangeDescriptor other, Map<Long, SealedLog> sealedLogs) {
    return descriptor.getFlushedSequence().equals(other.getFlushedSequence())
        && descriptor.getPendingLogsList().equals(other.getPendingLogsList())
        && (logsByIncarnation.isEmpty()
            ? sealedLogs.values().stream().noneMatch(SealedLog::getHasGaps)
            : logsByIncarnation.equals(sealedLogs));
  }

  void discardReplay() {
    assignment.completeExceptionally(new IOException("the replay was cancelled"));
    run.discardRun();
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
    Range range = requireNonNull(assignedRange);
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

  private SpillWriter.Spill writeSpill(CellSource entries, SequenceNumber lastSequence)
      throws IOException {
    Range range = context.getEnvironment().await(assignment);
    FileAttempt attempt = context.getCatalog().allocateFile();
    try {
      return new SpillWriter.Spill(
          range.writeReplayedEdits(attempt, entries, lastSequence), attempt::close);
    } catch (IOException e) {
      attempt.close();
      throw e;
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
