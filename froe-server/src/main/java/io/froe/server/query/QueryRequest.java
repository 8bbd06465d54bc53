package io.froe.server.query;

import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ResultSetMetadata;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.rpc.Code;
import com.google.rpc.PreconditionFailure;
import com.google.rpc.Status;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.BoundQuery;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.PreparedQuery;
import io.froe.protocol.QueryResumeToken;
import io.froe.runtime.ClusterVersion;
import io.froe.sql.api.ApiTypes;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.grpc.protobuf.StatusProto;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An ExecuteQuery request in either of its forms, with its opaque fields parsed. */
final class QueryRequest {
  /** A token has an interval for each range that is being read, and later splits divide those. */
  private static final int MAX_UNREAD_INTERVAL_COUNT = 4 * QueryContext.MAX_PARALLELISM;

  private final ExecuteQueryRequest message;
  private final PreparedQuery prepared;
  private final QueryResumeToken token;
  private final long queryHash;

  @SuppressWarnings("deprecation") // Google's Python client sends the query field.
  QueryRequest(ExecuteQueryRequest message, QueryMeter meter) {
    this.message = message;
    checkRequest(
        message.getQuery().isEmpty() != message.getPreparedQuery().isEmpty(),
        "expected exactly one of query and prepared_query");
    meter.retainBytes((long) ApiTypes.METADATA_EXPANSION * message.getPreparedQuery().size());
    try {
      prepared =
          message.getQuery().isEmpty()
              ? PreparedQuery.parseFrom(message.getPreparedQuery())
              : PreparedQuery.newBuilder().setText(message.getQuery()).build();
      token = QueryResumeToken.parseFrom(message.getResumeToken());
    } catch (InvalidProtocolBufferException e) {
      throw new QueryException(
          Code.INVALID_ARGUMENT, "prepared_query or resume_token is malformed: " + e.getMessage());
    }
    if (prepared.hasMetadata()) {
      checkParameterTypes();
    }
    Hasher hasher =
        Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(prepared.getText());
    new TreeMap<>(message.getParamsMap())
        .forEach((name, value) -> hasher.putUnencodedChars(name).putBytes(value.toByteArray()));
    queryHash = hasher.hash().asLong();
    checkRequest(
        !isResumed()
            || queryHash
                == (token.getPlanFingerprint() == 0
                    ? token.getPreviousQueryHash()
                    : token.getQueryHash()),
        "resume_token belongs to another query or to other parameters");
  }

  String getText() {
    return prepared.getText();
  }

  boolean isResumed() {
    return !message.getResumeToken().isEmpty();
  }

  /** A resumed query keeps its dialect through a finalization. */
  boolean isPreviousDialect(ClusterVersion version) {
    return isResumed() ? token.getPlanFingerprint() == 0 : !version.isFinalized();
  }

  boolean needsMetadata() {
    return !prepared.hasMetadata() && !isResumed();
  }

  QueryResumeToken getToken() {
    return token;
  }

  /** A resumed query keeps its table's columns and its time. */
  CompletableFuture<BoundQuery> bindQuery(
      QueryContext context, QueryMeter meter, long deadlineNanos) {
    BoundQuery.Builder query =
        QueryBinder.createQuery(prepared.getText(), message.getParamsMap(), meter);
    return isResumed()
        ? CompletableFuture.completedFuture(
            query.setTable(token.getTable()).setCurrentMicros(token.getCurrentMicros()).build())
        : QueryBinder.bindQuery(context, message.getInstanceName(), query, meter, deadlineNanos);
  }

  /** Returns the intervals of {@code plan} that earlier attempts have left. */
  List<KeyInterval> getUnreadIntervals(QueryPlan plan) {
    return clipToToken(plan.scan() == null ? List.of() : plan.scan().intervals());
  }

  /**
   * Returns the next token's {@code unread_bounds}. {@code spans} may contain keys that earlier
   * attempts have read.
   */
  List<ByteString> getUnreadBounds(List<KeyInterval> spans) {
    return clipToToken(spans).stream()
        .flatMap(span -> Stream.of(span.getStartKey(), span.getEndKey()))
        .toList();
  }

  private List<KeyInterval> clipToToken(List<KeyInterval> intervals) {
    if (!isResumed()) {
      return intervals;
    }
    checkRequest(
        token.getUnreadBoundsCount() % 2 == 0
            && token.getUnreadBoundsCount() / 2 <= MAX_UNREAD_INTERVAL_COUNT,
        "resume_token has invalid bounds");
    List<KeyInterval> unreadIntervals = new ArrayList<>();
    for (List<ByteString> bounds : Lists.partition(token.getUnreadBoundsList(), 2)) {
      intervals.stream()
          .map(interval -> KeyIntervals.clipInterval(interval, bounds.get(0), bounds.get(1)))
          .filter(Objects::nonNull)
          .forEach(unreadIntervals::add);
      checkRequest(
          unreadIntervals.size() <= intervals.size() + token.getUnreadBoundsCount(),
          "resume_token has overlapping bounds");
    }
    return unreadIntervals;
  }

  QueryResumeToken.Builder startToken(BoundQuery query) {
    QueryResumeToken.Builder builder = QueryResumeToken.newBuilder();
    return (query.getPlanFingerprint() == 0
            ? builder.setPreviousQueryHash(queryHash)
            : builder.setQueryHash(queryHash))
        .setPlanFingerprint(query.getPlanFingerprint())
        .setCurrentMicros(query.getCurrentMicros())
        .setTable(query.getTable());
  }

  /**
   * Throws the status at which Google's clients prepare the query again, if its columns have
   * changed.
   */
  void checkMetadata(ResultSetMetadata metadata) {
    if (prepared.hasMetadata() && !prepared.getMetadata().equals(metadata)) {
      String description = "the columns of the result have changed since the query was prepared";
      PreconditionFailure.Builder failure = PreconditionFailure.newBuilder();
      failure.addViolationsBuilder().setType("PREPARED_QUERY_EXPIRED").setDescription(description);
      throw StatusProto.toStatusRuntimeException(
          Status.newBuilder()
              .setCode(Code.FAILED_PRECONDITION_VALUE)
              .setMessage("PREPARED_QUERY_EXPIRED: " + description)
              .addDetails(Any.pack(failure.build()))
              .build());
    }
  }

  /** The error is permanent, because the server of the token's build is usually gone for good. */
  void checkPlan(BoundQuery query) {
    if (isResumed() && token.getPlanFingerprint() != query.getPlanFingerprint()) {
      throw new QueryException(
          Code.FAILED_PRECONDITION,
          "resume_token has another plan_fingerprint, because it is from a server of another build; run the query again");
    }
  }

  private void checkParameterTypes() {
    checkRequest(
        prepared.getParameterTypesMap().keySet().equals(message.getParamsMap().keySet()),
        "params has "
            + message.getParamsMap().keySet()
            + ", but the query was prepared with "
            + prepared.getParameterTypesMap().keySet());
    prepared
        .getParameterTypesMap()
        .forEach(
            (name, type) -> {
              SqlType expectedType = ApiTypes.decodeParameterType(type);
              checkRequest(
                  Objects.equals(
                      expectedType,
                      ApiTypes.decodeParameterType(message.getParamsOrThrow(name).getType())),
                  "the parameter @" + name + " does not have its prepared type " + expectedType);
            });
  }

  private static void checkRequest(boolean isValid, String description) {
    if (!isValid) {
      throw new QueryException(Code.INVALID_ARGUMENT, description);
    }
  }
}
