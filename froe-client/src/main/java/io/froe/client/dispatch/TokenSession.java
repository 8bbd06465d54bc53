package io.froe.client.dispatch;

import io.froe.protocol.TokenRun;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Issues idempotency tokens under one client id, in blocks of consecutive request numbers.
 *
 * <p>Invariant: no token below the watermark is sent again. Each destination has its own session,
 * so a server that does not answer holds back no other server's watermark. Thread-safe.
 */
final class TokenSession {
  /** Short, so that the time of an owner with a wrong clock does not outlast its correction. */
  private static final long MIN_TIME_VALIDITY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Environment environment;
  private final LongSupplier clock;
  private final long clientId;

  // Guarded by this.
  private final Deque<Block> unreleasedBlocks = new ArrayDeque<>();
  private long nextRequestNumber = 1;
  private long minTimeMillis;
  private long minTimeEndNanos;

  TokenSession(Environment environment, @Nullable LongSupplier clock) {
    this.environment = environment;
    this.clock = clock == null ? environment::getWallMicros : clock;
    clientId = environment.nextRandomLong() | 1; // 0 means "no token".
  }

  synchronized Block allocateBlock(int tokenCount) {
    long timeMillis = clock.getAsLong() / 1000;
    if (timeMillis < minTimeMillis && environment.getMonotonicNanos() - minTimeEndNanos < 0) {
      timeMillis = minTimeMillis;
    }
    Block block = new Block(nextRequestNumber, tokenCount, timeMillis);
    nextRequestNumber += tokenCount;
    unreleasedBlocks.add(block);
    return block;
  }

  /** Dates the next tokens no earlier than {@code timeMillis}, although the clock may be behind. */
  synchronized void setMinTime(long timeMillis) {
    minTimeMillis = timeMillis;
    minTimeEndNanos = environment.getMonotonicNanos() + MIN_TIME_VALIDITY_NANOS;
  }

  private synchronized long advanceWatermark() {
    while (!unreleasedBlocks.isEmpty() && unreleasedBlocks.element().unreleasedCount.get() == 0) {
      unreleasedBlocks.remove();
    }
    return unreleasedBlocks.isEmpty()
        ? nextRequestNumber
        : unreleasedBlocks.element().firstRequestNumber;
  }

  /** The tokens that were issued for one RPC. */
  final class Block {
    private final long firstRequestNumber;
    private final long creationTimeMillis;
    private final AtomicInteger unreleasedCount;

    private Block(long firstRequestNumber, int tokenCount, long creationTimeMillis) {
      this.firstRequestNumber = firstRequestNumber;
      this.creationTimeMillis = creationTimeMillis;
      unreleasedCount = new AtomicInteger(tokenCount);
    }

    /** Starts a run with the token at {@code index}, which is not released. */
    TokenRun.Builder startRun(int index) {
      return TokenRun.newBuilder()
          .setClientId(clientId)
          .setFirstRequestNumber(firstRequestNumber + index)
          .setWatermark(advanceWatermark())
          .setCreationTimeMillis(creationTimeMillis);
    }

    /** Records that one of the tokens will not be sent again. */
    void releaseToken() {
      unreleasedCount.decrementAndGet();
    }
  }
}
