package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.Duration;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import org.junit.jupiter.api.Test;

class RuleHistoryWorkTest extends RangeTestBase {
  @Test
  void readOfManyColumnsAfterManyRuleChangesLeavesTheNetworkThread() throws Exception {
    Range range = fixture.createRange();
    for (int index = 1; index <= 1000; index++) {
      Mutation.Builder cell = RangeFixture.setCell(-1, "").toBuilder();
      cell.getSetCellBuilder().setColumnQualifier(toBytes("" + index));
      fixture.mutateRow(range, "a", cell.build());
    }
    assertThat(countCells(range, ReadMode.CACHED_ONLY)).isEqualTo(1000);

    for (int count = 1; count <= 100; count++) {
      simulation.await(
          range.setSchema(
              fixture.changeGcRule(
                  GcRule.newBuilder()
                      .setMaxAge(Duration.newBuilder().setSeconds(3600L * count))
                      .build())));
    }

    assertThatThrownBy(() -> countCells(range, ReadMode.CACHED_ONLY))
        .isInstanceOf(WouldBlockException.class);
    assertThat(countCells(range, ReadMode.BLOCKING_SMALL_ROWS)).isEqualTo(1000);
  }

  private static int countCells(Range range, ReadMode mode) throws Exception {
    return range.readRow(toBytes("a"), ReadHints.ALL, new ReadBudget(mode)).cells().size();
  }
}
