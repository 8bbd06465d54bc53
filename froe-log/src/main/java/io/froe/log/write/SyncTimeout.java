package io.froe.log.write;

import java.time.Duration;

/**
 * Decides how long a sync may take before the writer switches files. The timeout doubles while
 * switches do not help, as when every DataNode is slow. It returns to its base value as soon as one
 * helps or syncs are fast again, so that no fault prolongs the stall of the next. Not thread-safe.
 */
final class SyncTimeout {
  /** The interval at which an outstanding sync's file is asked for an unresponsive node. */
  static final Duration NODE_CHECK_INTERVAL = Duration.ofMillis(40);

  /** A large sync is allowed the time to transfer its bytes at 25 MB/s. */
  static final long NANOS_PER_BYTE = 40;

  /** The standby file may share the slow node, so the second switch is as quick as the first. */
  private static final int UNDOUBLED_SWITCH_COUNT = 1;

  static final int MAX_DOUBLING_COUNT = 5;
  private static final int RESET_PERIOD_IN_TIMEOUTS = 10;

  private final long baseNanos;
  private int recentSwitchCount;
  private long lastSlowSyncNanos;

  SyncTimeout(Duration base) {
    baseNanos = base.toNanos();
  }

  /** Returns whether switches still help, so that one may precede the deadline. */
  boolean allowsEarlySwitch() {
    return recentSwitchCount <= UNDOUBLED_SWITCH_COUNT;
  }

  long computeDeadline(long nowNanos, long recordBytes, Duration minTimeout) {
    if (nowNanos - lastSlowSyncNanos > RESET_PERIOD_IN_TIMEOUTS * baseNanos) {
      recentSwitchCount = 0;
    }
    return nowNanos
        + Math.max(getTimeoutNanos(), minTimeout.toNanos())
        + recordBytes * NANOS_PER_BYTE;
  }

  void recordSwitch(long nowNanos) {
    recentSwitchCount++;
    lastSlowSyncNanos = nowNanos;
  }

  /** {@code hasOvertaken}: the sync that was last abandoned has not succeeded before this one. */
  void recordSuccess(long startNanos, long nowNanos, boolean hasOvertaken) {
    if (nowNanos - startNanos > baseNanos) {
      lastSlowSyncNanos = nowNanos;
    } else if (hasOvertaken) {
      recentSwitchCount = 0;
    }
  }

  private long getTimeoutNanos() {
    int doublingCount = Math.max(0, recentSwitchCount - UNDOUBLED_SWITCH_COUNT);
    return baseNanos << Math.min(doublingCount, MAX_DOUBLING_COUNT);
  }
}
