package io.froe.server.api.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class MethodMetricsTest {
  @Test
  void boundsSeriesAndRemovesThoseOfDeletedTables() {
    try (Simulation simulation = new Simulation(1)) {
      SimulatedProcess process = simulation.createProcess("server");
      MeterRegistry registry = new SimpleMeterRegistry();
      process.setMeterRegistry(registry);
      Set<String> tables = new HashSet<>();
      MethodMetrics metrics =
          new RequestMetrics(process, tables::contains).getMethodMetrics("direct", "ReadPage");

      for (int index = 0; index < 300; index++) {
        tables.add("table-" + index);
        metrics.recordRequest("table-" + index, "OK", metrics.getStartNanos());
        metrics.recordRequest("missing-" + index, "NOT_FOUND", metrics.getStartNanos());
      }
      assertThat(registry.get("froe.requests").counters())
          .hasSize(MethodMetrics.MAX_TABLE_COUNT + 2);
      assertThat(registry.get("froe.requests").tag("table", "(other)").counter().count())
          .isEqualTo(200);

      tables.retainAll(Set.of("table-0"));
      metrics.removeDeletedTables();
      assertThat(registry.getMeters())
          .extracting(meter -> meter.getId().getTag("table"))
          .containsOnly("table-0", "(other)", "(unknown)");
    }
  }
}
