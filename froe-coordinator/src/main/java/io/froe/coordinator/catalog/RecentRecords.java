package io.froe.coordinator.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.froe.protocol.CatalogRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The last records of a catalog, also those that it applied as a standby, so that a copy can catch
 * up without the whole state.
 */
public final class RecentRecords {
  public static final int MAX_RECORD_COUNT = 20_000;
  private static final long MAX_BYTES = 4 << 20;

  private final Deque<CatalogRecord> records = new ArrayDeque<>();
  private long byteCount;

  /** Returns whether the record after {@code index} and all later ones are kept. */
  private boolean hasRecordsAfter(long index) {
    return !records.isEmpty() && records.getFirst().getIndex() <= index + 1;
  }

  /** Returns the records in {@code (startIndex, endIndex]}, unless some have been dropped. */
  public Optional<List<CatalogRecord>> listRecords(long startIndex, long endIndex) {
    return !hasRecordsAfter(startIndex)
        ? Optional.empty()
        : Optional.of(
            Lists.reverse(
                Streams.stream(records.descendingIterator())
                    .takeWhile(record -> record.getIndex() > startIndex)
                    .filter(record -> record.getIndex() <= endIndex)
                    .toList()));
  }

  void addRecord(CatalogRecord record) {
    records.add(record);
    byteCount += record.getSerializedSize();
    while (records.size() > MAX_RECORD_COUNT || byteCount > MAX_BYTES) {
      byteCount -= records.removeFirst().getSerializedSize();
    }
  }
}
