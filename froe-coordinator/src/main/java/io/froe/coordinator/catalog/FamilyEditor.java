package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;
import static io.froe.coordinator.catalog.TableDecisions.shortenName;
import static io.grpc.Status.ALREADY_EXISTS;
import static io.grpc.Status.FAILED_PRECONDITION;
import static io.grpc.Status.INVALID_ARGUMENT;
import static io.grpc.Status.NOT_FOUND;
import static io.grpc.Status.UNIMPLEMENTED;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.Type;
import com.google.protobuf.Duration;
import com.google.protobuf.FieldMask;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.TableDescriptor;
import io.froe.storage.row.GcPolicy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** Builds the next schema version of a table from validated changes to its families. */
final class FamilyEditor {
  private static final Pattern FAMILY_NAME = Pattern.compile("[-_.a-zA-Z0-9]{1,64}");
  private static final int MAX_FAMILY_COUNT = 1000;
  static final int MAX_FAMILY_ID = 65_535;
  private static final int MAX_GC_RULE_BYTES = 500;
  private static final int MAX_GC_RULE_CHANGE_COUNT = 1000;
  private static final long MAX_AGE_SECONDS = 315_576_000_000L;

  /** A level is two messages, and protobuf parses 100, including those that enclose the rule. */
  private static final int MAX_GC_RULE_DEPTH = 40;

  private final TableDescriptor original;
  // In id order.
  private final Map<String, FamilyDescriptor> familiesByName = new LinkedHashMap<>();
  private int lastFamilyId;

  FamilyEditor(TableDescriptor original) {
    this.original = original;
    original.getFamiliesList().forEach(family -> familiesByName.put(family.getName(), family));
    lastFamilyId = original.getLastFamilyId();
  }

  /** Skips the family ids and schema versions that lost catalog records may have used. */
  static TableDescriptor skipIdentifiers(
      TableDescriptor table, long restoreCount, long familyRestoreCount) {
    long lastFamilyId = table.getLastFamilyId() + familyRestoreCount * MAX_FAMILY_COUNT;
    return table.toBuilder()
        .setSchemaVersion(
            table.getSchemaVersion() + restoreCount * CatalogSnapshot.SKIPPED_ID_COUNT)
        .setLastFamilyId((int) Math.min(MAX_FAMILY_ID, lastFamilyId))
        .build();
  }

  void createFamily(String name, ColumnFamily family) {
    checkRequest(
        FAMILY_NAME.matcher(name).matches(),
        INVALID_ARGUMENT,
        "family='%s' does not match %s",
        shortenName(name),
        FAMILY_NAME);
    checkRequest(
        !familiesByName.containsKey(name),
        ALREADY_EXISTS,
        "family=%s already exists in table=%s",
        name,
        original.getName());
    checkRequest(
        familiesByName.size() < MAX_FAMILY_COUNT && lastFamilyId < MAX_FAMILY_ID,
        FAILED_PRECONDITION,
        "table=%s has reached the limit of %s families, or of %s with the dropped ones",
        original.getName(),
        MAX_FAMILY_COUNT,
        MAX_FAMILY_ID);
    FamilyDescriptor.Builder descriptor =
        FamilyDescriptor.newBuilder().setId(++lastFamilyId).setName(name);
    if (family.getValueType().getKindCase() != Type.KindCase.KIND_NOT_SET) {
      descriptor.setValueType(normalizeValueType(name, family.getValueType()));
    }
    putFamily(descriptor, family.getGcRule());
  }

  void updateFamily(String name, ColumnFamily family, FieldMask mask) {
    FamilyDescriptor descriptor = getFamily(name);
    checkRequest(
        mask.getPathsList().stream().allMatch("gc_rule"::equals)
            && (family.getValueType().getKindCase() == Type.KindCase.KIND_NOT_SET
                || normalizeValueType(name, family.getValueType())
                    .equals(descriptor.getValueType())),
        INVALID_ARGUMENT,
        "only the gc_rule of family=%s can be updated",
        name);
    putFamily(descriptor.toBuilder(), family.getGcRule());
  }

  void dropFamily(String name) {
    familiesByName.remove(getFamily(name).getName());
  }

