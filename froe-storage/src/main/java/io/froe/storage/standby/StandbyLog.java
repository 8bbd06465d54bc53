package io.froe.storage.standby;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import io.froe.log.LogPositions;
import io.froe.protocol.LogPosition;
import io.froe.protocol.StandbyRange;
import io.froe.protocol.StandbyReport;
import io.froe.protocol.StandbyUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a standby has received in one stream of one owner.
 *
 * <p>Invariant: for each range, the runs and the spools hold every edit after its base counter that
 * precedes {@code position} in the owner's log. The runs are consecutive intervals of counters.
 *
 * <p>Thread-safe. Does no I/O.
 */
final class StandbyLog {
  // A spool gets its full size with this many ranges, or with this many runs in one range.
  private static final int FULL_SPOOL_RANGE_COUNT = 40;
  private static final int FULL_SPOOL_RUN_COUNT = 64;
  private static final double MIN_SPOOL_FRACTION = 0.25;

  final long owner;
  final long streamId;
  private final Map<Long, RangeCopy> rangesByEpoch = new TreeMap<>();
  private final Deque<Spool> spools = new ArrayDeque<>();
  private LogPosition position = LogPositions.START;
  private boolean isDiscarded;

  // Confined to the thread that appends.
  long nextUpdateIndex;
  long lastUpdateNanos;

  private static final class RangeCopy {
    final Deque<StandbyRun> runs = new ArrayDeque<>();
    long baseCounter;
    long lastCounter;

    void releaseRunsThrough(long counter) {
      while (!runs.isEmpty() && runs.getFirst().interval().lastCounter() <= counter) {
        runs.removeFirst().file().releaseFile();
      }
    }
  }

  /** The oldest spool, with a reference to its file, and the intervals that it should yield. */
  record SortTask(
      SharedFile file,
      long contentLength,
      List<SpoolChunk> chunks,
      List<CounterInterval> intervals) {}

  StandbyLog(long owner, long streamId) {
    this.owner = owner;
    this.streamId = streamId;
  }

  /** Returns the file for the next bundle, or null if it needs a new one. */
  synchronized @Nullable SharedFile findOpenFile() {
    return spools.isEmpty() || spools.getLast().finalCounters != null
        ? null
        : spools.getLast().file;
  }

  synchronized void addSpool(SharedFile file) {
    spools.add(new Spool(file));
  }

  /**
   * Applies an update whose {@code bundle} is in the open file, and closes that at {@code
   * sortBytes} at the latest.
   *
   * @return whether the update adds or removes a range
   */
  synchronized boolean applyUpdate(StandbyUpdate update, ByteString bundle, long sortBytes) {
    position = update.getPosition();
    Map<Long, RangeCopy> removedRanges = new TreeMap<>(rangesByEpoch);
    boolean hasNewRange = false;
    for (StandbyRange range : update.getRangesList()) {
      hasNewRange |= removedRanges.remove(range.getEpoch()) == null;
      RangeCopy copy = rangesByEpoch.computeIfAbsent(range.getEpoch(), epoch -> new RangeCopy());
      copy.baseCounter = range.getBaseCounter();
      copy.lastCounter = range.getLastCounter();
      copy.releaseRunsThrough(copy.baseCounter);
    }
    rangesByEpoch.keySet().removeAll(removedRanges.keySet());
    removedRanges.values().forEach(copy -> copy.releaseRunsThrough(Long.MAX_VALUE));
    if (!bundle.isEmpty()) {
      Spool spool = spools.getLast();
      spool.addBundle(bundle);
      if (spool.contentLength >= computeSpoolLimit(sortBytes)) {
        spool.finalCounters =
            ImmutableMap.copyOf(Maps.transformValues(rangesByEpoch, copy -> copy.lastCounter));
      }
    }
    return hasNewRange || !removedRanges.isEmpty();
  }

