package io.froe.client.dispatch;

import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.Lists;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.dispatch.attempt.DeferredWrite;
import io.froe.client.dispatch.attempt.HoldTrigger;
import io.froe.client.dispatch.attempt.OperationStateMachine;
import io.froe.client.dispatch.connection.OwnerConnection;
import io.froe.client.dispatch.connection.RemoteConnection;
import io.froe.client.dispatch.memory.BufferAdmission;
import io.froe.client.routing.RoutingSource;
import io.froe.client.routing.RoutingTable;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.EntryListener;
import io.froe.client.status.FroeException;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.Rejection;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.cells.CompactEntry;
import io.froe.runtime.CancellableFutures;
import io.froe.runtime.Environment;
import io.froe.transport.ClientTransport;
import io.froe.transport.RemoteCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers operations to the owners of their ranges, and retries them until their deadlines.
 *
 * <p>A write of unknown outcome is resent only under an idempotency token, so no write is applied
 * twice. Thread-safe. No method blocks; results are delivered on network and timer threads.
 * Cancelling a returned future prevents further attempts.
 *
 * <p>A write of a caller in another process has that caller's lease, and is applied only under it.
 */
public final class Dispatcher implements AutoCloseable {
  /** Above this size a request would not fit in a message. */
  private static final int MAX_PAYLOAD_BYTES = 256 << 20;

  private static final Duration TABLE_POLL_INTERVAL = Duration.ofMillis(50);

  /** By this retry, a working source has almost always delivered the new route of a moved range. */
  private static final int OUTDATED_ROUTE_RETRY_COUNT = 4;

  private static final String CLOSED_MESSAGE = "the client is closed";

  private final Environment environment;
  private final DispatchOptions options;
  private final ClientTransport transport;
  private final RoutingTable routingTable;
  private final RoutingSource routingSource;
  private final BiFunction<ServerAddress, OwnerConnection, OwnerConnection> connectionSelector;
  private final DeadlineTracker deadlineTracker;
  private final HoldQueue holdQueue;
  private final Map<Long, Destination> destinationsByIncarnation = new ConcurrentHashMap<>();
  private final BufferAdmission buffer;

  /**
   * Creates a dispatcher.
   *
   * @param connectionSelector returns the connection to use for a server, given the remote one
   */
  public Dispatcher(
      Environment environment,
      DispatchOptions options,
      ClientTransport transport,
      RoutingTable routingTable,
      RoutingSource routingSource,
      BiFunction<ServerAddress, OwnerConnection, OwnerConnection> connectionSelector) {
    this.environment = environment;
    this.options = options;
    this.transport = transport;
    this.routingTable = routingTable;
    this.routingSource = routingSource;
    this.connectionSelector = connectionSelector;
    buffer = new BufferAdmission(options.bufferBytes(), () -> routingTable.getServers().size());
    deadlineTracker = new DeadlineTracker(environment);
    holdQueue = new HoldQueue(this, environment, options.holdBufferBytes());
    routingTable.addListener(this::applyRoutingChange);
  }

  public RoutingTable getRoutingTable() {
    return routingTable;
  }

  /** Returns the servers that have left a request unanswered for {@code age}, by incarnation. */
  public List<ServerAddress> findUnresponsiveServers(Duration age) {
    return destinationsByIncarnation.values().stream()
        .filter(destination -> destination.hasRpcOlderThan(age))
        .map(Destination::getServer)
        .sorted(Comparator.comparingLong(ServerAddress::getIncarnation))
        .toList();
  }

  public long getBufferedBytes() {
    return buffer.getTotalBytes();
  }

  public long getHeldBytes() {
    return holdQueue.getHeldBytes();
  }

  /** Writes {@code entries}. The future completes after {@code listener} has had every status. */
  public CompletableFuture<Void> writeEntries(
      String tableName,
      List<MutateRowsRequest.Entry> entries,
      long deadlineNanos,
      @Nullable RemoteCaller caller,
      EntryListener listener) {
    return writeCompactEntries(
        tableName,
        /* tableId= */ 0,
        Lists.transform(entries, CompactEntry::new),
        deadlineNanos,
        caller,
        listener);
  }

