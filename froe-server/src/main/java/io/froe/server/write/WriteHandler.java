package io.froe.server.write;

import static io.froe.server.scheduling.Rejections.rejectRequest;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.froe.client.dispatch.HeapSizes;
import io.froe.client.routing.RoutingTable;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.AttemptValidity;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.Rejection;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.filter.CompiledFilter;
import io.froe.server.hosting.RangeHost;
import io.froe.server.scheduling.ApiSettings;
import io.froe.server.scheduling.Rejections;
import io.froe.server.scheduling.RequestScheduler;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.Range;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes writes and drops on this server's ranges. Thread-safe; never blocks. */
public final class WriteHandler {
  /** The size of a small mutation, which is validated and encoded in about one step. */
  private static final int REQUEST_BYTES_PER_STEP = 8;

  private final Environment environment;
  private final RangeHost host;
  private final RequestScheduler scheduler;
  private final RoutingTable routingTable;
  private final BackPressure backPressure;
  private final DropLimiter dropLimiter;

  public WriteHandler(
      Environment environment,
      Settings settings,
      RangeHost host,
      RequestScheduler scheduler,
      RoutingTable routingTable) {
    this.environment = environment;
    this.host = host;
    this.scheduler = scheduler;
    this.routingTable = routingTable;
    backPressure =
        new BackPressure(environment, host, settings.get(ApiSettings.BACK_PRESSURE_TIMEOUT));
    dropLimiter = new DropLimiter(host.getRangeContext().getMemoryPool().getPlan());
  }

  public CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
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

  /** Executes a conditional write or a drop. */
  public CompletableFuture<RangeResponse> executeRequest(
      RangeRequest request, BooleanSupplier isCancelled) {
    RequestValidity validity = readValidity(request.getValidity(), isCancelled);
    if (!validity.hasExpiry()) {
      return rejectRequest(Rejections.MISSING_EXPIRY);
    }
    if (!validity.allowsStart()) {
      return rejectRequest(Rejections.EXPIRED);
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
    if (!host.isOverloaded()) {
      return writeConditionally(request, isCancelled, attempt);
    }
    return backPressure
        .awaitCapacity(HeapSizes.estimateBytes(request))
        .thenCompose(
            hasCapacity ->
                hasCapacity
                    ? writeConditionally(request, isCancelled, attempt)
                    : rejectRequest(backPressure.createRejection()));
  }

  private CompletableFuture<RangeResponse> dropRows(
      RangeRequest request, BooleanSupplier isCancelled, WriteAttempt attempt) {
    KeyInterval interval = request.getDropRows();
    Range range = host.findRange(request, interval.getStartKey());
    if (range == null) {
      return rejectRequest(Rejections.WRONG_OWNER);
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
            return rejectRequest(rejection);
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
    Range range = host.findRange(request, rowKey);
    if (range == null) {
      return rejectRequest(Rejections.WRONG_OWNER);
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

  private RequestValidity readValidity(AttemptValidity validity, BooleanSupplier isCancelled) {
    return new RequestValidity(environment, routingTable, validity, isCancelled);
  }
}