  /**
   * A recovery decodes the open spool and opens each run, so a smaller spool saves time while it
   * makes few runs.
   */
  private long computeSpoolLimit(long sortBytes) {
    int maxRunCount =
        rangesByEpoch.values().stream().mapToInt(copy -> copy.runs.size()).max().orElse(0);
    double fraction =
        Math.max(
            (double) rangesByEpoch.size() / FULL_SPOOL_RANGE_COUNT,
            (double) (maxRunCount + spools.size()) / FULL_SPOOL_RUN_COUNT);
    return (long) (sortBytes * Doubles.constrainToRange(fraction, MIN_SPOOL_FRACTION, 1));
  }

  /** Returns null if no spool is closed. One sort at a time may run. */
  synchronized @Nullable SortTask startSort() {
    Spool spool = spools.peekFirst();
    if (spool == null || spool.finalCounters == null) {
      return null;
    }
    List<CounterInterval> intervals = new ArrayList<>();
    spool.finalCounters.forEach(
        (epoch, lastCounter) -> {
          RangeCopy copy = rangesByEpoch.get(epoch);
          if (copy != null) {
            long sortedCounter =
                copy.runs.isEmpty()
                    ? copy.baseCounter
                    : copy.runs.getLast().interval().lastCounter();
            if (sortedCounter < lastCounter) {
              intervals.add(new CounterInterval(epoch, sortedCounter + 1, lastCounter));
            }
          }
        });
    spool.file.retainFile();
    return new SortTask(spool.file, spool.contentLength, List.copyOf(spool.chunks), intervals);
  }

  /** Replaces the oldest spool by its runs. */
  synchronized void finishSort(List<StandbyRun> runs) {
    if (isDiscarded) {
      return;
    }
    for (StandbyRun run : runs) {
      RangeCopy copy = rangesByEpoch.get(run.interval().epoch());
      if (copy != null && run.interval().lastCounter() > copy.baseCounter) {
        run.file().retainFile();
        copy.runs.add(run);
      }
    }
    spools.removeFirst().file.releaseFile();
  }

  /** Returns the edits of those epochs of {@code flushedCounters} that this log covers. */
  synchronized StandbySnapshot takeSnapshot(Map<Long, Long> flushedCounters) {
    Map<Long, StandbySnapshot.CoveredRange> coveredRanges = new TreeMap<>();
    flushedCounters.forEach(
        (epoch, flushedCounter) -> {
          RangeCopy copy = rangesByEpoch.get(epoch);
          if (copy != null && copy.baseCounter <= flushedCounter) {
            coveredRanges.put(
                epoch,
                new StandbySnapshot.CoveredRange(
                    copy.lastCounter,
                    copy.runs.stream()
                        .filter(run -> run.interval().lastCounter() > flushedCounter)
                        .toList()));
          }
        });
    return new StandbySnapshot(
        position,
        coveredRanges,
        coveredRanges.isEmpty()
            ? List.of()
            : spools.stream().flatMap(spool -> spool.chunks.stream()).toList());
  }

  synchronized StandbyReport createReport() {
    StandbyReport.Builder report = StandbyReport.newBuilder().setOwner(owner).setPosition(position);
    rangesByEpoch.forEach(
        (epoch, copy) -> report.addEpochs(epoch).addBaseCounters(copy.baseCounter));
    return report.build();
  }

  synchronized long getUnsortedBytes() {
    return spools.stream().mapToLong(spool -> spool.contentLength).sum();
  }

  synchronized long getRunBytes() {
    return rangesByEpoch.values().stream()
        .flatMap(copy -> copy.runs.stream())
        .mapToLong(StandbyRun::length)
        .sum();
  }

  synchronized void discardContent() {
    isDiscarded = true;
    rangesByEpoch.values().forEach(copy -> copy.releaseRunsThrough(Long.MAX_VALUE));
    rangesByEpoch.clear();
    spools.forEach(spool -> spool.file.releaseFile());
    spools.clear();
  }
}
