package io.froe.storage.logsplit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SequenceNumber;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The counters that one range has, flushed or replayed, in the epoch of each of its pending logs.
 * It makes every edit apply once, and proves that none is missing. Not thread-safe.
 */
final class ReplayedCounters {
  private final SequenceNumber flushedSequence;
  private final NavigableMap<Long, RangeSet<Long>> countersByEpoch = new TreeMap<>();

  ReplayedCounters(RangeDescriptor range) {
    flushedSequence = range.getFlushedSequence();
    for (PendingLog log : range.getPendingLogsList()) {
      RangeSet<Long> counters = TreeRangeSet.create();
      counters.add(Range.closedOpen(0L, getFlushedCounter(log.getEpoch()) + 1));
      countersByEpoch.put(log.getEpoch(), counters);
    }
  }

  /** Returns the counter up to which the edits of {@code epoch} are in data files. */
  long getFlushedCounter(long epoch) {
    if (epoch == flushedSequence.getEpoch()) {
      return flushedSequence.getCounter();
    }
    return epoch > flushedSequence.getEpoch() ? 0 : Long.MAX_VALUE - 1;
  }

  /** Returns the modifiable counters of {@code epoch}, as half-open intervals. */
  RangeSet<Long> getCounters(long epoch) throws IOException {
    RangeSet<Long> counters = countersByEpoch.get(epoch);
    if (counters == null) {
      throw new IOException(
          "block has epoch=" + epoch + ", expected one of " + countersByEpoch.keySet());
    }
    return counters;
  }

  void addInterval(long epoch, long firstCounter, long lastCounter) {
    requireNonNull(countersByEpoch.get(epoch)).add(Range.closedOpen(firstCounter, lastCounter + 1));
  }

  /** Throws if a counter of {@code log} is missing below one that is present. */
  void checkDensity(PendingLog log) throws IOException {
    RangeSet<Long> counters = getCounters(log.getEpoch());
    // Adjacent intervals are merged. The complement would cost a first recovery 15 ms of class
    // loads.
    if (counters.asRanges().size() > 1) {
      RangeSet<Long> gaps = counters.complement().subRangeSet(counters.span());
      throw new IOException(
          String.format(
              "the edits of epoch=%d lack counters=%s (gapCount=%d, flushedCounter=%d,"
                  + " lastCounter=%d)",
              log.getEpoch(),
              gaps.asRanges().iterator().next(),
              gaps.asRanges().size(),
              getFlushedCounter(log.getEpoch()),
              counters.span().upperEndpoint() - 1));
    }
  }

  /** Returns the sequence number of the last replayed edit, or else the flushed one. */
  SequenceNumber getLastSequence() {
    for (var entry : countersByEpoch.descendingMap().entrySet()) {
      long lastCounter = entry.getValue().span().upperEndpoint() - 1;
      if (lastCounter > getFlushedCounter(entry.getKey())) {
        return SequenceNumber.newBuilder().setEpoch(entry.getKey()).setCounter(lastCounter).build();
      }
    }
    return flushedSequence;
  }
}
