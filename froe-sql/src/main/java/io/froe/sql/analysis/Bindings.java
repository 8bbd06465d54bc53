package io.froe.sql.analysis;

import io.froe.protocol.TableDescriptor;
import io.froe.sql.plan.Expression.Constant;
import java.util.Map;

/**
 * The inputs of a query besides its text.
 *
 * @param parameters by lower-case name
 * @param hasValues false while the query is only prepared, and all parameters are NULL
 * @param isPreviousDialect names and literals are resolved as at cluster version 5
 */
public record Bindings(
    TableDescriptor table,
    Map<String, Constant> parameters,
    boolean hasValues,
    long currentMicros,
    boolean allowsInvalidKeys,
    boolean isPreviousDialect) {}
