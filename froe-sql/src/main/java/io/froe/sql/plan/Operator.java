package io.froe.sql.plan;

import static io.froe.sql.value.SqlType.INT64;
import static io.froe.sql.value.SqlType.TIMESTAMP;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.value.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** One step of a query. A query has one source, so its operators form a list. */
public sealed interface Operator {
  /** Returns the expressions that the operator evaluates on its input rows. */
  default List<Expression> getExpressions() {
    return List.of();
  }

  default List<SqlType> getOutputTypes(List<SqlType> inputTypes) {
    return inputTypes;
  }

  /** Passes the rows for which all conditions are TRUE. */
  record Filter(List<Expression> conditions) implements Operator {
    @Override
    public List<Expression> getExpressions() {
      return conditions;
    }
  }

  /** Computes new columns. */
  record Project(List<Expression> columns) implements Operator {
    @Override
    public List<Expression> getExpressions() {
      return columns;
    }

    @Override
    public List<SqlType> getOutputTypes(List<SqlType> inputTypes) {
      return Lists.transform(columns, Expression::type);
    }
  }

  /**
   * Appends each element of an array and its offset. If {@code isOuter}, an empty array gives
   * NULLs.
   */
  record Unnest(Expression array, boolean isOuter) implements Operator {
    @Override
    public List<Expression> getExpressions() {
      return List.of(array);
    }

    @Override
    public List<SqlType> getOutputTypes(List<SqlType> inputTypes) {
      return Stream.concat(inputTypes.stream(), Stream.of(array.type().getElementType(), INT64))
          .toList();
    }
  }

  /** Emits a row for each timestamp of the temporal columns, and appends that timestamp. */
  record Unpack() implements Operator {
    @Override
    public List<SqlType> getOutputTypes(List<SqlType> inputTypes) {
      return Stream.concat(inputTypes.stream().map(Unpack::unpackType), Stream.of(TIMESTAMP))
          .toList();
    }

    private static SqlType unpackType(SqlType type) {
      if (!type.isTemporal()) {
        return type;
      }
      return type.isHistory()
          ? type.getValueType()
          : SqlType.createMap(type.getValueType().getValueType());
    }
  }

  /** Emits the keys and then the aggregates of each group. */
  record Aggregate(List<Expression> keys, List<AggregateCall> calls) implements Operator {
    @Override
    public List<Expression> getExpressions() {
      return ImmutableList.copyOf(Iterables.concat(keys, calls));
    }

    @Override
    public List<SqlType> getOutputTypes(List<SqlType> inputTypes) {
      return Lists.transform(getExpressions(), Expression::type);
    }
  }

  /** Emits the first {@code maxRowCount} rows in the order of {@code keys}. */
  record Sort(List<SortKey> keys, long maxRowCount) implements Operator {
    @Override
    public List<Expression> getExpressions() {
      return Lists.transform(keys, SortKey::column);
    }
  }

  /** A key of a {@link Sort}. */
  record SortKey(Column column, boolean isDescending, boolean hasNullsFirst) {}

  /** Passes the rows whose index is in {@code [startIndex, endIndex)}. */
  record Limit(long startIndex, long endIndex) implements Operator {}
}
