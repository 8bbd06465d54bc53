package io.froe.server.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.froe.client.dispatch.connection.OwnerConnection;
import io.froe.client.routing.RoutingTable;
import io.froe.protocol.AttemptValidity;
import io.froe.protocol.AwaitRangeRequest;
import io.froe.protocol.AwaitRangeResponse;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.runtime.CancellableFutures;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.api.stream.StalledScans;
import io.froe.server.hosting.RangeHost;
import io.froe.server.read.ReadHandler;
import io.froe.server.read.ReadLeaseGuard;
import io.froe.server.scheduling.RequestScheduler;
import io.froe.server.write.WriteHandler;
import io.froe.storage.range.Range;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Dispatches the requests for this server's ranges, for clients and for its own Bigtable service.
 *
 * <p>Writes and cached reads run on the calling thread; other work moves to a pool. Thread-safe;
 * never blocks.
 */
public final class LocalOwner implements OwnerConnection {
  private static final long MAX_AWAIT_MILLIS = 10_000;
  private static final Duration BUSY_POLL_TIME = Duration.ofMillis(5);

  private final Environment environment;
  private final RangeHost host;
  private final ReadHandler readHandler;
  private final WriteHandler writeHandler;
  private final Counter entryCounter;
  private final Counter pageCounter;
  private final Counter conditionalWriteCounter;

  public LocalOwner(
      Environment environment,
      Settings settings,
      RangeHost host,
      RoutingTable routingTable,
      StalledScans stalledScans) {
    this.environment = environment;
    this.host = host;
    ReadLeaseGuard leaseGuard = new ReadLeaseGuard(environment, host);
    RequestScheduler scheduler =
        new RequestScheduler(
            environment, settings, host.getRangeContext(), leaseGuard::rejectAttempt);
    readHandler = new ReadHandler(environment, settings, host, scheduler, leaseGuard, stalledScans);
    writeHandler = new WriteHandler(environment, settings, host, scheduler, routingTable);
    entryCounter = createCounter(environment, "write");
    pageCounter = createCounter(environment, "read");
    conditionalWriteCounter = createCounter(environment, "conditional-write");
  }

  @Override
  public boolean isLocal() {
    return true;
  }

  @Override
  public CompletableFuture<WriteRowsResponse> writeRows(WriteRowsRequest request) {
    entryCounter.increment(request.getEntriesCount());
    return writeHandler.writeRows(request);
  }

  @Override
  public CompletableFuture<RangeResponse> executeRequest(RangeRequest request) {
    if (request.hasScan()) {
      return executeRequest(request, () -> false);
    }
    // A write that waits for capacity returns a derived future.
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<RangeResponse> response = executeRequest(request, cancellation::isCancelled);
    CancellableFutures.propagateCancellation(response, cancellation);
    return response;
  }

  /** Executes {@code request}, and stops its work once {@code isCancelled} returns true. */
  CompletableFuture<RangeResponse> executeRequest(
      RangeRequest request, BooleanSupplier isCancelled) {
    if (!request.hasCheckAndMutate() && !request.hasReadModifyWrite() && !request.hasDropRows()) {
      pageCounter.increment();
      return readHandler.readPage(request, isCancelled, /* readsLargeRows= */ true);
    }
    if (!request.hasDropRows()) {
      conditionalWriteCounter.increment();
    }
    return writeHandler.executeRequest(request, isCancelled);
  }

  @Override
  public CompletableFuture<AwaitRangeResponse> awaitRange(AwaitRangeRequest request) {
    AwaitRangeResponse response = AwaitRangeResponse.getDefaultInstance();
    long millis = Math.min(Integer.toUnsignedLong(request.getTimeoutMillis()), MAX_AWAIT_MILLIS);
    if (request.getEpoch() != 0) {
      return host.awaitAssignment(request.getEpoch(), Duration.ofMillis(millis))
          .thenApply(unused -> response);
    }
    Range range = host.findRange(request.getTableId(), request.getKey());
    CompletableFuture<Void> readiness = range == null ? null : range.awaitReady();
    if (range == null || readiness == null || readiness.isDone()) {
      return completedFuture(response);
    }
    environment.reachProbe("api.await-recovering-range");
    host.notifyWaiting(range);
    return CompletableFuture.anyOf(
            readiness,
            host.getRangeContext().getEarlyWriteLimits().awaitRelease(),
            environment.createDelay(Duration.ofMillis(millis)))
        .thenApply(unused -> response);
  }

  /** Returns whether requests queue for the calling thread; false before finalization. */
  boolean isNetworkThreadBusy() {
    return environment.getClusterVersion().isFinalized()
        && !environment.hasTimeSlice(BUSY_POLL_TIME);
  }

  /** Returns the clock to which an {@link AttemptValidity} refers. */
  long getClockNanos() {
    return environment.getMonotonicNanos();
  }

  /** Reads a page, but completes with an empty response instead of reading a very large row. */
  CompletableFuture<RangeResponse> readSmallPage(
      RangeRequest request, BooleanSupplier isCancelled) {
    pageCounter.increment();
    return readHandler.readPage(request, isCancelled, /* readsLargeRows= */ false);
  }

  private static Counter createCounter(Environment environment, String type) {
    return environment.getMeterRegistry().counter("froe.api.operations", "type", type);
  }
}
