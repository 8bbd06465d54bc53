package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.readCells;
import static io.froe.storage.range.RangeFixture.readValues;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.GcRule;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.range.state.KeySampler;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowCursor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keys of reads and bounds of ranges that are longer than an entry can hold. */
class LongKeyTest extends RangeTestBase {
  private static final String LONGEST_ROW_KEY = "b".repeat(ApiLimits.MAX_ROW_KEY_BYTES);
  private static final String OVERLONG_KEY = "b".repeat(70_000);

  @Test
  void readsOnEitherSideOfAnOverlongKey() throws Exception {
    Range range = createRangeWithRows();
    range.flush();
    fixture.putRow(range, "d", "4");

    assertThat(readCells(range, OVERLONG_KEY)).isEmpty();
    ReadHints hints = ReadHints.ALL.withQualifier(toBytes(OVERLONG_KEY));
    assertThat(range.readRow(toBytes("a"), hints, new ReadBudget(ReadMode.BLOCKING))).isNull();
    assertThat(scanInterval(range, OVERLONG_KEY, "", false)).containsExactly("c=3", "d=4");
    assertThat(scanInterval(range, "", OVERLONG_KEY, true))
        .containsExactly(LONGEST_ROW_KEY + "=2", "a=1");
  }

  @Test
  void proposesOnlyAValidRowKeyForASplit() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    scanInterval(range, LONGEST_ROW_KEY + "suffix", "", false);

    assertThat(range.findLoadSplitKey()).isEqualTo(toBytes(LONGEST_ROW_KEY));
  }

  @Test
  void limitsTheBytesOfSampledKeys() {
    KeySampler sampler = new KeySampler();
    for (int requestNumber = 1; requestNumber <= 100; requestNumber++) {
      sampler.offerKey(requestNumber, new byte[70_000], 0, 70_000);
    }

    assertThat(sampler.getKeys().stream().mapToInt(key -> key.length).sum()).isEqualTo(32 << 10);
  }

  @Test
  void editsRecoversAndCompactsRangesWithAnOverlongBound() throws Exception {
    Range parent = createRangeWithRows();
    fixture.putRow(parent, "d", "4");
    parent.close();
    List<Long> ids =
        fixture.catalog.splitRange(parent.getDescriptor().getId(), toBytes(OVERLONG_KEY));
    List<Range> ranges =
        List.of(
            fixture.startServer().openRange(ids.get(0)),
            fixture.startServer().openRange(ids.get(1)));
    fixture.changeGcRule(GcRule.newBuilder().setMaxNumVersions(1).build());
    List<String> values = new ArrayList<>();

    for (Range range : ranges) {
      simulation.await(range.setSchema(fixture.getSchema()));
      simulation.await(
          range.dropRows(toBytes("b"), toBytes("d"), RangeFixture.createAttempt(range)));
      Range recovered = fixture.crashAndRecover(range);
      recovered.flush();
      recovered.compact(true);
      values.addAll(scanValues(recovered));
    }

    assertThat(values).containsExactly("a=1", "d=4");
  }

  @Test
  void keepsTheLongestRowBeforeAnOverlongStartOfADrop() throws Exception {
    Range range = createRangeWithRows();

    simulation.await(
        range.dropRows(toBytes(OVERLONG_KEY), ByteString.EMPTY, RangeFixture.createAttempt(range)));

    assertThat(scanValues(fixture.crashAndRecover(range)))
        .containsExactly("a=1", LONGEST_ROW_KEY + "=2");
  }

  private Range createRangeWithRows() throws Exception {
    Range range = fixture.createRange();
    fixture.putRow(range, "a", "1");
    fixture.putRow(range, LONGEST_ROW_KEY, "2");
    fixture.putRow(range, "c", "3");
    return range;
  }

  private static List<String> scanInterval(
      Range range, String startKey, String endKey, boolean isReversed) throws Exception {
    try (RowCursor rows =
        range.scanRows(
            toBytes(startKey),
            toBytes(endKey),
            isReversed,
            ReadHints.ALL,
            new ReadBudget(ReadMode.BLOCKING))) {
      return readValues(rows);
    }
  }
}
