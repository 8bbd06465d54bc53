package io.froe.server.api.bigtable;

import static io.froe.storage.edit.ApiLimits.MAX_MUTATION_COUNT;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.ClientConfiguration;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.GenerateInitialChangeStreamPartitionsRequest;
import com.google.bigtable.v2.GenerateInitialChangeStreamPartitionsResponse;
import com.google.bigtable.v2.GetClientConfigurationRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.PingAndWarmResponse;
import com.google.bigtable.v2.PrepareQueryRequest;
import com.google.bigtable.v2.PrepareQueryResponse;
import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.SampleRowKeysRequest;
import com.google.bigtable.v2.SampleRowKeysResponse;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.TableRoutes;
import io.froe.client.scan.PageScanner;
import io.froe.client.status.FroeException;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.api.admission.RequestAdmission;
import io.froe.server.api.admission.RequestReservation;
import io.froe.server.api.stream.ApiStatuses;
import io.froe.server.api.stream.PacedStream;
import io.froe.server.api.stream.StalledScans;
import io.froe.server.change.ChangeStreamService;
import io.froe.server.query.QueryCaller;
import io.froe.server.query.QueryService;
import io.froe.transport.Refusals;
import io.froe.transport.RemoteCaller;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The Bigtable v2 data API, for any row of any table.
 *
 * <p>A request for a range that is recovering is held until shortly before its deadline, because
 * Google's clients fail after a few quick retries. Runs on network threads and never blocks.
 */
public final class BigtableService extends BigtableGrpc.BigtableImplBase {

  private final Environment environment;
  private final Dispatcher dispatcher;
  private final CallDeadlines deadlines;
  private final QueryService queries;
  private final ChangeStreamService changeStreams;
  private final StalledScans stalledScans;
  private final MemoryBudget prefetchBudget;
  private final MemoryBudget waitBudget;
  private final MemoryBudget sampleBudget;

  public BigtableService(
      Environment environment,
      Dispatcher dispatcher,
      CallDeadlines deadlines,
      QueryService queries,
      ChangeStreamService changeStreams,
      StalledScans stalledScans,
      MemoryPool memory) {
    this.queries = queries;
    this.changeStreams = changeStreams;
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.deadlines = deadlines;
    this.stalledScans = stalledScans;
    prefetchBudget = memory.getBudget(MemoryUse.PREFETCHED_PAGES);
    waitBudget = memory.getBudget(MemoryUse.WAITING_WRITES);
    sampleBudget = memory.getBudget(MemoryUse.QUERIES);
  }

  /** Returns all methods; {@link #bindService} lacks ReadRows. */
  public ServerServiceDefinition createDefinition() {
    return ServerInterceptors.intercept(
        SerializedReadRows.replaceMethod(
            UnsupportedCalls.bindService(this), this::readSerializedRows),
        new RetryMarker(environment),
        new QueryCaller(),
        new StatusDeferrer());
  }

  @Override
  public void mutateRow(MutateRowRequest request, StreamObserver<MutateRowResponse> observer) {
    if (checkTarget(request.getTableName(), request.getAuthorizedViewName(), observer)) {
      sendResult(
          dispatcher.writeRow(
              request,
              deadlines.computeDeadline(),
              CallDeadlines.findCaller(),
              /* isCoalesced= */ true),
          unused -> MutateRowResponse.getDefaultInstance(),
          !request.getIdempotency().getToken().isEmpty(),
          observer);
    }
  }

  @Override
  public void mutateRows(MutateRowsRequest request, StreamObserver<MutateRowsResponse> observer) {
    if (!checkTarget(request.getTableName(), request.getAuthorizedViewName(), observer)) {
      return;
    }
    long mutationCount = 0;
    for (MutateRowsRequest.Entry entry : request.getEntriesList()) {
      mutationCount += Math.max(1, entry.getMutationsCount());
    }
    if (mutationCount == 0 || mutationCount > MAX_MUTATION_COUNT) {
      sendFailure(
          new FroeException(
              Code.INVALID_ARGUMENT,
              "entries has mutationCount="
                  + mutationCount
                  + ", expected 1 to "
                  + MAX_MUTATION_COUNT),
          observer);
      return;
    }
    long deadlineNanos = deadlines.computeDeadline();
    RemoteCaller caller = CallDeadlines.findCaller();
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    setCancelHandler(observer, () -> cancellation.complete(null));
    MutateRowsStream stream = new MutateRowsStream(environment, request, observer);
    runWithTable(
        request,
        deadlineNanos,
        observer,
        table -> {
          if (cancellation.isDone()) {
            return;
          }
          CompletableFuture<Void> completion =
              dispatcher.writeEntries(
                  request.getTableName(), request.getEntriesList(), deadlineNanos, caller, stream);
          completion.thenRun(stream::endStream);
          cancellation.thenRun(() -> completion.cancel(false));
        });
  }

  @Override
  public void checkAndMutateRow(
      CheckAndMutateRowRequest request, StreamObserver<CheckAndMutateRowResponse> observer) {
    if (checkTarget(request.getTableName(), request.getAuthorizedViewName(), observer)) {
      executeRequest(
          RangeRequest.newBuilder().setTableName(request.getTableName()).setCheckAndMutate(request),
          RangeResponse::getCheckAndMutate,
          observer);
    }
  }

  @Override
  public void readModifyWriteRow(
      ReadModifyWriteRowRequest request, StreamObserver<ReadModifyWriteRowResponse> observer) {
    if (checkTarget(request.getTableName(), request.getAuthorizedViewName(), observer)) {
      executeRequest(
          RangeRequest.newBuilder()
              .setTableName(request.getTableName())
              .setReadModifyWrite(request),
          RangeResponse::getReadModifyWrite,
          observer);
    }
  }

