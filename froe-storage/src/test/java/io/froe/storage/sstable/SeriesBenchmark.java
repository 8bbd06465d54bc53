package io.froe.storage.sstable;

import com.google.common.base.Splitter;
import com.google.common.math.Quantiles;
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
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Measures the file bytes for each number, and the CPU time to write and scan each cell, in every
 * schema and value format. Blocks of version 1, in parentheses, alternate with series blocks. The
 * optional argument is a CSV file with a header and a sample per line.
 */
public final class SeriesBenchmark {
  private static final int MAX_SAMPLE_COUNT = 14_400;
  private static final int ROUND_COUNT = 9;

  private SeriesBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    List<double[]> samples =
        arguments.length == 0
            ? SeriesSamples.generateSamples(MAX_SAMPLE_COUNT)
            : readSamples(Path.of(arguments[0]));
    List<String> lines = List.of();
    // The first pass compiles the code for all formats.
    for (int pass = 0; pass < 2; pass++) {
      lines = new ArrayList<>();
      for (Schema schema : Schema.values()) {
        for (ValueFormat format : ValueFormat.values()) {
          lines.add(
              String.format("%-20s %-21s", schema, format)
                  + measureFile(
                      SeriesSamples.createEntries(samples, schema, format),
                      samples.size() * samples.get(0).length));
        }
      }
    }
    lines.forEach(System.out::println);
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

  private record Round(long fileLength, long writeNanos, long scanNanos) {}

  private static String measureFile(List<Entry> entries, int numberCount) throws IOException {
    List<Round> series = new ArrayList<>();
    List<Round> plain = new ArrayList<>();
    try (Simulation simulation = new Simulation(1)) {
      BlockCache cache = new BlockCache(simulation.createProcess("server"), Settings.DEFAULTS);
      for (int round = 0; round < ROUND_COUNT; round++) {
        series.add(measureRound(cache, entries, /* allowsSeries= */ true, round == 0));
        plain.add(measureRound(cache, entries, /* allowsSeries= */ false, round == 0));
      }
    }
    return String.format(
        " %5.2f (%.2f) B/number, write %4.0f (%.0f) ns/cell, scan %3.0f (%.0f) ns/cell",
        getMedian(series, Round::fileLength) / numberCount,
        getMedian(plain, Round::fileLength) / numberCount,
        getMedian(series, Round::writeNanos) / entries.size(),
        getMedian(plain, Round::writeNanos) / entries.size(),
        getMedian(series, Round::scanNanos) / entries.size(),
        getMedian(plain, Round::scanNanos) / entries.size());
  }

  private static double getMedian(List<Round> rounds, ToLongFunction<Round> field) {
    return Quantiles.median().compute(rounds.stream().mapToLong(field).toArray());
  }

  private static Round measureRound(
      BlockCache cache, List<Entry> entries, boolean allowsSeries, boolean verifiesFile)
      throws IOException {
    FileStore fileStore = SimulatedHdfs.createInMemoryStore();
    long startNanos = getCpuNanos();
    SsTableWriter writer =
        new SsTableWriter(
            Settings.DEFAULTS,
            fileStore.createDataFile("/f"),
            allowsSeries ? SsTableWriter.FORMAT_VERSION : 1);
    for (Entry entry : entries) {
      writer.add(entry);
    }
    long length = writer.finish(new byte[0]);
    long writeNanos = getCpuNanos() - startNanos;
    CellCursor cursor = new SsTable(cache, fileStore, "/f", length).openCursor(ReadMode.SEQUENTIAL);
    startNanos = getCpuNanos();
    Entry entry = cursor.seek(SeekKeys.beforeAll());
    while (entry != null) {
      entry = cursor.next();
    }
    long scanNanos = getCpuNanos() - startNanos;
    if (verifiesFile
        && !TestEntries.readAll(cursor)
            .equals(entries.stream().map(TestEntries::toBytes).toList())) {
      throw new AssertionError("the file differs from the entries that were written");
    }
    return new Round(length, writeNanos, scanNanos);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
