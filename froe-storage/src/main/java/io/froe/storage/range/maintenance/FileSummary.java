package io.froe.storage.range.maintenance;

import com.google.common.math.LongMath;
import io.froe.protocol.DataFile;
import io.froe.protocol.FileStatistics;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.row.Family;
import io.froe.storage.row.TableSchema;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A file as the compaction policy sees it.
 *
 * @param bytes the size of the range's part of the file
 */
public record FileSummary(long bytes, DataFile descriptor) {
  static List<FileSummary> summarizeFiles(List<FileReference> files) {
    return files.stream()
        .map(file -> new FileSummary(file.getEstimatedBytes(), file.getDescriptor()))
        .toList();
  }

  static long sumBytes(List<FileSummary> files) {
    return files.stream().mapToLong(FileSummary::bytes).sum();
  }

  static double sumExpiredBytes(List<FileSummary> files, long timeMicros) {
    return files.stream()
        .mapToDouble(file -> file.bytes * file.getExpiredFraction(timeMicros))
        .sum();
  }

  FileStatistics getStatistics() {
    return descriptor.getStatistics();
  }

  /** Returns whether the file also holds rows of other ranges. */
  boolean isInherited() {
    return !descriptor.getStartKey().isEmpty() || !descriptor.getEndKey().isEmpty();
  }

  /** Returns false for a file of release 0.1.0, whose timestamps and first sequence are unknown. */
  boolean hasKnownBounds() {
    return getStatistics().hasFirstSequence();
  }

  long getFirstFlushMicros() {
    return hasKnownBounds()
        ? getStatistics().getFirstFlushMicros()
        : getStatistics().getCreatedMicros();
  }

  long getLastFlushMicros() {
    return hasKnownBounds()
        ? getStatistics().getLastFlushMicros()
        : getStatistics().getCreatedMicros();
  }

  double estimateCellCount() {
    return (double) getStatistics().getCellCount() * bytes / Math.max(1, descriptor.getLength());
  }

  /** Returns the part of the bytes that is expired, rounded down to a quantile. */
  double getExpiredFraction(long timeMicros) {
    FileStatistics statistics = getStatistics();
    int count = 0;
    while (count < statistics.getExpiryMicrosCount()
        && statistics.getExpiryMicros(count) < timeMicros) {
      count++;
    }
    return (double) count / FileStatisticsCollector.EXPIRY_QUANTILE_COUNT;
  }

  /** Returns whether every entry, if there is any, is a cell that its age alone removes. */
  boolean isExpired(TableSchema schema, long timeMicros) {
    FileStatistics statistics = getStatistics();
    return hasKnownBounds()
        && statistics.getTombstoneCount() == 0
        && statistics.getRangeEditCount() == 0
        && statistics.getFamilyIdsList().stream()
            .allMatch(id -> schema.isExpired(id, statistics.getMaxTimestampMicros(), timeMicros));
  }

  boolean mayHaveExpiredCell(TableSchema schema, long timeMicros) {
    return getStatistics().getFamilyIdsList().stream()
        .anyMatch(id -> schema.isExpired(id, getStatistics().getMinTimestampMicros(), timeMicros));
  }

  /**
   * Returns the max-ages that a cell may have passed by {@code timeMicros}, and after the last
   * compaction that removed cells. Unlike the quantiles, they cover small parts and intersections.
   *
   * @param slackMicros how far that compaction's time may have been before the file's creation
   */
  LongStream streamPassedAgeMicros(TableSchema schema, long timeMicros, long slackMicros) {
    FileStatistics statistics = getStatistics();
    long maxAgeMicros = LongMath.saturatedSubtract(timeMicros, statistics.getMinTimestampMicros());
    long minAgeMicros =
        statistics.getIsFullCompaction()
            ? LongMath.saturatedSubtract(
                statistics.getCreatedMicros() - slackMicros, statistics.getMaxTimestampMicros())
            : 0;
    return statistics.getFamilyIdsList().stream()
        .map(schema::findFamily)
        .filter(Objects::nonNull)
        .flatMapToLong(family -> family.gcPolicy().streamMaxAgeMicros())
        .filter(ageMicros -> ageMicros >= minAgeMicros && ageMicros < maxAgeMicros);
  }

  /**
   * Returns whether the file holds a range edit or a dropped family, or predates a family's GC
   * rule.
   */
  boolean isOutdated(TableSchema schema) {
    FileStatistics statistics = getStatistics();
    for (int familyId : statistics.getFamilyIdsList()) {
      Family family = schema.findFamily(familyId);
      if (family == null
          || family.policyChanges().stream()
              .anyMatch(change -> change.schemaVersion() > statistics.getSchemaVersion())) {
        return true;
      }
    }
    return statistics.getHasRangeEdits();
  }
}
