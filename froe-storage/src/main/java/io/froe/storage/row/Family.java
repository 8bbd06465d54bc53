package io.froe.storage.row;

import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.storage.cell.Sequence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column family of a {@link TableSchema}.
 *
 * @param aggregator null unless this is an aggregate family
 * @param policyChanges the changes that led to {@code gcPolicy}, oldest first
 */
public record Family(
    int id,
    String name,
    GcPolicy gcPolicy,
    @Nullable Aggregator aggregator,
    List<PolicyChange> policyChanges) {

  /**
   * A change of the GC rule.
   *
   * @param latestSequence where it takes effect in a range that has logged no entry for it
   * @param maxDeleteTimeMicros the latest time at which a delete applies {@code previousPolicy}
   */
  public record PolicyChange(
      GcPolicy previousPolicy,
      long schemaVersion,
      Sequence latestSequence,
      long timeMicros,
      long maxDeleteTimeMicros) {

    static PolicyChange compile(GcRuleChange change) {
      return new PolicyChange(
          GcPolicy.compile(change.getPreviousRule()),
          change.getSchemaVersion(),
          new Sequence(change.getFirstEpoch(), 0, 0),
          change.getTimeMicros(),
          change.getMaxDeleteTimeMicros() == 0 ? Long.MAX_VALUE : change.getMaxDeleteTimeMicros());
    }
  }

  static Family compile(FamilyDescriptor descriptor) {
    return new Family(
        descriptor.getId(),
        descriptor.getName(),
        GcPolicy.compile(descriptor.getGcRule()),
        Aggregator.forType(descriptor.getValueType()),
        descriptor.getGcRuleChangesList().stream().map(PolicyChange::compile).toList());
  }
}
