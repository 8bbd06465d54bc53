package io.froe.server.write;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.rpc.Code;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RangeWork;
import io.froe.protocol.RejectedEntries;
import io.froe.protocol.Rejection;
import io.froe.protocol.TokenRun;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.protocol.cells.CompactCellReader;
import io.froe.server.hosting.RangeHost;
import io.froe.server.scheduling.Rejections;
import io.froe.server.scheduling.RequestScheduler;
import io.froe.server.scheduling.RequestWork;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.MultiRangeWriter;
import io.froe.storage.range.Range;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.context.WorkTracker;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.range.write.RetriedWrite;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies one request's blind writes, with one wait for the log. An entry that its range cannot
 * take now is rejected, so it delays no other. Never blocks; used once.
 */
final class WriteRowsHandler {
  private static final Rejection PENDING_PREDECESSOR =
      Rejections.createUnavailable("an earlier entry for the row is pending");
  private static final Rejection APPLIED_SUCCESSOR =
      Rejections.createPermanent(
          Code.FAILED_PRECONDITION_VALUE,
          "an earlier attempt has applied a later entry of the batch for the same row, which this"
              + " entry must not follow");

  /** From this size, an entry is a suspect if this server dies before its response. */
  private static final int COSTLY_ENTRY_BYTES = 1 << 20;

  /**
   * A marked retry that is compared with its row, or an entry that waits behind one.
   *
   * @param admission completes once the next entry of the row is decided: with null if that may be
   *     applied, or with its rejection
   */
  private record PendingEntry(
      CompletableFuture<@Nullable Rejection> admission, CompletableFuture<RangeResponse> response) {
    static PendingEntry createRejected(Rejection rejection) {
      return new PendingEntry(
          CompletableFuture.completedFuture(
              rejection.getReason() == Rejection.Reason.PERMANENT ? null : rejection),
          CompletableFuture.completedFuture(Rejections.createResponse(rejection)));
    }
  }

  private final RangeHost host;
  private final RequestScheduler scheduler;
  private final int entryCount;
  private final long nowMicros;
  private final RequestValidity validity;
  private final Map<Rejection, RejectedEntries.Builder> entriesByRejection = new LinkedHashMap<>();
  private final BitSet isRejectedByIndex = new BitSet(0);

  private final Map<Integer, WorkTracker.Attempt> costlyAttemptsByIndex = new LinkedHashMap<>();

  /** The retryable rejections of the entries whose order depends on an unavailable token. */
  private final Map<Integer, Rejection> lookupRejectionsByIndex = new LinkedHashMap<>();

  /** The marked retries that are being compared with their rows. */
  private final Map<Integer, CompletableFuture<RangeResponse>> retriesByIndex =
      new LinkedHashMap<>();

  /** The rejection for a follower of the last entry; null if that entry is settled. */
  private @Nullable Rejection followerRejection;

  /** Null unless a follower of the last entry must wait for this {@link PendingEntry#admission}. */
  private @Nullable CompletableFuture<@Nullable Rejection> pendingAdmission;

  private boolean hasLoggedRefusal;

  WriteRowsHandler(
      RangeHost host,
      RequestScheduler scheduler,
      int entryCount,
      long nowMicros,
      RequestValidity validity) {
    this.validity = validity;
    this.host = host;
    this.scheduler = scheduler;
    this.entryCount = entryCount;
    this.nowMicros = nowMicros;
  }

  /** Retains no entry during the wait for the log, since no budget counts it then. */
  CompletableFuture<WriteRowsResponse> writeEntries(WriteRowsRequest request) {
    CompletableFuture<WriteRowsResponse> response;
    try {
      response = applyEntries(request);
    } catch (RuntimeException e) {
      endCostlyAttempts(/* hasResponse= */ false);
      throw e;
    }
    return costlyAttemptsByIndex.isEmpty()
        ? response
        : response.whenComplete((unused, failure) -> endCostlyAttempts(failure == null));
  }

