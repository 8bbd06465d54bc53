package io.froe.storage.range.context;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Frees the token memory of all ranges of a server, on a thread of its own. Each pass covers every
 * range: one that ended as soon as some memory was free would leave the rest full. Thread-safe.
 */
public final class TokenExpirer {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int EXPIRY_RUNS_PER_WINDOW = 4;

  /** Above this part of their memory, idle clients are forgotten before the window ends. */
  private static final double HIGH_USAGE = 0.5;

  private static final long IDLE_CLIENT_SECONDS = 20;

  /** Above this part, the idle time is halved, down to the minimum, until the usage is below it. */
  private static final double CRITICAL_USAGE = 0.85;

  private static final long MIN_IDLE_CLIENT_SECONDS = 5;

  /** The tokens of one range. */
  public interface TokenHolder {
    /** Forgets the tokens that have left the window. */
    void expireTokens();

    void expireIdleClients(long idleSeconds);

    /** Forgets the older evictable tokens, if the table exceeds {@code minBytes}. */
    void evictTokens(long minBytes);
  }

  private final Environment environment;
  private final TokenMemory memory;
  private final Executor executor;
  private final long expiryIntervalNanos;

  @GuardedBy("this")
  private final Set<TokenHolder> ranges = new LinkedHashSet<>();

  @GuardedBy("this")
  private boolean isScheduled;

  /** Confined to the executor. */
  private long lastExpiryNanos;

  TokenExpirer(Environment environment, TokenMemory memory, Duration tokenWindow) {
    this.environment = environment;
    this.memory = memory;
    executor = environment.createExecutor("token-expiry", 1);
    expiryIntervalNanos = tokenWindow.toNanos() / EXPIRY_RUNS_PER_WINDOW;
    lastExpiryNanos = environment.getMonotonicNanos();
  }

  public synchronized void addRange(TokenHolder range) {
    ranges.add(range);
    memory.setRangeCount(ranges.size());
    if (!isScheduled) {
      scheduleCheck();
    }
  }

  public synchronized void removeRange(TokenHolder range) {
    ranges.remove(range);
    memory.setRangeCount(ranges.size());
  }

  private synchronized List<TokenHolder> getRanges() {
    return List.copyOf(ranges);
  }

  private synchronized void scheduleCheck() {
    isScheduled = !ranges.isEmpty();
    if (isScheduled) {
      environment.schedule(CHECK_INTERVAL, () -> executor.execute(this::expireTokens));
    }
  }

  private void expireTokens() {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - lastExpiryNanos >= expiryIntervalNanos) {
      lastExpiryNanos = nowNanos;
      getRanges().forEach(TokenHolder::expireTokens);
    }
    if (memory.getHeadroomBytes() < 0) {
      environment.reachProbe("token.evict");
      getRanges().forEach(range -> range.evictTokens(memory.getReservedBytesPerRange()));
    }
    double maxUsage = HIGH_USAGE;
    for (long idleSeconds = IDLE_CLIENT_SECONDS;
        idleSeconds >= MIN_IDLE_CLIENT_SECONDS && memory.getClientUsage() > maxUsage;
        idleSeconds /= 2) {
      environment.reachProbe("token.expire-idle-clients");
      for (TokenHolder range : getRanges()) {
        range.expireIdleClients(idleSeconds);
      }
      maxUsage = CRITICAL_USAGE;
    }
    scheduleCheck();
  }
}
