package io.froe.server.hosting;

import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.hosting.FlushPacer.OverdueRange;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.WorkTracker;
import io.froe.storage.range.state.RangeStatistics;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Decides which ranges to flush and compact, and how much of the log is still needed. Confined to
 * the event thread, except for {@link #getLargestFileCount}.
 */
final class MaintenanceScheduler {
  private static final Duration DEBT_SAMPLE_INTERVAL = Duration.ofSeconds(5);
  private static final Comparator<Candidate> OLDEST_FIRST =
      Comparator.comparingLong(candidate -> candidate.statistics.oldestLogPosition());
  private static final Comparator<Candidate> LARGEST_FIRST =
      Comparator.comparingLong(candidate -> -candidate.statistics.memoryBytes());
  private static final Comparator<Candidate> RECOVERED_FIRST =
      Comparator.<Candidate, Boolean>comparing(candidate -> !candidate.statistics.hasRecoveredRun())
          .thenComparing(LARGEST_FIRST);
  private static final Comparator<Candidate> MOST_FILES_FIRST =
      Comparator.comparingInt(candidate -> -candidate.statistics.fileCount());

  private final Environment environment;
  private final HostedRanges ranges;
  private final RangeContext context;
  private final LogBacklog backlog;
  private final Standbys standbys;
  private final RangeTasks flushes;
  private final RangeTasks compactions;

  /** Used only while a commit that waits for a backup occupies a thread. */
  private final RangeTasks spareCompactions;

  private final FlushPacer pacer;
  private final ColdFlushPacer coldPacer;
  private final long flushSize;

  private final int recoveredFlushLimit;

  private final long recoveredDeferralNanos;
  private volatile int largestFileCount;
  private volatile long debtBytes;
  private long debtSampleNanos;

  private record Candidate(HostedRange hosted, RangeStatistics statistics) {}

  MaintenanceScheduler(
      Environment environment,
      Settings settings,
      Executor eventThread,
      HostedRanges ranges,
      RangeContext context,
      LogBacklog backlog,
      Standbys standbys) {
    this.environment = environment;
    this.ranges = ranges;
    this.context = context;
    this.backlog = backlog;
    this.standbys = standbys;
    pacer =
        new FlushPacer(
            environment,
            backlog.getDeadlineBytes(),
            settings.get(HostingSettings.MAINTENANCE_INTERVAL));
    flushes =
        new RangeTasks(
            environment,
            settings,
            eventThread,
            "flush",
            settings.get(HostingSettings.FLUSH_THREADS));
    compactions =
        new RangeTasks(
            environment,
            settings,
            eventThread,
            "compaction",
            settings.get(HostingSettings.COMPACTION_THREADS));
    spareCompactions = new RangeTasks(environment, settings, eventThread, "spare-compaction", 1);
    flushSize = settings.get(HostingSettings.FLUSH_SIZE);

    recoveredFlushLimit = settings.get(HostingSettings.RECOVERED_FLUSH_THREADS);
    coldPacer = new ColdFlushPacer(environment, settings);
    recoveredDeferralNanos = settings.get(HostingSettings.RECOVERED_FLUSH_DEFERRAL).toNanos();
    debtSampleNanos = environment.getMonotonicNanos();
    Gauge.builder("froe.compaction.debt.bytes", () -> debtBytes)
        .register(environment.getMeterRegistry());
  }

  int getLargestFileCount() {
    return largestFileCount;
  }

  /** Trims the log, and gives the most urgent work to the free threads. */
  void scheduleWork() {
    // Read before the ranges: an edit that their statistics miss has a later position.
    long oldestPosition = context.getLog().getDurablePosition() + 1;
    List<Candidate> candidates = new ArrayList<>();
    long flushMemoryBytes = context.getMemoryPool().getFlushBytes();
    int fileCount = 0;
    for (HostedRange hosted : ranges.getRanges()) {
      RangeStatistics statistics = hosted.range.getStatistics();
      candidates.add(new Candidate(hosted, statistics));
      if (hosted.isFlushing) {
        hosted.range.changeFlushRate(getFlushRate(statistics));
      }
      oldestPosition = Math.min(oldestPosition, statistics.oldestLogPosition());
      // Files that no compaction may merge must not throttle the writes of other ranges.
      if (statistics.throttledFileCount() > fileCount && mayCompact(hosted)) {
        fileCount = statistics.throttledFileCount();
      }
    }
    largestFileCount = fileCount;
    backlog.trimLog(oldestPosition);

    if (context.getMemoryBytes() > flushMemoryBytes) {
      flushLargestRanges(candidates);
    }
    flushOldestRanges(candidates);
    startFlushes(
        candidates,
        LARGEST_FIRST,
        candidate ->
            isServing(candidate)
                && candidate.statistics.unflushedEdits() > 0
                && !candidate.statistics.hasRecoveredRun()
                && candidate.statistics.memoryBytes() >= flushSize);
    startRecoveredFlushes(candidates);
    startCompactions(candidates);
    sampleCompactionDebt();
  }

  private void sampleCompactionDebt() {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - debtSampleNanos >= DEBT_SAMPLE_INTERVAL.toNanos()) {
      debtSampleNanos = nowNanos;
      debtBytes =
          ranges.getRanges().stream()
              .mapToLong(hosted -> hosted.range.computeCompactionDebt())
              .sum();
    }
  }

  private void flushLargestRanges(List<Candidate> candidates) {
    long excessBytes = context.getMemoryBytes() - context.getMemoryPool().getFlushBytes();
    for (Candidate candidate : candidates) {
      excessBytes -= candidate.hosted.isFlushing ? candidate.statistics.memoryBytes() : 0;
    }
    candidates.sort(LARGEST_FIRST);
    for (Candidate candidate : candidates) {
      if (excessBytes > 0 && canFlush(candidate) && isServing(candidate) && holdsEdits(candidate)) {
        environment.reachProbe("hosting.flush-for-memory");
        excessBytes -= candidate.statistics.memoryBytes();
        startFlush(candidate.hosted);
      }
    }
  }

  /** Flushes the ranges that keep the oldest log files, at the pace that the pacer allows. */
  private void flushOldestRanges(List<Candidate> candidates) {
    List<Candidate> overdueRanges =
        candidates.stream()
            .filter(candidate -> backlog.isPastLimit(candidate.statistics.oldestLogPosition()))
            .sorted(OLDEST_FIRST)
            .toList();
    long position = context.getLog().getAppendPosition();
    pacer.updateCredit(
        position,
        overdueRanges.stream()
            .map(Candidate::statistics)
            .map(
                range ->
                    new OverdueRange(position - range.oldestLogPosition(), range.unflushedBytes()))
            .toList());
    int activeCount =
        (int) overdueRanges.stream().filter(candidate -> candidate.hosted.isFlushing).count();
    for (Candidate candidate : overdueRanges) {
      if (canFlush(candidate)) {
        if (!pacer.admitFlush(candidate.statistics.unflushedBytes(), activeCount++)) {
          return;
        }
        startFlush(candidate.hosted, getFlushRate(candidate.statistics));
      }
    }
  }

  /** Flushes, at a limited rate, the ranges whose next recovery would be cold. */
  private void startRecoveredFlushes(List<Candidate> candidates) {
    List<Candidate> coldRanges =
        candidates.stream()
            .filter(
                candidate ->
                    candidate.statistics.hasRecoveredRun()
                        || (isServing(candidate) && standbys.needsFlush(candidate.hosted.range)))
            .toList();
    coldPacer.updateRate(
        pacer.isLogIdle() ? 0 : context.getLog().getRecentSyncNanos(),
        !coldRanges.isEmpty(),
        candidates.stream().anyMatch(this::defersRecoveredFlushes));
    if (!coldPacer.allowsFlush()) {
      return;
    }
    long activeCount = coldRanges.stream().filter(candidate -> candidate.hosted.isFlushing).count();
    coldRanges.stream()
        // A further flush would delay the one for which a closing range holds its writes.
        .filter(candidate -> !candidate.hosted.isFlushing && !candidate.hosted.isClosing)
        .sorted(RECOVERED_FIRST)
        .limit(Math.max(0, recoveredFlushLimit - activeCount))
        .forEach(candidate -> startFlush(candidate.hosted, getFlushRate(candidate.statistics)));
  }

  /** Returns the limit of a paced flush in bytes per second, or 0 for none. */
  private long getFlushRate(RangeStatistics statistics) {
    if (context.getMemoryBytes() > context.getMemoryPool().getFlushBytes()) {
      return 0;
    }
    return backlog.isPastLimit(statistics.oldestLogPosition())
        ? pacer.getBytesPerSecond()
        : coldPacer.getBytesPerSecond();
  }

  private void startFlushes(
      List<Candidate> candidates, Comparator<Candidate> order, Predicate<Candidate> needsFlush) {
    candidates.sort(order);
    for (Candidate candidate : candidates) {
      if (canFlush(candidate) && needsFlush.test(candidate)) {
        startFlush(candidate.hosted);
      }
    }
  }

  private void startFlush(HostedRange hosted) {
    startFlush(hosted, /* maxBytesPerSecond= */ 0);
  }

  private void startFlush(HostedRange hosted, long maxBytesPerSecond) {
    hosted.isFlushing = true;
    flushes.startTask(
        hosted.range,
        () -> hosted.range.flushAtRate(maxBytesPerSecond),
        isSuccess -> {
          hosted.isFlushing = false;
          scheduleWork();
        });
  }

  private void startCompactions(List<Candidate> candidates) {
    candidates.sort(MOST_FILES_FIRST);
    startCompactions(candidates, compactions);
    if (candidates.stream()
        .anyMatch(candidate -> candidate.hosted.range.isCompactionAwaitingBackup())) {
      startCompactions(candidates, spareCompactions);
    }
  }

  private void startCompactions(List<Candidate> candidates, RangeTasks tasks) {
    for (Candidate candidate : candidates) {
      HostedRange hosted = candidate.hosted;
      if (tasks.hasFreeThread()
          && !hosted.isCompacting
          && !hosted.isClosing
          && hosted.range.needsCompaction()
          && mayCompact(hosted)) {
        hosted.isCompacting = true;
        tasks.startTask(
            hosted.range,
            () -> hosted.range.compact(/* isFull= */ false),
            isSuccess -> {
              hosted.isCompacting = false;
              scheduleWork();
            });
      }
    }
  }

  private boolean mayCompact(HostedRange hosted) {
    return !context
        .getWorkTracker()
        .isIsolated(hosted.range.getEpoch(), WorkTracker.createWork(RangeWork.Kind.COMPACTION));
  }

  private boolean canFlush(Candidate candidate) {
    return flushes.hasFreeThread() && !candidate.hosted.isFlushing;
  }

  private boolean defersRecoveredFlushes(Candidate candidate) {
    return candidate.hosted.range.getState() == RangeState.RECOVERING
        && environment.getMonotonicNanos() - candidate.hosted.openNanos < recoveredDeferralNanos;
  }

  private static boolean holdsEdits(Candidate candidate) {
    return candidate.statistics.unflushedEdits() > 0 || candidate.statistics.hasRecoveredRun();
  }

  private static boolean isServing(Candidate candidate) {
    return candidate.hosted.range.getState() == RangeState.SERVING;
  }
}
