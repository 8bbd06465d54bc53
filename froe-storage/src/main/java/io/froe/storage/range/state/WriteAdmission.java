package io.froe.storage.range.state;

import com.google.protobuf.ByteString;
import io.froe.protocol.RangeState;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.runtime.Environment;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.admission.EditExpiries;
import io.froe.storage.range.admission.WriteOrder;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.admission.WriteSet;
import io.froe.storage.range.state.AdmissionDecision.Refused;
import io.froe.storage.token.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a range applies a write of any kind. Guarded by the range lock. */
final class WriteAdmission {
  private static final AdmissionDecision ADMITTED = new AdmissionDecision.Admitted();

  /** What a write is about to do. */
  sealed interface Step {}

  /** {@code lacksTime} is whether {@code edit} needs a time that the servers have not confirmed. */
  record BlindEdit(EditEncoder edit, boolean lacksTime) implements Step {}

  /** The steps that need all edits of the range, and so wait for its replay. */
  enum ServingStep implements Step {
    BEGIN_TRANSACTION,
    COMMIT_TRANSACTION,
    DROP_ROWS
  }

  private final RangeCore core;
  private final Environment environment;
  private final RangeTokens tokens;
  private final EarlyWrites earlyWrites;
  private final RowTransactions transactions;
  private final EditExpiries expiries;
  private final Supplier<CompletableFuture<Void>> tokenLoader;
  private final WriteOrder writeOrder;

  /** Writes of rows are refused with {@link WriteOutcome#NOT_READY} until this is done. */
  private CompletableFuture<Void> writeSuspension = CompletableFuture.completedFuture(null);

  /** The running or last read of the tokens in the data files. */
  private CompletableFuture<Void> tokenLoad = CompletableFuture.completedFuture(null);

  WriteAdmission(
      RangeCore core,
      RangeTokens tokens,
      EarlyWrites earlyWrites,
      RowTransactions transactions,
      EditExpiries expiries,
      Supplier<CompletableFuture<Void>> tokenLoader) {
    this.core = core;
    this.tokens = tokens;
    this.earlyWrites = earlyWrites;
    this.transactions = transactions;
    this.expiries = expiries;
    this.tokenLoader = tokenLoader;
    environment = core.getContext().getEnvironment();
    writeOrder =
        new WriteOrder(
            core.getContext().getArrivalTimes(), core.getEpoch(), environment.getMonotonicNanos());
  }

  /**
   * Decides one step. The caller must apply an admitted one before it releases the lock.
   *
   * @param nextCounter the counter that the write's edit would get
   */
  AdmissionDecision decideWrite(PendingWrite write, Step step, long nextCounter)
      throws InvalidRequestException {
    if (core.isStopped() || !core.isTableAvailable()) {
      return new Refused(WriteOutcome.NOT_OWNED);
    }
    WriteToken token = write.token();
    if (!prepareTokenHistory(token)
        || (step != ServingStep.DROP_ROWS && areWritesSuspended())
        || (step instanceof ServingStep && core.getState() == RangeState.RECOVERING)) {
      return new Refused(WriteOutcome.NOT_READY);
    }
    ByteString earlierResult = token == null ? null : tokens.findResult(token, write.attempt());
    if (earlierResult != null) {
      return new AdmissionDecision.Duplicate(earlierResult);
    }
    if (!ReplicatedTables.acceptsWrites(core.getSchema().getDescriptor())) {
      return new Refused(WriteOutcome.NOT_PRIMARY);
    }
    WriteOutcome refusal = step instanceof BlindEdit blind ? checkBlindEdit(blind, token) : null;
    if (refusal != null) {
      return new Refused(refusal);
    }
    CompletableFuture<Void> rowRelease = transactions.findReservation(write.rowKey());
    if (rowRelease != null) {
      return new AdmissionDecision.RowLocked(rowRelease);
    }
    if (write.schemaVersion() != core.getSchema().getVersion()) {
      return new Refused(WriteOutcome.NOT_OWNED);
    }
    return checkAttempt(write, /* commits= */ step != ServingStep.BEGIN_TRANSACTION, nextCounter);
  }

