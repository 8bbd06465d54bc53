package io.froe.server.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.ScanPage;
import io.froe.protocol.ScanRequest;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryUse;
import io.froe.sql.api.QueryCompiler;
import io.froe.sql.execution.PageExecution;
import io.froe.sql.execution.RowBuilder;
import io.froe.sql.plan.PlanFingerprint;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.Range;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.RowTooLargeException;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;

/**
 * One attempt to apply the owners' part of a query to one page of a range. After a failure, the
 * next attempt starts the page again.
 */
final class QueryPageReader implements QueryMeter.Limits {
  /** Smaller than a message of {@code ReadPage}, so that a large page can be divided. */
  private static final int PART_BYTES = 256 << 10;

  /** A page also ends after this many cells for each byte of the page size, whatever its result. */
  private static final int CELLS_PER_PAGE_BYTE = 8;

  /** Each page plans the query again, so it may read for this many times as long as that took. */
  private static final int READ_TO_PLAN_RATIO = 2;

  private final Environment environment;
  private final PageReader.Limits limits;
  private final Range range;
  private final ReadBudget budget;

  QueryPageReader(
      Environment environment, PageReader.Limits limits, Range range, ReadBudget budget) {
    this.environment = environment;
    this.limits = limits;
    this.range = range;
    this.budget = budget;
  }

  /** Reads the page. The caller must check the read lease afterwards. */
  ScanPage readPage(ScanRequest request, QueryCompiler compiler)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    if (budget.getMode() == ReadMode.CACHED_ONLY) {
      throw new WouldBlockException(); // Parsing and planning can be too slow for a network thread.
    }
    try {
      long startNanos = environment.getMonotonicNanos();
      QueryMeter meter = new QueryMeter(this);
      QueryPlan plan =
          compiler.compileQuery(
              request.getQuery(),
              /* isPreviousDialect= */ request.getQuery().getPlanFingerprint() == 0,
              meter);
      if (plan.scan() == null) {
        throw InvalidRequestException.formatInvalidArgument("the query reads no table");
      }
      PageExecution execution = new PageExecution(plan, meter);
      if (execution.getPlanFingerprint() != request.getQuery().getPlanFingerprint()) {
        throw PlanFingerprint.createMismatchError();
      }
      QueryRowReader rows = new QueryRowReader(range, budget, plan.scan(), execution);
      environment.reachProbe("query.page-planned");
      long plannedNanos = environment.getMonotonicNanos();
      long deadlineNanos =
          plannedNanos
              + Math.max(limits.pageNanos(), READ_TO_PLAN_RATIO * (plannedNanos - startNanos));
      ByteString resumeKey =
          readIntervals(request, rows, () -> isPageFull(execution, rows, deadlineNanos));
      checkFamilies(request.getQuery().getTable(), execution.getRowBuilder());
      environment.reachProbe("query.page");
      return createPage(execution.finishPage(), resumeKey, rows.getCellCount())
          .setSplitKey(findSplitKey(request, resumeKey))
          .build();
    } catch (QueryException e) {
      throw new InvalidRequestException(e.getCode(), e.getMessage());
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  @Override
  public void reserveBytes(long byteCount) {
    try {
      budget.holdFilterBytes(byteCount);
    } catch (RowTooLargeException e) {
      throw new QueryException(
          Code.FAILED_PRECONDITION,
          "the cells and results of one row of the query exceed budget="
              + MemoryUse.LARGE_ROWS
              + " of its owner; select fewer columns or a shorter time, or raise server.memory");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void consumeSteps(long stepCount) {
    try {
      budget.consumeSteps(stepCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the page's resume key. */
  private ByteString readIntervals(
      ScanRequest request, QueryRowReader rows, BooleanSupplier isPageFull)
      throws RangeUnavailableException, IOException {
    RangeDescriptor bounds = range.getDescriptor();
    boolean isReversed = request.getIsReversed();
    ByteString boundary = isReversed ? bounds.getStartKey() : bounds.getEndKey();

    for (KeyInterval interval : request.getIntervalsList()) {
      KeyInterval part =
          KeyIntervals.clipInterval(interval, bounds.getStartKey(), bounds.getEndKey());
      ByteString lastKey = part == null ? null : rows.readRows(part, isReversed, isPageFull);
      if (lastKey != null) {
        return isReversed ? lastKey : RowKeys.getSuccessor(lastKey);
      }
      if (!boundary.isEmpty()
          && KeyIntervals.clipRemainder(interval, boundary, isReversed) != null) {
        return boundary;
      }
    }
    return ByteString.EMPTY;
  }

  private boolean isPageFull(PageExecution execution, QueryRowReader rows, long deadlineNanos) {
    return execution.getResultBytes() >= limits.pageBytes()
        || rows.getCellCount() / CELLS_PER_PAGE_BYTE >= limits.pageBytes()
        || environment.getMonotonicNanos() - deadlineNanos >= 0;
  }

  /** The name of a dropped family may now denote another, whose cells the query would miss. */
  private void checkFamilies(TableDescriptor table, RowBuilder builder)
      throws InvalidRequestException {
    TableSchema schema = range.getSchema();
    for (FamilyDescriptor family : table.getFamiliesList()) {
      if (builder.getUsedFamilyIds().contains(family.getId())
          && schema.findFamily(family.getId()) == null
          && family.getId() <= schema.getDescriptor().getLastFamilyId()) {
        throw new InvalidRequestException(
            Code.NOT_FOUND, "family=" + family.getName() + " was dropped during the query");
      }
    }
  }

  private ByteString findSplitKey(ScanRequest request, ByteString resumeKey) throws IOException {
    ByteString key =
        request.getReturnsSplitKey() && !resumeKey.isEmpty()
            ? range.findSplitKey(
                resumeKey,
                KeyIntervals.getEndKey(request.getIntervals(request.getIntervalsCount() - 1)))
            : null;
    return key == null ? ByteString.EMPTY : key;
  }

  private ScanPage.Builder createPage(ByteString result, ByteString resumeKey, long cellCount) {
    ScanPage.Builder page =
        ScanPage.newBuilder()
            .setTableId(range.getDescriptor().getTableId())
            .setResumeKey(resumeKey)
            .setCellCount(cellCount);
    for (int offset = 0; offset < result.size(); offset += PART_BYTES) {
      page.getRowsBuilder()
          .addParts(result.substring(offset, Math.min(result.size(), offset + PART_BYTES)));
    }
    return page;
  }
}
