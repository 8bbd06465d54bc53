package io.froe.coordinator.split;

import io.froe.protocol.ClaimTasksRequest;
import io.froe.protocol.ClaimTasksResponse;
import io.froe.protocol.RejectOutputsRequest;
import io.froe.protocol.RejectOutputsResponse;
import io.froe.protocol.ReportAttemptsRequest;
import io.froe.protocol.ReportAttemptsResponse;
import io.froe.protocol.SplitQueueServiceGrpc;
import io.froe.protocol.WatchOutputsRequest;
import io.froe.protocol.WatchOutputsResponse;
import io.froe.transport.UnaryCalls;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes gRPC calls to the scheduler of the current term, on its thread. Thread-safe. */
final class SplitQueueService extends SplitQueueServiceGrpc.SplitQueueServiceImplBase {
  private final Executor eventThread;
  private final Supplier<@Nullable TaskScheduler> schedulerSupplier;

  SplitQueueService(Executor eventThread, Supplier<@Nullable TaskScheduler> schedulerSupplier) {
    this.eventThread = eventThread;
    this.schedulerSupplier = schedulerSupplier;
  }

  @Override
  public void claimTasks(ClaimTasksRequest request, StreamObserver<ClaimTasksResponse> observer) {
    serveCall(observer, scheduler -> scheduler.claimTasks(request));
  }

  @Override
  public void reportAttempts(
      ReportAttemptsRequest request, StreamObserver<ReportAttemptsResponse> observer) {
    serveCall(
        observer,
        scheduler -> {
          scheduler.reportAttempts(request);
          return CompletableFuture.completedFuture(ReportAttemptsResponse.getDefaultInstance());
        });
  }

  @Override
  public void watchOutputs(
      WatchOutputsRequest request, StreamObserver<WatchOutputsResponse> observer) {
    serveCall(observer, scheduler -> scheduler.watchOutputs(request));
  }

  @Override
  public void rejectOutputs(
      RejectOutputsRequest request, StreamObserver<RejectOutputsResponse> observer) {
    serveCall(
        observer,
        scheduler -> {
          scheduler.rejectOutputs(request);
          return CompletableFuture.completedFuture(RejectOutputsResponse.getDefaultInstance());
        });
  }

  private <R> void serveCall(
      StreamObserver<R> observer, Function<TaskScheduler, CompletableFuture<R>> handler) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    ((ServerCallStreamObserver<R>) observer).setOnCancelHandler(() -> cancellation.complete(null));
    eventThread.execute(
        () -> {
          TaskScheduler scheduler = schedulerSupplier.get();
          if (scheduler == null) {
            observer.onError(
                Status.UNAVAILABLE.withDescription("this coordinator is not active").asException());
            return;
          }
          CompletableFuture<R> response = handler.apply(scheduler);
          cancellation.thenRunAsync(() -> response.cancel(false), eventThread);
          UnaryCalls.sendResponse(response, observer);
        });
  }
}
