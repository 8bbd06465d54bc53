package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.grpc.Status.INVALID_ARGUMENT;

import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.Table.TimestampGranularity;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableCreated;
import io.froe.protocol.TableCreation;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableOptionsUpdate;
import io.froe.protocol.metrics.MetricTables;
import java.util.Collection;
import java.util.List;

/** Validates the table options that the Bigtable API lacks, as {@link TableDecisions} does. */
public final class TableOptionRules {
  private TableOptionRules() {}

  public static TableCreated decideCreation(Catalog catalog, TableCreation request) {
    checkRequest(
        request.getMetricsLayout() == 0
            || request.getMetricsLayout() == MetricTables.LAYOUT_VERSION,
        INVALID_ARGUMENT,
        "metrics_layout=%s is unknown",
        request.getMetricsLayout());
    TableCreated.Builder creation =
        TableDecisions.decideCreation(catalog, request.getRequest()).toBuilder();
    setMaxFuture(
        creation.getTableBuilder().setMetricsLayout(request.getMetricsLayout()),
        request.getMaxFutureMicros());
    if (request.hasRollup()) {
      creation.getTableBuilder().setRollup(RollupRules.decideCreation(catalog, request));
    }
    checkMetricsLayout(creation.getTable(), creation.getTable().getFamiliesList());
    return creation.build();
  }

  public static TableDescriptor decideUpdate(Catalog catalog, TableOptionsUpdate request) {
    TableDescriptor.Builder table =
        TableDecisions.resolveTable(catalog, request.getTable()).getDescriptor().toBuilder();
    ReplicationRules.checkWritable(table.build(), "options and drops of rows");
    if (request.hasMaxFutureMicros()) {
      setMaxFuture(table, request.getMaxFutureMicros());
    }
    table.setSchemaVersion(table.getSchemaVersion() + 1);
    if (request.getStartsIndexDrop()) {
      table.setIndexDropVersion(table.getSchemaVersion());
    } else if (request.getEndedIndexDropVersion() == table.getIndexDropVersion()) {
      table.clearIndexDropVersion();
    }
    if (request.getRepairedTableId() == table.getId()
        && request.getRepairedIndexVersion() == table.getIndexRepairVersion()) {
      table.clearIndexRepairVersion();
    }
    return table.build();
  }

  /**
   * Makes the servers index all samples of {@code table} again, if it is a metrics table. That is
   * necessary whenever its ranges may hold the writes up to different times.
   */
  public static TableDescriptor markIndexIncomplete(TableDescriptor table) {
    if (!MetricTables.isMetricTable(table)) {
      return table;
    }
    long version = table.getSchemaVersion() + 1;
    return table.toBuilder().setSchemaVersion(version).setIndexRepairVersion(version).build();
  }

  /** Refuses {@code families} with which a sample could outlive its entries in the index. */
  static void checkMetricsLayout(TableDescriptor table, Collection<FamilyDescriptor> families) {
    if (!MetricTables.isMetricTable(table)) {
      return;
    }
    List<GcRule> rules =
        families.stream()
            .filter(family -> MetricTables.FAMILIES.contains(family.getName()))
            .filter(family -> !family.hasValueType())
            .filter(family -> !family.hasGcRule() || family.getGcRule().hasMaxAge())
            .map(FamilyDescriptor::getGcRule)
            .toList();
    checkRequest(
        rules.size() == MetricTables.FAMILIES.size() && rules.stream().distinct().count() == 1,
        INVALID_ARGUMENT,
        "the metrics table=%s needs the families %s, with one max-age or none, and without a version limit or an aggregate",
        table.getName(),
        MetricTables.FAMILIES);
    checkRequest(
        table.getGranularity() == TimestampGranularity.MICROS,
        INVALID_ARGUMENT,
        "the metrics table=%s needs granularity=MICROS",
        table.getName());
  }

  private static void setMaxFuture(TableDescriptor.Builder table, long micros) {
    checkRequest(micros >= 0, INVALID_ARGUMENT, "max_future_micros=%s is negative", micros);
    table.setMaxFutureMicros(micros);
  }
}
