package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.addToSum;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.Mutation;
import com.google.common.collect.Lists;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.TableDescriptor;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.range.write.RowPredicate;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The schema changes while a request runs, or while a range has no owner. */
class RangeSchemaTest extends RangeTestBase {
  private static final List<Mutation> MUTATIONS = List.of(setCell(1000, "2"), addToSum(1));

  @Test
  void refusesConditionalWriteWhoseFamilyIsRecreatedDuringItsPredicate() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    RowPredicate predicate =
        row -> {
          recreateSumFamily(range);
          return true;
        };

    assertThatThrownBy(
            () ->
                range.checkAndMutate(
                    toBytes("a"),
                    ReadHints.ALL,
                    predicate,
                    MUTATIONS,
                    List.of(),
                    null,
                    new ReadBudget(ReadMode.BLOCKING),
                    RangeFixture.createAttempt(range)))
        .isInstanceOf(RangeUnavailableException.class);
    fixture.putRow(range, "b", "1");
    assertThat(scanValues(range)).containsExactly("a=1", "b=1");
  }

  @Test
  void refusesBlindWriteWhoseFamilyIsRecreatedDuringItsEncoding() throws Exception {
    Range range = fixture.createRange();
    List<Mutation> mutations =
        Lists.transform(
            MUTATIONS,
            mutation -> {
              recreateSumFamily(range);
              return mutation;
            });

    assertThat(
            new MultiRangeWriter(fixture.getOwner(range).context)
                .add(range, toBytes("a"), mutations, null))
        .isEqualTo(WriteOutcome.NOT_OWNED);
  }

  @Test
  void readsNothingWithTheRuleThatEndedBetweenAssignmentAndOpening() throws Exception {
    Range range = fixture.createRange();
    fixture.mutateRow(range, "a", setCell(1000, "old"), setCell(2000, "new"));
    range.close();
    RangeFixture.Server server = fixture.startServer();
    RangeDescriptor assignment = fixture.catalog.assignRange(range.getDescriptor().getId(), 2);
    TableSchema schema = fixture.changeGcRule(GcRule.newBuilder().setMaxNumVersions(1).build());
    Range successor = Range.open(server.context, assignment, schema);

    assertThatThrownBy(() -> scanValues(successor)).isInstanceOf(RangeUnavailableException.class);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(scanValues(successor)).containsExactly("a=new");
  }

  private static void recreateSumFamily(Range range) {
    TableDescriptor.Builder table = RangeFixture.createTable().toBuilder().setSchemaVersion(3);
    table.getFamiliesBuilder(1).setId(3);
    range.setSchema(new TableSchema(table.build()));
  }
}
