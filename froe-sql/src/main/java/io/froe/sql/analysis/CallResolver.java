package io.froe.sql.analysis;

import static io.froe.sql.value.SqlType.BYTES;
import static io.froe.sql.value.SqlType.FLOAT32;
import static io.froe.sql.value.SqlType.STRING;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.froe.sql.function.Casts;
import io.froe.sql.function.CollectionFunctions;
import io.froe.sql.function.FunctionCatalog;
import io.froe.sql.function.Overload;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.plan.ExpressionCompiler;
import io.froe.sql.value.Position;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates typed calls: it selects overloads, coerces arguments, and evaluates calls on constants.
 */
final class CallResolver {
  private static final int MAX_TYPE_NODE_COUNT = 200;

  /** Keeps the messages of a result within protobuf's recursion limit. */
  private static final int MAX_TYPE_DEPTH = 16;

  private static final int MAX_LISTED_TYPE_COUNT = 10;

  /** The previous dialect has no overloads of these for FLOAT32. */
  private static final ImmutableSet<String> WIDENING_FUNCTIONS =
      ImmutableSet.of("+", "-", "ABS", "SIGN");

  private final QueryMeter meter;
  private final boolean isPreviousDialect;

  CallResolver(QueryMeter meter, boolean isPreviousDialect) {
    this.meter = meter;
    this.isPreviousDialect = isPreviousDialect;
  }

  Expression resolveCall(String name, List<Expression> arguments, Position position) {
    return resolveCall(name, arguments, index -> false, position);
  }

