package io.froe.sql.plan;

import io.froe.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query as it is written. Without a table, the source is one row without columns. */
public record LogicalPlan(
    @Nullable TableLayout table,
    CellBounds bounds,
    List<Operator> operators,
    List<SqlType.Field> columns) {}
