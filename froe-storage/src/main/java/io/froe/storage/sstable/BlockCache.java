package io.froe.storage.sstable;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPlan;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;

/**
 * The uncompressed data, index and filter blocks of all SSTables of a server. Thread-safe.
 *
 * <p>Blocks are keyed by path, which is never reused, so the ranges that result from a split find
 * their parent's blocks. Loads run outside the cache and hold no lock.
 */
public final class BlockCache {
  private static final int OVERHEAD_BYTES_PER_BLOCK = 160;

  /** A block above this fraction of the capacity is not cached: it would evict too many others. */
  private static final int MAX_BLOCK_FRACTION_INVERSE = 32;

  private static final int HEAP_BYTES_PER_RETAINED_BYTE = 32;
  private static final long MIN_RETAINED_BYTES = 512 << 10;

  private final Environment environment;
  private final Cache<Key, CachedBlock> blocks;
  private final long maxBlockBytes;
  private final int readAheadBytes;
  private final Counter hits;
  private final Counter misses;
  private final long maxRetainedBytes;

  // Guarded by this.
  private long capacityBytes;
  private long retainedBytes;

  private record Key(String path, long offset) {
    @Override
    public int hashCode() {
      return path.hashCode() * 0x9E3779B9 + Long.hashCode(offset);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && offset == key.offset && path.equals(key.path);
    }
  }

  public BlockCache(Environment environment, Settings settings) {
    this.environment = environment;
    MemoryPlan plan = MemoryPlan.createFrom(settings);
    capacityBytes = plan.getMaxCacheBytes();
    maxRetainedBytes =
        Math.max(MIN_RETAINED_BYTES, plan.getHeapBytes() / HEAP_BYTES_PER_RETAINED_BYTE);
    maxBlockBytes = Math.min(capacityBytes / MAX_BLOCK_FRACTION_INVERSE, plan.getRegionBytes() / 4);
    readAheadBytes =
        (int) Math.min(settings.get(SsTableSettings.READ_AHEAD), plan.getThreadBufferBytes());
    blocks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher(
                (Key key, CachedBlock block) -> block.getMemoryBytes() + OVERHEAD_BYTES_PER_BLOCK)
            .build();
    MeterRegistry registry = environment.getMeterRegistry();
    hits = registry.counter("froe.block.cache.hits");
    misses = registry.counter("froe.block.cache.misses");
    registry.gauge("froe.block.cache.bytes", this, BlockCache::getMemoryBytes);
  }

  public long getMemoryBytes() {
    return blocks.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** Evicts the blocks above {@code capacityBytes}. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    applyCapacity();
  }

  /** Takes capacity for a block that a table retains outside the cache, or returns false. */
  synchronized boolean tryRetainBytes(long byteCount) {
    if (retainedBytes + byteCount > maxRetainedBytes) {
      return false;
    }
    retainedBytes += byteCount;
    applyCapacity();
    return true;
  }

  synchronized void releaseRetainedBytes(long byteCount) {
    retainedBytes -= byteCount;
    applyCapacity();
  }

  private void applyCapacity() {
    blocks.policy().eviction().orElseThrow().setMaximum(Math.max(0, capacityBytes - retainedBytes));
  }

  Environment getEnvironment() {
    return environment;
  }

  int getReadAheadBytes() {
    return readAheadBytes;
  }

  @Nullable CachedBlock findBlock(String path, long offset) {
    CachedBlock block = blocks.getIfPresent(new Key(path, offset));
    if (block != null) {
      hits.increment();
    }
    return block;
  }

  boolean containsBlock(String path, long offset) {
    return blocks.asMap().containsKey(new Key(path, offset));
  }

  /** Removes a block, and returns it if it was cached. */
  @CanIgnoreReturnValue
  @Nullable CachedBlock removeBlock(String path, long offset) {
    return blocks.asMap().remove(new Key(path, offset));
  }

  /** Offers a block that was read because {@link #findBlock} missed it. */
  void putBlock(String path, long offset, CachedBlock block) {
    misses.increment();
    if (block.getMemoryBytes() <= maxBlockBytes) {
      blocks.put(new Key(path, offset), block);
    }
  }
}
