package io.froe.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.Idempotency;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * Gives the MutateRow and MutateRows calls of Google's Java Bigtable client idempotency tokens, so
 * that Froe applies a write once however often that client retries it. A write that is cancelled,
 * times out or loses its connection also takes no effect after the client's next call.
 *
 * <p>Thread-safe. All channels of a client must share one instance.
 */
public final class IdempotencyTokenInterceptor implements ClientInterceptor {
  /**
   * In a response, the hexadecimal prefix for new tokens, with which a recovering range accepts
   * their writes before its replay. In a request, the prefix that the client uses.
   */
  public static final Metadata.Key<String> STAMP_HEADER =
      Metadata.Key.of("froe-token-stamp", Metadata.ASCII_STRING_MARSHALLER);

  private static final Pattern STAMP_PATTERN = Pattern.compile("[0-9a-f]{32}");

  private final CallOptions.Key<?> operationKey;
  private final ClientInterceptor abandonedWrites =
      new AbandonedWriteInterceptor(
          delay ->
              new CompletableFuture<Void>()
                  .completeOnTimeout(null, delay.toNanos(), TimeUnit.NANOSECONDS));
  private final long instanceId = new SecureRandom().nextLong();
  private final AtomicLong nextOperationNumber = new AtomicLong();
  private volatile String stamp = "";
  // Weak keys are compared by identity, and vanish when the client has finished an operation.
  private final Map<Object, OperationTokens> tokensByOperation =
      new MapMaker().weakKeys().makeMap();

  /**
   * Creates the interceptor.
   *
   * @param operationKey {@code GrpcCallContext.TRACER_KEY} of Google's library: a call option whose
   *     value is one object in all attempts of an operation, and in no other call
   */
  public IdempotencyTokenInterceptor(CallOptions.Key<?> operationKey) {
    this.operationKey = operationKey;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    String name = method.getFullMethodName();
    if (!name.equals(BigtableGrpc.getMutateRowMethod().getFullMethodName())
        && !name.equals(BigtableGrpc.getMutateRowsMethod().getFullMethodName())) {
      return abandonedWrites.interceptCall(method, options, next);
    }
    Object operation = options.getOption(operationKey);
    checkState(operation != null, "call=%s has no option=%s to identify it", name, operationKey);
    OperationTokens tokens =
        tokensByOperation.computeIfAbsent(operation, unused -> new OperationTokens());
    BatchOperation batch =
        name.equals(BigtableGrpc.getMutateRowsMethod().getFullMethodName())
            ? BatchOperation.attachToTracer(operation)
            : null;
    CallOptions callOptions =
        batch == null
            ? options
            : options.withOption(AbandonedWriteInterceptor.OPERATION_KEY, batch);
    return new SimpleForwardingClientCall<>(
        abandonedWrites.interceptCall(method, callOptions, next)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        headers.put(STAMP_HEADER, stamp);
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onHeaders(Metadata responseHeaders) {
                String newStamp = responseHeaders.get(STAMP_HEADER);
                if (newStamp != null && STAMP_PATTERN.matcher(newStamp).matches()) {
                  stamp = newStamp;
                }
                super.onHeaders(responseHeaders);
              }

              @Override
              public void onMessage(R message) {
                if (message instanceof MutateRowsResponse response) {
                  tokens.recordResponse(response);
                }
                super.onMessage(message);
              }
            },
            headers);
      }

      @Override
      @SuppressWarnings("unchecked") // The result has the type of the request.
      public void sendMessage(Q message) {
        super.sendMessage(
            (Q)
                (message instanceof MutateRowsRequest request
                    ? tokens.addTokens(request)
                    : tokens.addToken((MutateRowRequest) message)));
      }
    };
  }

  /**
   * The tokens of one operation. A retry has copies of some of the previous attempt's entries, so
   * entries are recognized by content. Of equal entries, the unacknowledged ones are retried first.
   */
  private final class OperationTokens {
    private final long operationNumber = nextOperationNumber.getAndIncrement();
    private final byte[] stampBytes = HexFormat.of().parseHex(stamp);
    private final Timestamp startTime =
        Timestamp.newBuilder().setSeconds(Instant.now().getEpochSecond()).build();

    // Guarded by this. A token is an index into entryHashes.
    private final List<HashCode> entryHashes = new ArrayList<>(0);
    private final BitSet isAcknowledgedByToken = new BitSet(0);
    private final List<Integer> attemptTokens = new ArrayList<>(0);

    MutateRowRequest addToken(MutateRowRequest request) {
      return request.hasIdempotency()
          ? request
          : request.toBuilder().setIdempotency(createIdempotency(0)).build();
    }

    synchronized MutateRowsRequest addTokens(MutateRowsRequest request) {
      List<HashCode> hashes =
          request.getEntriesList().stream()
              .map(entry -> Hashing.murmur3_128().hashBytes(entry.toByteArray()))
              .toList();
      Map<HashCode, Queue<Integer>> tokensByHash = selectEarlierTokens(hashes);
      attemptTokens.clear();
      MutateRowsRequest.Builder result = request.toBuilder().clearEntries();
      for (MutateRowsRequest.Entry entry : request.getEntriesList()) {
        HashCode hash = hashes.get(attemptTokens.size());
        Queue<Integer> earlierTokens = tokensByHash.get(hash);
        int token = entryHashes.size();
        if (earlierTokens == null || earlierTokens.isEmpty()) {
          entryHashes.add(hash);
        } else {
          token = earlierTokens.remove();
        }
        attemptTokens.add(token);
        result.addEntries(
            entry.hasIdempotency()
                ? entry
                : entry.toBuilder().setIdempotency(createIdempotency(token)).build());
      }
      return result.build();
    }

    /** Returns the tokens of the retried entries. Those of equal entries keep their order. */
    private Map<HashCode, Queue<Integer>> selectEarlierTokens(List<HashCode> hashes) {
      Multiset<HashCode> remainingHashes = HashMultiset.create(hashes);
      Map<HashCode, Queue<Integer>> tokensByHash = new HashMap<>();
      for (boolean isAcknowledged : List.of(false, true)) {
        for (int token = 0; token < entryHashes.size(); token++) {
          HashCode hash = entryHashes.get(token);
          if (isAcknowledgedByToken.get(token) == isAcknowledged && remainingHashes.remove(hash)) {
            tokensByHash.computeIfAbsent(hash, unused -> new PriorityQueue<>(1)).add(token);
          }
        }
      }
      return tokensByHash;
    }

    synchronized void recordResponse(MutateRowsResponse response) {
      for (MutateRowsResponse.Entry entry : response.getEntriesList()) {
        if (entry.getStatus().getCode() == Code.OK_VALUE) {
          isAcknowledgedByToken.set(attemptTokens.get((int) entry.getIndex()));
        }
      }
    }

    private Idempotency createIdempotency(int token) {
      ByteBuffer bytes =
          ByteBuffer.allocate(stampBytes.length + 2 * Long.BYTES + Integer.BYTES)
              .put(stampBytes)
              .putLong(instanceId)
              .putLong(operationNumber)
              .putInt(token);
      return Idempotency.newBuilder()
          .setToken(UnsafeByteOperations.unsafeWrap(bytes.array()))
          .setStartTime(startTime)
          .build();
    }
  }
}
