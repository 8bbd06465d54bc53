package io.froe.storage.standby;

import io.froe.runtime.Setting;
import io.froe.runtime.memory.MemoryBudget;
import java.time.Duration;

/** The settings of standby replay. */
public final class StandbySettings {
  public static final Setting<Integer> GROUP_SIZE =
      Setting.defineInteger(
          "standby.group-size",
          19,
          0,
          "Most servers that are standbys for the ranges of one server. 0: every recovery is cold.");
  public static final Setting<Duration> INTERVAL =
      Setting.defineDuration(
          "standby.interval",
          "1s",
          "Longest time for which an owner collects acknowledged edits before it sends them to the standbys.");
  public static final Setting<Long> SORT_SIZE =
      Setting.defineSize(
          "standby.sort-size",
          "32MB",
          "Most uncompressed edits of one owner that a standby sorts at once, into one run for each range. With few ranges and runs it sorts from a quarter of this.");

  private static final int UNITS_PER_BUDGET = 12;

  private StandbySettings() {}

  /**
   * Returns the size of the largest sort or record, which fits the budget even if it cannot borrow.
   */
  public static long getMaxUnitBytes(MemoryBudget budget) {
    return budget.getMaxBytes() / UNITS_PER_BUDGET;
  }
}
