package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BOOL;
import static io.froe.sql.value.SqlType.FLOAT32;
import static io.froe.sql.value.SqlType.FLOAT64;
import static io.froe.sql.value.SqlType.INT64;

import com.google.common.primitives.Longs;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueOrder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Arithmetic. An overflow or a division by zero throws an {@link ArithmeticException}. */
final class MathFunctions {
  /** Beyond this, rounding changes no double, or makes every double zero. */
  private static final int MAX_ROUNDING_DIGITS = 400;

  private MathFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    addOperator(catalog, "+", Math::addExact, Double::sum);
    addOperator(catalog, "-", Math::subtractExact, (left, right) -> left - right);
    addOperator(catalog, "*", Math::multiplyExact, (left, right) -> left * right);
    addFloatOperator(catalog, "/", (left, right) -> left / checkDivisor(right));
    addFloatOperator(catalog, "POW", MathFunctions::computePower);
    addFloatOperator(catalog, "POWER", MathFunctions::computePower);
    catalog.addBinary(
        "SAFE_DIVIDE",
        FLOAT64,
        FLOAT64,
        FLOAT64,
        (Double left, Double right) ->
            right == 0 || isOverflow(left / right, left, right) ? null : left / right);
    catalog.addBinary(
        "DIV",
        INT64,
        INT64,
        INT64,
        (Long left, Long right) ->
            right == -1 ? Math.negateExact(left) : left / checkDivisor(right));
    catalog.addBinary(
        "MOD", INT64, INT64, INT64, (Long left, Long right) -> left % checkDivisor(right));
    addNumericFunction(catalog, "+", value -> value, value -> value);
    addNumericFunction(catalog, "-", Math::negateExact, value -> -value);
    addNumericFunction(catalog, "ABS", Math::absExact, Math::abs);
    addNumericFunction(catalog, "SIGN", Long::signum, value -> value == 0 ? 0 : Math.signum(value));
    addFloatFunction(catalog, "FLOOR", Math::floor);
    addFloatFunction(catalog, "CEIL", Math::ceil);
    addFloatFunction(catalog, "SQRT", Math::sqrt);
    addFloatFunction(catalog, "EXP", Math::exp);
    addFloatFunction(catalog, "LN", Math::log);
    addFloatFunction(catalog, "LOG10", Math::log10);
    addRounding(catalog, "ROUND", RoundingMode.HALF_UP);
    addRounding(catalog, "TRUNC", RoundingMode.DOWN);
    catalog.addUnary("IS_NAN", FLOAT64, BOOL, (Double value) -> value.isNaN());
    catalog.addUnary("IS_INF", FLOAT64, BOOL, (Double value) -> value.isInfinite());
    catalog.addGeneric("LEAST", types -> resolveExtremum(types, -1));
    catalog.addGeneric("GREATEST", types -> resolveExtremum(types, 1));
  }

  private static void addOperator(
      FunctionCatalog catalog,
      String name,
      LongBinaryOperator integerOperator,
      DoubleBinaryOperator floatOperator) {
    catalog.<Long, Long>addBinary(name, INT64, INT64, INT64, integerOperator::applyAsLong);
    addFloatOperator(catalog, name, floatOperator);
  }

  private static void addFloatOperator(
      FunctionCatalog catalog, String name, DoubleBinaryOperator operator) {
    catalog.addBinary(
        name,
        FLOAT64,
        FLOAT64,
        FLOAT64,
        (Double left, Double right) -> {
          double result = operator.applyAsDouble(left, right);
          if (isOverflow(result, left, right)) {
            throw new ArithmeticException("no finite result for " + left + " and " + right);
          }
          return result;
        });
  }

  private static void addNumericFunction(
      FunctionCatalog catalog,
      String name,
      LongUnaryOperator integerFunction,
      DoubleUnaryOperator floatFunction) {
    catalog.<Long>addUnary(name, INT64, INT64, integerFunction::applyAsLong);
    catalog.<Double>addUnary(name, FLOAT32, FLOAT32, floatFunction::applyAsDouble);
    addFloatFunction(catalog, name, floatFunction);
  }

  private static void addFloatFunction(
      FunctionCatalog catalog, String name, DoubleUnaryOperator function) {
    catalog.addUnary(
        name,
        FLOAT64,
        FLOAT64,
        (Double value) -> checkResult(function.applyAsDouble(value), value));
  }

  private static double checkResult(double result, double argument) {
    if (isOverflow(result, argument, 0)) {
      throw new ArithmeticException("no finite result for " + argument);
    }
    return result;
  }

  private static void addRounding(FunctionCatalog catalog, String name, RoundingMode mode) {
    catalog.addWithDefault(
        name,
        0L,
        Overload.createBinary(
            FLOAT64,
            INT64,
            FLOAT64,
            (Double value, Long digitCount) -> {
              int scale =
                  (int)
                      Longs.constrainToRange(digitCount, -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS);
              double result =
                  Double.isFinite(value)
                      ? new BigDecimal(value).setScale(scale, mode).doubleValue()
                      : value;
              return checkResult(result, value);
            }));
  }

  private static @Nullable Overload resolveExtremum(List<SqlType> types, int sign) {
    SqlType type = SqlType.findCommonType(types);
    if (type == null || !type.isScalar()) {
      return null;
    }
    return Overload.createStrict(
        Collections.nCopies(types.size(), type),
        type,
        (values, meter) -> {
          Object result = values[0];
          for (Object value : values) {
            if (ValueOrder.isNan(value)) {
              return value;
            }
            result = sign * ValueOrder.compareValues(value, result) > 0 ? value : result;
          }
          return result;
        });
  }

  /** {@link Math#pow} gives NaN in these two cases, and GoogleSQL 1. */
  private static double computePower(double base, double exponent) {
    return base == 1 || (base == -1 && Double.isInfinite(exponent)) ? 1 : Math.pow(base, exponent);
  }

  private static boolean isOverflow(double result, double left, double right) {
    return !Double.isFinite(result) && Double.isFinite(left) && Double.isFinite(right);
  }

  private static <T extends Number> T checkDivisor(T divisor) {
    if (divisor.doubleValue() == 0) {
      throw new ArithmeticException("division by zero");
    }
    return divisor;
  }
}
