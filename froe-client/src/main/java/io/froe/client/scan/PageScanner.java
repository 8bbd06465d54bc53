package io.froe.client.scan;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.rpc.Code;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.ScanPage;
import io.froe.protocol.ScanRequest;
import io.froe.runtime.Failures;
import io.froe.runtime.memory.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one ReadRows request, in order, as pages.
 *
 * <p>The request is cut into segments at range boundaries. A few segments each have one page
 * requested ahead, which bounds memory. A segment of many pages is cut further, into slices.
 * Servers keep no state between pages, so a scan continues across moves and recoveries, and a
 * consumer that is slow or stops costs them nothing.
 *
 * <p>Not thread-safe: the next call may start when the previous future has completed.
 */
public final class PageScanner {
  private static final int MAX_SEGMENTS_AHEAD = 16;
  // The segments of one long interval fill their pages; those of many intervals usually do not.
  private static final int MIN_SEGMENTS_AHEAD = 2;
  private static final int MAX_SLICES_AHEAD = 2;

  private final Dispatcher dispatcher;
  private final ReadRowsRequest request;
  private final long sampleSeed;
  private final LongSupplier deadlineSupplier;
  private final BooleanSupplier isCallerMemoryLow;
  private final Deque<KeyInterval> unstartedIntervals;
  private final Deque<Segment> segments = new ArrayDeque<>();

  // The requested slices of one segment, and then the cutter's rest, precede all of the segments.
  // There is a cutter only while there are slices.
  private final Deque<Segment> slices = new ArrayDeque<>(0);
  private @Nullable IntervalCutter cutter;

  private final int maxSegmentCount;
  private long remainingRowCount;

  private final Queue<CompletableFuture<?>> pendingResponses = new ConcurrentLinkedQueue<>();
  private volatile boolean isCancelled;

  private final @Nullable MemoryBudget prefetchBudget;
  private volatile @Nullable PrefetchedPages prefetchedPages;
  private boolean hasRequestedPage;
  private boolean hasDroppedPage;

  /** The table of the pages so far, or 0. */
  private long tableId;

  /** The response of a prefetch has no page if that was dropped, or never requested. */
  private record Segment(
      List<KeyInterval> intervals,
      CompletableFuture<RangeResponse> response,
      @Nullable PrefetchedPages prefetchMemory) {}

  /**
   * Creates a scanner, which sends nothing yet.
   *
   * @param deadlineSupplier returns the monotonic deadline for a page that is requested now
   */
  public PageScanner(Dispatcher dispatcher, ReadRowsRequest request, LongSupplier deadlineSupplier)
      throws FroeException {
    this(dispatcher, request, deadlineSupplier, null, () -> false);
  }

  /**
   * Creates a scanner that stops reading ahead once a page does not fit {@code prefetchBudget}. The
   * caller must read it to its end, or call {@link #cancelPages}.
   *
   * @param isCallerMemoryLow see {@link Dispatcher#executeRead}
   */
  public PageScanner(
      Dispatcher dispatcher,
      ReadRowsRequest request,
      LongSupplier deadlineSupplier,
      @Nullable MemoryBudget prefetchBudget,
      BooleanSupplier isCallerMemoryLow)
      throws FroeException {
    this.isCallerMemoryLow = isCallerMemoryLow;
    this.prefetchBudget = prefetchBudget;
    if (request.getRowsLimit() < 0) {
      throw new FroeException(
          Code.INVALID_ARGUMENT, "rows_limit=" + request.getRowsLimit() + " is negative");
    }
    this.dispatcher = dispatcher;
    this.request = request;
    sampleSeed = request.hasFilter() ? dispatcher.drawSampleSeed() : 0;
    this.deadlineSupplier = deadlineSupplier;
    List<KeyInterval> intervals = KeyIntervals.normalizeRowSet(request.getRows());
    unstartedIntervals =
        new ArrayDeque<>(request.getReversed() ? Lists.reverse(intervals) : intervals);
    boolean isLimited =
        request.getRowsLimit() > 0
            && (request.getRows().getRowRangesCount() > 0
                || request.getRows().getRowKeysCount() == 0
                || request.getRowsLimit() < intervals.size());
    remainingRowCount = isLimited ? request.getRowsLimit() : Long.MAX_VALUE;
    if (isLimited) {
      maxSegmentCount = 1; // The limit of a page depends on all earlier pages.
    } else {
      maxSegmentCount =
          Ints.constrainToRange(intervals.size(), MIN_SEGMENTS_AHEAD, MAX_SEGMENTS_AHEAD);
    }
  }

  /** Returns the number of pages that are requested and not yet consumed. */
  public int getPrefetchedPageCount() {
    return slices.size() + segments.size();
  }

  public boolean hasNextPage() {
    return remainingRowCount > 0 && (getPrefetchedPageCount() > 0 || !unstartedIntervals.isEmpty());
  }

