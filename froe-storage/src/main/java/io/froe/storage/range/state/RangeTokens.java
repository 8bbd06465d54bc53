package io.froe.storage.range.state;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.protocol.ReplicaProgress;
import io.froe.protocol.TableDescriptor;
import io.froe.storage.edit.EditReader;
import io.froe.storage.edit.ExpiredTokenException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.TokenMemory;
import io.froe.storage.token.TokenTable;
import io.froe.storage.token.WriteToken;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a range has already applied a token.
 *
 * <p>The history of earlier epochs is in the recovered run and in the metadata of the data files.
 * The files are read only when a token could be in them. Not thread-safe.
 */
public final class RangeTokens {
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final RangeCore core;
  private final RangeContext context;
  private final LongSupplier nowSeconds;
  private TokenTable table = new TokenTable();
  private long accountedBytes;
  private long accountedWatermarkedBytes;

  /** The latest creation time of a token that is only in the files; 0 if there is none. */
  private long unloadedCreatedSeconds;

  /** The monotonic time after which neither this owner nor an earlier one has forgotten a token. */
  private long lastExpiryNanos;

  RangeTokens(RangeCore core) {
    this.core = core;
    context = core.getContext();
    lastExpiryNanos = context.getEnvironment().getMonotonicNanos();
    nowSeconds =
        () ->
            Math.max(core.getTokenMicros(), context.getEnvironment().getWallMicros())
                / MICROS_PER_SECOND;
    unloadedCreatedSeconds =
        core.getDescriptor().getFilesList().stream()
            .mapToLong(file -> file.getStatistics().getLastTokenSeconds())
            .reduce(0, Math::max);
    if (core.getDescriptor().hasReplicaProgress()) {
      table.getProgress().addProgress(core.getDescriptor().getReplicaProgress());
    }
  }

  /** Returns the progress of all edits of the range, once its replay has ended. */
  ReplicaProgress copyProgress() {
    return table.copyProgress();
  }

  /** Refuses a token that is malformed or outside the window. */
  public static void validateToken(RangeContext context, WriteToken token, long nowMicros)
      throws InvalidRequestException {
    if (token.watermark() < 0 || token.watermark() > token.requestNumber()) {
      throw InvalidRequestException.formatInvalidArgument(
          "idempotency token has watermark=%d, expected 0 to requestNumber=%d",
          token.watermark(), token.requestNumber());
    }
    if (token.createdMicros()
            < Math.max(MICROS_PER_SECOND, nowMicros - context.getTokenWindowMicros())
        || token.createdMicros() > nowMicros + context.getTokenWindowMicros()) {
      throw new InvalidRequestException(
          Code.FAILED_PRECONDITION,
          String.format(
              "idempotency token has createdMicros=%d, more than token.window=%ds from the server's"
                  + " nowMicros=%d; this attempt was not applied, but an earlier one may have been",
              token.createdMicros(),
              context.getTokenWindowMicros() / MICROS_PER_SECOND,
              nowMicros));
    }
  }

  public static InvalidRequestException createRetryRefusal(String cause) {
    return new InvalidRequestException(
        Code.UNKNOWN,
        "an earlier attempt of the write may have been applied; this retry was not, because it has"
            + " no idempotency token and "
            + cause);
  }

  boolean isRenewedBy(WriteToken token) {
    return table.isRenewedBy(token);
  }

  boolean hasApplied(WriteToken token) {
    return table.getStatus(token) == TokenTable.Status.APPLIED;
  }

  /** Returns whether {@code token} could be in a data file whose tokens the table lacks. */
  boolean mayBeOnlyInFiles(WriteToken token) {
    // The creation time of a token without a stamp may differ between attempts.
    return unloadedCreatedSeconds > 0
        && (token.epochStamp() == 0 || token.getCreatedSeconds() <= unloadedCreatedSeconds);
  }

  /**
   * Returns the result of the first application of {@code token}, or null if the token is new.
   *
   * @throws InvalidRequestException if the table has forgotten the answer, or cannot grow
   */
  @Nullable ByteString findResult(WriteToken token, WriteAttempt attempt)
      throws InvalidRequestException {
    TokenTable.Status status = getStatus(token, attempt);
    if (status == TokenTable.Status.APPLIED) {
      context.getEnvironment().reachProbe("token.duplicate");
      return table.getResult(token);
    }
    if (status != TokenTable.Status.NEW) {
      context.getEnvironment().reachProbe("token.rejected");
      throw new ExpiredTokenException(
          String.format(
              "idempotency token with clientId=%d and requestNumber=%d has status=%s in %s; this"
                  + " attempt was not applied, but an earlier one may have been",
              token.clientId(), token.requestNumber(), status, core),
          core.getTokenMicros());
    }
    if (!context.getTokenMemory().hasCapacity(token, accountedBytes)
        && !table.advancesWatermark(token)) {
      throw new InvalidRequestException(
          Code.RESOURCE_EXHAUSTED,
          "idempotency tokens exceed token.memory-fraction, which allows maxBytes="
              + context.getTokenMemory().getMaxBytes()
              + "; this attempt was not applied");
    }
    return null;
  }

