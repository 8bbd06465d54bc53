package io.froe.storage.range.write;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.admission.WriteSet;
import io.froe.storage.range.state.AdmissionDecision;
import io.froe.storage.range.state.EditWorkspace;
import io.froe.storage.range.state.PendingWrite;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeTokens;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.range.state.RowTransaction;
import io.froe.storage.range.state.TransactionStart;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs conditional writes atomically.
 *
 * <p>An operation reads the latest applied state, durable or not, and replies only after that state
 * is durable. Operations on one row therefore share log syncs instead of taking one each.
 *
 * <p>The row is read and the edit computed without the range lock. A cached attempt is optimistic:
 * it is repeated if the row changes before its commit. A blocking attempt reserves the row, so that
 * other writes cannot starve it. Thread-safe.
 */
public final class ConditionalWriter {
  private static final int MAX_OPTIMISTIC_ATTEMPTS = 16;

  /** After this time the caller waits for the row instead, which occupies no thread. */
  private static final Duration RESERVATION_TIMEOUT = Duration.ofMillis(50);

  private final RangeCore core;
  private final RangeStateMachine stateMachine;
  private final RangeWriter writer;

  public ConditionalWriter(RangeCore core, RangeStateMachine stateMachine, RangeWriter writer) {
    this.core = core;
    this.stateMachine = stateMachine;
    this.writer = writer;
  }

  /** Executes {@code operation}, which was built with {@code schema}. */
  public <R> CompletableFuture<R> executeOperation(
      ByteString rowKey,
      ConditionalOperation<R> operation,
      TableSchema schema,
      @Nullable WriteToken token,
      WriteAttempt attempt,
      ReadBudget budget)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    core.checkContainsRow(rowKey.toByteArray());
    if (token != null) {
      RangeTokens.validateToken(
          core.getContext(), token, core.getContext().getEnvironment().getWallMicros());
    }
    EditWorkspace workspace = new EditWorkspace();
    PendingWrite write =
        new PendingWrite(
            rowKey, WriteSet.createExclusive(rowKey), token, schema.getVersion(), attempt);
    boolean mayBlock = budget.getMode() != ReadMode.CACHED_ONLY;
    CompletableFuture<Void> timeout = null;
    for (int runCount = 0; mayBlock || runCount < MAX_OPTIMISTIC_ATTEMPTS; runCount++) {
      budget.checkNotAbandoned();
      // Read first, because the start of a transaction takes a server timestamp.
      boolean wasUnconfirmed = core.getContext().getClock().isUnconfirmed();
      TransactionStart start =
          stateMachine.beginTransaction(workspace, write, /* reservesRow= */ mayBlock);
      if (start instanceof AdmissionDecision.Duplicate duplicate) {
        return createReply(workspace, operation, duplicate.result());
      } else if (start instanceof RowTransaction transaction) {
        ByteString result =
            runTransaction(workspace, transaction, operation, budget, wasUnconfirmed);
        if (result != null) {
          return createReply(workspace, operation, result);
        }
      } else if (mayBlock) {
        timeout =
            timeout != null
                ? timeout
                : core.getContext().getEnvironment().createDelay(RESERVATION_TIMEOUT);
        CompletableFuture<Void> release = ((AdmissionDecision.RowLocked) start).release();
        core.getContext().getEnvironment().await(CompletableFuture.anyOf(release, timeout));
        if (timeout.isDone()) {
          throw new RangeUnavailableException(core, WriteOutcome.NOT_READY);
        }
      } else {
        break;
      }
    }
    throw new WouldBlockException();
  }

  /** Returns the operation's result, or null if the row changed before the commit. */
  private @Nullable ByteString runTransaction(
      EditWorkspace workspace,
      RowTransaction transaction,
      ConditionalOperation<?> operation,
      ReadBudget budget,
      boolean wasUnconfirmed)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    try (transaction) {
      ConditionalOperation.Decision decision;
      try {
        if (transaction.getReservation() != null) {
          core.getContext().getEnvironment().reachProbe("range.row-reserved");
        }
        operation.readRow(
            core.createResolver(transaction.getView(), transaction.getCounter(), ReadHints.ALL),
            budget);
        budget.checkNotAbandoned();
        decision = operation.decide(transaction.getServerTimestamp());
        if (core.lacksTime(decision.edit(), wasUnconfirmed)) {
          throw new RangeUnavailableException(core, WriteOutcome.TIME_UNCONFIRMED);
        }
      } catch (InvalidRequestException
          | RangeUnavailableException
          | IOException
          | RuntimeException e) {
        stateMachine.abortTransaction(transaction);
        throw e;
      }
      return stateMachine.commitTransaction(
          workspace, transaction, decision.edit(), decision.result());
    }
  }

  private <R> CompletableFuture<R> createReply(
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
}
