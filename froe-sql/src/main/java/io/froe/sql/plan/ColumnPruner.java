package io.froe.sql.plan;

import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.plan.Operator.Aggregate;
import io.froe.sql.plan.Operator.Project;
import io.froe.sql.plan.Operator.Unpack;
import io.froe.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the parts of the source's columns on which the result depends. */
final class ColumnPruner {
  private ColumnPruner() {}

  /** Also replaces the unused columns of projections in {@code operators} with NULL. */
  static ColumnUsage pruneColumns(List<Operator> operators, List<SqlType> inputTypes) {
    ColumnUsage usage = new ColumnUsage();
    if (operators.isEmpty()) {
      IntStream.range(0, inputTypes.size()).forEach(usage::addColumn);
      return usage;
    }
    Operator operator = operators.get(0);
    ColumnUsage outputUsage =
        pruneColumns(operators.subList(1, operators.size()), operator.getOutputTypes(inputTypes));
    if (operator instanceof Project project) {
      operators.set(0, pruneProjection(project, outputUsage, usage));
      return usage;
    }
    operator.getExpressions().forEach(usage::addExpression);
    for (int index = 0; index < inputTypes.size() && !(operator instanceof Aggregate); index++) {
      // Every temporal column contributes timestamps to UNPACK.
      usage.addMapKeys(
          index,
          operator instanceof Unpack && inputTypes.get(index).isTemporal()
              ? null
              : outputUsage.findMapKeys(index));
    }
    return usage;
  }

  private static Project pruneProjection(
      Project project, ColumnUsage outputUsage, ColumnUsage inputUsage) {
    List<Expression> columns = new ArrayList<>(project.columns());
    for (int index = 0; index < columns.size(); index++) {
      Expression expression = columns.get(index);
      if (!outputUsage.usesColumn(index)) {
        columns.set(index, new Constant(expression.type(), null));
      } else if (expression instanceof Column column) {
        inputUsage.addMapKeys(column.index(), outputUsage.findMapKeys(index));
      } else {
        inputUsage.addExpression(expression);
      }
    }
    return new Project(columns);
  }
}
