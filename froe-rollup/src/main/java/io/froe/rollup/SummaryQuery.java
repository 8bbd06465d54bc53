package io.froe.rollup;

import com.google.bigtable.v2.Value;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.protocol.BoundQuery;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.Rollup;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.metrics.MetricTables;
import io.froe.protocol.rollup.RollupKeys;
import io.froe.protocol.rollup.RollupTables;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL query of one rollup, and the meaning of its result. Immutable.
 *
 * <p>The query reads a copy of the source's schema with names of its own, so that its text has
 * nothing from a user, and no later change of the source's key fields affects it.
 */
final class SummaryQuery {
  private static final String TABLE_ID = "source";

  /** An integer is summed in two parts, neither of which overflows. */
  private static final long HIGH_UNIT = 1L << 32;

  /** Doubles from this magnitude are summed apart, in units of {@link #HIGH_FLOAT_UNIT}. */
  private static final double MIN_HIGH_FLOAT = 0x1p950;

  private static final double HIGH_FLOAT_UNIT = 0x1p64;

  private static final String SAMPLES =
      """
      UNPACK((
        SELECT %1$s series.key AS qualifier, series.value AS cell %2$s
        FROM source(with_history => TRUE,
                    after_or_equal => TIMESTAMP_MICROS(@start_micros),
                    before => TIMESTAMP_MICROS(@end_micros)),
             UNNEST(MAP_ENTRIES(family_count)) AS series %3$s))
      """;

  private static final String QUERY =
      """
      SELECT %1$s qualifier,
             TIMESTAMP_BUCKET(_timestamp, INTERVAL %2$d SECOND, TIMESTAMP_MICROS(0)) AS start, %3$s
      FROM %4$s WHERE %5$s GROUP BY %1$s qualifier, start
      """;

  private static final String SAMPLE_AGGREGATES =
      "COUNT(*), %2$s, 0, FALSE, MIN(%1$s), MAX(%1$s), MAX_BY(%1$s, _timestamp), MAX(_timestamp)";

  private static final String SUMMARY_AGGREGATES =
      """
      SUM(TO_INT64(cell)), %2$s, %3$s, LOGICAL_OR(%4$s), MIN(%1$s(cell_min)),
      MAX(%1$s(cell_max)), MAX_BY(%1$s(cell_last), TO_INT64(cell_last_time)),
      MAX(TO_INT64(cell_last_time))
      """;

  private static final String LOW_WORD =
      """
      IF(LENGTH(cell_sum) = 8, TO_INT64(cell_sum),
         IF(LENGTH(cell_wide_sum) = 16, TO_INT64(SUBSTR(cell_wide_sum, 9, 8)), NULL))
      """;

  /** The low word is read as signed, so a negative one adds 1. */
  private static final String HIGH_WORD_SUM =
      """
      SUM(IF(cell_sum IS NULL AND LENGTH(cell_wide_sum) = 16,
             TO_INT64(SUBSTR(cell_wide_sum, 1, 8))
               + IF(TO_INT64(SUBSTR(cell_wide_sum, 9, 8)) < 0, 1, 0), 0))
      """;

  /** Says that the source has a wide sum, which only the guarded form reads. */
  static final class WideSumException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The two forms of the query, which have the same result, up to rounding, if both succeed. */
  enum Form {
    /** Runs on primitive arrays. Fails with OUT_OF_RANGE at an invalid value or an overflow. */
    VECTORIZED,
    GUARDED
  }

  private final Rollup rollup;
  private final RollupKeys keys;
  private final boolean hasIntegers;
  private final boolean omitsWideSums;
  private final int groupColumnCount;
  private final BoundQuery query;

