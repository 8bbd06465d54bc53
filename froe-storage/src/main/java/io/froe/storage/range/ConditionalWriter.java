package io.froe.storage.range;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs conditional writes atomically.
 *
 * <p>An operation reads the latest applied state, durable or not, and replies only after that state
 * is durable. Operations on one row therefore share log syncs instead of taking one each.
 *
 * <p>If the row is cached, the read and the write happen under the range lock. Otherwise the row is
 * reserved while it is read without the lock, and other rows stay writable. Thread-safe.
 */
final class ConditionalWriter {
  private final RangeCore core;
  private final RangeTokens tokens;
  private final RangeWriter writer;

  ConditionalWriter(RangeCore core, RangeTokens tokens, RangeWriter writer) {
    this.core = core;
    this.tokens = tokens;
    this.writer = writer;
  }

  <R> CompletableFuture<R> executeOperation(
      ByteString rowKey,
      ConditionalOperation<R> operation,
      @Nullable WriteToken token,
      ReadMode readMode)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    core.checkContainsRow(rowKey.toByteArray());
    if (token != null) {
      RangeTokens.validateToken(core.context, token, core.context.environment.getWallMicros());
    }
    Execution execution = new Execution(rowKey, operation, token);
    ByteString result;
    try {
      result = execution.executeUnderLock();
    } catch (WouldBlockException e) {
      if (readMode == ReadMode.CACHED_ONLY) {
        throw e;
      }
      result = execution.executeWithReservedRow();
    }
    return reply(execution.workspace, operation, result);
  }

  private <R> CompletableFuture<R> reply(
      EditWorkspace workspace, ConditionalOperation<R> operation, ByteString result) {
    return writer
        .awaitVisible(workspace)
        .thenCompose(
            unused -> {
              try {
                return CompletableFuture.completedFuture(operation.parseResult(result));
              } catch (InvalidRequestException e) {
                return CompletableFuture.failedFuture(e);
              }
            });
  }

  /** One call. Each method returns the operation's result. */
  private final class Execution {
    final EditWorkspace workspace = new EditWorkspace();
    private final ByteString rowKey;
    private final ConditionalOperation<?> operation;
    private final @Nullable WriteToken token;

    Execution(ByteString rowKey, ConditionalOperation<?> operation, @Nullable WriteToken token) {
      this.rowKey = rowKey;
      this.operation = operation;
      this.token = token;
    }

    ByteString executeUnderLock()
        throws InvalidRequestException, RangeUnavailableException, IOException {
      synchronized (core) {
        ByteString earlierResult = findEarlierResult();
        if (earlierResult != null) {
          return earlierResult;
        }
        if (writer.reservedRows.containsKey(rowKey)) {
          throw new WouldBlockException();
        }
        try (RangeView view = core.acquireView()) {
          operation.readRow(core.createResolver(view, core.lastCounter), ReadMode.CACHED_ONLY);
        }
        return applyDecision();
      }
    }

    ByteString executeWithReservedRow()
        throws InvalidRequestException, RangeUnavailableException, IOException {
      CompletableFuture<Void> reservation = reserveRow();
      try {
        core.context.environment.reachProbe("range.row-reserved");
        while (true) {
          long readCounter = readLatestState();
          synchronized (core) {
            ByteString earlierResult = findEarlierResult();
            if (earlierResult != null) {
              return earlierResult;
            }
            // A reservation does not hold back an edit of a whole key interval.
            if (writer.lastRangeEditCounter <= readCounter) {
              return applyDecision();
            }
          }
        }
      } finally {
        synchronized (core) {
          writer.reservedRows.remove(rowKey);
        }
        reservation.complete(null);
      }
    }

    private CompletableFuture<Void> reserveRow() throws IOException {
      CompletableFuture<Void> reservation = new CompletableFuture<>();
      while (true) {
        CompletableFuture<Void> otherReservation;
        synchronized (core) {
          otherReservation = writer.reservedRows.putIfAbsent(rowKey, reservation);
        }
        if (otherReservation == null) {
          return reservation;
        }
        core.context.environment.await(otherReservation);
      }
    }

    /** Reads the row without the lock, and returns the counter of the last edit that it saw. */
    private long readLatestState() throws RangeUnavailableException, IOException {
      RangeView view;
      long counter;
      synchronized (core) {
        view = core.acquireView();
        counter = core.lastCounter;
      }
      try (view) {
        operation.readRow(core.createResolver(view, counter), ReadMode.BLOCKING);
      }
      return counter;
    }

    private @Nullable ByteString findEarlierResult()
        throws InvalidRequestException, RangeUnavailableException {
      boolean hasHistory = token == null || core.isStopped() || tokens.prepareHistory(token);
      core.checkServing();
      if (!hasHistory || !core.writeSuspension.isDone()) {
        throw new RangeUnavailableException(core, WriteOutcome.NOT_READY);
      }
      ByteString result = token == null ? null : tokens.findResult(token);
      if (result != null) {
        writer.dependOnAppliedEdits(workspace);
      }
      return result;
    }

    private ByteString applyDecision() {
      long serverTimestamp = writer.getServerTimestamp();
      ConditionalOperation.Decision decision = operation.decide(serverTimestamp);
      if (token == null && decision.edit().getMutationCount() == 0) {
        writer.dependOnAppliedEdits(workspace);
      } else {
        writer.appendEdit(workspace, decision.edit(), serverTimestamp);
      }
      return decision.result();
    }
  }
}
