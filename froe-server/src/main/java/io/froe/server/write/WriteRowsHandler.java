package io.froe.server.write;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.rpc.Code;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RejectedEntries;
import io.froe.protocol.Rejection;
import io.froe.protocol.TokenRun;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.protocol.cells.CompactCellReader;
import io.froe.server.hosting.RangeHost;
import io.froe.server.scheduling.Rejections;
import io.froe.server.scheduling.RequestScheduler;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.MultiRangeWriter;
import io.froe.storage.range.Range;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.write.RetriedWrite;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Applies one request's blind writes, with one wait for the log. An entry that its range cannot
 * take now is rejected, so it delays no other. Never blocks; used once.
 */
final class WriteRowsHandler {
  private final RangeHost host;
  private final RequestScheduler scheduler;
  private final int entryCount;
  private final long nowMicros;
  private final RequestValidity validity;
  private final Map<Rejection, RejectedEntries.Builder> entriesByRejection = new LinkedHashMap<>();
  private final BitSet isRejectedByIndex = new BitSet(0);

  /** The marked retries that are being compared with their rows. */
  private final Map<Integer, CompletableFuture<RangeResponse>> retriesByIndex =
      new LinkedHashMap<>();

  /** The rejection for a follower of the last entry; null if that entry is settled. */
  private @Nullable Rejection followerRejection;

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

  /** Does not retain {@code request}, which no budget counts during the wait for the log. */
  CompletableFuture<WriteRowsResponse> writeEntries(WriteRowsRequest request) {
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
    Iterator<TokenRun> runs = request.getTokensList().iterator();
    TokenRun run = TokenRun.getDefaultInstance();
    int runStartIndex = 0;
    int followerCount = 0;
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
      }
      Rejection rejection = addEntry(batch, table, request, index, cells, token, attempt);
      if (rejection != null) {
        if (rejection.getReason() != Rejection.Reason.PERMANENT) {
          followerRejection = rejection;
        }
        rejectEntry(index, rejection);
      }
    }
    if (isRejectedByIndex.cardinality() == entryCount) {
      return confirmRejections();
    }
    return awaitRetries(batch.commit())
        .handle(
            (unused, failure) ->
                failure == null
                    ? createResponse()
                    : rejectRemainingEntries(Rejections.convertLateFailure(failure)));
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
      // The caller's token covers its own retries as well as those of the forwarder.
      WriteToken token =
          entry.getIdempotency().getToken().isEmpty()
              ? clientToken
              : WriteTokens.convertExternalToken(
                  entry, nowMicros, table.getVersion(), host.getRangeContext().getTokenStamps());

      if (token != null
          && token.isRetryMark()
          && !RetriedWrite.isRepeatable(entry.getMutationsList())) {
        digest = 0; // The range then assumes that an earlier attempt was applied.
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
        retriesByIndex.put(
            index, resolveRetry(range, entry, requireNonNull(token), digest, attempt));
        return null;
      }
      return outcome == WriteOutcome.ACCEPTED
          ? null
          : Rejections.convertOutcome(outcome, range.getState());
    } catch (IOException e) {
      return Rejections.convertException(
          MutationTranslator.convertParseFailure(e), /* isWrite= */ true);
    } catch (InvalidRequestException | RuntimeException e) {
      return e instanceof InvalidRequestException refusal
              && !entry.getIdempotency().getToken().isEmpty()
              && !host.getRangeContext().getClock().isWallClockSuspect()
          ? Rejections.convertExternalTokenRefusal(refusal)
          : Rejections.convertException(e, /* isWrite= */ true);
    }
  }

  private CompletableFuture<RangeResponse> resolveRetry(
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
    AtomicBoolean isCommitted = new AtomicBoolean();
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
              isCommitted.set(true);
              return result
                  .thenApply(unused -> RangeResponse.getDefaultInstance())
                  .exceptionally(Rejections::createLateResponse);
            });
    if (!isCommitted.get()) {
      // Followers that share a deferral pass together in the next request.
      Rejection rejection = response.getNow(RangeResponse.getDefaultInstance()).getRejection();
      followerRejection =
          rejection.hasDeferral()
              ? rejection
              : Rejections.createUnavailable("an earlier entry for the row is pending");
    }
    return response;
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
