package io.froe.server.read;

import static java.util.Objects.requireNonNull;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RowList;
import io.froe.protocol.ScanPage;
import io.froe.protocol.ScanRequest;
import io.froe.protocol.keys.RowKeys;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.server.filter.CompiledFilter;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.Range;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.Cell;
import io.froe.storage.row.MemoryShortageException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowCursor;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a scan from one range.
 *
 * <p>A read in {@link ReadMode#CACHED_ONLY} stops after a little work, and a blocking one then
 * continues from there. Not thread-safe.
 */
final class PageReader {
  private static final long MAX_PAGE_BYTES = 256L << 20;

  /** The work that a network thread may do, in bytes of rows and their overhead. */
  private static final long MAX_INLINE_BYTES = 256 << 10;

  private static final int ROW_OVERHEAD_BYTES = 100;
  private static final int CLOCK_CHECK_STEPS = 256;

  /** What a read may keep without a reservation while it waits for a thread. */
  private static final int MAX_UNRESERVED_BYTES = 4 << 10;

  /** The size and the duration after which a page ends, and the memory for unfinished pages. */
  record Limits(long pageBytes, long pageNanos, MemoryBudget queueBudget) {}

  private final Environment environment;
  private final Limits limits;
  private final Range range;
  private final ScanRequest request;
  private final ChunkWriter writer;
  private final MemoryReservation queuedRows;

  private @Nullable CompiledFilter compiledFilter;
  private long sampleSeed;
  private long filterSchemaVersion;
  private int intervalIndex;
  private @Nullable ByteString lastKey;
  private boolean isLastRowRemoved;
  private long examinedBytes;
  private long nextClockCheckStepCount;
  private long deadlineNanos;

  PageReader(Environment environment, Limits limits, Range range, ScanRequest request) {
    this.environment = environment;
    this.limits = limits;
    this.range = range;
    this.request = request;
    queuedRows = new MemoryReservation(limits.queueBudget);
    sampleSeed = request.getSampleSeed();
    long expectedRowCount =
        request.getIntervals(0).getIsSingleRow()
            ? request.getIntervalsCount()
            : request.getRowLimit();
    writer = new ChunkWriter(expectedRowCount);
  }

  /** Reads the page. The caller must check the read lease afterwards. */
  ScanPage readPage(ReadBudget budget)
      throws RangeUnavailableException, InvalidRequestException, IOException {
    try {
      return readIntervals(budget);
    } catch (WouldBlockException | MemoryShortageException e) {
      // Until the next attempt, only the finished rows and a small filter stay in memory.
      writer.abortRow();
      writer.trimBuffer();
      if (budget.getFilterBytes() > MAX_UNRESERVED_BYTES) {
        compiledFilter = null;
      }
      copyLastKey();
      if (writer.getTotalBytes() > MAX_UNRESERVED_BYTES) {
        // Finished rows do not wait for a large one, which their client may never ask for.
        if (budget.getMode() != ReadMode.CACHED_ONLY
            || !queuedRows.tryAddBytes(writer.getTotalBytes())) {
          return createPage(getRemainderBound());
        }
      }
      throw e;
    }
  }

  /**
   * Must be called when no queue holds this reader any more, which can be long after a
   * cancellation.
   */
  void releaseMemory() {
    queuedRows.close();
  }

  /** The key is a view that would retain its whole block. */
  private void copyLastKey() {
    if (lastKey != null) {
      lastKey = ByteString.copyFrom(lastKey.asReadOnlyByteBuffer());
    }
  }

  private ScanPage readIntervals(ReadBudget budget)
      throws RangeUnavailableException, InvalidRequestException, IOException {
    nextClockCheckStepCount = budget.getStepCount() + CLOCK_CHECK_STEPS;
    deadlineNanos = environment.getMonotonicNanos() + limits.pageNanos;
    RangeDescriptor bounds = range.getDescriptor();
    for (; intervalIndex < request.getIntervalsCount(); intervalIndex++) {
      KeyInterval interval = request.getIntervals(intervalIndex);
      KeyInterval part = clipToRemainder(interval);
      if (part != null && !readInterval(part, budget)) {
        copyLastKey();
        return createPage(getRemainderBound());
      }
      ByteString boundary = request.getIsReversed() ? bounds.getStartKey() : bounds.getEndKey();
      if (!boundary.isEmpty() && clipBeyond(interval, boundary) != null) {
        return createPage(boundary);
      }
    }
    return createPage(ByteString.EMPTY);
  }

  /** Returns false if the page is full and the interval may have more rows. */
  private boolean readInterval(KeyInterval interval, ReadBudget budget)
      throws RangeUnavailableException, InvalidRequestException, IOException {
    if (interval.getIsSingleRow()) {
      if (isPageFull(budget)) {
        return false;
      }
      if (getFilter(budget).isAppliedByHints()) {
        try (RowCursor cursor = openCursor(interval, budget)) {
          long startBytes = writer.getTotalBytes();
          cursor.visitNextRow(writer);
          return finishCopiedRow(interval.getStartKey(), startBytes);
        }
      }
      Row row = range.readRow(interval.getStartKey(), getFilter(budget).getHints(), budget);
      range.checkSchemaVersion(filterSchemaVersion);
      return addRow(row == null ? new Row(interval.getStartKey(), List.of()) : row, budget);
    }
    try (RowCursor cursor = openCursor(interval, budget)) {
      boolean isExhausted =
          getFilter(budget).isAppliedByHints()
              ? copyRows(cursor, budget)
              : filterRows(cursor, budget);
      examinedBytes += ROW_OVERHEAD_BYTES;
      return isExhausted;
    }
  }

  private RowCursor openCursor(KeyInterval interval, ReadBudget budget)
      throws RangeUnavailableException, IOException {
    RowCursor cursor =
        range.scanRows(
            interval.getStartKey(),
            KeyIntervals.getEndKey(interval),
            request.getIsReversed() && !interval.getIsSingleRow(),
            getFilter(budget).getHints(),
            budget);
    try {
      // The version never decreases, so the cursor has the schema of the filter.
      range.checkSchemaVersion(filterSchemaVersion);
      return cursor;
    } catch (RangeUnavailableException e) {
      cursor.close();
      throw e;
    }
  }

  private boolean finishCopiedRow(ByteString key, long startBytes) throws InvalidRequestException {
    long rowBytes = writer.getTotalBytes() - startBytes;
    return finishRow(key, /* isRemoved= */ rowBytes == 0, rowBytes);
  }

  /** Serializes rows straight from their entries. Returns false if the page became full. */
  private boolean copyRows(RowCursor cursor, ReadBudget budget)
      throws InvalidRequestException, IOException {
    while (!isPageFull(budget)) {
      long startBytes = writer.getTotalBytes();
      ByteString key = cursor.visitNextRow(writer);
      if (key == null) {
        return true;
      }
      if (!finishCopiedRow(key, startBytes)) {
        return false;
      }
    }
    return false;
  }

  /** Returns false if the page became full. */
  private boolean filterRows(RowCursor cursor, ReadBudget budget)
      throws InvalidRequestException, IOException {
    while (!isPageFull(budget)) {
      Row row = cursor.nextRowOrEmpty();
      if (row == null) {
        return true;
      }
      if (!addRow(row, budget)) {
        return false;
      }
    }
    return false;
  }

  /** Returns false if the row must start the next page. */
  private boolean addRow(Row row, ReadBudget budget) throws InvalidRequestException, IOException {
    List<Cell> cells = row.cells();
    // Interleaves can make the output far larger than the row.
    budget.consumeBytes(Cell.sumBytes(cells));
    budget.holdBytes(Math.min(MAX_PAGE_BYTES, ChunkWriter.estimateCopiedBytes(cells)));
    writer.addCells(row.key(), cells, MAX_PAGE_BYTES);
    return finishRow(row.key(), cells.isEmpty(), row.key().size() + Cell.sumBytes(row.cells()));
  }

  private CompiledFilter getFilter(ReadBudget budget) throws IOException {
    if (compiledFilter == null) {
      TableSchema schema = range.getSchema();
      filterSchemaVersion = schema.getVersion();
      compiledFilter =
          CompiledFilter.compile(
              request.getFilter(),
              schema,
              this::getSampleSeed,
              environment::getMonotonicNanos,
              budget);
    }
    return compiledFilter;
  }

  private long getSampleSeed() {
    if (sampleSeed == 0) {
      sampleSeed = environment.nextRandomLong();
    }
    return sampleSeed;
  }

  /** Commits the row that was written, or removes it and returns false if it is too large. */
  private boolean finishRow(ByteString key, boolean isRemoved, long rowBytes)
      throws InvalidRequestException {
    if (!isRemoved) {
      if (writer.getTotalBytes() > MAX_PAGE_BYTES) {
        writer.abortRow();
        if (writer.getRowCount() > 0) {
          return false;
        }
        throw new InvalidRequestException(
            Code.FAILED_PRECONDITION,
            "row rowKeyHex="
                + BaseEncoding.base16().lowerCase().encode(key.toByteArray())
                + " exceeds the readable limit of maxRowBytes="
                + MAX_PAGE_BYTES
                + "; select fewer cells with a filter");
      }
      writer.commitRow();
    }
    lastKey = key;
    isLastRowRemoved = isRemoved;
    examinedBytes += ROW_OVERHEAD_BYTES + rowBytes;
    return true;
  }

  /** A page is never full before its first row, so that every page makes progress. */
  private boolean isPageFull(ReadBudget budget) throws WouldBlockException {
    budget.startRow();
    if (writer.getTotalBytes() >= Math.max(1, limits.pageBytes)
        || (request.getRowLimit() > 0 && writer.getRowCount() >= request.getRowLimit())) {
      return true;
    }
    if (budget.getMode() == ReadMode.CACHED_ONLY) {
      if (examinedBytes > MAX_INLINE_BYTES) {
        throw new WouldBlockException();
      }
      return false;
    }
    if (lastKey == null || budget.getStepCount() < nextClockCheckStepCount) {
      return false;
    }
    nextClockCheckStepCount = budget.getStepCount() + CLOCK_CHECK_STEPS;
    return environment.getMonotonicNanos() - deadlineNanos >= 0;
  }

  private @Nullable KeyInterval clipToRemainder(KeyInterval interval) {
    RangeDescriptor bounds = range.getDescriptor();
    KeyInterval part =
        KeyIntervals.clipInterval(interval, bounds.getStartKey(), bounds.getEndKey());
    return part == null || lastKey == null ? part : clipBeyond(part, getRemainderBound());
  }

  private @Nullable KeyInterval clipBeyond(KeyInterval interval, ByteString bound) {
    return KeyIntervals.clipRemainder(interval, bound, request.getIsReversed());
  }

  private ByteString getRemainderBound() {
    ByteString key = requireNonNull(lastKey);
    return request.getIsReversed() ? key : RowKeys.getSuccessor(key);
  }

  private ScanPage createPage(ByteString resumeKey) {
    ScanPage.Builder page =
        ScanPage.newBuilder()
            .setRows(RowList.newBuilder().addAllParts(writer.finishParts()))
            .setRowCount(writer.getRowCount())
            .setTableId(range.getDescriptor().getTableId())
            .setResumeKey(resumeKey);
    writer.releaseParts();
    if (!resumeKey.isEmpty() && isLastRowRemoved && lastKey != null) {
      page.setLastScannedRowKey(lastKey);
    }
    return page.build();
  }
}
