package io.froe.coordinator.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import io.froe.log.LogOutputs;
import io.froe.log.LogSettings;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.Quorum;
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
          "20s",
          "Upper limit on log.directory-check-validity for the catalog's log.");

  public static final Setting<Long> COORDINATOR_MEMORY =
      Setting.defineSize(
          "coordinator.memory",
          "1GB",
          "Heap of a coordinator: 8KB for each range. For over 51 servers, `deploy` sets 20MB for each, up to 16GB.");

  public static final Setting<Long> MAX_ROUTING_SIZE =
      Setting.defineSize(
          "catalog.max-routing-size",
          "0",
          "Limit on the schemas and routes of all tables, which each server holds; at most 256MB."
              + " 0 is 1/32 of coordinator.memory, and at least 32MB. A route takes its two keys and"
              + " 40 bytes. Tables, families and splits beyond it are refused.");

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

  private static final long MIN_DEFAULT_ROUTING_BYTES = 32 << 20;
  private static final long HEAP_BYTES_PER_ROUTING_BYTE = 32;

  /** With this many, a takeover after a power loss does not wait for one absent DataNode. */
  private static final int MIN_ACKNOWLEDGMENT_COUNT = 4;

  private CatalogSettings() {}

  public static long getMaxRoutingBytes(Settings settings) {
    long configuredBytes = settings.get(MAX_ROUTING_SIZE);
    return configuredBytes > 0
        ? configuredBytes
        : Math.max(
            MIN_DEFAULT_ROUTING_BYTES,
            settings.get(COORDINATOR_MEMORY) / HEAP_BYTES_PER_ROUTING_BYTE);
  }

  /**
   * Returns the settings for writing and sealing the catalog's log. Its validity must exceed two
   * directory checks on a slow NameNode, and stay within the limit that needs no record. A takeover
   * fences the log on its DataNodes, and does not wait for that validity.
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
    Quorum quorum = LogOutputs.getQuorum(settings);
    int addedCount = Math.max(0, MIN_ACKNOWLEDGMENT_COUNT - quorum.acknowledgmentCount());
    return settings
        .withValue(
            LogSettings.SEGMENT_ACKNOWLEDGMENTS,
            Integer.toString(quorum.acknowledgmentCount() + addedCount))
        .withValue(
            LogSettings.SEGMENT_REPLICAS, Integer.toString(quorum.replicaCount() + addedCount))
        .withValue(LogSettings.DIRECTORY_CHECK_VALIDITY, validity.toMillis() + "ms")
        .withValue(LogSettings.DIRECTORY_CHECK_INTERVAL, interval.toMillis() + "ms");
  }
}
