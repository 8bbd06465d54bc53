package io.froe.cli.deploy;

import io.froe.coordinator.store.CatalogSettings;
import io.froe.log.LogSettings;
import java.util.Map;
import java.util.TreeMap;

/** The defaults that depend on the size of a cluster. */
final class ClusterSizing {
  /** For 2,500 ranges of ten files, which hold 5 TB. */
  private static final long COORDINATOR_MEGABYTES_PER_SERVER = 20;

  private static final long MIN_COORDINATOR_MEGABYTES = 1 << 10;
  private static final long MAX_COORDINATOR_MEGABYTES = 16 << 10;

  /** The NameNode's periodic calls grow up to about this many nodes, and then become rarer. */
  private static final long SERVERS_PER_INTERVAL_STEP = 200;

  private static final long DATANODES_PER_INTERVAL_STEP = 400;

  private static final long INTERVAL_STEP_MILLIS = 200;
  private static final long MAX_INTERVAL_MILLIS = 1000;
  private static final long HEARTBEATS_PER_STALE_INTERVAL = 10;

  private ClusterSizing() {}

  /** Returns overrides, whose keys may name a role. */
  static Map<String, String> deriveSettings(long serverCount, long dataNodeCount) {
    Map<String, String> values = new TreeMap<>();
    long megabytes =
        Math.min(COORDINATOR_MEGABYTES_PER_SERVER * serverCount, MAX_COORDINATOR_MEGABYTES);
    if (megabytes > MIN_COORDINATOR_MEGABYTES) {
      values.put(CatalogSettings.COORDINATOR_MEMORY.key(), megabytes + "MB");
    }
    long checkMillis = computeIntervalMillis(serverCount / SERVERS_PER_INTERVAL_STEP);
    if (checkMillis > INTERVAL_STEP_MILLIS) {
      values.put("server:" + LogSettings.DIRECTORY_CHECK_INTERVAL.key(), checkMillis + "ms");
    }
    long heartbeatMillis = computeIntervalMillis(dataNodeCount / DATANODES_PER_INTERVAL_STEP);
    if (heartbeatMillis > INTERVAL_STEP_MILLIS) {
      values.put("hdfs.dfs.heartbeat.interval", heartbeatMillis + "ms");
      values.put(
          "hdfs.dfs.namenode.stale.datanode.interval",
          Long.toString(HEARTBEATS_PER_STALE_INTERVAL * heartbeatMillis));
    }
    return values;
  }

  private static long computeIntervalMillis(long stepCount) {
    return Math.min(stepCount * INTERVAL_STEP_MILLIS, MAX_INTERVAL_MILLIS);
  }
}
