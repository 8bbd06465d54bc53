package io.froe.client.dispatch;

import io.froe.protocol.TokenRun;
import io.froe.runtime.Environment;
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
  private final LongSupplier clock;
  private final long clientId;

  // Guarded by this.
  private final Deque<Block> unreleasedBlocks = new ArrayDeque<>();
  private long nextRequestNumber = 1;

  TokenSession(Environment environment, @Nullable LongSupplier clock) {
    this.clock = clock == null ? environment::getWallMicros : clock;
    clientId = environment.nextRandomLong() | 1; // 0 means "no token".
  }

  synchronized Block allocateBlock(int tokenCount) {
    Block block = new Block(nextRequestNumber, tokenCount, clock.getAsLong() / 1000);
    nextRequestNumber += tokenCount;
    unreleasedBlocks.add(block);
    return block;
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
