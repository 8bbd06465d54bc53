package io.froe.sql.plan;

import com.google.common.collect.BoundType;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.metrics.MetricTables;
import io.froe.sql.aggregate.AggregateFunction;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Operator.Filter;
import io.froe.sql.plan.Operator.Project;
import io.froe.sql.plan.Operator.Unnest;
import io.froe.sql.plan.ValueRanges.Bound;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Follows the table's columns through the owners' operators, to find the keys and the times that
 * can reach the result.
 */
final class ScanDeriver {
  private static final int COMPUTED = -1;
  private static final int CELL_TIMESTAMP = -2;

  /** Functions that are NULL if their first argument is. */
  private static final ImmutableSet<String> NULL_PROPAGATING_FUNCTIONS =
      ImmutableSet.of(
          "=",
          "!=",
          "<",
          "<=",
          ">",
          ">=",
          "BETWEEN",
          "IN",
          "LIKE",
          "CAST",
          "SAFE_CAST",
          "TO_INT64",
          "TO_FLOAT64",
          "TO_FLOAT32",
          "JSON_VALUE");

  private final TableLayout layout;
  private final QueryMeter meter;
  private final List<RangeSet<Bound>> rangesByKeyColumn = new ArrayList<>();
  private final List<Expression> keyConditions = new ArrayList<>();
  private final RangeSet<Bound> timestamps = ValueRanges.createUnbounded();

  /**
   * For each current column: the column of the table that it is or is an entry of, or one of the
   * constants.
   */
  private List<Integer> origins;

  private List<SqlType> types;

  /**
   * Whether an expression has used cells before UNPACK, so that cells of other times may matter.
   */
  private boolean hasInspectedCells;

  private boolean needsEveryRow = true;
  private boolean hasUnnest;
  private boolean hasUnpack;
  private boolean unpacksRowsDirectly;

  /**
   * Whether an operator may remove the newest sample within the time bounds, and keep an older one.
   */
  private boolean mayRemoveLatest;

  private boolean aggregatesOnlyLatest;

  ScanDeriver(TableLayout layout, QueryMeter meter) {
    this.meter = meter;
    this.layout = layout;
    types = layout.getColumnTypes();
    origins = new ArrayList<>(IntStream.range(0, types.size()).boxed().toList());
    for (int index = 0; index < layout.getFirstFamilyIndex(); index++) {
      rangesByKeyColumn.add(ValueRanges.createUnbounded());
    }
    if (layout.excludesIndex()) {
      ByteString prefix = MetricTables.INDEX_KEY_PREFIX;
      rangesByKeyColumn
          .get(TableLayout.KEY_INDEX)
          .remove(Range.closedOpen(new Bound(prefix), new Bound(RowKeys.getPrefixEnd(prefix))));
    }
  }

  /** Takes the next operator, which treats each row by itself. */
  void addOperator(Operator operator) {
    if (operator instanceof Project project) {
      origins = new ArrayList<>(Lists.transform(project.columns(), this::traceColumn));
    } else if (operator instanceof Filter filter) {
      filter.conditions().forEach(this::addCondition);
    } else if (operator instanceof Unnest unnest) {
      hasUnnest = true;
      hasInspectedCells |= usesCells(unnest.array());
      needsEveryRow &= unnest.isOuter() || !isNullWithoutCells(unnest.array());
      origins.addAll(List.of(COMPUTED, COMPUTED));
    } else {
      addUnpack();
    }
    types = operator.getOutputTypes(types);
  }

  /** Takes the last of the owners' operators. */
  void addAggregate(Operator.Aggregate aggregate) {
    aggregatesOnlyLatest =
        unpacksRowsDirectly
            && !hasUnnest
            && !mayRemoveLatest
            && aggregate.keys().stream().allMatch(this::usesOnlyKey)
            && aggregate.calls().stream().allMatch(this::selectsLatest);
  }

  private boolean selectsLatest(Expression.AggregateCall call) {
    if (call.function() == AggregateFunction.MAX_BY && call.argument() instanceof Call pair) {
      return hasOrigin(pair.arguments().get(1), CELL_TIMESTAMP);
    }
    return call.function() == AggregateFunction.MAX && hasOrigin(call.argument(), CELL_TIMESTAMP);
  }

  private boolean usesOnlyKey(Expression expression) {
    return expression.listNodes().stream()
        .noneMatch(
            node ->
                node instanceof Column column
                    && (origins.get(column.index()) < 0 || holdsCells(column.index())));
  }

  boolean isRowKey(Expression expression) {
    return hasOrigin(expression, TableLayout.KEY_INDEX);
  }

