package io.froe.server.query;

import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.PrepareQueryRequest;
import com.google.bigtable.v2.PrepareQueryResponse;
import com.google.bigtable.v2.ResultSetMetadata;
import com.google.bigtable.v2.Value;
import com.google.rpc.Code;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.status.FroeException;
import io.froe.protocol.PreparedQuery;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.api.stream.PacedStream;
import io.froe.server.api.stream.StalledScans;
import io.froe.server.routing.CoordinatorRoutes;
import io.froe.sql.api.QueryCompiler;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.storage.range.context.RangeContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the SQL calls of the Bigtable API. It keeps no state between calls. Runs on network
 * threads and never blocks.
 */
public final class QueryService {
  private static final Logger logger = LoggerFactory.getLogger(QueryService.class);

  /** A prepared query never expires by age, but Google's Java client needs a time. */
  private static final Duration PREPARED_QUERY_LIFETIME = Duration.ofDays(1);

  /** Reserved before a call is queued, which bounds the executor's queue. */
  private static final int CALL_OVERHEAD_BYTES = 16 << 10;

  private final QueryContext context;
  private final MemoryBudget budget;
  private final StalledScans stalledScans;

  public QueryService(
      Environment environment,
      Settings settings,
      Dispatcher dispatcher,
      CoordinatorRoutes routes,
      RangeContext ranges,
      StalledScans stalledScans) {
    context =
        new QueryContext(
            environment,
            settings,
            dispatcher,
            routes,
            new QueryCompiler(),
            ranges.getClock(),
            ranges.getWorkTracker(),
            new QueryScheduler(environment, Math.max(4, environment.getProcessorCount() / 2)));
    budget = ranges.getMemoryPool().getBudget(MemoryUse.QUERIES);
    this.stalledScans = stalledScans;
  }

  /** Starts a call; {@code deadlines} returns the monotonic deadline of work that starts now. */
  public void prepareQuery(
      PrepareQueryRequest request,
      StreamObserver<PrepareQueryResponse> observer,
      LongSupplier deadlines) {
    QueryLimits limits = admitCall(request.getSerializedSize(), observer, deadlines);
    if (limits == null) {
      return;
    }
    ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(limits::close);
    CompletableFuture.completedFuture(request)
        .thenComposeAsync(message -> describeQuery(message, limits), limits.getExecutor())
        .whenComplete(
            (metadata, failure) -> {
              limits.close();
              if (failure == null) {
                observer.onNext(createPrepareResponse(request, metadata));
                observer.onCompleted();
              } else {
                observer.onError(convertFailure(failure));
              }
            });
  }

  /** Starts a call; see {@link #prepareQuery} for {@code deadlines}. */
  public void executeQuery(
      ExecuteQueryRequest request,
      StreamObserver<ExecuteQueryResponse> observer,
      LongSupplier deadlines) {
    QueryLimits limits = admitCall(request.getSerializedSize(), observer, deadlines);
    if (limits != null) {
      PacedStream.start(
          new ExecuteQuerySource(context, request, limits),
          (ServerCallStreamObserver<ExecuteQueryResponse>) observer,
          stalledScans);
    }
  }

  static StatusRuntimeException convertFailure(Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    if (cause instanceof StatusRuntimeException exception) {
      return exception;
    }
    if (cause instanceof QueryException exception) {
      return Status.fromCodeValue(exception.getCode().getNumber())
          .withDescription(exception.getMessage())
          .asRuntimeException();
    }
    if (cause instanceof FroeException exception) {
      return Status.fromCodeValue(exception.getStatus().getCode())
          .withDescription(exception.getStatus().getMessage())
          .asRuntimeException();
    }
    if (cause instanceof CancellationException) {
      return Status.CANCELLED.asRuntimeException();
    }
    logger.error("A query failed with an unexpected exception", cause);
    return Status.INTERNAL.withDescription(cause.toString()).asRuntimeException();
  }

  /** Returns null after it has failed the call. */
  private @Nullable QueryLimits admitCall(
      long requestBytes, StreamObserver<?> observer, LongSupplier deadlines) {
    try {
      if (context.dispatcher().getRoutingTable().getVersion() == null) {

        throw new QueryException(Code.UNAVAILABLE, "the server has not yet reached a coordinator");
      }

      QueryLimits limits = new QueryLimits(context, budget, deadlines);
      limits.reserveBytes(CALL_OVERHEAD_BYTES + requestBytes);
      return limits;
    } catch (StatusRuntimeException | QueryException e) {
      observer.onError(convertFailure(e));
      return null;
    }
  }

  private CompletableFuture<ResultSetMetadata> describeQuery(
      PrepareQueryRequest request, QueryLimits limits) {
    limits.setQueryText(request.getQuery());
    QueryMeter meter = new QueryMeter(limits);
    Map<String, Value> parameters = new HashMap<>();
    request
        .getParamTypesMap()
        .forEach((name, type) -> parameters.put(name, Value.newBuilder().setType(type).build()));
    return QueryBinder.bindQuery(
            context,
            request.getInstanceName(),
            QueryBinder.createQuery(request.getQuery(), parameters, meter),
            meter,
            limits.renewDeadline())
        .thenApplyAsync(
            query -> {
              limits.renewDeadline();
              return context
                  .compiler()
                  .describeQuery(
                      query, !context.environment().getClusterVersion().isFinalized(), meter);
            },
            limits.getExecutor());
  }

  private PrepareQueryResponse createPrepareResponse(
      PrepareQueryRequest request, ResultSetMetadata metadata) {
    PreparedQuery prepared =
        PreparedQuery.newBuilder()
            .setText(request.getQuery())
            .putAllParameterTypes(request.getParamTypesMap())
            .setMetadata(metadata)
            .build();
    PrepareQueryResponse.Builder response =
        PrepareQueryResponse.newBuilder()
            .setMetadata(metadata)
            .setPreparedQuery(prepared.toByteString());
    response
        .getValidUntilBuilder()
        .setSeconds(
            TimeUnit.MICROSECONDS.toSeconds(context.clock().getMicros())
                + PREPARED_QUERY_LIFETIME.toSeconds());
    return response.build();
  }
}
