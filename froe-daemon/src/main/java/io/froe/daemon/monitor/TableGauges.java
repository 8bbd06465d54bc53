package io.froe.daemon.monitor;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.TableQuery;
import io.froe.protocol.TableUsage;
import io.froe.protocol.TableUsageList;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Exports the totals of the largest tables while this process is the active coordinator. */
public final class TableGauges {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_TABLE_COUNT = 1000;

  private final Map<MultiGauge, ToLongFunction<TableUsage>> gettersByGauge = new LinkedHashMap<>();

  private TableGauges(MeterRegistry registry) {
    Map.<String, ToLongFunction<TableUsage>>of(
            "file.bytes", TableUsage::getFileBytes,
            "unflushed.bytes", TableUsage::getUnflushedBytes,
            "ranges", TableUsage::getRangeCount,
            "ranges.unavailable",
                table -> (long) table.getRangeCount() - table.getServingRangeCount())
        .forEach(
            (name, getter) ->
                gettersByGauge.put(
                    MultiGauge.builder("froe.table." + name).register(registry), getter));
  }

  public static void startRefreshes(
      Environment environment, Settings settings, Transport transport) {
    TableGauges gauges = new TableGauges(environment.getMeterRegistry());
    environment.scheduleRepeatedly(
        REFRESH_INTERVAL,
        () ->
            UnaryCalls.startCall(
                    transport.getChannel(RuntimeSettings.getEndpoint(settings)),
                    AdminServiceGrpc.getListTableUsageMethod(),
                    TableQuery.getDefaultInstance(),
                    transport.createDeadline(REFRESH_INTERVAL))
                .exceptionally(failure -> TableUsageList.getDefaultInstance())
                .thenAccept(gauges::setTables));
  }

  private void setTables(TableUsageList list) {
    gettersByGauge.forEach(
        (gauge, getter) ->
            gauge.register(
                list.getTablesList().stream()
                    .limit(MAX_TABLE_COUNT)
                    .map(
                        table ->
                            MultiGauge.Row.of(
                                Tags.of("table", table.getName()), getter.applyAsLong(table)))
                    .toList(),
                /* overwrite= */ true));
  }
}
