package io.froe.sql.execution;

import io.froe.sql.plan.Comparison;

/** A comparison of a {@link NumericSeries} with a constant, on primitive values. */
final class WordFilter {
  private final NumericSeries operand;
  private final boolean acceptsLess;
  private final boolean acceptsEqual;
  private final boolean acceptsGreater;
  private final long integerBound;
  private final double floatBound;
  private long[] words = new long[0];
  private int offset;

  WordFilter(NumericSeries operand, Comparison comparison) {
    this.operand = operand;
    acceptsLess = !comparison.hasLowerBound();
    acceptsEqual = comparison.isInclusive();
    acceptsGreater = !comparison.hasUpperBound();
    integerBound = ((Number) comparison.value()).longValue();
    floatBound = ((Number) comparison.value()).doubleValue();
  }

  /** Returns false if the current segment of {@code cursor} has no words for the operand. */
  boolean bindSegment(SampleCursor cursor) {
    SampleCursor.Series series = cursor.findSeries(operand.path());
    if (series == null || !series.history.hasWords()) {
      return false;
    }
    words = series.history.getWords();
    offset = series.offset;
    return true;
  }

  boolean acceptsSample(int sampleIndex) {
    long word = words[offset + sampleIndex];
    if (operand.isFloat()) {
      double value = Double.longBitsToDouble(word);
      return (acceptsGreater && value > floatBound)
          || (acceptsLess && value < floatBound)
          || (acceptsEqual && value == floatBound);
    }
    return (acceptsGreater && word > integerBound)
        || (acceptsLess && word < integerBound)
        || (acceptsEqual && word == integerBound);
  }
}
