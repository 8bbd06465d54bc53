package io.froe.sql.plan;

import com.google.common.collect.ImmutableMap;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Constant;
import java.util.List;

/** The condition {@code operand operator value}, with one of {@code = < <= > >=} and a constant. */
public record Comparison(Expression operand, String operator, Object value) {
  private static final ImmutableMap<String, String> MIRRORED_OPERATORS =
      ImmutableMap.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  /** Returns comparisons of one operand that together equal {@code condition}, or none. */
  public static List<Comparison> matchCondition(Expression condition) {
    if (!(condition instanceof Call call)) {
      return List.of();
    }
    List<Expression> arguments = call.arguments();
    List<Object> values =
        arguments.stream()
            .map(argument -> argument instanceof Constant constant ? constant.value() : null)
            .toList();
    if (call.name().equals("BETWEEN") && values.get(1) != null && values.get(2) != null) {
      return List.of(
          new Comparison(arguments.get(0), ">=", values.get(1)),
          new Comparison(arguments.get(0), "<=", values.get(2)));
    }
    String mirroredOperator = MIRRORED_OPERATORS.get(call.name());
    if (mirroredOperator == null) {
      return List.of();
    }
    if (values.get(1) != null) {
      return List.of(new Comparison(arguments.get(0), call.name(), values.get(1)));
    }
    return values.get(0) == null
        ? List.of()
        : List.of(new Comparison(arguments.get(1), mirroredOperator, values.get(0)));
  }

  public boolean hasLowerBound() {
    return !operator.startsWith("<");
  }

  public boolean hasUpperBound() {
    return !operator.startsWith(">");
  }

  public boolean isInclusive() {
    return operator.endsWith("=");
  }
}
