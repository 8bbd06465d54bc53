package io.froe.protocol.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.Table;
import com.google.bigtable.admin.v2.Type;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.Rollup;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.KeyField;
import io.froe.protocol.keys.RowKeySchema;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The layout of a rollup's table, and the rules for its definition and its source. */
public final class RollupTables {
  public static final int LAYOUT_VERSION = 1;

  public static final String COUNT_FAMILY = "count";
  public static final String SUM_FAMILY = "sum";
  public static final String MIN_FAMILY = "min";
  public static final String MAX_FAMILY = "max";
  public static final String LAST_FAMILY = "last";
  public static final String LAST_TIME_FAMILY = "last_time";
  public static final ImmutableList<String> FAMILIES =
      ImmutableList.of(
          COUNT_FAMILY, SUM_FAMILY, MIN_FAMILY, MAX_FAMILY, LAST_FAMILY, LAST_TIME_FAMILY);

  /** Has a sum of integers that exceeds 64 bits, as 16 big-endian bytes. */
  public static final String WIDE_SUM_FAMILY = "wide_sum";

  private static final ImmutableList<String> INTEGER_FAMILIES =
      ImmutableList.<String>builder().addAll(FAMILIES).add(WIDE_SUM_FAMILY).build();

  /** Exceeds the offset between two servers' clocks, by which cells may expire early. */
  private static final long EXPIRY_MARGIN_MICROS = TimeUnit.MINUTES.toMicros(1);

  private static final long MAX_BACKFILL_MICROS = TimeUnit.HOURS.toMicros(12);
  private static final long MIN_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final long MAX_INTERVAL_MICROS = TimeUnit.DAYS.toMicros(31);
  private static final int MAX_DEFINITION_BYTES = 32 << 10;

  private RollupTables() {}

  /** Returns the families of the rollup's table, and of its source if that is a rollup. */
  public static ImmutableList<String> listFamilies(Rollup rollup) {
    return rollup.getValueType() == Rollup.ValueType.INT64 ? INTEGER_FAMILIES : FAMILIES;
  }

  /** Throws an {@link IllegalArgumentException} that names the invalid part of {@code rollup}. */
  public static void checkDefinition(Rollup rollup) {
    checkArgument(
        rollup.getLayoutVersion() == LAYOUT_VERSION,
        "the rollup has layout_version=%s, expected %s",
        rollup.getLayoutVersion(),
        LAYOUT_VERSION);
    checkArgument(
        rollup.getSerializedSize() <= MAX_DEFINITION_BYTES,
        "the rollup's definition exceeds maxBytes=%s; select fewer columns",
        MAX_DEFINITION_BYTES);
    long intervalMicros = rollup.getIntervalMicros();
    checkArgument(
        intervalMicros >= MIN_INTERVAL_MICROS
            && intervalMicros <= MAX_INTERVAL_MICROS
            && intervalMicros % MIN_INTERVAL_MICROS == 0,
        "the rollup has interval=%sus, expected whole seconds from 1s to 31d",
        intervalMicros);
    checkArgument(
        rollup.getValueTypeValue() > 0 && rollup.getValueType() != Rollup.ValueType.UNRECOGNIZED,
        "the rollup has the unknown value_type=%s",
        rollup.getValueTypeValue());
    List<Integer> indexes = rollup.getGroupFieldIndexesList();
    int fieldCount = rollup.getKeySchema().getFieldsCount();
    checkArgument(
        Comparators.isInStrictOrder(indexes, Integer::compare)
            && indexes.stream().allMatch(index -> index >= 0 && index < fieldCount)
            && (!rollup.hasKeySchema() || indexes.size() < fieldCount),
        "the rollup has group_field_indexes=%s, expected ascending ones of fewer than fieldCount=%s",
        indexes,
        fieldCount);
    checkArgument(
        !rollup.hasKeySchema()
            || (rollup.getKeySchema().getEncoding().hasDelimitedBytes()
                && new RowKeySchema(rollup.getKeySchema())
                    .getFields().stream().noneMatch(KeyField::isOrderedCode)),
        "a rollup can group only by the fields of a delimited key with big-endian numbers");
  }

  /** Returns why {@code source}, which has the rollup's table id, cannot be summarized. */
  public static Optional<String> findSourceProblem(Rollup rollup, TableDescriptor source) {
    List<FamilyDescriptor> families = listSourceFamilies(rollup, source);
    if (families.size() != (isChained(rollup) ? listFamilies(rollup).size() : 1)) {
      return Optional.of(
          "table=%s lacks a family that the rollup reads".formatted(source.getName()));
    }
    for (FamilyDescriptor family : families) {
      Stream<GcRule> earlierRules =
          family.getGcRuleChangesList().stream()
              .filter(change -> change.getSchemaVersion() > rollup.getSourceSchemaVersion())
              .map(GcRuleChange::getPreviousRule);
      if (Stream.concat(earlierRules, Stream.of(family.getGcRule()))
          .anyMatch(
              rule -> !rule.hasMaxAge() && rule.getRuleCase() != GcRule.RuleCase.RULE_NOT_SET)) {
        return Optional.of(
            "family=%s of table=%s may have only a max-age, because a version limit removes samples of any interval"
                .formatted(family.getName(), source.getName()));
      }
      long minAgeMicros = rollup.getIntervalMicros() + 2 * EXPIRY_MARGIN_MICROS;
      if (getMaxAgeMicros(family.getGcRule()) < minAgeMicros) {
        return Optional.of(
            "family=%s of table=%s needs a max-age of at least %ss, so that a whole interval exists"
                .formatted(
                    family.getName(),
                    source.getName(),
                    TimeUnit.MICROSECONDS.toSeconds(minAgeMicros)));
      }
    }
    return Optional.empty();
  }

