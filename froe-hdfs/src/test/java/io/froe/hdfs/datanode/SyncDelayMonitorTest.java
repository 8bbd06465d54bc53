package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SyncDelayMonitorTest {
  private long nowNanos;
  private final SyncDelayMonitor monitor =
      new SyncDelayMonitor(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void reportsASyncThatHasNotReturned() throws IOException {
    monitor.measureSync(
        () -> {
          nowNanos += 700;
          assertThat(monitor.getDelayNanos()).isEqualTo(700);
        });
  }

  @Test
  void reportsASlowSyncForTheWholeWindowDespiteFastOnes() throws IOException {
    monitor.measureSync(() -> nowNanos += 700);
    monitor.measureSync(() -> nowNanos += 10);
    assertThat(monitor.getDelayNanos()).isEqualTo(700);

    nowNanos += SyncDelayMonitor.WINDOW.toNanos();
    assertThat(monitor.getDelayNanos()).isEqualTo(10);
    nowNanos++;
    assertThat(monitor.getDelayNanos()).isZero();
  }
}
