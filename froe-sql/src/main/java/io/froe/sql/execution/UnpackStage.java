package io.froe.sql.execution;

import com.google.common.collect.Iterables;
import io.froe.sql.function.Evaluator;
import io.froe.sql.plan.Comparison;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.ExpressionCompiler;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * UNPACK with the filter that follows it. Conditions on the key and on the time are evaluated once
 * for a run of samples, and comparisons of numbers on primitive values. Only the samples that pass
 * become rows, and none does if an aggregate can take the whole run.
 */
final class UnpackStage implements Stage {
  private final SampleCursor cursor;
  private final TimePartition partition;
  private final Stage next;
  private final QueryMeter meter;
  private final Evaluator[] allConditions;
  private final Evaluator[] runConditions;
  private final WordFilter[] wordFilters;
  private final Evaluator[] sampleConditions;
  private final @Nullable BatchAggregator aggregator;

  UnpackStage(List<SqlType> inputTypes, List<Expression> conditions, Stage next, QueryMeter meter) {
    this.next = next;
    this.meter = meter;
    cursor = new SampleCursor(inputTypes, meter);
    partition = new TimePartition(inputTypes);
    List<Expression> runExpressions = new ArrayList<>();
    List<Expression> sampleExpressions = new ArrayList<>();
    List<WordFilter> filters = new ArrayList<>();
    for (Expression condition : conditions) {
      List<Comparison> comparisons = Comparison.matchCondition(condition);
      NumericSeries operand =
          comparisons.isEmpty()
              ? null
              : NumericSeries.matchExpression(comparisons.get(0).operand(), inputTypes);
      if (operand != null) {
        comparisons.forEach(comparison -> filters.add(new WordFilter(operand, comparison)));
      } else {
        (partition.registerExpression(condition) ? runExpressions : sampleExpressions)
            .add(condition);
      }
    }
    allConditions = ExpressionCompiler.compileExpressions(conditions, meter);
    runConditions = ExpressionCompiler.compileExpressions(runExpressions, meter);
    sampleConditions = ExpressionCompiler.compileExpressions(sampleExpressions, meter);
    wordFilters = filters.toArray(WordFilter[]::new);
    aggregator =
        next instanceof AggregateStage stage
                && Iterables.all(stage.getOperator().keys(), partition::registerExpression)
            ? new BatchAggregator(stage, cursor, partition, inputTypes, meter)
            : null;
  }

  @Override
  public boolean addRow(Object[] row) {
    cursor.startRow(row);
    long temporaryBytes = meter.getTemporaryBytes();
    for (int length = cursor.nextSegment(); length > 0; length = cursor.nextSegment()) {
      int startIndex = 0;
      while (startIndex < length) {
        int endIndex =
            length == 1
                ? 1
                : cursor.countSamplesFrom(partition.getSpanStart(cursor.getTimestamp(startIndex)));
        if (!filterRun(startIndex, endIndex)) {
          return false;
        }
        meter.consumeSteps(1);
        meter.resetTemporaryBytes(temporaryBytes);
        startIndex = endIndex;
      }
    }
    return true;
  }

  private boolean filterRun(int startIndex, int endIndex) {
    boolean usesWords = true;
    try {
      if (!Stages.satisfiesConditions(runConditions, cursor.getRowWithoutCells(startIndex))) {
        return true;
      }
    } catch (QueryException e) {
      if (!e.isEvaluationError()) {
        throw e;
      }
      usesWords = false; // An earlier condition may guard the one that failed.
    }
    for (WordFilter filter : wordFilters) {
      usesWords &= filter.bindSegment(cursor);
    }
    if (usesWords && runConditions.length == allConditions.length) {
      return emitRun(startIndex, endIndex);
    }
    int acceptedStartIndex = startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      if (usesWords
          ? !passesWordFilters(index) || !passesConditions(sampleConditions, index)
          : !passesConditions(allConditions, index)) {
        if (acceptedStartIndex < index && !emitRun(acceptedStartIndex, index)) {
          return false;
        }
        acceptedStartIndex = index + 1;
      }
    }
    return acceptedStartIndex == endIndex || emitRun(acceptedStartIndex, endIndex);
  }

  private boolean passesWordFilters(int sampleIndex) {
    for (WordFilter filter : wordFilters) {
      if (!filter.acceptsSample(sampleIndex)) {
        return false;
      }
    }
    return true;
  }

  private boolean passesConditions(Evaluator[] conditions, int sampleIndex) {
    if (conditions.length == 0) {
      return true;
    }
    long temporaryBytes = meter.getTemporaryBytes();
    boolean isAccepted = Stages.satisfiesConditions(conditions, cursor.getRow(sampleIndex));
    meter.resetTemporaryBytes(temporaryBytes);
    return isAccepted;
  }

  private boolean emitRun(int startIndex, int endIndex) {
    if (aggregator != null) {
      aggregator.addRun(startIndex, endIndex);
      return true;
    }
    for (int index = startIndex; index < endIndex; index++) {
      if (!Stages.emitRow(next, cursor.getRow(index), meter)) {
        return false;
      }
    }
    return true;
  }
}
