package io.froe.sql.function;

import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One signature of a function, with its implementation. */
public record Overload(
    List<SqlType> parameterTypes, SqlType resultType, Implementation implementation) {
  /** Creates the evaluator of one call. */
  public interface Implementation {
    Evaluator compileCall(Evaluator[] arguments, QueryMeter meter);
  }

  /** Computes a result from arguments of which none is NULL. */
  interface StrictBody {
    @Nullable Object computeResult(Object[] values, QueryMeter meter);
  }

  /** A {@link StrictBody} of one argument. */
  interface UnaryBody<A> {
    @Nullable Object computeResult(A value);
  }

  /** A {@link StrictBody} of two arguments. */
  interface BinaryBody<A, B> {
    @Nullable Object computeResult(A first, B second);
  }

  /** Returns a function that is NULL if any argument is. */
  static Overload createStrict(List<SqlType> parameterTypes, SqlType resultType, StrictBody body) {
    return new Overload(
        parameterTypes,
        resultType,
        (arguments, meter) ->
            row -> {
              Object[] values = new Object[arguments.length];
              for (int index = 0; index < values.length; index++) {
                values[index] = arguments[index].evaluateRow(row);
                if (values[index] == null) {
                  return null;
                }
                meter.consumeValue(values[index]);
              }
              return body.computeResult(values, meter);
            });
  }

  @SuppressWarnings("unchecked") // The parameter type determines the class.
  static <A> Overload createUnary(SqlType parameterType, SqlType resultType, UnaryBody<A> body) {
    return new Overload(
        List.of(parameterType),
        resultType,
        (arguments, meter) ->
            row -> {
              Object value = arguments[0].evaluateRow(row);
              meter.consumeValue(value);
              return value == null ? null : body.computeResult((A) value);
            });
  }

  @SuppressWarnings("unchecked") // The parameter types determine the classes.
  static <A, B> Overload createBinary(
      SqlType firstType, SqlType secondType, SqlType resultType, BinaryBody<A, B> body) {
    return new Overload(
        List.of(firstType, secondType),
        resultType,
        (arguments, meter) ->
            row -> {
              Object first = arguments[0].evaluateRow(row);
              Object second = first == null ? null : arguments[1].evaluateRow(row);
              meter.consumeValue(first);
              return (first == null || second == null)
                  ? null
                  : body.computeResult((A) first, (B) second);
            });
  }

  /** Returns this overload, for a body that copies or converts its first argument. */
  Overload reserveArgumentCopies() {
    return new Overload(
        parameterTypes,
        resultType,
        (arguments, meter) -> {
          Evaluator[] meteredArguments = arguments.clone();
          meteredArguments[0] =
              row -> {
                Object value = arguments[0].evaluateRow(row);
                meter.reserveCopies(value);
                return value;
              };
          return implementation.compileCall(meteredArguments, meter);
        });
  }

  /** Returns the overload without the last parameter, which then has {@code value}. */
  Overload bindLastArgument(Object value) {
    return new Overload(
        parameterTypes.subList(0, parameterTypes.size() - 1),
        resultType,
        (arguments, meter) -> {
          Evaluator[] allArguments = Arrays.copyOf(arguments, arguments.length + 1);
          allArguments[arguments.length] = new Evaluator.Fixed(value);
          return implementation.compileCall(allArguments, meter);
        });
  }

  boolean acceptsArguments(List<SqlType> types) {
    return types.size() == parameterTypes.size()
        && IntStream.range(0, types.size())
            .allMatch(index -> types.get(index).canCoerceTo(parameterTypes.get(index)));
  }
}
