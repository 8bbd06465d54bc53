package io.froe.server.scheduling;

import static java.util.Objects.requireNonNull;

import com.google.bigtable.v2.RowFilter;
import io.froe.client.dispatch.HeapSizes;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RangeWork;
import io.froe.protocol.Rejection;
import io.froe.protocol.ScanRequest;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.WorkPacer;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.WorkTracker;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.MemoryShortageException;
import io.froe.storage.row.ReadAbandonedException;
import io.froe.storage.row.ReadBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a request on threads that suit its cost, which is known only as it runs.
 *
 * <p>The first attempt uses the calling thread, with a small {@link ReadBudget} and within that
 * thread's time slice. If they do not suffice, the next runs on the pool for rows or for scans. A
 * large row or a slow filter then moves to a small pool of its own, so that such requests cannot
 * take all processors. Thread-safe.
 */
public final class RequestScheduler {
  // Few threads, because each may hold a 256 MB row or compute for seconds.
  private static final int LARGE_ROW_THREADS = 2;
  private static final int MAX_QUEUED_LARGE_ROWS = 16;

  /** The requests in a queue may take one part in this many of the memory pool. */
  private static final int QUEUE_MEMORY_DIVISOR = 32;

  private static final int BYTES_PER_INTERVAL = 128;

  /** The heap of a parsed filter, relative to its serialized size. */
  private static final int FILTER_EXPANSION = 16;

  /** What all first attempts together may add to the latency of a network thread's other calls. */
  private static final Duration TIME_SLICE = Duration.ofMillis(1);

  // The garbage of a page is estimated from its steps. Those of a filter allocate little.
  private static final int BYTES_PER_STEP = 64;
  private static final int MAX_CHARGED_STEPS = 1 << 16;
  private static final int MAX_CHEAP_PAGE_BYTES = 128 << 10;

  /** More than the pages that a parallel export requests of one server. */
  private static final int MAX_UNPACED_BACKLOG_COUNT = 64;

  /** One attempt at a request. It throws {@link WouldBlockException} to get the next mode. */
  public interface Attempt {
    CompletableFuture<RangeResponse> execute(ReadBudget budget)
        throws InvalidRequestException, RangeUnavailableException, IOException;

    /** Called once when a request that needed a pool has left the pools. */
    default void releaseMemory() {}
  }

  private final Environment environment;
  private final WorkTracker workTracker;
  private final Function<Rejection, CompletableFuture<RangeResponse>> rejectionHandler;
  private final MemoryPool memory;
  private final BooleanSupplier lacksTimeSlice;
  private final FairPool rowPool;
  private final FairPool scanPool;
  private final FairPool largeRowPool;

  /** {@code rejectionHandler} answers a request whose attempt has failed. */
  public RequestScheduler(
      Environment environment,
      Settings settings,
      RangeContext context,
      Function<Rejection, CompletableFuture<RangeResponse>> rejectionHandler) {
    this.environment = environment;
    memory = context.getMemoryPool();
    lacksTimeSlice = () -> !environment.hasTimeSlice(TIME_SLICE);
    workTracker = context.getWorkTracker();
    this.rejectionHandler = rejectionHandler;
    int threadCount = settings.get(ApiSettings.READ_THREADS);
    int maxQueuedCount = settings.get(ApiSettings.MAX_QUEUED_READS);
    // No budget counts a queued request after its cancellation, or one from a stream.
    long maxQueuedBytes = memory.getPlan().getPoolBytes() / QUEUE_MEMORY_DIVISOR;
    rowPool = new FairPool(environment, "row-read", threadCount, maxQueuedCount, maxQueuedBytes);
    scanPool =
        new FairPool(
            environment,
            "scan",
            Math.min(
                (threadCount + 1) / 2,
                memory.getPlan().getMaxScanThreadCount(settings.get(ApiSettings.PAGE_SIZE))),
            maxQueuedCount,
            maxQueuedBytes);
    largeRowPool =
        new FairPool(
            environment,
            "large-row-read",
            LARGE_ROW_THREADS,
            MAX_QUEUED_LARGE_ROWS,
            2 * maxQueuedBytes);
  }

  /**
   * Runs attempts until one has a result. The work stops at the request's timeout, when {@code
   * isCancelled} returns true, or when the caller completes the returned future.
   *
   * @param allowsLargeRows if false, a request that needs the last pool gets an empty response
   */
  public CompletableFuture<RangeResponse> runRequest(
      Range range,
      RangeRequest request,
      BooleanSupplier isCancelled,
      boolean allowsLargeRows,
      Attempt attempt) {
    memory.getPacer().recordRequest(range.getDescriptor().getTableId());
    CompletableFuture<RangeResponse> response =
        tryAttempt(request, attempt, new ReadBudget(ReadMode.CACHED_ONLY, lacksTimeSlice, memory));
    if (response != null) {
      return response;
    }
    PooledRequest pooled = new PooledRequest(range, request, isCancelled, allowsLargeRows, attempt);
    pooled.submitAttempt(isScan(request) ? scanPool : rowPool, ReadMode.BLOCKING_SMALL_ROWS);
    return pooled.result;
  }