  /**
   * Returns the next version, which records each changed rule with {@code nextEpoch}. {@code
   * ruleEndMicros} is asked only if a max-age rule is replaced, and may reject the request.
   */
  TableDescriptor buildDescriptor(long nextEpoch, LongSupplier ruleEndMicros) {
    KeySchemaRules.checkSchema(original, familiesByName.keySet());
    TableOptionRules.checkMetricsLayout(original, familiesByName.values());
    long version = original.getSchemaVersion() + 1;
    for (FamilyDescriptor before : original.getFamiliesList()) {
      FamilyDescriptor after = familiesByName.get(before.getName());
      if (after != null
          && after.getId() == before.getId()
          && !after.getGcRule().equals(before.getGcRule())) {
        checkRequest(
            after.getGcRuleChangesCount() < MAX_GC_RULE_CHANGE_COUNT,
            FAILED_PRECONDITION,
            "family=%s has reached the limit of %s changes of its gc_rule",
            after.getName(),
            MAX_GC_RULE_CHANGE_COUNT);
        long timeMicros =
            GcPolicy.compile(before.getGcRule()).hasMaxAge() ? ruleEndMicros.getAsLong() : 0;
        GcRuleChange.Builder change =
            GcRuleChange.newBuilder()
                .setPreviousRule(before.getGcRule())
                .setSchemaVersion(version)
                .setFirstEpoch(nextEpoch)
                .setTimeMicros(timeMicros);
        familiesByName.put(after.getName(), after.toBuilder().addGcRuleChanges(change).build());
      }
    }
    return original.toBuilder()
        .setSchemaVersion(version)
        .setLastFamilyId(lastFamilyId)
        .clearFamilies()
        .addAllFamilies(familiesByName.values())
        .build();
  }

  private FamilyDescriptor getFamily(String name) {
    FamilyDescriptor family = familiesByName.get(name);
    if (family == null) {
      throw createError(
          NOT_FOUND, "family=%s does not exist in table=%s", shortenName(name), original.getName());
    }
    return family;
  }

  private void putFamily(FamilyDescriptor.Builder family, GcRule requestedRule) {
    checkGcRule(family.getName(), requestedRule, /* depth= */ 1);
    GcRule rule = CatalogMessages.normalizeMessage(GcRule.parser(), requestedRule);
    checkRequest(
        rule.getSerializedSize() <= MAX_GC_RULE_BYTES,
        INVALID_ARGUMENT,
        "the gc_rule of family=%s has %s bytes, but the limit is %s",
        family.getName(),
        rule.getSerializedSize(),
        MAX_GC_RULE_BYTES);

    if (rule.getRuleCase() == GcRule.RuleCase.RULE_NOT_SET) {
      family.clearGcRule();
    } else {
      family.setGcRule(rule);
    }
    familiesByName.put(family.getName(), family.build());
  }

  private static void checkGcRule(String family, GcRule rule, int depth) {
    checkRequest(
        depth <= MAX_GC_RULE_DEPTH,
        INVALID_ARGUMENT,
        "the gc_rule of family=%s is nested deeper than the limit of %s",
        family,
        MAX_GC_RULE_DEPTH);
    switch (rule.getRuleCase()) {
      case MAX_NUM_VERSIONS ->
          checkRequest(
              rule.getMaxNumVersions() > 0,
              INVALID_ARGUMENT,
              "max_num_versions=%s of family=%s is below 1",
              rule.getMaxNumVersions(),
              family);
      case MAX_AGE -> {
        Duration age = rule.getMaxAge();
        checkRequest(
            age.getSeconds() >= 0
                && age.getSeconds() <= MAX_AGE_SECONDS
                && age.getNanos() >= (age.getSeconds() == 0 ? 1_000_000 : 0),
            INVALID_ARGUMENT,
            "max_age of family=%s has seconds=%s and nanos=%s: expected 1 ms to 10,000 years",
            family,
            age.getSeconds(),
            age.getNanos());
      }
      case INTERSECTION -> checkGcRules(family, rule.getIntersection().getRulesList(), depth);
      case UNION -> checkGcRules(family, rule.getUnion().getRulesList(), depth);
      case RULE_NOT_SET -> {}
    }
  }

  private static void checkGcRules(String family, List<GcRule> rules, int parentDepth) {
    checkRequest(
        !rules.isEmpty(),
        INVALID_ARGUMENT,
        "a union or intersection in the gc_rule of family=%s has no rules",
        family);
    rules.forEach(rule -> checkGcRule(family, rule, parentDepth + 1));
  }

  /** Accepts the sum, minimum and maximum of 64-bit integers, and fills in the state type. */
  private static Type normalizeValueType(String family, Type type) {
    Type.Aggregate aggregate =
        CatalogMessages.normalizeMessage(Type.parser(), type).getAggregateType();
    checkRequest(
        aggregate.getInputType().hasInt64Type()
            && !aggregate.getInputType().getInt64Type().getEncoding().hasOrderedCodeBytes()
            && (aggregate.hasSum() || aggregate.hasMin() || aggregate.hasMax()),
        UNIMPLEMENTED,
        "the value_type of family=%s is not a sum, min or max aggregate of big-endian Int64",
        family);
    return Type.newBuilder()
        .setAggregateType(aggregate.toBuilder().setStateType(aggregate.getInputType()))
        .build();
  }
}