  private void endCostlyAttempts(boolean hasResponse) {
    costlyAttemptsByIndex.forEach(
        (index, attempt) -> attempt.endAttempt(hasResponse && !isRejectedByIndex.get(index)));
  }

  /** Returns the rejection of an isolated entry, and otherwise reports it to the coordinator. */
  private @Nullable Rejection trackCostlyEntry(
      Range range, int index, MutateRowsRequest.Entry entry) {
    WorkTracker tracker = host.getRangeContext().getWorkTracker();
    RangeWork work = RequestWork.describeEntry(entry);
    if (tracker.isIsolated(range.getEpoch(), work)) {
      return RequestWork.createRejection(work);
    }
    costlyAttemptsByIndex.put(index, tracker.startAttempt(range.getDescriptor(), work));
    host.getRangeContext().getEnvironment().reachProbe("api.large-write-attempt");
    return null;
  }

  private CompletableFuture<WriteRowsResponse> applyEntries(WriteRowsRequest request) {
    if (!validity.hasExpiry()) {
      return CompletableFuture.completedFuture(rejectRemainingEntries(Rejections.MISSING_EXPIRY));
    }
    TableSchema table =
        host.findTable(
            request.getTableName(), request.getTableId(), request.getValidity().getOwner());
    if (table == null) {
      return CompletableFuture.completedFuture(rejectRemainingEntries(Rejections.WRONG_OWNER));
    }
    if (!hasConsistentCounts(request)) {
      return CompletableFuture.completedFuture(
          rejectRemainingEntries(
              Rejections.createPermanent(
                  Code.INVALID_ARGUMENT_VALUE,
                  "tokens or compact_cells do not match entryCount=" + entryCount)));
    }
    host.getRangeContext().getMemoryPool().getPacer().recordRequest(table.getTableId());
    MultiRangeWriter batch = new MultiRangeWriter(host.getRangeContext());
    BitSet isSupersededByIndex = findSupersededEntries(table, request);
    Iterator<TokenRun> runs = request.getTokensList().iterator();
    TokenRun run = TokenRun.getDefaultInstance();
    int runStartIndex = 0;
    int followerCount = 0;
    boolean logsRefusals = !hasOrderedStartTimes(request);
    CompactCellReader cells = new CompactCellReader(request.getCompactCells());
    for (int index = 0; index < entryCount; index++) {
      if (index - runStartIndex == run.getEpochsCount() && runs.hasNext()) {
        run = runs.next();
        runStartIndex = index;
      }
      WriteAttempt attempt =
          validity.createAttempt(
              index,
              run.getIsFirstAttempt()
                  && request.getEntries(index).getIdempotency().getToken().isEmpty());
      WriteToken token = WriteTokens.findToken(run, index - runStartIndex);
      if (followerCount < request.getFollowerIndexesCount()
          && request.getFollowerIndexes(followerCount) == index) {
        followerCount++;
      } else {
        followerRejection = null;
        pendingAdmission = null;
      }
      if (followerRejection == null && !lookupRejectionsByIndex.isEmpty()) {
        followerRejection = lookupRejectionsByIndex.get(index);
      }
      boolean isSuperseded = isSupersededByIndex.get(index);
      // A revoked attempt is validated, and never applied.
      Rejection rejection =
          addEntry(
              batch,
              table,
              request,
              index,
              cells,
              token,
              isSuperseded ? attempt.withRevocation(() -> true) : attempt);
      if (isSuperseded && rejection != null && rejection.getReason() == Rejection.Reason.EXPIRED) {
        rejection = APPLIED_SUCCESSOR;
      }
      if (rejection != null) {
        if (logsRefusals
            && rejection.getReason() == Rejection.Reason.PERMANENT
            && followerCount < request.getFollowerIndexesCount()
            && request.getFollowerIndexes(followerCount) == index + 1) {
          rejection = logRefusal(batch, table, request.getEntries(index), attempt, rejection);
        }
        if (rejection.getReason() != Rejection.Reason.PERMANENT) {
          followerRejection = rejection;
        }
        rejectEntry(index, rejection);
      }
    }
    if (isRejectedByIndex.cardinality() == entryCount) {
      return hasLoggedRefusal
          ? batch.commit().exceptionally(failure -> null).thenCompose(unused -> confirmRejections())
          : confirmRejections();
    }
    return awaitRetries(batch.commit())
        .handle(
            (unused, failure) ->
                failure == null
                    ? createResponse()
                    : rejectRemainingEntries(Rejections.convertLateFailure(failure)));
  }

