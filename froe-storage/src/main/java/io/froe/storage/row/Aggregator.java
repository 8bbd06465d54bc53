package io.froe.storage.row;

import com.google.bigtable.admin.v2.Type;
import org.jspecify.annotations.Nullable;

/** How an aggregate family combines the 64-bit inputs of one cell. */
public enum Aggregator {
  /** Wraps around on overflow. */
  SUM,
  MIN,
  MAX;

  /** Returns null if {@code valueType} is not a supported aggregate. */
  public static @Nullable Aggregator forType(Type valueType) {
    return switch (valueType.getAggregateType().getAggregatorCase()) {
      case SUM -> SUM;
      case MIN -> MIN;
      case MAX -> MAX;
      default -> null;
    };
  }

  public long combine(long first, long second) {
    return switch (this) {
      case SUM -> first + second;
      case MIN -> Math.min(first, second);
      case MAX -> Math.max(first, second);
    };
  }
}