  TableScan createScan(
      CellBounds tableBounds, boolean isReversed, ColumnUsage usage, QueryMeter meter) {
    CellBounds bounds = restrictBounds(tableBounds);
    boolean needsOnlyLatest = aggregatesOnlyLatest;
    if (tableBounds.maxVersions() != Integer.MAX_VALUE) {
      needsOnlyLatest &= bounds.endMicros() == tableBounds.endMicros();
      // Newer cells that a condition removes still count as versions.
      bounds = tableBounds.restrictStart(bounds.startMicros());
    }
    List<KeyInterval> intervals =
        bounds.startMicros() < bounds.endMicros()
            ? KeyRanges.deriveIntervals(layout.getKeySchema(), rangesByKeyColumn, meter)
            : List.of();
    return new TableScan(
        layout,
        isReversed ? Lists.reverse(intervals) : intervals,
        isReversed,
        keyConditions,
        new KeySkipper(layout.getKeySchema(), rangesByKeyColumn, keyConditions),
        needsOnlyLatest ? bounds.restrictVersions(1) : bounds,
        usage,
        needsEveryRow,
        unpacksRowsDirectly && !usage.usesColumn(TableLayout.KEY_INDEX),
        needsOnlyLatest);
  }

  private CellBounds restrictBounds(CellBounds bounds) {
    if (timestamps.isEmpty()) {
      return bounds.restrictEnd(0);
    }
    Range<Bound> span = timestamps.span();
    return bounds
        .restrictStart(
            span.hasLowerBound()
                ? (Long) span.lowerEndpoint().value()
                    + (span.lowerBoundType() == BoundType.OPEN ? 1 : 0)
                : 0)
        .restrictEnd(
            span.hasUpperBound()
                ? (Long) span.upperEndpoint().value()
                    + (span.upperBoundType() == BoundType.OPEN ? 0 : 1)
                : Long.MAX_VALUE);
  }

  private int traceColumn(Expression expression) {
    ColumnPath path = ColumnPath.matchExpression(expression);
    if (path != null) {
      return origins.get(path.columnIndex());
    }
    hasInspectedCells |= usesCells(expression);
    return COMPUTED;
  }

  private void addCondition(Expression condition) {
    for (int index = 0; index < rangesByKeyColumn.size(); index++) {
      int origin = index;
      ValueRanges.restrictRanges(
          rangesByKeyColumn.get(index), condition, operand -> hasOrigin(operand, origin), meter);
    }
    ValueRanges.restrictRanges(
        timestamps, condition, operand -> hasOrigin(operand, CELL_TIMESTAMP), meter);
    hasInspectedCells |= usesCells(condition);
    if (usesOnlyKey(condition)) {
      keyConditions.add(
          condition.replaceNodes(
              node ->
                  node instanceof Column column
                      ? new Column(
                          column.type(),
                          origins.get(column.index()),
                          column.name(),
                          column.position())
                      : null));
    } else {
      List<Comparison> comparisons = Comparison.matchCondition(condition);
      mayRemoveLatest |=
          comparisons.isEmpty() || !hasOrigin(comparisons.get(0).operand(), CELL_TIMESTAMP);
    }
    Expression requiredValue =
        condition instanceof Call negation
                && negation.name().equals("NOT")
                && negation.arguments().get(0) instanceof Call test
                && test.name().equals("IS NULL")
            ? test.arguments().get(0)
            : condition;
    needsEveryRow &= !isNullWithoutCells(requiredValue);
  }

  private void addUnpack() {
    boolean unpacksOnlyCells =
        IntStream.range(0, types.size())
            .allMatch(index -> types.get(index).isTemporal() == holdsCells(index));
    needsEveryRow &= !unpacksOnlyCells;
    mayRemoveLatest |= hasUnpack;
    hasUnpack = true;
    unpacksRowsDirectly |= unpacksOnlyCells && !hasInspectedCells && !hasUnnest;
    origins.replaceAll(origin -> origin >= layout.getFirstFamilyIndex() ? COMPUTED : origin);
    origins.add(unpacksOnlyCells && !hasInspectedCells ? CELL_TIMESTAMP : COMPUTED);
  }

  private boolean hasOrigin(Expression expression, int origin) {
    return expression instanceof Column column && origins.get(column.index()) == origin;
  }

  private boolean holdsCells(int columnIndex) {
    return origins.get(columnIndex) >= layout.getFirstFamilyIndex();
  }

  private boolean usesCells(Expression expression) {
    return expression.listNodes().stream()
        .anyMatch(node -> node instanceof Column column && holdsCells(column.index()));
  }

  private boolean isNullWithoutCells(Expression expression) {
    ColumnPath path = ColumnPath.matchExpression(expression);
    if (path != null) {
      return holdsCells(path.columnIndex()) && expression.type().kind() != Kind.MAP;
    }
    return expression instanceof Call call
        && NULL_PROPAGATING_FUNCTIONS.contains(call.name())
        && isNullWithoutCells(call.arguments().get(0));
  }
}
