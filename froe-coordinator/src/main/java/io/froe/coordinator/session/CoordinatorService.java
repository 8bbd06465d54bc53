package io.froe.coordinator.session;

import io.froe.coordinator.store.EventLoop;
import io.froe.protocol.AllocateIncarnationRequest;
import io.froe.protocol.AllocateIncarnationResponse;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.CommitResponse;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.RoutePage;
import io.froe.protocol.RoutePageRequest;
import io.froe.protocol.ServerMessage;
import io.froe.protocol.WorkReport;
import io.froe.protocol.WorkReportResponse;
import io.froe.runtime.Environment;
import io.froe.transport.UnaryCalls;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The gRPC service for table servers. It outlives terms; a standby answers UNAVAILABLE. */
public final class CoordinatorService extends CoordinatorServiceGrpc.CoordinatorServiceImplBase {
  private static final int MAX_SENDER_COUNT = 8;

  private final Supplier<Optional<ServerRequests>> activeRequests;
  private final List<Sender> senders;
  private final AtomicInteger streamCount = new AtomicInteger();
  private final Semaphore fallbackPermit = new Semaphore(1);

  public CoordinatorService(
      Environment environment, Supplier<Optional<ServerRequests>> activeRequests) {
    this.activeRequests = activeRequests;
    senders =
        IntStream.range(0, Math.min(MAX_SENDER_COUNT, environment.getProcessorCount()))
            .mapToObj(index -> new Sender(environment.createExecutor("session-send-" + index, 1)))
            .toList();
  }

  @Override
  public void allocateIncarnation(
      AllocateIncarnationRequest request, StreamObserver<AllocateIncarnationResponse> observer) {
    Context context = Context.current();
    answerCall(requests -> requests.allocateIncarnation(request, context::isCancelled), observer);
  }

  @Override
  public void reportWork(WorkReport report, StreamObserver<WorkReportResponse> observer) {
    answerCall(requests -> requests.acceptWorkReport(report), observer);
  }

  @Override
  public void getRoutePage(RoutePageRequest request, StreamObserver<RoutePage> observer) {
    Context context = Context.current();
    answerCall(
        requests -> {
          Supplier<CompletableFuture<RoutePage>> read =
              () -> requests.readRoutePage(request, context::isCancelled);
          return request.getIsFallback() ? runFallbackRead(read) : read.get();
        },
        observer);
  }

  /** A late page makes all servers fall back at once, and their pages would delay every event. */
  private CompletableFuture<RoutePage> runFallbackRead(
      Supplier<CompletableFuture<RoutePage>> read) {
    if (!fallbackPermit.tryAcquire()) {
      return CompletableFuture.failedFuture(
          Status.UNAVAILABLE
              .withDescription("the coordinator is sending a route page in place of another relay")
              .asRuntimeException());
    }
    return read.get().whenComplete((page, failure) -> fallbackPermit.release());
  }

  @Override
  public void commit(CommitRequest request, StreamObserver<CommitResponse> observer) {
    answerCall(requests -> requests.commitChange(request), observer);
  }

  @Override
  public StreamObserver<ServerMessage> openSession(StreamObserver<CoordinatorMessage> observer) {
    Optional<ServerRequests> requests = activeRequests.get();
    if (requests.isEmpty()) {
      observer.onError(EventLoop.createInactiveError());
      return new DiscardingObserver();
    }
    Sender sender = senders.get(Math.floorMod(streamCount.getAndIncrement(), senders.size()));
    return requests
        .get()
        .openSession((ServerCallStreamObserver<CoordinatorMessage>) observer, sender);
  }

  private <R> void answerCall(
      Function<ServerRequests, CompletableFuture<R>> call, StreamObserver<R> observer) {
    UnaryCalls.sendResponse(
        activeRequests
            .get()
            .map(call)
            .orElseGet(() -> CompletableFuture.failedFuture(EventLoop.createInactiveError())),
        observer);
  }

  private static final class DiscardingObserver implements StreamObserver<ServerMessage> {
    @Override
    public void onNext(ServerMessage message) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
