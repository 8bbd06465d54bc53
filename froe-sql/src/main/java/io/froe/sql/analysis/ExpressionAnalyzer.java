package io.froe.sql.analysis;

import static io.froe.sql.value.SqlType.BOOL;
import static io.froe.sql.value.SqlType.DATE;
import static io.froe.sql.value.SqlType.DATE_PART;
import static io.froe.sql.value.SqlType.INT64;
import static io.froe.sql.value.SqlType.TIMESTAMP;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.froe.sql.aggregate.AggregateFunction;
import io.froe.sql.function.Casts;
import io.froe.sql.function.DatePart;
import io.froe.sql.function.FunctionCatalog;
import io.froe.sql.function.ValueText;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.plan.Expression.Lambda;
import io.froe.sql.plan.Expression.Variable;
import io.froe.sql.syntax.Ast;
import io.froe.sql.value.Position;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the expressions of one query. */
final class ExpressionAnalyzer {
  /** Each use of an alias counts as its whole expression, and each {@code *} as its columns. */
  private static final int MAX_NODE_COUNT = 50_000;

  private static final int MAX_QUANTILE_COUNT = 10_000;
  private static final ImmutableMap<String, Integer> DATE_PART_INDEXES =
      ImmutableMap.of(
          "INTERVAL", 1, "EXTRACT", 1, "TIMESTAMP_TRUNC", 1, "DATE_TRUNC", 1, "TIMESTAMP_DIFF", 2);

  private final Bindings bindings;
  private final QueryMeter meter;
  private final CallResolver calls;
  private int nodeCount;
  private int lambdaDepth;

  ExpressionAnalyzer(Bindings bindings, QueryMeter meter) {
    this.bindings = bindings;
    this.meter = meter;
    calls = new CallResolver(meter, bindings.isPreviousDialect());
  }

  /** Returns an expression, possibly with aggregates, whose type a column can have. */
  Expression analyzeValue(Ast.Node node, Scope scope) {
    return calls.convertToValue(analyzeNode(node, scope), node.position());
  }

  /** Returns the operands of a conjunction in {@code clause}. */
  List<Expression> analyzeConditions(Ast.@Nullable Node node, Scope scope, String clause) {
    List<Expression> conditions = new ArrayList<>();
    if (node instanceof Ast.Call call && call.name().equals("AND")) {
      call.arguments()
          .forEach(argument -> conditions.addAll(analyzeConditions(argument, scope, clause)));
    } else if (node != null) {
      conditions.add(
          calls.coerceExpression(
              analyzeNode(node, scope), BOOL, "the condition of " + clause, node.position()));
    }
    return conditions;
  }

  @Nullable Object evaluateConstant(Ast.Node node, SqlType type, String context) {
    return calls.evaluateConstant(
        refuseAggregates(
            calls.coerceExpression(analyzeNode(node, Scope.EMPTY), type, context, node.position()),
            context));
  }

  /**
   * Evaluates an integer in {@code [min, max]}. Without parameter values, NULL gives {@code min}.
   */
  long evaluateCount(Ast.Node node, String context, long min, long max) {
    Long count = (Long) evaluateConstant(node, INT64, context);
    if (count == null ? bindings.hasValues() : count < min || count > max) {
      throw node.position()
          .createError(
              context
                  + " is "
                  + ValueText.formatLiteral(INT64, count)
                  + ", expected "
                  + min
                  + (max == Long.MAX_VALUE ? " or more" : " to " + max));
    }
    return count == null ? min : count;
  }

  static Expression refuseAggregates(Expression expression, String context) {
    for (Expression node : expression.listNodes()) {
      if (node instanceof AggregateCall call) {
        throw call.position()
            .createError(
                "the aggregate function " + call.function() + " is not allowed in " + context);
      }
    }
    return expression;
  }

  Expression accessField(Expression struct, int index, Position position) {
    return countUse(calls.accessField(struct, index, position), position);
  }

  /** Counts one more use of {@code expression}. */
  Expression countUse(Expression expression, Position position) {
    int addedCount = expression.listNodes().size();
    nodeCount += addedCount;
    meter.retainBytes((long) QueryMeter.OBJECT_BYTES * addedCount);
    if (nodeCount > MAX_NODE_COUNT) {
      throw position.createError(
          "the query, with its aliases expanded, exceeds maxNodeCount=" + MAX_NODE_COUNT);
    }
    return expression;
  }