  /** Admits new tokens below a horizon that clocks have raised while they were ahead. */
  private TokenTable.Status getStatus(WriteToken token, WriteAttempt attempt) {
    TokenTable.Status status = table.getStatus(token);
    if (status != TokenTable.Status.EXPIRED) {
      return status;
    }
    if (attempt.wasUnsentAt(lastExpiryNanos)) {
      return TokenTable.Status.NEW;
    }
    if (!context.getClock().isWallClockSuspect()) {
      table.lowerFutureExternalHorizon(
          nowSeconds.getAsLong(), context.getTokenWindowMicros() / MICROS_PER_SECOND);
    }
    return table.getStatus(token);
  }

  /** Returns false only if no write with {@code digest} was applied under the table's name. */
  boolean mayHaveApplied(WriteToken retryMark, long digest) {
    return digest == 0
        || isWithinWindow(core.getSchema().getDescriptor().getPredecessorDeletionMicros())
        || table.getRecentWrites().mayContain(digest, retryMark.hasNewTimestamps());
  }

  /** Returns false only if no cell of the row was deleted or dropped within the window. */
  boolean mayHaveDeleted(ByteString rowKey) {
    TableDescriptor descriptor = core.getSchema().getDescriptor();
    return isWithinWindow(descriptor.getPredecessorDeletionMicros())
        || isWithinWindow(descriptor.getLastFamilyDropMicros())
        || table.getRecentDeletes().mayContainRow(rowKey.toByteArray());
  }

  private boolean isWithinWindow(long micros) {
    return Math.abs(context.getClock().getMicros() - micros) <= context.getTokenWindowMicros();
  }

  /** Records the token and the deletes of an edit, of which nothing has been read. */
  void addToken(EditReader edit) {
    edit.addTokenTo(table, nowSeconds);
    TokenMemory memory = context.getTokenMemory();
    if (table.getMemoryBytes() > accountedBytes) {
      memory.limitNewDigests(table.getRecentWrites());
      if (memory.getUsedBytes() > memory.getMaxBytes() / 2) {
        table.getRecentDeletes().mergeBuckets();
      }
    }
    updateAccounting();
  }

  void addTokens(TokenTable tokens) {
    table.mergeFrom(tokens);
    context.getTokenMemory().limitInheritedDigests(table.getRecentWrites());
    limitDeleteTimes();
    updateAccounting();
  }

  /** Returns the tokens that the next flush must save. */
  TokenTable takeChanges() {
    return table.takeChanges();
  }

  void releaseAll() {
    table = new TokenTable();
    updateAccounting();
  }

  /** Adds the tokens of all committed files. */
  void addSavedTokens(TokenTable tokens) {
    addTokens(tokens);
    unloadedCreatedSeconds = 0;
  }

  void expireTokens() {
    limitDeleteTimes();
    table.expireTokens(getCutoffSeconds(core));
    lastExpiryNanos = context.getEnvironment().getMonotonicNanos();
    updateAccounting();
  }

  void expireIdleClients(long idleSeconds) {
    table.expireIdleClients(core.getTokenMicros() / MICROS_PER_SECOND - idleSeconds);
    lastExpiryNanos = context.getEnvironment().getMonotonicNanos();
    updateAccounting();
  }

  void evictTokens(long minBytes) {
    if (accountedBytes > minBytes) {
      table.evictOlderHalf(core.getTokenMicros() / MICROS_PER_SECOND);
      updateAccounting();
    }
  }

  /** Returns the creation time before which tokens have left the window. */
  static long getCutoffSeconds(RangeCore core) {
    return (core.getTokenMicros() - core.getContext().getTokenWindowMicros()) / MICROS_PER_SECOND;
  }

  private void limitDeleteTimes() {
    long windowSeconds = context.getTokenWindowMicros() / MICROS_PER_SECOND;
    table.getRecentDeletes().limitTimes(nowSeconds.getAsLong(), windowSeconds);
    table.getRecentWrites().limitTimes(nowSeconds.getAsLong(), windowSeconds);
  }

  private void updateAccounting() {
    long memoryBytes = table.getMemoryBytes();
    if (memoryBytes != accountedBytes) {
      context
          .getTokenMemory()
          .addBytes(
              memoryBytes - accountedBytes,
              table.getWatermarkedBytes() - accountedWatermarkedBytes);
      accountedBytes = memoryBytes;
      accountedWatermarkedBytes = table.getWatermarkedBytes();
    }
  }
}
