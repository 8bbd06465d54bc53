package io.froe.sql.aggregate;

import static io.froe.sql.value.SqlType.BOOL;
import static io.froe.sql.value.SqlType.FLOAT64;
import static io.froe.sql.value.SqlType.INT64;

import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. The two arguments of MIN_BY and MAX_BY arrive as one struct. */
public enum AggregateFunction {
  COUNT,
  COUNTIF,
  SUM,
  AVG,
  MIN,
  MAX,
  MIN_BY,
  MAX_BY,
  ANY_VALUE,
  LOGICAL_AND,
  LOGICAL_OR,
  STDDEV,
  STDDEV_SAMP,
  STDDEV_POP,
  VARIANCE,
  VAR_SAMP,
  VAR_POP,
  APPROX_QUANTILES;

  public boolean hasOrderingArgument() {
    return this == MIN_BY || this == MAX_BY;
  }

  /** Returns null if the function does not accept {@code type}. */
  public @Nullable SqlType findResultType(SqlType type) {
    boolean isNumeric = type.equals(INT64) || type.isFloat();
    return switch (this) {
      case COUNT -> INT64;
      case COUNTIF -> type.equals(BOOL) ? INT64 : null;
      case SUM -> isNumeric ? SqlType.findCommonType(List.of(INT64, type)) : null;
      case MIN, MAX -> type.isScalar() ? type : null;
      case MIN_BY, MAX_BY -> type.getFieldType(1).isScalar() ? type.getFieldType(0) : null;
      case ANY_VALUE -> type;
      case LOGICAL_AND, LOGICAL_OR -> type.equals(BOOL) ? BOOL : null;
      case APPROX_QUANTILES -> type.isScalar() ? SqlType.createArray(type) : null;
      case AVG, STDDEV, STDDEV_SAMP, STDDEV_POP, VARIANCE, VAR_SAMP, VAR_POP ->
          isNumeric ? FLOAT64 : null;
    };
  }

  public Accumulator createAccumulator(
      SqlType type, boolean isDistinct, int quantileCount, QueryMeter meter) {
    if (isDistinct) {
      return new DistinctAccumulator(
          type, createAccumulator(type, false, quantileCount, meter), meter);
    }
    return switch (this) {
      case COUNT, COUNTIF -> new CountAccumulator(this == COUNTIF);
      case SUM, AVG ->
          type.isFloat()
              ? new FloatSumAccumulator(this == AVG, meter)
              : new IntegerSumAccumulator(this == AVG);
      case MIN, MIN_BY, LOGICAL_AND ->
          new ExtremumAccumulator(type, -1, hasOrderingArgument(), meter);
      case MAX, MAX_BY, LOGICAL_OR ->
          new ExtremumAccumulator(type, 1, hasOrderingArgument(), meter);
      case ANY_VALUE -> new ExtremumAccumulator(type, 0, false, meter);
      case STDDEV, STDDEV_SAMP, STDDEV_POP -> new VarianceAccumulator(this != STDDEV_POP, true);
      case VARIANCE, VAR_SAMP, VAR_POP -> new VarianceAccumulator(this != VAR_POP, false);
      case APPROX_QUANTILES -> new QuantileAccumulator(type, quantileCount, meter);
    };
  }
}
