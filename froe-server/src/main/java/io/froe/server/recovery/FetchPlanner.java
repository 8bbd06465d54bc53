package io.froe.server.recovery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.log.LogPositions;
import io.froe.protocol.LogPosition;
import io.froe.protocol.LogSpan;
import io.froe.protocol.SealedLog;
import io.froe.protocol.TaskOutput;
import io.froe.storage.logsplit.LogOffsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which outputs of one log to fetch for which ranges, and when a range is complete.
 *
 * <p>Invariant: a range is reported complete only if successful fetches of its blocks cover every
 * byte of the sealed log after its start position, and no fetch for it is running. Outputs may
 * overlap, repeat, or belong to a file length that was never sealed; the last kind is ignored.
 *
 * <p>Does no I/O. Not thread-safe.
 *
 * @param <T> one replay of one range
 */
final class FetchPlanner<T> {
  /** After this many failed fetches of a span, this server splits the span itself. */
  private static final int MAX_REMOTE_FAILURES = 2;

  private final LogOffsets offsets;
  private final LongSupplier random;
  private final Map<LogPosition, RangeSet<Long>> coveredOffsetsByStart =
      new TreeMap<>(LogPositions.ORDER);
  private final Map<T, Progress> progressByRange = new LinkedHashMap<>();
  private final Map<Long, Source> sourcesById = new LinkedHashMap<>();

  /**
   * The sources that some range may need. Owners take them in random order: in the order of the
   * coordinator's list they would all fetch from the same worker at once.
   */
  private final List<Source> candidates = new ArrayList<>();

  /** The only ranges whose edits a private output has. */
  private final Map<Long, Set<T>> rangesByPrivateOutputId = new HashMap<>();

  private final Multiset<Range<Long>> failedSpans = HashMultiset.create();

  /** An output, or with {@code isLocalSplit} the task of an output that cannot be fetched. */
  record Source(TaskOutput output, Range<Long> offsets, boolean isLocalSplit) {
    LogSpan getSpan() {
      return output.getSpan();
    }
  }

  record Fetch<T>(Source source, List<T> ranges) {}

  private static final class Progress {
    final RangeSet<Long> fetched = TreeRangeSet.create();
    final List<Range<Long>> running = new ArrayList<>();

    boolean needsOffsets(Range<Long> span) {
      return !fetched.encloses(span) && !running.contains(span);
    }
  }

  FetchPlanner(SealedLog log, LongSupplier random) {
    this.random = random;
    offsets = new LogOffsets(log);
  }

  /** Adds a range that has all its edits before {@code start}. */
  void addRange(T range, LogPosition start) {
    Progress progress = new Progress();
    progress.fetched.addAll(
        coveredOffsetsByStart.computeIfAbsent(start, offsets::findCoveredOffsets));
    progressByRange.put(range, progress);
    resetCandidates();
  }

  void removeRange(T range) {
    progressByRange.remove(range);
  }

  void addOutput(TaskOutput output) {
    Range<Long> span = offsets.findOffsets(output.getSpan());
    if (span != null && !sourcesById.containsKey(output.getId())) {
      addSource(new Source(output, span, output.getNeedsLocalSplit()));
    }
  }

  /** Adds an output that was made for {@code ranges} alone, and that the coordinator lacks. */
  void addPrivateOutput(TaskOutput output, Set<T> ranges) {
    rangesByPrivateOutputId.put(output.getId(), ranges);
    addOutput(output);
  }

  boolean hasCandidates() {
    return !candidates.isEmpty();
  }

  /** Returns null if no known output is needed. The caller must report the fetch's outcome. */
  @Nullable Fetch<T> startFetch() {
    while (hasCandidates()) {
      Collections.swap(
          candidates, Math.floorMod(random.getAsLong(), candidates.size()), candidates.size() - 1);
      Source source = candidates.remove(candidates.size() - 1);
      List<T> ranges = new ArrayList<>();
      Set<T> coveredRanges =
          rangesByPrivateOutputId.getOrDefault(source.output.getId(), progressByRange.keySet());
      progressByRange.forEach(
          (range, progress) -> {
            if (coveredRanges.contains(range) && progress.needsOffsets(source.offsets)) {
              progress.running.add(source.offsets);
              ranges.add(range);
            }
          });
      if (!ranges.isEmpty()) {
        return new Fetch<>(source, ranges);
      }
    }
    return null;
  }

  void recordSuccess(Fetch<T> fetch) {
    endFetch(fetch).forEach(progress -> progress.fetched.add(fetch.source.offsets));
  }

  /**
   * Rejects the failed output and all other needed outputs of its worker: trying each of them would
   * cost one timeout each.
   *
   * @return the ids of the outputs that the coordinator should replace
   */
  List<Long> recordFailure(Fetch<T> fetch) {
    endFetch(fetch);
    Source failed = fetch.source;
    List<Long> rejectedIds = new ArrayList<>();
    if (failed.isLocalSplit) {
      sourcesById.remove(failed.output.getId());
      rejectedIds.add(failed.output.getId());
    } else if (failed.equals(sourcesById.get(failed.output.getId()))) {
      for (Source source : List.copyOf(sourcesById.values())) {
        if (!source.isLocalSplit && source.output.getWorker().equals(failed.output.getWorker())) {
          rejectSource(source, rejectedIds);
        }
      }
    }
    resetCandidates();
    rejectedIds.removeAll(rangesByPrivateOutputId.keySet());
    return rejectedIds;
  }

  boolean isComplete(T range) {
    Progress progress = progressByRange.get(range);
    Range<Long> wholeLog = offsets.getWholeLog();
    return progress != null
        && progress.running.isEmpty()
        && (wholeLog.isEmpty() || progress.fetched.encloses(wholeLog));
  }

  private void rejectSource(Source source, List<Long> rejectedIds) {
    sourcesById.remove(source.output.getId());
    if (progressByRange.values().stream().allMatch(p -> p.fetched.encloses(source.offsets))) {
      return;
    }
    failedSpans.add(source.offsets);
    if (failedSpans.count(source.offsets) >= MAX_REMOTE_FAILURES) {
      addSource(new Source(source.output, source.offsets, /* isLocalSplit= */ true));
    } else {
      rejectedIds.add(source.output.getId());
    }
  }

  private void resetCandidates() {
    candidates.clear();
    candidates.addAll(sourcesById.values());
  }

  private void addSource(Source source) {
    sourcesById.put(source.output.getId(), source);
    candidates.add(source);
  }

  /** Returns the progress of the fetch's ranges that have not been removed since. */
  private List<Progress> endFetch(Fetch<T> fetch) {
    List<Progress> affected = new ArrayList<>();
    for (T range : fetch.ranges) {
      Progress progress = progressByRange.get(range);
      if (progress != null) {
        progress.running.remove(fetch.source.offsets);
        affected.add(progress);
      }
    }
    return affected;
  }
}
