package io.froe.sql.plan;

import com.google.common.collect.Iterables;
import io.froe.sql.plan.Operator.Aggregate;
import io.froe.sql.plan.Operator.Limit;
import io.froe.sql.plan.Operator.Sort;
import io.froe.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An executable query. Owners apply {@code ownerOperators} to each page of the scan. If the last of
 * those is an aggregate, a sort or a limit, it is also the first of {@code mergeOperators}.
 *
 * @param isPreviousDialect the plan, its pages and its checkpoints are those of cluster version 5,
 *     which has no {@link PlanFingerprint}. Delete its uses in the next release.
 */
public record QueryPlan(
    @Nullable TableScan scan,
    List<Operator> ownerOperators,
    List<Operator> mergeOperators,
    List<SqlType.Field> columns,
    boolean isPreviousDialect) {
  QueryPlan(
      @Nullable TableScan scan,
      List<Operator> ownerOperators,
      List<Operator> mergeOperators,
      List<SqlType.Field> columns) {
    this(scan, ownerOperators, mergeOperators, columns, /* isPreviousDialect= */ false);
  }

  public QueryPlan withDialect(boolean isPrevious) {
    return new QueryPlan(scan, ownerOperators, mergeOperators, columns, isPrevious);
  }

  public boolean hasPartialAggregate() {
    return Iterables.getLast(ownerOperators, null) instanceof Aggregate;
  }

  /** Returns whether the pages must be merged in scan order. */
  public boolean needsOrderedPages() {
    return !hasPartialAggregate() && !(Iterables.getLast(ownerOperators, null) instanceof Sort);
  }

  /** Returns whether the query may end before its scan does. */
  public boolean canEndEarly() {
    return mergeOperators.stream()
        .takeWhile(operator -> !(operator instanceof Aggregate || operator instanceof Sort))
        .anyMatch(Limit.class::isInstance);
  }

  /** Returns the types of the rows that the owners return. */
  public List<SqlType> getPageTypes() {
    List<SqlType> types = scan == null ? List.of() : scan.layout().getColumnTypes();
    for (Operator operator : ownerOperators) {
      types = operator.getOutputTypes(types);
    }
    return types;
  }
}
