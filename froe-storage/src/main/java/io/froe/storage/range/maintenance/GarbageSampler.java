package io.froe.storage.range.maintenance;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.file.FileReference.WeightedKey;
import io.froe.storage.row.RowResolver;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures the overwritten and deleted part of a range by looking up a sample of its cells. Time
 * windows are never merged with each other, so no compaction would notice it.
 */
final class GarbageSampler {
  private static final int SAMPLE_COUNT = 32;

  private GarbageSampler() {}

  /** Returns the part of the bytes of {@code files} that {@code resolver} does not show. Blocks. */
  static float measureReplacedFraction(
      List<FileReference> files, RowResolver resolver, int bufferBytes) throws IOException {
    long intervalBytes =
        1 + files.stream().mapToLong(FileReference::getEstimatedBytes).sum() / SAMPLE_COUNT;
    long unsampledBytes = intervalBytes / 2;
    int sampleCount = 0;
    int replacedCount = 0;
    for (FileReference file : files) {
      for (WeightedKey row : file.sampleKeys()) {
        for (unsampledBytes += row.weight();
            unsampledBytes >= intervalBytes;
            unsampledBytes -= intervalBytes) {
          // The offset spreads the samples over the columns of a row.
          Entry entry = findEntry(file, row.key(), sampleCount++, bufferBytes / 2);
          if (entry != null && !resolver.isVisible(entry, bufferBytes / 2)) {
            replacedCount++;
          }
        }
      }
    }
    return (float) replacedCount / Math.max(1, sampleCount);
  }

  /** Returns the entry at {@code offset} from the start of {@code row}, or else the file's last. */
  private static @Nullable Entry findEntry(
      FileReference file, byte[] row, int offset, int bufferBytes) throws IOException {
    try (CellCursor cursor = file.getSource().openCursor(ReadMode.BLOCKING)) {
      cursor.setBufferLimit(bufferBytes);
      Entry last = null;
      Entry entry = cursor.seek(SeekKeys.beforeRow(row));
      for (int index = 0; entry != null; index++) {
        last = entry.duplicate();
        entry = index < offset ? cursor.next() : null;
      }
      return last;
    }
  }
}
