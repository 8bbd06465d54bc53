package io.froe.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import io.froe.log.LogSettings;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import java.time.Duration;

/** Settings of the catalog's log and snapshots. */
public final class CatalogSettings {
  public static final Setting<Long> SNAPSHOT_LOG_SIZE =
      Setting.defineSize(
          "catalog.snapshot-log-size",
          "4MB",
          "Growth of the catalog log after which a snapshot is written, or an eighth of the last"
              + " snapshot if that is more. It bounds the log that a takeover reads.");
  public static final Setting<Duration> FOLLOW_INTERVAL =
      Setting.defineDuration(
          "catalog.follow-interval",
          "1s",
          "Interval at which a standby coordinator reads the new records of the catalog log.");

  public static final Setting<Duration> DIRECTORY_CHECK_VALIDITY =
      Setting.defineDuration(
          "catalog.directory-check-validity",
          "2s",
          "Upper limit on log.directory-check-validity for the catalog's log.");

  public static final Setting<Long> MAX_ROUTING_SIZE =
      Setting.defineSize(
          "catalog.max-routing-size",
          "32MB",
          "Limit on the schemas and routes of all tables, which each node and client holds and"
              + " receives as one message of at most 256MB. A route takes its two keys and 40 bytes."
              + " Tables, families and splits beyond it are refused.");

  public static final Setting<Integer> INITIAL_VERSION =
      new Setting<>(
          "catalog.initial-version",
          Integer.toString(ClusterVersion.NEWEST),
          "Cluster version of a new cluster. With the previous version, nodes of the previous release can join until `admin version --finalize`.",
          text -> {
            Integer version = Ints.tryParse(text);
            if (version == null
                || !ProtocolVersion.containsVersion(ProtocolVersion.SUPPORTED, version)) {
              throw new IllegalArgumentException(
                  "expected a version in "
                      + ProtocolVersion.formatInterval(ProtocolVersion.SUPPORTED));
            }
            return version;
          });

  private static final int MIN_CHECKS_PER_VALIDITY = 4;

  private CatalogSettings() {}

  /**
   * Returns the settings for writing and sealing the catalog's log. A server's validity outlasts a
   * NameNode failover so that requests continue. No request waits for the catalog, and what does
   * wait for it needs the NameNode too, so its validity is short, and so is a takeover.
   */
  static Settings createLogSettings(Settings settings) {
    Duration validity =
        Comparators.min(
            settings.get(DIRECTORY_CHECK_VALIDITY),
            settings.get(LogSettings.DIRECTORY_CHECK_VALIDITY));
    Duration interval =
        Comparators.min(
            settings.get(LogSettings.DIRECTORY_CHECK_INTERVAL),
            validity.dividedBy(MIN_CHECKS_PER_VALIDITY));
    checkArgument(
        interval.toMillis() > 0,
        "invalid setting %s=%s or %s=%s: expected at least %sms and 1ms",
        DIRECTORY_CHECK_VALIDITY.key(),
        validity,
        LogSettings.DIRECTORY_CHECK_INTERVAL.key(),
        interval,
        MIN_CHECKS_PER_VALIDITY);
    return settings
        .withValue(LogSettings.DIRECTORY_CHECK_VALIDITY, validity.toMillis() + "ms")
        .withValue(LogSettings.DIRECTORY_CHECK_INTERVAL, interval.toMillis() + "ms");
  }
}
