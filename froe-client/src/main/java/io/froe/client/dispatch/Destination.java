package io.froe.client.dispatch;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.rpc.Code;
import io.froe.client.dispatch.attempt.DeferredWrite;
import io.froe.client.dispatch.connection.OwnerConnection;
import io.froe.client.dispatch.memory.BufferAdmission;
import io.froe.protocol.AttemptValidity;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RejectedEntries;
import io.froe.protocol.Rejection;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.WriteRowsResponse;
import io.froe.runtime.Environment;
import io.froe.transport.ChangeOutcomes;
import io.froe.transport.Refusals;
import io.grpc.Status;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The queue and the unanswered RPCs for one server incarnation.
 *
 * <p>Entries never wait for a timer: they queue only behind unanswered batches, and so coalesce
 * exactly when the server is busy or slow. Thread-safe; no callback runs under the lock.
 */
final class Destination {
  /** Small batches may have this many RPCs unanswered. One that queues can miss a log sync. */
  private static final int MAX_CONCURRENT_SMALL_BATCHES = 12;

  private static final int SMALL_BATCH_BYTES = 8 << 10;

  /** Far below what the smallest server parses, so that no entry is refused for its neighbors. */
  private static final int MAX_BATCH_HEAP_BYTES = 6 << 20;

  private final Dispatcher dispatcher;
  private final Environment environment;
  private final DispatchOptions options;
  private final ServerAddress server;
  private final OwnerConnection connection;
  private final BufferAdmission.Account buffer;
  private final long attemptTimeoutNanos;
  private final AttemptValidities validities;
  // A local call cannot lose its response, so it needs no token, timeout or coalescing.
  private final boolean isLocal;
  private final @Nullable TokenSession tokenSession;

  // Guarded by this.
  private final Map<Long, Deque<WriteCall.Entry>> queuesByTable = new LinkedHashMap<>();
  private final Map<CompletableFuture<?>, Long> expiryNanosByRpc = new LinkedHashMap<>();
  private long queuedPayloadBytes;
  private int batchCount;
  private boolean isTimeoutCheckScheduled;
  private boolean isSending;
  private boolean isClosed;

  Destination(
      Dispatcher dispatcher,
      Environment environment,
      DispatchOptions options,
      ServerAddress server,
      OwnerConnection connection,
      BufferAdmission.Account buffer) {
    this.buffer = buffer;
    this.dispatcher = dispatcher;
    this.environment = environment;
    this.options = options;
    this.server = server;
    this.connection = connection;
    attemptTimeoutNanos = options.attemptTimeout().toNanos();
    isLocal = connection.isLocal();
    validities =
        new AttemptValidities(
            server.getIncarnation(),
            /* senderId= */ environment.nextRandomLong(),
            isLocal ? Long.MAX_VALUE : attemptTimeoutNanos);
    tokenSession =
        options.usesTokens() && !isLocal
            ? new TokenSession(environment, options.tokenClock())
            : null;
  }

  ServerAddress getServer() {
    return server;
  }

  /** Returns whether the oldest unanswered RPC was sent at least {@code age} ago. */
  synchronized boolean hasRpcOlderThan(Duration age) {
    long sendLimitNanos = environment.getMonotonicNanos() - age.toNanos();
    return expiryNanosByRpc.values().stream()
        .anyMatch(expiryNanos -> expiryNanos - attemptTimeoutNanos - sendLimitNanos <= 0);
  }

  boolean isLocal() {
    return isLocal;
  }

  /** Sends or queues {@code entries}, which belong to one table. */
  void submitEntries(List<WriteCall.Entry> entries) {
    if (Iterables.any(entries, this::hasAdmitted) && !Iterables.all(entries, this::hasAdmitted)) {
      // A refusal of the new entries must not fail the admitted ones.
      entries.stream()
          .collect(Collectors.partitioningBy(this::hasAdmitted))
          .values()
          .forEach(this::submitEntries);
      return;
    }
    long payloadBytes = 0;
    long bytes = 0;
    for (WriteCall.Entry entry : entries) {
      bytes += entry.getMemoryBytes();
      payloadBytes += entry.getRequestBytes();
    }
    if (!reserveMemory(entries, bytes)) {
      return;
    }
    WriteCall call = entries.get(0).getCall();
    if (isLocal || (entries.size() == 1 && !call.isCoalesced)) {
      sendBatch(entries, /* isCounted= */ false);
      return;
    }
    synchronized (this) {
      queuesByTable
          .computeIfAbsent(entries.get(0).state.getRoute().getTableId(), id -> new ArrayDeque<>())
          .addAll(entries);
      queuedPayloadBytes += payloadBytes;
    }
    sendQueuedBatches();
  }

