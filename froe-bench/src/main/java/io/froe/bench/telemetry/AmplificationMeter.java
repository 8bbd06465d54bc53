package io.froe.bench.telemetry;

import static io.froe.bench.telemetry.DeviceMetrics.METRIC_COUNT;

import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.driver.SeriesTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the bytes that the expiring table writes and keeps. Not thread-safe. */
final class AmplificationMeter {
  private final BenchCluster cluster;
  private final int serverCount;
  private final SeriesTable table;
  private final LiveTable live;
  private final List<WrittenBytes> samples = new ArrayList<>();
  private long peakFileBytes;
  private long peakValueCount;

  /**
   * The result.
   *
   * @param writtenPerFlushedByte by flushes and compactions
   * @param peakPerLiveByte the peak size of the files, over the peak size that a full compaction
   *     would have given them
   */
  record Amplification(double writtenPerFlushedByte, double peakPerLiveByte) {}

  private record WrittenBytes(double flushBytes, double compactionBytes) {}

  AmplificationMeter(BenchCluster cluster, int serverCount, SeriesTable table, LiveTable live) {
    this.cluster = cluster;
    this.serverCount = serverCount;
    this.table = table;
    this.live = live;
  }

  void takeSample() throws IOException {
    WrittenBytes sample = readWrittenBytes();
    samples.add(sample);
    if (sample.flushBytes == 0) {
      return; // The store has no such metric.
    }
    peakFileBytes = Math.max(peakFileBytes, table.getFileBytes());
    long valueCount = live.countUnexpiredValues();
    for (int index = 0; index < serverCount; index++) {
      valueCount -= METRIC_COUNT * cluster.getDriver().getBacklog(index).writeCount();
    }
    peakValueCount = Math.max(peakValueCount, valueCount);
  }

  /**
   * Stops the expiry and compacts the table. Returns null if nothing was flushed, or nothing is
   * left.
   */
  @Nullable Amplification finishMeasurement() throws IOException {
    WrittenBytes startBytes = samples.get(0);
    WrittenBytes lastBytes = samples.get(samples.size() - 1);
    double flushBytes = lastBytes.flushBytes - startBytes.flushBytes;
    if (flushBytes == 0 || peakValueCount == 0 || !table.stopExpiry()) {
      return null;
    }
    long valueCount = live.countUnexpiredValues();
    table.compactTable();
    double liveBytes = (double) peakValueCount * table.getFileBytes() / valueCount;
    return valueCount == 0
        ? null
        : new Amplification(
            1 + (lastBytes.compactionBytes - startBytes.compactionBytes) / flushBytes,
            peakFileBytes / liveBytes);
  }

  private WrittenBytes readWrittenBytes() {
    double flushBytes = 0;
    double compactionBytes = 0;
    for (int index = 0; index < serverCount; index++) {
      Map<String, Double> metrics = cluster.readServerMetrics(index);
      flushBytes += metrics.getOrDefault("froe_range_written_bytes_total{purpose=\"flush\"}", 0.0);
      compactionBytes +=
          metrics.getOrDefault("froe_range_written_bytes_total{purpose=\"compaction\"}", 0.0);
    }
    return new WrittenBytes(flushBytes, compactionBytes);
  }
}
