package io.froe.storage.token;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Identifies one write of one row across its attempts. A range applies a token at most once.
 *
 * @param clientId a random number that identifies the creator
 * @param requestNumber non-negative, and unique for {@code clientId}
 * @param watermark at most {@code requestNumber}; the creator awaits no request with a lower
 *     number, so a range forgets those requests and rejects them
 * @param createdMicros the wall time of the first attempt
 * @param epochStamp the highest epoch in the creator's routing table before the first attempt, or 0
 *     if unknown. No owner with a lower epoch can have applied the write to a range whose epoch is
 *     at most this value.
 * @param isEvictable whether a range may forget the token before its window ends. That needs the
 *     same {@code createdMicros} in all attempts.
 * @param externalEpochStamp what {@code epochStamp} is for a token of the API; see {@link
 *     TokenStamps}
 */
public record WriteToken(
    long clientId,
    long requestNumber,
    long watermark,
    long createdMicros,
    long epochStamp,
    boolean isEvictable,
    long externalEpochStamp) {
  private static final long RETRY_CLIENT_ID = 0x5245_5452_5900_0000L;

  /** The high half of the stored client id of an evictable token. */
  private static final long EVICTABLE_PREFIX = 0x4556_4943;

  /** Distinguishes the request number of a refusal's token from that of its write. */
  private static final long REFUSAL_MASK = 0x5245_4655_5345_4400L;

  public WriteToken(
      long clientId, long requestNumber, long watermark, long createdMicros, long epochStamp) {
    this(
        clientId,
        requestNumber,
        watermark,
        createdMicros,
        epochStamp,
        /* isEvictable= */ false,
        /* externalEpochStamp= */ 0);
  }

  /** Converts the opaque token of the Bigtable API, whose scope is one row. */
  public static WriteToken fromExternal(ByteString token, ByteString rowKey, long createdMicros) {
    ByteBuffer digest =
        ByteBuffer.wrap(
            Hashing.sha256()
                .newHasher()
                .putInt(token.size())
                .putBytes(token.asReadOnlyByteBuffer())
                .putBytes(rowKey.asReadOnlyByteBuffer())
                .hash()
                .asBytes());
    return new WriteToken(digest.getLong(), digest.getLong() >>> 1, 0, createdMicros, 0);
  }

  /**
   * Returns this token for a write whose caller may have sent it before, without a token. A range
   * applies it blindly only if {@link RecentWrites} shows that no earlier attempt was applied.
   *
   * @param hasNewTimestamps whether the caller may give each attempt its own timestamps
   */
  public WriteToken markAsRetry(boolean hasNewTimestamps) {
    return new WriteToken(
        RETRY_CLIENT_ID + (hasNewTimestamps ? 1 : 0), requestNumber, 0, createdMicros, 0);
  }

  public WriteToken markAsEvictable() {
    return new WriteToken(
        clientId,
        requestNumber,
        watermark,
        createdMicros,
        epochStamp,
        /* isEvictable= */ true,
        externalEpochStamp);
  }

  /** Returns the token that records a refusal of this one, which must be a token of the API. */
  public WriteToken createRefusalToken() {
    return new WriteToken(
        clientId,
        requestNumber ^ REFUSAL_MASK,
        watermark,
        createdMicros,
        epochStamp,
        isEvictable,
        externalEpochStamp);
  }

  public WriteToken withCreatedMicros(long micros) {
    return new WriteToken(
        clientId, requestNumber, watermark, micros, epochStamp, isEvictable, externalEpochStamp);
  }

  public WriteToken withExternalEpochStamp(long epoch) {
    return new WriteToken(
        clientId, requestNumber, watermark, createdMicros, epochStamp, isEvictable, epoch);
  }

  /** Returns whether the token was created after the assignment with {@code epoch}. */
  public boolean postdatesEpoch(long epoch) {
    return Math.max(epochStamp, externalEpochStamp) >= epoch;
  }

  /** Returns the client id under which logs and tables store the token. */
  public long getStoredClientId() {
    return isEvictable ? getEvictableClientId() : clientId;
  }

  long getEvictableClientId() {
    return (EVICTABLE_PREFIX << Integer.SIZE) | Integer.toUnsignedLong((int) clientId);
  }

  static boolean isEvictableClientId(long storedClientId) {
    return storedClientId >>> Integer.SIZE == EVICTABLE_PREFIX;
  }

  public boolean isRetryMark() {
    return isExternal() && (clientId == RETRY_CLIENT_ID || hasNewTimestamps());
  }

  /** Returns the argument of {@link #markAsRetry}. */
  public boolean hasNewTimestamps() {
    return clientId == RETRY_CLIENT_ID + 1;
  }

  boolean isExternal() {
    return watermark == 0 && epochStamp == 0;
  }

  /** Returns the creation time at the precision that is stored. */
  public long getCreatedSeconds() {
    return createdMicros / 1_000_000;
  }
}
