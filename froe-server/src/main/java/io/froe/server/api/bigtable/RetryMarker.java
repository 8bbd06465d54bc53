package io.froe.server.api.bigtable;

import com.google.bigtable.v2.Idempotency;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.google.rpc.Code;
import io.froe.runtime.Environment;
import io.froe.server.write.WriteTokens;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.BitSet;

/**
 * Marks the writes that a Google client repeats without a token, so that their owners refuse those
 * that a second application would corrupt. Such a refusal reaches the caller as {@code UNKNOWN}.
 *
 * <p>The Java, HBase and Node clients number their attempts. The Java client also returns a cookie
 * from the previous attempt's trailers. If it has one from every earlier attempt, it has seen their
 * statuses and repeats only what was not applied, which needs no mark.
 */
final class RetryMarker implements ServerInterceptor {
  private static final Metadata.Key<String> ATTEMPT_HEADER =
      Metadata.Key.of("bigtable-attempt", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> ANSWERED_COUNT_COOKIE =
      Metadata.Key.of("x-goog-cbt-cookie-answered-attempts", Metadata.ASCII_STRING_MARSHALLER);

  private final Environment environment;

  RetryMarker(Environment environment) {
    this.environment = environment;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Integer attempt = Ints.tryParse(Strings.nullToEmpty(headers.get(ATTEMPT_HEADER)));
    if (attempt == null || !call.getMethodDescriptor().getFullMethodName().contains("/MutateRow")) {
      return next.startCall(call, headers);
    }
    if (attempt == 0 || attempt.toString().equals(headers.get(ANSWERED_COUNT_COOKIE))) {
      return next.startCall(new CookieCall<>(call, attempt + 1), headers);
    }
    RetryCall<Q, R> retry = new RetryCall<>(call, ClientLibrary.findLibrary(headers));
    return new SimpleForwardingServerCallListener<>(next.startCall(retry, headers)) {
      @Override
      public void onMessage(Q request) {
        super.onMessage(retry.markRequest(request));
      }
    };
  }

  /** Returns whether a write with a token gets {@code code} if it may have been applied. */
  private static boolean isOutcomeUnknown(int code) {
    return code == Code.DEADLINE_EXCEEDED_VALUE;
  }

  /** Sends the cookie with a refusal that the client will retry. */
  private static final class CookieCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final int answeredCount;
    private boolean hasRefusedEntry;

    CookieCall(ServerCall<Q, R> call, int answeredCount) {
      super(call);
      this.answeredCount = answeredCount;
    }

    @Override
    public void sendMessage(R message) {
      if (message instanceof MutateRowsResponse response) {
        hasRefusedEntry |=
            response.getEntriesList().stream()
                .anyMatch(entry -> entry.getStatus().getCode() == Code.UNAVAILABLE_VALUE);
      }
      super.sendMessage(message);
    }

    @Override
    public void close(Status status, Metadata trailers) {
      if (hasRefusedEntry || status.getCode() == Status.Code.UNAVAILABLE) {
        trailers.put(ANSWERED_COUNT_COOKIE, Integer.toString(answeredCount));
      }
      super.close(status, trailers);
    }
  }

  @SuppressWarnings("unchecked") // Each changed message has the type of its original.
  private final class RetryCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final BitSet isMarkedByIndex = new BitSet(0);
    private final boolean hasNewTimestamps;
    private boolean isMarkedRow;

    RetryCall(ServerCall<Q, R> call, ClientLibrary library) {
      super(call);
      hasNewTimestamps = library == ClientLibrary.NODE;
    }

    Q markRequest(Q request) {
      if (request instanceof MutateRowRequest write) {
        isMarkedRow = write.getIdempotency().getToken().isEmpty();
        return isMarkedRow ? (Q) write.toBuilder().setIdempotency(createMark()).build() : request;
      }
      MutateRowsRequest.Builder batch = ((MutateRowsRequest) request).toBuilder();
      for (int index = 0; index < batch.getEntriesCount(); index++) {
        MutateRowsRequest.Entry entry = batch.getEntries(index);
        if (entry.getIdempotency().getToken().isEmpty()) {
          isMarkedByIndex.set(index);
          batch.setEntries(index, entry.toBuilder().setIdempotency(createMark()));
        }
      }
      return (Q) batch.build();
    }

    @Override
    public void sendMessage(R message) {
      if (!(message instanceof MutateRowsResponse original)) {
        super.sendMessage(message);
        return;
      }
      MutateRowsResponse.Builder response = original.toBuilder();
      for (MutateRowsResponse.Entry.Builder entry : response.getEntriesBuilderList()) {
        if (isMarkedByIndex.get((int) entry.getIndex())
            && isOutcomeUnknown(entry.getStatus().getCode())) {
          entry.getStatusBuilder().setCode(Code.UNKNOWN_VALUE);
        }
      }
      super.sendMessage((R) response.build());
    }

    @Override
    public void close(Status status, Metadata trailers) {
      super.close(
          isMarkedRow && isOutcomeUnknown(status.getCode().value())
              ? Status.UNKNOWN.withDescription(status.getDescription())
              : status,
          trailers);
    }

    private Idempotency createMark() {
      return WriteTokens.createRetryMark(environment, hasNewTimestamps);
    }
  }
}
