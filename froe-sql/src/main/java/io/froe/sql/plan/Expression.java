package io.froe.sql.plan;

import io.froe.sql.aggregate.AggregateFunction;
import io.froe.sql.function.Overload;
import io.froe.sql.value.Position;
import io.froe.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A typed expression. Equality ignores positions, so that it can match the keys of GROUP BY. */
public sealed interface Expression {
  SqlType type();

  default List<Expression> getChildren() {
    return List.of();
  }

  /** Returns this expression and all within it. */
  default List<Expression> listNodes() {
    List<Expression> nodes = new ArrayList<>(List.of(this));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).getChildren());
    }
    return nodes;
  }

  /** Replaces the outermost nodes for which {@code replacer} does not return null. */
  default Expression replaceNodes(Function<Expression, @Nullable Expression> replacer) {
    Expression replacement = replacer.apply(this);
    if (replacement != null) {
      return replacement;
    }
    if (this instanceof Call call) {
      List<Expression> arguments = new ArrayList<>(call.arguments);
      arguments.replaceAll(argument -> argument.replaceNodes(replacer));
      return new Call(call.name, call.overload, arguments, call.position);
    }
    return this instanceof Lambda lambda
        ? new Lambda(lambda.depth, lambda.body.replaceNodes(replacer))
        : this;
  }

  /** A literal, a parameter, or a call on those. */
  record Constant(SqlType type, @Nullable Object value) implements Expression {}

  /** A column of the input row. */
  record Column(SqlType type, int index, String name, Position position) implements Expression {
    @Override
    public boolean equals(Object other) {
      return other instanceof Column column && index == column.index;
    }

    @Override
    public int hashCode() {
      return index;
    }
  }

  /** A scalar function or an operator. */
  record Call(String name, Overload overload, List<Expression> arguments, Position position)
      implements Expression {
    @Override
    public SqlType type() {
      return overload.resultType();
    }

    @Override
    public List<Expression> getChildren() {
      return arguments;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Call call
          && name.equals(call.name)
          && type().equals(call.type())
          && arguments.equals(call.arguments);
    }

    @Override
    public int hashCode() {
      return Objects.hash(name, arguments);
    }
  }

  /** A lambda within {@code depth} others. It has the type of its result. */
  record Lambda(int depth, Expression body) implements Expression {
    @Override
    public SqlType type() {
      return body.type();
    }

    @Override
    public List<Expression> getChildren() {
      return List.of(body);
    }
  }

  /** A parameter of the nearest enclosing lambda that has {@code depth}. */
  record Variable(SqlType type, int depth, int index) implements Expression {}

  /** An aggregate function; {@code quantileCount} is 0 except for APPROX_QUANTILES. */
  record AggregateCall(
      SqlType type,
      AggregateFunction function,
      Expression argument,
      boolean isDistinct,
      int quantileCount,
      Position position)
      implements Expression {
    @Override
    public List<Expression> getChildren() {
      return List.of(argument);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof AggregateCall call
          && function == call.function
          && argument.equals(call.argument)
          && isDistinct == call.isDistinct
          && quantileCount == call.quantileCount;
    }

    @Override
    public int hashCode() {
      return Objects.hash(function.name(), argument);
    }
  }
}
