package io.froe.sql.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeys;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.ValueOrder;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives, from a condition, a superset of the values that one column can have while it is TRUE.
 */
final class ValueRanges {
  /** A Long, or the bytes of a BYTES or STRING value. */
  record Bound(Object value) implements Comparable<Bound> {
    @Override
    public int compareTo(Bound other) {
      return ValueOrder.compareValues(value, other.value);
    }
  }

  private static final long STEPS_PER_RANGE = 8;
  private static final long BYTES_PER_RANGE = 3L * QueryMeter.OBJECT_BYTES;

  private ValueRanges() {}

  static RangeSet<Bound> createUnbounded() {
    return TreeRangeSet.create(List.of(Range.<Bound>all()));
  }

  /** Removes from {@code ranges} the values that {@code condition} excludes. */
  static void restrictRanges(
      RangeSet<Bound> ranges,
      Expression condition,
      Predicate<Expression> isColumn,
      QueryMeter meter) {
    meter.consumeSteps(1);
    if (condition instanceof Constant constant && !Objects.equals(constant.value(), true)) {
      ranges.clear();
    }
    if (!(condition instanceof Call call)) {
      return;
    }
    List<Expression> arguments = call.arguments();
    if (call.name().equals("AND")) {
      arguments.forEach(argument -> restrictRanges(ranges, argument, isColumn, meter));
    } else if (call.name().equals("OR")) {
      RangeSet<Bound> union = TreeRangeSet.create();
      for (Expression argument : arguments) {
        RangeSet<Bound> alternative = createUnbounded();
        restrictRanges(alternative, argument, isColumn, meter);
        int previousCount = union.asRanges().size();
        meter.consumeSteps(STEPS_PER_RANGE * alternative.asRanges().size());
        union.addAll(alternative);
        meter.retainBytes(BYTES_PER_RANGE * (union.asRanges().size() - previousCount));
      }
      intersectRanges(ranges, union, meter);
      meter.retainBytes(-BYTES_PER_RANGE * union.asRanges().size());
    } else if (isColumn.test(arguments.get(0))
        && arguments.stream().skip(1).allMatch(Constant.class::isInstance)) {
      intersectRanges(
          ranges,
          findMatches(
              call.name(),
              arguments.stream().skip(1).map(argument -> ((Constant) argument).value())),
          meter);
    }
    for (Comparison comparison : Comparison.matchCondition(call)) {
      if (isColumn.test(comparison.operand())) {
        BoundType excludedType = comparison.isInclusive() ? BoundType.OPEN : BoundType.CLOSED;
        if (comparison.hasLowerBound()) {
          ranges.remove(Range.upTo(createBound(comparison.value()), excludedType));
        }
        if (comparison.hasUpperBound()) {
          ranges.remove(Range.downTo(createBound(comparison.value()), excludedType));
        }
      }
    }
  }

  private static void intersectRanges(
      RangeSet<Bound> ranges, RangeSet<Bound> other, QueryMeter meter) {
    meter.consumeSteps(STEPS_PER_RANGE * other.asRanges().size());
    ranges.removeAll(other.complement());
  }

  private static RangeSet<Bound> findMatches(String functionName, Stream<?> operands) {
    Stream<?> values = operands.filter(Objects::nonNull);
    return switch (functionName) {
      case "IN" ->
          TreeRangeSet.create(values.map(value -> Range.singleton(createBound(value))).toList());
      case "IN UNNEST" -> findMatches("IN", values.flatMap(array -> ((List<?>) array).stream()));
      case "STARTS_WITH", "LIKE" ->
          TreeRangeSet.create(
              values
                  .map(
                      value ->
                          createPrefixRange(
                              (ByteString) createBound(value).value, functionName.equals("LIKE")))
                  .toList());
      default -> createUnbounded();
    };
  }

  private static Range<Bound> createPrefixRange(ByteString operand, boolean isPattern) {
    int wildcardIndex =
        isPattern ? CharMatcher.anyOf("%_\\").indexIn(operand.toString(ISO_8859_1)) : -1;
    ByteString prefix = wildcardIndex < 0 ? operand : operand.substring(0, wildcardIndex);
    ByteString end = RowKeys.getPrefixEnd(prefix);
    return end.isEmpty()
        ? Range.atLeast(new Bound(prefix))
        : Range.closedOpen(new Bound(prefix), new Bound(end));
  }

  private static Bound createBound(Object value) {
    return new Bound(value instanceof String text ? ByteString.copyFromUtf8(text) : value);
  }
}
