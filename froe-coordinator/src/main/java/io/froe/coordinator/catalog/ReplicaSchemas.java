package io.froe.coordinator.catalog;

import com.google.bigtable.admin.v2.GcRule;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.Rejoin;
import io.froe.protocol.Replication;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.rollup.RollupTables;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the schema of a replica from that of its primary. Family ids are the primary's. */
final class ReplicaSchemas {
  private ReplicaSchemas() {}

  /**
   * Returns {@code replica} with the families and options of {@code primary}, but without the
   * changes of GC rules and the drops after {@code ruleVersion}. The caller increments the schema
   * version.
   */
  static TableDescriptor copySchema(
      TableDescriptor replica, TableDescriptor primary, long ruleVersion, long nextEpoch) {
    Map<Integer, FamilyDescriptor> oldFamiliesById =
        Maps.uniqueIndex(replica.getFamiliesList(), FamilyDescriptor::getId);
    TableDescriptor.Builder table =
        replica.toBuilder()
            .setGranularity(primary.getGranularity())
            .setLastFamilyId(primary.getLastFamilyId())
            .setMetricsLayout(primary.getMetricsLayout())
            .setIndexRepairVersion(primary.getIndexRepairVersion())
            .setMaxFutureMicros(primary.getMaxFutureMicros())
            .clearRowKeySchema()
            .clearFamilies();
    table
        .getReplicationBuilder()
        .setSourceRetentionMicros(primary.getChangeStream().getRetentionMicros());
    if (primary.hasRowKeySchema()) {
      table.setRowKeySchema(primary.getRowKeySchema());
    }
    for (FamilyDescriptor source : selectFamilies(primary, ruleVersion)) {
      FamilyDescriptor.Builder family = source.toBuilder().clearGcRule().clearGcRuleChanges();
      GcRule rule = source.getGcRule();
      long changeMicros = 0;
      long expiredMicros = source.getPeerExpiredMicros();
      for (GcRuleChange change : source.getGcRuleChangesList()) {
        if (change.getSchemaVersion() > ruleVersion) {
          rule = change.getPreviousRule();
          break;
        }
        changeMicros = change.getTimeMicros();
        expiredMicros = Math.max(expiredMicros, RollupTables.getExpiredMicros(change));
      }
      if (rule.getRuleCase() != GcRule.RuleCase.RULE_NOT_SET) {
        family.setGcRule(rule);
      }
      FamilyDescriptor old = oldFamiliesById.get(source.getId());
      family.setPeerExpiredMicros(
          Math.max(expiredMicros, old == null ? 0 : old.getPeerExpiredMicros()));
      if (old != null) {
        family.addAllGcRuleChanges(old.getGcRuleChangesList());
      }
      if (old != null && !old.getGcRule().equals(rule)) {
        family
            .addGcRuleChangesBuilder()
            .setPreviousRule(old.getGcRule())
            .setSchemaVersion(replica.getSchemaVersion() + 1)
            .setFirstEpoch(nextEpoch)
            .setTimeMicros(changeMicros);
      }
      table.addFamilies(family);
    }
    if (replica.getReplication().hasRejoin()) {
      addOwnFamilies(table);
    }
    return ChangeStreamRules.recordDroppedFamilies(replica, table.build());
  }

  /** Returns the families of {@code table} that {@code primary} lacks. */
  static List<FamilyDescriptor> listOwnFamilies(TableDescriptor table, TableDescriptor primary) {
    return removeFamilies(table.getFamiliesList(), primary.getFamiliesList());
  }

  /**
   * Returns whether {@code table} can have cells with a family id that {@code primary} has given,
   * or can still give, to another family.
   */
  static boolean hasConflictingFamily(TableDescriptor table, TableDescriptor primary) {
    Map<Integer, FamilyDescriptor> familiesById =
        Maps.uniqueIndex(primary.getFamiliesList(), FamilyDescriptor::getId);
    return Stream.concat(
            table.getFamiliesList().stream(),
            table.getReplication().getDroppedFamiliesList().stream())
        .anyMatch(
            family -> {
              FamilyDescriptor other = familiesById.getOrDefault(family.getId(), family);
              return family.getId() > primary.getLastFamilyId()
                  || !other.getName().equals(family.getName())
                  || !other.getValueType().equals(family.getValueType());
            });
  }

  /** Returns {@code table} without its rejoin, and without the families that only that needed. */
  static TableDescriptor.Builder endRejoin(TableDescriptor table) {
    List<FamilyDescriptor> ownFamilies = table.getReplication().getRejoin().getOwnFamiliesList();
    TableDescriptor.Builder next =
        table.toBuilder()
            .clearFamilies()
            .addAllFamilies(removeFamilies(table.getFamiliesList(), ownFamilies));
    next.getReplicationBuilder().clearRejoin();
    TableDescriptor dropped = TableDescriptor.newBuilder().addAllFamilies(ownFamilies).build();
    return ChangeStreamRules.recordDroppedFamilies(dropped, next.build()).toBuilder();
  }

  /** Adds those of its rejoin to {@code table}, which has the families of its primary. */
  private static void addOwnFamilies(TableDescriptor.Builder table) {
    Rejoin.Builder rejoin = table.getReplicationBuilder().getRejoinBuilder();
    List<FamilyDescriptor> families =
        removeFamilies(rejoin.getOwnFamiliesList(), table.getFamiliesList());
    rejoin.clearOwnFamilies().addAllOwnFamilies(families);
    Set<String> names =
        Set.copyOf(Lists.transform(table.getFamiliesList(), FamilyDescriptor::getName));
    for (FamilyDescriptor family : families) {
      // No family that a user creates has a '#'.
      table.addFamilies(
          names.contains(family.getName())
              ? family.toBuilder().setName(family.getName() + "#" + family.getId()).build()
              : family);
    }
  }

  private static List<FamilyDescriptor> removeFamilies(
      List<FamilyDescriptor> families, List<FamilyDescriptor> removedFamilies) {
    Set<Integer> ids = Set.copyOf(Lists.transform(removedFamilies, FamilyDescriptor::getId));
    return families.stream().filter(family -> !ids.contains(family.getId())).toList();
  }

  /** Returns the families that a primary has dropped after {@code ruleVersion}. */
  static List<FamilyDescriptor> listLaterDrops(Replication primary, long ruleVersion) {
    return primary.getDroppedFamiliesList().stream()
        .filter(
            family ->
                family.getGcRuleChanges(family.getGcRuleChangesCount() - 1).getSchemaVersion()
                    > ruleVersion)
        .toList();
  }

  /** A family that reuses a name has no edit before the drop of its predecessor. */
  private static Collection<FamilyDescriptor> selectFamilies(
      TableDescriptor primary, long ruleVersion) {
    Map<String, FamilyDescriptor> familiesByName = new LinkedHashMap<>();
    Stream.concat(
            primary.getFamiliesList().stream(),
            listLaterDrops(primary.getReplication(), ruleVersion).stream())
        .sorted(Comparator.comparingInt(FamilyDescriptor::getId))
        .forEachOrdered(family -> familiesByName.putIfAbsent(family.getName(), family));
    return familiesByName.values();
  }
}
