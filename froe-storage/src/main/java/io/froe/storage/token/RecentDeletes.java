package io.froe.storage.token;

import com.google.common.hash.Hashing;

/**
 * The rows of one range that had a delete within the token window, as hash buckets with the time of
 * their latest one. It may report a row that had none, and never omits one. Not thread-safe.
 */
public final class RecentDeletes {
  /** The time of a replayed delete, until {@link #limitTimes} gives it one. */
  public static final long UNKNOWN_SECONDS = 0xFFFF_FFFEL;

  /** They fit a table of 40 KiB. */
  static final int BUCKET_COUNT = 1500;

  private static final int MAX_UNMERGED_BYTES = 1 << 10;
  private static final int ALL_ROWS = BUCKET_COUNT;

  private StandaloneTokens buckets = new StandaloneTokens();

  RecentDeletes() {}

  static int computeBucket(byte[] rowKey, int offset, int length) {
    return Math.floorMod(
        Hashing.murmur3_32_fixed().hashBytes(rowKey, offset, length).asInt(), BUCKET_COUNT);
  }

  /** Records a delete in one row, or in any row if {@code length} is 0. */
  public void addDelete(byte[] rowKey, int offset, int length, long seconds) {
    int bucket = length == 0 ? ALL_ROWS : computeBucket(rowKey, offset, length);
    buckets.addToken(bucket, 0, seconds, /* isDirty= */ true);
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

  boolean containsBucket(int bucket) {
    return buckets.containsToken(bucket, 0) || buckets.containsToken(ALL_ROWS, 0);
  }

  StandaloneTokens getBuckets() {
    return buckets;
  }
}
