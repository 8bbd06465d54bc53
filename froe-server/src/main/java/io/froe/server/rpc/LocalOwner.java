package io.froe.server.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.dispatch.HeapSizes;
import io.froe.client.dispatch.OwnerConnection;
import io.froe.client.routing.RoutingTable;
import io.froe.client.scan.KeyIntervals;
import io.froe.log.write.LogWriter;
import io.froe.protocol.AttemptValidity;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.AwaitRangeResponse;
import io.froe.protocol.IntervalSize;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.Rejection;
import io.froe.protocol.ScanRequest;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.protocol.keys.RowKeys;
import io.froe.runtime.CancellableFutures;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.api.stream.StalledScans;
import io.froe.server.filter.CompiledFilter;
import io.froe.server.hosting.RangeHost;
import io.froe.server.read.PageReader;
import io.froe.server.read.QueryPageReader;
import io.froe.server.scheduling.ApiSettings;
import io.froe.server.scheduling.Rejections;
import io.froe.server.scheduling.RequestScheduler;
import io.froe.server.write.BackPressure;
import io.froe.server.write.DropLimiter;
import io.froe.server.write.RequestValidity;
import io.froe.server.write.WriteRowsHandler;
import io.froe.server.write.WriteTokens;
import io.froe.sql.api.QueryCompiler;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.Range;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes requests on this server's ranges, for clients and for its own Bigtable service.
 *
 * <p>Invariant: a response that reveals rows leaves only after the read lease was seen to hold,
 * after the rows were read. Writes and cached reads run on the calling thread; other work moves to
 * a pool. Thread-safe; never blocks.
 */
public final class LocalOwner implements OwnerConnection {
  private static final long MAX_AWAIT_MILLIS = 10_000;
  private static final int RESPONSE_OVERHEAD_BYTES = 1024;

  /** The size of a small mutation, which is validated and encoded in about one step. */
  private static final int REQUEST_BYTES_PER_STEP = 8;

  private final Environment environment;
  private final RangeHost host;
  private final RoutingTable routingTable;
  private final StalledScans stalledScans;
  private final PageReader.Limits pageLimits;
  private final QueryCompiler queryCompiler = new QueryCompiler();
  private final RequestScheduler scheduler;
  private final BackPressure backPressure;
  private final DropLimiter dropLimiter;
  private final MemoryBudget leaseWaitBudget;
  private final Counter entryCounter;
  private final Counter pageCounter;
  private final Counter conditionalWriteCounter;

  public LocalOwner(
      Environment environment,
      Settings settings,
      RangeHost host,
      RoutingTable routingTable,
      StalledScans stalledScans) {
    this.routingTable = routingTable;
    this.stalledScans = stalledScans;
    this.environment = environment;
    this.host = host;
    pageLimits =
        new PageReader.Limits(
            settings.get(ApiSettings.PAGE_SIZE),
            settings.get(ApiSettings.PAGE_TIMEOUT).toNanos(),
            host.getRangeContext().getMemoryPool().getBudget(MemoryUse.PREFETCHED_PAGES));
    scheduler =
        new RequestScheduler(environment, settings, host.getRangeContext(), this::rejectAttempt);
    leaseWaitBudget = host.getRangeContext().getMemoryPool().getBudget(MemoryUse.WAITING_READS);
    backPressure =
        new BackPressure(environment, host, settings.get(ApiSettings.BACK_PRESSURE_TIMEOUT));
    dropLimiter = new DropLimiter(host.getRangeContext().getMemoryPool().getPlan());
    entryCounter = createCounter(environment, "write");
    pageCounter = createCounter(environment, "read");
    conditionalWriteCounter = createCounter(environment, "conditional-write");
  }

  @Override
  public boolean isLocal() {
    return true;
  }