  void submitRequest(RangeCall.Request request) {
    List<RangeCall.Request> operations = List.of(request);
    if (!reserveMemory(operations, request.getMemoryBytes())) {
      return;
    }
    if (!request.startAttempt()) {
      releaseMemory(request);
      return;
    }
    if (tokenSession != null && request.acceptsToken()) {
      WriteRowsEncoder.assignTokens(operations, tokenSession);
    }
    long nowNanos = environment.getMonotonicNanos();
    request.state.updateUnknownAttempts(this::isOwnerLive, nowNanos);
    RangeRequest message = request.createMessage(nowNanos, validities);
    // A long poll must not occupy a shared stream.
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(message.getScan().getChanges().getWaitMillis());

    trackRpc(
            request.setActiveRpc(
                (request.state.getTimeoutCount() == 0 && waitNanos == 0) || request.state.isWrite()
                    ? connection.executeRequest(message)
                    : connection.executeSlowRead(message)),
            LongMath.saturatedAdd(validities.computeAttemptTimeout(request), waitNanos))
        .whenComplete(
            (response, failure) -> {
              releaseMemory(request);
              completeRequest(request, response, failure);
            });
  }

  CompletableFuture<?> awaitRange(AwaitRangeRequest request) {
    return trackRpc(connection.awaitRange(request), attemptTimeoutNanos);
  }

  /** Abandons all RPCs, and returns the queued entries for routing. */
  void close() {
    List<CompletableFuture<?>> rpcs;
    synchronized (this) {
      isClosed = true;
      rpcs = new ArrayList<>(expiryNanosByRpc.keySet());
    }
    if (!rpcs.isEmpty()) {
      environment.reachProbe("client.abandon-calls-to-removed-server");
    }
    rpcs.forEach(Destination::abandonAtClose);
    connection.close();
    sendQueuedBatches();
  }

  private static void abandonAtClose(CompletableFuture<?> rpc) {
    rpc.completeExceptionally(new IOException("the server has left the cluster"));
  }

  private boolean reserveMemory(List<? extends Operation> operations, long bytes) {
    if (Iterables.all(operations, this::hasAdmitted)) {
      buffer.readmitBytes(
          bytes,
          operations.stream()
              .mapToLong(operation -> operation.getCall().memoryBytes)
              .max()
              .orElse(0));
      return true;
    }
    if (operations.get(0).state.isWrite()
        ? buffer.tryReserveBytes(bytes)
        : buffer.tryReserveRead(bytes)) {
      return true;
    }
    environment.reachProbe("client.buffer-full");
    dispatcher.rejectOrHold(
        operations,
        "server="
            + server.getName()
            + " is slow or overloaded, and its bufferedBytes="
            + buffer.getUsedBytes()
            + " exceed its share of bufferSize="
            + options.bufferBytes());
    return false;
  }

  private boolean hasAdmitted(Operation operation) {
    return hasDeferred(operation)
        || (operation instanceof WriteCall.Entry entry
            && entry.admittingOwner == server.getIncarnation());
  }

  private boolean hasDeferred(Operation operation) {
    DeferredWrite deferral = operation.state.findDeferral();
    return deferral != null && deferral.ownerIncarnation() == server.getIncarnation();
  }

  private boolean isOwnerLive(long incarnation) {
    return dispatcher.getRoutingTable().findServer(incarnation) != null;
  }

  private void releaseMemory(RangeCall.Request request) {
    if (request.state.isWrite()) {
      buffer.releaseBytes(request.getMemoryBytes());
    } else {
      buffer.releaseRead(request.getMemoryBytes());
    }
  }

  private void sendQueuedBatches() {
    while (true) {
      List<WriteCall.Entry> batch;
      synchronized (this) {
        if (isSending || !canSendBatch()) {
          return;
        }
        batch = takeBatch();
        batchCount++;
        // An RPC that fails at once would otherwise recurse for each queued batch.
        isSending = true;
      }
      try {
        sendBatch(batch, /* isCounted= */ true);
      } finally {
        synchronized (this) {
          isSending = false;
        }
      }
    }
  }

  private boolean canSendBatch() {
    int limit =
        queuedPayloadBytes >= SMALL_BATCH_BYTES
            ? options.maxConcurrentBatches()
            : Math.min(MAX_CONCURRENT_SMALL_BATCHES, options.maxConcurrentBatches());
    return !queuesByTable.isEmpty() && (batchCount < limit || isClosed);
  }

