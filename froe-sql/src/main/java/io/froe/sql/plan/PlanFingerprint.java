package io.froe.sql.plan;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.sql.plan.Expression.AggregateCall;
import io.froe.sql.plan.Expression.Call;
import io.froe.sql.plan.Expression.Column;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.plan.Expression.Variable;
import io.froe.sql.plan.Operator.Limit;
import io.froe.sql.plan.Operator.Sort;
import io.froe.sql.plan.Operator.Unnest;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the meaning of a plan's pages and checkpoints, which have no types. Each server plans
 * from the text, so servers of two builds must compare it before they exchange those.
 */
public final class PlanFingerprint {
  /**
   * Must be raised with each change that a plan does not show: of the result of a function, of the
   * state of an accumulator or a stage, or of the encoding of values.
   */
  public static final int ENGINE_REVISION = 3;

  private final Hasher hasher = Hashing.murmur3_128().newHasher();
  private final QueryMeter meter;

  private PlanFingerprint(QueryMeter meter) {
    this.meter = meter;
  }

  /**
   * It omits the key intervals, since any superset of the matching keys gives the same result. It
   * is 0 in the previous dialect.
   */
  public static long computeFingerprint(QueryPlan plan, QueryMeter meter) {
    if (plan.isPreviousDialect()) {
      return 0;
    }
    PlanFingerprint fingerprint = new PlanFingerprint(meter);
    Hasher hasher = fingerprint.hasher.putInt(ENGINE_REVISION);
    TableScan scan = plan.scan();
    if (scan != null) {
      hasher
          .putBoolean(scan.isReversed())
          .putLong(scan.bounds().startMicros())
          .putLong(scan.bounds().endMicros())
          .putInt(scan.bounds().maxVersions());
    }
    plan.getPageTypes().forEach(fingerprint::addType);
    for (List<Operator> operators : List.of(plan.ownerOperators(), plan.mergeOperators())) {
      hasher.putInt(operators.size());
      operators.forEach(fingerprint::addOperator);
    }
    return hasher.hash().asLong();
  }

  /** Returns the error for a page or its request. A retry succeeds once the upgrade has ended. */
  public static QueryException createMismatchError() {
    return new QueryException(
        Code.UNAVAILABLE,
        "the query has another plan_fingerprint on the owner of a range than on the server that received it, because they run different builds; finish the upgrade");
  }

  private void addOperator(Operator operator) {
    hasher.putUnencodedChars(operator.getClass().getSimpleName());
    if (operator instanceof Unnest unnest) {
      hasher.putBoolean(unnest.isOuter());
    } else if (operator instanceof Limit limit) {
      hasher.putLong(limit.startIndex()).putLong(limit.endIndex());
    } else if (operator instanceof Sort sort) {
      hasher.putLong(sort.maxRowCount());
      sort.keys()
          .forEach(key -> hasher.putBoolean(key.isDescending()).putBoolean(key.hasNullsFirst()));
    }
    addExpressions(operator.getExpressions());
  }

  private void addExpressions(List<Expression> expressions) {
    hasher.putInt(expressions.size());
    for (Expression expression : expressions) {
      meter.consumeSteps(1);
      hasher.putUnencodedChars(expression.type().kind().name());
      if (expression instanceof Constant constant) {
        addConstant(constant.value());
      } else if (expression instanceof Column column) {
        hasher.putInt(column.index());
      } else if (expression instanceof Variable variable) {
        hasher.putInt(variable.depth()).putInt(variable.index());
      } else if (expression instanceof Call call) {
        hasher.putUnencodedChars(call.name());
      } else if (expression instanceof AggregateCall call) {
        hasher
            .putUnencodedChars(call.function().name())
            .putBoolean(call.isDistinct())
            .putInt(call.quantileCount());
      }
      addExpressions(expression.getChildren());
    }
  }

  /** A plan can repeat a large value many times, so only its length counts. */
  private void addConstant(@Nullable Object value) {
    if (value instanceof String text) {
      hasher.putInt(text.length());
    } else if (value instanceof ByteString bytes) {
      hasher.putInt(bytes.size());
    } else if (value instanceof List<?> elements) {
      hasher.putInt(elements.size());
    } else if (value instanceof Double number) {
      hasher.putLong(Double.doubleToLongBits(number));
    } else {
      hasher.putUnencodedChars(String.valueOf(value));
    }
  }

  private void addType(SqlType type) {
    meter.consumeSteps(1);
    hasher.putUnencodedChars(type.kind().name()).putInt(type.fields().size());
    type.fields().forEach(field -> addType(field.type()));
  }
}
