package io.froe.daemon.verdict;

import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.NodeReport;
import io.froe.protocol.ServerCondition;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.server.TableServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The evidence of a table server, which decides only while no coordinator answers. */
public final class ServerVerdictSource implements VerdictSource {
  private final String name;
  private final Supplier<String> stopDelayDescription;
  private final TableServer server;
  private final DiskWatcher disk;

  public ServerVerdictSource(Environment environment, Settings settings, TableServer server) {
    name = RuntimeSettings.getNodeName(settings);
    stopDelayDescription =
        () -> VerdictBuilder.describeStopDelay(settings, environment.getClusterVersion());
    this.server = server;
    disk = DiskWatcher.startPolls(settings);
  }

  @Override
  public NodeReport createReport() {
    NodeReport.Builder report = NodeReport.newBuilder().setName(name).setIsDiskFull(disk.isFull());
    if (server.isReady()) {
      report.setServer(server.getCondition());
    }
    return report.build();
  }

  @Override
  public CompletableFuture<ClusterVerdict> deriveVerdict(Optional<String> coordinatorFailure) {
    ServerCondition condition = server.getCondition();
    VerdictBuilder builder = new VerdictBuilder(name);
    coordinatorFailure.ifPresent(builder::addMissingCoordinator);
    builder.addNameNodeSilence(
        Duration.ofMillis(condition.getNameNodeSilenceMillis()), stopDelayDescription.get());
    builder.addFullDisks(disk.isFull() ? List.of(name) : List.of());
    builder.addServers(Map.of(name, condition), /* isComplete= */ false);
    return CompletableFuture.completedFuture(builder.buildVerdict());
  }

  /** Uses only this server's evidence, so that a coordinator's fault cannot stop its traffic. */
  @Override
  public Optional<String> findUnreadyReason(ClusterVerdict verdict) {
    if (!server.isReady()) {
      return Optional.of("no coordinator has accepted this server");
    }
    if (VerdictBuilder.hasStopped(server.getCondition())) {
      return Optional.of("this server cannot sync its log");
    }
    return server.isEvicted() ? Optional.of("this server is evicted") : Optional.empty();
  }
}
