package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;
import static io.grpc.Status.FAILED_PRECONDITION;
import static io.grpc.Status.INVALID_ARGUMENT;

import io.froe.protocol.Rollup;
import io.froe.protocol.TableCreation;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.rollup.RollupTables;
import java.util.Optional;

/** Validates a new rollup and the changes of its source's families, and voids checkpoints. */
public final class RollupRules {
  private RollupRules() {}

  /** Returns the definition to record. */
  static Rollup decideCreation(Catalog catalog, TableCreation request) {
    Rollup rollup = request.getRollup();
    try {
      RollupTables.checkDefinition(rollup);
    } catch (IllegalArgumentException e) {
      throw createError(INVALID_ARGUMENT, "%s", String.valueOf(e.getMessage()));
    }
    TableDescriptor source =
        TableDecisions.resolveTable(catalog, rollup.getSourceTable()).getDescriptor();
    checkRequest(
        source.getName().equals(rollup.getSourceTable())
            && source.getId() == rollup.getSourceTableId(),
        FAILED_PRECONDITION,
        "the rollup's source_table=%s must be a full name, and have tableId=%s",
        source.getName(),
        rollup.getSourceTableId());
    checkSource(rollup, source, "the rollup cannot be created");
    checkRequest(
        !RollupTables.isChained(rollup)
            || (source.hasRollup()
                && rollup.getIntervalMicros() % source.getRollup().getIntervalMicros() == 0),
        INVALID_ARGUMENT,
        "source_table=%s must be a rollup whose interval divides interval=%sus",
        source.getName(),
        rollup.getIntervalMicros());
    checkRequest(
        request.getMetricsLayout() == 0
            && request
                .getRequest()
                .getTable()
                .getColumnFamiliesMap()
                .keySet()
                .containsAll(RollupTables.listFamilies(rollup)),
        INVALID_ARGUMENT,
        "a rollup needs the families %s, and cannot be a metrics table",
        RollupTables.listFamilies(rollup));
    return rollup.toBuilder()
        .setFirstCompleteMicros(
            RollupTables.findFirstCoveredMicros(rollup, source, catalog.getRetentionTimeMicros()))
        .build();
  }

  /** Returns the new version of a table, unless one of its rollups could not continue from it. */
  static TableDescriptor checkSourceChange(Catalog catalog, TableDescriptor source) {
    for (TableDescriptor table : catalog.listVisibleTables()) {
      if (table.hasRollup() && table.getRollup().getSourceTableId() == source.getId()) {
        checkSource(table.getRollup(), source, "the change would stop rollup=" + table.getName());
      }
    }
    return source;
  }

  /** Voids the checkpoints of {@code table} if it is a rollup, because it may have lost edits. */
  public static TableDescriptor markLostSummaries(TableDescriptor table) {
    if (!table.hasRollup()) {
      return table;
    }
    TableDescriptor.Builder next = table.toBuilder().setSchemaVersion(table.getSchemaVersion() + 1);
    next.getRollupBuilder().setCheckpointVersion(next.getSchemaVersion());
    return next.build();
  }

  private static void checkSource(Rollup rollup, TableDescriptor source, String consequence) {
    Optional<String> problem = RollupTables.findSourceProblem(rollup, source);
    checkRequest(problem.isEmpty(), FAILED_PRECONDITION, "%s: %s", consequence, problem.orElse(""));
  }
}