  /** Returns why the table may lack {@code token}, which starts a necessary load; else null. */
  @Nullable WriteOutcome checkTokenHistory(WriteToken token) {
    if (core.isStopped() || !core.isTableAvailable()) {
      return WriteOutcome.NOT_OWNED;
    }
    return prepareTokenHistory(token) ? null : WriteOutcome.NOT_READY;
  }

  /** Decides an edit of a replica, whose progress is unknown until its replay has ended. */
  WriteOutcome decideReplicatedEdit(long progressId) {
    TableDescriptor table = core.getSchema().getDescriptor();
    if (core.isStopped()
        || !core.isTableAvailable()
        || !ReplicatedTables.isReplica(table)
        || table.getReplication().getProgressId() != progressId) {
      return WriteOutcome.NOT_OWNED;
    }
    return core.getState() == RangeState.RECOVERING || areWritesSuspended()
        ? WriteOutcome.NOT_READY
        : WriteOutcome.ACCEPTED;
  }

  /** Records a change of the schema, which may drop a family of every row. */
  void recordSchemaChange() {
    writeOrder.addWrite(WriteSet.ALL_ROWS, environment.getMonotonicNanos(), /* senderId= */ 0);
  }

  void removeExpiredReservations() {
    writeOrder.removeExpiredReservations(environment.getMonotonicNanos());
  }

  void suspendWritesUntil(CompletableFuture<Void> suspension) {
    writeSuspension = suspension;
  }

  boolean areWritesSuspended() {
    return !writeSuspension.isDone();
  }

  /** Returns the futures of the conditions, other than the replay, that now delay some writes. */
  List<CompletableFuture<Void>> getBarriers() {
    List<CompletableFuture<Void>> barriers = new ArrayList<>(transactions.getReservations());
    barriers.add(writeSuspension);
    barriers.add(tokenLoad);
    return barriers;
  }

  /**
   * Returns whether the table holds all that earlier epochs know about {@code token}. If it does
   * not, the missing part is being read or replayed.
   */
  private boolean prepareTokenHistory(@Nullable WriteToken token) {
    if (token == null || token.postdatesEpoch(core.getEpoch())) {
      return true;
    }
    if (!tokens.mayBeOnlyInFiles(token)) {
      return core.getState() != RangeState.RECOVERING;
    }
    if (tokenLoad.isDone()) {
      tokenLoad = tokenLoader.get();
    }
    return false;
  }

  private @Nullable WriteOutcome checkBlindEdit(BlindEdit step, @Nullable WriteToken token) {
    EditEncoder edit = step.edit();
    if (token != null && token.isRetryMark() && tokens.mayHaveApplied(token, edit.getDigest())) {
      return WriteOutcome.AMBIGUOUS_RETRY;
    }
    if (step.lacksTime()) {
      return WriteOutcome.TIME_UNCONFIRMED;
    }
    boolean awaitsReplay =
        core.getState() == RangeState.RECOVERING
            && (edit.needsServerTimestamp() || !earlyWrites.hasCapacity(edit.getLength()));
    return awaitsReplay ? WriteOutcome.NOT_READY : null;
  }

  private AdmissionDecision checkAttempt(PendingWrite write, boolean commits, long nextCounter) {
    if (commits) {
      // Before the clock is read, so that a read without the lock cannot miss a valid attempt.
      expiries.addEdit(nextCounter, write.attempt().expiryNanos(), core.getVisibleCounter());
    }
    long nowNanos = environment.getMonotonicNanos();
    if (!write.attempt().isValidAt(nowNanos)) {
      return new Refused(WriteOutcome.EXPIRED);
    }
    if (core.getContext().getLog().isAdmissionExpired(nowNanos)) {
      environment.reachProbe("range.write-awaits-log");
      return new Refused(WriteOutcome.NOT_READY);
    }
    if (!writeOrder.admitWrite(write.writeSet(), write.attempt(), nowNanos)) {
      environment.reachProbe("range.write-deferred");
      return new Refused(WriteOutcome.DEFERRED);
    }
    if (commits) {
      writeOrder.addWrite(
          write.writeSet(), write.attempt().arrivalNanos(), write.attempt().senderId());
    }
    return ADMITTED;
  }
}
