package io.froe.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.sql.aggregate.Accumulator;
import io.froe.sql.aggregate.AggregateFunction;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FloatSumAccumulatorTest {
  @ParameterizedTest
  @CsvSource({"0, 4", "-60, 60", "-1074, -1000", "1020, 1024", "-1074, 1024"})
  void sumIsTheRoundedExactSumInAnyOrderAndPages(int minExponent, int endExponent)
      throws IOException {
    Random random = new Random(minExponent);
    for (int trial = 0; trial < 100; trial++) {
      // All values but a few small ones cancel.
      List<Double> values = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        double value =
            Math.scalb(2 * random.nextDouble() - 1, random.nextInt(minExponent, endExponent));
        values.addAll(index < trial % 5 ? List.of(value / 8) : List.of(value, -value));
      }
      Collections.shuffle(values, random);
      QueryMeter meter = InMemoryTable.createMeter();
      Accumulator total = createSum(meter);
      for (int startIndex = 0, endIndex; startIndex < values.size(); startIndex = endIndex) {
        endIndex = random.nextInt(startIndex, values.size()) + 1;
        Accumulator page = createSum(meter);
        long[] words = values.stream().mapToLong(Double::doubleToRawLongBits).toArray();
        page.addWords(words, startIndex, endIndex, /* isFloat= */ true);
        ValueWriter writer = new ValueWriter(meter, /* isPreviousDialect= */ false);
        page.writeState(writer);
        total.mergeState(
            new ValueReader(writer.finishOutput(), meter, /* isPreviousDialect= */ false));
      }

      BigDecimal exactSum =
          values.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
      assertThat(total.getResult())
          .as("%s", values)
          .isEqualTo(Double.parseDouble(exactSum.toString()));
    }
  }

  private static Accumulator createSum(QueryMeter meter) {
    return AggregateFunction.SUM.createAccumulator(
        SqlType.FLOAT64, /* isDistinct= */ false, /* quantileCount= */ 0, meter);
  }
}
