package io.froe.sql.aggregate;

import static io.froe.sql.value.SqlType.INT64;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuantileAccumulatorTest {
  private static final int VALUE_COUNT = 200_000;

  private final QueryMeter meter =
      new QueryMeter(
          new QueryMeter.Limits() {
            @Override
            public void reserveBytes(long byteCount) {}

            @Override
            public void consumeSteps(long stepCount) {}
          });

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergedSketchesStayWithinTheDocumentedRankError(boolean isShuffled) throws IOException {
    List<Long> values = new ArrayList<>(LongStream.rangeClosed(1, VALUE_COUNT).boxed().toList());
    if (isShuffled) {
      Collections.shuffle(values, new Random(1));
    }
    Accumulator total = new QuantileAccumulator(INT64, 100, meter);
    for (List<Long> page : Lists.partition(values, 7001)) {
      Accumulator partial = new QuantileAccumulator(INT64, 100, meter);
      page.forEach(partial::addValue);
      total.mergeState(
          new ValueReader(serializeState(partial), meter, /* isPreviousDialect= */ false));
    }

    List<?> quantiles = (List<?>) total.getResult();
    assertThat(quantiles).hasSize(101);
    assertThat(quantiles.get(0)).isEqualTo(1L);
    assertThat(quantiles.get(100)).isEqualTo((long) VALUE_COUNT);
    for (int percent = 1; percent < 100; percent++) {
      assertThat(Math.abs((Long) quantiles.get(percent) - percent * (VALUE_COUNT / 100L)))
          .isLessThan(VALUE_COUNT * 8L / 1000);
    }
    assertThat(serializeState(total).size()).isLessThan(40_000);
  }

  private ByteString serializeState(Accumulator accumulator) {
    ValueWriter writer = new ValueWriter(meter, /* isPreviousDialect= */ false);
    accumulator.writeState(writer);
    return writer.finishOutput();
  }
}
