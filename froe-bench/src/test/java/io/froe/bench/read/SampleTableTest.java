package io.froe.bench.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.bench.driver.InMemoryTable;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.RowFormat;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SampleTableTest {
  private final InMemoryTable store = new InMemoryTable();
  private final RowFormat format = new RowFormat(1, 100, 50);
  private final SampleTable table = new SampleTable(store.createDriver(), format, 500, 10);

  @BeforeEach
  void loadRows() throws IOException {
    table.loadRows(/* flushCount= */ 0, /* unflushedPercent= */ 100);
  }

  /** Makes three requests that each cover sample 8 of device 3. */
  private long countWrongAnswers() {
    table.readSample(3, 8).join();
    table.scanNewestSamples(3, 5).join();
    table.scanInterval(new byte[0], new byte[0], table.countRowsByInterval(1)[0]).join();
    return table.getWrongAnswerCount();
  }

  @Test
  void acceptsCorrectAnswers() {
    assertThat(store.rows).hasSize(5000);
    assertThat(countWrongAnswers()).isZero();
  }

  @Test
  void detectsMissingRow() {
    store.rows.remove(format.createKey(3, 8));
    assertThat(countWrongAnswers()).isEqualTo(3);
  }

  @Test
  void detectsWrongValue() {
    store.rows.get(format.createKey(3, 8)).get(TableDriver.QUALIFIER)[0]++;
    assertThat(countWrongAnswers()).isEqualTo(3);
  }
}
