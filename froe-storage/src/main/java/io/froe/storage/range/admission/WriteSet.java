package io.froe.storage.range.admission;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import io.froe.storage.edit.EditEncoder;

/**
 * The part of a range on which the order of a write matters. Two writes commute unless their sets
 * conflict: aggregates, and the retention of the newest versions, do not depend on order.
 *
 * @param rowHash identifies the row, or is {@link #ALL_ROWS_HASH}
 * @param isExclusive whether the write conflicts with every other write of its row
 * @param putTimestamps the timestamps of the cells that a write sets, unless it is exclusive
 */
public record WriteSet(long rowHash, boolean isExclusive, ImmutableLongArray putTimestamps) {
  /** No row has this hash. */
  static final long ALL_ROWS_HASH = 0;

  /** The set of a drop of rows, and of a change of the schema. */
  public static final WriteSet ALL_ROWS =
      new WriteSet(ALL_ROWS_HASH, /* isExclusive= */ true, ImmutableLongArray.of());

  /** Returns the set of a write that does not depend on its row. */
  public static WriteSet fromBlindEdit(EditEncoder edit) {
    long rowHash = hashRow(edit.getBuffer(), edit.getRowOffset(), edit.getRowLength());
    return edit.hasOnlyTimestampedCells()
        ? new WriteSet(rowHash, /* isExclusive= */ false, edit.copyPutTimestamps())
        : new WriteSet(rowHash, /* isExclusive= */ true, ImmutableLongArray.of());
  }

  public static WriteSet createExclusive(ByteString rowKey) {
    return new WriteSet(
        hashRow(rowKey.toByteArray(), 0, rowKey.size()),
        /* isExclusive= */ true,
        ImmutableLongArray.of());
  }

  WriteSet toExclusive() {
    return new WriteSet(rowHash, /* isExclusive= */ true, ImmutableLongArray.of());
  }

  boolean coversAllRows() {
    return rowHash == ALL_ROWS_HASH;
  }

  /** {@code other} must cover this set's row. */
  boolean conflictsWith(WriteSet other) {
    boolean hasConflict = isExclusive || other.isExclusive;
    for (int index = 0; index < putTimestamps.length() && !hasConflict; index++) {
      hasConflict = other.putTimestamps.contains(putTimestamps.get(index));
    }
    return hasConflict;
  }

  private static long hashRow(byte[] buffer, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(buffer, offset, length).asLong()
        | Long.MIN_VALUE;
  }
}
