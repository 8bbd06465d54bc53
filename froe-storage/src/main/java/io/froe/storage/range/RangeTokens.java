package io.froe.storage.range;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import io.froe.protocol.RangeState;
import io.froe.storage.edit.EditReader;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.token.TokenTable;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a range has already applied a token.
 *
 * <p>The history of earlier epochs is in the recovered run and in the metadata of the data files.
 * The files are read only when a token could be in them. Guarded by the range lock.
 */
final class RangeTokens {
  private static final Logger logger = LoggerFactory.getLogger(RangeTokens.class);
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int EXPIRY_RUNS_PER_WINDOW = 4;

  /** While their memory is full, clients that have been idle for this long are forgotten early. */
  private static final Duration IDLE_CLIENT_AGE = Duration.ofSeconds(20);

  private static final Duration MEMORY_CHECK_INTERVAL = Duration.ofSeconds(10);

  private final RangeCore core;
  private final RangeContext context;
  private TokenTable table = new TokenTable();
  private long accountedBytes;
  private long accountedWatermarkedBytes;
  private boolean isExpiryScheduled;
  private long lastExpiryNanos;

  /** The latest creation time of a token that is only in the files; 0 if there is none. */
  private long unloadedCreatedSeconds;

  private @Nullable CompletableFuture<Void> activeLoad;

  RangeTokens(RangeCore core) {
    this.core = core;
    context = core.context;
    lastExpiryNanos = context.environment.getMonotonicNanos();
    unloadedCreatedSeconds =
        core.descriptor.getFilesList().stream()
            .mapToLong(file -> file.getStatistics().getLastTokenSeconds())
            .reduce(0, Math::max);
  }

  /** Refuses a token that is malformed or outside the window. Needs no lock. */
  static void validateToken(RangeContext context, WriteToken token, long nowMicros)
      throws InvalidRequestException {
    if (token.watermark() < 0 || token.watermark() > token.requestNumber()) {
      throw InvalidRequestException.formatInvalidArgument(
          "idempotency token has watermark=%d, expected 0 to requestNumber=%d",
          token.watermark(), token.requestNumber());
    }
    if (token.createdMicros() < Math.max(MICROS_PER_SECOND, nowMicros - context.tokenWindowMicros)
        || token.createdMicros() > nowMicros + context.tokenWindowMicros) {
      throw new InvalidRequestException(
          Code.FAILED_PRECONDITION,
          String.format(
              "idempotency token has createdMicros=%d, more than token.window=%ds from the server's"
                  + " nowMicros=%d; this attempt was not applied, but an earlier one may have been",
              token.createdMicros(), context.tokenWindowMicros / MICROS_PER_SECOND, nowMicros));
    }
  }

  /**
   * Returns whether the table holds all that earlier epochs know about {@code token}. If it does
   * not, the missing part is on its way.
   */
  boolean prepareHistory(WriteToken token) {
    if (token.epochStamp() >= core.epoch) {
      return true;
    }
    // The creation time of a token without a stamp may differ between attempts.
    boolean needsFiles =
        unloadedCreatedSeconds > 0
            && (token.epochStamp() == 0 || token.getCreatedSeconds() <= unloadedCreatedSeconds);
    if (needsFiles && activeLoad == null) {
      CompletableFuture<Void> load = new CompletableFuture<>();
      activeLoad = load;
      context.metadataExecutor.execute(() -> loadHistory(load));
    }
    return !needsFiles && core.state != RangeState.RECOVERING;
  }

  /** Returns the future of the read of the files' tokens, if one is running. */
  @Nullable CompletableFuture<Void> getActiveLoad() {
    return activeLoad;
  }

  /**
   * Returns the result of the first application of {@code token}, or null if the token is new.
   *
   * @throws InvalidRequestException if the table has forgotten the answer, or cannot grow
   */
  @Nullable ByteString findResult(WriteToken token) throws InvalidRequestException {
    TokenTable.Status status = table.getStatus(token);
    if (status == TokenTable.Status.APPLIED) {
      context.environment.reachProbe("token.duplicate");
      return table.getResult(token);
    }
    if (status != TokenTable.Status.NEW) {
      context.environment.reachProbe("token.rejected");
      throw new InvalidRequestException(
          Code.FAILED_PRECONDITION,
          String.format(
              "idempotency token with clientId=%d and requestNumber=%d has status=%s in %s; this"
                  + " attempt was not applied, but an earlier one may have been",
              token.clientId(), token.requestNumber(), status, core));
    }
    if (!hasRoomFor(token) && !table.advancesWatermark(token)) {
      throw new InvalidRequestException(
          Code.RESOURCE_EXHAUSTED,
          "idempotency tokens exceed token.memory-fraction, which allows maxBytes="
              + context.maxTokenBytes
              + "; this attempt was not applied");
    }
    return null;
  }

