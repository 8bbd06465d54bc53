package io.froe.server.query;

import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.rpc.Code;
import io.froe.server.api.stream.PacedStream;
import io.froe.sql.value.QueryMeter;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The responses of one ExecuteQuery call. Its work is a sequence of tasks on the query executor.
 */
final class ExecuteQuerySource implements PacedStream.Source<ExecuteQueryResponse> {
  private static final Logger logger = LoggerFactory.getLogger(ExecuteQuerySource.class);

  private final QueryContext context;
  private final QueryLimits limits;
  private final CompletableFuture<QueryMerger> merger;
  private final String caller = QueryCaller.ADDRESS.get();
  private final long startNanos;
  private final AtomicBoolean hasEnded = new AtomicBoolean();
  private volatile boolean hasNextBatch = true;

  ExecuteQuerySource(QueryContext context, ExecuteQueryRequest message, QueryLimits limits) {
    this.context = context;
    this.limits = limits;
    startNanos = context.environment().getMonotonicNanos();
    QueryMeter meter = new QueryMeter(limits);
    merger =
        CompletableFuture.completedFuture(message)
            .thenComposeAsync(
                unparsedRequest -> {
                  QueryRequest request = new QueryRequest(unparsedRequest, meter);
                  limits.setQueryText(request.getText());
                  return request
                      .bindQuery(context, meter, limits.renewDeadline())
                      .thenApplyAsync(
                          query -> new QueryMerger(context, request, query, limits, meter),
                          limits.getExecutor());
                },
                limits.getExecutor());
  }

  @Override
  public boolean hasNextBatch() {
    return hasNextBatch;
  }

  @Override
  public CompletableFuture<PacedStream.Batch<ExecuteQueryResponse>> fetchBatch() {
    CompletableFuture<PacedStream.Batch<ExecuteQueryResponse>> batch = new CompletableFuture<>();
    merger.whenCompleteAsync((unused, failure) -> fillBatch(batch), limits.getExecutor());
    return batch;
  }

  @Override
  public void cancelFetches() {
    endQuery(Code.CANCELLED.name());
  }

  private void fillBatch(CompletableFuture<PacedStream.Batch<ExecuteQueryResponse>> batch) {
    List<ExecuteQueryResponse> responses = new ArrayList<>();
    try {
      limits.renewDeadline();
      CompletableFuture<Void> progress = merger.join().mergePage(responses);
      if (responses.isEmpty()) {
        progress.thenRunAsync(() -> fillBatch(batch), limits.getExecutor());
        return;
      }
    } catch (IOException | RuntimeException e) {
      StatusRuntimeException failure = QueryService.convertFailure(e);
      if (!merger.isCompletedExceptionally()) {
        failure = merger.join().limitRetries(failure);
      }
      endQuery(failure.getStatus().getCode().name());
      batch.completeExceptionally(failure);
      return;
    }
    // Once the query has ended, only its responses remain, and count as unsent pages.
    long memoryBytes = limits.getPeakBytes();
    if (merger.join().isFinished()) {
      hasNextBatch = false;
      memoryBytes = responses.stream().mapToLong(ExecuteQueryResponse::getSerializedSize).sum();
      limits.endMerge(/* isSuccess= */ true);
      endQuery(Code.OK.name());
    }
    batch.complete(new PacedStream.Batch<>(responses, memoryBytes));
  }

  private void endQuery(String statusCode) {
    if (hasEnded.getAndSet(true)) {
      return;
    }
    limits.close();
    merger.thenAccept(QueryMerger::cancelPages);
    Duration duration = Duration.ofNanos(context.environment().getMonotonicNanos() - startNanos);
    if (duration.compareTo(context.settings().get(QuerySettings.SLOW_THRESHOLD)) >= 0) {
      context.environment().reachProbe("query.slow");
      merger.thenAccept(
          ended ->
              logger.info(
                  "Slow query: caller={} status={} durationMillis={} peakMemoryBytes={} {}",
                  caller,
                  statusCode,
                  duration.toMillis(),
                  limits.getPeakBytes(),
                  ended.describeCost()));
    }
  }
}
