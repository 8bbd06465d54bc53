package io.froe.sql.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeySchema;
import io.froe.protocol.keys.RowKeys;
import io.froe.sql.plan.TableScan;
import io.froe.sql.value.CellHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins consecutive rows of one sample each into one row with histories, which UNPACK expands to
 * the same rows. They must have the same columns, 8-byte values, the same used key fields, and
 * strictly monotonic timestamps. Any other row passes unchanged. Not thread-safe.
 */
public final class RowCoalescer implements CellReceiver {
  interface RowFinisher {
    /** The {@code key} of joined rows is the first that was read of their group. */
    void finishRow(ByteString key, boolean isJoined);
  }

  public static final int MAX_COLUMN_COUNT = 64;
  private static final int MAX_BATCH_CELL_COUNT = 4000;

  private final RowBuilder builder;
  private final RowFinisher rowFinisher;
  private final boolean mayReorderRows;
  private final @Nullable RowKeySchema keySchema;
  private final int usedFieldCount;

  // The first of the consecutive keys that have the same used fields.
  private @Nullable ByteString groupKey;
  private Predicate<ByteString> groupMatcher = key -> false;
  private @Nullable ByteString currentKey;
  private boolean isGroupAccepted;
  private byte @Nullable [] groupEndKey;

  // The current row, until it has a cell that is not part of one sample.
  private final RowBuilder.UsedColumn[] columns = new RowBuilder.UsedColumn[MAX_COLUMN_COUNT];
  private final long[] words = new long[MAX_COLUMN_COUNT];
  private int columnCount;
  private int wordCount;
  private long timestamp;
  private boolean isPassingThrough;

  // The joined rows, which the builder holds.
  private final RowBuilder.UsedColumn[] batchColumns = new RowBuilder.UsedColumn[MAX_COLUMN_COUNT];
  private final List<CellHistory> batchHistories = new ArrayList<>();
  private @Nullable ByteString batchKey;
  private long batchTimestamp;
  private int batchDirection;

  /**
   * {@code rowFinisher} processes the builder's row. Ascending timestamps are joined only if {@code
   * mayReorderRows}.
   */
  RowCoalescer(
      TableScan scan, RowBuilder builder, boolean mayReorderRows, RowFinisher rowFinisher) {
    this.builder = builder;
    this.mayReorderRows = mayReorderRows;
    this.rowFinisher = rowFinisher;
    usedFieldCount =
        IntStream.range(1, scan.layout().getFirstFamilyIndex())
            .filter(scan.usage()::usesColumn)
            .max()
            .orElse(0);
    keySchema = usedFieldCount == 0 ? null : scan.layout().getKeySchema();
  }

  @SuppressWarnings("ReferenceEquality")
  @Override
  public boolean acceptsKey(ByteString key) {
    if (key != currentKey && !groupMatcher.test(key)) {
      groupKey = key;
      groupMatcher =
          keySchema == null ? otherKey -> true : keySchema.createPrefixMatcher(key, usedFieldCount);
      groupEndKey = null;
      isGroupAccepted = builder.acceptsKey(key);
    }
    currentKey = key;
    return isGroupAccepted;
  }

  @Override
  public void startColumn(RowBuilder.@Nullable UsedColumn column) {
    if (isPassingThrough || column == null || columnCount == MAX_COLUMN_COUNT) {
      passRowThrough().startColumn(column);
    } else {
      columns[columnCount++] = column;
    }
  }

  @Override
  public @Nullable CellHistory getHistory() {
    return passRowThrough().getHistory();
  }

  @Override
  public void addCell(long timestampMicros, byte[] buffer, int valueOffset, int valueLength) {
    if (isPassingThrough
        || valueLength != Long.BYTES
        || (wordCount > 0 && timestampMicros != timestamp)) {
      passRowThrough().addCell(timestampMicros, buffer, valueOffset, valueLength);
    } else {
      timestamp = timestampMicros;
      words[wordCount++] = ByteBuffer.wrap(buffer).getLong(valueOffset);
    }
  }

  void finishRow(ByteString key) {
    if (isPassingThrough) {
      rowFinisher.finishRow(key, /* isJoined= */ false);
    } else if (columnCount > 0 && acceptsKey(key)) {
      startSamples(columns, columnCount, timestamp, 0);
      batchTimestamp = timestamp;
      for (int index = 0; index < columnCount; index++) {
        batchHistories.get(index).appendWord(timestamp, words[index]);
      }
    }
    isPassingThrough = false;
    columnCount = 0;
    wordCount = 0;
  }