  private boolean hasRoomFor(WriteToken token) {
    return token.watermark() == 0
        ? context.tokenBytes.get() <= context.maxTokenBytes / 4 * 3
        : hasRoomForClients();
  }

  /**
   * Tokens without a watermark pile up for the whole window, and a split copies them, even past the
   * limit. So a quarter of the limit is always open to the others.
   */
  private boolean hasRoomForClients() {
    return context.tokenBytes.get() <= context.maxTokenBytes
        || context.watermarkedTokenBytes.get() <= context.maxTokenBytes / 4;
  }

  void addToken(EditReader edit) {
    edit.addTokenTo(table);
    updateAccounting();
  }

  void addTokens(TokenTable tokens) {
    table.mergeFrom(tokens);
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

  /** Reads and merges the tokens of {@code files}, and drops the expired ones. Blocks. */
  static TokenTable readTokens(RangeCore core, List<FileReference> files) throws IOException {
    TokenTable tokens = new TokenTable();
    for (FileReference file : files) {
      if (file.getDescriptor().getStatistics().getLastTokenSeconds() > 0) {
        tokens.mergeFrom(
            TokenTable.parseFrom(UnsafeByteOperations.unsafeWrap(file.readMetadata())));
      }
    }
    tokens.expireTokens(getCutoffSeconds(core));
    return tokens;
  }

  private static long getCutoffSeconds(RangeCore core) {
    return (core.retentionClock.getTokenMicros() - core.context.tokenWindowMicros)
        / MICROS_PER_SECOND;
  }

  private void loadHistory(CompletableFuture<Void> load) {
    try (RangeView view = core.layers.acquireView()) {
      if (view != null) {
        context.environment.reachProbe("token.load-history");
        TokenTable tokens = readTokens(core, view.getCommittedFiles());
        synchronized (core) {
          if (!core.isReleased()) {
            addTokens(tokens);
            unloadedCreatedSeconds = 0;
          }
        }
      }
    } catch (IOException e) {
      logger.warn("{} cannot read its saved tokens; writes that need them wait", core, e);
      context.environment.sleep(context.settings.get(RangeSettings.METADATA_RETRY_DELAY));
    }
    synchronized (core) {
      activeLoad = null;
    }
    load.complete(null);
  }

  private void updateAccounting() {
    long memoryBytes = table.getMemoryBytes();
    if (memoryBytes != accountedBytes) {
      context.tokenBytes.addAndGet(memoryBytes - accountedBytes);
      accountedBytes = memoryBytes;
      context.watermarkedTokenBytes.addAndGet(
          table.getWatermarkedBytes() - accountedWatermarkedBytes);
      accountedWatermarkedBytes = table.getWatermarkedBytes();
    }
    if (!isExpiryScheduled && memoryBytes > 0) {
      isExpiryScheduled = true;
      context.environment.schedule(
          Duration.ofNanos(Math.min(getExpiryIntervalNanos(), MEMORY_CHECK_INTERVAL.toNanos())),
          this::expireTokens);
    }
  }

  private void expireTokens() {
    synchronized (core) {
      isExpiryScheduled = false;
      long nowNanos = context.environment.getMonotonicNanos();
      if (nowNanos - lastExpiryNanos >= getExpiryIntervalNanos()) {
        lastExpiryNanos = nowNanos;
        table.expireTokens(getCutoffSeconds(core));
      } else if (!hasRoomForClients()) {
        context.environment.reachProbe("token.expire-idle-clients");
        table.expireIdleClients(
            core.retentionClock.getTokenMicros() / MICROS_PER_SECOND - IDLE_CLIENT_AGE.toSeconds());
      }
      updateAccounting();
    }
  }

  private long getExpiryIntervalNanos() {
    return context.tokenWindowMicros * 1000 / EXPIRY_RUNS_PER_WINDOW;
  }
}
