package io.froe.sql.aggregate;

import io.froe.sql.value.QueryException;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Variances and standard deviations, from the squared distances to the mean, which do not cancel.
 */
final class VarianceAccumulator implements Accumulator {
  private final boolean isSample;
  private final boolean isDeviation;
  private long count;
  private boolean hasNonFiniteInput;
  private double mean;
  private double squaredDistanceSum;

  VarianceAccumulator(boolean isSample, boolean isDeviation) {
    this.isSample = isSample;
    this.isDeviation = isDeviation;
  }

  @Override
  public void addValue(Object value) {
    hasNonFiniteInput |= !Double.isFinite(((Number) value).doubleValue());
    mergeMoments(1, ((Number) value).doubleValue(), 0);
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(hasNonFiniteInput ? 1 : 0);
    writer.writeLong(count);
    writer.writeDouble(mean);
    writer.writeDouble(squaredDistanceSum);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    hasNonFiniteInput |= reader.readLong() != 0;
    mergeMoments(reader.readLong(), reader.readDouble(), reader.readDouble());
  }

  @Override
  public @Nullable Object getResult() {
    long divisor = isSample ? count - 1 : count;
    if (divisor <= 0) {
      return null;
    }
    if (hasNonFiniteInput) {
      return Double.NaN;
    }
    if (!Double.isFinite(squaredDistanceSum)) {
      throw QueryException.createEvaluationError("the variance is outside the range of FLOAT64");
    }
    return isDeviation ? Math.sqrt(squaredDistanceSum / divisor) : squaredDistanceSum / divisor;
  }

  private void mergeMoments(long otherCount, double otherMean, double otherSquaredDistanceSum) {
    if (otherCount > 0) {
      double distance = otherMean - mean;
      double otherFraction = (double) otherCount / (count + otherCount);
      squaredDistanceSum += otherSquaredDistanceSum + count * otherFraction * distance * distance;
      mean += distance * otherFraction;
      count += otherCount;
    }
  }
}