  /** {@code isLiteral} takes the index of an argument. Only a literal is narrowed to FLOAT32. */
  Expression resolveCall(
      String name, List<Expression> arguments, IntPredicate isLiteral, Position position) {
    boolean hasFloat32 =
        !isPreviousDialect
            && arguments.stream()
                .map(Expression::type)
                .anyMatch(
                    type -> type.equals(FLOAT32) || type.equals(SqlType.createArray(FLOAT32)));
    List<SqlType> types = new ArrayList<>();
    for (Expression argument : arguments) {
      types.add(
          hasFloat32 && isLiteral.test(types.size())
              ? getLiteralType((Constant) argument)
              : getArgumentType(argument));
    }
    if (isPreviousDialect && WIDENING_FUNCTIONS.contains(name) && types.equals(List.of(FLOAT32))) {
      types.set(0, SqlType.FLOAT64);
    }
    Overload overload = FunctionCatalog.findOverload(name, types);
    if (overload == null) {
      throw createSignatureError(name, types, position);
    }
    List<Expression> coercedArguments = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      SqlType type = overload.parameterTypes().get(index);
      coercedArguments.add(
          type.equals(FLOAT32)
              ? castExpression(arguments.get(index), type, /* isSafe= */ false, position)
              : coerceExpression(arguments.get(index), type, name, position));
    }
    return createCall(name, overload, coercedArguments, position);
  }

  static QueryException createSignatureError(String name, List<SqlType> types, Position position) {
    String signatures =
        FunctionCatalog.getSignatures(name).stream()
            .map(CallResolver::formatTypes)
            .collect(Collectors.joining(" or "));
    String hint =
        types.contains(BYTES)
            ? "; decode BYTES with TO_INT64, TO_FLOAT64 or CAST(x AS STRING)"
            : "";
    return position.createError(
        name
            + " does not accept the arguments "
            + formatTypes(types)
            + (signatures.isEmpty() ? "" : ", expected " + signatures)
            + hint);
  }

  /** Converts {@code expression} implicitly; {@code context} names its use in an error. */
  Expression coerceExpression(
      Expression expression, SqlType type, String context, Position position) {
    SqlType sourceType = getArgumentType(expression);
    if (!sourceType.canCoerceTo(type)) {
      throw position.createError(context + " has the type " + sourceType + ", expected " + type);
    }
    if (sourceType.kind() != Kind.STRING_CONSTANT
        || !(((Constant) expression).value() instanceof String text)) {
      return castExpression(expression, type, false, position);
    }
    try {
      return new Constant(type, Casts.convertScalar(text, STRING, type));
    } catch (QueryException e) {
      throw position.createError(e.getMessage());
    }
  }

  /** Returns {@code expression} with a type that a column can have. */
  Expression convertToValue(Expression expression, Position position) {
    if (expression.type().isArgumentOnly()) {
      throw position.createError(
          expression.type() + " is supported only as an argument of a time function");
    }
    return castExpression(expression, expression.type().getDefaultType(), false, position);
  }

  Expression castExpression(
      Expression expression, SqlType type, boolean isSafe, Position position) {
    if (expression.type().equals(type)) {
      return expression;
    }
    if (expression.type().kind() == Kind.NULL) {
      return new Constant(checkType(type, position), null);
    }
    Overload overload = Casts.findCast(expression.type(), type, isSafe);
    if (overload == null) {
      throw createSignatureError("CAST to " + type, List.of(expression.type()), position);
    }
    return createCall(isSafe ? "SAFE_CAST" : "CAST", overload, List.of(expression), position);
  }

  Expression createStruct(List<String> names, List<Expression> values, Position position) {
    SqlType type =
        SqlType.createStruct(
            IntStream.range(0, names.size())
                .mapToObj(index -> new SqlType.Field(names.get(index), values.get(index).type()))
                .toList());
    return createCall(
        "STRUCT", CollectionFunctions.createStructConstructor(type), values, position);
  }

  Expression accessField(Expression struct, String name, Position position) {
    SqlType type = struct.type();
    int index =
        type.kind() == Kind.STRUCT
            ? Scope.findName(Lists.transform(type.fields(), SqlType.Field::name), name, position)
            : -1;
    if (index < 0) {
      throw position.createError(
          "the type "
              + type
              + " has no field "
              + name
              + (type.kind() == Kind.MAP
                  ? "; select a column of a family with ['" + name + "']"
                  : ""));
    }
    return accessField(struct, index, position);
  }

  Expression accessField(Expression struct, int index, Position position) {
    SqlType type = struct.type();
    // Calls with one name and type are equal.
    List<String> names = Lists.transform(type.fields(), SqlType.Field::name);
    String name = names.get(index);
    return createCall(
        "." + (name.isEmpty() || Collections.frequency(names, name) > 1 ? "$" + (index + 1) : name),
        CollectionFunctions.createFieldAccess(type, index),
        List.of(struct),
        position);
  }

  /** Evaluates an expression that uses no column. */
  @Nullable Object evaluateConstant(Expression expression) {
    return ExpressionCompiler.compileExpression(expression, meter).evaluateRow(new Object[0]);
  }

  static SqlType checkType(SqlType type, Position position) {
    if (countNodes(type, 0) > MAX_TYPE_NODE_COUNT) {
      throw position.createError(
          "the type exceeds maxTypeNodeCount="
              + MAX_TYPE_NODE_COUNT
              + " or maxTypeDepth="
              + MAX_TYPE_DEPTH);
    }
    return type;
  }

  private Expression createCall(
      String name, Overload overload, List<Expression> arguments, Position position) {
    checkType(overload.resultType(), position);
    Call call = new Call(name, overload, arguments, position);
    try {
      return arguments.stream().allMatch(Constant.class::isInstance)
          ? new Constant(call.type(), evaluateConstant(call))
          : call;
    } catch (QueryException e) {
      if (e.isEvaluationError()) {
        return call; // It may be in a branch that no row takes.
      }
      throw e;
    }
  }

  private static SqlType getArgumentType(Expression argument) {
    return argument instanceof Constant && argument.type().equals(STRING)
        ? SqlType.STRING_CONSTANT
        : argument.type();
  }

  private static SqlType getLiteralType(Constant literal) {
    if (literal.type().equals(SqlType.INT64)) {
      return SqlType.INT64_LITERAL;
    }
    return literal.value() instanceof Double number && Float.isFinite(number.floatValue())
        ? SqlType.FLOAT64_LITERAL
        : getArgumentType(literal);
  }

  private static String formatTypes(List<SqlType> types) {
    return types.stream()
        .limit(MAX_LISTED_TYPE_COUNT)
        .map(SqlType::toString)
        .collect(
            Collectors.joining(", ", "(", types.size() > MAX_LISTED_TYPE_COUNT ? ", ...)" : ")"));
  }

  private static int countNodes(SqlType type, int depth) {
    int count = depth > MAX_TYPE_DEPTH ? MAX_TYPE_NODE_COUNT : 1;
    for (SqlType.Field field : type.fields()) {
      count += countNodes(field.type(), depth + 1);
    }
    return count;
  }
}
