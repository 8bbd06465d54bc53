package io.froe.sql.execution;

import static io.froe.sql.value.SqlType.FLOAT64;
import static io.froe.sql.value.SqlType.INT64;

import io.froe.sql.plan.ColumnPath;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression over the output of UNPACK whose values are the words of one history, as longs or as
 * doubles.
 */
record NumericSeries(ColumnPath path, boolean isFloat) {
  /** Returns null if {@code expression} has another form. */
  static @Nullable NumericSeries matchExpression(Expression expression, List<SqlType> inputTypes) {
    Expression operand =
        expression instanceof Call call
                && (call.name().equals("TO_FLOAT64") || call.name().equals("TO_INT64"))
            ? call.arguments().get(0)
            : expression;
    ColumnPath path = ColumnPath.matchExpression(operand);
    boolean isNumeric = expression.type().equals(INT64) || expression.type().equals(FLOAT64);
    return isNumeric
            && path != null
            && path.columnIndex() < inputTypes.size()
            && inputTypes.get(path.columnIndex()).isTemporal()
            && inputTypes.get(path.columnIndex()).isHistory() == (path.mapKey() == null)
        ? new NumericSeries(path, expression.type().isFloat())
        : null;
  }
}
