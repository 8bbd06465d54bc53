package io.froe.client.dispatch.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * Bounds the queued and unanswered requests of all destinations. Half of the buffer is shared, and
 * half is reserved in equal parts, which a server that does not answer cannot take. Thread-safe.
 */
public final class BufferAdmission {
  private static final int MIN_LARGE_CALL_BYTES = 1 << 20;
  private static final int MAX_BYPASSING_CALL_BYTES = 128 << 10;

  /** Reads, and small calls behind a large one, have one part in this many beside a full buffer. */
  private static final int RESERVE_DIVISOR = 8;

  private final long limitBytes;
  private final IntSupplier serverCount;
  private final AtomicLong totalBytes = new AtomicLong();

  public BufferAdmission(long limitBytes, IntSupplier serverCount) {
    this.limitBytes = limitBytes;
    this.serverCount = serverCount;
  }

  public long getTotalBytes() {
    return totalBytes.get();
  }

  public Account createAccount() {
    return new Account();
  }

  private long divideAmongServers(long bytes) {
    return bytes / Math.max(1, serverCount.getAsInt());
  }

  private boolean isLarge(long bytes) {
    return bytes > Math.max(MIN_LARGE_CALL_BYTES, limitBytes / RESERVE_DIVISOR);
  }

  /** The part of one destination. */
  public final class Account {
    private long usedBytes;
    private long readBytes;

    // One large call can fill the buffer alone. Small calls then bypass it.
    private boolean hasLargeCall;
    private long bypassBytes;

    private Account() {}

    public synchronized long getUsedBytes() {
      return usedBytes;
    }

    public synchronized boolean tryReserveBytes(long bytes) {
      if (totalBytes.get() <= limitBytes / 2 || usedBytes <= divideAmongServers(limitBytes / 2)) {
        hasLargeCall = isLarge(bytes);
        bypassBytes = 0;
      } else if (hasLargeCall
          && bytes <= MAX_BYPASSING_CALL_BYTES
          && bypassBytes < limitBytes / RESERVE_DIVISOR) {
        bypassBytes += bytes;
      } else {
        return false;
      }
      addBytes(bytes);
      return true;
    }

    public synchronized boolean tryReserveRead(long bytes) {
      if (readBytes < divideAmongServers(limitBytes / RESERVE_DIVISOR)) {
        addBytes(bytes);
      } else if (!tryReserveBytes(bytes)) {
        return false;
      }
      readBytes += bytes;
      return true;
    }

    /**
     * Reserves for operations that this account has admitted before, which the hold queue bounds.
     */
    public synchronized void readmitBytes(long bytes, long largestCallBytes) {
      addBytes(bytes);
      hasLargeCall |= isLarge(largestCallBytes);
    }

    public synchronized void releaseBytes(long bytes) {
      bypassBytes -= bytes <= bypassBytes ? bytes : 0;
      addBytes(-bytes);
    }

    public synchronized void releaseRead(long bytes) {
      readBytes -= bytes;
      releaseBytes(bytes);
    }

    private void addBytes(long bytes) {
      usedBytes += bytes;
      totalBytes.addAndGet(bytes);
    }
  }
}
