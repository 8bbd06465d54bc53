package io.froe.coordinator.session;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of the comparison of the servers' wall clocks. */
public final class ClockSettings {
  public static final Setting<Duration> MAX_OFFSET =
      Setting.defineDuration(
          "clock.max-offset",
          "1m",
          "Distance within which wall clocks agree. A server that is further from the cluster's"
              + " median is drained. Keep it well below token.window.");
  public static final Setting<Duration> ABSENCE_TIMEOUT =
      Setting.defineDuration(
          "clock.absence-timeout",
          "10m",
          "Time for which a server that has left still counts toward the majority that confirms"
              + " the time.");

  private ClockSettings() {}
}
