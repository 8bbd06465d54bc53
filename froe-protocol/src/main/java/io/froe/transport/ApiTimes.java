package io.froe.transport;

import com.google.common.math.LongMath;
import com.google.protobuf.Timestamp;

/** Converts between the API's timestamps and microseconds since 1970. */
public final class ApiTimes {
  private static final int MICROS_PER_SECOND = 1_000_000;

  private ApiTimes() {}

  public static long convertToMicros(Timestamp time) {
    return LongMath.saturatedAdd(
        LongMath.saturatedMultiply(time.getSeconds(), MICROS_PER_SECOND), time.getNanos() / 1000);
  }

  public static Timestamp convertToTimestamp(long micros) {
    return Timestamp.newBuilder()
        .setSeconds(Math.floorDiv(micros, MICROS_PER_SECOND))
        .setNanos(Math.floorMod(micros, MICROS_PER_SECOND) * 1000)
        .build();
  }
}