  /** Returns whether {@link #hasEarlierAttempt} holds for each pair of entries of a row. */
  private static boolean hasOrderedStartTimes(WriteRowsRequest request) {
    for (int follower = 0; follower < request.getFollowerIndexesCount(); follower++) {
      int index = request.getFollowerIndexes(follower);
      if (index < 1 || index >= request.getEntriesCount()) {
        return false;
      }
      long startMicros = WriteTokens.getStartMicros(request.getEntries(index - 1));
      if (startMicros == 0 || startMicros > WriteTokens.getStartMicros(request.getEntries(index))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Logs the permanent {@code refusal} of an entry with a caller's token before the row's next
   * entry, so that each owner that knows the later token knows the refusal too.
   *
   * @return {@code refusal}, or a retryable rejection if the range cannot log it now
   */
  private Rejection logRefusal(
      MultiRangeWriter batch,
      TableSchema table,
      MutateRowsRequest.Entry entry,
      WriteAttempt attempt,
      Rejection refusal) {
    Rejection rejection;
    try {
      WriteToken token = selectToken(table, entry, /* clientToken= */ null);
      if (token == null || token.isRetryMark()) {
        return refusal;
      }
      Range range = host.findRange(table.getTableId(), entry.getRowKey());
      if (range == null) {
        return Rejections.WRONG_OWNER;
      }
      WriteOutcome outcome = batch.addRefusal(range, entry.getRowKey(), token, attempt);
      if (outcome == WriteOutcome.ACCEPTED) {
        hasLoggedRefusal = true;
        return refusal;
      }
      rejection = Rejections.convertOutcome(outcome, range.getState());
    } catch (InvalidRequestException | RuntimeException e) {
      rejection = convertRefusal(entry, e);
    }
    return rejection.getReason() == Rejection.Reason.PERMANENT ? refusal : rejection;
  }

  /** Returns the response in which every entry that has no rejection yet has this one. */
  WriteRowsResponse rejectRemainingEntries(Rejection rejection) {
    for (int index = 0; index < entryCount; index++) {
      if (!isRejectedByIndex.get(index)) {
        rejectEntry(index, rejection);
      }
    }
    return createResponse();
  }

  /**
   * Finds the entries that are not applied although a later one of their row is. An earlier attempt
   * has refused them, and the cause may have ended since. A caller may also put a new token before
   * a repeated one, so a caller's token needs evidence of that attempt.
   *
   * <p>Adds undecidable entries to {@link #lookupRejectionsByIndex}, because their range may become
   * ready before their admission.
   */
  private BitSet findSupersededEntries(TableSchema table, WriteRowsRequest request) {
    BitSet isSupersededByIndex = new BitSet(0);
    if (request.getFollowerIndexesCount() == 0) {
      return isSupersededByIndex;
    }
    @Nullable WriteToken[] clientTokens = new WriteToken[entryCount];
    int runStartIndex = 0;
    for (TokenRun run : request.getTokensList()) {
      for (int offset = 0; !run.getIsFirstAttempt() && offset < run.getEpochsCount(); offset++) {
        clientTokens[runStartIndex + offset] = WriteTokens.findToken(run, offset);
      }
      runStartIndex += run.getEpochsCount();
    }
    Set<Integer> followerIndexes = new HashSet<>(request.getFollowerIndexesList());
    Set<WriteToken> appliedTokens = new HashSet<>();
    BitSet isNewByIndex = new BitSet(0);
    BitSet isRefusedByIndex = new BitSet(0);
    for (int index = 0; index < entryCount; index++) {
      if (!followerIndexes.contains(index)) {
        isNewByIndex.clear();
        // A request can have several repeats of one batch. Unlike clear(), this takes constant
        // time.
        appliedTokens = new HashSet<>();
        if (!followerIndexes.contains(index + 1)) {
          continue;
        }
      }
      MutateRowsRequest.Entry entry = request.getEntries(index);
      WriteToken token;
      try {
        token = selectToken(table, entry, clientTokens[index]);
      } catch (InvalidRequestException invalidToken) {
        continue; // The entry gets that refusal.
      }
      if (token == null || token.isRetryMark()) {
        continue;
      }
      Range range = host.findRange(table.getTableId(), entry.getRowKey());
      int firstUndecidedIndex = isNewByIndex.isEmpty() ? index : isNewByIndex.nextSetBit(0);
      if (range == null) {
        lookupRejectionsByIndex.put(firstUndecidedIndex, Rejections.WRONG_OWNER);
        continue;
      }
      boolean isApplied;
      try {
        isApplied = range.hasAppliedToken(token);
        if (!isApplied
            && !entry.getIdempotency().getToken().isEmpty()
            && followerIndexes.contains(index + 1)) {
          isRefusedByIndex.set(index, range.hasAppliedToken(token.createRefusalToken()));
        }
      } catch (RangeUnavailableException e) {
        lookupRejectionsByIndex.put(
            firstUndecidedIndex, Rejections.convertException(e, /* isWrite= */ true));
        continue;
      }
      if (!isApplied) {
        isNewByIndex.set(index);
      } else if (appliedTokens.add(token)) {
        isNewByIndex.stream()
            .filter(
                newIndex ->
                    isRefusedByIndex.get(newIndex)
                        || hasEarlierAttempt(request.getEntries(newIndex), entry))
            .forEach(isSupersededByIndex::set);
        isNewByIndex.clear();
      }
    }
    return isSupersededByIndex;
  }

  /** Returns whether {@code entry} is known not to be newer than {@code appliedEntry}. */
  private static boolean hasEarlierAttempt(
      MutateRowsRequest.Entry entry, MutateRowsRequest.Entry appliedEntry) {
    if (entry.getIdempotency().getToken().isEmpty()) {
      return true;
    }
    long startMicros = WriteTokens.getStartMicros(entry);
    return startMicros != 0 && startMicros <= WriteTokens.getStartMicros(appliedEntry);
  }

  /** The caller's token covers its own retries as well as those of the forwarder. */
  private @Nullable WriteToken selectToken(
      TableSchema table, MutateRowsRequest.Entry entry, @Nullable WriteToken clientToken)
      throws InvalidRequestException {
    return entry.getIdempotency().getToken().isEmpty()
        ? clientToken
        : WriteTokens.convertExternalToken(
            entry, nowMicros, table.getVersion(), host.getRangeContext().getTokenStamps());
  }

  /** Otherwise an entry could get the cells or the token of another. */
  private boolean hasConsistentCounts(WriteRowsRequest request) {
    int tokenCount = 0;
    for (int index = 0; index < request.getTokensCount(); index++) {
      tokenCount += request.getTokens(index).getEpochsCount();
    }
    int compactCount = 0;
    for (int index = 0; index < entryCount; index++) {
      compactCount += request.getEntries(index).getMutationsCount() == 0 ? 1 : 0;
    }
    return (request.getTokensCount() == 0 || tokenCount == entryCount)
        && !new CompactCellReader(request.getCompactCells()).exceedsEntryCount(compactCount);
  }

  /** A permanent rejection depends on the schema, which is outdated if this server is fenced. */
  private CompletableFuture<WriteRowsResponse> confirmRejections() {
    if (entriesByRejection.keySet().stream()
        .noneMatch(rejection -> rejection.getReason() == Rejection.Reason.PERMANENT)) {
      return CompletableFuture.completedFuture(createResponse());
    }
    return host.getRangeContext()
        .getLog()
        .awaitReadLease()
        .handle(
            (unused, failure) -> {
              if (failure != null) {
                entriesByRejection
                    .values()
                    .forEach(entries -> entries.setRejection(Rejections.WRONG_OWNER));
              }
              return createResponse();
            });
  }

  private @Nullable Rejection addEntry(
      MultiRangeWriter batch,
      TableSchema table,
      WriteRowsRequest request,
      int index,
      CompactCellReader cells,
      @Nullable WriteToken clientToken,
      WriteAttempt attempt) {
    MutateRowsRequest.Entry entry = request.getEntries(index);
    long digest = index < request.getDigestsCount() ? request.getDigests(index) : 0;
    try {
      boolean isCompact = entry.getMutationsCount() == 0;
      if (isCompact) {
        cells.readEntry(entry.getRowKey().size());
      }
      if (followerRejection != null) {
        return followerRejection;
      }
      Range range = host.findRange(table.getTableId(), entry.getRowKey());
      if (range == null) {
        return Rejections.WRONG_OWNER;
      }
      WriteToken token = selectToken(table, entry, clientToken);
      if (!isCompact && entry.getSerializedSize() >= COSTLY_ENTRY_BYTES) {
        Rejection isolation = trackCostlyEntry(range, index, entry);
        if (isolation != null) {
          return isolation;
        }
      }
      if (token != null
          && token.isRetryMark()
          && !RetriedWrite.isRepeatable(entry.getMutationsList())) {
        digest = 0; // The range then assumes that an earlier attempt was applied.
      }
      if (pendingAdmission != null) {
        if (isCompact || token == null || !token.isRetryMark()) {
          return PENDING_PREDECESSOR;
        }
        addPendingEntry(index, followEntry(pendingAdmission, range, entry, token, digest, attempt));
        return null;
      }
      WriteOutcome outcome =
          batch.add(
              range,
              entry.getRowKey(),
              entry.getMutationsList(),
              isCompact ? cells : null,
              token,
              digest,
              attempt);
      if (outcome == WriteOutcome.AMBIGUOUS_RETRY) {
        addPendingEntry(index, resolveRetry(range, entry, requireNonNull(token), digest, attempt));
        return null;
      }
      return outcome == WriteOutcome.ACCEPTED
          ? null
          : Rejections.convertOutcome(outcome, range.getState());
    } catch (IOException e) {
      return Rejections.convertException(
          MutationTranslator.convertParseFailure(e), /* isWrite= */ true);
    } catch (InvalidRequestException | RuntimeException e) {
      return convertRefusal(entry, e);
    }
  }

  private void addPendingEntry(int index, PendingEntry entry) {
    retriesByIndex.put(index, entry.response());
    if (entry.admission().isDone()) {
      pendingAdmission = null;
      followerRejection = entry.admission().getNow(null);
    } else {
      pendingAdmission = entry.admission();
    }
  }

  /** Starts a marked retry after the previous entry of its row, on the thread that admits that. */
  private PendingEntry followEntry(
      CompletableFuture<@Nullable Rejection> previousAdmission,
      Range range,
      MutateRowsRequest.Entry entry,
      WriteToken retryMark,
      long digest,
      WriteAttempt attempt) {
    CompletableFuture<PendingEntry> start =
        previousAdmission.thenApply(
            rejection ->
                rejection == null
                    ? startRetry(range, entry, retryMark, digest, attempt)
                    : PendingEntry.createRejected(rejection));
    return new PendingEntry(
        start.thenCompose(PendingEntry::admission), start.thenCompose(PendingEntry::response));
  }

  /** Uses no state of this handler, so any thread may call it. */
  private PendingEntry startRetry(
      Range range,
      MutateRowsRequest.Entry entry,
      WriteToken retryMark,
      long digest,
      WriteAttempt attempt) {
    MultiRangeWriter writer = new MultiRangeWriter(host.getRangeContext());
    try {
      WriteOutcome outcome =
          writer.add(
              range,
              entry.getRowKey(),
              entry.getMutationsList(),
              /* compactCells= */ null,
              retryMark,
              digest,
              attempt);
      if (outcome == WriteOutcome.AMBIGUOUS_RETRY) {
        return resolveRetry(range, entry, retryMark, digest, attempt);
      }
      if (outcome != WriteOutcome.ACCEPTED) {
        return PendingEntry.createRejected(Rejections.convertOutcome(outcome, range.getState()));
      }
    } catch (InvalidRequestException | RuntimeException e) {
      return PendingEntry.createRejected(convertRefusal(entry, e));
    }
    return new PendingEntry(
        CompletableFuture.completedFuture(null),
        writer
            .commit()
            .thenApply(unused -> RangeResponse.getDefaultInstance())
            .exceptionally(Rejections::createLateResponse));
  }

  private Rejection convertRefusal(MutateRowsRequest.Entry entry, Exception failure) {
    return failure instanceof InvalidRequestException refusal
            && !entry.getIdempotency().getToken().isEmpty()
            && !host.getRangeContext().getClock().isWallClockSuspect()
        ? Rejections.convertExternalTokenRefusal(refusal)
        : Rejections.convertException(failure, /* isWrite= */ true);
  }

  private PendingEntry resolveRetry(
      Range range,
      MutateRowsRequest.Entry entry,
      WriteToken retryMark,
      long digest,
      WriteAttempt attempt) {
    RangeRequest.Builder description = RangeRequest.newBuilder();
    description
        .getCheckAndMutateBuilder()
        .setRowKey(entry.getRowKey())
        .addAllFalseMutations(entry.getMutationsList());
    CompletableFuture<@Nullable Rejection> admission = new CompletableFuture<>();
    CompletableFuture<RangeResponse> response =
        scheduler.runRequest(
            range,
            description.build(),
            () -> false,
            /* allowsLargeRows= */ true,
            budget -> {
              CompletableFuture<Boolean> result =
                  range.resolveRetry(
                      entry.getRowKey(),
                      entry.getMutationsList(),
                      retryMark,
                      digest,
                      budget,
                      attempt);
              admission.complete(null);
              return result
                  .thenApply(unused -> RangeResponse.getDefaultInstance())
                  .exceptionally(Rejections::createLateResponse);
            });
    // Followers that share a deferral pass together in the next request.
    response.whenComplete(
        (result, failure) ->
            admission.complete(
                failure == null && result.getRejection().hasDeferral()
                    ? result.getRejection()
                    : PENDING_PREDECESSOR));
    return new PendingEntry(admission, response);
  }

  /** Returns a future with the result of {@code commit}, once the refused retries are recorded. */
  private CompletableFuture<Void> awaitRetries(CompletableFuture<Void> commit) {
    if (retriesByIndex.isEmpty()) {
      return commit;
    }
    return CompletableFuture.allOf(retriesByIndex.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused -> {
              retriesByIndex.forEach(
                  (index, retry) -> {
                    RangeResponse response = retry.getNow(null);
                    if (response.hasRejection()) {
                      rejectEntry(index, response.getRejection());
                    }
                  });
              return commit;
            });
  }

  private void rejectEntry(int index, Rejection rejection) {
    isRejectedByIndex.set(index);
    entriesByRejection
        .computeIfAbsent(rejection, key -> RejectedEntries.newBuilder().setRejection(key))
        .addIndexes(index);
  }

  private WriteRowsResponse createResponse() {
    WriteRowsResponse.Builder response = WriteRowsResponse.newBuilder();
    for (RejectedEntries.Builder entries : entriesByRejection.values()) {
      if (entries.getRejection().getRefusingSchemaVersion() != 0
          && !host.getRangeContext().getLog().hasReadLease()) {
        entries.getRejectionBuilder().clearRefusingSchemaVersion(); // It may be outdated.
      }
      response.addRejected(entries.setRejection(validity.addDeferralTimes(entries.getRejection())));
    }
    return response.build();
  }
}
