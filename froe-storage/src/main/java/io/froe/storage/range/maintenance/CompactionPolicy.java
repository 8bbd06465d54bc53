package io.froe.storage.range.maintenance;

import static io.froe.storage.range.maintenance.FileSummary.sumBytes;
import static io.froe.storage.range.maintenance.FileSummary.sumExpiredBytes;

import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.range.maintenance.Selection.Reason;
import io.froe.storage.row.TableSchema;
import io.froe.storage.sstable.SsTableWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files to compact, from their catalog records alone. Immutable.
 *
 * <p>A range whose bytes mostly expire keeps them in {@link TimeWindows}, and drops the oldest. Any
 * other merges {@link SizeTiers}. In both, all files are rewritten when enough data may be deleted
 * or overwritten. {@code journal/decisions/compaction-policy.md} and {@code
 * journal/decisions/time-windows.md} compare the alternatives.
 */
public final class CompactionPolicy {
  private static final int MAX_PACED_MERGE_SECONDS = 30;

  private final long mergeBytesPerSecond;
  private final int minFileCount;
  private final int maxFileCount;
  private final int maxWindowedFileCount;
  private final int windowCount;
  private final double garbageFraction;
  private final long minIntervalMicros;
  private final long maxIntervalMicros;
  private final long idleDelayNanos;

  private final ClusterVersion clusterVersion;

  public CompactionPolicy(Settings settings, ClusterVersion clusterVersion) {
    this.clusterVersion = clusterVersion;
    mergeBytesPerSecond = settings.get(RangeSettings.COMPACTION_MERGE_RATE);
    minFileCount = settings.get(RangeSettings.COMPACTION_MIN_FILES);
    // A range that reached the throttle with no merge due would refuse writes forever.
    int fileCountLimit = (int) (0.7 * settings.get(RangeSettings.COMPACTION_THROTTLE_FILES));
    maxFileCount = Math.min(fileCountLimit, settings.get(RangeSettings.COMPACTION_MAX_FILES));
    windowCount = settings.get(RangeSettings.COMPACTION_TIME_WINDOWS);
    maxWindowedFileCount = (int) Math.min(fileCountLimit, 3L * maxFileCount + 2L * windowCount);
    garbageFraction = settings.get(RangeSettings.COMPACTION_GARBAGE_FRACTION);
    minIntervalMicros = settings.get(RangeSettings.COMPACTION_MIN_INTERVAL).toNanos() / 1000;
    maxIntervalMicros = settings.get(RangeSettings.COMPACTION_MAX_INTERVAL).toNanos() / 1000;
    idleDelayNanos = settings.get(RangeSettings.COMPACTION_IDLE_DELAY).toNanos();
  }

  long getIdleDelayNanos() {
    return idleDelayNanos;
  }

  /** Returns contiguous files to compact, or null. {@code files} is oldest first. */
  @Nullable Selection selectFiles(
      List<FileSummary> files, TableSchema schema, long nowMicros, boolean isIdle) {
    if (files.isEmpty()) {
      return null;
    }
    TimeWindows windows = TimeWindows.deriveWindows(files, windowCount, maxFileCount);
    ExpirySelector expiry = new ExpirySelector(files, schema, nowMicros);
    Selection selection = expiry.selectExpiredFiles();
    if (selection == null && getAgeMicros(files.get(0), nowMicros) >= minIntervalMicros) {
      if (files.stream().anyMatch(file -> file.isOutdated(schema))
          || hasOverdueExpiry(files, schema, nowMicros, windows)
          || (windows == null
              ? hasGarbageInTiers(files, nowMicros, isIdle)
              : hasGarbageInWindows(files, nowMicros))) {
        selection = new Selection(0, files.size(), Reason.GARBAGE);
      } else if (windows != null) {
        selection =
            exceedsGarbageLimit(sumExpiredBytes(files, nowMicros), files)
                ? expiry.selectOldestFiles()
                : expiry.selectMostlyExpiredFiles(windows);
      }
    }
    if (selection == null) {
      selection = selectMerge(files, windows);
    }
    if (selection == null) {
      selection = selectOldFormat(files, nowMicros, isIdle);
    }
    return selection == null ? null : selection.extendToBoundaries(files);
  }

  /**
   * Returns the bytes per second for a compaction, or 0 for no limit. Under an even load all ranges
   * need a merge in the same round of flushes, which at full speed would delay every log sync.
   */
  long getRateLimit(List<FileSummary> files, Selection selection) {
    List<FileSummary> inputs = selection.getInputs(files);
    return switch (selection.reason()) {
      case TIME_WINDOW ->
          getPacedRate(
              inputs,
              Math.max(
                  files.size() - selection.endIndex() - 1,
                  files.size() - maxWindowedFileCount + 2 * windowCount));
      case OLD_FORMAT -> getPacedRate(inputs, 0);
      case SIZE_TIER, GARBAGE, EXPIRED_FILES -> getRateLimit(inputs, files.size());
    };
  }

  /** Returns the limit for a size tier of {@code inputs} in a range of {@code fileCount} files. */
  public long getRateLimit(List<FileSummary> inputs, int fileCount) {
    return inputs.size() < minFileCount || fileCount > maxFileCount
        ? 0
        : getPacedRate(inputs, inputs.size() - minFileCount);
  }

  /** Each file by which compactions are behind doubles the rate. */
  private long getPacedRate(List<FileSummary> inputs, int excessFileCount) {
    return Math.max(
        (long) Math.scalb((double) mergeBytesPerSecond, Math.max(0, excessFileCount)),
        sumBytes(inputs) / MAX_PACED_MERGE_SECONDS);
  }