  /**
   * Passes pages, which may have no rows, to {@code consumer} until it returns false or they end.
   */
  public CompletableFuture<Void> consumePages(Predicate<ScanPage> consumer) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    repeatFailedRequests(slices);
    repeatFailedRequests(segments);
    continueConsuming(consumer, result);
    return result;
  }

  /** Cancels the pages that are requested and unanswered. Any thread may call this. */
  public void cancelPages() {
    isCancelled = true;
    pendingResponses.forEach(response -> response.cancel(false));
    PrefetchedPages pages = prefetchedPages;
    if (pages != null) {
      pages.releaseAllPages();
    }
  }

  /** An earlier failure may have ended, and each call of the consumer has a whole timeout. */
  private void repeatFailedRequests(Deque<Segment> queue) {
    for (int count = queue.size(); count > 0; count--) {
      Segment segment = queue.remove();
      queue.add(
          segment.response.isCompletedExceptionally() && !isCancelled
              ? requestPage(segment.intervals)
              : segment);
    }
  }

  // A loop for the pages that are ready, since a callback for each could overflow the stack.
  private void continueConsuming(Predicate<ScanPage> consumer, CompletableFuture<Void> result) {
    try {
      while (hasNextPage()) {
        startSegments();
        Deque<Segment> queue = slices.isEmpty() ? segments : slices;
        CompletableFuture<RangeResponse> response = queue.element().response;
        if (!response.isDone()) {
          response.whenComplete((unused, failure) -> continueConsuming(consumer, result));
          return;
        }
        PrefetchedPages pages = queue.element().prefetchMemory;
        if (pages != null) {
          pages.releasePage(response.join());
          if (!response.join().hasPage()) {
            hasDroppedPage = true;
            List<KeyInterval> intervals = queue.remove().intervals;
            queue.addFirst(new Segment(intervals, sendRequest(intervals), null));
            continue;
          }
        }
        ScanPage page = response.join().getPage();
        if (tableId != 0 && page.getTableId() != tableId) {
          throw new FroeException(
              Code.NOT_FOUND, Dispatcher.describeReplacedTable(request.getTableName()));
        }
        tableId = page.getTableId();
        if (!consumer.test(advanceScan(page))) {
          break;
        }
      }
      result.complete(null);
    } catch (FroeException | RuntimeException e) {
      result.completeExceptionally(Failures.unwrapFailure(e));
    }
  }

  private ScanPage advanceScan(ScanPage page) {
    boolean isSlice = !slices.isEmpty();
    Deque<Segment> queue = isSlice ? slices : segments;
    List<KeyInterval> intervals = queue.remove().intervals;
    remainingRowCount -= page.getRowCount();
    List<KeyInterval> remainder =
        remainingRowCount <= 0
            ? List.of()
            : KeyIntervals.clipRemainders(intervals, page.getResumeKey(), request.getReversed());
    if (remainder.isEmpty()) {
      if (cutter != null) {
        cutter.recordSlice(page.getRowCount());
      }
    } else if (isSlice || intervals.size() > 1 || maxSegmentCount == 1 || request.getReversed()) {
      queue.addFirst(requestPage(remainder));
    } else {
      cutter =
          new IntervalCutter(intervals.get(0).getStartKey(), page.getRowCount(), remainder.get(0));
    }
    startSlices();
    startSegments();
    return page;
  }

  private void startSlices() {
    while (cutter != null && slices.size() < MAX_SLICES_AHEAD) {
      KeyInterval slice = cutter.cutSlice();
      if (slice == null) {
        segments.addFirst(requestPage(List.of(cutter.getRest())));
        cutter = null;
      } else {
        slices.add(requestPage(List.of(slice)));
      }
    }
  }

  private void startSegments() {
    while (remainingRowCount > 0
        && getPrefetchedPageCount() < maxSegmentCount
        && !unstartedIntervals.isEmpty()) {
      TableRoutes table = dispatcher.getRoutingTable().findTable(request.getTableName());
      segments.add(
          requestPage(
              KeyIntervals.takeFirstRange(unstartedIntervals, table, request.getReversed())));
    }
  }

  private Segment requestPage(List<KeyInterval> intervals) {
    if (prefetchBudget == null || !hasRequestedPage) {
      hasRequestedPage = true;
      return new Segment(intervals, sendRequest(intervals), null);
    }
    PrefetchedPages pages = prefetchedPages;
    if (pages == null) {
      pages = new PrefetchedPages(prefetchBudget);
      prefetchedPages = pages;
    }
    return new Segment(
        intervals,
        hasDroppedPage || isCancelled
            ? CompletableFuture.completedFuture(RangeResponse.getDefaultInstance())
            : sendRequest(intervals).thenApply(pages::keepOrDropPage),
        pages);
  }

  private CompletableFuture<RangeResponse> sendRequest(List<KeyInterval> intervals) {
    ScanRequest.Builder scan =
        ScanRequest.newBuilder().addAllIntervals(intervals).setIsReversed(request.getReversed());
    if (maxSegmentCount == 1) {
      scan.setRowLimit(remainingRowCount);
    }
    if (request.hasFilter()) {
      scan.setFilter(request.getFilter()).setSampleSeed(sampleSeed);
    }
    RangeRequest message =
        RangeRequest.newBuilder().setTableName(request.getTableName()).setScan(scan).build();
    CompletableFuture<RangeResponse> response =
        dispatcher.executeRead(message, deadlineSupplier.getAsLong(), isCallerMemoryLow);
    if (!response.isDone()) {
      pendingResponses.add(response);
      // An answered future would keep a page that no budget counts.
      response.whenComplete(
          (page, failure) -> pendingResponses.removeIf(CompletableFuture::isDone));
      if (isCancelled) {
        response.cancel(false);
      }
    }
    return response;
  }
}
