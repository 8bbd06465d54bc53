package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.Mutation;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The comparison of a retry with its row takes steps in proportion to its mutations. */
class RetryCostTest extends RangeTestBase {
  private static final int CELL_COUNT = 3000;
  private static final int MAX_STEPS_PER_MUTATION = 60;

  private final List<Mutation> mutations = new ArrayList<>();

  @Test
  void comparesReplacementOfManyColumns() throws Exception {
    for (int index = 0; index < CELL_COUNT; index++) {
      Mutation.Builder put = setCell(1000, "value").toBuilder();
      put.getSetCellBuilder().setColumnQualifier(toBytes("q" + index));
      Mutation.Builder delete = Mutation.newBuilder();
      delete
          .getDeleteFromColumnBuilder()
          .setFamilyName(put.getSetCell().getFamilyName())
          .setColumnQualifier(toBytes("q" + index));
      mutations.addAll(List.of(delete.build(), put.build()));
    }

    assertLinearComparison(fixture.createRange());
  }

  @Test
  void comparesManyCollectedVersions() throws Exception {
    Range range = fixture.createRange();
    var table = RangeFixture.createTable().toBuilder().setSchemaVersion(3);
    table.getFamiliesBuilder(0).getGcRuleBuilder().setMaxNumVersions(500);
    simulation.await(range.setSchema(new TableSchema(table.build())));
    for (int index = 0; index < CELL_COUNT; index++) {
      mutations.add(setCell(1000L * index, "value"));
    }

    assertLinearComparison(range);
  }

  private void assertLinearComparison(Range range) throws Exception {
    fixture.mutateRow(range, "a", mutations.toArray(Mutation[]::new));
    WriteToken mark =
        WriteToken.fromExternal(toBytes("12345678"), toBytes("a"), simulation.getWallMicros())
            .markAsRetry(/* hasNewTimestamps= */ false);
    ReadBudget budget = new ReadBudget(ReadMode.BLOCKING);

    assertThat(
            simulation.await(
                range.resolveRetry(
                    toBytes("a"), mutations, mark, 1, budget, RangeFixture.createAttempt(range))))
        .isFalse();
    assertThat(budget.getStepCount()).isLessThan((long) MAX_STEPS_PER_MUTATION * mutations.size());
  }
}
