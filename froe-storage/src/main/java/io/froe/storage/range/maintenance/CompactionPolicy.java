package io.froe.storage.range.maintenance;

import io.froe.protocol.FileStatistics;
import io.froe.runtime.Settings;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.row.Family;
import io.froe.storage.row.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files to compact, from their catalog records alone. Immutable.
 *
 * <p>Adjacent files of similar size are merged, which bounds the number of files that a read opens.
 * Only a compaction of all files frees space, so one is also chosen when enough data has expired or
 * may be deleted. {@code journal/compaction-policy.md} compares the alternatives.
 */
public final class CompactionPolicy {
  /**
   * A file as the policy sees it.
   *
   * @param bytes the size of the range's part of the file
   * @param isInherited whether the file also holds rows of other ranges
   */
  public record Candidate(long bytes, boolean isInherited, FileStatistics statistics) {}

  /** The files at {@code [startIndex, endIndex)}. */
  record Selection(int startIndex, int endIndex) {}

  /** Files are of similar size if the largest is at most this many times the mean of the rest. */
  private static final int SIMILAR_SIZE_RATIO = 3;

  private static final int MAX_PACED_MERGE_SECONDS = 30;

  private final long mergeBytesPerSecond;
  private final int minFileCount;
  private final int maxFileCount;
  private final double garbageFraction;
  private final long minIntervalMicros;
  private final long maxIntervalMicros;
  private final long idleDelayNanos;

  public CompactionPolicy(Settings settings) {
    mergeBytesPerSecond = settings.get(RangeSettings.COMPACTION_MERGE_RATE);
    minFileCount = settings.get(RangeSettings.COMPACTION_MIN_FILES);
    maxFileCount = settings.get(RangeSettings.COMPACTION_MAX_FILES);
    garbageFraction = settings.get(RangeSettings.COMPACTION_GARBAGE_FRACTION);
    minIntervalMicros = settings.get(RangeSettings.COMPACTION_MIN_INTERVAL).toNanos() / 1000;
    maxIntervalMicros = settings.get(RangeSettings.COMPACTION_MAX_INTERVAL).toNanos() / 1000;
    idleDelayNanos = settings.get(RangeSettings.COMPACTION_IDLE_DELAY).toNanos();
  }

  long getIdleDelayNanos() {
    return idleDelayNanos;
  }

  /** Returns the files to merge, or null. {@code files} is oldest first. */
  @Nullable Selection selectFiles(
      List<Candidate> files, TableSchema schema, long nowMicros, boolean isIdle) {
    if (files.isEmpty()) {
      return null;
    }
    if (needsFullCompaction(files, schema, nowMicros, isIdle)) {
      return new Selection(0, files.size());
    }
    Selection selection = selectSimilarFiles(files);
    return selection != null || files.size() <= maxFileCount
        ? selection
        : selectSmallestFiles(files, Math.min(files.size(), minFileCount));
  }

  /**
   * Returns the bytes per second for a compaction of {@code inputs} in a range of {@code fileCount}
   * files, or 0 for no limit. Under an even load all ranges need a merge in the same round of
   * flushes, which at full speed would delay every log sync.
   */
  public long getRateLimit(List<Candidate> inputs, int fileCount) {
    if (inputs.size() < minFileCount || fileCount > maxFileCount) {
      return 0;
    }
    return Math.max(
        (long) Math.scalb((double) mergeBytesPerSecond, inputs.size() - minFileCount),
        sumBytes(inputs) / MAX_PACED_MERGE_SECONDS);
  }

  /** Returns the bytes that a full compaction of {@code inputs} removed per new byte, up to 1. */
  static float getRemovalRatio(List<Candidate> inputs, long outputBytes) {
    long removedBytes = Math.max(0, sumBytes(inputs) - outputBytes);
    return Math.min(1, (float) removedBytes / Math.max(1, sumMergeableBytes(inputs)));
  }

