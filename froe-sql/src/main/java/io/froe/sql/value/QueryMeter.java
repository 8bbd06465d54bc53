package io.froe.sql.value;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work and the heap of a query on one server. Temporary memory lasts for one row, and
 * retained memory until it is released. Not thread-safe.
 */
public final class QueryMeter {
  /** The heap of a boxed number or an empty container, with a reference to it. */
  public static final int OBJECT_BYTES = 48;

  private static final int CHECK_INTERVAL_STEPS = 1 << 12;
  private static final int RESERVATION_UNIT_BYTES = 16 << 10;
  private static final int BYTES_PER_STEP = 64;

  /** A buffer and a result, both in UTF-16. */
  private static final int COPY_BYTES_PER_CHARACTER = 4;

  /** The server's limits. Each method throws an unchecked exception to stop the query. */
  public interface Limits {
    /** Adds to the query's reservation, which never shrinks. */
    void reserveBytes(long byteCount);

    /** Reports work. A step is about one evaluation of a function. */
    void consumeSteps(long stepCount);
  }

  private final Limits limits;
  private long unreportedStepCount;
  private long temporaryBytes;
  private long retainedBytes;
  private long reservedBytes;

  public QueryMeter(Limits limits) {
    this.limits = limits;
  }

  public void consumeSteps(long stepCount) {
    unreportedStepCount += stepCount;
    if (unreportedStepCount >= CHECK_INTERVAL_STEPS) {
      limits.consumeSteps(unreportedStepCount);
      unreportedStepCount = 0;
    }
  }

  /** Counts one pass over {@code value}, without the contents of its elements. */
  public void consumeValue(@Nullable Object value) {
    consumeSteps(1 + estimateShallowBytes(value) / BYTES_PER_STEP);
  }

  /** Counts temporary memory. */
  public void allocateBytes(long byteCount) {
    temporaryBytes += byteCount;
    growReservation();
  }

  /**
   * Reserves the memory in which a function converts or copies {@code value}, if that is a string
   * or bytes. The caller counts the result afterwards, within the same reservation.
   */
  public void reserveCopies(@Nullable Object value) {
    if (value instanceof String text) {
      reserveCharacters(text.length());
    } else if (value instanceof ByteString bytes) {
      reserveCharacters(bytes.size());
    }
  }

  /** Like {@link #reserveCopies}, for a string of {@code length}. */
  public void reserveCharacters(long length) {
    allocateBytes(COPY_BYTES_PER_CHARACTER * length);
    temporaryBytes -= COPY_BYTES_PER_CHARACTER * length;
  }

  /** Counts retained memory, or releases it if {@code byteCount} is negative. */
  public void retainBytes(long byteCount) {
    retainedBytes += byteCount;
    growReservation();
  }

  /** Counts {@code value} and all that it refers to as retained, and returns that size. */
  public long retainValue(@Nullable Object value) {
    consumeSteps(1);
    // A failed test for an interface is slow.
    boolean isList =
        !(value instanceof Number || value instanceof String) && value instanceof List<?>;
    long byteCount = isList ? OBJECT_BYTES : estimateShallowBytes(value);
    retainBytes(byteCount);
    if (isList && value instanceof List<?> elements) {
      for (Object element : elements) {
        byteCount += retainValue(element);
      }
    }
    return byteCount;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  public long getTemporaryBytes() {
    return temporaryBytes;
  }

  /** Frees what was allocated since {@link #getTemporaryBytes} returned {@code byteCount}. */
  public void resetTemporaryBytes(long byteCount) {
    temporaryBytes = byteCount;
  }

  /** Returns the heap of {@code value}, without the contents of its elements. */
  public static long estimateShallowBytes(@Nullable Object value) {
    if (value instanceof ByteString bytes) {
      return (long) OBJECT_BYTES + bytes.size();
    }
    if (value instanceof String text) {
      return OBJECT_BYTES + 2L * text.length();
    }
    if (value == null || value instanceof Number) {
      return OBJECT_BYTES / 2;
    }
    // A failed test for an interface is slow.
    if (value instanceof Boolean || value instanceof Enum<?>) {
      return OBJECT_BYTES / 2;
    }
    return value instanceof List<?> elements ? OBJECT_BYTES * (1L + elements.size()) : OBJECT_BYTES;
  }

  private void growReservation() {
    long missingBytes = temporaryBytes + retainedBytes - reservedBytes;
    if (missingBytes > 0) {
      limits.reserveBytes(missingBytes + RESERVATION_UNIT_BYTES);
      reservedBytes += missingBytes + RESERVATION_UNIT_BYTES;
    }
  }
}
