package io.froe.sql.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.froe.sql.function.DatePart;
import io.froe.sql.function.Timestamps;
import io.froe.sql.plan.Comparison;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides time into spans within which the registered expressions over the output of UNPACK are
 * constant for one input row.
 */
final class TimePartition {
  /** The times {@code originMicros + n * widthMicros}. */
  private record Grid(long widthMicros, long originMicros) {}

  private final List<SqlType> inputTypes;
  private final List<Grid> grids = new ArrayList<>();
  private final TreeSet<Long> boundaries = new TreeSet<>(List.of(Long.MIN_VALUE));

  TimePartition(List<SqlType> inputTypes) {
    this.inputTypes = inputTypes;
  }

  /**
   * Adds the boundaries of {@code expression}, or returns false if it may differ for each sample.
   */
  boolean registerExpression(Expression expression) {
    if (expression instanceof Column column) {
      return !isTimestamp(column) && !inputTypes.get(column.index()).isTemporal();
    }
    List<Comparison> comparisons = Comparison.matchCondition(expression);
    if (!comparisons.isEmpty() && isTimestamp(comparisons.get(0).operand())) {
      comparisons.forEach(
          comparison ->
              boundaries.addAll(List.of((Long) comparison.value(), (Long) comparison.value() + 1)));
      return true;
    }
    Grid grid =
        expression instanceof Call call && isTimestamp(call.arguments().get(0))
            ? findGrid(call)
            : null;
    if (grid != null) {
      grids.add(grid);
      return true;
    }
    return Iterables.all(expression.getChildren(), this::registerExpression);
  }

  boolean isTimestamp(Expression expression) {
    return expression instanceof Column column && column.index() == inputTypes.size();
  }

  /** Returns the first time of the span that holds {@code micros}. */
  long getSpanStart(long micros) {
    long startMicros = requireNonNull(boundaries.floor(micros));
    for (Grid grid : grids) {
      long offsetMicros =
          Math.floorMod(
              Math.floorMod(micros, grid.widthMicros) - grid.originMicros, grid.widthMicros);
      startMicros = Math.max(startMicros, LongMath.saturatedSubtract(micros, offsetMicros));
    }
    return startMicros;
  }

  private static @Nullable Grid findGrid(Call call) {
    List<Object> operands = new ArrayList<>();
    for (Expression argument : call.arguments().subList(1, call.arguments().size())) {
      if (!(argument instanceof Constant constant) || constant.value() == null) {
        return null;
      }
      operands.add(constant.value());
    }
    if (call.name().equals("TIMESTAMP_BUCKET")
        && operands.get(0) instanceof Long widthMicros
        && widthMicros > 0) {
      return new Grid(
          widthMicros,
          Math.floorMod(
              operands.size() > 1 ? (Long) operands.get(1) : Timestamps.BUCKET_ORIGIN_MICROS,
              widthMicros));
    }
    // A further operand is a time zone.
    if ((call.name().equals("TIMESTAMP_TRUNC") || call.name().equals("EXTRACT"))
        && operands.size() == 1
        && operands.get(0) instanceof DatePart part) {
      return new Grid((part.hasFixedLength() ? part : DatePart.DAY).getMicros(), 0);
    }
    return call.name().equals("DATE") && operands.isEmpty()
        ? new Grid(DatePart.DAY.getMicros(), 0)
        : null;
  }
}