  /**
   * Like {@link #writeEntries}. A caller's repetition of encoded cells is a new write.
   *
   * @param tableId the only table that the entries may reach, or 0 for any of that name
   */
  public CompletableFuture<Void> writeCompactEntries(
      String tableName,
      long tableId,
      List<CompactEntry> entries,
      long deadlineNanos,
      @Nullable RemoteCaller caller,
      EntryListener listener) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    WriteCall call =
        new WriteCall(
            deadlineTracker,
            tableName,
            entries,
            deadlineNanos,
            caller,
            /* isCoalesced= */ true,
            listener);
    call.tableId = tableId;
    startCall(call, RowSequence.selectLeaders(call.listPendingEntries(), holdQueue::startLeader));
    return call.completion;
  }

  /** Returns a {@code sample_seed} for all attempts and pages of one read. */
  public long drawSampleSeed() {
    return environment.nextRandomLong();
  }

  /** Writes one row. Unless {@code isCoalesced}, it is sent at once in a request of its own. */
  public CompletableFuture<Void> writeRow(
      MutateRowRequest request,
      long deadlineNanos,
      @Nullable RemoteCaller caller,
      boolean isCoalesced) {
    MutateRowsRequest.Entry.Builder entry =
        MutateRowsRequest.Entry.newBuilder()
            .setRowKey(request.getRowKey())
            .addAllMutations(request.getMutationsList());
    if (request.hasIdempotency()) {
      entry.setIdempotency(request.getIdempotency());
    }
    Status[] statuses = new Status[1];
    WriteCall call =
        new WriteCall(
            deadlineTracker,
            request.getTableName(),
            List.of(new CompactEntry(entry.build())),
            deadlineNanos,
            caller,
            isCoalesced,
            (index, status) -> statuses[0] = status);
    CompletableFuture<Void> result =
        CancellableFutures.createConditionallyCancellable(() -> call.completion.cancel(false));
    call.completion.whenComplete(
        (unused, cancellation) -> {
          if (cancellation != null) {
            CancellableFutures.completeAsCancelled(result);
          } else if (statuses[0].getCode() == Code.OK_VALUE) {
            result.complete(null);
          } else {
            result.completeExceptionally(new FroeException(statuses[0]));
          }
        });
    startCall(call, call.listPendingEntries());
    return result;
  }

  /** Executes a read or a conditional write. The future fails with a {@link FroeException}. */
  public CompletableFuture<RangeResponse> executeRequest(RangeRequest request, long deadlineNanos) {
    return executeRequest(request, deadlineNanos, /* caller= */ null);
  }

  /** Executes a request of any caller. With a {@code table_id}, it reaches no other table. */
  public CompletableFuture<RangeResponse> executeRequest(
      RangeRequest request, long deadlineNanos, @Nullable RemoteCaller caller) {
    return startRequest(request, deadlineNanos, caller, () -> false);
  }

  /**
   * Executes a read whose caller retains more than {@code request}. While {@code
   * isCallerMemoryLow}, it fails instead of waiting for a recovery or an unavailable server.
   */
  public CompletableFuture<RangeResponse> executeRead(
      RangeRequest request, long deadlineNanos, BooleanSupplier isCallerMemoryLow) {
    return startRequest(request, deadlineNanos, /* caller= */ null, isCallerMemoryLow);
  }

  private CompletableFuture<RangeResponse> startRequest(
      RangeRequest request,
      long deadlineNanos,
      @Nullable RemoteCaller caller,
      BooleanSupplier isCallerMemoryLow) {
    if (FilterDepth.exceedsLimit(request)) {
      return CompletableFuture.failedFuture(
          new FroeException(
              Code.INVALID_ARGUMENT,
              "invalid filter: it is nested deeper than the limit of " + FilterDepth.MAX_DEPTH));
    }
    RangeCall call = new RangeCall(deadlineTracker, request, deadlineNanos, caller);
    call.isCallerMemoryLow = isCallerMemoryLow;
    CompletableFuture<RangeResponse> result = call.getResult();
    startCall(call, List.of(call.operation));
    return result;
  }

  /** Returns the routes of a table, which may have been created a moment ago. */
  public CompletableFuture<TableRoutes> awaitTable(String tableName, long deadlineNanos) {
    return awaitTable(tableName, environment.getMonotonicNanos(), deadlineNanos);
  }

  private CompletableFuture<TableRoutes> awaitTable(
      String tableName, long sinceNanos, long deadlineNanos) {
    TableRoutes table = routingTable.findTable(tableName);
    if (table != null) {
      return CompletableFuture.completedFuture(table);
    }
    if (isAbsenceConfirmed(tableName, sinceNanos)) {
      return CompletableFuture.failedFuture(
          new FroeException(Code.NOT_FOUND, describeMissingTable(tableName, sinceNanos)));
    }
    if (environment.getMonotonicNanos() - deadlineNanos >= 0) {
      return CompletableFuture.failedFuture(
          new FroeException(Code.UNAVAILABLE, describeMissingTable(tableName, sinceNanos)));
    }
    return environment
        .createDelay(TABLE_POLL_INTERVAL)
        .thenCompose(unused -> awaitTable(tableName, sinceNanos, deadlineNanos));
  }

  /** Describes the failure of a call whose table's name now denotes another table. */
  public static String describeReplacedTable(String tableName) {
    return "table=" + tableName + " was deleted during the call";
  }

  /** Fails every call that has not completed. */
  @Override
  public void close() {
    close(() -> {});
  }

  /** Closes, and runs {@code listener} once the environment's timers are no longer needed. */
  public void close(Runnable listener) {
    deadlineTracker.close(CLOSED_MESSAGE, listener);
  }

  private void startCall(Call call, List<? extends Operation> operations) {
    if (deadlineTracker.addCall(call)) {
      dispatchOperations(call.tableName, operations);
      return;
    }
    operations.forEach(operation -> operation.fail(Code.CANCELLED_VALUE, CLOSED_MESSAGE));
    call.flushResults();
  }

  /** Routes {@code operations}, which belong to one table. */
  void dispatchOperations(String tableName, List<? extends Operation> operations) {
    TableRoutes table = routingTable.findTable(tableName);
    Map<Destination, List<WriteCall.Entry>> entriesByDestination = new LinkedHashMap<>();
    boolean hasUnroutedOperation = false;
    long nowNanos = environment.getMonotonicNanos();
    for (Operation operation : operations) {
      Destination destination = routeOperation(table, operation, nowNanos);
      if (destination == null) {
        hasUnroutedOperation = true;
      } else if (operation instanceof WriteCall.Entry entry) {
        entriesByDestination.computeIfAbsent(destination, unused -> new ArrayList<>()).add(entry);
      } else {
        destination.submitRequest((RangeCall.Request) operation);
      }
    }
    // Local entries are applied on this thread, so the other servers get theirs first.
    for (boolean isLocal : new boolean[] {false, true}) {
      entriesByDestination.forEach(
          (destination, entries) -> {
            if (destination.isLocal() == isLocal) {
              destination.submitEntries(entries);
            }
          });
    }
    if (hasUnroutedOperation) {
      flushResults(operations);
    }
  }

  /** Returns the operation's destination, or null after it has held, failed or dropped it. */
  private @Nullable Destination routeOperation(
      @Nullable TableRoutes table, Operation operation, long nowNanos) {
    Call call = operation.getCall();
    if (nowNanos - call.deadlineNanos >= 0) {
      operation.abort("the deadline passed");
    }
    if (operation.state.isCompleted()) {
      operation.discard();
      return null;
    }
    if (operation.payloadBytes > MAX_PAYLOAD_BYTES) {
      operation.fail(
          Code.INVALID_ARGUMENT_VALUE,
          "requestBytes=" + operation.payloadBytes + " exceeds limit=" + MAX_PAYLOAD_BYTES);
      return null;
    }
    if (operation.exceedsDepthLimit()) {
      operation.fail(
          Code.INVALID_ARGUMENT_VALUE,
          "a value or an unknown field is nested deeper than limit=" + MessageDepth.MAX_DEPTH);
      return null;
    }
    RangeRoute route = table == null ? null : operation.findRoute(table);
    if (table == null || route == null) {
      handleMissingTable(operation);
      return null;
    }
    if (!operation.mayReachTable(route.getTableId())) {
      operation.fail(Code.NOT_FOUND_VALUE, describeReplacedTable(call.tableName));
      return null;
    }
    if (route.getIsIsolated()) {
      operation.fail(
          Code.UNAVAILABLE_VALUE,
          "range="
              + route.getRangeId()
              + " is isolated, because successive owners died during its recovery; see `froe admin ranges`");
      return null;
    }
    operation.state.setRoute(route, table.getTable().getSchemaVersion());
    if (nowNanos - call.attemptDeadlineNanos >= 0) {
      // An attempt would have expired. The status waits for the deadline, like those of others.
      operation.state.countRetry();
      holdQueue.holdOperation(operation, HoldTrigger.BACKOFF, operation.getDelayCause());
      return null;
    }
    if (AttemptValidities.getRemainingLeaseNanos(call, nowNanos) <= 0) {
      operation.state.countRetry();
      holdQueue.holdOperation(
          operation, HoldTrigger.BACKOFF, "the client does not acknowledge pings");
      return null;
    }
    DeferredWrite deferral = operation.state.findDeferral();
    if (deferral != null && !deferral.isConfirmedBy(call.callerLease)) {
      holdQueue.holdOperation(
          operation, HoldTrigger.DEFERRAL, "the client has not acknowledged a ping");
      return null;
    }
    Destination destination = findDestination(route.getOwner());
    if (destination == null) {
      holdQueue.holdOperation(
          operation,
          HoldTrigger.ROUTE_CHANGE,
          route.getIsMissing() ? "the route is not yet loaded" : "the range has no owner");
    }
    return destination;
  }

  private void handleMissingTable(Operation operation) {
    io.grpc.Status refusal = routingSource.findRefusal();
    if (refusal != null) {
      operation.fail(refusal.getCode().value(), String.valueOf(refusal.getDescription()));
      return;
    }
    if (operation.tableMissingSinceNanos == null) {
      operation.tableMissingSinceNanos = environment.getMonotonicNanos();
    }
    long sinceNanos = operation.tableMissingSinceNanos;
    String message = describeMissingTable(operation.getCall().tableName, sinceNanos);
    if (isAbsenceConfirmed(operation.getCall().tableName, sinceNanos)) {
      operation.fail(Code.NOT_FOUND_VALUE, message);
      return;
    }
    operation.state.clearRoute();
    operation.state.countRetry();
    holdQueue.holdOperation(operation, HoldTrigger.BACKOFF, message);
  }

  /** Looks the table up last: the caller's lookup may have preceded the confirming update. */
  private boolean isAbsenceConfirmed(String tableName, long sinceNanos) {
    return routingSource.isRefreshedSince(sinceNanos)
        && environment.getMonotonicNanos() - sinceNanos >= options.unknownTableTimeout().toNanos()
        && routingTable.findTable(tableName) == null;
  }

  private String describeMissingTable(String tableName, long sinceNanos) {
    return routingSource.isRefreshedSince(sinceNanos)
        ? "table=" + tableName + " does not exist"
        : routingSource.describeDelay();
  }

  /** Ends the current attempts of {@code operations}, and holds or fails each. */
  void handleRejection(List<? extends Operation> operations, Rejection rejection) {
    Operation first = operations.get(0);
    if (OperationStateMachine.isOutcomeUnknown(rejection) && first.state.isWrite()) {
      environment.reachProbe("client.write-outcome-unknown");
    }
    if (rejection.getReason() == Rejection.Reason.WRONG_OWNER
        && first.state.getRetryCount() >= OUTDATED_ROUTE_RETRY_COUNT) {
      ServerAddress owner = routingTable.findServer(first.state.getRoute().getOwner());
      if (owner != null) {
        routingSource.reportOutdatedRoutes(owner.getEndpoint());
      }
    }
    long nowNanos = environment.getMonotonicNanos();
    for (Operation operation : operations) {
      OperationStateMachine.Action action = operation.handleRejection(rejection, nowNanos);
      if (action instanceof OperationStateMachine.Fail failure) {
        operation.fail(failure.code(), rejection.getMessage());
      } else if (action instanceof OperationStateMachine.Hold hold) {
        holdRejectedOperation(operation, hold.trigger(), rejection.getMessage());
      }
    }
    flushResults(operations);
  }

  /** An entry of a sequence is held only once it leads it again. */
  private void holdRejectedOperation(Operation operation, HoldTrigger trigger, String cause) {
    operation.setDelayCause(cause);
    RowSequence.Member member = operation.findSequenceMember();
    if (member == null) {
      holdQueue.holdOperation(operation, trigger, cause);
    } else {
      member.returnToSequence(new RowSequence.PendingHold(trigger, cause));
    }
  }

  /** Fails unsent operations with UNAVAILABLE, except those with an unknown outcome to settle. */
  void rejectOrHold(List<? extends Operation> operations, String cause) {
    for (Operation operation : operations) {
      if (operation.state.hasUnknownAttempt()) {
        operation.state.countRetry();
        holdQueue.holdOperation(operation, HoldTrigger.SERVER_BACKOFF, cause);
      } else {
        operation.fail(Code.UNAVAILABLE_VALUE, cause);
      }
    }
    flushResults(operations);
  }

  @SuppressWarnings("ReferenceEquality")
  static void flushResults(List<? extends Operation> operations) {
    Call previousCall = null;
    for (Operation operation : operations) {
      if (operation.getCall() != previousCall) {
        previousCall = operation.getCall();
        previousCall.flushResults();
      }
    }
  }

  @Nullable RangeRoute findRoute(Operation operation) {
    TableRoutes table = routingTable.findTable(operation.getCall().tableName);
    return table == null ? null : operation.findRoute(table);
  }

  boolean hasLocalOwner(RangeRoute route) {
    Destination destination = destinationsByIncarnation.get(route.getOwner());
    return destination != null && destination.isLocal();
  }

  /** Completes at once before finalization: an older owner would wait for the replay too. */
  CompletableFuture<?> awaitAssignment(RangeRoute route, Duration timeout) {
    return routingTable.getClusterVersion().isFinalized()
        ? pollOwner(route, route.getEpoch(), timeout)
        : CompletableFuture.completedFuture(null);
  }

  CompletableFuture<?> awaitRange(RangeRoute route, Duration timeout) {
    return pollOwner(route, /* epoch= */ 0, timeout);
  }

  private CompletableFuture<?> pollOwner(RangeRoute route, long epoch, Duration timeout) {
    Destination destination = findDestination(route.getOwner());
    return destination == null
        ? CompletableFuture.completedFuture(null)
        : destination.awaitRange(
            AwaitRangeRequest.newBuilder()
                .setTableId(route.getTableId())
                .setKey(route.getStartKey())
                .setEpoch(epoch)
                .setTimeoutMillis((int) timeout.toMillis())
                .build());
  }

  private @Nullable Destination findDestination(long incarnation) {
    Destination destination = destinationsByIncarnation.get(incarnation);
    return destination != null ? destination : createDestination(incarnation);
  }

  private synchronized @Nullable Destination createDestination(long incarnation) {
    ServerAddress server = routingTable.findServer(incarnation);
    if (server == null) {
      return null;
    }
    OwnerConnection connection =
        connectionSelector.apply(
            server,
            new RemoteConnection(
                environment,
                transport,
                server.getEndpoint(),
                routingTable.getClusterVersion(),
                options.createConnectionOptions()));
    return destinationsByIncarnation.computeIfAbsent(
        incarnation,
        unused ->
            new Destination(
                this, environment, options, server, connection, buffer.createAccount()));
  }

  private void applyRoutingChange() {
    List<Destination> removedDestinations = new ArrayList<>();
    synchronized (this) {
      for (Destination destination : List.copyOf(destinationsByIncarnation.values())) {
        // After a NameNode has accepted an old disk, another server can get the same incarnation.
        ServerAddress server = destination.getServer();
        if (!server.equals(routingTable.findServer(server.getIncarnation()))) {
          removedDestinations.add(destinationsByIncarnation.remove(server.getIncarnation()));
        }
      }
    }
    removedDestinations.forEach(holdQueue::closeDestination);
    holdQueue.releaseReroutedGroups();
  }
}
