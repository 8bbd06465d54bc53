package io.froe.testing.simulation;

import io.froe.coordinator.Coordinator;
import io.froe.daemon.verdict.VerdictSource;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.NodeReport;
import io.froe.server.TableServer;
import io.froe.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes the reports and status queries of a daemon, without its probes of disks and ports. */
record SimulatedVerdictSource(
    SimulatedProcess process, @Nullable Coordinator coordinator, @Nullable TableServer server)
    implements VerdictSource {
  /** The time of a status query on the event thread, as with 80,000 ranges that do not serve. */
  private static final Duration QUERY_DURATION = Duration.ofMillis(30);

  @Override
  public NodeReport createReport() {
    NodeReport.Builder report =
        NodeReport.newBuilder().setName(process.getName()).setIsCoordinator(coordinator != null);
    if (server != null && server.isReady()) {
      report.setServer(server.getCondition());
    }
    return report.build();
  }

  @Override
  public CompletableFuture<ClusterVerdict> deriveVerdict(Optional<String> coordinatorFailure) {
    if (coordinator == null || coordinatorFailure.isPresent()) {
      return CompletableFuture.completedFuture(ClusterVerdict.getDefaultInstance());
    }
    process.getExecutor(SimulatedCluster.EVENT_THREAD).execute(() -> process.sleep(QUERY_DURATION));
    String endpoint = SimulatedCluster.getEndpoint(process.getName());
    return coordinator
        .collectCondition()
        .thenApply(
            term ->
                ClusterVerdict.newBuilder()
                    .setCoordinatorEndpoint(term.isPresent() ? endpoint : "")
                    .build());
  }

  @Override
  public Optional<String> findUnreadyReason(ClusterVerdict verdict) {
    return Optional.empty();
  }
}
