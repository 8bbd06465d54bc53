package io.froe.server.read;

import static io.froe.server.scheduling.Rejections.rejectRequest;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.froe.log.write.LogWriter;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.Rejection;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.hosting.RangeHost;
import io.froe.server.scheduling.Rejections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Invariant: a response that reveals rows leaves only after the read lease was seen to hold, after
 * the rows were read. Thread-safe; never blocks.
 */
public final class ReadLeaseGuard {
  private static final int RESPONSE_OVERHEAD_BYTES = 1024;

  private final Environment environment;
  private final RangeHost host;
  private final MemoryBudget leaseWaitBudget;

  public ReadLeaseGuard(Environment environment, RangeHost host) {
    this.environment = environment;
    this.host = host;
    leaseWaitBudget = host.getRangeContext().getMemoryPool().getBudget(MemoryUse.WAITING_READS);
  }

  /** A permanent error can depend on the row, as when it is too large. */
  public CompletableFuture<RangeResponse> rejectAttempt(Rejection rejection) {
    return rejection.getReason() == Rejection.Reason.PERMANENT
        ? checkReadLease(Rejections.createResponse(rejection))
        : rejectRequest(rejection);
  }

  CompletableFuture<RangeResponse> checkReadLease(RangeResponse response) {
    LogWriter log = host.getRangeContext().getLog();
    if (log.hasReadLease()) {
      return completedFuture(response);
    }
    environment.reachProbe("api.await-read-lease");
    return awaitLog(
        response.getSerializedSize(), log::awaitReadLease, () -> completedFuture(response));
  }

  /**
   * Continues a read, which retains {@code heldBytes}, after the log sync of {@code syncStarter}.
   */
  CompletableFuture<RangeResponse> awaitLog(
      long heldBytes,
      Supplier<CompletableFuture<Void>> syncStarter,
      Supplier<CompletableFuture<RangeResponse>> continuation) {
    LogWriter log = host.getRangeContext().getLog();
    if (leaseWaitBudget.isExceeded()) {
      return rejectRequest(
          Rejections.createUnavailable(
              "the server has no read lease, because its log has not synced for stallMillis="
                  + log.getStallDuration().toMillis()
                  + ", and the reads that wait for one exceed "
                  + leaseWaitBudget));
    }
    MemoryReservation memory = leaseWaitBudget.chargeBytes(heldBytes + RESPONSE_OVERHEAD_BYTES);
    CompletableFuture<Void> lease = syncStarter.get();
    // A stage of its own, because the caller can cancel the returned one, which then never runs.
    lease.whenComplete((unused, failure) -> memory.close());
    return lease
        .handle((unused, failure) -> failure == null)
        .thenCompose(
            isSynced -> isSynced ? continuation.get() : rejectRequest(Rejections.WRONG_OWNER));
  }
}
