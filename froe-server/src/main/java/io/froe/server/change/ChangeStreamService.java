package io.froe.server.change;

import com.google.bigtable.v2.GenerateInitialChangeStreamPartitionsResponse;
import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import io.froe.client.change.ChangeScannerFactory;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.TableRoutes;
import io.froe.client.scan.KeyIntervals;
import io.froe.client.status.FroeException;
import io.froe.protocol.ChangeScan;
import io.froe.protocol.KeyInterval;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.api.stream.ApiStatuses;
import io.froe.server.api.stream.PacedStream;
import io.froe.server.api.stream.StalledScans;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Starts the change-stream calls of the Bigtable API. It keeps no state between calls. Runs on
 * network threads and never blocks.
 */
public final class ChangeStreamService {
  /** The heap of a call's scanner and source. The limit of open calls bounds gRPC's own. */
  private static final int CALL_OVERHEAD_BYTES = 2 << 10;

  /** The heap of a call's positions and requests, relative to the size of its request. */
  private static final int REQUEST_EXPANSION = 4;

  private final Environment environment;
  private final Dispatcher dispatcher;
  private final MemoryPool memory;
  private final StalledScans stalledScans;
  private final Executor executor;
  private final ChangeCallSlots slots;

  public ChangeStreamService(
      Environment environment,
      Dispatcher dispatcher,
      MemoryPool memory,
      StalledScans stalledScans) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.memory = memory;
    this.stalledScans = stalledScans;
    slots = new ChangeCallSlots(environment, memory.getBudget(MemoryUse.CHANGE_READERS));
    executor =
        environment.createExecutor(
            "change-stream", Math.max(2, environment.getProcessorCount() / 2));
  }

  /** Sends one partition for each range; see {@link #readChangeStream} for {@code deadlines}. */
  public void generatePartitions(
      String tableName,
      StreamObserver<GenerateInitialChangeStreamPartitionsResponse> observer,
      LongSupplier deadlines) {
    // With a handler, a response to a cancelled call is dropped instead of throwing.
    ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(() -> {});
    KeyInterval allKeys = KeyInterval.getDefaultInstance();
    createFactory(deadlines)
        .fetchBounds(tableName, allKeys)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                sendFailure(failure, observer);
                return;
              }
              // The partitions are no larger than the routes that this server already holds.
              TableRoutes table = dispatcher.getRoutingTable().findTable(tableName);
              for (KeyInterval keys : KeyIntervals.cutAtRanges(allKeys, table)) {
                observer.onNext(
                    GenerateInitialChangeStreamPartitionsResponse.newBuilder()
                        .setPartition(ChangeStreamMessages.createPartition(keys))
                        .build());
              }
              observer.onCompleted();
            });
  }

  /** Starts a call; {@code deadlines} returns the monotonic deadline of work that starts now. */
  public void readChangeStream(
      ReadChangeStreamRequest message,
      StreamObserver<ReadChangeStreamResponse> observer,
      LongSupplier deadlines) {
    ChangeStreamRequest request;
    try {
      request = ChangeStreamRequest.parseRequest(message);
    } catch (FroeException e) {
      sendFailure(e, observer);
      return;
    }
    long callBytes = CALL_OVERHEAD_BYTES + (long) REQUEST_EXPANSION * message.getSerializedSize();
    ChangeCallSlots.Slot slot =
        slots.tryAcquireSlot(
            Objects.hash(message.getTableName(), message.getPartition()), callBytes);
    if (slot == null) {
      observer.onError(slots.createRefusal().asException());
      return;
    }
    PacedStream.start(
        new ChangeStreamSource(createFactory(deadlines), executor, request, slot),
        (ServerCallStreamObserver<ReadChangeStreamResponse>) observer,
        stalledScans);
  }

  private ChangeScannerFactory createFactory(LongSupplier deadlines) {
    return new ChangeScannerFactory(
        environment,
        dispatcher,
        deadlines,
        memory.getBudget(MemoryUse.PREFETCHED_PAGES),
        ChangeScan.newBuilder().setExpandsRowDeletions(true).build());
  }

  private static void sendFailure(Throwable failure, StreamObserver<?> observer) {
    observer.onError(ApiStatuses.convertFailure(failure, /* hasToken= */ false).asException());
  }
}
