package io.froe.sql.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Operator.Aggregate;
import io.froe.sql.plan.Operator.Filter;
import io.froe.sql.plan.Operator.Limit;
import io.froe.sql.plan.Operator.Project;
import io.froe.sql.plan.Operator.Sort;
import io.froe.sql.plan.Operator.Unpack;
import io.froe.sql.value.QueryMeter;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a query between the owners of its ranges and the merging server, and narrows its scan.
 */
public final class Planner {
  /** Bounds the growth of the expressions into which a projection is inlined. */
  private static final int MAX_INLINED_NODE_COUNT = 8;

  private Planner() {}

  public static QueryPlan planQuery(LogicalPlan query, QueryMeter meter) {
    TableLayout table = query.table();
    if (table == null) {
      return new QueryPlan(null, List.of(), query.operators(), query.columns());
    }
    List<Operator> operators = new ArrayList<>(query.operators());
    moveFilterBeforeProjection(operators);
    inlineProjection(operators);
    ColumnUsage usage = ColumnPruner.pruneColumns(operators, table.getColumnTypes());
    ScanDeriver deriver = new ScanDeriver(table, meter);
    List<Operator> ownerOperators = new ArrayList<>();
    boolean isReversed = false;
    int index = 0;
    for (; index < operators.size(); index++) {
      Operator operator = operators.get(index);
      if (operator instanceof Sort sort
          && sort.keys().size() == 1
          && deriver.isRowKey(sort.keys().get(0).column())) {
        isReversed = sort.keys().get(0).isDescending();
        continue;
      }
      ownerOperators.add(operator);
      if (operator instanceof Aggregate aggregate) {
        deriver.addAggregate(aggregate);
      }
      if (operator instanceof Aggregate || operator instanceof Sort || operator instanceof Limit) {
        break;
      }
      deriver.addOperator(operator);
    }
    return new QueryPlan(
        deriver.createScan(query.bounds(), isReversed, usage, meter),
        ownerOperators,
        operators.subList(index, operators.size()),
        query.columns());
  }

  /** Lets the first UNPACK apply an outer query's filter to its batches. */
  private static void moveFilterBeforeProjection(List<Operator> operators) {
    int index = findInlinableProjection(operators);
    if (index < 0 || !(operators.get(index + 1) instanceof Filter outerFilter)) {
      return;
    }
    Project project = (Project) operators.get(index);
    List<Expression> conditions =
        new ArrayList<>(
            Lists.transform(
                outerFilter.conditions(), condition -> inlineColumns(condition, project)));
    operators.remove(index + 1);
    if (operators.get(index - 1) instanceof Filter innerFilter) {
      conditions.addAll(0, innerFilter.conditions());
      operators.remove(--index);
    }
    operators.add(index, new Filter(conditions));
  }

  /** Lets the first UNPACK pass its batches to an outer query's aggregate. */
  private static void inlineProjection(List<Operator> operators) {
    int index = findInlinableProjection(operators);
    if (index < 0 || !(operators.get(index + 1) instanceof Aggregate aggregate)) {
      return;
    }
    Project project = (Project) operators.remove(index);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      calls.add(
          new AggregateCall(
              call.type(),
              call.function(),
              inlineColumns(call.argument(), project),
              call.isDistinct(),
              call.quantileCount(),
              call.position()));
    }
    operators.set(
        index,
        new Aggregate(
            aggregate.keys().stream().map(key -> inlineColumns(key, project)).toList(), calls));
  }

  /**
   * Returns the index of a small projection between the first UNPACK, or its filter, and another
   * operator; or -1.
   */
  private static int findInlinableProjection(List<Operator> operators) {
    int unpackIndex = Iterables.indexOf(operators, Unpack.class::isInstance);
    int index = unpackIndex + (operators.get(unpackIndex + 1) instanceof Filter ? 2 : 1);
    return unpackIndex >= 0
            && index + 1 < operators.size()
            && operators.get(index) instanceof Project project
            && project.columns().stream()
                .allMatch(column -> column.listNodes().size() <= MAX_INLINED_NODE_COUNT)
        ? index
        : -1;
  }

  private static Expression inlineColumns(Expression expression, Project project) {
    return expression.replaceNodes(
        node -> node instanceof Column column ? project.columns().get(column.index()) : null);
  }
}