  /**
   * Returns the unexpired cells that a compaction of the oldest files removed per new cell, up to
   * 1. Bytes would mislead, because merged samples compress better.
   */
  static float getRemovalRatio(
      List<FileSummary> inputs, long outputCellCount, TableSchema schema, long nowMicros) {
    double removedCount = (double) -outputCellCount;
    for (FileSummary file : inputs) {
      double maxExpiredFraction =
          file.mayHaveExpiredCell(schema, nowMicros)
              ? file.getExpiredFraction(nowMicros)
                  + 1.0 / FileStatisticsCollector.EXPIRY_QUANTILE_COUNT
              : 0;
      removedCount += file.estimateCellCount() * Math.max(0, 1 - maxExpiredFraction);
    }
    double newCount =
        getUnresolvedFiles(inputs).stream().mapToDouble(FileSummary::estimateCellCount).sum();
    return (float) Math.min(1, Math.max(0, removedCount) / Math.max(1, newCount));
  }

  private @Nullable Selection selectMerge(List<FileSummary> files, @Nullable TimeWindows windows) {
    if (windows != null) {
      Selection selection = windows.selectFiles(files);
      return selection != null || files.size() <= maxWindowedFileCount
          ? selection
          : SizeTiers.selectEvenFiles(files, maxWindowedFileCount - maxFileCount);
    }
    int count = SizeTiers.countSimilarFiles(files);
    if (count >= minFileCount) {
      return new Selection(files.size() - count, files.size(), Reason.SIZE_TIER);
    }
    return files.size() > maxFileCount ? SizeTiers.selectEvenFiles(files, 0) : null;
  }

  private @Nullable Selection selectOldFormat(
      List<FileSummary> files, long nowMicros, boolean isIdle) {
    for (int index = 0; index < files.size(); index++) {
      FileSummary file = files.get(index);
      if (file.getStatistics().getFormatVersion() < SsTableWriter.getFormatVersion(clusterVersion)
          && getAgeMicros(file, nowMicros) >= (isIdle ? minIntervalMicros : maxIntervalMicros)) {
        return new Selection(index, index + 1, Reason.OLD_FORMAT);
      }
    }
    return null;
  }

  /** Returns whether an old file may hold expired cells that no drop of a window frees soon. */
  private boolean hasOverdueExpiry(
      List<FileSummary> files, TableSchema schema, long nowMicros, @Nullable TimeWindows windows) {
    long ageLimitMicros =
        windows == null ? Long.MAX_VALUE : windows.lifetimeMicros() - windows.widthMicros();
    return files.stream()
        .filter(file -> getAgeMicros(file, nowMicros) >= maxIntervalMicros)
        .flatMapToLong(file -> file.streamPassedAgeMicros(schema, nowMicros, maxIntervalMicros / 2))
        .anyMatch(ageMicros -> ageMicros < ageLimitMicros);
  }

  private boolean hasGarbageInTiers(List<FileSummary> files, long nowMicros, boolean isIdle) {
    long unresolvedBytes = sumBytes(getUnresolvedFiles(files));
    double garbageBytes = sumExpiredBytes(files, nowMicros) + estimateReplacedBytes(files);
    boolean hasInheritedFile = files.stream().anyMatch(FileSummary::isInherited);
    if (getAgeMicros(files.get(0), nowMicros) >= maxIntervalMicros) {
      return garbageBytes > 0 || unresolvedBytes > 0 || hasInheritedFile;
    }
    if (isIdle) {
      // Each newer byte may have replaced an older one, and an inherited file is deleted only when
      // no range refers to it.
      garbageBytes += hasInheritedFile ? sumBytes(files) : unresolvedBytes;
    }
    return exceedsGarbageLimit(garbageBytes, files);
  }

  private boolean hasGarbageInWindows(List<FileSummary> files, long nowMicros) {
    return exceedsGarbageLimit(estimateReplacedBytes(files), files)
        || files.stream()
            .anyMatch(
                file ->
                    file.getStatistics().getTombstoneCount() > 0
                        && nowMicros - file.getFirstFlushMicros() >= maxIntervalMicros);
  }

  private boolean exceedsGarbageLimit(double garbageBytes, List<FileSummary> files) {
    return garbageBytes > 0 && garbageBytes >= garbageFraction * sumBytes(files);
  }

  /**
   * Estimates the deleted and overwritten bytes. It assumes that each tombstone removes one cell of
   * the mean size, and that overwrites, which leave no trace in a flush, continue at their rate.
   */
  private static double estimateReplacedBytes(List<FileSummary> files) {
    long cellCount = 0;
    long tombstoneCount = 0;
    double sampledFraction = 0;
    for (FileSummary file : files) {
      cellCount += file.getStatistics().getCellCount();
      tombstoneCount += file.getStatistics().getTombstoneCount();
      sampledFraction = Math.max(sampledFraction, file.getStatistics().getReplacedFraction());
    }
    return Math.max(
        sumBytes(files)
            * Math.max(sampledFraction, (double) tombstoneCount / Math.max(1, cellCount)),
        (double) files.get(0).getStatistics().getRemovalRatio()
            * sumBytes(getUnresolvedFiles(files)));
  }

  /** Returns the files whose deletes and overwrites no compaction has applied to all older ones. */
  private static List<FileSummary> getUnresolvedFiles(List<FileSummary> files) {
    return files.subList(files.get(0).getStatistics().getIsFullCompaction() ? 1 : 0, files.size());
  }

  private static long getAgeMicros(FileSummary file, long nowMicros) {
    return nowMicros - file.getStatistics().getCreatedMicros();
  }
}
