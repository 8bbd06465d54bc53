package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.addToSum;
import static io.froe.storage.range.RangeFixture.deleteRow;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.Mutation;
import io.froe.storage.range.context.RangeSettings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints and bounds the bytes that compactions write and keep over six retention periods. The
 * figures are counts from a simulation, so they do not depend on the machine. {@code
 * -Dcompaction.time-windows=0}, or another value of a compaction setting, measures another policy.
 */
@Tag("full")
class CompactionAmplificationTest extends RangeTestBase {
  private static final int PERIOD_COUNT = 6;
  private static final int ROWS_PER_FLUSH = 200;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MeterRegistry meters = new SimpleMeterRegistry();

  private final Properties settingOverrides = new Properties(System.getProperties());

  /** All but the first two have a max-age of one period. */
  enum Workload {
    KEEP_ALL,
    /** Overwrites of as many rows as one period writes. */
    ONE_VERSION,
    MAX_AGE,
    /** 5% of the samples are up to half a period late, and 0.1% up to a period early. */
    LATE_SAMPLES,
    /** 0.5% of the edits delete a row. */
    DELETES,
    /** 10% of the edits add to counters that never expire. */
    COUNTERS,
    /** Overwrites of a tenth as many rows as one period writes, of which one version is kept. */
    OVERWRITES
  }

  @ParameterizedTest
  @CsvSource({
    "KEEP_ALL, 100, 6, 1.8, 10",
    "ONE_VERSION, 100, 6, 1.8, 10",
    "MAX_AGE, 30, 2.2, 1.2, 11",
    "MAX_AGE, 100, 2.2, 1.2, 16",
    "MAX_AGE, 200, 2.2, 1.2, 22",
    "MAX_AGE, 500, 2.2, 1.2, 33",
    "MAX_AGE, 1000, 3.2, 1.2, 22",
    "LATE_SAMPLES, 100, 2.2, 1.25, 17",
    "DELETES, 100, 2.2, 1.2, 16",
    "COUNTERS, 100, 2.3, 1.2, 17",
    "OVERWRITES, 100, 6, 1.8, 10"
  })
  void boundsAmplification(
      Workload workload,
      int periodSeconds,
      double maxWriteRatio,
      double maxSpaceRatio,
      double maxMeanFileCount)
      throws Exception {
    Range range = createRange(workload, periodSeconds);
    LongSummaryStatistics fileCounts = new LongSummaryStatistics();
    long startNanos = simulation.getNowNanos();
    long peakBytes = 0;
    for (int second = 1; second <= PERIOD_COUNT * periodSeconds; second++) {
      writeRows(range, workload, periodSeconds);
      range.flush();
      runCompactions(range);
      if (second > PERIOD_COUNT * periodSeconds / 2) {
        fileCounts.accept(range.getStatistics().fileCount());
        peakBytes = Math.max(peakBytes, range.getStatistics().fileBytes());
      }
      if (second == PERIOD_COUNT * periodSeconds) {
        addVersionLimit(range, createRule(workload, periodSeconds));
      }
      long nextNanos = startNanos + Duration.ofSeconds(second).toNanos();
      simulation.runFor(Duration.ofNanos(Math.max(0, nextNanos - simulation.getNowNanos())));
    }
    double writeRatio = 1 + getWrittenBytes("compaction") / getWrittenBytes("flush");
    range.compact(true);
    double spaceRatio = (double) peakBytes / range.getStatistics().fileBytes();
    System.out.printf(
        "%s flushesPerPeriod=%d: write %.2f, space %.2f, files %.1f%n",
        workload, periodSeconds, writeRatio, spaceRatio, fileCounts.getAverage());

    assertThat(writeRatio).isLessThan(maxWriteRatio);
    assertThat(spaceRatio).isLessThan(maxSpaceRatio);
    assertThat(fileCounts.getAverage()).isLessThan(maxMeanFileCount);
  }

