package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BOOL;

import io.froe.sql.value.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three-valued logic and conditional expressions, which evaluate only the arguments that they need.
 */
final class LogicFunctions {
  private LogicFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    catalog.addGeneric("AND", types -> createConnective(types.size(), false));
    catalog.addGeneric("OR", types -> createConnective(types.size(), true));
    catalog.addUnary("NOT", BOOL, BOOL, (Boolean value) -> !value);
    catalog.addGeneric("IS NULL", types -> createIdentityTest(types.get(0).getDefaultType(), null));
    catalog.addOverload("IS TRUE", createIdentityTest(BOOL, true));
    catalog.addOverload("IS FALSE", createIdentityTest(BOOL, false));
    catalog.addGeneric("IF", types -> types.size() == 3 ? resolveCase(types, false) : null);
    catalog.addGeneric("CASE WHEN", types -> resolveCase(types, false));
    catalog.addGeneric("CASE", types -> resolveCase(types, true));
    catalog.addGeneric("COALESCE", LogicFunctions::resolveCoalesce);
    catalog.addGeneric("IFNULL", types -> types.size() == 2 ? resolveCoalesce(types) : null);
    catalog.addGeneric("NULLIF", LogicFunctions::resolveNullIf);
  }

  private static Overload createConnective(int argumentCount, boolean decisiveValue) {
    return new Overload(
        Collections.nCopies(argumentCount, BOOL),
        BOOL,
        (arguments, meter) ->
            row -> {
              boolean hasNull = false;
              for (Evaluator argument : arguments) {
                Object value = argument.evaluateRow(row);
                if (value == null) {
                  hasNull = true;
                } else if ((boolean) value == decisiveValue) {
                  return value;
                }
              }
              return hasNull ? null : !decisiveValue;
            });
  }

  private static Overload createIdentityTest(SqlType type, @Nullable Boolean expectedValue) {
    return new Overload(
        List.of(type),
        BOOL,
        (arguments, meter) -> row -> Objects.equals(expectedValue, arguments[0].evaluateRow(row)));
  }

  /**
   * The arguments are the optional subject, pairs of condition and result, and the default result.
   */
  private static @Nullable Overload resolveCase(List<SqlType> types, boolean hasSubject) {
    int firstIndex = hasSubject ? 1 : 0;
    int lastIndex = types.size() - 1;
    IntPredicate isResult = index -> index == lastIndex || (index - firstIndex) % 2 == 1;
    SqlType resultType =
        SqlType.findCommonType(
            IntStream.range(0, types.size()).filter(isResult).mapToObj(types::get).toList());
    SqlType conditionType =
        hasSubject
            ? SqlType.findCommonType(
                IntStream.range(0, types.size())
                    .filter(isResult.negate())
                    .mapToObj(types::get)
                    .toList())
            : BOOL;
    if (resultType == null || conditionType == null || !conditionType.isScalar()) {
      return null;
    }
    return new Overload(
        IntStream.range(0, types.size())
            .mapToObj(index -> isResult.test(index) ? resultType : conditionType)
            .toList(),
        resultType,
        (arguments, meter) ->
            row -> {
              Object subject = hasSubject ? arguments[0].evaluateRow(row) : (Object) true;
              for (int index = firstIndex; index < lastIndex; index += 2) {
                meter.consumeValue(subject);
                if (ComparisonFunctions.areEqual(subject, arguments[index].evaluateRow(row))) {
                  return arguments[index + 1].evaluateRow(row);
                }
              }
              return arguments[lastIndex].evaluateRow(row);
            });
  }

  private static @Nullable Overload resolveCoalesce(List<SqlType> types) {
    SqlType type = SqlType.findCommonType(types);
    if (type == null) {
      return null;
    }
    return new Overload(
        Collections.nCopies(types.size(), type),
        type,
        (arguments, meter) ->
            row -> {
              for (Evaluator argument : arguments) {
                Object value = argument.evaluateRow(row);
                if (value != null) {
                  return value;
                }
              }
              return null;
            });
  }

  private static @Nullable Overload resolveNullIf(List<SqlType> types) {
    SqlType type = SqlType.findCommonType(types);
    if (type == null || !type.isScalar()) {
      return null;
    }
    return new Overload(
        List.of(type, type),
        type,
        (arguments, meter) ->
            row -> {
              Object value = arguments[0].evaluateRow(row);
              meter.consumeValue(value);
              return ComparisonFunctions.areEqual(value, arguments[1].evaluateRow(row))
                  ? null
                  : value;
            });
  }
}
