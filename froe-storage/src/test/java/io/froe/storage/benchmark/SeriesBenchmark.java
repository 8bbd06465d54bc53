package io.froe.storage.benchmark;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.Simulation;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.TestEntries;
import io.froe.storage.series.SeriesSamples;
import io.froe.storage.series.SeriesSamples.Schema;
import io.froe.storage.series.SeriesSamples.ValueFormat;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import io.froe.storage.sstable.SsTableWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Measures the file bytes for each number, and the CPU time to write and scan each cell, in every
 * schema and value format. The optional argument is a CSV file with a header and a sample per line.
 */
public final class SeriesBenchmark {
  private static final int MAX_SAMPLE_COUNT = 14_400;
  private static final int ROUND_COUNT = 8;

  private SeriesBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    List<double[]> samples =
        arguments.length == 0
            ? SeriesSamples.generateSamples(MAX_SAMPLE_COUNT)
            : readSamples(Path.of(arguments[0]));
    for (Schema schema : Schema.values()) {
      for (ValueFormat format : ValueFormat.values()) {
        System.out.printf("%-20s %-21s", schema, format);
        measureFile(
            SeriesSamples.createEntries(samples, schema, format),
            samples.size() * samples.get(0).length);
      }
    }
  }

  private static List<double[]> readSamples(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .skip(1)
        .limit(MAX_SAMPLE_COUNT)
        .map(
            line ->
                Splitter.onPattern("[,;\"]")
                    .trimResults()
                    .splitToStream(line)
                    .map(Doubles::tryParse)
                    .filter(Objects::nonNull)
                    .mapToDouble(Double::doubleValue)
                    .toArray())
        .toList();
  }

  private static void measureFile(List<Entry> entries, int numberCount) throws IOException {
    long length = 0;
    long writeNanos = Long.MAX_VALUE;
    long scanNanos = Long.MAX_VALUE;
    try (Simulation simulation = new Simulation(1)) {
      BlockCache cache = new BlockCache(simulation.createProcess("server"), Settings.DEFAULTS);
      for (int round = 0; round < ROUND_COUNT; round++) {
        FileStore fileStore = SimulatedHdfs.createInMemoryStore();
        long startNanos = getCpuNanos();
        SsTableWriter writer = new SsTableWriter(Settings.DEFAULTS, fileStore.createDataFile("/f"));
        for (Entry entry : entries) {
          writer.add(entry);
        }
        length = writer.finish(new byte[0]);
        writeNanos = Math.min(writeNanos, getCpuNanos() - startNanos);
        CellCursor cursor =
            new SsTable(cache, fileStore, "/f", length).openCursor(ReadMode.SEQUENTIAL);
        startNanos = getCpuNanos();
        Entry entry = cursor.seek(SeekKeys.beforeAll());
        while (entry != null) {
          entry = cursor.next();
        }
        scanNanos = Math.min(scanNanos, getCpuNanos() - startNanos);
        if (round == 0
            && !TestEntries.readAll(cursor)
                .equals(entries.stream().map(TestEntries::toBytes).toList())) {
          throw new AssertionError("the file differs from the entries that were written");
        }
      }
    }
    System.out.printf(
        " %6.2f B/number, write %5d ns/cell, scan %4d ns/cell%n",
        (double) length / numberCount, writeNanos / entries.size(), scanNanos / entries.size());
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
