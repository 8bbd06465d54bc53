package io.froe.sql.plan;

import com.google.common.collect.Iterables;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Operator.Aggregate;
import io.froe.sql.plan.Operator.Filter;
import io.froe.sql.plan.Operator.Limit;
import io.froe.sql.plan.Operator.Project;
import io.froe.sql.plan.Operator.Sort;
import io.froe.sql.value.QueryMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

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
    inlineProjection(operators);
    ColumnUsage usage = ColumnPruner.pruneColumns(operators, table.getColumnTypes());
    ScanDeriver deriver = new ScanDeriver(table);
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

  /**
   * Removes a small projection before the first aggregate, so that UNPACK can pass batches to it.
   */
  private static void inlineProjection(List<Operator> operators) {
    int aggregateIndex = Iterables.indexOf(operators, Aggregate.class::isInstance);
    int projectIndex =
        aggregateIndex
            - (aggregateIndex > 0 && operators.get(aggregateIndex - 1) instanceof Filter ? 2 : 1);
    if (projectIndex < 0
        || !(operators.get(projectIndex) instanceof Project project)
        || project.columns().stream()
            .anyMatch(column -> column.listNodes().size() > MAX_INLINED_NODE_COUNT)) {
      return;
    }
    UnaryOperator<Expression> inliner =
        expression ->
            expression.replaceNodes(
                node ->
                    node instanceof Column column ? project.columns().get(column.index()) : null);
    List<Expression> conditions = new ArrayList<>();
    int startIndex = projectIndex;
    if (projectIndex > 0 && operators.get(projectIndex - 1) instanceof Filter filter) {
      conditions.addAll(filter.conditions());
      startIndex--;
    }
    if (operators.get(projectIndex + 1) instanceof Filter filter) {
      filter.conditions().stream().map(inliner).forEach(conditions::add);
    }
    Aggregate aggregate = (Aggregate) operators.get(aggregateIndex);
    operators.set(
        aggregateIndex,
        new Aggregate(
            aggregate.keys().stream().map(inliner).toList(),
            aggregate.calls().stream()
                .map(
                    call ->
                        new AggregateCall(
                            call.type(),
                            call.function(),
                            inliner.apply(call.argument()),
                            call.isDistinct(),
                            call.quantileCount(),
                            call.position()))
                .toList()));
    operators.subList(startIndex, aggregateIndex).clear();
    if (!conditions.isEmpty()) {
      operators.add(startIndex, new Filter(conditions));
    }
  }
}
