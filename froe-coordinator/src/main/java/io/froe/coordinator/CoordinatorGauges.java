package io.froe.coordinator;

import io.froe.coordinator.admin.AdminHandlers;
import io.froe.protocol.CoordinatorStatus;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.function.ToIntFunction;

/** Exports the active coordinator's status as metrics, which are all 0 on a standby. */
final class CoordinatorGauges {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private volatile CoordinatorStatus status = CoordinatorStatus.getDefaultInstance();

  void registerGauges(MeterRegistry registry) {
    addGauge(registry, "active", current -> current.getIsActive() ? 1 : 0);
    addGauge(registry, "servers.live", CoordinatorStatus::getLiveServerCount);
    addGauge(registry, "servers.fencing", CoordinatorStatus::getFencingServerCount);
    addGauge(registry, "servers.evicted", CoordinatorStatus::getEvictedServerCount);
    addGauge(registry, "datanodes.evicted", CoordinatorStatus::getEvictedDataNodeCount);
    addGauge(registry, "ranges.total", CoordinatorStatus::getRangeCount);
    addGauge(
        registry,
        "ranges.unavailable",
        current -> current.getRangeCount() - current.getServingRangeCount());
    addGauge(registry, "recoveries.active", CoordinatorStatus::getActiveRecoveryCount);
    addGauge(registry, "recoveries.blocked", CoordinatorStatus::getBlockedRecoveryCount);
  }

  /** Follows one term until it ends. Runs on its event loop. */
  void followTerm(AdminHandlers term) {
    Runnable refresh =
        () -> {
          CoordinatorStatus current = term.queries().getCoordinatorStatus();
          term.log().runWhenDurable(() -> status = current);
        };
    refresh.run();
    term.log().getLoop().scheduleRepeatedly(REFRESH_INTERVAL, refresh);
    term.log().getLoop().addStopListener(() -> status = CoordinatorStatus.getDefaultInstance());
  }

  private void addGauge(
      MeterRegistry registry, String name, ToIntFunction<CoordinatorStatus> getter) {
    registry.gauge("froe.coordinator." + name, this, gauges -> getter.applyAsInt(gauges.status));
  }
}