  /** Returns the longest run of the newest files that are of similar size, if it is long enough. */
  private @Nullable Selection selectSimilarFiles(List<Candidate> files) {
    Selection selection = null;
    long totalBytes = 0;
    long maxBytes = 0;
    for (int count = 1; count <= files.size(); count++) {
      long bytes = files.get(files.size() - count).bytes();
      totalBytes += bytes;
      maxBytes = Math.max(maxBytes, bytes);
      if (count >= minFileCount
          && maxBytes * (count - 1) <= SIMILAR_SIZE_RATIO * (totalBytes - maxBytes)) {
        selection = new Selection(files.size() - count, files.size());
      }
    }
    return selection;
  }

  private static Selection selectSmallestFiles(List<Candidate> files, int count) {
    int bestIndex = 0;
    for (int index = 1; index + count <= files.size(); index++) {
      if (sumBytes(files.subList(index, index + count))
          < sumBytes(files.subList(bestIndex, bestIndex + count))) {
        bestIndex = index;
      }
    }
    return new Selection(bestIndex, bestIndex + count);
  }

  private boolean needsFullCompaction(
      List<Candidate> files, TableSchema schema, long nowMicros, boolean isIdle) {
    FileStatistics oldest = files.get(0).statistics();
    long ageMicros = nowMicros - oldest.getCreatedMicros();
    if (ageMicros < minIntervalMicros) {
      return false;
    }
    if (files.stream().anyMatch(file -> isOutdated(file.statistics(), schema))) {
      return true;
    }
    long mergeableBytes = sumMergeableBytes(files);
    // Overwrites leave no trace in the statistics, so they are assumed to continue at their rate.
    double garbageBytes =
        Math.max(
            estimateExpiredBytes(files, nowMicros) + estimateDeletedBytes(files),
            (double) oldest.getRemovalRatio() * mergeableBytes);
    boolean hasInheritedFile = files.stream().anyMatch(Candidate::isInherited);
    if (ageMicros >= maxIntervalMicros) {
      return garbageBytes > 0 || mergeableBytes > 0 || hasInheritedFile;
    }
    if (isIdle) {
      // Each newer byte may have replaced an older one, and an inherited file is deleted only when
      // no range refers to it.
      garbageBytes += hasInheritedFile ? sumBytes(files) : mergeableBytes;
    }
    return garbageBytes > 0 && garbageBytes >= garbageFraction * sumBytes(files);
  }

  /**
   * Returns whether the file holds a range edit or a dropped family, or predates a family's GC
   * rule.
   */
  private static boolean isOutdated(FileStatistics file, TableSchema schema) {
    for (int familyId : file.getFamilyIdsList()) {
      Family family = schema.findFamily(familyId);
      if (family == null
          || family.policyChanges().stream()
              .anyMatch(change -> change.schemaVersion() > file.getSchemaVersion())) {
        return true;
      }
    }
    return file.getHasRangeEdits();
  }

  private static double estimateExpiredBytes(List<Candidate> files, long nowMicros) {
    double expiredBytes = 0;
    for (Candidate file : files) {
      long quantileCount =
          file.statistics().getExpiryMicrosList().stream().filter(time -> time < nowMicros).count();
      expiredBytes +=
          (double) file.bytes() * quantileCount / FileStatisticsCollector.EXPIRY_QUANTILE_COUNT;
    }
    return expiredBytes;
  }

  /** Assumes that each tombstone removes one cell of the mean size. */
  private static double estimateDeletedBytes(List<Candidate> files) {
    long cellCount = 0;
    long tombstoneCount = 0;
    for (Candidate file : files) {
      cellCount += file.statistics().getCellCount();
      tombstoneCount += file.statistics().getTombstoneCount();
    }
    return (double) sumBytes(files) * tombstoneCount / Math.max(1, cellCount);
  }

  /** Returns the bytes that no full compaction has processed. */
  private static long sumMergeableBytes(List<Candidate> files) {
    return sumBytes(files)
        - (files.get(0).statistics().getIsFullCompaction() ? files.get(0).bytes() : 0);
  }

  private static long sumBytes(List<Candidate> files) {
    return files.stream().mapToLong(Candidate::bytes).sum();
  }
}
