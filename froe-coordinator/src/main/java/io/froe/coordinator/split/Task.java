package io.froe.coordinator.split;

import io.froe.protocol.LogSpan;
import java.util.List;

/** The scheduling state of one span of a log. Guarded by the lock of {@link TaskScheduler}. */
final class Task {
  enum State {
    QUEUED,
    /** An attempt runs, or the task waits out the delay after a failure. */
    CLAIMED,
    /** Outputs cover the span. */
    FINISHED,
    /** The span is no longer part of a log that some range needs. */
    CANCELLED
  }

  final LogSplit log;
  final LogSpan span;
  final List<String> replicaHosts;

  State state = State.CLAIMED;
  int attemptCount;

  /** The worker of the latest attempt or of the rejected output; 0 if there is none. */
  long lastWorker;

  /** The time until which only other workers than {@link #lastWorker} may claim the task. */
  long avoidUntilNanos;

  String error = "";

  Task(LogSplit log, LogSpan span, List<String> replicaHosts) {
    this.log = log;
    this.span = span;
    this.replicaHosts = replicaHosts;
  }

  boolean canBeClaimedBy(long worker, long nowNanos) {
    return worker != lastWorker || nowNanos - avoidUntilNanos >= 0;
  }
}