  /** Takes entries of the table that has waited longest. */
  private List<WriteCall.Entry> takeBatch() {
    Map.Entry<Long, Deque<WriteCall.Entry>> first = queuesByTable.entrySet().iterator().next();
    long tableId = first.getKey();
    Deque<WriteCall.Entry> queue = first.getValue();
    List<WriteCall.Entry> batch = new ArrayList<>(Math.min(queue.size(), 4096));
    long bytes = 0;
    long heapBytes = 0;
    do {
      bytes += queue.element().getRequestBytes();
      heapBytes += queue.element().getMemoryBytes();
      batch.add(queue.remove());
    } while (!queue.isEmpty()
        && bytes + queue.element().getRequestBytes() <= options.batchBytes()
        && heapBytes + queue.element().getMemoryBytes() <= MAX_BATCH_HEAP_BYTES);
    queuedPayloadBytes -= bytes;
    queuesByTable.remove(tableId);
    if (!queue.isEmpty()) {
      queuesByTable.put(tableId, queue);
    }
    return batch;
  }

  private void sendBatch(List<WriteCall.Entry> candidates, boolean isCounted) {
    long bytes = 0;
    List<WriteCall.Entry> entries = new ArrayList<>(candidates.size());
    for (WriteCall.Entry entry : candidates) {
      bytes += entry.getMemoryBytes();
      if (!entry.startAttempt()) {
        entry.discard();
        continue;
      }
      entries.add(entry);
      if (entry.isMarkedRetry()) {
        entry.admittingOwner = server.getIncarnation();
      }
      if (entry.sequenceMember != null) {
        entry.sequenceMember.getSequence().startFollowers(entry, entries);
      }
    }
    long batchMemoryBytes = bytes;
    startWriteRpc(entries)
        .whenComplete(
            (response, failure) -> {
              buffer.releaseBytes(batchMemoryBytes);
              synchronized (this) {
                batchCount -= isCounted ? 1 : 0;
              }
              // Completion first: it advances the watermark that the next batch carries.
              completeBatch(entries, response, failure);
              if (isCounted) {
                sendQueuedBatches();
              }
            });
  }

