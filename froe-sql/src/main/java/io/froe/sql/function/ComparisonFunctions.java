package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BOOL;

import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import io.froe.sql.value.ValueOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Comparisons of scalars. NaN is neither equal to, below nor above any value. */
final class ComparisonFunctions {
  private ComparisonFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    addComparison(catalog, "=", order -> order == 0);
    addComparison(catalog, "!=", order -> order != 0);
    addComparison(catalog, "<", order -> order < 0);
    addComparison(catalog, "<=", order -> order <= 0);
    addComparison(catalog, ">", order -> order > 0);
    addComparison(catalog, ">=", order -> order >= 0);
    addPredicate(catalog, "BETWEEN", ComparisonFunctions::compileBetween);
    addPredicate(catalog, "IN", ComparisonFunctions::compileInList);
    catalog.addGeneric("IN UNNEST", ComparisonFunctions::resolveInArray);
  }

  /** Returns whether {@code left = right} is TRUE. */
  static boolean areEqual(@Nullable Object left, @Nullable Object right) {
    return left != null
        && right != null
        && !ValueOrder.isNan(left)
        && ValueOrder.compareValues(left, right) == 0;
  }

  private static void addPredicate(
      FunctionCatalog catalog, String name, Overload.Implementation implementation) {
    catalog.addGeneric(
        name,
        types -> {
          SqlType type = SqlType.findCommonType(types);
          return type == null || !type.isScalar()
              ? null
              : new Overload(Collections.nCopies(types.size(), type), BOOL, implementation);
        });
  }

  private static void addComparison(
      FunctionCatalog catalog, String name, IntPredicate acceptsOrder) {
    boolean acceptsNan = name.equals("!=");
    addPredicate(
        catalog,
        name,
        (arguments, meter) ->
            row -> {
              Object left = arguments[0].evaluateRow(row);
              Object right = arguments[1].evaluateRow(row);
              if (left == null || right == null) {
                return null;
              }
              meter.consumeValue(left);
              return (ValueOrder.isNan(left) || ValueOrder.isNan(right))
                  ? acceptsNan
                  : acceptsOrder.test(ValueOrder.compareValues(left, right));
            });
  }

  private static Evaluator compileBetween(Evaluator[] arguments, QueryMeter meter) {
    return row -> {
      Object value = arguments[0].evaluateRow(row);
      Object lowerBound = arguments[1].evaluateRow(row);
      Object upperBound = arguments[2].evaluateRow(row);
      meter.consumeValue(value);
      if (violatesOrder(lowerBound, value) || violatesOrder(value, upperBound)) {
        return false;
      }
      return (value == null || lowerBound == null || upperBound == null) ? null : true;
    };
  }

  /** Returns whether {@code left <= right} is FALSE. */
  private static boolean violatesOrder(@Nullable Object left, @Nullable Object right) {
    return left != null
        && right != null
        && (ValueOrder.isNan(left) || ValueOrder.compareValues(left, right) > 0);
  }

  private static Evaluator compileInList(Evaluator[] arguments, QueryMeter meter) {
    Evaluator[] elements = Arrays.copyOfRange(arguments, 1, arguments.length);
    Evaluator array = CollectionFunctions.compileList(elements, meter);
    boolean isFixed = Arrays.stream(elements).allMatch(Evaluator.Fixed.class::isInstance);
    return compileMembership(
        arguments[0],
        isFixed ? new Evaluator.Fixed(array.evaluateRow(new Object[0])) : array,
        meter);
  }

  private static @Nullable Overload resolveInArray(List<SqlType> types) {
    if (types.get(1).kind() != Kind.ARRAY) {
      return null;
    }
    SqlType type = SqlType.findCommonType(List.of(types.get(0), types.get(1).getElementType()));
    return type == null || !type.isScalar()
        ? null
        : new Overload(
            List.of(type, SqlType.createArray(type)),
            BOOL,
            (arguments, meter) -> compileMembership(arguments[0], arguments[1], meter));
  }

  private static Evaluator compileMembership(Evaluator operand, Evaluator array, QueryMeter meter) {
    if (array instanceof Evaluator.Fixed fixed) {
      meter.retainValue(fixed.value());
      Set<Object> members = collectMembers(fixed.value());
      return row -> testMembership(operand.evaluateRow(row), members);
    }
    return row -> {
      Object elements = array.evaluateRow(row);
      meter.consumeValue(elements);
      meter.allocateBytes(QueryMeter.estimateShallowBytes(elements));
      return testMembership(operand.evaluateRow(row), collectMembers(elements));
    };
  }

  private static Set<Object> collectMembers(@Nullable Object array) {
    Set<Object> members = new HashSet<>();
    if (array != null) {
      ((List<?>) array).forEach(element -> members.add(ValueOrder.normalizeValue(element)));
    }
    return members;
  }

  private static @Nullable Boolean testMembership(@Nullable Object value, Set<Object> members) {
    if (members.isEmpty()) {
      return false;
    }
    if (value != null
        && !ValueOrder.isNan(value)
        && members.contains(ValueOrder.normalizeValue(value))) {
      return true;
    }
    return (value == null || members.contains(null)) ? null : false;
  }
}
