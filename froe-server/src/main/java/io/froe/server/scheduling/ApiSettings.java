package io.froe.server.scheduling;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of a table server's data API. */
public final class ApiSettings {
  public static final Setting<Duration> BACK_PRESSURE_TIMEOUT =
      Setting.defineDuration(
          "api.back-pressure-timeout",
          "1s",
          "Time for which a write waits at an overloaded server before it is rejected.");
  public static final Setting<Long> PAGE_SIZE =
      Setting.defineSize(
          "api.page-size", "512KB", "Size of the rows after which a page of a scan ends.");
  public static final Setting<Duration> PAGE_TIMEOUT =
      Setting.defineDuration(
          "api.page-timeout",
          "100ms",
          "Time after which a page of a scan ends, however few rows its filter has passed.");
  public static final Setting<Integer> READ_THREADS =
      Setting.defineInteger(
          "api.read-threads",
          32,
          1,
          "Threads for single-row requests that miss the cache. Scans have half as many, and fewer on small heaps.");
  public static final Setting<Integer> MAX_QUEUED_READS =
      Setting.defineInteger(
          "api.max-queued-reads",
          2048,
          1,
          "Requests that may wait for each pool of read threads, beyond which they are rejected.");

  private ApiSettings() {}
}
