package io.froe.bench.distributed;

import com.google.rpc.Status;
import io.grpc.Status.Code;
import java.util.EnumMap;
import java.util.Map;

/** Counts the failed writes of each status code. Thread-safe. */
final class WriteErrors {
  record Summary(long rowCount, String firstMessage) {}

  private Map<Code, Summary> summaries = new EnumMap<>(Code.class);

  synchronized void recordError(Status status) {
    summaries.merge(
        io.grpc.Status.fromCodeValue(status.getCode()).getCode(),
        new Summary(1, status.getMessage()),
        (earlier, unused) -> new Summary(earlier.rowCount + 1, earlier.firstMessage));
  }

  /** Returns the errors since the last call. */
  synchronized Map<Code, Summary> takeSummaries() {
    Map<Code, Summary> result = summaries;
    summaries = new EnumMap<>(Code.class);
    return result;
  }
}
