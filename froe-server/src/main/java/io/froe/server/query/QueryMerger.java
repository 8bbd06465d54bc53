package io.froe.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.ResultSetMetadata;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import com.google.rpc.Code;
import io.froe.protocol.BoundQuery;
import io.froe.protocol.QueryResumeToken;
import io.froe.protocol.ScanPage;
import io.froe.runtime.Environment;
import io.froe.sql.api.ApiTypes;
import io.froe.sql.execution.MergeExecution;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Merges the pages of a planned query, and ends each batch of responses with a resume token. Not
 * thread-safe, except for {@link #cancelPages} and {@link #describeCost}.
 */
final class QueryMerger {
  /** The interval of the tokens that save the progress of a query that has no rows yet. */
  private static final long CHECKPOINT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_TOKEN_BYTES = 3 << 20;
  private static final int MAX_CHECKPOINTED_HEAP_BYTES = 16 << 20;
  private static final int MAX_LOGGED_QUERY_LENGTH = 2000;
  private static final ImmutableSet<Status.Code> RETRIED_CODES =
      Sets.immutableEnumSet(
          Status.Code.UNAVAILABLE,
          Status.Code.DEADLINE_EXCEEDED,
          Status.Code.INTERNAL,
          Status.Code.UNKNOWN);

  private final Environment environment;
  private final QueryRequest request;
  private final BoundQuery query;
  private final QueryMeter meter;
  private final ResultEncoder encoder;
  private final MergeExecution execution;
  private final QueryPageFetcher fetcher;
  private @Nullable ResultSetMetadata unsentMetadata;
  private final QueryResumeToken firstToken;
  private QueryResumeToken lastToken;
  private boolean hasResponded;
  private long lastTokenNanos;
  private boolean isFinished;
  private final AtomicLong pageCount = new AtomicLong();
  private final AtomicLong cellCount = new AtomicLong();

  QueryMerger(
      QueryContext context,
      QueryRequest request,
      BoundQuery unplannedQuery,
      QueryLimits limits,
      QueryMeter meter) {
    environment = context.environment();
    this.request = request;
    this.meter = meter;
    limits.renewDeadline();
    QueryPlan plan =
        context
            .compiler()
            .compileQuery(
                unplannedQuery, request.isPreviousDialect(environment.getClusterVersion()), meter);
    ResultSetMetadata metadata = ApiTypes.describeColumns(plan.columns(), meter);
    request.checkMetadata(metadata);
    environment.reachProbe("query.planned");
    unsentMetadata = request.needsMetadata() ? metadata : null;
    encoder = new ResultEncoder(plan.columns(), meter);
    execution = new MergeExecution(plan, meter, encoder::addRow);
    query = unplannedQuery.toBuilder().setPlanFingerprint(execution.getPlanFingerprint()).build();
    request.checkPlan(query);
    fetcher = new QueryPageFetcher(context, query, plan, request.getUnreadIntervals(plan), limits);
    limits.setReclaimer(fetcher::dropReadAhead);
    if (request.isResumed() && !request.getToken().getIsComplete()) {
      environment.reachProbe("query.resumed");
      try {
        execution.restoreCheckpoint(request.getToken().getCheckpoint());
      } catch (IOException e) {
        throw new QueryException(
            Code.INVALID_ARGUMENT, "resume_token is malformed: " + e.getMessage());
      }
    }
    firstToken = createToken();
    lastToken = firstToken;
    lastTokenNanos = environment.getMonotonicNanos();
  }

  boolean isFinished() {
    return isFinished;
  }

  /**
   * Merges at most one page, so that the queries of a server take turns, and adds the responses
   * that are due.
   *
   * @return completes when another call can make progress
   */
  CompletableFuture<Void> mergePage(List<ExecuteQueryResponse> responses) throws IOException {
    ScanPage page = fetcher.pollPage();
    if (page == null && fetcher.hasMorePages()) {
      return fetcher.getNextArrival();
    }
    if (page == null || !addPage(page) || !fetcher.hasMorePages()) {
      finishQuery();
    } else if (encoder.getBufferedBytes() > 0) {
      lastToken = createToken();
    } else if (environment.getMonotonicNanos() - lastTokenNanos < CHECKPOINT_INTERVAL_NANOS) {
      return CompletableFuture.completedFuture(null);
    } else {
      // No row has followed the last token, so that one stays valid if the state is too large.
      QueryResumeToken token =
          meter.getRetainedBytes() <= MAX_CHECKPOINTED_HEAP_BYTES ? createToken() : null;
      if (token != null && token.getSerializedSize() <= MAX_TOKEN_BYTES) {
        lastToken = token;
      }
    }
    hasResponded = true;
    lastTokenNanos = environment.getMonotonicNanos();
    if (unsentMetadata != null) {
      responses.add(ExecuteQueryResponse.newBuilder().setMetadata(unsentMetadata).build());
      unsentMetadata = null;
    }
    responses.addAll(encoder.commitRows(lastToken.toByteString()));
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the failure for the client. Any response renews a client's retries, so those of a
   * resumed query that has only repeated its token would never end.
   */
  StatusRuntimeException limitRetries(StatusRuntimeException failure) {
    if (!request.isResumed()
        || !hasResponded
        || !lastToken.equals(firstToken)
        || !RETRIED_CODES.contains(failure.getStatus().getCode())) {
      return failure;
    }
    return Status.RESOURCE_EXHAUSTED
        .withDescription(
            "the query cannot save its progress, because its state exceeds maxTokenBytes="
                + MAX_TOKEN_BYTES
                + ", and its repetition has failed too, with "
                + failure.getMessage())
        .asRuntimeException();
  }

  void cancelPages() {
    fetcher.cancelPages();
  }

  /** Omits the parameters, which may hold private data. */
  String describeCost() {
    return "pageCount="
        + pageCount
        + " cellCount="
        + cellCount
        + " query=\""
        + TextFormat.escapeBytes(
            Ascii.truncate(query.getText(), MAX_LOGGED_QUERY_LENGTH, "...").getBytes(UTF_8))
        + "\"";
  }

  private boolean addPage(ScanPage page) throws IOException {
    pageCount.incrementAndGet();
    cellCount.addAndGet(page.getCellCount());
    return execution.addPage(ByteString.copyFrom(page.getRows().getPartsList()));
  }

  private void finishQuery() {
    fetcher.cancelPages();
    if (!request.getToken().getIsComplete()) {
      execution.finishInput();
    }
    lastToken = request.startToken(query).setIsComplete(true).build();
    isFinished = true;
  }

  private QueryResumeToken createToken() {
    return request
        .startToken(query)
        .addAllUnreadBounds(request.getUnreadBounds(fetcher.getUnconsumedSpans()))
        .setCheckpoint(execution.createCheckpoint())
        .build();
  }
}