  /** Returns the start of the first interval in which no sample of {@code source} has expired. */
  public static long findFirstCompleteMicros(
      Rollup rollup, TableDescriptor source, long nowMicros) {
    long expiredMicros = 0;
    for (FamilyDescriptor family : listSourceFamilies(rollup, source)) {
      expiredMicros = Math.max(expiredMicros, nowMicros - getMaxAgeMicros(family.getGcRule()));
      expiredMicros = Math.max(expiredMicros, family.getPeerExpiredMicros());
      for (GcRuleChange change : family.getGcRuleChangesList()) {
        expiredMicros = Math.max(expiredMicros, getExpiredMicros(change));
      }
    }
    // A source that is a rollup has no summaries of the samples that expired before its creation.
    return roundUp(
        rollup,
        Math.max(
            expiredMicros == 0 ? 0 : expiredMicros + EXPIRY_MARGIN_MICROS,
            source.getRollup().getFirstCompleteMicros()));
  }

  /**
   * Returns the timestamp before which the rule that {@code change} replaced may have expired
   * cells.
   */
  public static long getExpiredMicros(GcRuleChange change) {
    return change.getTimeMicros() - getMaxAgeMicros(change.getPreviousRule());
  }

  /** Returns the start of the first interval that a new rollup summarizes before it can expire. */
  public static long findFirstCoveredMicros(Rollup rollup, TableDescriptor source, long nowMicros) {
    long maxAgeMicros = getMaxAgeMicros(listSourceFamilies(rollup, source).get(0).getGcRule());
    long backfillMicros = Math.min(MAX_BACKFILL_MICROS, maxAgeMicros / 10);
    return findFirstCompleteMicros(rollup, source, nowMicros + backfillMicros);
  }

  /** Returns whether the source is a rollup. */
  public static boolean isChained(Rollup rollup) {
    return rollup.getSourceFamilyId() == 0;
  }

  /** Returns how long after its end an interval still gets the writes of a punctual sender. */
  public static long getGraceMicros(Rollup rollup) {
    return TimeUnit.SECONDS.toMicros(isChained(rollup) ? 5 : 2);
  }

  public static long roundDown(Rollup rollup, long micros) {
    return micros - Math.floorMod(micros, rollup.getIntervalMicros());
  }

  /** Saturates at the start of the last interval. */
  public static long roundUp(Rollup rollup, long micros) {
    return roundDown(rollup, LongMath.saturatedAdd(micros, rollup.getIntervalMicros() - 1));
  }

  public static List<FamilyDescriptor> listSourceFamilies(Rollup rollup, TableDescriptor source) {
    return source.getFamiliesList().stream()
        .filter(
            family ->
                isChained(rollup)
                    ? listFamilies(rollup).contains(family.getName())
                    : family.getId() == rollup.getSourceFamilyId())
        .toList();
  }

  /** Returns the schema of a rollup's table, with {@code gcRule} in each family. */
  public static Table describeTable(Rollup rollup, TableDescriptor source, GcRule gcRule) {
    Table.Builder table = Table.newBuilder().setGranularity(Table.TimestampGranularity.MICROS);
    for (String family : listFamilies(rollup)) {
      table.putColumnFamilies(family, ColumnFamily.newBuilder().setGcRule(gcRule).build());
    }
    if (rollup.hasKeySchema()) {
      Type.Struct.Builder schema = rollup.getKeySchema().toBuilder().clearFields();
      for (int fieldIndex : rollup.getGroupFieldIndexesList()) {
        schema.addFields(rollup.getKeySchema().getFields(fieldIndex));
      }
      table.setRowKeySchema(
          schema.addAllFields(
              RowKeySchema.describeDelimitedKey(List.of(RollupKeys.PERIOD_FIELD), ByteString.EMPTY)
                  .getFieldsList()));
    } else if (source.hasRowKeySchema()) {
      table.setRowKeySchema(source.getRowKeySchema());
    }
    return table.build();
  }

  /** Returns the shortest max-age at any depth of {@code rule}. */
  private static long getMaxAgeMicros(GcRule rule) {
    if (rule.hasMaxAge()) {
      return LongMath.saturatedAdd(
          TimeUnit.SECONDS.toMicros(rule.getMaxAge().getSeconds()),
          rule.getMaxAge().getNanos() / 1000);
    }
    List<GcRule> parts =
        rule.hasUnion() ? rule.getUnion().getRulesList() : rule.getIntersection().getRulesList();
    return parts.stream().mapToLong(RollupTables::getMaxAgeMicros).min().orElse(Long.MAX_VALUE);
  }
}