  @Override
  public CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
    entryCounter.increment(request.getEntriesCount());
    WriteRowsHandler writer =
        new WriteRowsHandler(
            host,
            scheduler,
            request.getEntriesCount(),
            environment.getWallMicros(),
            readValidity(request.getValidity(), () -> false));
    if (!host.isOverloaded()) {
      return writer.writeEntries(request);
    }
    return backPressure
        .awaitCapacity(HeapSizes.estimateBytes(request))
        .thenCompose(
            hasCapacity ->
                hasCapacity
                    ? writer.writeEntries(request)
                    : completedFuture(
                        writer.rejectRemainingEntries(backPressure.createRejection())));
  }

  @Override
  public CompletableFuture<RangeResponse> executeRequest(RangeRequest request) {
    if (request.hasScan()) {
      return executeRequest(request, () -> false);
    }
    // A write that waits for capacity returns a derived future.
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<RangeResponse> response = executeRequest(request, cancellation::isCancelled);
    CancellableFutures.propagateCancellation(response, cancellation);
    return response;
  }

  /** Executes {@code request}, and stops its work once {@code isCancelled} returns true. */
  CompletableFuture<RangeResponse> executeRequest(
      RangeRequest request, BooleanSupplier isCancelled) {
    if (!request.hasCheckAndMutate() && !request.hasReadModifyWrite() && !request.hasDropRows()) {
      pageCounter.increment();
      return readPage(request, isCancelled, /* readsLargeRows= */ true);
    }
    RequestValidity validity = readValidity(request.getValidity(), isCancelled);
    if (!validity.hasExpiry()) {
      return reject(Rejections.MISSING_EXPIRY);
    }
    if (!validity.allowsStart()) {
      return reject(Rejections.EXPIRED);
    }
    WriteAttempt attempt =
        validity.createAttempt(/* entryIndex= */ 0, request.getToken().getIsFirstAttempt());
    return executeWrite(request, isCancelled, attempt)
        .thenApply(
            response ->
                response.hasRejection()
                    ? Rejections.createResponse(validity.addDeferralTimes(response.getRejection()))
                    : response);
  }

  private CompletableFuture<RangeResponse> executeWrite(
      RangeRequest request, BooleanSupplier isCancelled, WriteAttempt attempt) {
    if (request.hasDropRows()) {
      return dropRows(request, isCancelled, attempt);
    }
    conditionalWriteCounter.increment();
    if (!host.isOverloaded()) {
      return writeConditionally(request, isCancelled, attempt);
    }
    return backPressure
        .awaitCapacity(HeapSizes.estimateBytes(request))
        .thenCompose(
            hasCapacity ->
                hasCapacity
                    ? writeConditionally(request, isCancelled, attempt)
                    : reject(backPressure.createRejection()));
  }

  @Override
  public CompletableFuture<AwaitRangeResponse> awaitRange(AwaitRangeRequest request) {
    AwaitRangeResponse response = AwaitRangeResponse.getDefaultInstance();
    Range range = host.findRange(request.getTableId(), request.getKey());
    CompletableFuture<Void> readiness = range == null ? null : range.awaitReady();
    if (range == null || readiness == null || readiness.isDone()) {
      return completedFuture(response);
    }
    environment.reachProbe("api.await-recovering-range");
    host.notifyWaiting(range);
    long millis = Math.min(Integer.toUnsignedLong(request.getTimeoutMillis()), MAX_AWAIT_MILLIS);
    return readiness.applyToEither(
        environment.createDelay(Duration.ofMillis(millis)), unused -> response);
  }

  /** Returns the clock to which an {@link AttemptValidity} refers. */
  long getClockNanos() {
    return environment.getMonotonicNanos();
  }

  /** Reads a page, but completes with an empty response instead of reading a very large row. */
  CompletableFuture<RangeResponse> readSmallPage(
      RangeRequest request, BooleanSupplier isCancelled) {
    pageCounter.increment();
    return readPage(request, isCancelled, /* readsLargeRows= */ false);
  }

  private CompletableFuture<RangeResponse> readPage(
      RangeRequest request, BooleanSupplier isCancelled, boolean readsLargeRows) {
    ScanRequest scan = request.getScan();
    if (scan.getIntervalsCount() == 0) {
      return reject(Rejections.createPermanent(Code.INVALID_ARGUMENT_VALUE, "intervals is empty"));
    }
    KeyInterval first = scan.getIntervals(0);
    Range range =
        findRange(request, scan.getIsReversed() ? request.getRangeKey() : first.getStartKey());
    if (range == null
        || (scan.getIsReversed()
            && RowKeys.exceedsEnd(
                KeyIntervals.getEndKey(first), range.getDescriptor().getEndKey()))) {
      return reject(Rejections.WRONG_OWNER);
    }
    if (scan.getReturnsSize()) {
      return scheduler.runRequest(
          range,
          request,
          isCancelled,
          readsLargeRows,
          budget -> measureInterval(range, first, budget));
    }
    Supplier<CompletableFuture<Void>> barrier = range.findReadBarrier();
    if (barrier == null) {
      return scheduleRead(range, request, isCancelled, readsLargeRows);
    }
    return awaitLog(
        RequestScheduler.estimateHeapBytes(request),
        barrier,
        () -> scheduleRead(range, request, isCancelled, readsLargeRows));
  }

  private CompletableFuture<RangeResponse> scheduleRead(
      Range range, RangeRequest request, BooleanSupplier isCancelled, boolean readsLargeRows) {
    if (request.getScan().hasQuery()) {
      return scheduler.runRequest(
          range,
          request,
          isCancelled,
          readsLargeRows,
          budget ->
              checkReadLease(
                  RangeResponse.newBuilder()
                      .setPage(
                          new QueryPageReader(environment, pageLimits, range, budget)
                              .readPage(request.getScan(), queryCompiler))
                      .build()));
    }
    PageReader reader = new PageReader(environment, pageLimits, range, request.getScan());
    return scheduler.runRequest(
        range,
        request,
        isCancelled,
        readsLargeRows,
        new RequestScheduler.Attempt() {
          @Override
          public CompletableFuture<RangeResponse> execute(ReadBudget budget)
              throws InvalidRequestException, RangeUnavailableException, IOException {
            if (budget.getMode() == ReadMode.BLOCKING) {
              stalledScans.awaitCapacity();
            }
            return checkReadLease(
                RangeResponse.newBuilder().setPage(reader.readPage(budget)).build());
          }

          @Override
          public void releaseMemory() {
            reader.releaseMemory();
          }
        });
  }

  private static CompletableFuture<RangeResponse> measureInterval(
      Range range, KeyInterval interval, ReadBudget budget)
      throws RangeUnavailableException, IOException {
    IntervalSize.Builder size =
        IntervalSize.newBuilder()
            .setByteCount(
                range.estimateBytes(
                    interval.getStartKey(), KeyIntervals.getEndKey(interval), budget.getMode()))
            .setRangeEndKey(range.getDescriptor().getEndKey());
    return completedFuture(RangeResponse.newBuilder().setSize(size).build());
  }

  private CompletableFuture<RangeResponse> dropRows(
      RangeRequest request, BooleanSupplier isCancelled, WriteAttempt attempt) {
    KeyInterval interval = request.getDropRows();
    Range range = findRange(request, interval.getStartKey());
    if (range == null) {
      return reject(Rejections.WRONG_OWNER);
    }
    RangeResponse response =
        RangeResponse.newBuilder().setDroppedRangeEndKey(range.getDescriptor().getEndKey()).build();
    return scheduler.runRequest(
        range,
        request,
        isCancelled,
        /* allowsLargeRows= */ true,
        budget -> {
          Rejection rejection = dropLimiter.checkDrop(range, interval, budget.getMode());
          if (rejection != null) {
            return reject(rejection);
          }
          return range
              .dropRows(interval.getStartKey(), KeyIntervals.getEndKey(interval), attempt)
              .thenApply(unused -> response)
              .exceptionally(Rejections::createLateResponse);
        });
  }

  private CompletableFuture<RangeResponse> writeConditionally(
      RangeRequest request, BooleanSupplier isCancelled, WriteAttempt attempt) {
    ByteString rowKey =
        request.hasCheckAndMutate()
            ? request.getCheckAndMutate().getRowKey()
            : request.getReadModifyWrite().getRowKey();
    Range range = findRange(request, rowKey);
    if (range == null) {
      return reject(Rejections.WRONG_OWNER);
    }
    WriteToken token = WriteTokens.findToken(request.getToken(), 0);
    Supplier<Long> sampleSeed = Suppliers.memoize(environment::nextRandomLong);
    return scheduler.runRequest(
        range,
        request,
        isCancelled,
        /* allowsLargeRows= */ true,
        budget -> {
          try {
            ApiLimits.checkRowKey(rowKey);
          } catch (InvalidRequestException e) {
            throw e.markInvalidInSchema(range.getSchema().getVersion());
          }
          budget.consumeSteps(request.getSerializedSize() / REQUEST_BYTES_PER_STEP);
          CompletableFuture<RangeResponse> response =
              request.hasCheckAndMutate()
                  ? checkAndMutate(
                      range, request.getCheckAndMutate(), sampleSeed, token, budget, attempt)
                  : readModifyWrite(range, request.getReadModifyWrite(), token, budget, attempt);
          return response.exceptionally(Rejections::createLateResponse);
        });
  }

  private CompletableFuture<RangeResponse> checkAndMutate(
      Range range,
      CheckAndMutateRowRequest request,
      Supplier<Long> sampleSeed,
      @Nullable WriteToken token,
      ReadBudget budget,
      WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    TableSchema schema = range.getSchema();
    CompiledFilter filter;
    try {
      filter =
          CompiledFilter.compile(
              request.getPredicateFilter(),
              schema,
              sampleSeed::get,
              environment::getMonotonicNanos,
              budget);
    } catch (StatusRuntimeException e) {
      if (e.getCause() != null) {
        throw e; // Another attempt may have been faster, or have needed less stack.
      }
      throw InvalidRequestException.formatInvalidArgument(
              "%s", String.valueOf(e.getStatus().getDescription()))
          .markInvalidInSchema(schema.getVersion());
    }
    return range
        .checkAndMutate(
            request.getRowKey(),
            filter.convertToPredicate(),
            row -> !row.cells().isEmpty(),
            request.getTrueMutationsList(),
            request.getFalseMutationsList(),
            token,
            budget,
            // The filter names the families of its own version of the schema.
            attempt.withRevocation(() -> range.getSchema().getVersion() != schema.getVersion()))
        .thenApply(
            isMatched ->
                RangeResponse.newBuilder()
                    .setCheckAndMutate(
                        CheckAndMutateRowResponse.newBuilder().setPredicateMatched(isMatched))
                    .build());
  }

  private static CompletableFuture<RangeResponse> readModifyWrite(
      Range range,
      ReadModifyWriteRowRequest request,
      @Nullable WriteToken token,
      ReadBudget budget,
      WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    return range
        .readModifyWrite(request.getRowKey(), request.getRulesList(), token, budget, attempt)
        .thenApply(response -> RangeResponse.newBuilder().setReadModifyWrite(response).build());
  }

  /** A permanent error can depend on the row, as when it is too large. */
  private CompletableFuture<RangeResponse> rejectAttempt(Rejection rejection) {
    return rejection.getReason() == Rejection.Reason.PERMANENT
        ? checkReadLease(Rejections.createResponse(rejection))
        : reject(rejection);
  }

  private CompletableFuture<RangeResponse> checkReadLease(RangeResponse response) {
    LogWriter log = host.getRangeContext().getLog();
    if (log.hasReadLease()) {
      return completedFuture(response);
    }
    environment.reachProbe("api.await-read-lease");
    return awaitLog(
        response.getSerializedSize(), log::awaitReadLease, () -> completedFuture(response));
  }

  /**
   * Continues a read, which retains {@code heldBytes}, after the log sync of {@code syncStarter}.
   */
  private CompletableFuture<RangeResponse> awaitLog(
      long heldBytes,
      Supplier<CompletableFuture<Void>> syncStarter,
      Supplier<CompletableFuture<RangeResponse>> continuation) {
    LogWriter log = host.getRangeContext().getLog();
    if (leaseWaitBudget.isExceeded()) {
      return reject(
          Rejections.createUnavailable(
              "the server has no read lease, because its log has not synced for stallMillis="
                  + log.getStallDuration().toMillis()
                  + ", and the reads that wait for one exceed "
                  + leaseWaitBudget));
    }
    long bytes = heldBytes + RESPONSE_OVERHEAD_BYTES;
    leaseWaitBudget.addUsedBytes(bytes);
    CompletableFuture<Void> lease = syncStarter.get();
    // A stage of its own, because the caller can cancel the returned one, which then never runs.
    lease.whenComplete((unused, failure) -> leaseWaitBudget.releaseBytes(bytes));
    return lease
        .handle((unused, failure) -> failure == null)
        .thenCompose(isSynced -> isSynced ? continuation.get() : reject(Rejections.WRONG_OWNER));
  }

  private RequestValidity readValidity(AttemptValidity validity, BooleanSupplier isCancelled) {
    return new RequestValidity(environment, routingTable, validity, isCancelled);
  }

  private @Nullable Range findRange(RangeRequest request, ByteString key) {
    TableSchema table =
        host.findTable(
            request.getTableName(), request.getTableId(), request.getValidity().getOwner());
    return table == null ? null : host.findRange(table.getTableId(), key);
  }

  private static CompletableFuture<RangeResponse> reject(Rejection rejection) {
    return completedFuture(Rejections.createResponse(rejection));
  }

  private static Counter createCounter(Environment environment, String type) {
    return environment.getMeterRegistry().counter("froe.api.operations", "type", type);
  }
}
