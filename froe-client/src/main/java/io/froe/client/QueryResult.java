package io.froe.client;

import com.google.bigtable.v2.ColumnMetadata;
import java.util.List;

/**
 * The columns of a SQL query, and some or all of its rows. {@link QueryValues#decodeValue} has the
 * classes of the values.
 */
public record QueryResult(List<ColumnMetadata> columns, List<List<Object>> rows) {}
