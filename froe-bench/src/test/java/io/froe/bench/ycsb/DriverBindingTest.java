package io.froe.bench.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.bench.driver.InMemoryTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import site.ycsb.workloads.CoreWorkload;

class DriverBindingTest {
  private static final int RECORD_COUNT = 200;

  @ParameterizedTest
  @EnumSource(CoreWorkloads.class)
  void acceptsCorrectRecordsAndDetectsMisplacedValues(CoreWorkloads definition) {
    InMemoryTable store = new InMemoryTable();
    DriverBinding binding = new DriverBinding(store.createDriver());
    CoreWorkload workload = definition.createWorkload(RECORD_COUNT, /* fieldBytes= */ 100);
    for (int i = 0; i < RECORD_COUNT; i++) {
      workload.doInsert(binding, null);
    }
    for (int i = 0; i < 200; i++) {
      workload.doTransaction(binding, null);
    }
    assertThat(binding.getWrongAnswerCount()).isZero();

    store.rows.values().forEach(fields -> fields.put("field0", fields.get("field1")));
    for (int i = 0; i < 200; i++) {
      workload.doTransaction(binding, null);
    }
    assertThat(binding.getWrongAnswerCount()).isPositive();
  }
}