  private Expression analyzeNode(Ast.Node node, Scope scope) {
    Position position = node.position();
    if (node instanceof Ast.Literal literal) {
      return new Constant(CallResolver.checkType(literal.type(), position), literal.value());
    }
    if (node instanceof Ast.Parameter parameter) {
      Constant value = bindings.parameters().get(Ascii.toLowerCase(parameter.name()));
      if (value == null) {
        throw position.createError("the request has no parameter @" + parameter.name());
      }
      meter.retainValue(value.value());
      return value;
    }
    if (node instanceof Ast.Name name) {
      Constant currentTime =
          scope.findSymbol(name.name(), position) == null ? findCurrentTime(name.name()) : null;
      return currentTime != null
          ? currentTime
          : countUse(scope.resolveName(name.name(), position), position);
    }
    if (node instanceof Ast.FieldAccess access) {
      return analyzeFieldAccess(access, scope);
    }
    if (node instanceof Ast.Cast cast) {
      return calls.castExpression(
          analyzeNode(cast.operand(), scope), cast.type(), cast.isSafe(), position);
    }
    if (node instanceof Ast.Struct struct) {
      List<Expression> values = new ArrayList<>();
      struct.fields().forEach(field -> values.add(analyzeValue(field.expression(), scope)));
      return calls.createStruct(
          Lists.transform(struct.fields(), Ast.SelectItem::getName), values, position);
    }
    if (node instanceof Ast.Call call) {
      return analyzeCall(call, scope);
    }
    throw position.createError(
        node instanceof Ast.Star
            ? "* is an argument only of COUNT"
            : "a lambda is the second argument only of ARRAY_FILTER and ARRAY_TRANSFORM");
  }

  private Expression analyzeFieldAccess(Ast.FieldAccess access, Scope scope) {
    if (access.operand() instanceof Ast.Name name) {
      Scope.Symbol symbol = scope.findSymbol(name.name(), name.position());
      Scope source = scope.selectSource(name.name());
      if (!source.symbols().isEmpty()
          && (symbol == null || symbol.expression().type().kind() != Kind.STRUCT)) {
        return source.resolveName(access.name(), access.position());
      }
    }
    return calls.accessField(
        analyzeNode(access.operand(), scope), access.name(), access.position());
  }

  private Expression analyzeCall(Ast.Call call, Scope scope) {
    AggregateFunction aggregate = Enums.getIfPresent(AggregateFunction.class, call.name()).orNull();
    if (aggregate != null) {
      return analyzeAggregate(aggregate, call, scope.preferColumns());
    }
    Constant currentTime = findCurrentTime(call.name());
    if (currentTime != null && call.arguments().isEmpty()) {
      return currentTime;
    }
    if (currentTime == null && !FunctionCatalog.getNames().contains(call.name())) {
      throw call.position()
          .createError(
              "the function " + call.name() + " is not supported; docs/sql.md lists the functions");
    }
    if (call.isDistinct()) {
      throw call.position().createError("DISTINCT needs an aggregate function, not " + call.name());
    }
    if (call.name().equals("ARRAY_FILTER") || call.name().equals("ARRAY_TRANSFORM")) {
      return analyzeIteration(call, scope);
    }
    // The elements of an array of literals adapt to the operand, as those of a list do.
    if (!bindings.isPreviousDialect()
        && call.name().equals("IN UNNEST")
        && call.arguments().get(1) instanceof Ast.Call array
        && array.name().equals("ARRAY")
        && !array.arguments().isEmpty()
        && array.arguments().stream().allMatch(ExpressionAnalyzer::isLiteral)) {
      List<Ast.Node> operands = new ArrayList<>(array.arguments());
      operands.add(0, call.arguments().get(0));
      return analyzeCall(
          new Ast.Call(call.position(), "IN", operands, /* isDistinct= */ false), scope);
    }
    List<Expression> arguments = new ArrayList<>();
    for (Ast.Node argument : call.arguments()) {
      arguments.add(
          Objects.equals(DATE_PART_INDEXES.get(call.name()), arguments.size())
              ? analyzeDatePart(argument)
              : analyzeNode(argument, scope));
    }
    if (call.name().equals("CURRENT_DATE") && arguments.size() == 1) {
      arguments.add(0, new Constant(TIMESTAMP, bindings.currentMicros()));
      return calls.resolveCall("DATE", arguments, call.position());
    }
    return calls.resolveCall(
        call.name(),
        arguments,
        index -> isLiteral(call.arguments().get(index)) && arguments.get(index) instanceof Constant,
        call.position());
  }

