package io.froe.metrics;

import com.google.bigtable.v2.RowRange;
import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.metrics.MetricTables;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys of the rows of samples: {@code SHARD#PREFIX#ID#DAY#LABELS}.
 *
 * <p>A row's name is {@code PREFIX#LABELS}, and the shard and the id are its hash. Its locator,
 * {@code SHARD#PREFIX#ID}, is what the index stores. Rows may share a locator.
 */
final class SampleKeys {
  static final char DELIMITER = '#';

  /** Ends the prefix of a metric's name. */
  static final char PREFIX_END = '_';

  /** Leaves room for the other fields in the longest row key. */
  static final int MAX_SERIES_BYTES = 4000;

  static final String SERIES_SIZE_ERROR =
      "the metric name and the labels, as JSON, exceed the limit of " + MAX_SERIES_BYTES + " bytes";

  /** No row of samples has a lower key. */
  static final String FIRST_KEY = "0";

  /** The shard's digit and its delimiter. */
  static final int SHARD_LENGTH = 2;

  private static final int ID_LENGTH = 8;
  private static final int DAY_LENGTH = 10;

  /** The difference in length between a row's key and its name. */
  static final int KEY_OVERHEAD_BYTES = SHARD_LENGTH + ID_LENGTH + 1 + DAY_LENGTH + 1;

  private SampleKeys() {}

  /** Returns the rows of samples from {@code startKey} on. */
  static RowRange selectRowsFrom(String startKey) {
    return RowRange.newBuilder()
        .setStartKeyClosed(ByteString.copyFromUtf8(startKey))
        .setEndKeyOpen(MetricTables.INDEX_KEY_PREFIX)
        .build();
  }

  /** Returns, in key order, all rows that can have one of the metrics {@code storedNames}. */
  static List<RowRange> selectMetrics(List<String> storedNames) {
    return storedNames.stream()
        .flatMap(
            name ->
                IntStream.range(0, MetricTables.SHARD_COUNT)
                    .mapToObj(Integer::toHexString)
                    .map(shard -> shard + DELIMITER + getMetricPrefix(name) + DELIMITER))
        .filter(prefix -> Utf8.encodedLength(prefix) <= MAX_SERIES_BYTES + SHARD_LENGTH + 1)
        .map(ByteString::copyFromUtf8)
        .distinct()
        .sorted(RowKeys::compareKeys)
        .map(
            prefix ->
                RowRange.newBuilder()
                    .setStartKeyClosed(prefix)
                    .setEndKeyOpen(RowKeys.getPrefixEnd(prefix))
                    .build())
        .toList();
  }

  static int getShard(NameDictionary.Name row) {
    return (int) (row.hash() >>> Integer.SIZE) & (MetricTables.SHARD_COUNT - 1);
  }

  /** {@code date} is the result of {@link Days#formatDay}. */
  static ByteString createKey(NameDictionary.Name row, byte[] date) {
    byte[] name = row.bytes();
    int prefixLength = getPrefixLength(row);
    ByteBuffer key = ByteBuffer.allocate(name.length + KEY_OVERHEAD_BYTES);
    key.put(toHexDigit(getShard(row))).put((byte) DELIMITER).put(name, 0, prefixLength + 1);
    for (int digit = ID_LENGTH - 1; digit >= 0; digit--) {
      key.put(toHexDigit((int) row.hash() >>> (4 * digit)));
    }
    key.put((byte) DELIMITER).put(date).put(name, prefixLength, name.length - prefixLength);
    return UnsafeByteOperations.unsafeWrap(key.array());
  }

  /** Returns the locator in {@code key}, without the shard. */
  static byte[] getPosting(NameDictionary.Name row, ByteString key) {
    return key.substring(SHARD_LENGTH, SHARD_LENGTH + getPrefixLength(row) + 1 + ID_LENGTH)
        .toByteArray();
  }

  static String getLocatorPrefix(String locator) {
    return locator.substring(SHARD_LENGTH, Math.max(SHARD_LENGTH, locator.lastIndexOf(DELIMITER)));
  }

  static String getMetricPrefix(String storedName) {
    int end = storedName.indexOf(PREFIX_END);
    return end < 0 ? storedName : storedName.substring(0, end);
  }

  private static int getPrefixLength(NameDictionary.Name row) {
    return Bytes.indexOf(row.bytes(), (byte) DELIMITER);
  }

  private static byte toHexDigit(int value) {
    return (byte) HexFormat.of().toLowHexDigit(value);
  }
}
