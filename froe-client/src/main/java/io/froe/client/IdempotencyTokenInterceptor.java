package io.froe.client;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.Idempotency;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives the MutateRow and MutateRows calls of Google's Java Bigtable client idempotency tokens, so
 * that Froe applies a write once however often that client retries it.
 *
 * <p>That client retries with the same request or entry object, and numbers its attempts in a
 * header. A first attempt gets a new token, and a retry gets the token of its object. One {@code
 * BulkMutation} object must therefore not be in two calls at the same time.
 *
 * <p>Thread-safe. All channels of a client must share one instance.
 */
public final class IdempotencyTokenInterceptor implements ClientInterceptor {
  private static final Metadata.Key<String> ATTEMPT_HEADER =
      Metadata.Key.of("bigtable-attempt", Metadata.ASCII_STRING_MARSHALLER);

  private final long instanceId = new SecureRandom().nextLong();
  private final AtomicLong nextTokenNumber = new AtomicLong();
  // Weak keys are compared by identity, and vanish when the client has finished with a write.
  private final Map<Object, Idempotency> tokensByMessage = new MapMaker().weakKeys().makeMap();

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    ClientCall<Q, R> call = next.newCall(method, options);
    String name = method.getFullMethodName();
    if (!name.equals(BigtableGrpc.getMutateRowMethod().getFullMethodName())
        && !name.equals(BigtableGrpc.getMutateRowsMethod().getFullMethodName())) {
      return call;
    }
    return new SimpleForwardingClientCall<>(call) {
      private boolean isRetry;

      @Override
      public void start(Listener<R> listener, Metadata headers) {
        String attempt = headers.get(ATTEMPT_HEADER);
        isRetry = attempt != null && !attempt.equals("0");
        super.start(listener, headers);
      }

      @Override
      @SuppressWarnings("unchecked") // addTokens returns the type of its argument.
      public void sendMessage(Q request) {
        super.sendMessage((Q) addTokens(request, isRetry));
      }
    };
  }

  private Object addTokens(Object message, boolean isRetry) {
    if (message instanceof MutateRowRequest request && !request.hasIdempotency()) {
      return request.toBuilder().setIdempotency(getToken(request, isRetry)).build();
    }
    if (message instanceof MutateRowsRequest request) {
      MutateRowsRequest.Builder result = request.toBuilder().clearEntries();
      for (MutateRowsRequest.Entry entry : request.getEntriesList()) {
        result.addEntries(
            entry.hasIdempotency()
                ? entry
                : entry.toBuilder().setIdempotency(getToken(entry, isRetry)).build());
      }
      return result.build();
    }
    return message;
  }

  private Idempotency getToken(Object message, boolean isRetry) {
    return tokensByMessage.compute(
        message, (key, token) -> isRetry && token != null ? token : createToken());
  }

  private Idempotency createToken() {
    ByteString token =
        UnsafeByteOperations.unsafeWrap(
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(instanceId)
                .putLong(nextTokenNumber.getAndIncrement())
                .array());
    return Idempotency.newBuilder()
        .setToken(token)
        .setStartTime(Timestamp.newBuilder().setSeconds(Instant.now().getEpochSecond()))
        .build();
  }
}
