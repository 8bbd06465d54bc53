package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void reportsAVolumeThatCannotBeWritten(@TempDir Path directory) {
    monitor.probeVolume(directory);
    assertThat(monitor.getDelayNanos()).isZero();

    monitor.probeVolume(directory.resolve("missing"));
    assertThat(monitor.getDelayNanos()).isEqualTo(SyncDelayMonitor.FAILURE_DELAY.toNanos());
  }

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