  /** A sign belongs to its literal. */
  private static boolean isLiteral(Ast.Node node) {
    return node instanceof Ast.Literal
        || (node instanceof Ast.Call call
            && (call.name().equals("+") || call.name().equals("-"))
            && call.arguments().size() == 1
            && isLiteral(call.arguments().get(0)));
  }

  private Expression analyzeIteration(Ast.Call call, Scope scope) {
    Expression array =
        call.arguments().size() == 2 ? analyzeValue(call.arguments().get(0), scope) : null;
    if (array == null
        || array.type().kind() != Kind.ARRAY
        || !(call.arguments().get(1) instanceof Ast.Lambda lambda)) {
      throw call.position()
          .createError(call.name() + " needs an array and a lambda, such as e -> e > 0");
    }
    List<Scope.Symbol> parameters = new ArrayList<>();
    for (String name : lambda.parameters()) {
      parameters.add(
          new Scope.Symbol(
              "",
              name,
              new Variable(
                  parameters.isEmpty() ? array.type().getElementType() : INT64,
                  lambdaDepth,
                  parameters.size())));
    }
    lambdaDepth++;
    Expression body =
        refuseAggregates(analyzeValue(lambda.body(), new Scope(parameters, scope)), "a lambda");
    lambdaDepth--;
    return calls.resolveCall(
        call.name(), List.of(array, new Lambda(lambdaDepth, body)), call.position());
  }

  private Expression analyzeAggregate(AggregateFunction function, Ast.Call call, Scope scope) {
    List<Ast.Node> nodes = call.arguments();
    boolean hasQuantiles = function == AggregateFunction.APPROX_QUANTILES;
    int expectedCount = hasQuantiles || function.hasOrderingArgument() ? 2 : 1;
    if (nodes.size() != expectedCount) {
      throw call.position()
          .createError(function + " has " + nodes.size() + " arguments, expected " + expectedCount);
    }
    Expression argument =
        function == AggregateFunction.COUNT && nodes.get(0) instanceof Ast.Star
            ? new Constant(INT64, 1L)
            : analyzeValue(nodes.get(0), scope);
    if (function.hasOrderingArgument()) {
      argument =
          calls.createStruct(
              List.of("", ""),
              List.of(argument, analyzeValue(nodes.get(1), scope)),
              call.position());
    }
    SqlType resultType = function.findResultType(argument.type());
    if (resultType == null || (call.isDistinct() && !argument.type().isScalar())) {
      throw CallResolver.createSignatureError(
          function + (call.isDistinct() ? " with DISTINCT" : ""),
          List.of(argument.type()),
          call.position());
    }
    int quantileCount =
        hasQuantiles
            ? (int) evaluateCount(nodes.get(1), "the number of quantiles", 1, MAX_QUANTILE_COUNT)
            : 0;
    return new AggregateCall(
        resultType,
        function,
        refuseAggregates(argument, "another aggregate; use a subquery"),
        call.isDistinct(),
        quantileCount,
        call.position());
  }

  private static Constant analyzeDatePart(Ast.Node node) {
    DatePart part =
        node instanceof Ast.Name name
            ? Enums.getIfPresent(DatePart.class, Ascii.toUpperCase(name.name())).orNull()
            : null;
    if (part == null) {
      throw node.position()
          .createError(
              "the date part is unknown, expected one of " + EnumSet.allOf(DatePart.class));
    }
    return new Constant(DATE_PART, part);
  }

  private @Nullable Constant findCurrentTime(String functionName) {
    return switch (Ascii.toUpperCase(functionName)) {
      case "CURRENT_TIMESTAMP" -> new Constant(TIMESTAMP, bindings.currentMicros());
      case "CURRENT_DATE" ->
          new Constant(DATE, Casts.convertScalar(bindings.currentMicros(), TIMESTAMP, DATE));
      default -> null;
    };
  }
}