  @Test
  void boundsAmplificationWithLowFileLimit() throws Exception {
    settingOverrides.put(RangeSettings.COMPACTION_MAX_FILES.key(), "8");
    boundsAmplification(Workload.KEEP_ALL, 100, 5, 1.8, 8);
  }

  @Test
  void mergesFilesBeforeTheThrottle() throws Exception {
    fixture.setSetting(RangeSettings.COMPACTION_THROTTLE_FILES, "12");
    boundsAmplification(Workload.MAX_AGE, 100, 6, 1.8, 8);
  }

  private Range createRange(Workload workload, int periodSeconds) throws Exception {
    for (var setting :
        List.of(
            RangeSettings.COMPACTION_TIME_WINDOWS,
            RangeSettings.COMPACTION_MIN_FILES,
            RangeSettings.COMPACTION_MAX_FILES,
            RangeSettings.COMPACTION_GARBAGE_FRACTION)) {
      fixture.setSetting(
          setting, settingOverrides.getProperty(setting.key(), setting.defaultValue()));
    }
    fixture.setSetting(RangeSettings.COMPACTION_MIN_INTERVAL, "1s");
    fixture.changeGcRule(createRule(workload, periodSeconds));
    Range range = fixture.createRange();
    fixture.getOwner(range).process.setMeterRegistry(meters);
    return range;
  }

  private void writeRows(Range range, Workload workload, int periodSeconds) throws Exception {
    MultiRangeWriter batch = new MultiRangeWriter(fixture.getOwner(range).context);
    long nowMicros = simulation.getWallMicros() / 1000 * 1000;
    for (int index = 0; index < ROWS_PER_FLUSH; index++) {
      int device = random.nextInt(periodSeconds * ROWS_PER_FLUSH);
      int permille = random.nextInt(1000);
      long timestampMicros = nowMicros;
      if (workload == Workload.LATE_SAMPLES && permille <= 50) {
        timestampMicros += random.nextLong(periodSeconds) * (permille == 0 ? 1_000_000 : -500_000);
      }
      String key =
          switch (workload) {
            case ONE_VERSION -> "" + device;
            case OVERWRITES -> "" + device / 10;
            default -> device + "#" + timestampMicros;
          };
      Mutation mutation =
          setCell(
              timestampMicros,
              random.longs(6).mapToObj(Long::toHexString).collect(Collectors.joining()));
      if (workload == Workload.DELETES && permille < 5) {
        mutation = deleteRow();
      } else if (workload == Workload.COUNTERS && permille < 100) {
        key = "" + device % 100;
        mutation = addToSum(1);
      }
      batch.add(range, toBytes(key), List.of(mutation), null);
    }
    simulation.await(batch.commit());
  }

  /**
   * The final compaction then keeps each cell's sequence, like the files that it is compared with.
   */
  private void addVersionLimit(Range range, GcRule rule) throws Exception {
    GcRule.Builder limitedRule = rule.toBuilder();
    limitedRule.getUnionBuilder().addRulesBuilder().setMaxNumVersions(1000);
    simulation.await(range.setSchema(fixture.changeGcRule(limitedRule.build())));
  }

  private static GcRule createRule(Workload workload, int periodSeconds) {
    GcRule.Union.Builder rules = GcRule.Union.newBuilder();
    if (workload == Workload.ONE_VERSION || workload == Workload.OVERWRITES) {
      rules.addRulesBuilder().setMaxNumVersions(1);
    }
    if (workload != Workload.ONE_VERSION && workload != Workload.KEEP_ALL) {
      rules.addRulesBuilder().getMaxAgeBuilder().setSeconds(periodSeconds);
    }
    return GcRule.newBuilder().setUnion(rules).build();
  }

  private double getWrittenBytes(String purpose) {
    return meters.counter("froe.range.written.bytes", "purpose", purpose).count();
  }
}
