package io.froe.storage.token;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeys;

/**
 * The rows of one range that had a delete within the token window, as hash buckets with the time of
 * their latest one. It may report a row that had none, and never omits one. Not thread-safe.
 */
public final class RecentDeletes {
  /** The time of a replayed delete, until {@link #limitTimes} gives it one. */
  public static final long UNKNOWN_SECONDS = 0xFFFF_FFFEL;

  /** They fit a table of 40 KiB. */
  private static final int BUCKET_COUNT = 1500;

  private static final int MAX_UNMERGED_BYTES = 1 << 10;
  private static final int ALL_ROWS = BUCKET_COUNT;

  /** The second key of a bucket is the length of its dropped prefix, or 0 for a single row. */
  private static final int MAX_PREFIX_LENGTH = 64;

  private StandaloneTokens buckets = new StandaloneTokens();

  RecentDeletes() {}

  private static int computeBucket(byte[] rowKey, int offset, int length) {
    return Math.floorMod(
        Hashing.murmur3_32_fixed().hashBytes(rowKey, offset, length).asInt(), BUCKET_COUNT);
  }

  /** Records a delete in one row. */
  public void addDelete(byte[] rowKey, int offset, int length, long seconds) {
    buckets.addToken(computeBucket(rowKey, offset, length), 0, seconds, /* isDirty= */ true);
  }

  /** Records a drop of the rows in {@code [startKey, endKey)}, by a prefix that they all have. */
  public void addDrop(ByteString startKey, ByteString endKey, long seconds) {
    int length = Math.min(startKey.size(), MAX_PREFIX_LENGTH);
    while (RowKeys.exceedsEnd(endKey, RowKeys.getPrefixEnd(startKey.substring(0, length)))) {
      length--;
    }
    int bucket = length == 0 ? ALL_ROWS : computeBucket(startKey.toByteArray(), 0, length);
    buckets.addToken(bucket, length, seconds, /* isDirty= */ true);
  }

  /** Dates the deletes of unknown time, or over a window in the future, at {@code nowSeconds}. */
  public void limitTimes(long nowSeconds, long windowSeconds) {
    buckets.replaceLaterTimes(nowSeconds + windowSeconds, nowSeconds);
  }

  /** Frees the memory of many buckets, by recording the latest delete for every row. */
  public void mergeBuckets() {
    if (buckets.getMemoryBytes() > MAX_UNMERGED_BYTES) {
      long lastSeconds = buckets.getLastCreatedSeconds();
      buckets = new StandaloneTokens();
      buckets.addToken(ALL_ROWS, 0, lastSeconds, /* isDirty= */ true);
    }
  }

  public boolean mayContainRow(byte[] rowKey) {
    for (int length = Math.min(rowKey.length, MAX_PREFIX_LENGTH); length > 0; length--) {
      if (buckets.containsToken(computeBucket(rowKey, 0, length), length)) {
        return true;
      }
    }
    return buckets.containsToken(computeBucket(rowKey, 0, rowKey.length), 0)
        || buckets.containsToken(ALL_ROWS, 0);
  }

  StandaloneTokens getBuckets() {
    return buckets;
  }
}
