package io.froe.coordinator.assignment;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of assignment, balancing, range splits and merges. */
public final class AssignmentSettings {
  public static final Setting<Duration> STARTUP_WAIT =
      Setting.defineDuration(
          "assignment.startup-wait",
          "5s",
          "While most servers are missing, ranges stay unassigned until none has registered for"
              + " this long.");
  public static final Setting<Long> RECOVERY_SIZE_PER_OWNER =
      Setting.defineSize(
          "assignment.recovery-size-per-owner",
          "50MB",
          "Part of a dead server's log for each new owner, where servers would be idle otherwise.");
  public static final Setting<Boolean> BALANCER_ENABLED =
      Setting.defineBoolean(
          "balancer.enabled", true, "Whether ranges move to even out load and range counts.");
  public static final Setting<Duration> BALANCER_DELAY =
      Setting.defineDuration(
          "balancer.delay",
          "5s",
          "Duration of an imbalance after which ranges move, and the window of load averages.");
  public static final Setting<Integer> MIN_LOAD =
      Setting.defineInteger(
          "balancer.min-load",
          2000,
          1,
          "Operations per second below which a range is not split by load, and a server's load"
              + " counts less and less against its range count.");
  public static final Setting<Integer> MAX_OPERATIONS_PER_SERVER =
      Setting.defineInteger(
          "balancer.max-operations-per-server",
          4,
          1,
          "Ranges that one server closes at once for automatic moves, splits, merges and drains."
              + " The balancer multiplies it by each 250 ranges that the destination has fewer.");
  public static final Setting<Boolean> AUTO_SPLIT =
      Setting.defineBoolean("range.auto-split", true, "Whether ranges split by size and by load.");
  public static final Setting<Long> SPLIT_SIZE =
      Setting.defineSize("range.split-size", "6GB", "Size of a range's files at which it splits.");
  public static final Setting<Boolean> AUTO_MERGE =
      Setting.defineBoolean(
          "range.auto-merge", true, "Whether adjacent ranges that were emptied merge.");
  public static final Setting<Long> MERGE_SIZE =
      Setting.defineSize(
          "range.merge-size",
          "1MB",
          "Size up to which a range that once had writes counts as emptied.");
  public static final Setting<Duration> MERGE_DELAY =
      Setting.defineDuration(
          "range.merge-delay", "10m", "Time without a write after which emptied ranges merge.");

  private AssignmentSettings() {}
}
