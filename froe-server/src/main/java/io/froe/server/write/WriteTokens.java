package io.froe.server.write;

import com.google.bigtable.v2.Idempotency;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import io.froe.client.dispatch.WriteDigests;
import io.froe.protocol.TokenRun;
import io.froe.runtime.Environment;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.token.TokenStamps;
import io.froe.storage.token.WriteToken;
import org.jspecify.annotations.Nullable;

/** Converts the two forms of idempotency token in requests to the form that ranges log. */
public final class WriteTokens {
  private static final int MIN_EXTERNAL_TOKEN_BYTES = 8;

  private static final ByteString REPEATABLE_RETRY = createMarkPrefix(0);
  private static final ByteString NEW_TIMESTAMP_RETRY = createMarkPrefix(2);

  private WriteTokens() {}

  private static ByteString createMarkPrefix(int kind) {
    return WriteDigests.RETRY_MARK_PREFIX.concat(ByteString.copyFrom(new byte[] {(byte) kind}));
  }

  /**
   * Returns the token for a retry that has none, and whose earlier attempt may be applied.
   *
   * @param hasNewTimestamps whether the client may give each attempt its own timestamps
   */
  public static Idempotency createRetryMark(Environment environment, boolean hasNewTimestamps) {
    ByteString prefix = hasNewTimestamps ? NEW_TIMESTAMP_RETRY : REPEATABLE_RETRY;
    return Idempotency.newBuilder()
        .setToken(
            prefix.concat(ByteString.copyFrom(Longs.toByteArray(environment.nextRandomLong()))))
        .build();
  }

  /** Returns the token at {@code index} in {@code run}, or null if it has none. */
  public static @Nullable WriteToken findToken(TokenRun run, int index) {
    return run.getClientId() == 0 || index >= run.getEpochsCount()
        ? null
        : new WriteToken(
            run.getClientId(),
            run.getFirstRequestNumber() + index,
            run.getWatermark(),
            run.getCreationTimeMillis() * 1000,
            run.getEpochs(index));
  }

  /** Returns 0 if the {@code idempotency} field has no start time. */
  static long getStartMicros(MutateRowsRequest.Entry entry) {
    Timestamp startTime = entry.getIdempotency().getStartTime();
    return LongMath.saturatedAdd(
        LongMath.saturatedMultiply(startTime.getSeconds(), 1_000_000), startTime.getNanos() / 1000);
  }

  /** Converts the {@code idempotency} field. A token without a start time counts as new. */
  static WriteToken convertExternalToken(
      MutateRowsRequest.Entry entry, long nowMicros, long schemaVersion, TokenStamps stamps)
      throws InvalidRequestException {
    ByteString bytes = entry.getIdempotency().getToken();
    int size = bytes.size();
    if (size < MIN_EXTERNAL_TOKEN_BYTES) {
      throw InvalidRequestException.formatInvalidArgument(
              "idempotency.token has size=%d bytes, expected at least %d",
              size, MIN_EXTERNAL_TOKEN_BYTES)
          .markInvalidInSchema(schemaVersion);
    }
    long startMicros = getStartMicros(entry);
    WriteToken token =
        WriteToken.fromExternal(
            bytes, entry.getRowKey(), startMicros == 0 ? nowMicros : startMicros);
    if (WriteDigests.hasRetryMark(entry)) {
      return token.markAsRetry(bytes.startsWith(NEW_TIMESTAMP_RETRY));
    }
    token = token.withExternalEpochStamp(stamps.findEpoch(bytes));
    return startMicros != 0 ? token.markAsEvictable() : token;
  }
}
