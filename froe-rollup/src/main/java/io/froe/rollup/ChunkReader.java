package io.froe.rollup;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.scan.KeyIntervals;
import io.froe.client.status.FroeException;
import io.froe.protocol.BoundQuery;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.ScanPage;
import io.froe.protocol.ScanRequest;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.rollup.RollupKeys;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.sql.execution.MergeExecution;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Computes the summaries of the first keys of a task: whole prefixes, and about as many as fit a
 * small part of the query memory. Blocks; not thread-safe, and used once.
 */
final class ChunkReader implements QueryMeter.Limits, AutoCloseable {
  private static final int BUDGET_PARTS_PER_CHUNK = 32;
  private static final int BUDGET_PARTS_PER_WINDOW = 4;
  private static final int BUDGET_PARTS_WITHOUT_PERMIT = 8;
  private static final int MAX_CHUNK_BYTES = 4 << 20;

  /** Lets the late samples of other keys have their turn during a long pass. */
  static final Duration MAX_CHUNK_TIME = Duration.ofSeconds(1);

  private final RollupContext context;
  private final MemoryBudget budget;
  private final RollupKeys keys;
  private final LargeComputationQueue.Ticket ticket;
  private final List<Summary> summaries = new ArrayList<>();
  private long reservedBytes;

  /** The exclusive end of the keys that were read, or are being read; empty is unbounded. */
  private ByteString endKey = ByteString.EMPTY;

