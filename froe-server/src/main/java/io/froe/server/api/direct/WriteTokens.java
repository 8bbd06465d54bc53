package io.froe.server.api.direct;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.math.LongMath;
import com.google.protobuf.Timestamp;
import io.froe.protocol.TokenRun;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.token.WriteToken;
import org.jspecify.annotations.Nullable;

/** Converts the two forms of idempotency token in requests to the form that ranges log. */
final class WriteTokens {
  private static final int MIN_EXTERNAL_TOKEN_BYTES = 8;

  private WriteTokens() {}

  /** Returns the token at {@code index} in {@code run}, or null if it has none. */
  static @Nullable WriteToken findToken(TokenRun run, int index) {
    return run.getClientId() == 0 || index >= run.getEpochsCount()
        ? null
        : new WriteToken(
            run.getClientId(),
            run.getFirstRequestNumber() + index,
            run.getWatermark(),
            run.getCreationTimeMillis() * 1000,
            run.getEpochs(index));
  }

  /** Converts the {@code idempotency} field. A token without a start time counts as new. */
  static WriteToken convertExternalToken(MutateRowsRequest.Entry entry, long nowMicros)
      throws InvalidRequestException {
    int size = entry.getIdempotency().getToken().size();
    if (size < MIN_EXTERNAL_TOKEN_BYTES) {
      throw InvalidRequestException.formatInvalidArgument(
          "idempotency.token has size=%d bytes, expected at least %d",
          size, MIN_EXTERNAL_TOKEN_BYTES);
    }
    Timestamp startTime = entry.getIdempotency().getStartTime();
    long startMicros =
        LongMath.saturatedAdd(
            LongMath.saturatedMultiply(startTime.getSeconds(), 1_000_000),
            startTime.getNanos() / 1000);
    return WriteToken.fromExternal(
        entry.getIdempotency().getToken(),
        entry.getRowKey(),
        startMicros == 0 ? nowMicros : startMicros);
  }
}
