package io.froe.server.write;

import com.google.rpc.Code;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeState;
import io.froe.protocol.Rejection;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.server.scheduling.Rejections;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.range.Range;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory of dropped row ranges. A flush does not free it, because a file keeps its drops
 * in memory until a compaction has applied them. Thread-safe.
 */
final class DropLimiter {
  private static final Logger logger = LoggerFactory.getLogger(DropLimiter.class);
  private static final int POOL_BYTES_PER_DROP_BYTE = 16;

  /** The memory is measured whenever new drops have added one part in this many of the limit. */
  private static final int CHECKS_PER_LIMIT = 16;

  private final long maxDropBytes;

  // Guarded by this.
  private final Set<Range> rangesWithDrops = new LinkedHashSet<>();
  private long unmeasuredBytes;

  DropLimiter(MemoryPlan plan) {
    maxDropBytes = plan.getPoolBytes() / POOL_BYTES_PER_DROP_BYTE;
  }

  /**
   * Returns null if {@code range} may drop {@code interval}. Blocks only if {@code mode} allows it.
   */
  @Nullable Rejection checkDrop(Range range, KeyInterval interval, ReadMode mode)
      throws WouldBlockException {
    long dropBytes = RangeEdit.estimateMemoryBytes(interval.getSerializedSize());
    List<Range> ranges;
    synchronized (this) {
      if (rangesWithDrops.add(range)) {
        rangesWithDrops.removeIf(other -> other.getState() == RangeState.UNASSIGNED);
      }
      if (unmeasuredBytes <= maxDropBytes / CHECKS_PER_LIMIT) {
        unmeasuredBytes += dropBytes;
        return null;
      }
      ranges = List.copyOf(rangesWithDrops);
    }
    if (mode == ReadMode.CACHED_ONLY) {
      throw new WouldBlockException();
    }
    Rejection rejection = checkMemory(ranges);
    if (rejection == null) {
      synchronized (this) {
        unmeasuredBytes = dropBytes;
      }
    }
    return rejection;
  }

  private @Nullable Rejection checkMemory(List<Range> ranges) {
    long totalBytes = 0;
    long largestBytes = 0;
    long largestRangeId = 0;
    for (Range range : ranges) {
      try {
        long byteCount = range.sumRangeEditBytes();
        totalBytes += byteCount;
        if (byteCount > largestBytes) {
          largestBytes = byteCount;
          largestRangeId = range.getDescriptor().getId();
        }
      } catch (IOException e) {
        logger.warn("{} has an unreadable file, so its drops are not counted", range, e);
      }
    }
    return totalBytes <= maxDropBytes
        ? null
        : Rejections.createPermanent(
            Code.FAILED_PRECONDITION_VALUE,
            "the uncompacted drops of this server exceed maxDropBytes="
                + maxDropBytes
                + "; run `froe admin compact` for the table of rangeId="
                + largestRangeId
                + ", which has the most");
  }
}
