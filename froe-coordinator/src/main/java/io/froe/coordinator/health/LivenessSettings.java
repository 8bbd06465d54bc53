package io.froe.coordinator.health;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of failure detection. They affect only when a server is fenced, never safety. */
public final class LivenessSettings {
  public static final Setting<Duration> GRACE_PERIOD =
      Setting.defineDuration(
          "liveness.grace-period",
          "10s",
          "Time that silent servers get to take their locks again, after a ZooKeeper outage or"
              + " when most servers have lost theirs.");
  public static final Setting<Duration> UNRESPONSIVE_TIMEOUT =
      Setting.defineDuration(
          "liveness.unresponsive-timeout",
          "15s",
          "Time without a heartbeat after which a server that holds its lock and answers other"
              + " servers is fenced, provided that most servers work.");

  private LivenessSettings() {}
}
