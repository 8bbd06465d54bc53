package io.froe.coordinator.split;

import io.froe.protocol.LogSpan;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.SplitAttemptStatus;
import io.froe.storage.logsplit.LogSpans;
import java.util.List;

/** An immutable view of the split of one log, for status output. */
public record SplitStatus(SplitProgress progress, List<Attempt> attempts) {
  public static final SplitStatus NONE = new SplitStatus(SplitProgress.NONE, List.of());

  /** One of the latest attempts of a task in this term. */
  public record Attempt(
      LogSpan span, ServerAddress worker, long startMicros, long endMicros, boolean isAbandoned) {}

  public List<SplitAttemptStatus> describeAttempts() {
    return attempts.stream()
        .map(
            attempt ->
                SplitAttemptStatus.newBuilder()
                    .setWorker(attempt.worker.getName())
                    .setTask(LogSpans.describeSpan(attempt.span))
                    .setStartMicros(attempt.startMicros)
                    .setEndMicros(attempt.endMicros)
                    .setIsAbandoned(attempt.isAbandoned)
                    .build())
        .toList();
  }
}
