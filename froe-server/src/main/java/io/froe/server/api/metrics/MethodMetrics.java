package io.froe.server.api.metrics;

import com.google.common.base.Suppliers;
import io.froe.runtime.Environment;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The histograms and status counters of one method. No caller can grow their number: only existing
 * tables get a label, up to a limit. Thread-safe.
 */
public final class MethodMetrics {
  static final int MAX_TABLE_COUNT = 100;
  private static final String UNKNOWN_TABLE = "(unknown)";
  private static final String OTHER_TABLES = "(other)";
  private static final Duration[] BUCKET_BOUNDS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000, 2500, 10_000, 60_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private record TableMeters(Timer durations, Map<String, Counter> countersByStatus) {}

  private final Environment environment;
  private final MeterRegistry registry;
  private final Predicate<String> isExistingTable;
  private final Tags tags;
  private final Map<String, TableMeters> metersByTable = new ConcurrentHashMap<>();
  private final Supplier<TableMeters> unknownTable =
      Suppliers.memoize(() -> createMeters(UNKNOWN_TABLE));
  private final Supplier<TableMeters> otherTables =
      Suppliers.memoize(() -> createMeters(OTHER_TABLES));

  MethodMetrics(Environment environment, Predicate<String> isExistingTable, Tags tags) {
    this.environment = environment;
    this.isExistingTable = isExistingTable;
    this.tags = tags;
    registry = environment.getMeterRegistry();
  }

  public long getStartNanos() {
    return environment.getMonotonicNanos();
  }

  /** Counts a request that ends now. {@code status} must come from a fixed set. */
  public void recordRequest(String tableName, String status, long startNanos) {
    TableMeters meters = getMeters(tableName);
    meters.durations.record(environment.getMonotonicNanos() - startNanos, TimeUnit.NANOSECONDS);
    Counter counter = meters.countersByStatus.get(status);
    if (counter == null) {
      counter =
          registry.counter(
              "froe.requests", Tags.concat(meters.durations.getId().getTags(), "status", status));
      meters.countersByStatus.put(status, counter);
    }
    counter.increment();
  }

  void removeDeletedTables() {
    metersByTable.forEach(
        (name, meters) -> {
          if (!isExistingTable.test(name)) {
            metersByTable.remove(name);
            registry.remove(meters.durations);
            meters.countersByStatus.values().forEach(registry::remove);
          }
        });
  }

  private TableMeters getMeters(String tableName) {
    TableMeters meters = metersByTable.get(tableName);
    if (meters != null) {
      return meters;
    }
    if (!isExistingTable.test(tableName)) {
      return unknownTable.get();
    }
    return metersByTable.size() >= MAX_TABLE_COUNT
        ? otherTables.get()
        : metersByTable.computeIfAbsent(tableName, this::createMeters);
  }

  private TableMeters createMeters(String tableLabel) {
    return new TableMeters(
        Timer.builder("froe.request.duration")
            .tags(tags.and("table", tableLabel))
            .serviceLevelObjectives(BUCKET_BOUNDS)
            .register(registry),
        new ConcurrentHashMap<>());
  }
}
