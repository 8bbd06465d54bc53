package io.froe.daemon.verdict;

import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.NodeReport;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What one process knows without asking another coordinator. Thread-safe; no method blocks. */
public interface VerdictSource {
  NodeReport createReport();

  /** Adds the report of a process for which this one is the elected coordinator. */
  default void acceptReport(NodeReport report) {}

  /** Receives each verdict that this process has polled, from any source. */
  default void acceptVerdict(ClusterVerdict verdict) {}

  /**
   * Derives a verdict from the evidence of this process.
   *
   * @param coordinatorFailure why no coordinator's verdict is available; empty if this one is
   *     elected. Only then may the result wait for another thread
   */
  CompletableFuture<ClusterVerdict> deriveVerdict(Optional<String> coordinatorFailure);

  /** Returns why this process should get no traffic. */
  Optional<String> findUnreadyReason(ClusterVerdict verdict);
}
