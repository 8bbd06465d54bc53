package io.froe.client.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.protocol.KeyInterval;
import org.junit.jupiter.api.Test;

final class IntervalCutterTest {
  private static KeyInterval createInterval(String startHex, String endHex) {
    return KeyInterval.newBuilder()
        .setStartKey(ByteString.fromHex(startHex))
        .setEndKey(ByteString.fromHex(endHex))
        .build();
  }

  private static IntervalCutter createCutter(String pageStartHex, String startHex, String endHex) {
    return new IntervalCutter(
        ByteString.fromHex(pageStartHex), 100, createInterval(startHex, endHex));
  }

  @Test
  void cutsAdjacentSlicesAfterCommonPrefixUntilTheEnd() {
    IntervalCutter cutter = createCutter("aabbcc70", "aabbccf0", "aabbce00");

    assertThat(cutter.cutSlice()).isEqualTo(createInterval("aabbccf0", "aabbcd6000000000"));
    assertThat(cutter.cutSlice()).isEqualTo(createInterval("aabbcd6000000000", "aabbcdd000000000"));
    assertThat(cutter.cutSlice()).isNull();
    assertThat(cutter.getRest()).isEqualTo(createInterval("aabbcdd000000000", "aabbce00"));
  }

  @Test
  void stopsAfterSparseSlice() {
    IntervalCutter cutter = createCutter("10", "20", "");
    cutter.recordSlice(80);
    assertThat(cutter.cutSlice()).isNotNull();

    cutter.recordSlice(10);

    assertThat(cutter.cutSlice()).isNull();
  }

  @Test
  void doesNotCutPastTheKeySpaceOrFromTheStartOfTheTable() {
    assertThat(createCutter("10", "f0", "").cutSlice()).isNull();
    assertThat(createCutter("", "20", "").cutSlice()).isNull();
  }
}
