package io.froe.sql.execution;

import com.google.protobuf.ByteString;
import io.froe.sql.plan.PlanFingerprint;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Combines the pages of a query into its result. Not thread-safe. */
public final class MergeExecution {
  private final QueryPlan plan;
  private final QueryMeter meter;
  private final long planFingerprint;
  private final List<SqlType> pageTypes;
  private final List<Stage> stages;

  /** {@code resultConsumer} receives each row of the result in a shared array. */
  public MergeExecution(QueryPlan plan, QueryMeter meter, Consumer<Object[]> resultConsumer) {
    this.plan = plan;
    this.meter = meter;
    planFingerprint = PlanFingerprint.computeFingerprint(plan, meter);
    pageTypes = List.copyOf(plan.getPageTypes());
    stages =
        Stages.createStages(
            plan.mergeOperators(),
            pageTypes,
            row -> {
              resultConsumer.accept(row);
              return true;
            },
            meter);
  }

  public long getPlanFingerprint() {
    return planFingerprint;
  }

  /** Returns false if no further page can change the result. */
  public boolean addPage(ByteString page) throws IOException {
    long temporaryBytes = meter.getTemporaryBytes();
    ValueReader reader = new ValueReader(page, meter, plan.isPreviousDialect());
    // An owner of a build without fingerprints has ignored the one in the request.
    if (!plan.isPreviousDialect() && !startsWithFingerprint(reader)) {
      throw PlanFingerprint.createMismatchError();
    }
    long readerTemporaryBytes = meter.getTemporaryBytes();
    boolean needsMoreRows = true;
    while (needsMoreRows && !reader.isAtEnd()) {
      if (plan.hasPartialAggregate()) {
        stages.get(0).mergeState(reader);
      } else {
        needsMoreRows = Stages.emitRow(stages.get(0), reader.readRow(pageTypes), meter);
      }
      meter.resetTemporaryBytes(readerTemporaryBytes);
    }
    meter.resetTemporaryBytes(temporaryBytes);
    return needsMoreRows;
  }

  /** Emits the rest of the result. */
  public void finishInput() {
    if (plan.scan() == null) {
      stages.get(0).addRow(new Object[0]);
    }
    stages.forEach(Stage::finishInput);
  }

  /** Returns the state from which another execution of the plan can take the remaining pages. */
  public ByteString createCheckpoint() {
    ValueWriter writer = new ValueWriter(meter, plan.isPreviousDialect());
    stages.forEach(stage -> stage.writeState(writer));
    ByteString checkpoint = writer.finishOutput();
    meter.retainBytes(-checkpoint.size());
    return checkpoint;
  }

  public void restoreCheckpoint(ByteString checkpoint) throws IOException {
    ValueReader reader = new ValueReader(checkpoint, meter, plan.isPreviousDialect());
    for (Stage stage : stages) {
      stage.mergeState(reader);
    }
  }

  private boolean startsWithFingerprint(ValueReader reader) {
    try {
      return reader.readLong() == planFingerprint;
    } catch (IOException e) {
      return false;
    }
  }
}