  /** Returns null if the attempt needs the next mode. */
  private @Nullable CompletableFuture<RangeResponse> tryAttempt(
      RangeRequest request, Attempt attempt, ReadBudget budget) {
    try {
      budget.checkNotAbandoned();
      while (true) {
        try {
          return attempt.execute(budget);
        } catch (MemoryShortageException e) {
          environment.reachProbe("api.await-read-memory");
          budget.awaitMemory();
        }
      }
    } catch (InvalidRequestException
        | RangeUnavailableException
        | IOException
        | RuntimeException e) {
      if (e instanceof WouldBlockException && budget.getMode() != ReadMode.BLOCKING) {
        return null;
      }
      if (e instanceof ReadAbandonedException) {
        environment.reachProbe("api.request-abandoned");
      }
      return rejectionHandler.apply(
          Rejections.convertException(e, /* isWrite= */ !request.hasScan()));
    }
  }

  /** Returns the pause that follows an attempt. With a backlog, full pages count as costly. */
  private Runnable chargeAttempt(ReadBudget budget, boolean hasScanBacklog) {
    WorkPacer pacer = memory.getPacer();
    long byteCount = budget.getReservedBytes();
    boolean isCostly = pacer.isCostly(byteCount);
    if (hasScanBacklog && pacer.isShared()) {
      byteCount =
          Math.max(byteCount, BYTES_PER_STEP * Math.min(budget.getStepCount(), MAX_CHARGED_STEPS));
      isCostly = byteCount > MAX_CHEAP_PAGE_BYTES;
    }
    if (!isCostly) {
      return () -> {};
    }
    pacer.chargeBytes(byteCount);
    return () -> pacer.awaitTurn(() -> false);
  }

  public static long estimateHeapBytes(RangeRequest request) {
    RowFilter filter =
        request.hasScan()
            ? request.getScan().getFilter()
            : request.getCheckAndMutate().getPredicateFilter();
    return HeapSizes.estimateBytes(request)
        + (long) BYTES_PER_INTERVAL * request.getScan().getIntervalsCount()
        + (long) FILTER_EXPANSION * filter.getSerializedSize();
  }

  private static boolean isScan(RangeRequest request) {
    ScanRequest scan = request.getScan();
    return request.hasScan()
        && (scan.getIntervalsCount() > 1 || !scan.getIntervals(0).getIsSingleRow());
  }

  /** A request that the calling thread could not answer. */
  private final class PooledRequest {
    final CompletableFuture<RangeResponse> result = new CompletableFuture<>();
    private final Range range;
    private final RangeRequest request;
    private final BooleanSupplier isCancelled;
    private final boolean allowsLargeRows;
    private final Attempt attempt;
    private final long startNanos = environment.getMonotonicNanos();

    PooledRequest(
        Range range,
        RangeRequest request,
        BooleanSupplier isCancelled,
        boolean allowsLargeRows,
        Attempt attempt) {
      this.range = range;
      this.request = request;
      this.isCancelled = isCancelled;
      this.allowsLargeRows = allowsLargeRows;
      this.attempt = attempt;
    }

    void submitAttempt(FairPool pool, ReadMode mode) {
      long tableId = range.getDescriptor().getTableId();
      long heapBytes = estimateHeapBytes(request);
      FairPool.Task task =
          new FairPool.Task() {
            @Override
            public Runnable runTask(int backlogCount) {
              return runAttempt(mode, backlogCount);
            }

            @Override
            public long getHeapBytes() {
              return heapBytes;
            }
          };
      if (!pool.trySubmit(tableId, task)) {
        environment.reachProbe("api.read-queue-full");
        attempt.releaseMemory();
        result.complete(
            Rejections.createResponse(
                Rejections.createUnavailable(pool.describeOverload(tableId))));
      }
    }

    private Runnable runAttempt(ReadMode mode, int backlogCount) {
      ReadBudget budget = new ReadBudget(mode, this::isAbandoned, memory);
      CompletableFuture<RangeResponse> response =
          tryAttempt(request, mode == ReadMode.BLOCKING ? this::executeTracked : attempt, budget);
      Runnable pause =
          chargeAttempt(budget, backlogCount > MAX_UNPACED_BACKLOG_COUNT && isScan(request));
      if (response == null && allowsLargeRows) {
        budget.releaseMemory();
        submitAttempt(largeRowPool, ReadMode.BLOCKING);
        return pause;
      }
      // The rows stay reserved until the callbacks have sent them, or counted them in another
      // budget.
      forwardResponse(
          response == null
              ? CompletableFuture.completedFuture(RangeResponse.getDefaultInstance())
              : response);
      budget.releaseMemory();
      attempt.releaseMemory();
      return pause;
    }

    private void forwardResponse(CompletableFuture<RangeResponse> response) {
      // The callback must not retain the request while the response waits for the log.
      CompletableFuture<RangeResponse> target = result;
      response.whenComplete(
          (value, failure) -> {
            if (failure == null) {
              target.complete(value);
            } else {
              target.completeExceptionally(failure);
            }
          });
    }

    /** Only the last pool's work is large enough to be a suspect in a server's death. */
    private CompletableFuture<RangeResponse> executeTracked(ReadBudget budget) throws IOException {
      RangeWork work = RequestWork.describeRequest(request);
      if (workTracker.isIsolated(range.getEpoch(), work)) {
        return rejectionHandler.apply(RequestWork.createRejection(work));
      }
      return workTracker.runWork(
          range.getDescriptor(),
          work,
          () -> {
            environment.reachProbe("api.large-row-attempt");
            return requireNonNull(tryAttempt(request, attempt, budget));
          });
    }

    private boolean isAbandoned() {
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.getTimeoutMillis());
      return result.isDone()
          || isCancelled.getAsBoolean()
          || (timeoutNanos > 0 && environment.getMonotonicNanos() - startNanos > timeoutNanos);
    }
  }
}