  SummaryQuery(Rollup rollup, TableDescriptor source, Form form) {
    this.rollup = rollup;
    keys = new RollupKeys(rollup);
    hasIntegers = rollup.getValueType() == Rollup.ValueType.INT64;
    omitsWideSums = hasIntegers && form == Form.VECTORIZED;
    List<String> groupColumns =
        rollup.hasKeySchema()
            ? Lists.transform(rollup.getGroupFieldIndexesList(), index -> "field_" + index + ",")
            : List.of("_key,");
    groupColumnCount = groupColumns.size();
    BoundQuery.Builder builder =
        BoundQuery.newBuilder()
            .setText(formatQuery(String.join(" ", groupColumns), source, form))
            .setTable(renameSchema(source))
            .setAllowsInvalidKeys(true);
    if (rollup.getQualifiersCount() > 0) {
      Value.Builder qualifiers = Value.newBuilder();
      qualifiers
          .getTypeBuilder()
          .getArrayTypeBuilder()
          .getElementTypeBuilder()
          .getBytesTypeBuilder();
      for (ByteString qualifier : rollup.getQualifiersList()) {
        qualifiers.getArrayValueBuilder().addValuesBuilder().setBytesValue(qualifier);
      }
      builder.putParameters("qualifiers", qualifiers.build());
    }
    query = builder.build();
  }

  BoundQuery bindSpan(TimeSpan span) {
    return query.toBuilder()
        .putParameters("start_micros", encodeParameter(span.startMicros()))
        .putParameters("end_micros", encodeParameter(span.endMicros()))
        .build();
  }

  /** Returns null for the rows whose keys do not conform to the key fields. */
  @Nullable Summary convertRow(Object[] row) {
    List<Object> group = Arrays.asList(row).subList(0, groupColumnCount);
    if (group.contains(null)) {
      return null;
    }
    ByteString qualifier = (ByteString) row[groupColumnCount];
    long startMicros = (Long) row[groupColumnCount + 1];
    return new Summary(
        keys.createSummaryKey(group, startMicros),
        qualifier,
        startMicros,
        getAggregates(row).encodeValues());
  }

  Aggregates getAggregates(Object[] row) {
    int index = groupColumnCount + 2;
    long count = (Long) row[index++];
    Number sum = joinSum(row[index++], row[index++], (Long) row[index++], (Boolean) row[index++]);
    return new Aggregates(
        count,
        sum,
        (Number) row[index++],
        (Number) row[index++],
        (Number) row[index++],
        (Long) row[index]);
  }

  private String formatQuery(String groupColumns, TableDescriptor source, Form form) {
    String decoder = hasIntegers ? "TO_INT64" : "TO_FLOAT64";
    String aggregates;
    String otherCells = "";
    String condition;
    if (RollupTables.isChained(rollup)) {
      boolean readsWideSums = hasIntegers && !omitsWideSums;
      aggregates =
          SUMMARY_AGGREGATES.formatted(
              decoder,
              formatSums(readsWideSums ? LOW_WORD : decoder + "(cell_sum)", form),
              readsWideSums ? HIGH_WORD_SUM : "0",
              (readsWideSums ? LOW_WORD : "cell_sum") + " IS NULL");
      otherCells =
          (readsWideSums ? RollupTables.listFamilies(rollup) : RollupTables.FAMILIES)
              .stream()
                  .skip(1)
                  .map(family -> ", family_%1$s[series.key] AS cell_%1$s".formatted(family))
                  .collect(Collectors.joining());
      condition =
          Stream.of("cell", "cell_min", "cell_max", "cell_last", "cell_last_time")
              .map(cell -> "LENGTH(" + cell + ") = 8")
              .collect(Collectors.joining(" AND "));
    } else {
      String number = formatNumber(source, decoder, form);
      aggregates = SAMPLE_AGGREGATES.formatted(number, formatSums(number, form));
      // Only NULL and NaN fail these comparisons.
      condition = number + (hasIntegers ? " >= " + Long.MIN_VALUE : " >= CAST('-inf' AS FLOAT64)");
    }
    return QUERY.formatted(
        groupColumns,
        TimeUnit.MICROSECONDS.toSeconds(rollup.getIntervalMicros()),
        aggregates,
        SAMPLES.formatted(
            groupColumns,
            otherCells,
            rollup.getQualifiersCount() > 0 ? "WHERE series.key IN UNNEST(@qualifiers)" : ""),
        condition);
  }