  private void readSerializedRows(ReadRowsRequest request, StreamObserver<ByteString> observer) {
    String viewName = request.getAuthorizedViewName() + request.getMaterializedViewName();
    if (!checkTarget(request.getTableName(), viewName, observer)) {
      return;
    }
    RequestReservation reservation = RequestReservation.CONTEXT_KEY.get();
    try {
      PageScanner scanner =
          new PageScanner(
              dispatcher,
              request,
              deadlines.createSupplier(),
              prefetchBudget,
              () -> reservation != null && reservation.isBudgetLow());
      PacedStream.start(
          new ReadRowsSource(scanner),
          (ServerCallStreamObserver<ByteString>) observer,
          stalledScans);
    } catch (FroeException e) {
      sendFailure(e, observer);
    }
  }

  @Override
  public void sampleRowKeys(
      SampleRowKeysRequest request, StreamObserver<SampleRowKeysResponse> observer) {
    String viewName = request.getAuthorizedViewName() + request.getMaterializedViewName();
    if (!checkTarget(request.getTableName(), viewName, observer)) {
      return;
    }
    PacedStream.start(
        new RowKeySamples(dispatcher, request, deadlines.computeDeadline(), sampleBudget),
        (ServerCallStreamObserver<SampleRowKeysResponse>) observer,
        stalledScans);
  }

  @Override
  public void prepareQuery(
      PrepareQueryRequest request, StreamObserver<PrepareQueryResponse> observer) {
    queries.prepareQuery(request, observer, deadlines.createSupplier());
  }

  @Override
  public void executeQuery(
      ExecuteQueryRequest request, StreamObserver<ExecuteQueryResponse> observer) {
    queries.executeQuery(request, observer, deadlines.createSupplier());
  }

  @Override
  public void generateInitialChangeStreamPartitions(
      GenerateInitialChangeStreamPartitionsRequest request,
      StreamObserver<GenerateInitialChangeStreamPartitionsResponse> observer) {
    if (checkTarget(request.getTableName(), /* viewName= */ "", observer)) {
      changeStreams.generatePartitions(
          request.getTableName(), observer, deadlines.createSupplier());
    }
  }

  @Override
  public void readChangeStream(
      ReadChangeStreamRequest request, StreamObserver<ReadChangeStreamResponse> observer) {
    if (checkTarget(request.getTableName(), /* viewName= */ "", observer)) {
      changeStreams.readChangeStream(request, observer, deadlines.createSupplier());
    }
  }

  @Override
  public void pingAndWarm(
      PingAndWarmRequest request, StreamObserver<PingAndWarmResponse> observer) {
    observer.onNext(PingAndWarmResponse.getDefaultInstance());
    observer.onCompleted();
  }

  /** Keeps Google's Java client on the classic RPCs, instead of its session protocol. */
  @Override
  public void getClientConfiguration(
      GetClientConfigurationRequest request, StreamObserver<ClientConfiguration> observer) {
    observer.onNext(ClientConfiguration.newBuilder().setStopPolling(true).build());
    observer.onCompleted();
  }

  private <R> void executeRequest(
      RangeRequest.Builder request,
      Function<RangeResponse, R> converter,
      StreamObserver<R> observer) {
    sendResult(
        dispatcher.executeRequest(
            request.build(), deadlines.computeDeadline(), CallDeadlines.findCaller()),
        converter,
        /* hasToken= */ false,
        observer);
  }

  private void runWithTable(
      MutateRowsRequest request,
      long deadlineNanos,
      StreamObserver<?> observer,
      Consumer<TableRoutes> action) {
    CompletableFuture<TableRoutes> table =
        dispatcher.awaitTable(request.getTableName(), deadlineNanos);
    if (!table.isDone()) {
      if (waitBudget.isExceeded()) {
        observer.onError(
            Refusals.createOverloaded("batches that await their table exceed " + waitBudget)
                .asException());
        return;
      }
      MemoryReservation memory =
          waitBudget.chargeBytes(RequestAdmission.estimateUnreservedBytes(request));
      table = table.whenComplete((unused, failure) -> memory.close());
    }
    table
        .thenAccept(action)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                sendFailure(failure, observer);
              }
            });
  }

  /** Returns false after it has failed a call that does not address a table. */
  private static boolean checkTarget(
      String tableName, String viewName, StreamObserver<?> observer) {
    if (!viewName.isEmpty()) {
      sendFailure(
          new FroeException(
              Code.UNIMPLEMENTED, "Froe does not implement views; set table_name instead"),
          observer);
      return false;
    }
    if (tableName.isEmpty()) {
      sendFailure(
          new FroeException(
              Code.INVALID_ARGUMENT,
              "table_name is empty, expected projects/P/instances/I/tables/T"),
          observer);
      return false;
    }
    return true;
  }

  private static <T, R> void sendResult(
      CompletableFuture<T> result,
      Function<T, R> converter,
      boolean hasToken,
      StreamObserver<R> observer) {
    // A held write must not be applied long after its client has gone, and perhaps retried it.
    setCancelHandler(observer, () -> result.cancel(false));
    result.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            observer.onNext(converter.apply(value));
            observer.onCompleted();
          } else {
            observer.onError(ApiStatuses.convertFailure(failure, hasToken).asException());
          }
        });
  }

  private static void sendFailure(Throwable failure, StreamObserver<?> observer) {
    observer.onError(ApiStatuses.convertFailure(failure, /* hasToken= */ false).asException());
  }

  private static void setCancelHandler(StreamObserver<?> observer, Runnable handler) {
    ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(handler);
  }
}