  /** Says that the summaries of the keys before {@link #getEndKey} need too much memory. */
  static final class TooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private TooLargeException(String message) {
      super(message);
    }
  }

  /** Says that the query has failed at a value that it cannot decode, or at an overflow. */
  static final class InvalidValueException extends IOException {
    private static final long serialVersionUID = 1;

    private InvalidValueException(Exception cause) {
      super(cause.getMessage(), cause);
    }
  }

  ChunkReader(RollupContext context, RollupKeys keys, LargeComputationQueue.Ticket ticket) {
    this.ticket = ticket;
    this.context = context;
    this.keys = keys;
    budget = context.getBudget();
  }

  ByteString getEndKey() {
    return endKey;
  }

  /** Returns the summaries of the parts of {@code intervals} before {@link #getEndKey}. */
  List<Summary> readSummaries(
      TableDescriptor source, SummaryQuery query, List<KeyInterval> intervals, TimeSpan span)
      throws IOException {
    BoundQuery boundQuery = query.bindSpan(span);
    QueryMeter meter = new QueryMeter(this);
    MergeExecution execution =
        new MergeExecution(
            context.compiler().compileQuery(boundQuery, meter),
            meter,
            row -> addSummary(query.convertRow(row), meter));
    boundQuery = boundQuery.toBuilder().setPlanFingerprint(execution.getPlanFingerprint()).build();
    long maxBytes =
        meter.getRetainedBytes()
            + Math.min(MAX_CHUNK_BYTES, budget.getMaxBytes() / BUDGET_PARTS_PER_CHUNK);
    long endNanos = context.environment().getMonotonicNanos() + MAX_CHUNK_TIME.toNanos();
    Deque<KeyInterval> unread = new ArrayDeque<>(intervals);
    boolean isFull = false;
    while (!unread.isEmpty()) {
      ScanPage page = readNextPage(source, boundQuery, unread);
      if (!isFull) {
        endKey =
            unread.isEmpty() ? ByteString.EMPTY : keys.alignEnd(unread.element().getStartKey());
      }
      execution.addPage(ByteString.copyFrom(page.getRows().getPartsList()));
      if (!isFull
          && (meter.getRetainedBytes() >= maxBytes
              || context.environment().getMonotonicNanos() - endNanos >= 0)) {
        isFull = true;
        unread = new ArrayDeque<>(clipIntervals(unread, ByteString.EMPTY, endKey));
      }
    }
    finishInput(execution);
    return summaries;
  }

  /**
   * Reads all of {@code intervals}, and returns the first of their summaries in {@code rowKeys}.
   */
  SummaryWindow readWindow(
      TableDescriptor source,
      SummaryQuery query,
      List<KeyInterval> intervals,
      TimeSpan span,
      KeyInterval rowKeys)
      throws IOException {
    SummaryWindow window =
        new SummaryWindow(rowKeys, budget.getMaxBytes() / BUDGET_PARTS_PER_WINDOW);
    BoundQuery boundQuery = query.bindSpan(span);
    Deque<KeyInterval> unread = new ArrayDeque<>(intervals);
    while (!unread.isEmpty()) {
      // An execution keeps all groups of its pages, so each page has its own.
      try (ChunkReader pageLimits = new ChunkReader(context, keys, ticket)) {
        QueryMeter meter = new QueryMeter(pageLimits);
        MergeExecution execution =
            new MergeExecution(
                context.compiler().compileQuery(boundQuery, meter),
                meter,
                row -> addPart(window, query, row));
        ScanPage page =
            readNextPage(
                source,
                boundQuery.toBuilder().setPlanFingerprint(execution.getPlanFingerprint()).build(),
                unread);
        execution.addPage(ByteString.copyFrom(page.getRows().getPartsList()));
        finishInput(execution);
      }
    }
    return window;
  }

  private void addPart(SummaryWindow window, SummaryQuery query, Object[] row) {
    Summary part = query.convertRow(row);
    if (part != null) {
      window.addPart(part, query.getAggregates(row));
      if (window.getByteCount() > reservedBytes) {
        reserveBytes(window.getByteCount() - reservedBytes);
      }
    }
  }

  private static void finishInput(MergeExecution execution) throws InvalidValueException {
    try {
      execution.finishInput();
    } catch (QueryException e) {
      if (e.isEvaluationError()) {
        throw new InvalidValueException(e);
      }
      throw e;
    }
  }

  /** Returns the parts of {@code intervals} in {@code [startKey, endKey)}. */
  static List<KeyInterval> clipIntervals(
      Collection<KeyInterval> intervals, ByteString startKey, ByteString endKey) {
    return intervals.stream()
        .map(interval -> KeyIntervals.clipInterval(interval, startKey, endKey))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public void reserveBytes(long byteCount) {
    if (reservedBytes + byteCount > budget.getMaxBytes() / 2) {
      throw new TooLargeException("the summaries of one interval and row exceed half of " + budget);
    }
    if (reservedBytes + byteCount > budget.getMaxBytes() / BUDGET_PARTS_WITHOUT_PERMIT) {
      ticket.acquirePermit();
    }
    if (!budget.tryReserveBytes(byteCount)) {
      throw new QueryException(Code.UNAVAILABLE, "the server lacks memory now: " + budget);
    }
    reservedBytes += byteCount;
  }

  @Override
  public void consumeSteps(long stepCount) {}

  @Override
  public void close() {
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  /** Removes the keys of the page from {@code unread}. */
  private ScanPage readNextPage(TableDescriptor source, BoundQuery query, Deque<KeyInterval> unread)
      throws IOException {
    List<KeyInterval> requested =
        KeyIntervals.takeFirstRange(
            unread,
            context.dispatcher().getRoutingTable().findTable(source.getName()),
            /* isReversed= */ false);
    ScanPage page = readPage(source, query, requested);
    Lists.reverse(KeyIntervals.clipRemainders(requested, page.getResumeKey(), false))
        .forEach(unread::addFirst);
    return page;
  }

  private ScanPage readPage(TableDescriptor source, BoundQuery query, List<KeyInterval> intervals)
      throws IOException {
    RangeRequest request =
        RangeRequest.newBuilder()
            .setTableName(source.getName())
            .setTableId(source.getId())
            .setScan(ScanRequest.newBuilder().addAllIntervals(intervals).setQuery(query))
            .build();
    try {
      return context
          .environment()
          .await(context.dispatcher().executeRequest(request, context.createDeadline()))
          .getPage();
    } catch (FroeException e) {
      String message = e.getStatus().getMessage();
      if (message.contains("exceed budget=" + MemoryUse.LARGE_ROWS)) {
        throw new TooLargeException(message);
      }
      throw e.getCode() == Code.OUT_OF_RANGE ? new InvalidValueException(e) : e;
    }
  }

  private void addSummary(@Nullable Summary summary, QueryMeter meter) {
    if (summary != null) {
      meter.retainBytes((long) Summary.OVERHEAD_BYTES + summary.rowKey().size());
      summaries.add(summary);
    }
  }
}
