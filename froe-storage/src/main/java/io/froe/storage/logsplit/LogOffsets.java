package io.froe.storage.logsplit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.log.LogPositions;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogPosition;
import io.froe.protocol.LogSpan;
import io.froe.protocol.SealedLog;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the bytes of a sealed log consecutively across its files, so that one set of intervals
 * can record which of them a range has replayed. Immutable.
 */
public final class LogOffsets {
  private final Map<ExtentKey, Long> offsetsByExtent = new HashMap<>();
  private final long length;
  private final SealedLog log;

  private record ExtentKey(String path, long length) {}

  public LogOffsets(SealedLog log) {
    this.log = log;
    long offset = 0;
    for (LogExtent extent : log.getExtentsList()) {
      if (offsetsByExtent.putIfAbsent(new ExtentKey(extent.getPath(), extent.getLength()), offset)
          == null) {
        offset += extent.getLength();
      }
    }
    length = offset;
  }

  public Range<Long> getWholeLog() {
    return Range.closedOpen(0L, length);
  }

  /** Returns offsets whose records all precede the writer's {@code position}. */
  public RangeSet<Long> findCoveredOffsets(LogPosition position) {
    RangeSet<Long> covered = TreeRangeSet.create();
    for (LogExtent extent : log.getExtentsList()) {
      long offset =
          requireNonNull(offsetsByExtent.get(new ExtentKey(extent.getPath(), extent.getLength())));
      covered.add(
          Range.closedOpen(offset, offset + LogPositions.getCoveredLength(extent, position)));
    }
    return covered;
  }

  /** Returns null unless {@code span} lies within a file that was sealed with the same length. */
  public @Nullable Range<Long> findOffsets(LogSpan span) {
    Long offset = offsetsByExtent.get(new ExtentKey(span.getPath(), span.getFileLength()));
    boolean isWithinFile =
        span.getStart() >= 0
            && span.getStart() < span.getEnd()
            && span.getEnd() <= span.getFileLength();
    return offset == null || !isWithinFile
        ? null
        : Range.closedOpen(offset + span.getStart(), offset + span.getEnd());
  }
}
