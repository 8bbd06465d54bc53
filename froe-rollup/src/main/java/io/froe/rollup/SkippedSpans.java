package io.froe.rollup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.protocol.RollupCheckpoint;
import io.froe.protocol.RollupCheckpointOrBuilder;
import io.froe.protocol.RollupSpan;
import java.util.List;

/** Maintains the {@code skipped_spans} of a checkpoint. */
final class SkippedSpans {
  /** Beyond this, the two oldest spans are joined. */
  private static final int MAX_SPAN_COUNT = 64;

  private SkippedSpans() {}

  static void addSpan(RollupCheckpoint.Builder checkpoint, TimeSpan span) {
    if (span.isEmpty()) {
      return;
    }
    RangeSet<Long> spans = readSpans(checkpoint);
    spans.add(Range.closedOpen(span.startMicros(), span.endMicros()));
    if (spans.asRanges().size() > MAX_SPAN_COUNT) {
      List<Range<Long>> ranges = List.copyOf(spans.asRanges());
      spans.add(ranges.get(0).span(ranges.get(1)));
    }
    checkpoint.clearSkippedSpans();
    for (Range<Long> range : spans.asRanges()) {
      checkpoint.addSkippedSpans(
          RollupSpan.newBuilder()
              .setStartMicros(range.lowerEndpoint())
              .setEndMicros(range.upperEndpoint()));
    }
  }

  /** Returns the parts of {@code span}, which is not empty, that are not skipped. */
  static List<TimeSpan> subtractSpans(RollupCheckpointOrBuilder checkpoint, TimeSpan span) {
    return readSpans(checkpoint)
        .complement()
        .subRangeSet(Range.closedOpen(span.startMicros(), span.endMicros()))
        .asRanges()
        .stream()
        .map(range -> new TimeSpan(range.lowerEndpoint(), range.upperEndpoint()))
        .toList();
  }

  /** Users can write the checkpoints, so a span may be empty or inverted. */
  private static RangeSet<Long> readSpans(RollupCheckpointOrBuilder checkpoint) {
    RangeSet<Long> spans = TreeRangeSet.create();
    for (RollupSpan span : checkpoint.getSkippedSpansList()) {
      if (span.getStartMicros() < span.getEndMicros()) {
        spans.add(Range.closedOpen(span.getStartMicros(), span.getEndMicros()));
      }
    }
    return spans;
  }
}
