package io.froe.coordinator.split;

import com.google.protobuf.ByteString;
import io.froe.coordinator.split.SplitStatus.Attempt;
import io.froe.log.LogPositions;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogPosition;
import io.froe.protocol.LogSpan;
import io.froe.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.List;

/** The scheduling state of one span of a log. Confined to the thread of {@link TaskScheduler}. */
final class Task {
  enum State {
    /** Standbys have all needed edits of the span. */
    DEFERRED,
    QUEUED,
    /** An attempt runs, or the task waits out the delay after a failure. */
    CLAIMED,
    /** Outputs cover the span. */
    FINISHED,
    /** The span is no longer part of a log that some range needs. */
    CANCELLED
  }

  static final long NO_WORKER = 0;

  private static final int MAX_RECENT_ATTEMPTS = 4;

  final List<Attempt> recentAttempts = new ArrayList<>();

  final LogSplit log;
  final LogSpan span;
  final LogPosition endPosition;
  final List<String> replicaHosts;
  final ByteString locator;

  State state = State.CLAIMED;
  int attemptCount;

  /** The worker of the latest attempt or of the rejected output; 0 if there is none. */
  long lastWorker;

  /** The time until which only other workers than {@link #lastWorker} may claim the task. */
  long avoidUntilNanos;

  String error = "";

  Task(LogSplit log, LogSpan span, LogExtent extent) {
    this.log = log;
    this.span = span;
    endPosition = LogPositions.getEndPosition(span.getPath(), span.getEnd());
    replicaHosts = extent.getReplicaHostsList();
    locator = extent.getLocator();
  }

  void recordClaim(ServerAddress worker, long nowMicros) {
    lastWorker = worker.getIncarnation();
    attemptCount++;
    if (recentAttempts.size() == MAX_RECENT_ATTEMPTS) {
      recentAttempts.remove(0);
    }
    recentAttempts.add(
        new Attempt(span, worker, nowMicros, /* endMicros= */ 0, /* isAbandoned= */ false));
  }

  /**
   * Ends the running attempts: that of {@code finishedWorker} as a success, others as abandoned.
   */
  void recordEnd(long finishedWorker, long nowMicros) {
    recentAttempts.replaceAll(
        attempt -> {
          boolean isSuccess = attempt.worker().getIncarnation() == finishedWorker;
          return attempt.endMicros() == 0 || (isSuccess && attempt.isAbandoned())
              ? new Attempt(span, attempt.worker(), attempt.startMicros(), nowMicros, !isSuccess)
              : attempt;
        });
  }

  boolean canBeClaimedBy(long worker, long nowNanos) {
    return worker != lastWorker || nowNanos - avoidUntilNanos >= 0;
  }
}
