package io.froe.sql.analysis;

import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.plan.Operator.Aggregate;
import io.froe.sql.value.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rewrites the expressions of a grouped SELECT to use the output of its {@link Aggregate}. */
final class Grouping {
  private final List<Expression> keys;
  private final List<AggregateCall> calls = new ArrayList<>();
  private final Map<Expression, Integer> indexesByExpression = new HashMap<>();

  Grouping(List<Expression> keys) {
    this.keys = keys.stream().distinct().toList();
    this.keys.forEach(key -> indexesByExpression.put(key, indexesByExpression.size()));
  }

  Expression rewriteExpression(Expression expression) {
    return expression.replaceNodes(this::findReplacement);
  }

  /** Returns the operator for the expressions that were rewritten. */
  Aggregate createOperator() {
    return new Aggregate(keys, calls);
  }

  private @Nullable Expression findReplacement(Expression node) {
    if (node instanceof AggregateCall call
        && indexesByExpression.putIfAbsent(call, indexesByExpression.size()) == null) {
      calls.add(call);
    }
    Integer index = node instanceof Constant ? null : indexesByExpression.get(node);
    if (node instanceof Column column && index == null) {
      throw column
          .position()
          .createError("the column " + column.name() + " is neither grouped nor aggregated");
    }
    return index == null
        ? null
        : new Column(
            node.type(),
            index,
            node instanceof Column column ? column.name() : "",
            new Position(1, 1));
  }
}
