package io.froe.coordinator;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;

import io.froe.coordinator.admin.AdminHandlers;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DurabilityReport;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** Exports the active coordinator's status as metrics, which are all 0 on a standby. */
final class CoordinatorGauges {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private volatile CoordinatorStatus status = CoordinatorStatus.getDefaultInstance();
  private volatile DurabilityReport durability = DurabilityReport.getDefaultInstance();

  void registerGauges(MeterRegistry registry) {
    addGauge(registry, "active", current -> current.getIsActive() ? 1 : 0);
    addGauge(registry, "servers.live", CoordinatorStatus::getLiveServerCount);
    addGauge(registry, "servers.fencing", CoordinatorStatus::getFencingServerCount);
    addGauge(registry, "servers.evicted", CoordinatorStatus::getEvictedServerCount);
    addGauge(registry, "datanodes.evicted", CoordinatorStatus::getEvictedDataNodeCount);
    addGauge(registry, "ranges.isolated", CoordinatorStatus::getIsolatedRangeCount);
    addGauge(registry, "ranges.total", CoordinatorStatus::getRangeCount);
    addGauge(
        registry,
        "ranges.unavailable",
        current -> current.getRangeCount() - current.getServingRangeCount());
    addGauge(registry, "recoveries.active", CoordinatorStatus::getActiveRecoveryCount);
    addGauge(registry, "recoveries.blocked", CoordinatorStatus::getBlockedRecoveryCount);
    addReplicaGauge(registry, "deficit.files", DurabilityReport::getDeficitCount);
    addReplicaGauge(
        registry,
        "deficit.largest",
        report -> report.getDeficitCount() == 0 ? 0 : REPLICA_COUNT - report.getMinReplicaCount());
    addReplicaGauge(registry, "deficit.age.seconds", DurabilityReport::getMaxDeficitAgeSeconds);
    addReplicaGauge(registry, "scan.age.seconds", DurabilityReport::getScanAgeSeconds);
    addReplicaGauge(
        registry, "verification.age.seconds", DurabilityReport::getMaxVerificationAgeSeconds);
    addReplicaGauge(
        registry, "verification.overdue.nodes", DurabilityReport::getVerificationOverdueNodesCount);
  }

  /** Follows one term until it ends. Runs on its event loop. */
  void followTerm(AdminHandlers term) {
    Runnable refresh =
        () -> {
          CoordinatorStatus current = term.queries().getCoordinatorStatus();
          term.log().runWhenDurable(() -> status = current);
          durability = term.replicas().getSummary();
        };
    refresh.run();
    term.log().getLoop().scheduleRepeatedly(REFRESH_INTERVAL, refresh);
    term.log().getLoop().addStopListener(() -> status = CoordinatorStatus.getDefaultInstance());
    term.log().getLoop().addStopListener(() -> durability = DurabilityReport.getDefaultInstance());
  }

  private void addReplicaGauge(
      MeterRegistry registry, String name, ToLongFunction<DurabilityReport> getter) {
    registry.gauge(
        "froe.coordinator.replica." + name,
        this,
        gauges -> (double) getter.applyAsLong(gauges.durability));
  }

  private void addGauge(
      MeterRegistry registry, String name, ToIntFunction<CoordinatorStatus> getter) {
    registry.gauge("froe.coordinator." + name, this, gauges -> getter.applyAsInt(gauges.status));
  }
}
