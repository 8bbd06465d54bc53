package io.froe.server.query;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of SQL queries. */
public final class QuerySettings {
  public static final Setting<Integer> PAGES_PER_SERVER =
      Setting.defineInteger(
          "query.pages-per-server",
          4,
          1,
          "Ranges that one SQL query reads at the same time, for each server of the cluster, up to 256 in total.");

  public static final Setting<Duration> SLOW_THRESHOLD =
      Setting.defineDuration(
          "query.slow-threshold",
          "1s",
          "Duration from which a SQL query is logged with its caller and its cost.");

  private QuerySettings() {}
}
