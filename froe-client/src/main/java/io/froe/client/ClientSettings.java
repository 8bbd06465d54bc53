package io.froe.client;

import io.froe.client.dispatch.DispatchOptions;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Settings of Froe's Java client. A server's forwarding reads them too, except where noted. */
public final class ClientSettings {
  public static final Setting<Duration> TIMEOUT =
      Setting.defineDuration(
          "client.timeout",
          "90s",
          "Time limit of a call, or of one page of a scan, including all waits and retries. For"
              + " forwarding: of a call that has no deadline.");
  public static final Setting<Duration> ATTEMPT_TIMEOUT =
      Setting.defineDuration(
          "client.attempt-timeout",
          "10s",
          "Time after which an unanswered RPC is abandoned. It doubles each time that one request exceeds it.");
  public static final Setting<Long> BUFFER_SIZE =
      Setting.defineSize(
          "client.buffer-size",
          "512MB",
          "Memory for queued and unanswered requests. Half is reserved in equal shares for the"
              + " servers. Forwarding uses api.forward-memory-fraction instead.");
  public static final Setting<Long> HOLD_BUFFER_SIZE =
      Setting.defineSize(
          "client.hold-buffer-size",
          "256MB",
          "Memory for requests that wait for a range to recover or move. Forwarding uses"
              + " api.hold-memory-fraction instead.");
  public static final Setting<Long> BATCH_SIZE =
      Setting.defineSize("client.batch-size", "512KB", "Size at which a write RPC is full.");
  public static final Setting<Integer> MAX_CONCURRENT_BATCHES =
      Setting.defineInteger(
          "client.max-concurrent-batches",
          16,
          1,
          "Unanswered write RPCs to one server, beyond which entries queue and coalesce.");
  public static final Setting<Integer> READ_CONNECTIONS =
      Setting.defineInteger(
          "client.read-connections",
          8,
          1,
          "Connections to one server that reads may use. Each opens when those before it are busy.");
  public static final Setting<Integer> WRITE_CONNECTIONS =
      Setting.defineInteger(
          "client.write-connections",
          4,
          1,
          "Connections to one server that writes may use. Each opens when those before it are busy.");
  public static final Setting<Boolean> IDEMPOTENCY_TOKENS =
      Setting.defineBoolean(
          "client.idempotency-tokens",
          true,
          "Whether writes carry tokens. Without them a write whose response is lost is not"
              + " resent, and fails with UNKNOWN.");
  public static final Setting<Duration> ROUTING_POLL_INTERVAL =
      Setting.defineDuration(
          "client.routing-poll-interval",
          "500ms",
          "Duration of an idle long poll for routes. A server that is silent for three intervals is"
              + " replaced as the source of routes.");
  public static final Setting<Duration> UNKNOWN_TABLE_TIMEOUT =
      Setting.defineDuration(
          "client.unknown-table-timeout",
          "500ms",
          "Time for which a request waits for the routes of a new table before NOT_FOUND.");

  private ClientSettings() {}

  /** Returns the configured options, with the given memory limits. */
  public static DispatchOptions createDispatchOptions(
      Settings settings, long bufferBytes, long holdBufferBytes) {
    return createDispatchOptions(settings, bufferBytes, holdBufferBytes, null, null);
  }

  /** Returns the options of a forwarding server. */
  public static DispatchOptions createDispatchOptions(
      Settings settings,
      long bufferBytes,
      long holdBufferBytes,
      @Nullable MemoryBudget largePageBudget,
      @Nullable LongSupplier tokenClock) {
    return new DispatchOptions(
        settings.get(ATTEMPT_TIMEOUT),
        bufferBytes,
        holdBufferBytes,
        settings.get(BATCH_SIZE),
        settings.get(MAX_CONCURRENT_BATCHES),
        settings.get(READ_CONNECTIONS),
        settings.get(WRITE_CONNECTIONS),
        settings.get(IDEMPOTENCY_TOKENS),
        settings.get(UNKNOWN_TABLE_TIMEOUT),
        largePageBudget,
        tokenClock);
  }
}
