package io.froe.sql.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.froe.sql.function.ValueText;
import io.froe.sql.plan.Operator;
import io.froe.sql.plan.Operator.Limit;
import io.froe.sql.plan.PlanFingerprint;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.plan.TableScan;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the owners' part of a plan to the rows of one page. Not thread-safe. */
public final class PageExecution {
  private final QueryPlan plan;
  private final QueryMeter meter;
  private final RowBuilder rowBuilder;
  private final @Nullable RowCoalescer coalescer;
  private final ValueWriter writer;
  private final List<Stage> stages;
  private final long planFingerprint;
  private final long planRetainedBytes;
  private final long planTemporaryBytes;

  public PageExecution(QueryPlan plan, QueryMeter meter) {
    this.plan = plan;
    this.meter = meter;
    TableScan scan = requireNonNull(plan.scan());
    rowBuilder = new RowBuilder(scan, meter);
    coalescer =
        scan.mayJoinRows() && !plan.canEndEarly()
            ? new RowCoalescer(scan, rowBuilder, !plan.needsOrderedPages(), this::processRow)
            : null;
    planFingerprint = PlanFingerprint.computeFingerprint(plan, meter);
    writer = new ValueWriter(meter, plan.isPreviousDialect());
    if (!plan.isPreviousDialect()) {
      writer.writeLong(planFingerprint);
    }
    // Only the merging server knows which rows an OFFSET skips.
    List<Operator> operators =
        plan.ownerOperators().stream()
            .map(
                operator ->
                    operator instanceof Limit limit
                        ? new Limit(0, Math.max(1, limit.endIndex()))
                        : operator)
            .toList();
    stages = Stages.createStages(operators, scan.layout().getColumnTypes(), this::writeRow, meter);
    planRetainedBytes = meter.getRetainedBytes();
    planTemporaryBytes = meter.getTemporaryBytes();
  }

  public long getPlanFingerprint() {
    return planFingerprint;
  }

  public CellReceiver getCellReceiver() {
    return coalescer == null ? rowBuilder : coalescer;
  }

  /** Returns null if the query distinguishes the rows of its samples. */
  public @Nullable RowCoalescer getCoalescer() {
    return coalescer;
  }

  public RowBuilder getRowBuilder() {
    return rowBuilder;
  }

  /** Processes the current row. Returns false if the page alone satisfies the query's LIMIT. */
  public boolean finishRow(ByteString key) {
    if (coalescer == null) {
      return processRow(key, /* isJoined= */ false);
    }
    coalescer.finishRow(key);
    return true;
  }

  private boolean processRow(ByteString key, boolean isJoined) {
    Object[] row = rowBuilder.finishRow(key);
    boolean needsMoreRows;
    try {
      needsMoreRows = row == null || stages.get(0).addRow(row);
    } catch (QueryException e) {
      throw e.isEvaluationError()
          ? e.withDetail(
              (isJoined ? "in one of the rows that start at " : "in the row ")
                  + ValueText.formatLiteral(SqlType.BYTES, key))
          : e;
    }
    meter.resetTemporaryBytes(planTemporaryBytes);
    return needsMoreRows;
  }

  /** Returns the heap of the page's result so far. */
  public long getResultBytes() {
    return meter.getRetainedBytes() - planRetainedBytes;
  }

  /** Returns the input of {@link MergeExecution#addPage} for the finished rows. */
  public ByteString finishPage() {
    if (coalescer != null) {
      coalescer.flushBatch();
    }
    if (plan.hasPartialAggregate()) {
      stages.forEach(stage -> stage.writeState(writer));
    } else {
      stages.forEach(Stage::finishInput);
    }
    return writer.finishOutput();
  }

  private boolean writeRow(Object[] row) {
    writer.writeRow(row);
    return true;
  }
}
