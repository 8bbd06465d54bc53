package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.GcRule;
import io.froe.storage.range.context.RangeSettings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Prints the bytes that compaction policies write and keep, and bounds them for the defaults. The
 * figures are counts from a simulation, so they do not depend on the machine.
 */
@Tag("full")
class CompactionAmplificationTest {
  private static final int FLUSH_COUNT = 600;
  private static final int ROWS_PER_FLUSH = 200;
  private static final int LIVE_FLUSH_COUNT = 100;

  /** The retention of a telemetry table. */
  enum Workload {
    KEEP_ALL,
    MAX_AGE,
    ONE_VERSION
  }

  /**
   * The costs of one run.
   *
   * @param write the bytes of flushes and compactions per flushed byte
   * @param maxSpace the largest ratio of file bytes to live bytes in the second half of the run
   */
  private record Amplification(double write, double maxSpace, double meanFileCount) {}

  @ParameterizedTest
  @EnumSource
  void boundsAmplificationOfDefaultPolicy(Workload workload) throws Exception {
    for (String minFileCount : List.of("4", "10")) {
      measurePolicy(workload, minFileCount, "0.25");
    }
    for (String garbageFraction : List.of("0.25", "0.33", "0.5", "100")) {
      measurePolicy(workload, "6", garbageFraction);
    }
    Amplification result =
        measurePolicy(
            workload,
            RangeSettings.COMPACTION_MIN_FILES.defaultValue(),
            RangeSettings.COMPACTION_GARBAGE_FRACTION.defaultValue());

    assertThat(result.write()).isLessThan(6);
    assertThat(result.maxSpace()).isLessThan(1.8);
    assertThat(result.meanFileCount()).isLessThan(10);
  }

  private static Amplification measurePolicy(
      Workload workload, String minFileCount, String garbageFraction) throws Exception {
    try (RangeFixture fixture = new RangeFixture(1)) {
      fixture.setSetting(RangeSettings.COMPACTION_MIN_FILES, minFileCount);
      fixture.setSetting(RangeSettings.COMPACTION_GARBAGE_FRACTION, garbageFraction);
      fixture.setSetting(RangeSettings.COMPACTION_MIN_INTERVAL, "1s");
      fixture.changeGcRule(createRule(workload));
      Amplification result = runWorkload(fixture, workload);
      System.out.printf(
          "%s minFiles=%s garbageFraction=%s: write %.2f, space %.2f, files %.1f%n",
          workload,
          minFileCount,
          garbageFraction,
          result.write(),
          result.maxSpace(),
          result.meanFileCount());
      return result;
    }
  }

  /** Flushes once per second. With retention, the live rows equal those of 100 flushes. */
  private static Amplification runWorkload(RangeFixture fixture, Workload workload)
      throws Exception {
    Range range = fixture.createRange();
    MeterRegistry meters = new SimpleMeterRegistry();
    fixture.getOwner(range).process.setMeterRegistry(meters);
    SplittableRandom random = new SplittableRandom(1);
    LongSummaryStatistics fileCounts = new LongSummaryStatistics();
    long startNanos = fixture.simulation.getNowNanos();
    double maxSpace = 0;
    for (int flushCount = 1; flushCount <= FLUSH_COUNT; flushCount++) {
      writeRows(fixture, range, workload, random);
      range.flush();
      while (range.needsCompaction()) {
        range.compact(false);
      }
      fileCounts.accept(range.getStatistics().fileCount());
      if (flushCount > FLUSH_COUNT / 2) {
        double liveShare =
            workload == Workload.KEEP_ALL ? 1 : (double) LIVE_FLUSH_COUNT / flushCount;
        double liveBytes = liveShare * getWrittenBytes(meters, "flush");
        maxSpace = Math.max(maxSpace, range.getStatistics().fileBytes() / liveBytes);
      }
      long nextNanos = startNanos + Duration.ofSeconds(flushCount).toNanos();
      fixture.simulation.runFor(
          Duration.ofNanos(Math.max(0, nextNanos - fixture.simulation.getNowNanos())));
    }
    return new Amplification(
        1 + getWrittenBytes(meters, "compaction") / getWrittenBytes(meters, "flush"),
        maxSpace,
        fileCounts.getAverage());
  }

  private static void writeRows(
      RangeFixture fixture, Range range, Workload workload, SplittableRandom random)
      throws Exception {
    MultiRangeWriter batch = new MultiRangeWriter(fixture.getOwner(range).context);
    long timestampMicros = fixture.simulation.getWallMicros() / 1000 * 1000;
    for (int index = 0; index < ROWS_PER_FLUSH; index++) {
      int device = random.nextInt(LIVE_FLUSH_COUNT * ROWS_PER_FLUSH);
      String key = device + (workload == Workload.ONE_VERSION ? "" : "#" + timestampMicros);
      String value = random.longs(6).mapToObj(Long::toHexString).collect(Collectors.joining());
      batch.add(range, toBytes(key), List.of(setCell(timestampMicros, value)), null);
    }
    fixture.simulation.await(batch.commit());
  }

  private static GcRule createRule(Workload workload) {
    GcRule.Builder rule = GcRule.newBuilder();
    switch (workload) {
      case MAX_AGE -> rule.getMaxAgeBuilder().setSeconds(LIVE_FLUSH_COUNT);
      case ONE_VERSION -> rule.setMaxNumVersions(1);
      case KEEP_ALL -> {}
    }
    return rule.build();
  }

  private static double getWrittenBytes(MeterRegistry meters, String purpose) {
    return meters.counter("froe.range.written.bytes", "purpose", purpose).count();
  }
}
