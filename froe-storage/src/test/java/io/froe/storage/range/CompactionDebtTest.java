package io.froe.storage.range;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionDebtTest extends RangeTestBase {
  @Test
  void countsFilesOnlyWhileTheirMergeIsDue() throws Exception {
    Range range = fixture.createRange();
    for (int index = 0; index < 20 && !range.needsCompaction(); index++) {
      assertThat(range.computeCompactionDebt()).isZero();
      fixture.putRow(range, "row-" + index, "value");
      range.flush();
    }
    assertThat(range.computeCompactionDebt())
        .isPositive()
        .isEqualTo(range.getStatistics().fileBytes());

    range.compact(/* isFull= */ false);

    assertThat(range.computeCompactionDebt()).isZero();
  }
}