  /** Returns two columns: the sum is the first, plus the second times its type's high unit. */
  private String formatSums(String number, Form form) {
    if (form == Form.VECTORIZED) {
      return "SUM(%s), 0".formatted(number);
    }
    return hasIntegers
        ? "SUM(MOD(%1$s, %2$d)), SUM(DIV(%1$s, %2$d))".formatted(number, HIGH_UNIT)
        : "SUM(IF(ABS(%1$s) >= %2$s, 0, %1$s)), SUM(IF(ABS(%1$s) >= %2$s, %1$s / %3$s, 0))"
            .formatted(number, MIN_HIGH_FLOAT, HIGH_FLOAT_UNIT);
  }

  /** Returns the expression for a cell's number, which is NULL if it has none. */
  private String formatNumber(TableDescriptor source, String decoder, Form form) {
    if (RollupTables.listSourceFamilies(rollup, source).get(0).getValueType().hasAggregateType()) {
      return hasIntegers ? "cell" : "CAST(cell AS FLOAT64)";
    }
    if (rollup.getValueType() == Rollup.ValueType.TEXT) {
      return "SAFE_CAST(SAFE_CAST(cell AS STRING) AS FLOAT64)";
    }
    if (form == Form.VECTORIZED) {
      return decoder + "(cell)";
    }
    // In a metrics table, a large integer follows its nearest double.
    return "IF(LENGTH(cell) = 8, %s(cell), %s)"
        .formatted(
            decoder,
            MetricTables.isMetricTable(source) && !hasIntegers
                ? "IF(LENGTH(cell) = 16, TO_FLOAT64(SUBSTR(cell, 1, 8)), NULL)"
                : "NULL");
  }

  private TableDescriptor renameSchema(TableDescriptor source) {
    TableDescriptor.Builder table =
        TableDescriptor.newBuilder().setId(source.getId()).setName(TABLE_ID);
    for (FamilyDescriptor family : RollupTables.listSourceFamilies(rollup, source)) {
      String name = RollupTables.isChained(rollup) ? family.getName() : RollupTables.COUNT_FAMILY;
      table.addFamilies(
          family.toBuilder().setName("family_" + name).clearGcRule().clearGcRuleChanges());
    }
    if (rollup.hasKeySchema()) {
      table.setRowKeySchema(rollup.getKeySchema());
      for (int index = 0; index < rollup.getKeySchema().getFieldsCount(); index++) {
        table.getRowKeySchemaBuilder().getFieldsBuilder(index).setFieldName("field_" + index);
      }
    }
    return table.build();
  }

  private @Nullable Number joinSum(
      Object lowSum, Object highSum, long highWordSum, boolean lacksPart) {
    if (lacksPart && omitsWideSums) {
      throw new WideSumException();
    }
    if (lacksPart) {
      return null;
    }
    if (!hasIntegers) {
      double scaledSum = ((Number) highSum).doubleValue();
      double sum = (Double) lowSum + scaledSum * HIGH_FLOAT_UNIT;
      return Double.isInfinite(sum)
              && Double.isFinite(scaledSum)
              && Double.isFinite((Double) lowSum)
          ? null
          : sum;
    }
    return BigInteger.valueOf((Long) highSum)
        .multiply(BigInteger.valueOf(HIGH_UNIT))
        .add(BigInteger.valueOf((Long) lowSum))
        .add(BigInteger.valueOf(highWordSum).shiftLeft(Long.SIZE));
  }

  private static Value encodeParameter(long number) {
    Value.Builder value = Value.newBuilder().setIntValue(number);
    value.getTypeBuilder().getInt64TypeBuilder();
    return value.build();
  }
}