  private CompletableFuture<WriteRowsResponse> startWriteRpc(List<WriteCall.Entry> entries) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(WriteRowsResponse.getDefaultInstance());
    }
    synchronized (this) {
      if (isClosed) {
        return CompletableFuture.failedFuture(
            new ConnectException("the server has left the cluster"));
      }
    }
    if (tokenSession != null) {
      WriteRowsEncoder.assignTokens(entries, tokenSession);
    }
    long nowNanos = environment.getMonotonicNanos();
    AttemptValidity validity = validities.startBatch(entries, nowNanos);
    long timeoutNanos = 0;
    for (WriteCall.Entry entry : entries) {
      entry.state.updateUnknownAttempts(this::isOwnerLive, nowNanos);
      timeoutNanos = Math.max(timeoutNanos, validities.computeAttemptTimeout(entry));
    }
    return trackRpc(
        connection.writeRows(
            WriteRowsEncoder.createRequest(
                entries, validity, dispatcher.getRoutingTable().getClusterVersion())),
        timeoutNanos);
  }

  private void completeBatch(
      List<WriteCall.Entry> entries, WriteRowsResponse response, @Nullable Throwable failure) {
    if (failure != null) {
      countTimeout(entries, failure);
      Rejection rejection = createRejection(failure);
      if (rejection.getCode() == Code.INVALID_ARGUMENT_VALUE && entries.size() > 1) {
        resendHalves(entries);
      } else {
        dispatcher.handleRejection(entries, rejection);
      }
      return;
    }
    boolean[] isRejected = new boolean[entries.size()];
    for (RejectedEntries rejected : response.getRejectedList()) {
      List<WriteCall.Entry> rejectedEntries = new ArrayList<>(rejected.getIndexesCount());
      for (int index : rejected.getIndexesList()) {
        isRejected[index] = true;
        rejectedEntries.add(entries.get(index));
      }
      handleRejection(rejectedEntries, rejected.getRejection());
    }
    for (int index = 0; index < entries.size(); index++) {
      if (!isRejected[index]) {
        entries.get(index).succeed();
      }
    }
    Dispatcher.flushResults(entries);
  }

  /** Separates the valid entries of a refused batch from the one that caused the refusal. */
  private void resendHalves(List<WriteCall.Entry> entries) {
    entries.forEach(Operation::endAttempt);
    Dispatcher.flushResults(entries); // Those of cancelled calls have ended.
    List<WriteCall.Entry> leaders = new ArrayList<>();
    for (WriteCall.Entry entry : entries) {
      if (entry.sequenceMember != null && entry.isFollower()) {
        entry.sequenceMember.getSequence().disallowFollowers();
        entry.sequenceMember.returnToSequence(/* hold= */ null);
      } else {
        leaders.add(entry);
      }
    }
    for (List<WriteCall.Entry> half : Lists.partition(leaders, (leaders.size() + 1) / 2)) {
      buffer.readmitBytes(
          half.stream().mapToLong(Operation::getMemoryBytes).sum(), /* largestCallBytes= */ 0);
      sendBatch(half, /* isCounted= */ false);
    }
  }

  private void completeRequest(
      RangeCall.Request request, RangeResponse response, @Nullable Throwable failure) {
    if (failure != null) {
      countTimeout(List.of(request), failure);
      dispatcher.handleRejection(List.of(request), createRejection(failure));
    } else if (response.hasRejection()) {
      handleRejection(List.of(request), response.getRejection());
    } else if (response.getResponseCase() == RangeResponse.ResponseCase.RESPONSE_NOT_SET) {
      // Its default values would read as "no row" or "not matched".
      dispatcher.handleRejection(
          List.of(request), createRejection(new IOException("the response has no result")));
    } else {
      request.succeed(response);
    }
  }

  private static void countTimeout(List<? extends Operation> operations, Throwable failure) {
    if (Throwables.getRootCause(failure) instanceof TimeoutException) {
      operations.forEach(operation -> operation.state.countTimeout());
    }
  }

  private void handleRejection(List<? extends Operation> operations, Rejection rejection) {
    if (tokenSession != null && rejection.getMinTokenTimeMillis() > 0) {
      tokenSession.setMinTime(rejection.getMinTokenTimeMillis());
    }
    dispatcher.handleRejection(operations, rejection);
  }

  private Rejection createRejection(Throwable failure) {
    Rejection.Builder rejection =
        Rejection.newBuilder()
            .setMessage(
                "server="
                    + server.getName()
                    + ": "
                    + Throwables.getRootCause(failure).getMessage());
    int code = Status.fromThrowable(failure).getCode().value();
    if (code == Code.UNAUTHENTICATED_VALUE
        || code == Code.PERMISSION_DENIED_VALUE
        || code == Code.UNIMPLEMENTED_VALUE
        || (code == Code.INVALID_ARGUMENT_VALUE && Refusals.isRefusal(failure))) {
      return rejection.setReason(Rejection.Reason.PERMANENT).setCode(code).build();
    }
    return rejection
        .setReason(
            ChangeOutcomes.isUnapplied(failure)
                ? Rejection.Reason.UNAVAILABLE
                : Rejection.Reason.OUTCOME_UNKNOWN)
        .build();
  }

  private <R> CompletableFuture<R> trackRpc(CompletableFuture<R> rpc, long timeoutNanos) {
    if (isLocal || (rpc.isDone() && !rpc.isCompletedExceptionally())) {
      return rpc;
    }
    boolean isAbandoned;
    synchronized (this) {
      isAbandoned = isClosed;
      expiryNanosByRpc.put(rpc, environment.getMonotonicNanos() + timeoutNanos);
      scheduleTimeoutCheck();
    }
    if (isAbandoned) {
      abandonAtClose(rpc);
    }
    return rpc.whenComplete((response, failure) -> endRpc(rpc, failure));
  }

  private void endRpc(CompletableFuture<?> rpc, @Nullable Throwable failure) {
    removeRpc(rpc);
    if (failure != null && !rpc.isCancelled()) {
      connection.reportFailure();
    }
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
  private synchronized void removeRpc(CompletableFuture<?> rpc) {
    expiryNanosByRpc.remove(rpc);
  }

  private void scheduleTimeoutCheck() {
    if (!isTimeoutCheckScheduled && !expiryNanosByRpc.isEmpty()) {
      isTimeoutCheckScheduled = true;
      environment.schedule(options.attemptTimeout().dividedBy(4), this::abandonExpiredRpcs);
    }
  }

  private void abandonExpiredRpcs() {
    List<CompletableFuture<?>> expiredRpcs;
    synchronized (this) {
      long nowNanos = environment.getMonotonicNanos();
      expiredRpcs =
          expiryNanosByRpc.entrySet().stream()
              .filter(entry -> entry.getValue() - nowNanos <= 0)
              .<CompletableFuture<?>>map(Map.Entry::getKey)
              .toList();
      isTimeoutCheckScheduled = false;
      scheduleTimeoutCheck();
    }
    for (CompletableFuture<?> rpc : expiredRpcs) {
      environment.reachProbe("client.attempt-timeout");
      rpc.completeExceptionally(
          new TimeoutException("no response within attemptTimeout=" + options.attemptTimeout()));
    }
  }
}
