package io.froe.storage.row;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemorySettings;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.memtable.Memtable;
import io.froe.storage.sample.SampleMemtable;
import io.froe.storage.sample.TestSamples;
import io.froe.storage.sstable.SsTableWriter;
import io.froe.storage.sstable.TestTables;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Measures the size of a fleet's files, and the CPU time of scans on one thread, in SSTable
 * versions 2 and 3, before and after a full compaction. Every scan's checksum is compared with the
 * others'. Arguments: row schema, value format, devices, flushes, samples of a device in each
 * flush.
 */
public final class FleetScanBenchmark {
  private static final byte[] UNBOUNDED = {};
  private static final int METRIC_COUNT = 10;
  private static final int ROUND_COUNT = 7;

  private final Map<String, Long> checksums = new LinkedHashMap<>();
  private final TableSchema schema;

  private FleetScanBenchmark() {
    TableDescriptor.Builder table = TableDescriptor.newBuilder();
    table.addFamiliesBuilder().setId(1).setName("m");
    schema = new TableSchema(table.build());
  }

  public static void main(String[] arguments) throws IOException {
    FleetScanBenchmark benchmark = new FleetScanBenchmark();
    for (int version : List.of(SsTableWriter.SERIES_VERSION, SsTableWriter.COLUMNAR_VERSION)) {
      try (TestTables tables = new TestTables()) {
        benchmark.measureVersion(tables, version, arguments);
      }
    }
  }

  private void measureVersion(TestTables tables, int version, String[] arguments)
      throws IOException {
    int deviceCount = Integer.parseInt(arguments[2]);
    int flushCount = Integer.parseInt(arguments[3]);
    int samplesPerFlush = Integer.parseInt(arguments[4]);
    double valueCount = (double) deviceCount * flushCount * samplesPerFlush * METRIC_COUNT;
    FleetHistory history =
        new FleetHistory(
            new Random(1),
            FleetHistory.RowSchema.valueOf(arguments[0]),
            FleetHistory.ValueFormat.valueOf(arguments[1]),
            deviceCount,
            METRIC_COUNT);
    tables.applySettings(Settings.DEFAULTS.withValue(MemorySettings.CACHE_FRACTION, "0.01"));
    tables.setFormatVersion(version);
    List<CellSource> files = new ArrayList<>();
    long flushNanos = 0;
    boolean usesSamples =
        version >= SsTableWriter.COLUMNAR_VERSION
            && arguments[0].equals(FleetHistory.RowSchema.ROW_PER_DEVICE.name());
    for (int flush = 0; flush < flushCount; flush++) {
      Memtable memtable = new Memtable();
      SampleMemtable samples = new SampleMemtable();
      for (int sample = 0; sample < samplesPerFlush; sample++) {
        history.generateRound(
            0,
            entries -> {
              if (!usesSamples || !TestSamples.tryAddEdit(samples, entries)) {
                entries.forEach(entry -> memtable.add(entry.getBuffer(), entry.getOffset()));
              }
            });
      }
      if (flush == 0) {
        System.out.printf(
            "version %d, one memtable: %.1f B/value%n",
            version,
            (memtable.getMemoryBytes() + samples.getMemoryBytes()) / (valueCount / flushCount));
        measureScans(history, List.of(memtable, samples), version);
      }
      flushNanos -= getCpuNanos();
      files.add(
          tables.writeTable(
              createResolver(history, List.of(memtable, samples)).openContiguousCompaction(1 << 24),
              UNBOUNDED));
      flushNanos += getCpuNanos();
    }
    long flushedBytes = tables.getWrittenBytes();
    System.out.printf(
        "version %d, flushed: %.2f B/value, %.0f ns/value%n",
        version, flushedBytes / valueCount, flushNanos / valueCount);
    measureScans(history, files, version);
    long startNanos = getCpuNanos();
    EntryStream entries = createResolver(history, files).openFullCompaction(1 << 24);
    CellSource compacted =
        tables.writeTable(
            version < SsTableWriter.COLUMNAR_VERSION
                ? entries
                : new UniformSequenceStream(entries, history.getLastEdit()),
            UNBOUNDED);
    System.out.printf(
        "version %d, compacted: %.2f B/value, %.0f ns/value%n",
        version,
        (tables.getWrittenBytes() - flushedBytes) / valueCount,
        (getCpuNanos() - startNanos) / valueCount);
    measureScans(history, List.of(compacted), version);
  }

  private RowResolver createResolver(FleetHistory history, List<CellSource> sources) {
    return new RowResolver(sources, schema, history.getLastEdit(), history.getNowMicros());
  }

  private void measureScans(FleetHistory history, List<CellSource> files, int version)
      throws IOException {
    RowResolver resolver = createResolver(history, files);
    ReadHints metric =
        ReadHints.ALL.withQualifier(ByteString.copyFrom(FleetHistory.getQualifier(4)));
    long recentMicros = history.getNowMicros() - 5 * FleetHistory.INTERVAL_MICROS;
    Map<String, ReadHints> scans = new LinkedHashMap<>();
    scans.put("all cells", ReadHints.ALL);
    scans.put("one metric", metric);
    scans.put("5 minutes", ReadHints.ALL.withTimestamps(recentMicros, history.getNowMicros()));
    scans.put(
        "5 minutes of one metric", metric.withTimestamps(recentMicros, history.getNowMicros()));
    for (Map.Entry<String, ReadHints> scan : scans.entrySet()) {
      String name = scan.getKey() + " at " + history.getLastEdit();
      String line =
          String.format(
              "  %-24s rows %8.1f ms",
              scan.getKey(), measureScan(name, () -> sumRows(resolver, scan.getValue())));
      if (version >= SsTableWriter.COLUMNAR_VERSION) {
        line +=
            String.format(
                ", runs %7.1f ms", measureScan(name, () -> sumRuns(resolver, scan.getValue())));
      }
      System.out.println(line);
    }
  }

  private interface Scan {
    long computeChecksum() throws IOException;
  }

  private double measureScan(String name, Scan scan) throws IOException {
    double[] millis = new double[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = getCpuNanos();
      long checksum = scan.computeChecksum();
      millis[round] = (getCpuNanos() - startNanos) / 1e6;
      if (checksums.computeIfAbsent(name, unused -> checksum) != checksum) {
        throw new AssertionError("scan=" + name + " has another checksum than before");
      }
    }
    return Quantiles.median().compute(millis);
  }

  private static long sumRows(RowResolver resolver, ReadHints hints) throws IOException {
    long[] sum = {0};
    ReadBudget budget = new ReadBudget(ReadMode.BLOCKING);
    CellSink sink =
        (family, cell, startsColumn) ->
            sum[0] +=
                cell.getTimestamp()
                    ^ Bytes.getBigEndianLong(cell.getBuffer(), cell.getValueOffset());
    try (RowCursor rows = resolver.scanRows(UNBOUNDED, UNBOUNDED, false, hints, budget)) {
      while (rows.visitNextRow(sink) != null) {
        budget.startRow();
      }
    }
    return sum[0];
  }

  private static long sumRuns(RowResolver resolver, ReadHints hints) throws IOException {
    long sum = 0;
    try (RowRunCursor runs =
        resolver.scanRuns(UNBOUNDED, UNBOUNDED, hints, new ReadBudget(ReadMode.BLOCKING))) {
      while (runs.nextRow() != null) {
        for (CellRun run = runs.nextRun(); run != null; run = runs.nextRun()) {
          for (int i = 0; i < run.getCount(); i++) {
            sum += run.getTimestamp(i) ^ run.getLongValue(i);
          }
        }
      }
    }
    return sum;
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
