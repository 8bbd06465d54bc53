package io.froe.sql.aggregate;

import com.google.protobuf.ByteString;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * SUM and AVG of floating-point numbers. The sum is exact until its result is rounded, so it does
 * not depend on the order of the values, and only the result can overflow.
 */
final class FloatSumAccumulator implements Accumulator {
  private static final int FRACTION_BITS = 52;

  /** Each finite double is a multiple of 2 to this power. */
  private static final int UNIT_EXPONENT = Double.MIN_EXPONENT - FRACTION_BITS;

  /** Holds the sum of 2^63 doubles in those units. */
  private static final int MAX_REMAINDER_BYTES = 272;

  private final boolean isAverage;
  private final QueryMeter meter;
  private long count;

  // The finite inputs add up to sum + error + secondError + remainder * 2^UNIT_EXPONENT. Each part
  // takes what the previous one rounds off, and the last also what would overflow.
  private double sum;
  private double error;
  private double secondError;
  private @Nullable BigInteger remainder;

  private double nonFiniteSum;

  FloatSumAccumulator(boolean isAverage, QueryMeter meter) {
    this.isAverage = isAverage;
    this.meter = meter;
  }

  @Override
  public void addValue(Object value) {
    count++;
    addToSum((Double) value);
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    count += endIndex - startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      addToSum(Double.longBitsToDouble(words[index]));
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(count);
    if (writer.isPreviousDialect()) {
      // The total, which may overflow, and whether an input is not finite.
      writer.writeDouble(divideTotal(1));
      writer.writeLong(nonFiniteSum == 0 ? 0 : 1);
    } else {
      writer.writeDouble(nonFiniteSum == 0 ? sum : nonFiniteSum);
      writer.writeDouble(error);
      writer.writeDouble(secondError);
      writer.writeValue(remainder == null ? null : ByteString.copyFrom(remainder.toByteArray()));
    }
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    count += reader.readLong();
    double addend = reader.readDouble();
    addToSum(addend);
    if (reader.isPreviousDialect()) {
      if (reader.readLong() == 0 && !Double.isFinite(addend)) {
        throw createOverflowError();
      }
      return;
    }
    addToSum(reader.readDouble());
    addToSum(reader.readDouble());
    if (reader.readValue(SqlType.BYTES) instanceof ByteString bytes) {
      if (bytes.isEmpty() || bytes.size() > MAX_REMAINDER_BYTES) {
        throw new IOException("the remainder of a sum has byteCount=" + bytes.size());
      }
      addToRemainder(new BigInteger(bytes.toByteArray()));
    }
  }

  @Override
  public @Nullable Object getResult() {
    if (count == 0) {
      return null;
    }
    double result = divideTotal(isAverage ? count : 1);
    if (nonFiniteSum == 0 && !Double.isFinite(result)) {
      throw createOverflowError();
    }
    return result;
  }

  private static QueryException createOverflowError() {
    return QueryException.createEvaluationError("the sum is outside the range of FLOAT64");
  }

  private void addToSum(double value) {
    double newSum = sum + value;
    double roundoff = computeRoundoff(sum, value, newSum);
    double newError = error + roundoff;
    double secondRoundoff = computeRoundoff(error, roundoff, newError);
    if (secondRoundoff == 0 || addToSecondError(secondRoundoff, value)) {
      sum = newSum;
      error = newError;
    }
  }

  /** Returns false if {@code roundoff} is not finite, after it has added {@code value} instead. */
  private boolean addToSecondError(double roundoff, double value) {
    double newError = secondError + roundoff;
    double lastRoundoff = computeRoundoff(secondError, roundoff, newError);
    if (Double.isFinite(lastRoundoff)) {
      secondError = newError;
      if (lastRoundoff != 0) {
        addToRemainder(convertToUnits(lastRoundoff));
      }
      return true;
    }
    if (Double.isFinite(value)) {
      addToRemainder(convertToUnits(value));
    } else {
      nonFiniteSum += value;
    }
    return false;
  }

  private void addToRemainder(BigInteger units) {
    if (remainder == null) {
      meter.retainBytes(QueryMeter.OBJECT_BYTES + MAX_REMAINDER_BYTES);
    }
    remainder = remainder == null ? units : remainder.add(units);
  }

  /** Rounds the total to the precision of a double, and divides it. */
  private double divideTotal(long divisor) {
    if (nonFiniteSum != 0) {
      return nonFiniteSum;
    }
    if (remainder == null && secondError == 0 && Double.isFinite(sum + error)) {
      return (sum + error) / divisor;
    }
    BigInteger total =
        convertToUnits(sum).add(convertToUnits(error)).add(convertToUnits(secondError));
    total = remainder == null ? total : total.add(remainder);
    BigInteger magnitude = total.abs();
    int shift = Math.max(0, magnitude.bitLength() - (Long.SIZE - 1));
    // The lowest bit stands for all dropped ones, so that a tie is rounded as such only if exact.
    long leadingBits =
        magnitude.shiftRight(shift).longValue()
            | (shift > 0 && magnitude.getLowestSetBit() < shift ? 1 : 0);
    return Math.scalb((double) (total.signum() * leadingBits) / divisor, shift + UNIT_EXPONENT);
  }

  /** Returns exactly {@code left + right - roundedSum}, or no finite value after an overflow. */
  private static double computeRoundoff(double left, double right, double roundedSum) {
    double rightPart = roundedSum - left;
    return (left - (roundedSum - rightPart)) + (right - rightPart);
  }

  private static BigInteger convertToUnits(double value) {
    int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
    return BigInteger.valueOf((long) Math.scalb(value, -exponent))
        .shiftLeft(exponent - UNIT_EXPONENT);
  }
}
