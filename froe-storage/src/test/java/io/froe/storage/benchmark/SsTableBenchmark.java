package io.froe.storage.benchmark;

import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.memory.MemorySettings;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.Simulation;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.Sequence;
import io.froe.storage.memtable.Memtable;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowCursor;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import io.froe.storage.sstable.SsTableSettings;
import io.froe.storage.sstable.SsTableWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Measures the CPU time of flushes and reads of one range of four files, in a file store in memory.
 * Arguments: codec and block size.
 */
public final class SsTableBenchmark {
  private static final int FILE_COUNT = 4;
  private static final int ENTRIES_PER_FILE = 500_000;
  private static final int ENTRY_COUNT = FILE_COUNT * ENTRIES_PER_FILE;
  private static final int READ_COUNT = 300_000;
  private static final int ROUND_COUNT = 3;
  private static final byte[] UNBOUNDED = {};
  private static final TableSchema SCHEMA =
      new TableSchema(
          TableDescriptor.newBuilder()
              .addFamilies(FamilyDescriptor.newBuilder().setId(1).setName("f"))
              .build());

  private final TelemetryEntries entries = new TelemetryEntries(0);
  private final SplittableRandom random = new SplittableRandom(2);
  private final FileStore fileStore = SimulatedHdfs.createInMemoryStore();
  private final long[] fileLengths = new long[FILE_COUNT];
  private final Settings settings;

  private interface Operation {
    void run() throws IOException;
  }

  private SsTableBenchmark(Settings settings) {
    this.settings = settings;
  }

  public static void main(String[] arguments) throws IOException {
    System.out.printf("%s:", String.join(" ", arguments));
    try (Simulation simulation = new Simulation(1)) {
      new SsTableBenchmark(
              Settings.DEFAULTS
                  .withValue(SsTableSettings.CODEC, arguments[0])
                  .withValue(SsTableSettings.BLOCK_SIZE, arguments[1]))
          .measureAll(simulation);
    }
  }

  private void measureAll(Simulation simulation) throws IOException {
    long flushNanos = Long.MAX_VALUE;
    for (int i = 0; i < FILE_COUNT; i++) {
      flushNanos = Math.min(flushNanos, measureFlush(i));
    }
    System.out.printf(
        " %.1f B/entry, flush %d ns,",
        (double) Arrays.stream(fileLengths).sum() / ENTRY_COUNT, flushNanos);
    RowResolver uncached =
        openRange(simulation, settings.withValue(MemorySettings.CACHE_FRACTION, "0"));
    RowResolver cached = openRange(simulation, settings);
    printTime("full scan", 1, ENTRY_COUNT, () -> scanRows(uncached, UNBOUNDED, ENTRY_COUNT));
    printTime("uncached read", READ_COUNT / 20, 1, () -> readRandomRow(uncached));
    printTime("cached read", READ_COUNT, 1, () -> readRandomRow(cached));
    printTime(
        "cached scan of 100",
        READ_COUNT / 10,
        1,
        () -> scanRows(cached, Arrays.copyOf(chooseRow(), 8), 100));
    System.out.println();
  }

  private long measureFlush(int fileIndex) throws IOException {
    Memtable memtable = new Memtable();
    for (int i = 1; i <= ENTRIES_PER_FILE; i++) {
      memtable.add(entries.encodeEntry(0, (long) fileIndex * ENTRIES_PER_FILE + i), 0);
    }
    long startNanos = getCpuNanos();
    SsTableWriter writer =
        new SsTableWriter(
            settings, fileStore.createDataFile("/" + fileIndex), SsTableWriter.FORMAT_VERSION);
    writer.addAll(createResolver(List.of(memtable)).openPartialCompaction(Integer.MAX_VALUE));
    fileLengths[fileIndex] = writer.finish(new byte[0]);
    return (getCpuNanos() - startNanos) / ENTRIES_PER_FILE;
  }

  private RowResolver openRange(Simulation simulation, Settings cacheSettings) {
    BlockCache cache = new BlockCache(simulation.createProcess("server"), cacheSettings);
    List<CellSource> files = new ArrayList<>();
    for (int i = 0; i < FILE_COUNT; i++) {
      files.add(new SsTable(cache, fileStore, "/" + i, fileLengths[i]));
    }
    return createResolver(files);
  }

  private static RowResolver createResolver(List<CellSource> sources) {
    return new RowResolver(sources, SCHEMA, Sequence.MAX, 0);
  }

  private byte[] chooseRow() {
    return entries.getRow(0, 1 + random.nextInt(ENTRY_COUNT));
  }

  private void readRandomRow(RowResolver resolver) throws IOException {
    Objects.requireNonNull(
        resolver.readRow(chooseRow(), ReadHints.ALL, new ReadBudget(ReadMode.BLOCKING)));
  }

  private static void scanRows(RowResolver resolver, byte[] startKey, int rowCount)
      throws IOException {
    try (RowCursor rows =
        resolver.scanRows(
            startKey, UNBOUNDED, false, ReadHints.ALL, new ReadBudget(ReadMode.BLOCKING))) {
      for (int i = 0; i < rowCount; i++) {
        Objects.requireNonNull(rows.nextRow());
      }
    }
  }

  /** Prints the time per item of the last round; the earlier rounds warm up. */
  private static void printTime(String name, int callCount, int itemsPerCall, Operation operation)
      throws IOException {
    long startNanos = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      startNanos = getCpuNanos();
      for (int i = 0; i < callCount; i++) {
        operation.run();
      }
    }
    System.out.printf(" %s %d ns,", name, (getCpuNanos() - startNanos) / callCount / itemsPerCall);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
