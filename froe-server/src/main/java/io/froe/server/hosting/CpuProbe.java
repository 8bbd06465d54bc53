package io.froe.server.hosting;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;

/**
 * Measures how fast this machine is at present, by timing a small sort from its submission to its
 * end. That includes the processor's speed, its other load, and the time that a hypervisor takes.
 *
 * <p>Its state is confined to its own thread, except for the result.
 */
final class CpuProbe {
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final int SAMPLE_COUNT = 40;

  /** The slowest samples are left out, because they are usually collector pauses. */
  private static final int COUNTED_SAMPLE_COUNT = 36;

  private final Environment environment;
  private final Executor executor;
  private final long[] values;
  private final long[] sampleNanos = new long[SAMPLE_COUNT];
  private long takenSampleCount;
  private volatile int meanMicros;

  CpuProbe(Environment environment, Settings settings) {
    this.environment = environment;
    executor = environment.createExecutor("cpu-probe", 1);
    values = new long[settings.get(HostingSettings.CPU_PROBE_LENGTH)];
  }

  void startSampling() {
    if (values.length > 0) {
      scheduleSample();
    }
  }

  /** Returns the mean of the last ten seconds, or 0 before that is known. */
  int getMeanMicros() {
    return meanMicros;
  }

  private void scheduleSample() {
    environment.schedule(
        INTERVAL,
        () -> {
          long startNanos = environment.getMonotonicNanos();
          executor.execute(() -> takeSample(startNanos));
        });
  }

  private void takeSample(long startNanos) {
    SplittableRandom random = new SplittableRandom(0);
    Arrays.setAll(values, index -> random.nextLong());
    Arrays.sort(values);
    sampleNanos[(int) (takenSampleCount++ % SAMPLE_COUNT)] =
        environment.getMonotonicNanos() - startNanos;
    if (takenSampleCount >= SAMPLE_COUNT) {
      long totalNanos = Arrays.stream(sampleNanos).sorted().limit(COUNTED_SAMPLE_COUNT).sum();
      meanMicros = (int) Math.min(Integer.MAX_VALUE, totalNanos / COUNTED_SAMPLE_COUNT / 1000);
    }
    scheduleSample();
  }
}
