package io.froe.sql.plan;

import com.google.protobuf.ByteString;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Expression.Constant;
import org.jspecify.annotations.Nullable;

/** A column, or the entry of a map column with a constant key. */
public record ColumnPath(int columnIndex, @Nullable ByteString mapKey) {
  /** Returns null if {@code expression} is not such a path. */
  public static @Nullable ColumnPath matchExpression(Expression expression) {
    if (expression instanceof Call call
        && call.name().equals("[]")
        && call.arguments().get(0) instanceof Column column
        && call.arguments().get(1) instanceof Constant key
        && key.value() instanceof ByteString mapKey) {
      return new ColumnPath(column.index(), mapKey);
    }
    return expression instanceof Column column ? new ColumnPath(column.index(), null) : null;
  }
}