  /**
   * Returns the end of the keys that have the used fields of the last accepted one if they conform:
   * empty for all keys, and null if it is unknown. One group has one instance.
   */
  public byte @Nullable [] findGroupEndKey() {
    if (groupEndKey == null && keySchema == null) {
      groupEndKey = new byte[0];
    } else if (groupEndKey == null
        && keySchema != null
        && usedFieldCount < keySchema.getFields().size()) {
      ByteString key = requireNonNull(groupKey);
      int[] offsets = keySchema.findFieldOffsets(key);
      if (offsets != null && offsets[usedFieldCount] >= 0) {
        groupEndKey = RowKeys.getPrefixEnd(key.substring(0, offsets[usedFieldCount])).toByteArray();
      }
    }
    return groupEndKey;
  }

  /**
   * Returns whether {@code key} is known to conform, and to be in the last accepted key's group.
   */
  public boolean isInGroup(ByteString key) {
    return groupMatcher.test(key);
  }

  /** Returns the schema to which the keys must conform, or null if the query uses no field. */
  public @Nullable RowKeySchema getKeySchema() {
    return keySchema;
  }

  /**
   * Adds the first {@code rowCount} elements of the arrays as whole rows of the last accepted key's
   * group.
   */
  public void addRows(
      RowBuilder.UsedColumn[] rowColumns, long[] timestamps, long[][] wordsByColumn, int rowCount) {
    for (int startIndex = 0, endIndex; startIndex < rowCount; startIndex = endIndex) {
      endIndex = findMonotonicEnd(timestamps, startIndex, rowCount);
      int count = endIndex - startIndex;
      startSamples(
          rowColumns,
          rowColumns.length,
          timestamps[startIndex],
          Long.compare(timestamps[endIndex - 1], timestamps[startIndex]));
      batchTimestamp = timestamps[endIndex - 1];
      for (int index = 0; index < rowColumns.length; index++) {
        CellHistory history = batchHistories.get(index);
        int targetIndex = history.appendEmptyWords(count);
        System.arraycopy(timestamps, startIndex, history.getTimestamps(), targetIndex, count);
        System.arraycopy(wordsByColumn[index], startIndex, history.getWords(), targetIndex, count);
      }
    }
  }

  private int findMonotonicEnd(long[] timestamps, int startIndex, int rowCount) {
    int index = startIndex + 1;
    while (index < rowCount && timestamps[index] < timestamps[index - 1]) {
      index++;
    }
    if (index == startIndex + 1 && mayReorderRows) {
      while (index < rowCount && timestamps[index] > timestamps[index - 1]) {
        index++;
      }
    }
    return index;
  }

  /** Processes the rows that were joined so far. */
  void flushBatch() {
    if (batchKey != null) {
      if (batchDirection > 0) {
        batchHistories.forEach(CellHistory::reverseWords);
      }
      rowFinisher.finishRow(batchKey, /* isJoined= */ true);
      batchKey = null;
    }
  }

  /** Makes the batch accept samples from {@code firstMicros} on; {@code direction} is 0 for one. */
  @SuppressWarnings("ReferenceEquality")
  private void startSamples(
      RowBuilder.UsedColumn[] sampleColumns, int count, long firstMicros, int direction) {
    int step = Long.compare(firstMicros, batchTimestamp);
    if (batchKey == groupKey
        && (step < 0 || (step > 0 && mayReorderRows))
        && step != -batchDirection
        && step != -direction
        && batchHistories.get(0).size() * count < MAX_BATCH_CELL_COUNT
        && Arrays.equals(sampleColumns, 0, count, batchColumns, 0, batchHistories.size())) {
      batchDirection = step;
      return;
    }
    flushBatch();
    batchKey = groupKey;
    batchDirection = direction;
    batchHistories.clear();
    for (int index = 0; index < count; index++) {
      batchColumns[index] = sampleColumns[index];
      builder.startColumn(sampleColumns[index]);
      batchHistories.add(builder.getHistory());
    }
  }

  private RowBuilder passRowThrough() {
    if (!isPassingThrough) {
      isPassingThrough = true;
      flushBatch();
      for (int index = 0; index < columnCount; index++) {
        builder.startColumn(columns[index]);
        if (index < wordCount) {
          requireNonNull(builder.getHistory()).appendWord(timestamp, words[index]);
        }
      }
    }
    return builder;
  }
}
