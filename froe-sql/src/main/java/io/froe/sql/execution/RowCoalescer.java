package io.froe.sql.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeySchema;
import io.froe.sql.plan.TableScan;
import io.froe.sql.value.CellHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins consecutive rows of one sample each into one row with histories, which UNPACK expands to
 * the same rows. They must have the same columns, 8-byte values, the same used key fields, and
 * strictly monotonic timestamps. Any other row passes unchanged. Not thread-safe.
 */
final class RowCoalescer implements CellReceiver {
  private static final int MAX_COLUMN_COUNT = 64;
  private static final int MAX_BATCH_ROW_COUNT = 512;

  private final RowBuilder builder;
  private final Consumer<ByteString> rowFinisher;
  private final boolean mayReorderRows;
  private final @Nullable RowKeySchema keySchema;
  private final int usedFieldCount;

  // The first of the consecutive keys that have the same used fields.
  private @Nullable ByteString groupKey;
  private Predicate<ByteString> groupMatcher = key -> false;
  private @Nullable ByteString currentKey;
  private boolean isGroupAccepted;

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
      TableScan scan,
      RowBuilder builder,
      boolean mayReorderRows,
      Consumer<ByteString> rowFinisher) {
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
      rowFinisher.accept(key);
    } else if (columnCount > 0 && acceptsKey(key)) {
      if (continuesBatch()) {
        batchDirection = Long.compare(timestamp, batchTimestamp);
      } else {
        startBatch();
      }
      batchTimestamp = timestamp;
      for (int index = 0; index < columnCount; index++) {
        batchHistories.get(index).appendWord(timestamp, words[index]);
      }
    }
    isPassingThrough = false;
    columnCount = 0;
    wordCount = 0;
  }

  /** Processes the rows that were joined so far. */
  void flushBatch() {
    if (batchKey != null) {
      if (batchDirection > 0) {
        batchHistories.forEach(CellHistory::reverseWords);
      }
      rowFinisher.accept(batchKey);
      batchKey = null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean continuesBatch() {
    int direction = Long.compare(timestamp, batchTimestamp);
    return batchKey == groupKey
        && (direction < 0 || (direction > 0 && mayReorderRows))
        && direction != -batchDirection
        && batchHistories.get(0).size() < MAX_BATCH_ROW_COUNT
        && Arrays.equals(columns, 0, columnCount, batchColumns, 0, batchHistories.size());
  }

  private void startBatch() {
    flushBatch();
    batchKey = groupKey;
    batchDirection = 0;
    batchHistories.clear();
    for (int index = 0; index < columnCount; index++) {
      batchColumns[index] = columns[index];
      builder.startColumn(columns[index]);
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
