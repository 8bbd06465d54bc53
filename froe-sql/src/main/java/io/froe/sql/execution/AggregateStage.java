package io.froe.sql.execution;

import com.google.common.collect.Lists;
import io.froe.sql.aggregate.Accumulator;
import io.froe.sql.function.Evaluator;
import io.froe.sql.plan.Expression;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.ExpressionCompiler;
import io.froe.sql.plan.Operator.Aggregate;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueOrder;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY, as a hash table of accumulators. Its state is the partial result that an owner returns.
 */
final class AggregateStage implements Stage {
  private final Aggregate aggregate;
  private final Stage next;
  private final QueryMeter meter;
  private final Evaluator[] keys;
  private final Evaluator[] arguments;
  private final Map<List<Object>, Accumulator[]> groups = new LinkedHashMap<>();

  // Consecutive rows often belong to one group.
  private Object @Nullable [] lastKey;
  private Accumulator[] lastGroup = {};

  AggregateStage(Aggregate aggregate, Stage next, QueryMeter meter) {
    this.aggregate = aggregate;
    this.next = next;
    this.meter = meter;
    keys = ExpressionCompiler.compileExpressions(aggregate.keys(), meter);
    arguments =
        ExpressionCompiler.compileExpressions(
            Lists.transform(aggregate.calls(), AggregateCall::argument), meter);
  }

  Aggregate getOperator() {
    return aggregate;
  }

  @Override
  public boolean addRow(Object[] row) {
    Accumulator[] accumulators = findGroup(row);
    for (int index = 0; index < accumulators.length; index++) {
      addArgument(accumulators, index, row);
    }
    return true;
  }

  /** Returns the accumulators of the group of {@code row}. */
  Accumulator[] findGroup(Object[] row) {
    Object[] key = new Object[keys.length];
    for (int index = 0; index < key.length; index++) {
      key[index] = ValueOrder.normalizeValue(keys[index].evaluateRow(row));
    }
    return findOrCreateGroup(key);
  }

  /** Adds {@code row} to one aggregate of its group. */
  void addArgument(Accumulator[] accumulators, int callIndex, Object[] row) {
    Object value = arguments[callIndex].evaluateRow(row);
    if (value != null) {
      accumulators[callIndex].addValue(value);
    }
  }

  @Override
  public void finishInput() {
    if (keys.length == 0) {
      findOrCreateGroup(new Object[0]);
    }
    Object[] row = new Object[keys.length + arguments.length];
    long temporaryBytes = meter.getTemporaryBytes();
    for (Map.Entry<List<Object>, Accumulator[]> group : groups.entrySet()) {
      System.arraycopy(group.getKey().toArray(), 0, row, 0, keys.length);
      for (int index = 0; index < arguments.length; index++) {
        try {
          row[keys.length + index] = group.getValue()[index].getResult();
        } catch (QueryException e) {
          throw e.withPosition(aggregate.calls().get(index).position());
        }
      }
      if (!Stages.emitRow(next, row, meter)) {
        return;
      }
      meter.resetTemporaryBytes(temporaryBytes);
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(groups.size());
    groups.forEach(
        (key, accumulators) -> {
          key.forEach(writer::writeValue);
          for (Accumulator accumulator : accumulators) {
            accumulator.writeState(writer);
          }
        });
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    List<SqlType> keyTypes = aggregate.keys().stream().map(Expression::type).toList();
    for (long count = reader.readLong(); count > 0; count--) {
      meter.consumeSteps(1);
      for (Accumulator accumulator : findOrCreateGroup(reader.readRow(keyTypes))) {
        accumulator.mergeState(reader);
      }
    }
  }

  private Accumulator[] findOrCreateGroup(Object[] key) {
    if (!Arrays.equals(key, lastKey)) {
      lastGroup = groups.computeIfAbsent(Arrays.asList(key), this::createAccumulators);
      lastKey = key;
    }
    return lastGroup;
  }

  private Accumulator[] createAccumulators(List<Object> key) {
    meter.retainValue(key);
    meter.retainBytes(QueryMeter.OBJECT_BYTES * (2L + arguments.length));
    Accumulator[] accumulators = new Accumulator[arguments.length];
    for (int index = 0; index < accumulators.length; index++) {
      AggregateCall call = aggregate.calls().get(index);
      accumulators[index] =
          call.function()
              .createAccumulator(
                  call.argument().type(), call.isDistinct(), call.quantileCount(), meter);
    }
    return accumulators;
  }
}
