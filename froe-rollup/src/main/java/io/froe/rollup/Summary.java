package io.froe.rollup;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.froe.protocol.Rollup;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.rollup.RollupKeys;
import io.froe.protocol.rollup.RollupTables;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The cells of one series and interval.
 *
 * @param values the value of each of {@link RollupTables#FAMILIES}, and then the wide sum if that
 *     changes; an empty one deletes its cell
 */
record Summary(ByteString rowKey, ByteString qualifier, long startMicros, List<ByteString> values) {
  /** The heap of a summary and of its mutations, besides the key and the qualifier. */
  static final int OVERHEAD_BYTES = 512;

  static final Comparator<Summary> ORDER =
      Comparator.comparing(Summary::rowKey, RowKeys::compareKeys)
          .thenComparingLong(Summary::startMicros)
          .thenComparing(Summary::qualifier, RowKeys::compareKeys);

  /** Returns a summary that deletes the stored one. */
  static Summary createDeletion(
      Rollup rollup, ByteString rowKey, ByteString qualifier, long startMicros) {
    return new Summary(
        rowKey,
        qualifier,
        startMicros,
        Collections.nCopies(RollupTables.listFamilies(rollup).size(), ByteString.EMPTY));
  }

  Summary withValues(List<ByteString> newValues) {
    return new Summary(rowKey, qualifier, startMicros, newValues);
  }

  /** Returns a summary that also replaces or deletes a stored wide sum. */
  Summary withWideSum() {
    return values.size() > RollupTables.FAMILIES.size()
        ? this
        : withValues(Stream.concat(values.stream(), Stream.of(ByteString.EMPTY)).toList());
  }

  /** Returns whether its row key is valid, and in {@code [startKey, endKey)}. */
  boolean isStoredIn(ByteString startKey, ByteString endKey) {
    return rowKey.size() <= RollupKeys.MAX_KEY_BYTES
        && RowKeys.compareKeys(rowKey, startKey) >= 0
        && RowKeys.isBeforeEnd(rowKey, endKey);
  }

  void addMutations(MutateRowsRequest.Entry.Builder entry) {
    for (int index = 0; index < values.size(); index++) {
      String family = Iterables.get(RollupTables.FAMILIES, index, RollupTables.WIDE_SUM_FAMILY);
      if (values.get(index).isEmpty()) {
        entry
            .addMutationsBuilder()
            .getDeleteFromColumnBuilder()
            .setFamilyName(family)
            .setColumnQualifier(qualifier)
            .getTimeRangeBuilder()
            .setStartTimestampMicros(startMicros)
            .setEndTimestampMicros(startMicros + 1000);
      } else {
        entry
            .addMutationsBuilder()
            .getSetCellBuilder()
            .setFamilyName(family)
            .setColumnQualifier(qualifier)
            .setTimestampMicros(startMicros)
            .setValue(values.get(index));
      }
    }
  }
}
